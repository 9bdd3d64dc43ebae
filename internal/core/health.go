package core

import (
	"encoding/binary"
	"slices"
	"time"
)

// Only an acknowledgement shows that a link works. A link is blamed for its silence only
// if another link has completed a round trip that began later. Until then the peer
// suspects itself and lengthens all timeouts, as it does when its timers run late.
const (
	// schedulingAllowance is how long a working neighbor may be busy with something else.
	schedulingAllowance = 400 * time.Millisecond
	// linkTimeout is the least silence after which a link is closed.
	linkTimeout = 25 * time.Second
	// maxSelfSuspicion bounds the delay that a peer attributes to itself.
	maxSelfSuspicion = 6 * time.Second
	// maxProbeInterval ends the exponential backoff of the probes of a silent link.
	maxProbeInterval = 4 * time.Second

	// sweepSilentCount links that fall silent together make the peer probe all others. Fewer make it probe spotProbeCount.
	sweepSilentCount = 3
	spotProbeCount   = 2

	// A round trip is late if it exceeds twice the typical one by lateMargin.
	lateMargin = FreshnessBound / 5
	// slowSampleCount late round trips in a row make a link slow. It recovers after slowHoldInterval without one.
	slowSampleCount  = 3
	slowHoldInterval = 5 * time.Second
	// slowReportCount neighbors that find this peer slow convince it.
	slowReportCount = 3
)

// linkHealth is the failure detector's state of one link.
type linkHealth struct {
	health health
	// isSilent is set from the second timeout to the next acknowledgement, whoever is to blame.
	isSilent bool
	// isSlow marks a link that answers much later than the others. isReportedSlow is the neighbor's view of it.
	isSlow, isReportedSlow bool
	lateSampleCount        uint8
	timeoutCount           uint8
	// waitingSince is when the first packet since the last acknowledgement left, or zero.
	waitingSince Time
	// checkAt is the time of the next probe or grading, or zero while the link has missed no timeout.
	checkAt                            Time
	heardAt, ackedAt, probedAt, lateAt Time
	// resumedAt is when the link last ceased to be silent.
	resumedAt Time
}

// detector is the failure detector's state that all links share.
type detector struct {
	checkAt Time // The earliest of the links'.
	// witnessedAt is the latest time at which a packet was sent that has been acknowledged.
	witnessedAt Time
	// selfSuspicion is the delay that the peer attributes to itself, until selfSuspicionEnd.
	selfSuspicion    time.Duration
	selfSuspicionEnd Time
	// typicalRoundTrip and typicalBaseRoundTrip are medians over the links, or zero while there is none.
	typicalRoundTrip, typicalBaseRoundTrip time.Duration
	// isSlow means that this peer's packets are late, and not those of its neighbors.
	isSlow bool
}

func (p *Peer) getSelfSuspicion() time.Duration {
	if p.now >= p.transport.selfSuspicionEnd {
		return 0
	}
	return p.transport.selfSuspicion
}

// suspectSelf lengthens all timeouts by twice delay, for twice that long.
func (p *Peer) suspectSelf(delay time.Duration) {
	if delay = min(delay, maxSelfSuspicion); delay >= p.getSelfSuspicion() {
		p.transport.selfSuspicion, p.transport.selfSuspicionEnd = delay, p.now+2*delay
	}
}

// getRetryTimeout returns the time within which an acknowledgement is expected.
func (c *channel) getRetryTimeout() time.Duration {
	return max(minRetryTimeout, c.roundTrip+3*c.variation+10*time.Millisecond)
}

// getUnresponsiveTimeout returns the silence after which the link is not used, if this peer is not to blame.
func (c *channel) getUnresponsiveTimeout() time.Duration {
	return schedulingAllowance + 3*c.getRetryTimeout()
}

// probeLink tests l, unless a test is under way. The result is a change of its health or none.
func (p *Peer) probeLink(l *link) {
	if l.state == linkReady && l.waitingSince == 0 && p.sendProbe(l, false) {
		p.scheduleCheck(l, l.waitingSince+l.getRetryTimeout())
	}
}

