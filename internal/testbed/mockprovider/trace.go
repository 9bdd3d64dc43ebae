package mockprovider

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

// traceFlushInterval is the longest time for which a Tracer buffers an event.
const traceFlushInterval = 250 * time.Millisecond

// lookahead bounds the search for the next version of a quiet feed.
const lookahead = time.Minute

// PublishCursor lists the publish events of a Model. It is not safe for concurrent use.
type PublishCursor struct {
	model *Model
	// next has, for each feed, the first event that has not been listed, without its Hash. Its Time may be too early.
	next []check.Event
}

// NewPublishCursor returns a cursor that starts with the versions that are current at start.
func (m *Model) NewPublishCursor(start time.Duration) *PublishCursor {
	cursor := &PublishCursor{model: m}
	for _, feed := range m.workload.Feeds {
		current := m.timelines[feed.Index].getStateAt(start)
		cursor.next = append(cursor.next, check.Event{
			Kind: check.KindPublish, Time: current.publishedAt, Feed: feed.Index, Version: current.version, Group: feed.Group.Name, Rank: feed.Rank,
		})
	}
	return cursor
}

// ListUntil returns the events up to and including now that no earlier call returned, in time order.
func (c *PublishCursor) ListUntil(now time.Duration) []check.Event {
	var events []check.Event
	for feed := range c.next {
		for next := &c.next[feed]; next.Time <= now; {
			if next.Time = min(c.model.FindPublishTime(feed, next.Version, now+lookahead), now+lookahead); next.Time <= now {
				next.Hash = c.model.ComputeHash(feed, next.Version)
				events = append(events, *next)
				next.Version++
			}
		}
	}
	slices.SortStableFunc(events, func(a, b check.Event) int { return cmp.Compare(a.Time, b.Time) })
	return events
}

// BuildEvent returns the trace event of r. A Tab that is not a number becomes -1.
func (r RequestRecord) BuildEvent() check.Event {
	tab, err := strconv.Atoi(r.Tab)
	if err != nil {
		tab = -1
	}
	return check.Event{
		Kind: check.KindRequest, Time: r.EndedAt, Elapsed: r.EndedAt - r.ArrivedAt, Feed: r.Feed, Tab: tab, HTTPStatus: r.Status, Version: r.Version,
		IsBatchPart: r.IsBatchPart,
	}
}

// Tracer writes the publish and request events of a Server, with Unix times, so
// that the trace merges with those of other processes. It is safe for concurrent use.
type Tracer struct {
	epoch     time.Time
	mutex     sync.Mutex
	writer    *check.TraceWriter
	publishes *PublishCursor
	lastTime  time.Duration
}

// NewTracer returns a Tracer whose ObserveRequest is for ServerOptions.
func NewTracer(model *Model, output io.Writer) *Tracer {
	epoch := model.getMonotonicEpoch()
	return &Tracer{epoch: epoch, writer: check.NewTraceWriter(output), publishes: model.NewPublishCursor(time.Since(epoch))}
}

// ObserveRequest writes record after the publish events that precede it.
func (t *Tracer) ObserveRequest(record RequestRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(record.EndedAt)
	record.EndedAt = t.lastTime
	t.write(record.BuildEvent())
}

// Flush writes all events up to the present, and returns the first error of any write.
func (t *Tracer) Flush() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.advance(time.Since(t.epoch))
	return t.writer.Flush()
}

// FlushPeriodically calls Flush until it fails or ctx ends.
func (t *Tracer) FlushPeriodically(ctx context.Context) {
	for ticks := time.Tick(traceFlushInterval); t.Flush() == nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (t *Tracer) advance(now time.Duration) {
	t.lastTime = max(t.lastTime, now)
	for _, event := range t.publishes.ListUntil(t.lastTime) {
		t.write(event)
	}
}

func (t *Tracer) write(event check.Event) {
	event.Time += time.Duration(t.epoch.UnixNano())
	t.writer.Write(&event)
}
