package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// An acknowledgement repeats the header, and adds the receiver's clock, its uplink delay and its typical base round trip.
const (
	ackBytes         = headerBytes + 6
	ackDelayUnit     = 4 * time.Millisecond
	ackRoundTripUnit = 8 * time.Millisecond
)

func (t *Transport) encodeAck(l *Link, header []byte) [ackBytes]byte {
	ack := [ackBytes]byte{byte(wire.MsgAck), l.encodeAttempt(header[1] & attemptMask), header[2], header[3]}
	binary.BigEndian.PutUint32(ack[headerBytes:], wire.ToStamp(t.now))
	ack[8] = byte(max(t.uplinkFreeAt-t.now, 0) / ackDelayUnit)
	if units := (t.typicalBaseRoundTrip + ackRoundTripUnit - 1) / ackRoundTripUnit; units <= 255 {
		ack[9] = byte(units)
	}
	if t.isLoaded() {
		ack[1] |= deferFlag
	}
	return ack
}

func (t *Transport) handleAck(l *Link, ack []byte) {
	if len(ack) < ackBytes {
		return
	}
	attempt, sequence := ack[1]&attemptMask, binary.BigEndian.Uint16(ack[2:])
	l.remoteDelay, l.isRemoteLoaded = time.Duration(ack[8])*ackDelayUnit, ack[1]&deferFlag != 0
	if attempt == attemptProbe {
		// A probe from before a pause does not verify the link.
		if sentAt := t.now - time.Duration(uint16(wire.ToStamp(t.now))-sequence)*time.Millisecond; l.probedAt != 0 && !l.isUnverified {
			t.sampleRoundTrip(l, &unacknowledged{}, sentAt, ack)
			t.recordAcknowledged(l)
		}
		return
	}
	index := 0
	for index < len(t.unacknowledged) && (t.unacknowledged[index].sequence != sequence || t.unacknowledged[index].link != l) {
		index++
	}
	if index == len(t.unacknowledged) {
		return
	}
	packet := t.unacknowledged[index]
	t.release(index)
	t.sampleThroughput(&packet)
	if l.isUnverified {
		l.isUnverified = false
		t.handler.HandleLinkEvent(l, EventVerified)
	}
	if packet.retryAt <= t.deadline {
		t.updateDeadline()
	}
	sentAt := packet.firstSentAt
	if attempt == packet.attempt && attempt < maxAttempt {
		sentAt = packet.sentAt
	}
	delay := t.now - sentAt - t.decodeAckDelay(ack, sentAt) - l.clock.getBaseRoundTrip()
	l.queueDelay = delay - packet.uplinkDelay - l.remoteDelay
	if sentAt == packet.sentAt && !l.isSlow {
		t.sampleUnmodelledDelay(l.queueDelay)
	}
	l.recordDelivery(packet.attempt - min(attempt, packet.attempt))
	if attempt == 0 {
		t.sampleBurst(l, sequence, binary.BigEndian.Uint32(ack[headerBytes:]))
	}
	if packet.isBulk {
		l.adaptBulkWindow(t.now)
		t.hastenEarlierFragments(l, sentAt, sequence)
	}
	if attempt == 0 || sentAt == packet.sentAt {
		t.adaptWindow(t.now, packet.getFirstAttemptBytes(), delay)
		t.sampleRoundTrip(l, &packet, sentAt, ack)
	} else if !l.hasClock {
		// The time since the first attempt is too long, but it gives valid bounds, and the link can open.
		t.sampleRoundTrip(l, &packet, sentAt, ack)
	}
	t.recordAcknowledged(l)
}

// decodeAckDelay returns how long the neighbor has deferred ack, which is for a packet from sentAt.
func (t *Transport) decodeAckDelay(ack []byte, sentAt wire.Time) time.Duration {
	return min(time.Duration(ack[0])*time.Millisecond, (t.now - sentAt).Truncate(time.Millisecond))
}

