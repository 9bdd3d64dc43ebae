package transport

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Nothing overtakes a packet in the driver's queue, so optional packets wait here until that is almost empty.
const (
	// maxIdleQueueDelay is what they may add to the delay of a later packet.
	maxIdleQueueDelay = 12 * time.Millisecond
	// idleMessageLifetime is the wait after which one is dropped.
	idleMessageLifetime = 500 * time.Millisecond
)

// MaxIdleMessageBytes is the size limit of SendWhenIdle. More would wait for the link's slow start, and seldom arrive whole.
const MaxIdleMessageBytes = firstFlightBytes / (wire.MaxPacketBytes + packetOverheadBytes) * fragmentBytes

// SendWhenIdle transmits m once, when no other packet waits. It drops m if the uplink stays busy, or m exceeds MaxIdleMessageBytes.
func (t *Transport) SendWhenIdle(l *Link, m Message) {
	switch {
	case m.Size() <= MaxBodyBytes:
		t.enqueue(&t.idle, l, m, 0)
	case m.Size() <= MaxIdleMessageBytes:
		l.nextSequence++
		for b := (bulkTransfer{id: l.nextSequence, byteCount: m.Size(), Message: m}); b.nextIndex < b.countFragments(); b.nextIndex++ {
			t.enqueue(&t.idle, l, b.buildFragment(), 0)
		}
	}
}

// SendUpdateLast is SendUpdate for a copy that the later ones of a burst may overtake. It waits here while the measured uplink is busy.
func (t *Transport) SendUpdateLast(l *Link, m Message, feed wire.FeedID) {
	if t.uplink.rate == 0 || t.getBudgetFactor() > 1 || len(t.uplink.lastUpdates) >= maxQueuedMessages {
		t.SendUpdate(l, m, feed)
	} else {
		t.enqueue(&t.uplink.lastUpdates, l, m, feed)
	}
}

// flushLastUpdates follows flushIdle, and sends the updates of SendUpdateLast that the uplink has room for or that have waited long.
func (t *Transport) flushLastUpdates() {
	doneCount := 0
	for _, q := range t.uplink.lastUpdates {
		if expiresAt := q.queuedAt + idleMessageLifetime; t.now < expiresAt && (t.uplinkFreeAt-t.now > maxBulkQueueDelay || !t.HasRoom()) {
			if t.idleAt = min(t.idleAt, expiresAt); t.HasRoom() {
				t.idleAt = min(t.idleAt, t.uplinkFreeAt-maxBulkQueueDelay/2)
			}
			break
		}
		if doneCount++; q.link.state != stateClosed && t.now-q.queuedAt <= queueTimeout {
			t.SendUpdate(q.link, q.Message, q.feed)
		}
	}
	t.uplink.lastUpdates = slices.Delete(t.uplink.lastUpdates, 0, doneCount)
}

// flushIdle sends the messages of SendWhenIdle that the uplink has room for.
func (t *Transport) flushIdle() {
	doneCount := 0
	for t.idleAt = wire.Never; doneCount < len(t.idle); doneCount++ {
		q := &t.idle[doneCount]
		if t.now-q.queuedAt > idleMessageLifetime || q.link.isBacklogged() || !t.HasRoom() {
			continue
		}
		if t.uplinkFreeAt-t.now > maxIdleQueueDelay {
			t.idleAt = t.uplinkFreeAt - maxIdleQueueDelay/4
			break
		}
		t.SendOnce(q.link, q.Message)
	}
	if t.idle = slices.Delete(t.idle, 0, doneCount); len(t.idle) == 0 && cap(t.idle) > 8 {
		t.idle = nil
	}
}
