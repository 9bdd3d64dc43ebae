package core

import (
	"encoding/binary"
	"slices"
	"time"
)

// An acknowledgement repeats the header, and adds the receiver's clock, its uplink delay and its typical base round trip.
const (
	ackBytes         = headerBytes + 6
	ackDelayUnit     = 4 * time.Millisecond
	ackRoundTripUnit = 8 * time.Millisecond
)

func (p *Peer) sendAck(l *link, header []byte) {
	t := &p.transport
	ack := [ackBytes]byte{byte(msgAck), l.encodeAttempt(header[1] & attemptMask), header[2], header[3]}
	binary.BigEndian.PutUint32(ack[headerBytes:], toStamp(p.now))
	ack[8] = byte(max(t.uplinkFreeAt-p.now, 0) / ackDelayUnit)
	if units := (t.typicalBaseRoundTrip + ackRoundTripUnit - 1) / ackRoundTripUnit; units <= 255 {
		ack[9] = byte(units)
	}
	p.transmit(l, ack[:], nil, nil)
}

func (p *Peer) handleAck(l *link, ack []byte) {
	if len(ack) < ackBytes {
		return
	}
	t := &p.transport
	attempt, sequence := ack[1]&attemptMask, binary.BigEndian.Uint16(ack[2:])
	l.remoteDelay = time.Duration(ack[8]) * ackDelayUnit
	if attempt == attemptProbe {
		// A probe from before a pause does not verify the link.
		if sentAt := p.now - time.Duration(uint16(toStamp(p.now))-sequence)*time.Millisecond; l.probedAt != 0 && !l.isUnverified {
			p.sampleRoundTrip(l, &unacknowledged{}, sentAt, ack)
			p.noteAcknowledged(l)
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
	if l.isUnverified {
		l.isUnverified = false
		p.rebuildRouters()
		p.inheritMain(l)
	}
	if packet.retryAt <= t.deadline {
		t.updateDeadline()
	}
	sentAt := packet.firstSentAt
	if attempt == packet.attempt && attempt < maxAttempt {
		sentAt = packet.sentAt
	}
	baseRoundTrip := l.clock.getBaseRoundTrip()
	l.queueDelay = p.now - sentAt - packet.uplinkDelay - l.remoteDelay - baseRoundTrip
	l.sampleLoss(attempt)
	if packet.isBulk {
		l.adaptBulkWindow(p.now)
	}
	if attempt == 0 || sentAt == packet.sentAt {
		t.adaptWindow(p.now, packet.getWireBytes(), p.now-sentAt-baseRoundTrip)
		p.sampleRoundTrip(l, &packet, sentAt, ack)
	} else if !l.hasClock {
		// The time since the first attempt is too long, but it gives valid bounds, and the link can open.
		p.sampleRoundTrip(l, &packet, sentAt, ack)
	}
	p.noteAcknowledged(l)
	p.completeLink(l)
}

// sampleRoundTrip updates the clock offset, the retransmission timeout and the link's grade.
func (p *Peer) sampleRoundTrip(l *link, packet *unacknowledged, sentAt Time, ack []byte) {
	t := &p.transport
	t.witnessedAt = max(t.witnessedAt, sentAt+packet.uplinkDelay)
	l.clock.addSample(sentAt, p.now, binary.BigEndian.Uint32(ack[headerBytes:]))
	typical := l.clock.getBaseRoundTrip()
	for _, other := range [...]time.Duration{t.typicalBaseRoundTrip, time.Duration(ack[9]) * ackRoundTripUnit} {
		if other != 0 {
			typical = min(typical, other)
		}
	}
	l.clockUncertainty = l.clock.getUncertainty(typical)
	l.clockOffset = l.clock.estimateOffset() + toStamp(l.clockUncertainty)
	if sentAt < l.sampledSentAt {
		return // A later packet has overtaken this one, so its delay has passed.
	}
	l.sampledSentAt = sentAt
	sample := max(p.now-sentAt-packet.uplinkDelay, l.clock.getBaseRoundTrip())
	p.gradeRoundTrip(l, sample)
	switch {
	case !l.hasClock || sample < l.roundTrip/3 || (l.isSilent && sample > 3*l.roundTrip):
		// Smoothing would take dozens of samples to follow a step, and an idle link gives few.
		l.hasClock, l.roundTrip, l.variation = true, sample, sample/10
	case !packet.isBulk:
		l.variation += ((sample - l.roundTrip).Abs() - l.variation) / 8
		l.roundTrip += (sample - l.roundTrip) / 8
	}
}

func (t *transport) updateDeadline() {
	t.deadline = never
	for index := range t.unacknowledged {
		t.deadline = min(t.deadline, t.unacknowledged[index].retryAt)
	}
}

// retransmitDue resends what timed out. A silent link gets only probes, and does not hold the window.
func (p *Peer) retransmitDue() {
	t := &p.transport
	for index := 0; index < len(t.unacknowledged); index++ {
		packet := &t.unacknowledged[index]
		l := packet.link
		switch expiresAt := packet.firstSentAt + max(packetLifetime, l.getUnresponsiveTimeout()); {
		case p.now < packet.retryAt:
			continue
		case p.now >= expiresAt && packet.kind != msgHello:
			t.release(index)
			index--
		case l.isSilent:
			t.releaseWindow(packet)
			packet.retryAt = p.now + maxProbeInterval
		case packet.attempt > 0 && l.timeoutCount > 0:
			// The check that is due with this timeout decides whether the link is silent.
			packet.retryAt = max(l.checkAt, p.now+time.Millisecond)
		default:
			packet.attempt = min(packet.attempt+1, maxAttempt)
			p.transmitAttempt(packet)
		}
		if l.state == linkReady && l.checkAt == 0 && l.waitingSince != 0 {
			p.scheduleCheck(l, l.waitingSince+l.getRetryTimeout())
		}
	}
	t.updateDeadline()
}

// resumeRetransmissions resends what l has not acknowledged, unless it may still be on its way.
func (p *Peer) resumeRetransmissions(l *link) {
	t := &p.transport
	for index := range t.unacknowledged {
		if packet := &t.unacknowledged[index]; packet.link == l {
			packet.retryAt = max(p.now, packet.sentAt+l.getRetryTimeout())
		}
	}
	t.updateDeadline()
}

func (t *transport) releaseWindow(packet *unacknowledged) {
	t.inFlightBytes -= int(packet.windowBytes)
	packet.link.inFlightBytes -= int(packet.windowBytes)
	packet.windowBytes = 0
}

// release removes the unacknowledged packet at index.
func (t *transport) release(index int) {
	packet := &t.unacknowledged[index]
	t.releaseWindow(packet)
	if packet.isBulk {
		packet.link.bulkInFlight--
	}
	if t.unacknowledged = slices.Delete(t.unacknowledged, index, index+1); len(t.unacknowledged) == 0 && cap(t.unacknowledged) > 16 {
		t.unacknowledged = nil
	}
}
