package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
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
	// proofFlag says that the body starts with a proofHeader, and omittedFlag that it lacks the bytes which that describes.
	proofFlag   = 0x40
	omittedFlag = 0x20

	headerBytes = 4
	// MaxEnvelopeBytes is what a handler may add to a packet.
	MaxEnvelopeBytes = 9
	// MaxBodyBytes is the size limit of a message that fits in one packet.
	MaxBodyBytes = wire.MaxPacketBytes - headerBytes - MaxEnvelopeBytes
	// packetOverheadBytes is what IP, UDP, DTLS and SCTP add to a packet.
	packetOverheadBytes = 78

	// InitialRoundTrip is assumed until a first link has been measured.
	InitialRoundTrip = 250 * time.Millisecond
	minRetryTimeout  = 60 * time.Millisecond
	// maxRetryBackoff ends the exponential backoff of retransmissions.
	maxRetryBackoff = 2 * time.Second
	// packetLifetime is the age at which a packet is given up, unless it is a hello.
	packetLifetime = 10 * time.Second
	maxUplinkDelay = 600 * time.Millisecond
	// maxUnacknowledged bounds the retransmission queue; further packets are sent once.
	maxUnacknowledged = 2048
)

func (l *Link) encodeAttempt(attempt uint8) byte {
	if l.isSlow {
		return attempt | slowFlag
	}
	return attempt
}

// unacknowledged is a reliable packet in flight.
type unacknowledged struct {
	link        *Link
	sequence    uint16
	attempt     uint8
	isBulk      bool
	isRerouted  bool
	windowBytes uint16
	// savedBytes is by how much the first attempt was shorter than the message.
	savedBytes int16
	retryAt    wire.Time
	// firstSentAt and sentAt are when the first and the last attempt were passed to the driver.
	firstSentAt, sentAt wire.Time
	// uplinkDelay is the last attempt's modelled wait in the driver's queue.
	uplinkDelay time.Duration
	Message
}

func (packet *unacknowledged) getFirstAttemptBytes() int {
	return packet.getWireBytes() - int(packet.savedBytes)
}

// SendNow transmits a one-packet message, whatever the window, until it is acknowledged. It returns its sequence number.
func (t *Transport) SendNow(l *Link, m Message) uint16 { return t.sendReliable(l, m, 0) }

// sendReliable is SendNow for a packet whose acknowledgement may wait for ackDelay, which is zero or maxAckDelay.
func (t *Transport) sendReliable(l *Link, m Message, ackDelay time.Duration) uint16 {
	l.nextSequence++
	packet := unacknowledged{link: l, sequence: l.nextSequence, firstSentAt: t.now, Message: m}
	t.transmitAttempt(&packet, ackDelay)
	if len(t.unacknowledged) < maxUnacknowledged {
		packet.windowBytes = uint16(packet.getFirstAttemptBytes())
		t.inFlightBytes += int(packet.windowBytes)
		l.inFlightBytes += int(packet.windowBytes)
		t.unacknowledged = append(t.unacknowledged, packet)
		t.deadline = min(t.deadline, packet.retryAt)
	}
	return packet.sequence
}

// SendDuplicate transmits m once more with the sequence number that SendNow or SendUpdate returned, which hides one loss.
func (t *Transport) SendDuplicate(l *Link, m Message, sequence uint16) {
	t.transmitMessage(l, m, attemptUnreliable, sequence)
}

// SendOnce transmits a one-packet message that is not acknowledged.
func (t *Transport) SendOnce(l *Link, m Message) {
	l.nextSequence++
	t.SendDuplicate(l, m, l.nextSequence)
}

// SendRaw transmits a packet that has no header but its type: wire.MsgBye, wire.MsgRelay or wire.MsgRelayed.
func (t *Transport) SendRaw(l *Link, head, body []byte) { t.transmit(l, t.joinParts(head, body)) }

