package core

import (
	"encoding/binary"
	"slices"
	"time"
)

// A packet is a type, an attempt, a 16-bit sequence number and a body.
const (
	attemptMask = 7
	// Attempts count from zero to maxAttempt. The other values mark a probe, and a packet that is not acknowledged.
	maxAttempt        = 5
	attemptProbe      = 6
	attemptUnreliable = 7
	// slowFlag, in the attempt's byte, says that the sender finds the receiver slow.
	slowFlag = 0x80

	headerBytes      = 4
	relayHeaderBytes = 9
	maxBodyBytes     = MaxPacketBytes - headerBytes - relayHeaderBytes
	// packetOverheadBytes is what IP, UDP, DTLS and SCTP add to a packet.
	packetOverheadBytes = 78

	// initialRoundTrip is assumed until a first link has been measured.
	initialRoundTrip = 250 * time.Millisecond
	minRetryTimeout  = 60 * time.Millisecond
	// maxRetryBackoff ends the exponential backoff of retransmissions.
	maxRetryBackoff = 2 * time.Second
	// packetLifetime is the age at which a packet is given up, unless it is a hello.
	packetLifetime = 2 * FreshnessBound
	// byteTime is the assumed uplink: 1 Mbit/s. It only delays retransmissions.
	byteTime       = 8 * time.Microsecond
	maxUplinkDelay = 600 * time.Millisecond
	// maxUnacknowledged bounds the retransmission queue; further packets are sent once.
	maxUnacknowledged = 2048
)

// channel is the transport state of one link.
type channel struct {
	nextSequence uint16
	// newestSequence and received are the window that removes duplicates.
	newestSequence uint16
	// clockOffset is the neighbor's clock minus this peer's, in wrapping milliseconds. It includes
	// clockUncertainty, so that a converted time errs early by up to that much, and not late.
	clockOffset uint32
	received    uint64
	linkHealth
	roundTrip, variation time.Duration
	sampledSentAt        Time // When the packet of the last sample was sent.
	clockUncertainty     time.Duration
	clock                clockBounds

	// remoteDelay is the uplink delay in the neighbor's last acknowledgement.
	remoteDelay time.Duration

	// inFlightBytes is the link's part of transport.inFlightBytes, and queueDelay the last wait in the link's own send buffer.
	inFlightBytes int
	queueDelay    time.Duration

	bulkAckedAt                  Time
	bulkFeed                     FeedID // The feed of the last update sent as fragments.
	bulkInFlight, bulkWindow     uint16
	lossRate                     float32 // The recent fraction of attempts that were not acknowledged.
	helloCount, remoteHelloCount uint32
	assemblies                   []*assembly
	greeting                     []byte // The estimates in the hello, until the clock offset is known.
}

func (c *channel) encodeAttempt(attempt uint8) byte {
	if c.isSlow {
		return attempt | slowFlag
	}
	return attempt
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
	// uplinkDelay is the last attempt's modelled wait in the driver's queue.
	uplinkDelay time.Duration
	message
}

// transport is the reliability state shared by all links.
type transport struct {
	detector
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
		packet.windowBytes = uint16(m.getWireBytes())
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
	header := [...]byte{byte(m.kind), l.encodeAttempt(attemptUnreliable), byte(sequence >> 8), byte(sequence)}
	p.transmit(l, header[:], m.head, m.record)
}

func (p *Peer) transmitAttempt(packet *unacknowledged) {
	l := packet.link
	header := [...]byte{byte(packet.kind), l.encodeAttempt(packet.attempt), byte(packet.sequence >> 8), byte(packet.sequence)}
	p.transmit(l, header[:], packet.head, packet.record)
	p.startWaiting(l)
	timeout := l.getRetryTimeout()
	if p.now-l.heardAt < tickInterval {
		timeout = max(timeout, l.clock.getBaseRoundTrip()+l.remoteDelay*3/2)
	}
	if packet.attempt > 1 {
		timeout = max(timeout, min(timeout<<min(packet.attempt-1, 3), maxRetryBackoff))
	}
	packet.sentAt, packet.uplinkDelay = p.now, p.transport.uplinkFreeAt-p.now
	packet.retryAt = p.transport.uplinkFreeAt + timeout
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
	p.noteHeard(l, kind)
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
		l.isReportedSlow = packet[1]&slowFlag != 0
		p.handleAck(l, packet)
	case kind == msgHello || l.state == linkReady:
		l.isReportedSlow = packet[1]&slowFlag != 0
		if packet[1]&attemptMask != attemptUnreliable {
			p.sendAck(l, packet)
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
		l.waitingSince, l.checkAt, l.timeoutCount, l.isSilent = 0, 0, 0, false
	}
	t.overlay, t.control, t.updates = nil, nil, nil
	t.updateDeadline()
}
