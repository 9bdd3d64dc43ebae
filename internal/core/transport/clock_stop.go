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
	// maxLocalRoundTrip is the base round trip up to which a neighbor may run on this peer's machine, and so have the same pauses.
	maxLocalRoundTrip = 5 * time.Millisecond
)

// ClockStop bounds the time for which this peer's clock has stood still.
type ClockStop struct {
	Min, Max time.Duration
	// localLinks showed no jump at detectedAt, and may be within the machine. isTaken follows TakeClockStop.
	detectedAt wire.Time
	localLinks []*Link
	isTaken    bool
}

func (s *ClockStop) isRecent(now wire.Time) bool {
	return s.detectedAt != 0 && now-s.detectedAt < clockStopDetectionTime
}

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
	jump := ClockStop{Min: shift + l.clock.lower - previous.upper - drift, Max: shift + l.clock.upper - previous.lower + drift}
	switch {
	case !previous.isSet:
		if t.clockStop.isRecent(t.now) && slices.Contains(t.clockStop.localLinks, l) {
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
// A link within the machine shows no jump either way, so it does not disagree.
func (t *Transport) countClockJumps(latest ClockStop) {
	linkCount, jumpCount := 0, 0
	var localLinks []*Link
	for _, l := range t.links {
		if !l.clock.isSet || l.state != stateReady {
			continue
		}
		if l.clockStop.aheadAt != 0 && l.clockStop.stop.Max >= latest.Min && l.clockStop.stop.Min <= latest.Max {
			linkCount, jumpCount = linkCount+1, jumpCount+1
		} else if t.Probe(l); l.clock.getBaseRoundTrip() > maxLocalRoundTrip {
			linkCount++
		} else {
			localLinks = append(localLinks, l)
		}
	}
	if 2*jumpCount <= linkCount {
		return
	}
	t.clockStop = ClockStop{Min: latest.Min, Max: latest.Max, detectedAt: t.now, localLinks: localLinks}
	// The other peers of the machine would pass their times on through this one, and may have no link that shows the stop.
	var w wire.Writer
	w.PutUint32(wire.ToStamp(t.now))
	w.PutDuration(latest.Min)
	w.PutDuration(latest.Max)
	for _, l := range localLinks {
		t.SendOnce(l, Message{Type: wire.MsgClockStop, Body: w.Bytes})
	}
}

// HandleClockStop takes in that the clock of l's neighbor has stood still. If l's offset has not changed, so has this peer's, which counts as a jump of l.
func (t *Transport) HandleClockStop(l *Link, r *wire.Reader) {
	shift := time.Duration(int32(r.GetUint32()-l.clockOffset-wire.ToStamp(t.now))) * time.Millisecond
	stop := ClockStop{Min: r.GetDuration(), Max: r.GetDuration()}
	if !r.HasFailed && !t.clockStop.isRecent(t.now) && shift.Abs() < minClockStop && stop.Min > minClockStop && stop.Max >= stop.Min {
		l.clockStop.aheadAt, l.clockStop.stop = t.now, stop
		t.countClockJumps(stop)
	}
}

// mayHaveStoppedClock reports whether the neighbor may not know yet that its clock has stood still.
func (l *Link) mayHaveStoppedClock(now wire.Time) bool {
	return l.clockStop.behindAt != 0 && now-l.clockStop.behindAt < clockStopDetectionTime
}

// TakeClockStop returns a stop of this peer's clock that the links have shown since the last call, or the zero value.
func (t *Transport) TakeClockStop() ClockStop {
	if t.clockStop.isTaken {
		return ClockStop{}
	}
	t.clockStop.isTaken = true
	return t.clockStop
}
