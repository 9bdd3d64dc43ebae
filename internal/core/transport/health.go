package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Only an acknowledgement shows that a link works. A link is blamed for its silence only
// if another link has completed a round trip that began later. Until then the peer
// suspects itself and lengthens all timeouts, as it does when its timers run late.
const (
	// schedulingAllowance is how long a working neighbor may be busy with something else.
	schedulingAllowance = 400 * time.Millisecond
	// consentTimeout is the silence after which ICE fails a connection (RFC 7675).
	consentTimeout = 30 * time.Second
	// LinkTimeout is the least silence after which a link is closed. A link that the driver has kept is probed first,
	// because it may be the last one across a partition, and only the tracker could replace it.
	LinkTimeout = consentTimeout + maxProbeInterval + time.Second
	// maxSelfSuspicion bounds the delay that a peer attributes to itself. At this value it blames no link before the link times out.
	maxSelfSuspicion = LinkTimeout / 2
	// maxProbeInterval ends the exponential backoff of the probes of a silent link.
	maxProbeInterval = 4 * time.Second

	// sweepSilentCount links that fall silent together make the peer probe all others. Fewer make it probe spotProbeCount.
	sweepSilentCount = 3
	spotProbeCount   = 2

	// A round trip is late if it exceeds twice the typical one by lateMargin, a fifth of the freshness bound.
	lateMargin = time.Second
	// slowSampleCount late round trips in a row make a link slow. It recovers after slowHoldInterval without one.
	slowSampleCount  = 3
	slowHoldInterval = 5 * time.Second
	// slowReportCount neighbors that find this peer slow convince it.
	slowReportCount = 3
)

// linkHealth is the failure detector's state of one link.
type linkHealth struct {
	health Health
	// isSilent is set from the second timeout to the next acknowledgement, whoever is to blame.
	isSilent bool
	// isSlow marks a link that answers much later than the others. isReportedSlow is the neighbor's view of it.
	isSlow, isReportedSlow bool
	lateSampleCount        uint8
	timeoutCount           uint8
	// waitingSince is when the first packet since the last acknowledgement left, plus the time that its acknowledgement may wait, or zero.
	waitingSince wire.Time
	// checkAt is the time of the next probe or grading, or zero while the link has missed no timeout.
	checkAt                            wire.Time
	heardAt, ackedAt, probedAt, lateAt wire.Time
	// resumedAt is when the link last ceased to be silent.
	resumedAt wire.Time
}

// detector is the failure detector's state that all links share.
type detector struct {
	checkAt wire.Time // The earliest of the links'.
	// witnessedAt is the latest time at which a packet was sent that has been acknowledged.
	witnessedAt wire.Time
	// selfSuspicion is the delay that the peer attributes to itself, until selfSuspicionEnd.
	selfSuspicion    time.Duration
	selfSuspicionEnd wire.Time
	// typicalRoundTrip and typicalBaseRoundTrip are medians over the links, or zero while there is none.
	typicalRoundTrip, typicalBaseRoundTrip time.Duration
	// isSlow means that this peer's packets are late, and not those of its neighbors.
	isSlow bool
}

func (t *Transport) getSelfSuspicion() time.Duration {
	if t.now >= t.selfSuspicionEnd {
		return 0
	}
	return t.selfSuspicion
}

// IsSlow reports whether the neighbors find this peer's packets late.
func (t *Transport) IsSlow() bool { return t.isSlow }

// GetTypicalRoundTrip returns the median over the links, or zero while none has been measured.
func (t *Transport) GetTypicalRoundTrip() time.Duration { return t.typicalRoundTrip }

// RecordLateTimer makes the peer suspect itself if one of its timers ran late by more than a neighbor would wait.
func (t *Transport) RecordLateTimer(lateness time.Duration) {
	if lateness > schedulingAllowance/2 {
		t.suspectSelf(lateness)
	}
}

// suspectSelf lengthens all timeouts by twice delay, for twice that long.
func (t *Transport) suspectSelf(delay time.Duration) {
	if delay = min(delay, maxSelfSuspicion); delay >= t.getSelfSuspicion() {
		t.selfSuspicion, t.selfSuspicionEnd = delay, t.now+2*delay
	}
}

// recordFirstSample ends the self-suspicion if a new link works while all older ones are silent, as after a change of address.
func (t *Transport) recordFirstSample() {
	if t.getSelfSuspicion() == 0 || slices.ContainsFunc(t.links, func(other *Link) bool { return other.hasClock && !other.isSilent }) {
		return
	}
	t.selfSuspicionEnd = t.now
	for _, other := range t.links {
		if other.isSilent {
			t.scheduleCheck(other, t.now)
		}
	}
}

// GetRetryTimeout returns the time within which an acknowledgement is expected.
func (l *Link) GetRetryTimeout() time.Duration {
	return max(l.minTimeout, l.roundTrip+3*l.variation+10*time.Millisecond)
}

