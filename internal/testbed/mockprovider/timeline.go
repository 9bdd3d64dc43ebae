package mockprovider

import (
	"cmp"
	"sort"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// checkpointTickCount is the number of ticks between two stored states of a feed.
const checkpointTickCount = 32

// state is a feed between two ticks. A tick is a scheduled publication, which a
// feed_quiet event or the group's missed_fraction may suppress.
type state struct {
	version     uint64
	publishedAt time.Duration
	// reportedAt is the publish time in responses: the start of the period if the group has a publish_delay.
	reportedAt time.Duration
	tickCount  uint64
	// nextDueAt is the time of the next tick before jitter, and nextTickAt after it.
	nextDueAt, nextTickAt time.Duration
}

// timeline computes the states of one feed. It is safe for concurrent use.
type timeline struct {
	workload    *workload.Workload
	feed        *workload.Feed
	quietEvents []*workload.Event

	mutex       sync.Mutex
	checkpoints []state
}

func newTimeline(source *workload.Workload, feed *workload.Feed) *timeline {
	t := &timeline{workload: source, feed: feed}
	for index := range source.Events {
		if event := &source.Events[index]; event.Type == scenario.EventFeedQuiet && event.HasFeed(feed.Index) {
			t.quietEvents = append(t.quietEvents, event)
		}
	}
	gap, dueAt := t.drawGap(0), feed.Phase
	if feed.Period == 0 {
		dueAt = workload.ScaleToMilliseconds(source.ComputeHash("first publish", uint64(feed.Index), 0), time.Millisecond, gap)
	}
	t.checkpoints = []state{{version: 1, publishedAt: dueAt - gap, reportedAt: dueAt - gap, nextDueAt: dueAt, nextTickAt: dueAt + t.drawJitter(0)}}
	return t
}

func (t *timeline) drawGap(tick uint64) time.Duration {
	if t.feed.Period != 0 {
		return t.feed.Period
	}
	interval := t.feed.Group.Interval
	return workload.ScaleToMilliseconds(t.workload.ComputeHash("gap", uint64(t.feed.Index), tick), interval.Min, interval.Max)
}

func (t *timeline) drawJitter(tick uint64) time.Duration {
	lateness := cmp.Or(t.feed.Group.PublishDelay, &scenario.Range[time.Duration]{Max: t.feed.Jitter})
	return workload.ScaleToMilliseconds(t.workload.ComputeHash("jitter", uint64(t.feed.Index), tick), lateness.Min, lateness.Max)
}

// applyTick returns the state after current's next tick.
func (t *timeline) applyTick(current state) state {
	isQuiet := t.workload.IsPeriodMissed(t.feed, current.nextDueAt)
	for _, event := range t.quietEvents {
		isQuiet = isQuiet || event.IsActive(current.nextTickAt)
	}
	if !isQuiet {
		current.version++
		current.publishedAt, current.reportedAt = current.nextTickAt, current.nextTickAt
		if t.feed.Group.PublishDelay != nil {
			current.reportedAt = current.nextDueAt
		}
	}
	current.tickCount++
	current.nextDueAt += t.drawGap(current.tickCount)
	current.nextTickAt = current.nextDueAt + t.drawJitter(current.tickCount)
	return current
}

// findState returns the first state that satisfies isReached, which must also hold for all later states.
func (t *timeline) findState(isReached func(state) bool) state {
	t.mutex.Lock()
	for last := t.checkpoints[len(t.checkpoints)-1]; !isReached(last); t.checkpoints = append(t.checkpoints, last) {
		for range checkpointTickCount {
			last = t.applyTick(last)
		}
	}
	checkpoints := t.checkpoints
	t.mutex.Unlock()

	index := sort.Search(len(checkpoints), func(index int) bool { return isReached(checkpoints[index]) })
	current := checkpoints[max(index-1, 0)]
	for !isReached(current) {
		current = t.applyTick(current)
	}
	return current
}

func (t *timeline) getStateAt(now time.Duration) state {
	return t.findState(func(candidate state) bool { return candidate.nextTickAt > now })
}

func (t *timeline) findPublishTime(version uint64, until time.Duration) time.Duration {
	found := t.findState(func(candidate state) bool { return candidate.version >= version || candidate.nextTickAt > until })
	if found.version < version {
		return workload.Never
	}
	return found.publishedAt
}
