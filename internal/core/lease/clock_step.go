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
	// reversal is the shortfall of the last higher version with an earlier time, or zero. That proves a step, but none larger.
	reversal time.Duration
	// isGradual means that the shortfall has grown, as that of a replica does and that of a step does not.
	isGradual bool
	// isStepProven means that the provider's own times showed the last step, or that it was too large for lag.
	isStepProven bool
	// The lower bound has been near its value since raisedAt.
	raisedAt wire.Time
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
	// RelayedLeaseAt is the Evidence.LeaseAt that came with the record, or zero if this peer has fetched it.
	RelayedLeaseAt wire.Time
	// isAtSteppedOffset means that it agrees with a step that another fetcher of the feed has accepted.
	isAtSteppedOffset bool
}

// sampleClock adds fetched.AsOf to clock, and passes a step of it on to the feed's next fetchers, who may have missed its witness.
func (e *Evidence) sampleClock(contract *record.Contract, clock *Clock, known, fetched *record.Record, o *Observation) {
	excess := toDuration(fetched.AsOf) - o.ReceivedAt - e.steppedOffset
	if o.ReceivedAt-e.steppedAt > stepMemory || excess > 2*resolution {
		e.steppedAt = 0
	}
	isAtSteppedOffset := e.steppedAt != 0 && excess.Abs() <= resolution
	if isAtSteppedOffset {
		e.isBehind = false
	}
	clock.Observe(contract, known, fetched, &Sample{e.CheckedAt, o.ReceivedAt, o.WallClock, o.Date, 0, isAtSteppedOffset})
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
	if contradiction := measureContradiction(contract, previous, fetched); contradiction == unknownAge {
		c.reversal = max(bound-low, 0)
	} else {
		c.contradiction = max(c.contradiction, contradiction)
	}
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
	isProven = c.contradiction > resolution && c.contradiction+2*contract.Jitter+resolution >= size
	switch {
	case c.shortfall.count < stepCount || elapsed < stepTime:
		return false, false
	case c.reversal != 0 && size <= c.reversal+resolution:
		return true, true
	case c.shortfall.isRefutedBy(wallOffset, bound):
		return false, false
	case isProven || agreesWithDate(fetched, s.Date, width):
		return true, isProven
	case c.isGradual:
		return false, false
	}
	// A device's clock can be as slow as replicas lag, so it only seconds a fetcher whose leases show that it has accepted the step.
	// A watcher needs that: it sees neither Date nor the responses that the order of signed records has refused.
	isAccepted := s.RelayedLeaseAt != 0 && s.RelayedLeaseAt > getLeaseStart(contract, fetched, 0, 0)-bound+resolution
	return isAccepted && (isNear(wallOffset) || (c.reportCount > 1 && isNear(c.reported))), false
}

// agreesWithDate reports whether fetched.AsOf was read within width of date, a Date header or zero. A lagging replica's is behind it.
func agreesWithDate(fetched *record.Record, date int64, width time.Duration) bool {
	return date != 0 && toDuration(fetched.AsOf)+width >= toDuration(date) && toDuration(fetched.AsOf-date) < resolution+width
}

func (c *Clock) hasRecentStep(now wire.Time) bool {
	return c.steppedAt != 0 && now-c.steppedAt < stepMemory
}

// explainsEarliness reports whether a publication that seemed early at seenAt only showed the last step.
func (c *Clock) explainsEarliness(contract *record.Contract, earliness time.Duration, seenAt wire.Time) bool {
	return c.steppedAt != 0 && seenAt >= c.stepSeenAt-resolution && seenAt <= c.steppedAt+max(contract.Period, contract.MaxInterval)+c.stepSize &&
		earliness <= c.stepSize+contract.Jitter+resolution
}
