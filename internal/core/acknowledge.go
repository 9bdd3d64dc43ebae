package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func (p *Peer) handleAck(l *link, attempt uint8, r *wire.Reader) {
	t := &p.transport
	sequence := uint16(r.GetByte())<<8 | uint16(r.GetByte())
	stamp, remoteDelay := r.GetUint32(), time.Duration(r.GetByte())*ackDelayUnit
	l.remoteDelay = remoteDelay
	index := 0
	for index < len(t.unacknowledged) && (t.unacknowledged[index].sequence != sequence || t.unacknowledged[index].link != l) {
		index++
	}
	if r.HasFailed || index == len(t.unacknowledged) {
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
	if attempt == packet.attempt && attempt < attemptUnreliable-1 {
		sentAt = packet.sentAt
	}
	l.queueDelay = p.now - sentAt - packet.uplinkDelay - remoteDelay - l.clockRoundTrip
	if l.limitedAckCount > 0 {
		l.limitedAckCount--
	}
	if packet.isBulk {
		l.adaptBulkWindow(p.now)
	}
	if attempt == 0 || sentAt == packet.sentAt {
		t.adaptWindow(p.now, packet.getWireBytes(), p.now-sentAt-l.clockRoundTrip)
		p.sampleRoundTrip(l, &packet, sentAt, stamp, remoteDelay)
		p.completeLink(l)
	}
}

// sampleRoundTrip updates the retransmission timeout and the clock offset. The
// offset comes from the fastest recent round trip, which had the least queueing.
func (p *Peer) sampleRoundTrip(l *link, packet *unacknowledged, sentAt Time, remoteStamp uint32, remoteDelay time.Duration) {
	elapsed := p.now - sentAt
	if rating := elapsed + remoteDelay; !l.hasClock || rating <= l.clockRoundTrip+(p.now-l.clockSampledAt)/2000 {
		l.clockRoundTrip, l.clockSampledAt = rating, p.now
		l.clockOffset = remoteStamp - toStamp(sentAt+min(max(elapsed-remoteDelay, elapsed/2)/2, maxOneWayDelay))
	}
	sample := max(elapsed-packet.uplinkDelay, min(elapsed, l.clockRoundTrip))
	if !l.hasClock {
		l.hasClock, l.roundTrip, l.variation = true, sample, sample/10
	} else if !packet.isBulk {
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

// retransmitDue resends what timed out, and grades the links that stay silent.
func (p *Peer) retransmitDue() {
	t := &p.transport
	type verdict struct {
		link    *link
		silence time.Duration
	}
	var verdicts []verdict
	for index := 0; index < len(t.unacknowledged); index++ {
		packet := &t.unacknowledged[index]
		if p.now < packet.retryAt {
			continue
		}
		l := packet.link
		isSilent := l.heardAt <= packet.firstSentAt || p.now-l.heardAt > unresponsiveAfter
		if isSilent && packet.attempt > 0 {
			verdicts = append(verdicts, verdict{l, p.now - max(l.heardAt, packet.firstSentAt+packet.firstUplinkDelay)})
		}
		if p.now-packet.firstSentAt > 2*linkTimeout {
			t.release(index)
			index--
			continue
		}
		p.retransmit(packet, isSilent)
	}
	t.updateDeadline()
	for _, v := range verdicts {
		isUnresponsive := v.silence >= max(unresponsiveAfter, 3*v.link.roundTrip)
		switch l := v.link; {
		case l.state == linkClosed:
		case v.silence >= linkTimeout || (isUnresponsive && l.isUnverified):
			p.closeLink(l)
		case isUnresponsive:
			p.setHealth(l, healthUnresponsive)
		default:
			p.setHealth(l, max(l.health, healthSuspect))
		}
	}
}

// retransmit resends packet. A silent neighbor gets a ping, which makes a false
// suspicion rarer, and after the first retransmission nothing else until it answers.
func (p *Peer) retransmit(packet *unacknowledged, isSilent bool) {
	t, l := &p.transport, packet.link
	if isSilent && packet.attempt > 0 && l.state == linkReady {
		// A neighbor that may be gone does not hold the window.
		t.inFlightBytes -= int(packet.windowBytes)
		l.inFlightBytes -= int(packet.windowBytes)
		packet.windowBytes, packet.retryAt = 0, p.now+max(l.roundTrip, minRetryTimeout)*time.Duration(3+2*l.health)/2
	} else {
		if packet.attempt++; l.via != nil && packet.attempt >= relayLossCount {
			l.limitedAckCount = relayRecoveryAcks
		}
		p.transmitAttempt(packet)
	}
	if isSilent && l.state == linkReady && p.now-l.pingedAt > l.roundTrip {
		l.pingedAt = p.now
		header := [...]byte{byte(msgPing), 0, byte(packet.sequence>>8) ^ 0x80, byte(packet.sequence)}
		p.transmit(l, header[:], nil, nil)
	}
}

// release removes the unacknowledged packet at index.
func (t *transport) release(index int) {
	packet := &t.unacknowledged[index]
	t.inFlightBytes -= int(packet.windowBytes)
	packet.link.inFlightBytes -= int(packet.windowBytes)
	if packet.isBulk {
		packet.link.bulkInFlight--
	}
	if t.unacknowledged = slices.Delete(t.unacknowledged, index, index+1); len(t.unacknowledged) == 0 && cap(t.unacknowledged) > 16 {
		t.unacknowledged = nil
	}
}