// IsUplinkFull reports whether a packet would wait long in the driver's queue.
func (t *Transport) IsUplinkFull() bool { return t.uplinkFreeAt-t.now >= congestionDelay }

func (t *Transport) transmitAttempt(packet *unacknowledged, ackDelay time.Duration) {
	l, attempt := packet.link, packet.attempt
	if ackDelay > 0 {
		attempt |= deferFlag
	}
	if savedBytes := t.transmitMessage(l, packet.Message, attempt, packet.sequence); packet.attempt == 0 {
		packet.savedBytes = int16(savedBytes)
	}
	t.startWaiting(l, ackDelay)
	timeout := l.GetRetryTimeout()
	if t.now-l.heardAt < idleInterval {
		timeout = max(timeout, l.clock.getBaseRoundTrip()+l.remoteDelay*3/2)
	}
	// Losses are random, and call for no backoff, if the link has acknowledged something else meanwhile and loses little.
	if packet.attempt > 1 && (l.ackedAt <= packet.firstSentAt || l.lossRate > congestedLossRate) {
		timeout = max(timeout, min(timeout<<min(packet.attempt-1, 3), maxRetryBackoff))
	}
	packet.sentAt, packet.uplinkDelay = t.now, t.uplinkFreeAt-t.now
	packet.retryAt = t.uplinkFreeAt + ackDelay + timeout
}

// transmitMessage returns by how many bytes the packet's body is shorter than m.
func (t *Transport) transmitMessage(l *Link, m Message, attempt uint8, sequence uint16) (savedBytes int) {
	header := [...]byte{byte(m.Type), l.encodeAttempt(attempt), byte(sequence >> 8), byte(sequence)}
	start, end := m.findProof()
	if start == end {
		t.transmitWithAcks(l, header[:], m.Head, m.Body)
		return 0
	}
	id, size, isSent := l.openProofs().findOrAddSent(m.Body[start:end], sequence, t.now)
	encoded := proofHeader{id: id, offset: len(m.Head) + start, size: size}.encode()
	header[1] |= proofFlag
	// A retransmission is whole, because the earlier attempts may have failed for lack of the proof.
	if isSent && (attempt&attemptMask == 0 || attempt == attemptUnreliable) {
		header[1] |= omittedFlag
		t.transmitWithAcks(l, header[:], encoded[:], m.Head, m.Body[:start], m.Body[start+size:])
		return size - proofHeaderBytes
	}
	t.transmitWithAcks(l, header[:], encoded[:], m.Head, m.Body)
	return -proofHeaderBytes
}

// joinParts returns a packet that is valid until the next call.
func (t *Transport) joinParts(parts ...[]byte) []byte {
	t.buffer = t.buffer[:0]
	for _, part := range parts {
		t.buffer = append(t.buffer, part...)
	}
	return t.buffer
}

// transmitWithAcks sends a packet that starts with a header.
func (t *Transport) transmitWithAcks(l *Link, parts ...[]byte) {
	t.buffer = t.appendAcks(l, t.joinParts(parts...))
	t.transmit(l, t.buffer)
}

func (t *Transport) transmit(l *Link, packet []byte) {
	if l.state != stateClosed {
		t.chargeUplink(len(packet) + int(l.envelopeBytes))
		t.handler.SendPacket(l, packet)
	}
}

// chargeUplink adds one packet to the model of the driver's queue.
func (t *Transport) chargeUplink(packetBytes int) {
	// The throughput counts neither acknowledgements nor unreliable packets.
	rate := max(t.uplink.rate, 2*t.uplink.peakThroughput)
	if rate == 0 {
		rate = AssumedUplinkRate * t.window / initialWindow
	}
	cost := float64(packetBytes+packetOverheadBytes) * float64(time.Second) / rate
	t.uplink.busyTime += time.Duration(cost)
	t.uplinkFreeAt = min(max(t.uplinkFreeAt, t.now)+time.Duration(cost), t.now+maxUplinkDelay)
}

