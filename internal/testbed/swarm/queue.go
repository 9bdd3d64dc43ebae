package swarm

import (
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
)

// eventMode says when an event with a function runs.
type eventMode uint8

const (
	// modeDeferred runs while the target tab is open, and waits for the end of a pause.
	modeDeferred eventMode = iota
	// modeDropped is like modeDeferred, but is dropped during a pause.
	modeDropped
	// modeDetached always runs. It stands for something that has already left the tab.
	modeDetached
	// modeTimer has no function. It runs the slot's timer, if that is still due.
	modeTimer
)

// event is a message or, if it has run or modeTimer, a local action at message.time.
type event struct {
	message
	run func()
	// tabIndex is an index of worker.tabs.
	tabIndex uint32
	mode     eventMode
}

// isDroppedByPause is false for changes of a connection's state and for responses of the provider.
func (e *event) isDroppedByPause() bool {
	return e.mode == modeDropped || (e.mode == modeDeferred && e.run == nil && e.kind <= messageLinkClose && linkhost.Kind(e.kind).IsDroppedByPause())
}

type heapEntry struct {
	time time.Duration
	// sequence keeps events of equal time in order of insertion. It wraps.
	sequence, index uint32
}

func (a heapEntry) isBefore(b heapEntry) bool {
	return a.time < b.time || (a.time == b.time && int32(a.sequence-b.sequence) < 0)
}

// eventQueue is a binary min-heap of indexes into a pool, so that sifting moves 16 bytes and no pointer.
type eventQueue struct {
	heap        []heapEntry
	pool        []event
	freeIndexes []uint32
	sequence    uint32
}

func (q *eventQueue) hasDue(now time.Duration) bool { return len(q.heap) > 0 && q.heap[0].time <= now }

func (q *eventQueue) push(e event) {
	q.sequence++
	entry := heapEntry{e.time, q.sequence, uint32(len(q.pool))}
	if count := len(q.freeIndexes); count > 0 {
		entry.index, q.freeIndexes = q.freeIndexes[count-1], q.freeIndexes[:count-1]
		q.pool[entry.index] = e
	} else {
		q.pool = append(q.pool, e)
	}
	position := len(q.heap)
	q.heap = append(q.heap, entry)
	for ; position > 0 && entry.isBefore(q.heap[(position-1)/2]); position = (position - 1) / 2 {
		q.heap[position] = q.heap[(position-1)/2]
	}
	q.heap[position] = entry
}

func (q *eventQueue) pop() event {
	index, count := q.heap[0].index, len(q.heap)-1
	last, position := q.heap[count], 0
	for child := 1; child < count; position, child = child, 2*child+1 {
		if child+1 < count && q.heap[child+1].isBefore(q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(last) {
			break
		}
		q.heap[position] = q.heap[child]
	}
	q.heap[position] = last
	e := q.pool[index]
	q.heap, q.pool[index], q.freeIndexes = q.heap[:count], event{}, append(q.freeIndexes, index)
	return e
}

// inbox is an unbounded queue with many producers and one consumer.
type inbox[T any] struct {
	mutex          sync.Mutex
	items, drained []T
}

func (i *inbox[T]) add(item T) {
	i.mutex.Lock()
	i.items = append(i.items, item)
	i.mutex.Unlock()
}

// drain removes and returns all items. They are valid until the next call.
func (i *inbox[T]) drain() []T {
	clear(i.drained)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.items, i.drained = i.drained[:0], i.items
	return i.drained
}
