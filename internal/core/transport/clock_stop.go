package transport

import (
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
)

// ClockStop bounds the time for which this peer's clock has stood still.
type ClockStop struct{ Min, Max time.Duration }

// linkClockStop is what the last jump of one link's offset has shown.
type linkClockStop struct {
	// aheadAt is when the neighbor's clock has jumped ahead, by stop, and behindAt when it has fallen behind. Either may be zero.
	aheadAt, behindAt wire.Time
	stop              ClockStop
}

// observeClockJump follows a sample that has changed l's bounds from previous.
func (t *Transport) observeClockJump(l *Link, previous *clockBounds) {
	shift := time.Duration(int32(l.clock.origin-previous.origin)) * time.Millisecond
	drift := (t.now - previous.sampledAt) / driftDivisor
	jump := ClockStop{shift + l.clock.lower - previous.upper - drift, shift + l.clock.upper - previous.lower + drift}
	switch {
	case !previous.isSet:
	case jump.Min < -minClockStop:
		// A packet that has waited through the pause gives wide bounds.
		l.clockStop.behindAt = t.now
	case jump.Min > minClockStop:
		l.clockStop.aheadAt, l.clockStop.stop = t.now, jump
		t.countClockJumps(jump)
	}
}

// countClockJumps takes latest for a stop of this peer's clock once most links agree, because any one neighbor can invent a jump.
func (t *Transport) countClockJumps(latest ClockStop) {
	linkCount, jumpCount := 0, 0
	for _, l := range t.links {
		if !l.clock.isSet || l.state != stateReady {
			continue
		}
		if linkCount++; l.clockStop.aheadAt != 0 && l.clockStop.stop.Max >= latest.Min && l.clockStop.stop.Min <= latest.Max {
			jumpCount++
		} else {
			t.Probe(l)
		}
	}
	if 2*jumpCount > linkCount {
		t.clockStop = latest
	}
}

// mayHaveStoppedClock reports whether the neighbor may not know yet that its clock has stood still.
func (l *Link) mayHaveStoppedClock(now wire.Time) bool {
	return l.clockStop.behindAt != 0 && now-l.clockStop.behindAt < clockStopDetectionTime
}

// TakeClockStop returns a stop of this peer's clock that the links have shown since the last call, or the zero value.
func (t *Transport) TakeClockStop() (stop ClockStop) {
	stop, t.clockStop = t.clockStop, ClockStop{}
	return stop
}
