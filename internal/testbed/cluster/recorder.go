package cluster

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
	"github.com/fetchmesh/fetchmesh/internal/tracker"
)

// reorderWindow is how long observations wait for earlier ones from other processes.
const reorderWindow = 5 * time.Second

// observation is something to pass to the observer at its time.
type observation struct {
	at    time.Duration
	apply func(at time.Duration)
}

// recorder puts the observations of all processes of a host in time order, and
// passes them to the observer and the trace. It is safe for concurrent use.
type recorder struct {
	workload *workload.Workload
	mutex    sync.Mutex
	pending  []observation
	// flushedUntil is the time of the last flush. An earlier observation is late, and gets that time.
	flushedUntil time.Duration
	lateCount    int

	// publishes is nil except on host 0, and trace may be nil.
	publishes *mockprovider.PublishCursor
	trace     *check.TraceWriter
	// log is nil unless the host can be restarted.
	log *eventLog
	// observer is nil if there are several hosts.
	observer *check.Observer
	// networkShard takes the figures that Observer has no sequential method for,
	// with one tab of classTabs standing for each class.
	networkShard *check.Shard
	classTabs    []check.Tab
	// signalingCounts has the tracker's message count at each call of addGauges.
	signalingCounts []uint64
}

func newRecorder(options *Options, model *mockprovider.Model) *recorder {
	source := options.Workload
	r := &recorder{workload: source, flushedUntil: -workload.Never}
	if options.Trace != nil {
		r.trace = check.NewTraceWriter(options.Trace)
		r.trace.IncludesHeld = !options.isSingleHost()
	}
	if model != nil {
		r.publishes = model.NewPublishCursor(0)
		r.addEvent(check.Event{Time: source.MeasureStart, Kind: check.KindMeasureStart})
	}
	if !options.isSingleHost() {
		return r
	}
	var declared check.Options
	for _, feed := range source.Feeds {
		declared.Feeds = append(declared.Feeds, check.FeedInfo{Group: feed.Group.Name, Rank: feed.Rank})
	}
	for _, class := range source.Scenario.Tabs.Classes {
		declared.Classes = append(declared.Classes, class.Name)
	}
	r.observer = check.NewObserver(declared)
	r.networkShard, r.classTabs = r.observer.NewShard(), make([]check.Tab, len(declared.Classes))
	for index, name := range declared.Classes {
		r.networkShard.Observe(&r.classTabs[index], &check.Event{Kind: check.KindOpen, Class: name})
	}
	return r
}

func (r *recorder) addObservation(next observation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if next.at < r.flushedUntil {
		next.at = r.flushedUntil
		r.lateCount++
	}
	r.pending = append(r.pending, next)
}

func (r *recorder) addEvent(event check.Event) {
	if r.log != nil {
		r.log.appendEvent(&event)
	}
	r.addObservation(r.convertEvent(event))
}

func (r *recorder) convertEvent(event check.Event) observation {
	return observation{event.Time, func(at time.Duration) {
		if event.Time = at; r.observer != nil {
			r.observer.Observe(&event)
		}
		if r.trace != nil {
			r.trace.Write(&event)
		}
	}}
}

// addSample records a sample of a tab whose previous sample had previousStats.
func (r *recorder) addSample(tab, classIndex int, previousStats driver.Stats, next *sample) {
	if r.observer == nil || next.From < r.workload.MeasureStart {
		return
	}
	r.addObservation(observation{next.Until, func(time.Duration) {
		r.observer.AddTraffic(tab, next.From, next.Traffic)
		r.networkShard.AddMessages(&previousStats, -1)
		r.networkShard.AddMessages(&next.Stats, 1)
		for _, delay := range next.QueueDelays {
			r.networkShard.AddQueueDelay(&r.classTabs[classIndex], next.From, delay)
		}
	}})
}

func (r *recorder) addGauges(now time.Duration, signaling tracker.ServerStats, tabCount, routerCount int, estimates []float64) {
	if r.observer == nil {
		return
	}
	r.addObservation(observation{now, func(at time.Duration) {
		r.signalingCounts = append(r.signalingCounts, signaling.ReceivedCount+signaling.SentCount)
		r.observer.SetSignalingConnections(at, signaling.ConnectionCount)
		r.observer.SetPeerCounts(at, tabCount, routerCount, estimates)
	}})
}

// countAffected adds count to the report's event_counts.
func (r *recorder) countAffected(eventType scenario.EventType, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.observer != nil {
		r.observer.AddEventCount(string(eventType), count)
	}
}

// flushUntil applies the observations up to and including until.
func (r *recorder) flushUntil(until time.Duration) {
	if until < 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.publishes != nil {
		for _, event := range r.publishes.ListUntil(until) {
			r.pending = append(r.pending, r.convertEvent(event))
		}
	}
	slices.SortStableFunc(r.pending, func(a, b observation) int { return cmp.Compare(a.at, b.at) })
	count := 0
	for ; count < len(r.pending) && r.pending[count].at <= until; count++ {
		r.pending[count].apply(r.pending[count].at)
	}
	r.pending, r.flushedUntil = slices.Delete(r.pending, 0, count), until
}

func (r *recorder) flushTrace() error {
	if r.trace == nil {
		return nil
	}
	return r.trace.Flush()
}

// finish ends the measurement. No other method may be running.
func (r *recorder) finish() (*check.Report, error) {
	end := r.workload.MeasureEnd
	r.flushUntil(end)
	if r.publishes != nil {
		r.convertEvent(check.Event{Kind: check.KindMeasureEnd}).apply(end)
	}
	if r.lateCount > 0 {
		slog.Warn("events arrived late and were recorded at a later time, from a paused tab or an overloaded host", "count", r.lateCount)
	}
	if err := r.flushTrace(); err != nil || r.observer == nil {
		return nil, err
	}
	report := r.observer.Finish()
	if counts := r.signalingCounts; len(counts) > 1 && report.NetworkLoad != nil {
		report.SignalingMessagesPerSecond = float64(counts[len(counts)-1]-counts[0]) / (float64(len(counts)-1) * sampleInterval.Seconds())
	}
	return report, nil
}
