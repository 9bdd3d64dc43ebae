// Package harness is the application and the fault injector of in-process tabs.
// It opens, pauses and closes each slot's tabs as the workload says, keeps their
// storage, and reports what their public API shows to package check. A Driver
// supplies the network and the clock, so virtual-time and real-time drivers share it.
package harness

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/recordcache"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// Options configures a Harness.
type Options struct {
	Config driver.Config
	// Epoch is the true wall clock at time zero.
	Epoch time.Time
	// IsTracing makes every Recorder log all events, not only the global ones.
	IsTracing bool
	// IsObservingRecords requires every Driver to be a RecordObserver.
	IsObservingRecords bool
}

// RecordObserver is told of each record that its tab's Peer verifies.
type RecordObserver interface {
	ObserveRecord(id core.FeedID, verified *core.Record)
}

// Harness is what the slots of one run share. Only Observer changes.
type Harness struct {
	Workload *workload.Workload
	Observer *check.Observer

	options Options
	// verifyRecord is one method value for all tabs, so that it stays in the cache.
	verifyRecord func(core.FeedID, *core.Descriptor, []byte) (*core.Record, error)
	feedIndexes  map[core.FeedID]int
	// actions has the scheduled effects of events on each slot, in time order.
	actions [][]action
}

// action is the start or the end of an event for one slot.
type action struct {
	at    time.Duration
	event *workload.Event
	isEnd bool
}

// New returns the harness of source.
func New(source *workload.Workload, options Options) *Harness {
	h := &Harness{
		Workload: source, options: options, verifyRecord: recordcache.New().VerifyRecord,
		feedIndexes: map[core.FeedID]int{}, actions: make([][]action, len(source.Slots)),
	}
	var declared check.Options
	for index, feed := range source.Feeds {
		h.feedIndexes[feed.ID] = index
		declared.Feeds = append(declared.Feeds, check.FeedInfo{Group: feed.Group.Name, Rank: feed.Rank})
	}
	for _, class := range source.Scenario.Tabs.Classes {
		declared.Classes = append(declared.Classes, class.Name)
	}
	h.Observer = check.NewObserver(declared)
	h.Observer.ObserveGlobal(&check.Event{Time: source.MeasureStart, Kind: check.KindMeasureStart})
	for index := range source.Events {
		h.scheduleEvent(&source.Events[index])
	}
	for _, actions := range h.actions {
		slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	}
	return h
}

func (h *Harness) scheduleEvent(event *workload.Event) {
	schedule := func(slot int, at time.Duration, hasEnd bool) {
		h.actions[slot] = append(h.actions[slot], action{at, event, false})
		if hasEnd {
			h.actions[slot] = append(h.actions[slot], action{event.End, event, true})
		}
	}
	count := 0
	switch event.Type {
	case scenario.EventPartition, scenario.EventEstimateError:
		for slot := range h.actions {
			schedule(slot, event.Start, true)
		}
	case scenario.EventPause, scenario.EventMisbehave, scenario.EventFlashSubscribe, scenario.EventClockJump, scenario.EventReload:
		for _, target := range event.Targets {
			schedule(target.Slot, target.At, event.Type == scenario.EventPause || event.Type == scenario.EventMisbehave)
		}
	case scenario.EventJoin, scenario.EventLeave, scenario.EventNetwork:
		for _, target := range event.Targets {
			if target.At < h.Workload.MeasureEnd {
				count++
			}
		}
	case scenario.EventFeedQuiet:
		count = len(event.Feeds)
	}
	h.Observer.AddEventCount(string(event.Type), count)
}

// getVerifier returns the driver.Options.VerifyRecord of owner's tabs.
func (h *Harness) getVerifier(owner Driver) func(core.FeedID, *core.Descriptor, []byte) (*core.Record, error) {
	if !h.options.IsObservingRecords {
		return h.verifyRecord
	}
	observer := owner.(RecordObserver)
	return func(id core.FeedID, descriptor *core.Descriptor, encoded []byte) (*core.Record, error) {
		verified, err := h.verifyRecord(id, descriptor, encoded)
		if err == nil {
			observer.ObserveRecord(id, verified)
		}
		return verified, err
	}
}

// GetFeedIndex returns the index in Workload.Feeds of the feed with id.
func (h *Harness) GetFeedIndex(id core.FeedID) (index int, isFound bool) {
	index, isFound = h.feedIndexes[id]
	return index, isFound
}

// ListFetchedFeeds returns the index of each feed that request names. It panics if the provider would not accept them.
func (h *Harness) ListFetchedFeeds(request *driver.FetchRequest) (indexes []int) {
	source, isFound := h.GetFeedIndex(request.Feed)
	if !isFound {
		panic(fmt.Errorf("the peer fetched feed %x, which the workload does not have", request.Feed))
	}
	if request.Items == nil {
		return []int{source}
	}
	for _, item := range request.Items {
		feed := h.Workload.FindBatchedFeed(&h.Workload.Feeds[source], item.Parameter)
		if feed == nil || feed.ID != item.Feed || len(request.Items) > feed.Group.BatchLimit {
			panic(fmt.Errorf("the peer fetched %q among %d feeds, which the source of feed %d does not allow", item.Parameter, len(request.Items), source))
		}
		indexes = append(indexes, feed.Index)
	}
	return indexes
}

// GetTabID returns the number, in reports and traces, of one generation of one slot.
func (h *Harness) GetTabID(slot, generation int) int { return generation*len(h.Workload.Slots) + slot }

// SplitTabID is the inverse of GetTabID.
func (h *Harness) SplitTabID(tab int) (slot, generation int) {
	return tab % len(h.Workload.Slots), tab / len(h.Workload.Slots)
}

// Recorder collects the observations of the slots that one goroutine runs.
type Recorder struct {
	Shard *check.Shard
	// Events has the events for Observer.ObserveGlobal and the trace. The driver empties it.
	Events []check.Event
	// EventCounts has the tabs that each type of event affected. The driver adds it to the Observer.
	EventCounts map[scenario.EventType]int
	// CrashTokenCount is the number of tabs that crash_winners may still crash; see Controller.
	CrashTokenCount int

	isTracing bool
	// hashes has the last hashed record of each feed.
	hashes []hashedRecord
}

type hashedRecord struct {
	content []byte
	hash    check.Hash
}

// NewRecorder returns a Recorder with its own Shard.
func (h *Harness) NewRecorder() *Recorder {
	return &Recorder{
		Shard: h.Observer.NewShard(), EventCounts: map[scenario.EventType]int{},
		isTracing: h.options.IsTracing, hashes: make([]hashedRecord, len(h.Workload.Feeds)),
	}
}

// hashContent returns the SHA-256 of record.Content. Contents are immutable and shared, so it is memoized.
func (r *Recorder) hashContent(feed int, record *core.Record) check.Hash {
	last := &r.hashes[feed]
	if len(record.Content) == 0 || len(last.content) != len(record.Content) || &last.content[0] != &record.Content[0] {
		*last = hashedRecord{record.Content, sha256.Sum256(record.Content)}
	}
	return last.hash
}
