package core

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A packet is one byte of type, one of attempt, a 16-bit sequence number and a body.
// Its acknowledgement repeats both and adds the receiver's clock and uplink delay.
const (
	attemptMask = 7
	// attemptUnreliable marks a packet that is not acknowledged.
	attemptUnreliable = 7
	headerBytes       = 4
	relayHeaderBytes  = 9
	maxBodyBytes      = MaxPacketBytes - headerBytes - relayHeaderBytes
	// packetOverheadBytes is what IP, UDP, DTLS and SCTP add to a packet.
	packetOverheadBytes = 78

	initialRoundTrip  = 250 * time.Millisecond
	minRetryTimeout   = 60 * time.Millisecond
	unresponsiveAfter = time.Second
	linkTimeout       = 5 * time.Second
	// maxOneWayDelay caps the share of a round trip attributed to the outward
	// path. Queueing then makes converted times earlier, which shortens leases.
	maxOneWayDelay = 90 * time.Millisecond
	// byteTime is the assumed uplink: 1 Mbit/s. It only delays retransmissions.
	byteTime       = 8 * time.Microsecond
	ackDelayUnit   = 4 * time.Millisecond
	maxUplinkDelay = 600 * time.Millisecond
	// maxUnacknowledged bounds the retransmission queue; further packets are sent once.
	maxUnacknowledged = 2048
)

// channel is the transport state of one link.
type channel struct {
	nextSequence uint16
	// newestSequence and received are the window that removes duplicates.
	newestSequence uint16
	// clockOffset is the neighbor's clock minus this peer's, in wrapping milliseconds.
	clockOffset uint32
	received    uint64
	roundTrip   time.Duration
	variation   time.Duration
	// clockRoundTrip is the round trip of the sample behind clockOffset.
	clockRoundTrip time.Duration
	clockSampledAt Time

	pingedAt Time
	// remoteDelay is the uplink delay in the neighbor's last acknowledgement.
	remoteDelay time.Duration

	// inFlightBytes is the link's part of transport.inFlightBytes, and queueDelay the last wait in the link's own send buffer.
	inFlightBytes int
	queueDelay    time.Duration

	bulkAckedAt                  Time
	bulkFeed                     FeedID // The feed of the last update sent as fragments.
	bulkInFlight, bulkWindow     uint16
	limitedAckCount              uint8 // See relayedLinkWindow.
	helloCount, remoteHelloCount uint32
	assemblies                   []*assembly
	greeting                     []byte // The estimates in the hello, until the clock offset is known.
}

// unacknowledged is a reliable packet in flight.
type unacknowledged struct {
	link        *link
	sequence    uint16
	attempt     uint8
	isBulk      bool
	isRerouted  bool
	windowBytes uint16
	retryAt     Time
	// firstSentAt and sentAt are when the first and the last attempt were passed to the driver.
	firstSentAt, sentAt Time
	// uplinkDelay and firstUplinkDelay are their modelled waits in the driver's queue.
	uplinkDelay, firstUplinkDelay time.Duration
	message
}

// transport is the reliability state shared by all links.
type transport struct {
	deadline                  Time
	unacknowledged            []unacknowledged
	uplinkFreeAt              Time
	buffer                    []byte
	bulk                      []*bulkTransfer
	overlay, control, updates []queuedMessage
	inFlightBytes             int
	window                    float64
	intervalStart             Time
	intervalBytes             int           // Acknowledged since intervalStart.
	lowestDelay               time.Duration // Negative in the first interval of a burst.
	congestedAt               Time
	completed                 *assembly // The message being dispatched, if it came in fragments.
	assemblyBytes             int
}

func toStamp(t Time) uint32 { return uint32(t / time.Millisecond) }

// fromStamp converts a stamp of a clock that is offset ahead of this peer's.
func (p *Peer) fromStamp(stamp, offset uint32) Time {
	return p.now.Truncate(time.Millisecond) + time.Duration(int32(stamp-offset-toStamp(p.now)))*time.Millisecond
}

// sendReliable transmits a one-packet message until it is acknowledged, and returns its sequence number.
func (p *Peer) sendReliable(l *link, m message) uint16 {
	t := &p.transport
	l.nextSequence++
	packet := unacknowledged{link: l, sequence: l.nextSequence, firstSentAt: p.now, message: m}
	p.transmitAttempt(&packet)
	if len(t.unacknowledged) < maxUnacknowledged {
		packet.windowBytes, packet.firstUplinkDelay = uint16(m.getWireBytes()), packet.uplinkDelay
		t.inFlightBytes += m.getWireBytes()
		l.inFlightBytes += m.getWireBytes()
		t.unacknowledged = append(t.unacknowledged, packet)
		t.deadline = min(t.deadline, packet.retryAt)
	}
	return packet.sequence
}

// sendUnreliable transmits m once. With the sequence number of a reliable
// packet it is a duplicate that hides one loss.
func (p *Peer) sendUnreliable(l *link, m message, sequence uint16) {
	header := [...]byte{byte(m.kind), attemptUnreliable, byte(sequence >> 8), byte(sequence)}
	p.transmit(l, header[:], m.head, m.record)
}

func (p *Peer) transmitAttempt(packet *unacknowledged) {
	l := packet.link
	attempt := min(packet.attempt, attemptUnreliable-1)
	header := [...]byte{byte(packet.kind), attempt, byte(packet.sequence >> 8), byte(packet.sequence)}
	p.transmit(l, header[:], packet.head, packet.record)
	timeout := max(minRetryTimeout, l.roundTrip+3*l.variation+10*time.Millisecond)
	if p.now-l.heardAt < tickInterval {
		timeout = max(timeout, l.clockRoundTrip+l.remoteDelay*3/2)
	}
	if packet.attempt > 1 {
		timeout <<= min(packet.attempt-1, 3)
	}
	packet.sentAt, packet.uplinkDelay = p.now, p.transport.uplinkFreeAt-p.now
	packet.retryAt = p.transport.uplinkFreeAt + min(timeout, 2*time.Second)
}