// sendProbe sends a ping if the window and the repair budget allow. Its sequence
// number is its time, so that every answer is a sample of the round trip.
func (p *Peer) sendProbe(l *link, isOptional bool) bool {
	if !p.transport.hasRoom() || !p.takeRepairTokens(1, isOptional) {
		return false
	}
	header := [headerBytes]byte{byte(msgPing), l.encodeAttempt(attemptProbe)}
	binary.BigEndian.PutUint16(header[2:], uint16(toStamp(p.now)))
	p.transmit(l, header[:], nil, nil)
	l.probedAt = p.now
	p.startWaiting(l)
	return true
}

func (p *Peer) startWaiting(l *link) {
	if l.waitingSince == 0 {
		l.waitingSince = p.transport.uplinkFreeAt
	}
}

func (p *Peer) scheduleCheck(l *link, at Time) {
	if l.checkAt == 0 || at < l.checkAt {
		l.checkAt = at
		p.transport.checkAt = min(p.transport.checkAt, at)
	}
}

func (p *Peer) updateCheckDeadline() {
	p.transport.checkAt = never
	for _, l := range p.links.all {
		if l.checkAt != 0 {
			p.transport.checkAt = min(p.transport.checkAt, l.checkAt)
		}
	}
}

// checkDueLinks probes and grades the links that have missed a timeout.
func (p *Peer) checkDueLinks() {
	for _, l := range slices.Clone(p.links.all) {
		if l.state == linkReady && l.checkAt != 0 && p.now >= l.checkAt {
			p.checkLink(l)
		}
	}
	p.updateCheckDeadline()
}

func (p *Peer) checkLink(l *link) {
	timeout, unresponsiveTimeout := l.getRetryTimeout(), l.getUnresponsiveTimeout()
	// A neighbor that is heard may have its acknowledgement queued behind other packets, but not for long.
	silence := p.now - max(l.waitingSince, min(l.heardAt, l.waitingSince+2*unresponsiveTimeout))
	isWitnessed := p.transport.witnessedAt >= l.waitingSince
	probeInterval, isProbeOptional := timeout, silence >= unresponsiveTimeout
	if isProbeOptional {
		probeInterval = max(timeout, min(silence/2, maxProbeInterval))
	}
	l.checkAt = p.now + probeInterval
	if p.now-l.probedAt >= probeInterval/2 {
		p.sendProbe(l, isProbeOptional)
	}
	if silence < timeout {
		return
	}
	if l.timeoutCount = min(l.timeoutCount+1, 2); l.timeoutCount == 1 {
		if !isWitnessed && !slices.ContainsFunc(p.links.all, func(other *link) bool { return other.waitingSince > l.waitingSince }) {
			p.probeQuietLinks(1, l.waitingSince)
		}
		return
	}
	if !l.isSilent {
		l.isSilent = true
		p.probeAfterSilence(l)
	}
	if !isWitnessed {
		// The more links have failed to answer, the likelier the fault is here.
		p.suspectSelf(min(silence, time.Duration(len(p.links.all)-p.links.setupCount-1)*unresponsiveTimeout/2))
	}
	switch blamed := silence - 2*p.getSelfSuspicion(); {
	case silence >= max(linkTimeout, 2*unresponsiveTimeout) || (l.isUnverified && silence >= unresponsiveTimeout):
		p.closeLink(l)
	case blamed >= unresponsiveTimeout:
		p.setHealth(l, healthUnresponsive)
	default:
		if l.checkAt = min(l.checkAt, p.now+unresponsiveTimeout-blamed); blamed >= timeout {
			p.setHealth(l, max(l.health, healthSuspect))
		}
	}
}

// probeAfterSilence finds out whether l has fallen silent alone.
func (p *Peer) probeAfterSilence(l *link) {
	silentCount, since := 0, l.waitingSince
	for _, other := range p.links.all {
		if other.isSilent && p.now-other.waitingSince < 3*other.getUnresponsiveTimeout() {
			silentCount, since = silentCount+1, min(since, other.waitingSince)
		}
	}
	if silentCount >= sweepSilentCount {
		p.probeQuietLinks(len(p.links.all), since)
	} else {
		p.probeQuietLinks(spotProbeCount, since)
	}
}

