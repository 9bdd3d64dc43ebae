package transport

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// An acknowledgement of its own costs its sender a packet, and its receiver an acknowledgement by SCTP. So if either end of a link is
// loaded, the sender of a packet may let its acknowledgement wait for the next packet in the other direction. The acknowledgements then
// follow that packet's body, and their count is its last byte. Each has the milliseconds that it has waited in place of its type.
// Release 0.4.0 ignores deferFlag and never sets it, so it is sent no such packet.
const (
	// deferFlag, in the attempt's byte, lets the acknowledgement wait. In an acknowledgement it asks for such packets.
	deferFlag = 0x10
	// trailerFlag says that the packet ends with acknowledgements.
	trailerFlag = 0x08

	// maxAckDelay is the longest wait. It is added to the packet's timeouts.
	maxAckDelay = 100 * time.Millisecond
	// maxDeferredAckCount acknowledgements of one link leave at once.
	maxDeferredAckCount = 8
	// minDeferringLoad is the modelled use of the uplink from which the saved packets are worth the later retransmissions.
	minDeferringLoad = 0.25
	// maxDeferringWindowShare is the part of the window from which a later acknowledgement would delay other packets.
	maxDeferringWindowShare = 0.75
)

// deferredAck is an acknowledgement that waits. header is that of its packet.
type deferredAck struct {
	link       *Link
	header     [headerBytes]byte
	receivedAt wire.Time
}

func (t *Transport) isLoaded() bool { return t.uplink.load > minDeferringLoad }

// selectAckDelay returns how long the acknowledgement of a packet that is not urgent may wait.
func (t *Transport) selectAckDelay(l *Link) time.Duration {
	if (t.isLoaded() || l.isRemoteLoaded) && l.hasClock && l.timeoutCount == 0 &&
		float64(t.inFlightBytes) < maxDeferringWindowShare*max(t.window, t.getPacedWindow()) {
		return maxAckDelay
	}
	return 0
}

// acknowledge sends or defers the acknowledgement of the packet that starts with header.
func (t *Transport) acknowledge(l *Link, header []byte) {
	if header[1]&deferFlag != 0 && l.deferredAckCount < maxDeferredAckCount-1 && !t.handler.HasThrottledTimers() {
		l.deferredAckCount++
		t.deferredAcks = append(t.deferredAcks, deferredAck{l, [headerBytes]byte(header), t.now})
		return
	}
	ack := t.encodeAck(l, header)
	t.transmitWithAcks(l, ack[:])
}

func (t *Transport) getAckDeadline() wire.Time {
	if len(t.deferredAcks) == 0 {
		return wire.Never
	}
	return t.deferredAcks[0].receivedAt + maxAckDelay
}

// flushAcks sends the acknowledgements that no packet has taken along in time.
func (t *Transport) flushAcks() {
	for t.now >= t.getAckDeadline() {
		l := t.deferredAcks[0].link
		t.transmitWithAcks(l, []byte{byte(wire.MsgAck), l.encodeAttempt(0), 0, 0})
	}
}

// appendAcks adds the deferred acknowledgements of l to packet, if they fit.
func (t *Transport) appendAcks(l *Link, packet []byte) []byte {
	count := l.deferredAckCount
	if count == 0 || len(packet)+int(count)*ackBytes >= headerBytes+MaxBodyBytes {
		return packet
	}
	for _, deferred := range t.deferredAcks {
		if deferred.link == l {
			ack := t.encodeAck(l, deferred.header[:])
			ack[0] = byte(min(wire.ToStamp(t.now)-wire.ToStamp(deferred.receivedAt), 255))
			packet = append(packet, ack[:]...)
		}
	}
	t.discardAcks(l)
	packet[1] |= trailerFlag
	return append(packet, count)
}

func (t *Transport) discardAcks(l *Link) {
	t.deferredAcks, l.deferredAckCount = slices.DeleteFunc(t.deferredAcks, func(deferred deferredAck) bool { return deferred.link == l }), 0
}

// splitAcks separates the acknowledgements from a packet that has a header. Both results are empty if their count is invalid.
func splitAcks(packet []byte) (rest, acks []byte) {
	if packet[1]&trailerFlag == 0 {
		return packet, nil
	}
	end := len(packet) - 1
	if start := end - int(packet[end])*ackBytes; start >= headerBytes {
		return packet[:start], packet[start:end]
	}
	return nil, nil
}
