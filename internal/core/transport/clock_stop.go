package transport

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A paused virtual machine stops both of its clocks, so only the links show the pause: each neighbor's clock jumps ahead. Until the
// peer has noticed, it passes on times from before the pause, which the link's new offset would make later by the pause's length.

const (
	// minClockStop is the smallest jump of an offset that counts. No error of a sample causes one, because the bounds are certain.
	minClockStop = 250 * time.Millisecond
	// clockStopDetectionTime is how long a peer can take to hear from most of its neighbors.
	clockStopDetectionTime = 2 * time.Second
	// clockCheckInterval separates the samples of the reference clock that a neighbor can cause.
	clockCheckInterval = 10 * time.Second
	// maxLocalRoundTrip is the base round trip up to which a neighbor may run on this peer's machine, and so have the same pauses.
	maxLocalRoundTrip = 5 * time.Millisecond
)

// ClockJump bounds the time for which a clock has stood still.
type ClockJump struct{ Min, Max time.Duration }

// ClockStop is the last stop of this peer's clock.
type ClockStop struct {
	ClockJump
	// suspectedAt is when too few links have shown it, and detectedAt when it was accepted. Either may be zero.
	suspectedAt, detectedAt wire.Time
	// steadyLinks had shown no jump at detectedAt.
	steadyLinks []*Link
	// needsCheck and isPending are the results of TakeClockCheck and TakeClockStop.
	needsCheck, isPending bool
}

func (s *ClockStop) isRecent(now wire.Time) bool {
	return s.detectedAt != 0 && now-s.detectedAt < clockStopDetectionTime
}

// linkClockStop is what the last jump of one link's offset has shown.
type linkClockStop struct {
	// aheadAt is when the neighbor's clock has jumped ahead, by stop, and behindAt when it has fallen behind. Either may be zero.
	aheadAt, behindAt wire.Time
	stop              ClockJump
}

// observeClockJump follows a sample that has changed l's bounds from previous.
func (t *Transport) observeClockJump(l *Link, previous *clockBounds) {
	shift := time.Duration(int32(l.clock.origin-previous.origin)) * time.Millisecond
	drift := (t.now - previous.sampledAt) / driftDivisor
	jump := ClockJump{Min: shift + l.clock.lower - previous.upper - drift, Max: shift + l.clock.upper - previous.lower + drift}
	switch {
	case !previous.isSet:
		if t.clockStop.isRecent(t.now) && slices.Contains(t.clockStop.steadyLinks, l) {
			// The neighbor may still have times from before the stop, which this peer has just forgotten.
			l.clockOffset, l.clockStop.behindAt = l.clock.estimateOffset()+wire.ToStamp(t.clockStop.Max), t.now
		}
	case jump.Min < -minClockStop:
		// A packet that has waited through the pause gives wide bounds.
		l.clockStop.behindAt = t.now
	case jump.Min > minClockStop:
		l.clockStop.aheadAt, l.clockStop.stop = t.now, jump
		t.countClockJumps(jump)
	}
}

// countClockJumps takes latest for a stop of this peer's clock once most links agree, because any one neighbor can invent a jump.
// A link within the machine shows no jump either way, so it does not disagree. With fewer links, the reference clock must decide.
func (t *Transport) countClockJumps(latest ClockJump) {
	linkCount, jumpCount := 0, 0
	for _, l := range t.links {
		if !l.clock.isSet || l.state != stateReady {
			continue
		}
		if l.hasJumped(latest) {
			linkCount, jumpCount = linkCount+1, jumpCount+1
		} else if t.Probe(l); l.clock.getBaseRoundTrip() > maxLocalRoundTrip {
			linkCount++
		}
	}
	if 2*jumpCount > linkCount {
		t.acceptClockStop(latest)
	} else if s := &t.clockStop; s.suspectedAt == 0 || t.now-s.suspectedAt >= clockCheckInterval {
		s.ClockJump, s.suspectedAt, s.needsCheck = latest, t.now, true
	}
}

func (l *Link) hasJumped(stop ClockJump) bool {
	return l.clockStop.aheadAt != 0 && l.clockStop.stop.Max >= stop.Min && l.clockStop.stop.Min <= stop.Max
}

// acceptClockStop tells the neighbors that may have had the same stop. They would pass their times on through this peer, and may have no link that shows it.
func (t *Transport) acceptClockStop(stop ClockJump) {
	t.clockStop = ClockStop{ClockJump: stop, detectedAt: t.now, isPending: true}
	var w wire.Writer
	w.PutUint32(wire.ToStamp(t.now))
	w.PutDuration(stop.Min)
	w.PutDuration(stop.Max)
	for _, l := range t.links {
		if l.clock.isSet && l.state == stateReady && !l.hasJumped(stop) {
			t.clockStop.steadyLinks = append(t.clockStop.steadyLinks, l)
			t.SendOnce(l, Message{Type: wire.MsgClockStop, Body: w.Bytes})
		}
	}
}

// TakeClockCheck reports whether a few links have shown a stop since the last call, which a new sample of the reference clock can confirm.
func (t *Transport) TakeClockCheck() (needsCheck bool) {
	needsCheck, t.clockStop.needsCheck = t.clockStop.needsCheck, false
	return needsCheck
}

// ConfirmClockStop takes in that the reference clock has jumped ahead. TakeClockStop follows.
func (t *Transport) ConfirmClockStop() {
	if s := &t.clockStop; s.suspectedAt != 0 && t.now-s.suspectedAt < clockCheckInterval {
		t.acceptClockStop(s.ClockJump)
	}
}

// HandleClockStop takes in that the clock of l's neighbor has stood still. If l's offset has not changed, so has this peer's, which counts as a jump of l.
func (t *Transport) HandleClockStop(l *Link, r *wire.Reader) {
	shift := time.Duration(int32(r.GetUint32()-l.clockOffset-wire.ToStamp(t.now))) * time.Millisecond
	stop := ClockJump{Min: r.GetDuration(), Max: r.GetDuration()}
	if !r.HasFailed && !t.clockStop.isRecent(t.now) && shift.Abs() < minClockStop && stop.Min > minClockStop && stop.Max >= stop.Min {
		l.clockStop.aheadAt, l.clockStop.stop = t.now, stop
		t.countClockJumps(stop)
	}
}

// mayHaveStoppedClock reports whether the neighbor may not know yet that its clock has stood still.
func (l *Link) mayHaveStoppedClock(now wire.Time) bool {
	return l.clockStop.behindAt != 0 && now-l.clockStop.behindAt < clockStopDetectionTime
}

// TakeClockStop returns a stop of this peer's clock that has been shown since the last call, or the zero value.
func (t *Transport) TakeClockStop() ClockJump {
	if !t.clockStop.isPending {
		return ClockJump{}
	}
	t.clockStop.isPending = false
	return t.clockStop.ClockJump
}
