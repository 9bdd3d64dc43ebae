package transport

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A large update would wait for a link's slow start at every hop, so its fragments can be
// passed on as they arrive. The last one is held back until the handler has accepted the
// whole message, so that no recipient can complete a message that this peer would reject.
const minStreamedFragments = 4

// GetFirstFragment returns the start of the message.
func (a *Assembly) GetFirstFragment() []byte { return a.fragments[0] }

// Stream passes a on to recipients as an update of feed, with firstFragment in place of its own.
func (t *Transport) Stream(a *Assembly, kind wire.MessageType, feed wire.FeedID, firstFragment []byte, recipients []*Link) {
	if len(firstFragment) > fragmentBytes {
		return
	}
	a.restated = firstFragment
	for _, l := range recipients {
		if t.queueTransfer(&bulkTransfer{link: l, feed: feed, stream: a, byteCount: len(a.fragments) * fragmentBytes, Message: Message{Type: kind}}) {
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

// AcceptStream releases the last fragment of the update being handled, and returns the links that get it.
func (t *Transport) AcceptStream() []*Link {
	if t.completed == nil {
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
