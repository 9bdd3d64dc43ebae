package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// slotTolerance is how far a publication may be outside the declared jitter without counting as late.
const slotTolerance = 100 * time.Millisecond

// observeLateness takes in the interval between two publish times of a declared feed, and precedes observeDelay.
// One late version does not move the slots. If the next one follows it by a period, they have moved.
func (e *Evidence) observeLateness(contract *record.Contract, interval time.Duration) {
	if contract.Timing != record.TimingDeclared {
		return
	}
	isInSlot := func(interval, minDelay, maxDelay time.Duration) bool {
		excess := interval % contract.Period
		return minDelay+excess <= contract.Jitter+slotTolerance || (maxDelay+excess >= contract.Period-slotTolerance)
	}
	sinceSlot := interval + e.lateness
	switch {
	case isInSlot(interval, e.minDelay, e.maxDelay) || (e.lateness != 0 && isInSlot(sinceSlot, 0, contract.Jitter)) || sinceSlot < contract.Period:
		e.lateness, e.isLateAgain = 0, false
	case e.lateness != 0 && !e.isLateAgain:
		e.lateness, e.isLateAgain = (sinceSlot+contract.Jitter)%contract.Period-contract.Jitter, true
	default:
		// The delays of a provider that waits a period after each publication do not add up.
		e.lateness, e.isLateAgain = e.maxDelay+interval%contract.Period-contract.Jitter, false
	}
	e.lateness = max(e.lateness, 0)
}

// GetLateness returns how much later than the declared jitter allows the known version may have been published.
// It is zero if the version may only have returned to its slot after an early one.
func (e *Evidence) GetLateness() time.Duration {
	if e.lateness <= e.earliness+slotTolerance {
		return 0
	}
	return e.lateness
}

// getAdvance returns how much sooner after the known version than the contract says the next one may be published.
func (e *Evidence) getAdvance() time.Duration { return max(e.earliness, e.lateness) }
