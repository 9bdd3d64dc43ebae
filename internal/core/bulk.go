package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Messages over one packet, and history copies, are sent as fragments at the
// lowest priority, so that they do not delay small updates.
const (
	fragmentHeaderBytes = 7
	fragmentBytes       = maxBodyBytes - fragmentHeaderBytes
	maxFragmentCount    = (record.MaxContentBytes+8192)/fragmentBytes + 1

	initialLinkWindow = 8
	minLinkWindow     = 1
	maxLinkWindow     = 64
	maxLinkQueueDelay = 600 * time.Millisecond

	maxBulkTransfers     = 512
	maxAssembliesPerLink = 16
	maxAssemblyBytes     = 8 << 20
	bulkTimeout          = 15 * time.Second
)

type bulkTransfer struct {
	link      *link
	feed      FeedID // Set for updates, so that a newer one replaces this.
	queuedAt  Time
	id        uint16
	nextIndex int
	byteCount int
	// stream, if set, supplies the fragments as they arrive.
	stream *assembly
	message
}

// assembly collects the fragments of one incoming message.
type assembly struct {
	id           uint16
	startedAt    Time
	fragments    [][]byte
	missingCount int
	size         int
	// The rest is set while the message is streamed. restated is its first fragment in this peer's clock.
	restated   []byte
	recipients []*link
	isAccepted bool
}

func (p *Peer) queueBulk(l *link, m message, replacedFeed FeedID) {
	p.queueTransfer(&bulkTransfer{link: l, feed: replacedFeed, byteCount: m.size(), message: m})
}

// queueTransfer reports whether transfer fits in the queue. Replies to a Get go first, then smaller messages, and copies last.
func (p *Peer) queueTransfer(transfer *bulkTransfer) bool {
	t, l := &p.transport, transfer.link
	if transfer.feed != 0 {
		t.bulk = slices.DeleteFunc(t.bulk, func(b *bulkTransfer) bool {
			return b.link == l && b.feed == transfer.feed && b.nextIndex == 0
		})
	}
	if len(t.bulk) >= maxBulkTransfers {
		return false
	}
	index := len(t.bulk)
	for index > 0 && t.bulk[index-1].getPriority() > transfer.getPriority() {
		index--
	}
	l.nextSequence++
	transfer.id, transfer.queuedAt = l.nextSequence, p.now
	t.bulk = slices.Insert(t.bulk, index, transfer)
	return true
}

func (b *bulkTransfer) getPriority() int {
	switch b.kind {
	case msgCopy:
		return record.MaxContentBytes
	case msgGot:
		return -1
	}
	return b.byteCount / (4 * fragmentBytes)
}

// pumpBulk sends queued fragments while the windows allow.
func (p *Peer) pumpBulk() {
	t := &p.transport
	hasRoom := func() bool { return float64(t.inFlightBytes) < bulkShare*t.window }
	if len(t.bulk) == 0 || !hasRoom() {
		return
	}
	t.bulk = slices.DeleteFunc(t.bulk, func(b *bulkTransfer) bool {
		for hasSent := true; hasSent && hasRoom(); {
			hasSent = p.sendFragment(b)
		}
		return b.nextIndex == b.countFragments() || p.now-b.queuedAt > bulkTimeout
	})
}

// sendGotFragment sends one fragment of a reply to a Get, if a link allows, and reports whether it did.
func (p *Peer) sendGotFragment() bool {
	t := &p.transport
	for index := 0; index < len(t.bulk) && t.bulk[index].kind == msgGot; index++ {
		if b := t.bulk[index]; p.sendFragment(b) {
			if b.nextIndex == b.countFragments() {
				t.bulk = slices.Delete(t.bulk, index, index+1)
			}
			return true
		}
	}
	return false
}

// sendFragment sends b's next fragment if it has one and the link allows, and reports whether it did.
func (p *Peer) sendFragment(b *bulkTransfer) bool {
	t, l := &p.transport, b.link
	if l.bulkInFlight == 0 && p.now-l.bulkAckedAt > tickInterval {
		l.bulkWindow = initialLinkWindow
	}
	if b.nextIndex == b.countFragments() || (b.stream != nil && b.stream.getStreamed(b.nextIndex) == nil) || l.isBacklogged() ||
		l.bulkInFlight >= l.bulkWindow || len(t.unacknowledged) >= maxUnacknowledged {
		return false
	}
	p.sendReliable(l, b.buildFragment())
	packet := &t.unacknowledged[len(t.unacknowledged)-1]
	packet.isBulk = true
	packet.retryAt += l.roundTrip * time.Duration(l.bulkInFlight/4)
	b.nextIndex++
	l.bulkInFlight++
	l.bulkFeed = b.feed
	return true
}

