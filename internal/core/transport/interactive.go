package transport

import (
	"slices"
	"time"
)

// Requests are repeated until their replies arrive, so a long queue of replies would feed itself. Interactive transfers therefore
// expire after interactiveTimeout unless they have started, their senders add none to a backlog, and other transfers get every second fragment.

// maxInteractiveDelay is the wait of an interactive transfer from which its queue is backlogged.
const maxInteractiveDelay = 250 * time.Millisecond

// interactiveTimeout leaves a reply that starts then the time to arrive while its request is within its limit of 10 s.
const interactiveTimeout = 8 * time.Second

// HasInteractiveBacklog reports whether an interactive transfer has waited for over maxDelay, for the uplink or for l. l may be nil.
func (t *Transport) HasInteractiveBacklog(l *Link, maxDelay time.Duration) bool {
	return slices.ContainsFunc(t.bulk, func(b *bulkTransfer) bool {
		return b.class == ClassInteractive && b.nextIndex == 0 && t.now-b.queuedAt > maxDelay && (b.link == l || !b.link.isBacklogged())
	})
}

// sendShortReplies treats interactive messages of a few fragments like those of one packet. The
// requests and a backlog of overlay messages would otherwise keep the window full, so that no reply leaves.
// A backlog of replies would do the same to all other messages.
func (t *Transport) sendShortReplies() {
	if t.HasInteractiveBacklog(nil, maxInteractiveDelay) {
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
