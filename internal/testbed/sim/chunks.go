package sim

import (
	"sync"

	"github.com/fetchmesh/fetchmesh/internal/prefetch"
)

// Events and payloads in flight live in pooled chunks, so that memory follows
// the current load. Growing slices would each keep the size of their busiest window.
const (
	eventsPerChunk       = 16
	payloadChunkBytes    = 8 << 10
	payloadPrefetchBytes = 512
)

var (
	eventChunks   = newChunkPool[event](eventsPerChunk)
	payloadChunks = newChunkPool[byte](payloadChunkBytes)
)

type chunk[T any] struct {
	next *chunk[T]
	pool *sync.Pool
	// elements is cut to those in use when the chunk is sealed.
	elements []T
}

func newChunkPool[T any](capacity int) *sync.Pool {
	pool := &sync.Pool{}
	pool.New = func() any { return &chunk[T]{pool: pool, elements: make([]T, capacity)} }
	return pool
}

// chunkList is an unordered collection whose elements keep their addresses until it is released.
type chunkList[T any] struct {
	first, last *chunk[T]
	// free is the unused end of first. It is here so that allocate reads no chunk.
	free []T
}

// allocate returns count adjacent elements, at most a chunk of pool, with arbitrary values.
func (l *chunkList[T]) allocate(pool *sync.Pool, count int) []T {
	if count > len(l.free) {
		l.seal()
		added := pool.Get().(*chunk[T])
		added.elements = added.elements[:cap(added.elements)]
		added.next, l.first, l.free = l.first, added, added.elements
		if l.last == nil {
			l.last = added
		}
	}
	elements := l.free[:count:count]
	l.free = l.free[count:]
	return elements
}

// seal ends the use of the first chunk.
func (l *chunkList[T]) seal() {
	if len(l.free) > 0 {
		l.first.elements, l.free = l.first.elements[:len(l.first.elements)-len(l.free)], nil
	}
}

// takeChunks moves the elements of other to l, and seals all chunks.
func (l *chunkList[T]) takeChunks(other *chunkList[T]) {
	if l.seal(); other.first == nil {
		return
	}
	other.seal()
	other.last.next, l.first = l.first, other.first
	if l.last == nil {
		l.last = other.last
	}
	*other = chunkList[T]{}
}

func (l *chunkList[T]) release() {
	for l.first != nil {
		released := l.first
		l.first, released.next = released.next, nil
		released.pool.Put(released)
	}
	*l = chunkList[T]{}
}

// storeEvent adds a copy of e to events, and of its payload to payloads.
func storeEvent(e *event, events *chunkList[event], payloads *chunkList[byte]) {
	stored := &events.allocate(eventChunks, 1)[0]
	if *stored = *e; e.payload != nil {
		stored.payload = payloads.allocate(payloadChunks, len(e.payload))
		copy(stored.payload, e.payload)
		prefetch.Appendable(payloads.free[:0], payloadPrefetchBytes)
	}
	prefetch.Appendable(events.free[:0], 1)
}