// sampleRoundTrip updates the clock offset, the retransmission timeout and the link's grade.
func (t *Transport) sampleRoundTrip(l *Link, packet *unacknowledged, sentAt wire.Time, ack []byte) {
	t.witnessedAt = max(t.witnessedAt, sentAt+packet.uplinkDelay)
	// The sample is that of a packet which has left later by the acknowledgement's wait.
	previous, ackDelay := l.clock, t.decodeAckDelay(ack, sentAt)
	if l.clock.addSample(sentAt+ackDelay, t.now, binary.BigEndian.Uint32(ack[headerBytes:])); l.clock.origin != previous.origin {
		t.observeClockJump(l, &previous)
	}
	typical := l.clock.getBaseRoundTrip()
	for _, other := range [...]time.Duration{t.typicalBaseRoundTrip, time.Duration(ack[9]) * ackRoundTripUnit} {
		if other != 0 {
			typical = min(typical, other)
		}
	}
	l.clockUncertainty = l.clock.getUncertainty(typical)
	// The offset from before a neighbor's pause makes none of its times later.
	if !l.mayHaveStoppedClock(t.now) {
		l.clockOffset = l.clock.estimateOffset() + wire.ToStamp(l.clockUncertainty)
	}
	if sentAt < l.sampledSentAt {
		return // A later packet has overtaken this one, so its delay has passed.
	}
	l.sampledSentAt = sentAt
	sample := max(t.now-sentAt-ackDelay-packet.uplinkDelay, l.clock.getBaseRoundTrip())
	t.gradeRoundTrip(l, sample)
	if !l.hasClock && !l.isSlow {
		t.recordFirstSample()
	}
	switch {
	case !l.hasClock || sample < l.roundTrip/3 || (l.isSilent && sample > 3*l.roundTrip):
		// Smoothing would take dozens of samples to follow a step, and an idle link gives few.
		l.hasClock, l.roundTrip, l.variation = true, sample, sample/10
	case !packet.isBulk:
		l.variation += ((sample - l.roundTrip).Abs() - l.variation) / 8
		l.roundTrip += (sample - l.roundTrip) / 8
	}
}

// hastenEarlierFragments retransmits soon what left before a fragment that has been acknowledged. A fragment's
// own timeout is long, because it may wait in the link's congestion window.
func (t *Transport) hastenEarlierFragments(l *Link, sentAt wire.Time, sequence uint16) {
	retryAt := t.now + l.roundTrip/4
	for index := range t.unacknowledged {
		packet := &t.unacknowledged[index]
		if packet.link == l && packet.isBulk && (packet.sentAt < sentAt || (packet.attempt == 0 && int16(sequence-packet.sequence) > 0)) {
			packet.retryAt = min(packet.retryAt, retryAt)
			t.deadline = min(t.deadline, retryAt)
		}
	}
}

func (t *Transport) updateDeadline() {
	t.deadline = wire.Never
	for index := range t.unacknowledged {
		t.deadline = min(t.deadline, t.unacknowledged[index].retryAt)
	}
}

// retransmitDue resends what timed out. A silent link gets only probes, and does not hold the window.
func (t *Transport) retransmitDue() {
	for index := 0; index < len(t.unacknowledged); index++ {
		packet := &t.unacknowledged[index]
		l := packet.link
		switch expiresAt := packet.firstSentAt + max(packetLifetime, l.getUnresponsiveTimeout()); {
		case t.now < packet.retryAt:
			continue
		case t.now >= expiresAt && packet.Type != wire.MsgHello:
			t.release(index)
			index--
		case l.isSilent:
			t.releaseWindow(packet)
			packet.retryAt = t.now + maxProbeInterval
		case packet.attempt > 0 && l.timeoutCount > 0:
			// The check that is due with this timeout decides whether the link is silent.
			packet.retryAt = max(l.checkAt, t.now+time.Millisecond)
		default:
			packet.attempt = min(packet.attempt+1, maxAttempt)
			l.recordTimeout()
			t.transmitAttempt(packet, 0)
		}
		if l.state == stateReady && l.checkAt == 0 && l.waitingSince != 0 {
			t.scheduleCheck(l, l.waitingSince+l.GetRetryTimeout())
		}
	}
	t.updateDeadline()
}

// resumeRetransmissions resends what l has not acknowledged, unless it may still be on its way.
func (t *Transport) resumeRetransmissions(l *Link) {
	for index := range t.unacknowledged {
		if packet := &t.unacknowledged[index]; packet.link == l {
			packet.retryAt = max(t.now, packet.sentAt+l.GetRetryTimeout())
		}
	}
	t.updateDeadline()
}

func (t *Transport) releaseWindow(packet *unacknowledged) {
	t.inFlightBytes -= int(packet.windowBytes)
	packet.link.inFlightBytes -= int(packet.windowBytes)
	packet.windowBytes = 0
}

// release removes the unacknowledged packet at index.
func (t *Transport) release(index int) {
	packet := &t.unacknowledged[index]
	t.releaseWindow(packet)
	if packet.isBulk {
		packet.link.bulkInFlight--
	}
	if t.unacknowledged = slices.Delete(t.unacknowledged, index, index+1); len(t.unacknowledged) == 0 && cap(t.unacknowledged) > 48 {
		t.unacknowledged = nil
	}
}
