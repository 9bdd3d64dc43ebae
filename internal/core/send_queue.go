package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// All reliable packets share one window of unacknowledged bytes, which follows
// the queueing delay. What does not fit waits here and not in the driver, so
// that acknowledgements and control messages go first, a newer update replaces
// an older one, and an overloaded peer is slow without appearing to be gone.
const (
	// initialWindow fills 1 Mbit/s for 240 ms.
	initialWindow = 30_000.0
	minWindow     = 8_000.0
	maxWindow     = 400_000.0
	// targetQueueDelay is the queueing under which a full window grows; over four times that, it shrinks.
	targetQueueDelay = 25 * time.Millisecond
	windowInterval   = 160 * time.Millisecond
	// maxWindowDuration is the time in which the measured throughput must deliver a window that grows.
	maxWindowDuration = 400 * time.Millisecond
	// backloggedLinkWindow is about the congestion window of a lossy link.
	backloggedLinkWindow = 5_000
	// A relay's congestion shows as loss and not as delay. A link that loses over congestedLossRate of its round trips
	// is limited to lossyLinkWindow bytes. Random loss stays under that: 5% on each hop of a relayed link makes 19%.
	lossyLinkWindow   = 16_000
	congestedLossRate = 0.32
	lossRateGain      = 1.0 / 64
	// bulkShare is the part of the window up to which fragments are sent.
	bulkShare = 0.8
	// getWindowFactor lets a Get and its one-packet reply exceed the window, which one slow link can fill for seconds.
	getWindowFactor = 1.5

	partHeaderBytes   = 3
	maxQueuedMessages = 1024
	queueTimeout      = 4 * time.Second
	// congestionDelay is the wait in the queue from which a peer declines optional work.
	congestionDelay = 300 * time.Millisecond
)

type queuedMessage struct {
	link     *link
	feed     FeedID // Set for updates.
	queuedAt Time
	message
}

func (m message) getWireBytes() int { return m.size() + headerBytes + 2*packetOverheadBytes }

func (t *transport) hasRoom() bool { return float64(t.inFlightBytes) < t.window }

// isBacklogged reports whether more packets would only wait in the send buffer of this one link, or be dropped on its path.
func (c *channel) isBacklogged() bool {
	return c.isSilent || (c.inFlightBytes > backloggedLinkWindow && (c.queueDelay > maxLinkQueueDelay || c.isSlow)) ||
		(c.inFlightBytes > lossyLinkWindow && c.lossRate > congestedLossRate)
}

// sampleLoss takes in a packet that was acknowledged after lossCount lost attempts.
func (c *channel) sampleLoss(lossCount uint8) {
	for range lossCount {
		c.lossRate += (1 - c.lossRate) * lossRateGain
	}
	c.lossRate -= c.lossRate * lossRateGain
}

func (p *Peer) isCongested() bool {
	t := &p.transport
	return p.now-t.congestedAt < tickInterval
}

// send transmits m reliably, when the window allows.
func (p *Peer) send(l *link, m message) { p.sendForFeed(l, m, 0) }

// sendForFeed is send for an update of feed, which replaces a queued one. It
// returns the sequence number if m was transmitted at once, and otherwise zero.
func (p *Peer) sendForFeed(l *link, m message, feed FeedID) uint16 {
	t := &p.transport
	switch {
	case m.size() > maxBodyBytes:
		p.queueBulk(l, m, feed)
		return 0
	case feed != 0 && t.hasRoom() && !l.isBacklogged():
		return p.sendReliable(l, m)
	case (m.kind == msgGet || m.kind == msgGot) && float64(t.inFlightBytes) < getWindowFactor*t.window:
		return p.sendReliable(l, m)
	}
	queue := &t.control
	if (m.kind >= msgFind && m.kind <= msgAnswer) || m.kind == msgGet || m.kind == msgGot {
		queue = &t.overlay
	} else if feed != 0 {
		queue = &t.updates
		// A confirmation is smaller than the content that it confirms, and must not replace it.
		if index := slices.IndexFunc(t.updates, func(q queuedMessage) bool {
			return q.link == l && q.feed == feed && q.size() <= m.size()+16
		}); index >= 0 {
			t.updates[index].message = m
			return 0
		}
	}
	if len(*queue) < maxQueuedMessages {
		*queue = append(*queue, queuedMessage{l, feed, p.now, m})
	}
	return 0
}

