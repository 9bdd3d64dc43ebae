package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// A device that agrees with a clock outweighs floorVoteWeight that do not.
const floorVoteWeight, maxFloorVoteCount = 3, 15

// clockFloor keeps one fetcher's slow wall clock from passing off lag as a step of the provider's clock.
// It also keeps a fetcher that is new since the lag began from taking it for the provider's clock. It holds while fetchers' devices
// have agreed with it, or the responses are behind it, until the provider's own times prove a step.
type clockFloor struct {
	floorOffset    time.Duration
	floorVoteCount uint8
	// isLagShown means that a response behind floorOffset had an older version or repeated its AsOf, and none has reached it since.
	isLagShown bool
	// isBehind means that the last AsOf was behind floorOffset, and that no Date header agreed with it.
	isBehind bool
	// shownStep is the shortfall of the first response behind it that had a higher signed version with an earlier time, or zero.
	shownStep time.Duration
}

func (f *clockFloor) hasFloor() bool { return f.floorVoteCount > 0 || f.isLagShown || f.isBehind }

// noteLag takes in a response with AsOf before clock does. order is compareVersions of known and fetched.
func (e *Evidence) noteLag(contract *record.Contract, clock *Clock, known, fetched *record.Record, order int, o *Observation) {
	if fetched.AsOf == 0 || clock.sampledAt == 0 || o.HasAge {
		return
	}
	isDated := agreesWithDate(fetched, o.Date, min(o.ReceivedAt-o.SentAt, resolution))
	e.isBehind = e.isBehind && !isDated
	low, _ := clock.GetSampledLow(o.ReceivedAt)
	if toDuration(fetched.AsOf)-o.SentAt+resolution >= low {
		e.shownStep = 0
		return
	}
	if !e.hasFloor() {
		e.floorOffset = low
	}
	e.isBehind = !isDated
	e.isLagShown = e.isLagShown || order < 0 || (order == 0 && known != nil && fetched.AsOf == known.AsOf)
	if len(fetched.Signature) != 0 {
		// The order of signed records refuses a higher version with an earlier time, so it never becomes a sample.
		if e.shownStep == 0 && measureContradiction(contract, known, fetched) == unknownAge {
			e.shownStep = low - (toDuration(fetched.AsOf) - o.ReceivedAt)
		}
		clock.reversal = max(clock.reversal, e.shownStep)
	}
}

// updateFloor follows clock's sample of an accepted response.
func (e *Evidence) updateFloor(clock *Clock, fetched *record.Record, o *Observation) {
	low := toDuration(fetched.AsOf) - o.ReceivedAt
	isAtFloor := (low - e.floorOffset).Abs() <= resolution+min(o.ReceivedAt-o.SentAt, resolution)
	switch {
	case e.hasFloor() && !isAtFloor && low < e.floorOffset:
		isInFuture := low >= o.getWallOffset()-record.WallClockTolerance && e.floorOffset > max(low, o.getWallOffset())+record.WallClockTolerance
		if isInFuture || (clock.isStepProven && clock.hasRecentStep(o.ReceivedAt) && clock.low < e.floorOffset-resolution) {
			e.clockFloor = clockFloor{}
		}
	case clock.shortfall.count > 0:
	case agreesWithCalendar(clock.low, o.getWallOffset()):
		e.clockFloor = clockFloor{clock.low, min(e.floorVoteCount+floorVoteWeight, maxFloorVoteCount), false, false, 0}
	case isAtFloor:
		e.floorVoteCount, e.isLagShown, e.isBehind = max(e.floorVoteCount, 1)-1, false, false
	default:
		e.isLagShown, e.isBehind = false, false
	}
}

// applyFloor returns high, an upper bound on the offset of the provider's clock, or a higher one if the floor refutes it.
func (f *clockFloor) applyFloor(high time.Duration) time.Duration {
	if f.hasFloor() && f.floorOffset > high+resolution/2 {
		return f.floorOffset + resolution
	}
	return high
}
