package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// A step of a provider's clock needs stepCount readings over stepTime.
	stepCount, stepTime = 3, 2 * time.Second
	// stepMemory is how long after a step other peers may still report the bound that it withdrew.
	stepMemory = 10 * time.Minute
)

// steps tells a provider's clock that was set back from replicas that have begun to lag. Both give a shortfall, so a step needs a witness.
type steps struct {
	shortfall shortfall
	// contradiction is the largest step that the provider's own times have shown during the shortfall.
	contradiction time.Duration
	// isGradual means that the shortfall has grown, as that of a replica does and that of a step does not.
	isGradual bool
	// isStepProven means that the provider's own times showed the last step, or that it was too large for lag.
	isStepProven bool
	// The lower bound has been near its value since raisedAt. Before that it was near previousLow for previousTime.
	raisedAt                  wire.Time
	previousLow, previousTime time.Duration
	// The last step, of stepSize, was first seen at stepSeenAt and accepted at steppedAt.
	stepSeenAt, steppedAt wire.Time
	stepSize              time.Duration
}

// Sample is the context of one AsOf, in the local clock.
type Sample struct {
	// A current response took it between CheckedAt and ReceivedAt.
	CheckedAt, ReceivedAt wire.Time
	// WallClock is the calendar time at ReceivedAt, and Date the response's Date header or zero.
	WallClock, Date int64
	// isAtSteppedOffset means that it agrees with a step that another fetcher of the feed has accepted.
	isAtSteppedOffset bool
}

// sampleClock adds fetched.AsOf to clock, and passes a step of it on to the feed's next fetchers, who may have missed its witness.
func (e *Evidence) sampleClock(contract *record.Contract, clock *Clock, known, fetched *record.Record, o *Observation) {
	excess := toDuration(fetched.AsOf) - o.ReceivedAt - e.steppedOffset
	if o.ReceivedAt-e.steppedAt > stepMemory || excess > 2*resolution {
		e.steppedAt = 0
	}
	clock.Observe(contract, known, fetched, &Sample{e.CheckedAt, o.ReceivedAt, o.WallClock, o.Date, e.steppedAt != 0 && excess.Abs() <= resolution})
	e.updateFloor(clock, fetched, o)
	if clock.hasRecentStep(o.ReceivedAt) && e.steppedAt == 0 && e.applyFloor(clock.low) == clock.low && clock.raisedAt == clock.steppedAt {
		e.steppedOffset, e.steppedAt = clock.low, clock.steppedAt
	}
	if clock.explainsEarliness(contract, e.earliness, e.earlySeenAt) {
		e.earliness = 0
	}
}

// measureContradiction returns the step of the clock that fetched's times need, to keep the contract after those of previous.
func measureContradiction(contract *record.Contract, previous, fetched *record.Record) time.Duration {
	if previous == nil || previous.AsOf == 0 || contract.IsUnversioned || fetched.Version <= previous.Version {
		return 0
	}
	existedAt := toDuration(fetched.AsOf)
	if fetched.PublishedAt != 0 {
		existedAt = min(existedAt, toDuration(fetched.PublishedAt)+contract.Jitter)
	}
	if existedAt+resolution < toDuration(previous.AsOf) {
		// No replica has a version before the time at which its predecessor was current.
		return unknownAge
	}
	return max(getLeaseStart(contract, dropRefutedTimes(contract, previous), contract.Jitter, 0)-existedAt, 0)
}

// observeStep takes in a sample that is behind bound, and reports whether the clock has been set back, and whether its times prove that.
func (c *Clock) observeStep(contract *record.Contract, previous, fetched *record.Record, s *Sample, bound time.Duration) (isStep, isProven bool) {
	low, width := toDuration(fetched.AsOf)-s.ReceivedAt, max(s.ReceivedAt-s.CheckedAt, 0)
	c.contradiction = max(c.contradiction, measureContradiction(contract, previous, fetched))
	c.isGradual = c.isGradual || c.shortfall.lowerCount+1 >= maxLowerCount
	if hasAdvanced, isBehind := c.shortfall.add(fetched.AsOf, width, s.ReceivedAt), low+width+resolution < bound; !isBehind || !hasAdvanced || s.isAtSteppedOffset {
		return isBehind && s.isAtSteppedOffset, false
	}
	level, wallOffset, elapsed := c.shortfall.level, toDuration(s.WallClock)-s.ReceivedAt, s.ReceivedAt-c.shortfall.startedAt
	size, width := bound-level, min(width, resolution)
	isNear := func(offset time.Duration) bool {
		tolerance := min(size/4, 2*resolution)
		return offset >= level-tolerance && offset <= level+width+tolerance
	}
	agreesWithDate := s.Date != 0 && toDuration(fetched.AsOf)+width >= toDuration(s.Date) && toDuration(fetched.AsOf-s.Date) < resolution+width
	isProven = c.contradiction > resolution && c.contradiction+2*contract.Jitter+resolution >= size
	// The order of signed records hides the versions that would contradict each other.
	maxInterval, _ := getMaxInterval(contract, fetched)
	isSigned := len(fetched.Signature) != 0 && len(fetched.Signer) == 0
	switch {
	case c.shortfall.count < stepCount || elapsed < stepTime:
		return false, false
	case c.contradiction == unknownAge:
		return true, true
	case c.shortfall.isRefutedBy(wallOffset, bound):
		return false, false
	case isProven || agreesWithDate:
		return true, isProven
	case c.isGradual:
		return false, false
	case isNear(wallOffset) && (isSigned || contract.IsUnversioned || maxInterval == 0 || low+resolution+width >= c.low):
		// A device's clock can be as slow as replicas lag, so it decides only where no version could have shown the step.
		return true, false
	case isSigned && c.reportCount > 1 && isNear(c.reported):
		return true, false
	}
	// The clock was ahead for a moment.
	return size > 2*resolution && isNear(c.previousLow) && c.sampledAt-c.raisedAt < c.previousTime && !c.hasRecentStep(s.ReceivedAt), false
}

func (c *Clock) hasRecentStep(now wire.Time) bool {
	return c.steppedAt != 0 && now-c.steppedAt < stepMemory
}

// explainsEarliness reports whether a publication that seemed early at seenAt only showed the last step.
func (c *Clock) explainsEarliness(contract *record.Contract, earliness time.Duration, seenAt wire.Time) bool {
	return c.steppedAt != 0 && seenAt >= c.stepSeenAt-resolution && seenAt <= c.steppedAt+max(contract.Period, contract.MaxInterval)+c.stepSize &&
		earliness <= c.stepSize+contract.Jitter+resolution
}