// RecordArrival is called for each packet from the driver, whose own protocol acknowledges it over the uplink.
func (t *Transport) RecordArrival() { t.chargeUplink(0) }

// Receive processes a packet, which is valid only during the call.
func (t *Transport) Receive(l *Link, packet []byte) {
	if len(packet) == 0 {
		return
	}
	kind := wire.MessageType(packet[0])
	t.recordHeard(l, kind)
	if kind == wire.MsgBye || kind == wire.MsgRelay || kind == wire.MsgRelayed {
		t.handler.HandleRawPacket(l, packet)
		return
	}
	if len(packet) < headerBytes {
		return
	}
	packet, acks := splitAcks(packet)
	for ; len(acks) > 0; acks = acks[ackBytes:] {
		t.handleAck(l, acks)
	}
	switch {
	case len(packet) == 0 || l.state == stateClosed:
	case kind == wire.MsgAck:
		l.isReportedSlow = packet[1]&slowFlag != 0
		t.handleAck(l, packet)
	case kind == wire.MsgHello || (l.state == stateReady && l.hasClock):
		l.isReportedSlow = packet[1]&slowFlag != 0
		if packet[1]&proofFlag == 0 {
			t.acceptPacket(l, packet, packet[headerBytes:])
		} else if kind != wire.MsgHello {
			t.receiveWithProof(l, packet)
		}
	}
}

// acceptPacket acknowledges the packet that starts with header, and delivers body unless it is a duplicate.
func (t *Transport) acceptPacket(l *Link, header, body []byte) {
	if header[1]&attemptMask != attemptUnreliable {
		t.acknowledge(l, header)
	}
	if kind := wire.MessageType(header[0]); kind != wire.MsgPing && l.markReceived(binary.BigEndian.Uint16(header[2:])) {
		t.deliver(l, kind, body)
	}
}

func (t *Transport) deliver(l *Link, kind wire.MessageType, body []byte) {
	switch kind {
	case wire.MsgBundle:
		forEachPart(body, func(kind wire.MessageType, part []byte) {
			if l.state == stateReady {
				t.handler.HandleMessage(l, kind, part)
			}
		})
	case wire.MsgFragment:
		t.handleFragment(l, &wire.Reader{Bytes: body})
	default:
		t.handler.HandleMessage(l, kind, body)
	}
}

// Reclaim offers each one-packet message that is queued for l or unacknowledged to take, which must not call t
// and reports whether it will send the message another way. What was taken is not offered again.
func (t *Transport) Reclaim(l *Link, take func(kind wire.MessageType, body []byte) bool) {
	for index := range t.unacknowledged {
		packet := &t.unacknowledged[index]
		if packet.link != l || packet.isRerouted || packet.isBulk {
			continue
		}
		offer := func(kind wire.MessageType, body []byte) { packet.isRerouted = take(kind, body) || packet.isRerouted }
		if body := slices.Concat(packet.Head, packet.Body); packet.Type == wire.MsgBundle {
			forEachPart(body, offer)
		} else {
			offer(packet.Type, body)
		}
	}
	for class, queue := range t.queues[:classUpdate] {
		t.queues[class] = slices.DeleteFunc(queue, func(q queuedMessage) bool { return q.link == l && take(q.Type, slices.Concat(q.Head, q.Body)) })
	}
}

// markReceived reports whether sequence is new. A number older than the window
// counts as new, which is safe because all handlers are idempotent.
func (l *Link) markReceived(sequence uint16) bool {
	ahead := int16(sequence - l.newestSequence)
	if ahead > 0 || l.received == 0 || ahead < -4096 {
		l.received = l.received<<uint16(ahead) | 1
		l.newestSequence = sequence
		return true
	}
	bit := uint64(1) << uint16(-ahead)
	isNew := l.received&bit == 0
	l.received |= bit
	return isNew
}