// getUnresponsiveTimeout returns the silence after which the link is not used, if this peer is not to blame.
func (l *Link) getUnresponsiveTimeout() time.Duration {
	return schedulingAllowance + 3*l.GetRetryTimeout()
}

// Probe tests l, unless a test is under way. The result is a change of its health or none.
func (t *Transport) Probe(l *Link) { t.startProbing(l, UrgencyHigh) }

func (t *Transport) startProbing(l *Link, urgency Urgency) {
	if l.state == stateReady && l.waitingSince == 0 && t.sendProbe(l, urgency) {
		t.scheduleCheck(l, l.waitingSince+l.GetRetryTimeout())
	}
}

// sendProbe sends a ping if the window and the probes' budget allow. Its sequence
// number is its time, so that every answer is a sample of the round trip.
func (t *Transport) sendProbe(l *Link, urgency Urgency) bool {
	// A backlog keeps the window full, and only a probe restores a silent link.
	if (!t.HasRoom() && !(l.isSilent && t.isInFlightBelow(interactiveWindowFactor*t.window))) || !t.takeTokens(&t.probeDeficitUntil, 1/float64(t.getBudgetFactor()), urgency) {
		return false
	}
	header := [headerBytes]byte{byte(wire.MsgPing), l.encodeAttempt(attemptProbe)}
	binary.BigEndian.PutUint16(header[2:], uint16(wire.ToStamp(t.now)))
	t.transmitWithAcks(l, header[:])
	l.probedAt = t.now
	t.startWaiting(l, 0)
	return true
}

func (t *Transport) startWaiting(l *Link, ackDelay time.Duration) {
	if at := t.uplinkFreeAt + ackDelay; l.waitingSince == 0 || at < l.waitingSince {
		l.waitingSince = at
	}
}

func (t *Transport) scheduleCheck(l *Link, at wire.Time) {
	if l.checkAt == 0 || at < l.checkAt {
		l.checkAt = at
		t.checkAt = min(t.checkAt, at)
	}
}

func (t *Transport) updateCheckDeadline() {
	t.checkAt = wire.Never
	for _, l := range t.links {
		if l.checkAt != 0 {
			t.checkAt = min(t.checkAt, l.checkAt)
		}
	}
}

// checkDueLinks probes and grades the links that have missed a timeout.
func (t *Transport) checkDueLinks() {
	// The copy stays on the stack.
	for _, l := range append(make([]*Link, 0, 80), t.links...) {
		if l.state == stateReady && l.checkAt != 0 && t.now >= l.checkAt {
			t.checkLink(l)
		}
	}
	t.updateCheckDeadline()
}

func (t *Transport) checkLink(l *Link) {
	timeout, unresponsiveTimeout := l.GetRetryTimeout(), l.getUnresponsiveTimeout()
	// A neighbor that is heard may have its acknowledgement queued behind other packets, but not for long.
	silence := t.now - max(l.waitingSince, min(l.heardAt, l.waitingSince+2*unresponsiveTimeout))
	isWitnessed := t.witnessedAt >= l.waitingSince
	probeInterval, urgency := timeout, UrgencyHigh
	if silence >= unresponsiveTimeout {
		probeInterval, urgency = max(timeout, min(silence, maxProbeInterval)), UrgencyLow
	}
	l.checkAt = t.now + probeInterval
	if t.now-l.probedAt >= probeInterval/2 {
		t.sendProbe(l, urgency)
	}
	if silence < timeout {
		return
	}
	if l.timeoutCount = min(l.timeoutCount+1, 2); l.timeoutCount == 1 {
		if !isWitnessed && !slices.ContainsFunc(t.links, func(other *Link) bool { return other.waitingSince > l.waitingSince }) {
			t.probeQuietLinks(1, l.waitingSince)
		}
		return
	}
	if !l.isSilent {
		l.isSilent = true
		t.probeAfterSilence(l)
		t.handler.HandleLinkEvent(l, EventSilent)
	}
	if !isWitnessed {
		// The more links have failed to answer, the likelier the fault is here.
		t.suspectSelf(min(silence, time.Duration(t.countReadyLinks()-1)*unresponsiveTimeout/2))
	}
	switch blamed := silence - 2*t.getSelfSuspicion(); {
	case silence >= max(LinkTimeout, 2*unresponsiveTimeout) || (l.isUnverified && silence >= unresponsiveTimeout):
		t.handler.HandleLinkEvent(l, EventTimedOut)
	case blamed >= unresponsiveTimeout:
		t.setHealth(l, HealthUnresponsive)
	default:
		if l.checkAt = min(l.checkAt, t.now+unresponsiveTimeout-blamed); blamed >= timeout {
			t.setHealth(l, max(l.health, HealthSuspect))
		}
	}
}

// probeAfterSilence finds out whether l has fallen silent alone.
func (t *Transport) probeAfterSilence(l *Link) {
	silentCount, since := 0, l.waitingSince
	for _, other := range t.links {
		if other.isSilent && t.now-other.waitingSince < 3*other.getUnresponsiveTimeout() {
			silentCount, since = silentCount+1, min(since, other.waitingSince)
		}
	}
	if silentCount >= sweepSilentCount {
		t.probeQuietLinks(len(t.links), since)
	} else {
		t.probeQuietLinks(spotProbeCount, since)
	}
}

