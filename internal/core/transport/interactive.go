package transport

import (
	"slices"
	"time"
)

// Requests are repeated until their replies arrive, so a long queue of replies would feed itself. Interactive transfers therefore
// expire after queueTimeout unless they have started, their senders add none to a backlog, and other transfers get every second fragment.

// maxInteractiveDelay is the wait of an interactive transfer from which its queue is backlogged.
const maxInteractiveDelay = 250 * time.Millisecond

// HasInteractiveBacklog reports whether a further reply for l would wait for the uplink or for l, until its request has been repeated. l may be nil.
func (t *Transport) HasInteractiveBacklog(l *Link) bool {
	return slices.ContainsFunc(t.bulk, func(b *bulkTransfer) bool {
		return b.class == ClassInteractive && b.nextIndex == 0 && t.now-b.queuedAt > maxInteractiveDelay && (b.link == l || !b.link.isBacklogged())
	})
}

// sendShortReplies treats interactive messages of a few fragments like those of one packet. The
// requests and a backlog of overlay messages would otherwise keep the window full, so that no reply leaves.
// A backlog of replies would do the same to all other messages.
func (t *Transport) sendShortReplies() {
	if t.HasInteractiveBacklog(nil) {
		return
	}
	for index := 0; index < len(t.bulk) && t.bulk[index].class == ClassInteractive; index++ {
		b := t.bulk[index]
		for hasSent := b.countFragments() <= initialLinkWindow; hasSent && t.isInFlightBelow(interactiveWindowFactor*t.window); {
			hasSent = t.sendFragment(b)
		}
	}
}

// sendOvertakenFragment sends one fragment of a transfer that interactive ones have delayed by maxInteractiveDelay, and reports whether it did.
func (t *Transport) sendOvertakenFragment() bool {
	return slices.ContainsFunc(t.bulk, func(b *bulkTransfer) bool {
		return b.class != ClassInteractive && b.class != ClassBackground && t.now-b.queuedAt > maxInteractiveDelay && t.sendFragment(b)
	})
}
