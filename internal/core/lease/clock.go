package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// driftDivisor gives the largest drift between two clocks: 100 parts per million.
const driftDivisor = 10_000

// ReportLifetime is how long a peer reports a bound after its last sample, and how long a report counts.
const ReportLifetime = 5 * time.Minute

// sleepFloorLifetime is finite because a wrong step of the device's calendar looks like a sleep during which a lag has begun.
const sleepFloorLifetime = 5 * time.Minute

// Clock bounds the offset of a provider's clock, which is its reading minus the local time. All feeds of one provider
// share it, and it never leaves its peer. Its zero value has no sample.
//
// A reading proves a lower bound, however old the response is. The upper bound, which ends leases, is the highest
// lower bound plus the shortest round trip. It thus falls only by drift, with a faster round trip, or after a step of the clock.
type Clock struct {
	low, width time.Duration
	sampledAt  wire.Time // Zero without a sample.
	// isConfirmed means that the samples do not all come from a replica that is stuck or a version behind.
	isConfirmed bool
	// isExact means that some sample was no whole second. Otherwise the clock can be up to a second ahead of the upper bound.
	isExact bool
	// hasDeferredNarrowing means that a sample which may be a version behind has been kept from lowering the upper bound. A second one lowers it.
	hasDeferredNarrowing bool
	// reported is a lower bound from reportCount other peers, or zero.
	reported    time.Duration
	reportCount int
	reportedAt  wire.Time
	// sleepFloor is a lower bound from before a sleep. It counts until sleepFloorUntil, or until a Date header or a report is a better witness.
	sleepFloor      time.Duration
	sleepFloorUntil wire.Time
	steps
}

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// Observe adds fetched.AsOf as a sample. previous is the same feed's preceding record, or nil.
func (c *Clock) Observe(contract *record.Contract, previous, fetched *record.Record, s *Sample) {
	fetched = dropRefutedTimes(contract, fetched)
	receivedAt := s.ReceivedAt
	low, width := toDuration(fetched.AsOf)-receivedAt, max(receivedAt-s.CheckedAt, 0)
	wallOffset, drift := toDuration(s.WallClock)-receivedAt, (receivedAt-c.sampledAt)/driftDivisor
	if s.Date != 0 || low+min(width, resolution) >= c.sleepFloor {
		c.sleepFloorUntil = 0
	}
	isRecent := low >= wallOffset-record.WallClockTolerance
	// A bound in the future came from a wrong response, if this one agrees with the device.
	isWithdrawn := isRecent && c.low > max(low, wallOffset)+record.WallClockTolerance
	bound := c.low - drift
	if reported := c.getReported(receivedAt); reported != 0 {
		bound = max(bound, reported)
	}
	if c.sampledAt == 0 || low+min(width, resolution)+resolution >= bound {
		c.shortfall, c.contradiction, c.reversal, c.isGradual = shortfall{}, 0, 0, false
	} else if isStep, isProven := c.observeStep(contract, previous, fetched, s, bound); isStep || isWithdrawn {
		isWithdrawn, c.steps = true, steps{isStepProven: isProven || isWithdrawn, raisedAt: receivedAt, stepSeenAt: cmp.Or(c.shortfall.startedAt, receivedAt), steppedAt: receivedAt, stepSize: bound - low}
	}
	if c.sampledAt == 0 || low > c.low+2*resolution {
		c.raisedAt = receivedAt
	}
	// A replica that is a version behind reports a time at which the next version was due.
	isBeforeNext := fetched.AsOf < fetched.NextAt-1 ||
		(fetched.PublishedAt != 0 && toDuration(fetched.AsOf-fetched.PublishedAt+1) < getMinInterval(contract, contract.Jitter))
	seemsCurrent := isBeforeNext || contract.Timing == record.TimingSampled
	switch {
	case c.sampledAt == 0 || isWithdrawn || low > c.low+c.width+drift:
		c.low, c.width, c.sampledAt, c.hasDeferredNarrowing = low, width, receivedAt, false
	case low+width >= c.low-drift:
		low = max(low, c.low-drift)
		if keptWidth := c.low + c.width + drift - low; !seemsCurrent && !c.hasDeferredNarrowing && keptWidth > width+resolution {
			width, c.hasDeferredNarrowing = keptWidth, true
		}
		c.low, c.width, c.sampledAt = low, min(width, c.width+2*drift), receivedAt
	}
	c.isExact = c.isExact || fetched.AsOf%1000 != 0
	hasAdvanced := previous != nil && previous.AsOf != 0 && fetched.AsOf > previous.AsOf
	c.isConfirmed = c.isConfirmed || hasAdvanced || (isRecent && seemsCurrent)
}

// SetReported replaces the lower bound that count other peers report. It confirms the clock, and overrules samples that lag behind it.
func (c *Clock) SetReported(low time.Duration, count int, now wire.Time) {
	c.reported, c.reportCount, c.reportedAt = low, count, now
}

// getReported returns the reported bound, or zero if there is none or it may precede a step of the clock.
func (c *Clock) getReported(now wire.Time) time.Duration {
	if c.hasRecentStep(now) || now-c.reportedAt > ReportLifetime {
		return 0
	}
	return c.reported
}

// GetSampledLow returns the lower bound that this peer's own samples prove. isConfirmed means that it may be reported.
// One that has not reached sleepFloor may not, because a report would replace the floor of a peer that has slept too.
func (c *Clock) GetSampledLow(now wire.Time) (low time.Duration, isConfirmed bool) {
	return c.low - (now-c.sampledAt)/driftDivisor, c.isConfirmed && now-c.sampledAt < ReportLifetime && now >= c.sleepFloorUntil
}

// GetHigh returns the upper bound, if there is one.
func (c *Clock) GetHigh(now wire.Time) (high time.Duration, isKnown bool) {
	high = c.low + c.width + (now-c.sampledAt)/driftDivisor
	if reported := c.getReported(now); reported != 0 && reported > high {
		high = reported + c.width
	} else if reported == 0 && now < c.sleepFloorUntil && c.sleepFloor > high && c.sleepFloor-high <= record.WallClockTolerance {
		high = c.sleepFloor + c.width
	}
	return high, c.sampledAt != 0 && (c.isConfirmed || c.reported != 0)
}

// CarryOverSleep returns a clock without samples, for a device whose calendar has stepped from previousWallClock to wallClock.
// The provider is no further behind the calendar than it was. If it was ahead, the step may have corrected the calendar.
func (c *Clock) CarryOverSleep(previousWallClock, wallClock int64, now wire.Time) (next Clock, hasFloor bool) {
	low, isConfirmed := c.GetSampledLow(now)
	if reported := c.getReported(now); reported != 0 && (!isConfirmed || reported > low) {
		low, isConfirmed = reported, true
	}
	until := now + sleepFloorLifetime
	if now < c.sleepFloorUntil {
		low, until = c.sleepFloor, c.sleepFloorUntil
	} else if !isConfirmed {
		return Clock{}, false
	}
	return Clock{sleepFloor: toDuration(wallClock) - now + min(low-(toDuration(previousWallClock)-now), 0), sleepFloorUntil: until}, true
}

// GetSignedLimit returns the latest Evidence.LeaseAt that the fields of signed can justify, whatever a relay claims.
func (c *Clock) GetSignedLimit(contract *record.Contract, signed *record.Record, now wire.Time) (limit wire.Time, isKnown bool) {
	high, isKnown := c.GetHigh(now)
	return getLeaseStart(contract, dropRefutedTimes(contract, signed), 0, 0) - high, isKnown
}
