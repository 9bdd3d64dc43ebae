package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// A device that agrees with a clock outweighs floorVoteWeight that do not.
const floorVoteWeight, maxFloorVoteCount = 3, 15

// clockFloor keeps one fetcher's slow wall clock from passing off lag as a step of the provider's clock.
// It holds while fetchers' devices have agreed with it, or the responses have shown lag, until the provider's own times prove a step.
type clockFloor struct {
	floorOffset    time.Duration
	floorVoteCount uint8
	// isLagShown means that a response behind floorOffset had an older version or repeated its AsOf, and none has reached it since.
	isLagShown bool
}

func (f *clockFloor) hasFloor() bool { return f.floorVoteCount > 0 || f.isLagShown }

// noteLag takes in a response with AsOf before clock does. order is compareVersions of known and fetched.
func (e *Evidence) noteLag(clock *Clock, known, fetched *record.Record, order int, o *Observation) {
	if known == nil || fetched.AsOf == 0 || clock.sampledAt == 0 || e.isLagShown || o.HasAge {
		return
	}
	if isBehind := toDuration(fetched.AsOf)-o.SentAt+resolution < clock.low; isBehind && (order < 0 || (order == 0 && fetched.AsOf == known.AsOf)) {
		if e.isLagShown = true; e.floorVoteCount == 0 {
			e.floorOffset = clock.low
		}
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
		e.clockFloor = clockFloor{clock.low, min(e.floorVoteCount+floorVoteWeight, maxFloorVoteCount), false}
	case isAtFloor:
		e.floorVoteCount, e.isLagShown = max(e.floorVoteCount, 1)-1, false
	default:
		e.isLagShown = false
	}
}

// applyFloor returns high, an upper bound on the offset of the provider's clock, or a higher one if the floor refutes it.
func (f *clockFloor) applyFloor(high time.Duration) time.Duration {
	if f.hasFloor() && f.floorOffset > high+resolution/2 {
		return f.floorOffset + resolution
	}
	return high
}