// probeQuietLinks probes up to count links that have acknowledged nothing after since, the quietest first.
func (t *Transport) probeQuietLinks(count int, since wire.Time) {
	for range count {
		var quietest *Link
		for _, l := range t.links {
			if l.state == stateReady && l.waitingSince == 0 && (l.ackedAt <= since || count == 1) && (quietest == nil || l.ackedAt < quietest.ackedAt) {
				quietest = l
			}
		}
		if quietest == nil {
			return
		}
		if t.Probe(quietest); quietest.waitingSince == 0 {
			return
		}
	}
}

// recordHeard takes in the arrival of a packet. A silent link that is heard again is probed at once.
func (t *Transport) recordHeard(l *Link, kind wire.MessageType) {
	l.heardAt = t.now
	if l.isSilent && kind != wire.MsgAck && t.now-l.probedAt > 2*l.GetRetryTimeout() {
		t.sendProbe(l, UrgencyHigh)
	}
}

// recordAcknowledged restores l, which has just acknowledged a packet.
func (t *Transport) recordAcknowledged(l *Link) {
	l.ackedAt, l.waitingSince, l.timeoutCount = t.now, 0, 0
	if l.inFlightBytes > 0 {
		l.waitingSince = t.now
	}
	if l.checkAt != 0 {
		l.checkAt = 0
		t.updateCheckDeadline()
	}
	if l.isSilent {
		l.isSilent, l.resumedAt = false, t.now
		t.resumeRetransmissions(l)
	}
	t.setHealth(l, HealthGood)
	t.handler.HandleLinkEvent(l, EventAcknowledged)
}

func (t *Transport) setHealth(l *Link, health Health) {
	previous := l.health
	if l.health = health; health > previous {
		t.handler.HandleLinkEvent(l, EventDegraded)
	} else if health < previous {
		t.handler.HandleLinkEvent(l, EventRecovered)
	}
}

func (t *Transport) setSlow(l *Link, isSlow bool) {
	if l.isSlow != isSlow {
		l.isSlow = isSlow
		t.handler.HandleLinkEvent(l, EventSpeedChanged)
	}
}

// gradeRoundTrip compares one round trip of l with those of the other links.
func (t *Transport) gradeRoundTrip(l *Link, sample time.Duration) {
	typical := t.typicalRoundTrip
	switch isLate := typical != 0 && sample > 2*typical+lateMargin; {
	case !isLate:
		l.lateSampleCount = 0
		if t.now-l.lateAt >= slowHoldInterval {
			t.setSlow(l, false)
		}
	case l.isSlow || sample > 2*(typical+t.getSelfSuspicion())+lateMargin:
		l.lateAt = t.now
		// Fragments wait in the link's own congestion window, which says nothing about the neighbor.
		if l.bulkInFlight == 0 && len(l.assemblies) == 0 {
			l.lateSampleCount = min(l.lateSampleCount+1, slowSampleCount)
		}
		if l.lateSampleCount == slowSampleCount || l.health == HealthUnresponsive || !l.hasClock {
			t.setSlow(l, true)
		}
	}
}

// checkLinks updates the medians, and probes the links whose last round trip was late. It runs once per tick.
func (t *Transport) checkLinks() {
	var roundTripBuffer, baseBuffer [80]time.Duration
	roundTrips, baseRoundTrips, reportCount := roundTripBuffer[:0], baseBuffer[:0], 0
	// A silent link keeps its last round trip. On the small side of a split those would be the median, and under load make all working links slow.
	hasWorkingLink := slices.ContainsFunc(t.links, func(l *Link) bool { return l.hasClock && !l.isSilent })
	for _, l := range t.links {
		if !l.hasClock || (l.isSilent && hasWorkingLink) {
			continue
		}
		base := l.clock.getBaseRoundTrip()
		roundTrips, baseRoundTrips = append(roundTrips, l.roundTrip), append(baseRoundTrips, base)
		if l.isReportedSlow && !l.isSilent {
			reportCount++
		}
		isDoubtful := l.isSlow || l.isReportedSlow || l.lateSampleCount > 0 || l.roundTrip > base+lateMargin
		if isDoubtful && t.now-l.ackedAt >= max(maxProbeInterval/2, l.roundTrip) {
			t.startProbing(l, UrgencyIdle)
		}
	}
	t.typicalRoundTrip, t.typicalBaseRoundTrip = getLowerMedian(roundTrips), getLowerMedian(baseRoundTrips)
	t.isSlow = reportCount >= min(slowReportCount, len(roundTrips)/2+1)
}

// getLowerMedian sorts values and returns their median, or zero if there are none.
func getLowerMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return max(values[(len(values)-1)/2], time.Millisecond)
}
