package sim

import (
	"sync"
	"unsafe"
)

// Events and payloads in flight live in pooled chunks, so that memory follows
// the current load. Growing slices would each keep the size of their busiest window.
const (
	// eventsPerChunk makes an eventChunk fit the allocator's size class of 1 KiB.
	eventsPerChunk = 15
	// payloadChunkBytes makes a payloadChunk fit the size class of 8 KiB.
	payloadChunkBytes    = 8<<10 - 64
	payloadPrefetchBytes = 512
)

var (
	eventChunks   = sync.Pool{New: func() any { return new(eventChunk) }}
	payloadChunks = sync.Pool{New: func() any { return new(payloadChunk) }}
)

type eventChunk struct {
	next   *eventChunk
	count  int
	events [eventsPerChunk]event
}

// eventList is an unordered collection of events.
type eventList struct{ first, last *eventChunk }

func (l *eventList) push(e *event) {
	chunk := l.first
	if chunk == nil || chunk.count == eventsPerChunk {
		chunk = eventChunks.Get().(*eventChunk)
		prefetch(unsafe.Pointer(chunk), unsafe.Sizeof(*chunk))
		chunk.next, chunk.count = l.first, 0
		if l.first = chunk; l.last == nil {
			l.last = chunk
		}
	}
	chunk.events[chunk.count] = *e
	chunk.count++
}

// takeChunks moves the events of other to l.
func (l *eventList) takeChunks(other *eventList) {
	if other.first == nil {
		return
	}
	other.last.next, l.first = l.first, other.first
	if l.last == nil {
		l.last = other.last
	}
	*other = eventList{}
}

func (l *eventList) release() {
	for l.first != nil {
		chunk := l.first
		l.first, chunk.next = chunk.next, nil
		eventChunks.Put(chunk)
	}
	l.last = nil
}

type payloadChunk struct {
	next  *payloadChunk
	bytes [payloadChunkBytes]byte
}

// arena stores payloads of at most payloadChunkBytes until it is released.
type arena struct {
	first, last *payloadChunk
	free        []byte
}

func (a *arena) store(payload []byte) []byte {
	if len(payload) > len(a.free) {
		chunk := payloadChunks.Get().(*payloadChunk)
		chunk.next, a.free = a.first, chunk.bytes[:]
		if a.first = chunk; a.last == nil {
			a.last = chunk
		}
	}
	stored := a.free[:len(payload):len(payload)]
	a.free = a.free[copy(stored, payload):]
	prefetch(unsafe.Pointer(unsafe.SliceData(a.free)), payloadPrefetchBytes)
	return stored
}

// takeChunks makes a responsible for releasing the payloads of other.
func (a *arena) takeChunks(other *arena) {
	if other.first == nil {
		return
	}
	other.last.next, a.first = a.first, other.first
	if a.last == nil {
		a.last = other.last
	}
	*other = arena{}
}

func (a *arena) release() {
	for a.first != nil {
		chunk := a.first
		a.first, chunk.next = chunk.next, nil
		payloadChunks.Put(chunk)
	}
	*a = arena{}
}
