package sim

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
)

type eventKind uint8

// Events for a tab.
const (
	// eventLink carries the fields of a linkhost.Event.
	eventLink eventKind = iota
	// eventReply, eventStreamMessage and the provider's events have a driver.RequestID.
	eventReply
	eventStreamMessage
	// The tracker's events, in both directions, have the number of the tab's tracker connection.
	eventTrackerOpen
	eventTrackerClosed
	eventTrackerCount
	eventTrackerOffer
	eventTrackerAnswer
	eventProbe
	eventCrash

	// Events for the provider.
	eventRequest
	eventCancel
	eventSendReply
	eventOpenStream
	eventExtendStream
	eventReduceStream
	eventCloseStream
	eventSendStream

	// Events for the tracker.
	eventConnect
	eventDisconnect
	eventAnnounce
	eventAnswer
	eventOutage
)

// address names one tab. Slots beyond those of the workload are the provider, the tracker and the controller.
type address struct{ slot, generation uint32 }

// event is 64 bytes. Events of one target run in the order of compareEvents, which
// depends only on their senders, so the assignment of tabs to workers has no effect.
type event struct {
	time   time.Duration
	target address
	// sourceSlot and sequence identify the event.
	sourceSlot, sequence uint32
	id                   uint32
	kind                 eventKind
	// linkKind and isLost belong to an eventLink.
	linkKind linkhost.Kind
	isLost   bool
	// payload points into a chunk that is reused two windows later.
	payload []byte
	detail  *detail
}

// detail holds the fields of infrequent events. It is immutable once sent.
type detail struct {
	source  address
	signals []driver.Signal
	peer    core.PeerID
	count   int
	probe   check.Probe
	request mockprovider.Request
	reply   mockprovider.Reply
	history
}

func compareEvents(a, b *event) int {
	if a.time != b.time {
		return cmp.Compare(a.time, b.time)
	}
	return cmp.Compare(uint64(a.sourceSlot)<<32|uint64(a.sequence), uint64(b.sourceSlot)<<32|uint64(b.sequence))
}

// eventHeap is a binary min-heap. container/heap would allocate for every element.
type eventHeap []event

// getNextTime returns the time of the first event, or fallback if that is earlier or h is empty.
func (h eventHeap) getNextTime(fallback time.Duration) time.Duration {
	if len(h) == 0 {
		return fallback
	}
	return min(h[0].time, fallback)
}

func (h *eventHeap) push(e event) {
	*h = append(*h, e)
	events := *h
	for index := len(events) - 1; index > 0; {
		parent := (index - 1) / 2
		if compareEvents(&events[parent], &events[index]) <= 0 {
			break
		}
		events[parent], events[index], index = events[index], events[parent], parent
	}
}

func (h *eventHeap) pop() event {
	events := *h
	first, count := events[0], len(events)-1
	events[0], events[count] = events[count], event{}
	for index, child := 0, 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && compareEvents(&events[child+1], &events[child]) < 0 {
			child++
		}
		if compareEvents(&events[index], &events[child]) <= 0 {
			break
		}
		events[index], events[child] = events[child], events[index]
	}
	*h = events[:count]
	return first
}
