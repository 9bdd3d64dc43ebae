package check

import (
	"maps"
	"net/http"
	"slices"
	"time"
)

// Options declares what a driver knows before the run. A parallel driver must
// declare every feed and class; a sequential driver may leave both empty.
type Options struct {
	// Feeds is indexed by Event.Feed.
	Feeds   []FeedInfo
	Classes []string
}

// Observer computes a Report from the events of one run.
type Observer struct {
	feeds                  []feed
	groupNames, classNames []string
	shards                 []*Shard
	// start and end bound the measurement. Each is never until it is known.
	start, end int64
	// lastTime is the time of the latest event.
	lastTime   int64
	violations [violationKindCount]violationLog
	durability durability

	// sequentialShard and tabs serve Observe.
	sequentialShard *Shard
	tabs            map[int]*Tab

	eventCounts             map[string]int64
	maxSignalingConnections int
	// estimates has the ratios of estimated to actual peer counts, by timeline interval.
	estimates []estimateTotals
}

// NewObserver returns an Observer that has seen no event.
func NewObserver(options Options) *Observer {
	o := &Observer{
		classNames: slices.Clone(options.Classes), start: never, end: never,
		durability: durability{lives: map[int]*life{}}, tabs: map[int]*Tab{}, eventCounts: map[string]int64{},
	}
	o.declareFeeds(options.Feeds)
	o.sequentialShard = o.NewShard()
	return o
}

// NewShard returns a Shard whose observations are part of the report.
func (o *Observer) NewShard() *Shard {
	o.shards = append(o.shards, &Shard{observer: o})
	return o.shards[len(o.shards)-1]
}

// NewUnreportedShard returns a Shard for tabs that run on after KindMeasureEnd.
func (o *Observer) NewUnreportedShard() *Shard { return &Shard{observer: o} }

// Observe processes one event of a sequential driver. Events come in time order,
// and those after KindMeasureEnd go to ObserveAfterEnd. It may complete event for a trace.
func (o *Observer) Observe(event *Event) {
	if o.end != never {
		o.ObserveAfterEnd(event)
		return
	}
	o.lastTime = event.Time.Microseconds()
	if o.start == never {
		o.start = o.lastTime
	}
	if event.Kind == KindOpen && event.IsReload && o.tabs[event.PreviousTab] != nil {
		o.tabs[event.Tab] = o.tabs[event.PreviousTab].cloneStorage()
	}
	o.durability.observeReload(o.lastTime, event)
	if event.Kind.IsLocal() {
		o.sequentialShard.Observe(o.getTab(event), event)
	}
	if event.Kind.IsGlobal() {
		o.ObserveGlobal(event)
	}
}

// getTab returns the Tab of event, and opens it if the event is its first and not KindOpen.
func (o *Observer) getTab(event *Event) *Tab {
	tab := o.tabs[event.Tab]
	if tab == nil {
		tab = &Tab{}
		o.tabs[event.Tab] = tab
		if event.Kind != KindOpen {
			o.Observe(&Event{Time: event.Time, Kind: KindOpen, Tab: event.Tab})
		}
	}
	return tab
}

// cloneStorage returns a closed Tab with the displayed versions of t.
func (t *Tab) cloneStorage() *Tab {
	return &Tab{feeds: slices.Clone(t.feeds), watches: slices.Clone(t.watches)}
}

// AddTraffic is Shard.AddTraffic for a sequential driver. It ignores a tab that is not open.
func (o *Observer) AddTraffic(tab int, from time.Duration, traffic Traffic) {
	if state := o.tabs[tab]; state != nil && state.isOpen {
		o.sequentialShard.AddTraffic(state, from, traffic)
	}
}

// ObserveGlobal processes one event whose Kind.IsGlobal. It may complete event for a trace.
func (o *Observer) ObserveGlobal(event *Event) {
	now := event.Time.Microseconds()
	switch event.Kind {
	case KindPublish:
		o.observePublish(now, event)
	case KindRequest:
		f := o.getFeed(event.Feed)
		entry := request{RequestSample: RequestSample{now - event.Elapsed.Microseconds(), event.Tab, event.HTTPStatus}, isBatchPart: event.IsBatchPart}
		if event.HTTPStatus == http.StatusOK || event.HTTPStatus == http.StatusNotModified {
			entry.version = event.Version
		}
		f.requests = append(f.requests, entry)
		if v := f.getVersion(event.Version); v != nil && event.HTTPStatus == http.StatusOK {
			v.servedAt = min(v.servedAt, now)
		}
	case KindFetched:
		if v := o.getFeed(event.Feed).getVersion(event.Version); v != nil {
			v.fetchedAt = min(v.fetchedAt, now)
		}
	case KindMeasureStart:
		o.start = now
		for _, shard := range o.shards {
			shard.totals = totals{}
		}
		d := &o.durability
		d.probeTotals = probeTotals{}
	case KindMeasureEnd:
		event.OverdueProbes = o.endRun(now)
	default:
		o.observeDurability(now, event)
	}
}

// observePublish ignores a version that is not newer than the feed's last one.
func (o *Observer) observePublish(now int64, event *Event) {
	f := o.getFeed(event.Feed)
	if f.decile < 0 && len(f.versions) == 0 {
		f.group, f.rank = internName(&o.groupNames, event.Group), event.Rank
	}
	if count := len(f.versions); count == 0 || event.Version > f.versions[count-1].number {
		f.versions = append(f.versions, version{
			number: event.Version, publishedAt: now, hash: event.Hash, fetchedAt: never, servedAt: never, savedAt: never,
		})
	}
}

// endRun returns Event.OverdueProbes.
func (o *Observer) endRun(now int64) (overdue []Event) {
	o.start, o.end = min(o.start, now), now
	for _, tab := range o.tabs {
		o.sequentialShard.CloseTab(tab, time.Duration(now)*time.Microsecond)
	}
	for _, tab := range slices.Sorted(maps.Keys(o.durability.lives)) {
		overdue = append(overdue, o.abandonProbes(now, tab, o.durability.lives[tab])...)
	}
	return overdue
}

// AddEventCount adds count affected tabs or requests to event_counts.<eventType>.
func (o *Observer) AddEventCount(eventType string, count int) {
	o.eventCounts[eventType] += int64(count)
}

// SetSignalingConnections reports the number of connections to the signaling servers at now.
func (o *Observer) SetSignalingConnections(now time.Duration, count int) {
	if now.Microseconds() >= o.start {
		o.maxSignalingConnections = max(o.maxSignalingConnections, count)
	}
}

// estimateUnit is the value in estimateTotals.ratios of an exact estimate.
const estimateUnit = 1000

type estimateTotals struct {
	tabCount, routerCount int
	ratios                histogram
}

// SetPeerCounts reports, for the timeline interval that contains now, the number
// of open tabs, the number of routers, and a sample of the tabs' estimates of the latter.
func (o *Observer) SetPeerCounts(now time.Duration, tabCount, routerCount int, estimates []float64) {
	if now.Microseconds() < o.start {
		return
	}
	totals := getElement(&o.estimates, int((now.Microseconds()-o.start)/timelineStep))
	*totals = estimateTotals{tabCount: tabCount, routerCount: routerCount}
	for _, estimate := range estimates {
		totals.ratios.add(int64(min(estimate*estimateUnit/float64(max(routerCount, 1)), maxHistogramValue)), 1, fineDigits)
	}
}