// transmit passes one packet to the driver, through the relay if l has one.
func (p *Peer) transmit(l *link, header, head, record []byte) {
	t := &p.transport
	packet := t.buffer[:0]
	if l.via != nil {
		packet = binary.BigEndian.AppendUint64(append(packet, byte(msgRelay)), uint64(l.peer))
		l = l.via
	}
	packet = append(append(append(packet, header...), head...), record...)
	t.buffer = packet
	if l.state == linkClosed {
		return
	}
	p.chargeUplink(len(packet))
	kind := header[0]
	p.stats.SentBytes += uint64(len(packet))
	p.stats.SentBytesByMessage[kind] += uint64(len(packet))
	p.stats.SentPacketsByMessage[kind]++
	p.host.Send(l.id, packet)
}

// chargeUplink adds one packet to the model of the driver's queue.
func (p *Peer) chargeUplink(packetBytes int) {
	t := &p.transport
	cost := float64(packetBytes+packetOverheadBytes) * float64(byteTime) * (initialWindow / t.window)
	t.uplinkFreeAt = min(max(t.uplinkFreeAt, p.now)+time.Duration(cost), p.now+maxUplinkDelay)
}

// HandlePacket processes a packet, which is valid only during the call.
func (p *Peer) HandlePacket(now Time, id LinkID, packet []byte) {
	if !p.beginCall(now) {
		return
	}
	if l := p.links.getByID(id); l != nil && len(packet) <= MaxPacketBytes {
		p.stats.ReceivedBytes += uint64(len(packet))
		p.chargeUplink(0) // The transport acknowledges every packet.
		if l.state == linkConnecting {
			p.openLink(l)
		}
		if l.state >= linkOpen {
			p.receivePacket(l, packet)
		}
	}
	p.finishCall()
}

func (p *Peer) receivePacket(l *link, packet []byte) {
	if len(packet) == 0 {
		return
	}
	kind := messageType(packet[0])
	l.heardAt = p.now
	p.setHealth(l, healthGood)
	switch {
	case kind == msgBye:
		if l.via == nil {
			p.host.CloseLink(l.id)
		}
		p.removeLink(l)
	case kind == msgRelay || kind == msgRelayed:
		p.handleRelay(l, kind, packet)
	case len(packet) < headerBytes:
	case kind == msgAck:
		p.handleAck(l, packet[1]&attemptMask, &wire.Reader{Bytes: packet[2:]})
	case kind == msgHello || l.state == linkReady:
		if attempt := packet[1] & attemptMask; attempt != attemptUnreliable {
			ack := [9]byte{byte(msgAck), attempt, packet[2], packet[3]}
			ack[8] = byte(max(p.transport.uplinkFreeAt-p.now, 0) / ackDelayUnit)
			binary.BigEndian.PutUint32(ack[headerBytes:], toStamp(p.now))
			p.transmit(l, ack[:], nil, nil)
		}
		if kind != msgPing && l.markReceived(binary.BigEndian.Uint16(packet[2:])) {
			p.dispatchMessage(l, kind, packet[headerBytes:])
		}
	}
}

// handleRelay forwards a packet of a relayed link, or receives one.
func (p *Peer) handleRelay(from *link, kind messageType, packet []byte) {
	if len(packet) <= relayHeaderBytes || from.via != nil || from.state != linkReady {
		return
	}
	peer, inner := PeerID(binary.BigEndian.Uint64(packet[1:])), packet[relayHeaderBytes:]
	l := p.links.getByPeer(peer)
	if kind == msgRelay {
		// Relayed packets bypass the window, so a full uplink drops them and their sender slows down.
		if l != nil && l.state == linkReady && l.via == nil && p.transport.uplinkFreeAt-p.now < congestionDelay {
			header := binary.BigEndian.AppendUint64([]byte{byte(msgRelayed)}, uint64(from.peer))
			p.transmit(l, header, inner, nil)
		}
		return
	}
	if messageType(inner[0]) == msgHello && (l == nil || l.state < linkOpen) {
		if l != nil {
			p.closeLink(l)
		}
		l = p.openRelayedLink(peer, from)
	}
	if l != nil && l.via != nil {
		l.via = from
		p.receivePacket(l, inner)
	}
}

// markReceived reports whether sequence is new. A number older than the window
// counts as new, which is safe because all handlers are idempotent.
func (c *channel) markReceived(sequence uint16) bool {
	ahead := int16(sequence - c.newestSequence)
	if ahead > 0 || c.received == 0 || ahead < -4096 {
		c.received = c.received<<uint16(ahead) | 1
		c.newestSequence = sequence
		return true
	}
	bit := uint64(1) << uint16(-ahead)
	isNew := c.received&bit == 0
	c.received |= bit
	return isNew
}

// discardLink drops what is queued for a closed link.
func (t *transport) discardLink(l *link) {
	for _, a := range l.assemblies {
		t.assemblyBytes -= a.size
		t.cancelStream(a)
	}
	l.assemblies = nil
	for index := len(t.unacknowledged) - 1; index >= 0; index-- {
		if t.unacknowledged[index].link == l {
			t.release(index)
		}
	}
	t.bulk = slices.DeleteFunc(t.bulk, func(b *bulkTransfer) bool { return b.link == l })
}

// discardQueued drops what a pause made obsolete.
func (t *transport) discardQueued(links []*link) {
	for _, l := range links {
		t.discardLink(l)
	}
	t.overlay, t.control, t.updates = nil, nil, nil
	t.updateDeadline()
}