func (b *bulkTransfer) countFragments() int {
	return max(1, (b.byteCount+fragmentBytes-1)/fragmentBytes)
}

func (b *bulkTransfer) buildFragment() message {
	start := b.nextIndex * fragmentBytes
	end := min(start+fragmentBytes, b.size())
	head := make([]byte, 0, fragmentHeaderBytes)
	for _, value := range [...]uint16{b.id, uint16(b.nextIndex), uint16(b.countFragments())} {
		head = binary.BigEndian.AppendUint16(head, value)
	}
	head = append(head, byte(b.kind))
	if b.stream != nil {
		return message{kind: msgFragment, head: head, record: b.stream.getStreamed(b.nextIndex)}
	}
	split := len(b.head)
	head = append(head, b.head[min(start, split):min(end, split)]...)
	return message{kind: msgFragment, head: head, record: b.record[max(start, split)-split : max(end, split)-split]}
}

// adaptBulkWindow follows the link's own congestion window, so that fragments do not wait in it.
func (c *channel) adaptBulkWindow(now Time) {
	if c.queueDelay > maxLinkQueueDelay {
		c.bulkWindow = max(c.bulkWindow*3/4, minLinkWindow)
	} else {
		c.bulkWindow = min(c.bulkWindow+1, maxLinkWindow)
	}
	c.bulkAckedAt = now
}

func (p *Peer) handleFragment(l *link, r *wire.Reader) {
	t := &p.transport
	header := r.GetRaw(fragmentHeaderBytes)
	if r.HasFailed {
		return
	}
	id, kind := binary.BigEndian.Uint16(header), messageType(header[6])
	index, count := int(binary.BigEndian.Uint16(header[2:])), int(binary.BigEndian.Uint16(header[4:]))
	if index >= count || count > maxFragmentCount || kind <= msgBundle || len(r.Bytes) == 0 || len(r.Bytes) > fragmentBytes {
		return
	}
	if t.assemblyBytes+len(r.Bytes) > maxAssemblyBytes {
		p.expireAllAssemblies(0)
	}
	position := slices.IndexFunc(l.assemblies, func(a *assembly) bool { return a.id == id })
	if position < 0 {
		p.expireAssemblies(l, maxAssembliesPerLink-1)
		position = len(l.assemblies)
		l.assemblies = append(l.assemblies, &assembly{id: id, startedAt: p.now, fragments: make([][]byte, count), missingCount: count})
	}
	a := l.assemblies[position]
	if count != len(a.fragments) || a.fragments[index] != nil {
		return
	}
	a.fragments[index] = slices.Clone(r.Bytes)
	a.size += len(r.Bytes)
	t.assemblyBytes += len(r.Bytes)
	if a.missingCount--; a.missingCount == 0 {
		t.assemblyBytes -= a.size
		l.assemblies = slices.Delete(l.assemblies, position, position+1)
		t.completed = a
		p.dispatchMessage(l, kind, slices.Concat(a.fragments...))
		t.completed = nil
		t.cancelStream(a)
	} else if index == 0 && kind == msgUpdate && count >= minStreamedFragments {
		p.startStream(l, a)
	}
}

func (p *Peer) expireAllAssemblies(keptCount int) {
	if p.transport.assemblyBytes > 0 {
		for _, l := range p.links.all {
			p.expireAssemblies(l, keptCount)
		}
	}
}

// expireAssemblies drops l's timed-out assemblies, and the oldest beyond keptCount.
func (p *Peer) expireAssemblies(l *link, keptCount int) {
	for len(l.assemblies) > 0 && (len(l.assemblies) > keptCount || p.now-l.assemblies[0].startedAt > bulkTimeout) {
		p.transport.assemblyBytes -= l.assemblies[0].size
		p.transport.cancelStream(l.assemblies[0])
		l.assemblies = slices.Delete(l.assemblies, 0, 1)
	}
}
