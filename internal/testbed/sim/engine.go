package sim

import (
	"fmt"
	"math/bits"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/prefetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
)

// The number of partitions depends only on the number of slots, because it
// decides how the crash tokens are divided.
const (
	maxPartitionCount    = 256
	minSlotsPerPartition = 32
)

// Offsets of the services from the last partition, and of their addresses from the last slot.
const (
	providerIndex = iota
	trackerIndex
	serviceCount
	controllerIndex = serviceCount
)

// outboxCount covers the current window and the next three. A later event waits in a bucket, which costs a second copy.
const outboxCount = 4

// outbox holds what one worker sent for one window.
type outbox struct {
	// events is indexed by queue: the partitions, then the services.
	events   []chunkList[event]
	payloads chunkList[byte]
}

// worker is the state of one goroutine. It runs any partition.
type worker struct {
	simulation *simulation
	recorder   *harness.Recorder
	// outboxes is a ring. Other workers read the one at simulation.windowCount, while this one writes the others.
	outboxes   [outboxCount]outbox
	expired    chunkList[byte]
	eventCount int64
	// due, sorted, offsets and active are the scratch space of runPartition.
	due, sorted []*event
	offsets     []int32
	active      []activeTab
	prefetchers prefetchers
	// consumed holds the memory of due until the next collectDue.
	consumed bucket
	// current is the tab that is running, for the message of a panic.
	current *tab
	_       [64]byte
}

// activeTab is a tab of a partition that has events or timers in this window.
type activeTab struct {
	index int
	inbox []*event
}

// bucket holds the events of one queue that are due in one later window.
type bucket struct {
	events   chunkList[event]
	payloads chunkList[byte]
}

// queue receives the events of a partition or a service.
type queue struct {
	index       int
	buckets     map[int64]*bucket
	freeBuckets []*bucket
}

// partition is the set of slots with the same low bits.
type partition struct {
	queue
	tabs []tab
	// resumeTimes has the time of each tab's next timer, action or local event.
	resumeTimes     []time.Duration
	crashTokenCount int
}

func countPartitions(slotCount int) int {
	return min(1<<max(bits.Len(uint(slotCount/minSlotsPerPartition))-1, 0), maxPartitionCount)
}

// computeWindow returns the longest divisor of a second that is at most minLatency.
func computeWindow(minLatency time.Duration) time.Duration {
	count := (time.Second + minLatency - 1) / minLatency
	for time.Second%count != 0 {
		count++
	}
	return time.Second / count
}

// send passes e, which must be due in a later window, to its target. It copies the payload.
func (w *worker) send(e *event) {
	s := w.simulation
	index := int(e.target.slot) & (len(s.partitions) - 1)
	if service := int(e.target.slot) - s.slotCount; service >= 0 {
		index = len(s.partitions) + service
	}
	box := w.getOutbox(1 + min(max(int((e.time-s.windowEnd)/s.window), 0), outboxCount-2))
	storeEvent(e, &box.events[index], &box.payloads)
}

// getOutbox returns the outbox of the window that is offset after the current one.
func (w *worker) getOutbox(offset int) *outbox {
	return &w.outboxes[(w.simulation.windowCount+offset)%outboxCount]
}

// collectDue returns the events of q in the current window, in no particular order,
// and files the others by window. They are valid until the next call for w.
func (w *worker) collectDue(q *queue) []*event {
	s, due := w.simulation, w.due[:0]
	w.expired.release()
	w.consumed.events.release()
	w.consumed.payloads.release()
	window := int64(s.now / s.window)
	if b := q.buckets[window]; b != nil {
		w.consumed, *b = *b, bucket{}
		delete(q.buckets, window)
		q.freeBuckets = append(q.freeBuckets, b)
	}
	for _, sender := range s.workers {
		w.consumed.events.takeChunks(&sender.getOutbox(0).events[q.index])
	}
	var later *bucket
	for chunk := w.consumed.events.first; chunk != nil; chunk = chunk.next {
		if next := chunk.next; next != nil {
			prefetch.Slice(next.elements)
			prefetch.Value(next.next)
		}
		for index := range chunk.elements {
			e := &chunk.elements[index]
			if e.time < s.windowEnd {
				due = append(due, e)
				continue
			}
			if dueWindow := int64(e.time / s.window); later == nil || dueWindow != window {
				later, window = q.getBucket(dueWindow), dueWindow
			}
			storeEvent(e, &later.events, &later.payloads)
		}
	}
	w.due, w.eventCount = due, w.eventCount+int64(len(due))
	return due
}

