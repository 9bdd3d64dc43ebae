package transport

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A large update would wait for a link's slow start at every hop, so its fragments can be
// passed on as they arrive. The last one is held back until the handler has accepted the
// whole message, so that no recipient can complete a message that this peer would reject.
const minStreamedFragments = 4

// firstFlightBytes is what SCTP sends on an idle link without waiting for an acknowledgement.
const firstFlightBytes = 4380

// GetFirstFragment returns the start of the message.
func (a *Assembly) GetFirstFragment() []byte { return a.fragments[0] }

// GetSizeLimit returns the size of the message if its last fragment is full.
func (a *Assembly) GetSizeLimit() int { return len(a.fragments) * fragmentBytes }

// EstimateSlowStart returns how much later than the first byte the last of byteCount leaves an idle link.
func (t *Transport) EstimateSlowStart(byteCount int) time.Duration {
	return time.Duration(bits.Len(uint(byteCount/firstFlightBytes+1))-1) * t.typicalRoundTrip
}

// IsReceivingFragments reports whether a long message is arriving on l.
func (l *Link) IsReceivingFragments(now wire.Time) bool {
	return len(l.assemblies) > 0 && now-l.heardAt < 2*l.GetRetryTimeout()
}

// Stream passes a on to recipients with firstFragment in place of its own: as an update of feed or, if that is zero, as an interactive message.
func (t *Transport) Stream(a *Assembly, kind wire.MessageType, feed wire.FeedID, firstFragment []byte, recipients []*Link) {
	if len(firstFragment) > fragmentBytes {
		return
	}
	a.restated, a.feed = firstFragment, feed
	class := ClassControl
	if feed == 0 {
		class = ClassInteractive
	}
	for _, l := range recipients {
		if t.queueTransfer(&bulkTransfer{link: l, feed: feed, class: class, stream: a, byteCount: a.GetSizeLimit(), Message: Message{Type: kind}}) {
			a.recipients = append(a.recipients, l)
		}
	}
}

// getStreamed returns the fragment at index as it is passed on, or nil if it is not ready.
func (a *Assembly) getStreamed(index int) []byte {
	switch {
	case index == 0:
		return a.restated
	case index == len(a.fragments)-1 && !a.isAccepted:
		return nil
	}
	return a.fragments[index]
}

// AcceptStream releases the last fragment of the update being handled, if it is of feed, and returns the links that get it.
func (t *Transport) AcceptStream(feed wire.FeedID) []*Link {
	if t.completed == nil || t.completed.feed != feed {
		return nil
	}
	t.completed.isAccepted = true
	return t.completed.recipients
}

// cancelStream drops the transfers of an update that was not accepted.
func (t *Transport) cancelStream(a *Assembly) {
	if len(a.recipients) > 0 && !a.isAccepted {
		t.bulk = slices.DeleteFunc(t.bulk, func(b *bulkTransfer) bool { return b.stream == a })
	}
}