// pumpQueues sends what waits, while the window allows. The overlay goes first,
// because new links relieve an overload. Other control messages, updates and replies
// to a Get take turns, so that none starves; other fragments get what is left.
func (p *Peer) pumpQueues() {
	t := &p.transport
	for hasSent := true; hasSent && t.hasRoom(); {
		hasSent = p.sendBundle(&t.overlay)
	}
	for hasSent := true; hasSent && t.hasRoom(); {
		hasSent = p.sendBundle(&t.control)
		hasSent = p.sendBundle(&t.updates) || hasSent
		hasSent = p.sendGotFragment() || hasSent
	}
	p.pumpBulk()
}

// sendBundle sends the first message of queue whose link is not backlogged, in one packet with the
// later ones for that link. The longer the queue, the less each message costs. It reports whether the queue shrank.
func (p *Peer) sendBundle(queue *[]queuedMessage) bool {
	index := slices.IndexFunc(*queue, func(q queuedMessage) bool { return !q.link.isBacklogged() || p.now-q.queuedAt > queueTimeout })
	if index < 0 {
		return false
	}
	first := (*queue)[index]
	if l := first.link; p.now-max(first.queuedAt, l.resumedAt) > congestionDelay && l.queueDelay <= maxLinkQueueDelay && !l.isSilent && !l.isSlow {
		p.transport.congestedAt = p.now
	}
	var bundle wire.Writer
	keptCount := index
	for _, q := range (*queue)[index+1:] {
		if q.link == first.link && len(bundle.Bytes)+first.size()+q.size()+2*partHeaderBytes <= maxBodyBytes {
			putPart(&bundle, q.message)
		} else {
			(*queue)[keptCount] = q
			keptCount++
		}
	}
	clear((*queue)[keptCount:])
	if *queue = (*queue)[:keptCount]; keptCount == 0 && cap(*queue) > 8 {
		*queue = nil
	}
	if first.link.state == linkClosed || p.now-first.queuedAt > queueTimeout {
		return true
	}
	if len(bundle.Bytes) > 0 {
		var head wire.Writer
		putPart(&head, first.message)
		first.message = message{kind: msgBundle, head: head.Bytes, record: bundle.Bytes}
	}
	p.sendReliable(first.link, first.message)
	return true
}

func putPart(w *wire.Writer, m message) {
	w.PutByte(byte(m.kind))
	w.PutUvarint(uint64(m.size()))
	w.PutRaw(m.head)
	w.PutRaw(m.record)
}

// forEachPart calls visit for each message in a bundle.
func forEachPart(body []byte, visit func(kind messageType, part []byte)) {
	for r := (wire.Reader{Bytes: body}); len(r.Bytes) > 0; {
		if kind, part := messageType(r.GetByte()), r.GetBytes(); !r.HasFailed && kind > msgBundle {
			visit(kind, part)
		}
	}
}

// isUpdatePending reports whether an update of feed is queued for l or in flight to it.
func (t *transport) isUpdatePending(l *link, feed FeedID) bool {
	return slices.ContainsFunc(t.updates, func(q queuedMessage) bool { return q.link == l && q.feed == feed }) ||
		slices.ContainsFunc(t.bulk, func(b *bulkTransfer) bool { return b.link == l && b.feed == feed }) ||
		(l.bulkInFlight > 0 && l.bulkFeed == feed)
}

// adaptWindow takes in one acknowledgement's queueing delay. While the window
// limits the rate, it follows the lowest delay of each interval: a queue in the
// uplink delays every packet, and one link's congestion window only some.
func (t *transport) adaptWindow(now Time, packetBytes int, delay time.Duration) {
	if len(t.overlay)+len(t.control)+len(t.updates) == 0 && (len(t.bulk) == 0 || float64(t.inFlightBytes+packetBytes) < bulkShare*t.window) {
		return
	}
	t.intervalBytes += packetBytes
	switch elapsed := now - t.intervalStart; {
	case elapsed > 2*windowInterval:
		// The first packets of a burst found an empty queue.
		t.intervalStart, t.lowestDelay, t.intervalBytes = now, -1, 0
	case elapsed > windowInterval:
		if t.lowestDelay >= 0 && t.lowestDelay < targetQueueDelay {
			// A link that opened behind a queue shows no delay, so growth also needs the throughput to justify it.
			deliverable := float64(t.intervalBytes) * float64(maxWindowDuration) / float64(elapsed)
			t.window = min(maxWindow, t.window*1.4, max(t.window, deliverable))
		} else if t.lowestDelay > 4*targetQueueDelay {
			t.window = max(minWindow, t.window*0.85)
		}
		t.intervalStart, t.lowestDelay, t.intervalBytes = now, max(delay, 0), 0
	default:
		t.lowestDelay = min(t.lowestDelay, max(delay, 0))
	}
}