func (q *queue) getBucket(window int64) *bucket {
	b := q.buckets[window]
	if b == nil {
		if count := len(q.freeBuckets); count > 0 {
			b, q.freeBuckets = q.freeBuckets[count-1], q.freeBuckets[:count-1]
		} else {
			b = &bucket{}
		}
		q.buckets[window] = b
	}
	return b
}

// runPartition groups the window's events by tab with a counting sort, and runs
// each tab to the end of the window, so that its state is loaded into the cache once.
func (w *worker) runPartition(p *partition) {
	s, due := w.simulation, w.collectDue(&p.queue)
	offsets := slices.Grow(w.offsets[:0], len(p.tabs)+1)[:len(p.tabs)+1]
	sorted := slices.Grow(w.sorted[:0], len(due))[:len(due)]
	w.offsets, w.sorted = offsets, sorted
	clear(offsets)
	for _, e := range due {
		offsets[e.target.slot>>s.partitionBits+1]++
	}
	for index := range p.tabs {
		offsets[index+1] += offsets[index]
	}
	for _, e := range due {
		offset := &offsets[e.target.slot>>s.partitionBits]
		sorted[*offset] = e
		*offset++
	}

	active, start := w.active[:0], int32(0)
	for index, resumeTime := range p.resumeTimes {
		if offsets[index] > start || resumeTime < s.windowEnd {
			active = append(active, activeTab{index, sorted[start:offsets[index]]})
		}
		start = offsets[index]
	}
	w.active, w.recorder.CrashTokenCount = active, p.crashTokenCount
	for position := -prefetchDistance; position < 0; position++ {
		w.prefetchAhead(p, position)
	}
	for position, current := range active {
		w.prefetchAhead(p, position)
		if len(current.inbox) > 1 {
			slices.SortFunc(current.inbox, compareEvents)
		}
		w.current = &p.tabs[current.index]
		p.resumeTimes[current.index] = w.current.runWindow(w, current.inbox)
	}
	p.crashTokenCount, w.current = w.recorder.CrashTokenCount, nil
}

// service is the event queue of the provider or the tracker.
type service struct {
	queue
	slot, sequence uint32
	pending        eventHeap
	now            time.Duration
	worker         *worker
}

func (v *service) runWindow(w *worker, handle func(*event)) {
	v.worker = w
	for _, e := range w.collectDue(&v.queue) {
		v.pending.push(*e)
	}
	for end := w.simulation.windowEnd; v.pending.getNextTime(end) < end; {
		e := v.pending.pop()
		v.now = e.time
		handle(&e)
	}
}

func (v *service) stamp(e event) *event {
	v.sequence++
	e.sourceSlot, e.sequence = v.slot, v.sequence
	return &e
}

// runParallel calls run for each task index, on all workers. It returns a panic as an error.
func (s *simulation) runParallel(taskCount int, run func(w *worker, task int)) error {
	var nextTask atomic.Int64
	var failure atomic.Pointer[error]
	runWorker := func(w *worker) {
		defer func() {
			if cause := recover(); cause != nil {
				err := fmt.Errorf("panic at %v: %v\n%s", s.now, cause, debug.Stack())
				if t := w.current; t != nil {
					err = fmt.Errorf("tab %d at %v: %w", t.GetTabID(), t.Now, err)
				}
				failure.CompareAndSwap(nil, &err)
			}
		}()
		for task := int(nextTask.Add(1)) - 1; task < taskCount; task = int(nextTask.Add(1)) - 1 {
			run(w, task)
		}
	}
	var group sync.WaitGroup
	for _, w := range s.workers[1:] {
		group.Go(func() { runWorker(w) })
	}
	runWorker(s.workers[0])
	group.Wait()
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}