// probeQuietLinks probes up to count links that have acknowledged nothing after since, the quietest first.
func (p *Peer) probeQuietLinks(count int, since Time) {
	for range count {
		var quietest *link
		for _, l := range p.links.all {
			if l.state == linkReady && l.waitingSince == 0 && (l.ackedAt <= since || count == 1) && (quietest == nil || l.ackedAt < quietest.ackedAt) {
				quietest = l
			}
		}
		if quietest == nil {
			return
		}
		if p.probeLink(quietest); quietest.waitingSince == 0 {
			return
		}
	}
}

// noteHeard takes in the arrival of a packet. A silent link that is heard again is probed at once.
func (p *Peer) noteHeard(l *link, kind messageType) {
	l.heardAt = p.now
	if l.isSilent && kind != msgAck && p.now-l.probedAt > 2*l.getRetryTimeout() {
		p.sendProbe(l, false)
	}
}

// noteAcknowledged restores l, which has just acknowledged a packet.
func (p *Peer) noteAcknowledged(l *link) {
	l.ackedAt, l.waitingSince, l.timeoutCount = p.now, 0, 0
	if l.inFlightBytes > 0 {
		l.waitingSince = p.now
	}
	if l.checkAt != 0 {
		l.checkAt = 0
		p.updateCheckDeadline()
	}
	if l.isSilent {
		l.isSilent, l.resumedAt = false, p.now
		p.resumeRetransmissions(l)
	}
	p.setHealth(l, healthGood)
}

// gradeRoundTrip compares one round trip of l with those of the other links.
func (p *Peer) gradeRoundTrip(l *link, sample time.Duration) {
	typical := p.transport.typicalRoundTrip
	switch isLate := typical != 0 && sample > 2*typical+lateMargin; {
	case !isLate:
		l.lateSampleCount = 0
		if p.now-l.lateAt >= slowHoldInterval {
			p.setSlow(l, false)
		}
	case l.isSlow || sample > 2*(typical+p.getSelfSuspicion())+lateMargin:
		l.lateAt = p.now
		// Fragments wait in the link's own congestion window, which says nothing about the neighbor.
		if l.bulkInFlight == 0 && len(l.assemblies) == 0 {
			l.lateSampleCount = min(l.lateSampleCount+1, slowSampleCount)
		}
		if l.lateSampleCount == slowSampleCount || l.health == healthUnresponsive || !l.hasClock {
			p.setSlow(l, true)
		}
	}
}

// reviewLinks updates the medians, and probes the links whose last round trip was late. It runs once per tick.
func (p *Peer) reviewLinks() {
	t := &p.transport
	var roundTripBuffer, baseBuffer [80]time.Duration
	roundTrips, baseRoundTrips, reportCount := roundTripBuffer[:0], baseBuffer[:0], 0
	for _, l := range p.links.all {
		if !l.hasClock {
			continue
		}
		base := l.clock.getBaseRoundTrip()
		roundTrips, baseRoundTrips = append(roundTrips, l.roundTrip), append(baseRoundTrips, base)
		if l.isReportedSlow && !l.isSilent {
			reportCount++
		}
		isDoubtful := l.isSlow || l.isReportedSlow || l.lateSampleCount > 0 || l.roundTrip > base+lateMargin
		if isDoubtful && p.now-l.ackedAt >= max(maxProbeInterval/2, l.roundTrip) && p.hasSpareRepairTokens() {
			p.probeLink(l)
		}
	}
	t.typicalRoundTrip, t.typicalBaseRoundTrip = getLowerMedian(roundTrips), getLowerMedian(baseRoundTrips)
	if isSlow := reportCount >= min(slowReportCount, len(roundTrips)/2+1); isSlow != t.isSlow {
		t.isSlow, p.table.hasChanged = isSlow, true
	}
}

// getLowerMedian sorts values and returns their median, or zero if there are none.
func getLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return max(values[(len(values)-1)/2], time.Millisecond)
}
