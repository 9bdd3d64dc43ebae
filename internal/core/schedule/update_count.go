package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// consecutiveStepCount steps of 1 must follow a gap in the version numbers before they count updates again.
	consecutiveStepCount = 16
	// unseenUnit is one version in numbering.unseenAmount, which holds up to maxUnseenAmount.
	unseenUnit, maxUnseenAmount = 32, 4 * 32
	// creditedUnit is less than unseenUnit, to leave a margin for the error of the estimate.
	creditedUnit = unseenUnit * 3 / 4
)

// numbering is the evidence, apart from the version numbers, that versions have been overtaken between two requests.
// A step of the numbers alone is none, because they may count slots or the changes of other feeds.
type numbering struct {
	// missingStepCount is the number of further steps of 1 after which the numbers count updates again.
	missingStepCount uint8
	// unseenAmount estimates the overtaken versions that have not been counted. A version that lasts
	// for 1/n of the gap between requests is seen once in n times, so each that is seen stands for n-1 others.
	unseenAmount uint8
	// wasOverdue means that an answer has shown the current version after it was due to be replaced.
	wasOverdue bool
}

// CountUpdates returns the number of updates that o has found if it has a new version, and precedes Observe. A version that
// was overtaken counts only if the numbers have room for it, and the contract requires it or the publish times account for it.
func (p *Plan) CountUpdates(contract *record.Contract, o *Observation) int {
	if contract.Timing == record.TimingSampled && p.hasVersion && o.ServedAt < p.checkedAt+contract.Period/2 {
		return 0
	}
	step := p.getVersionStep(contract, o)
	if step <= 1 || p.numbering.wasOverdue || p.numbering.missingStepCount > 0 {
		return 1
	}
	count, elapsed := 1+time.Duration(p.numbering.unseenAmount/unseenUnit), max(o.ServedAt-p.checkedAt, 0)
	if longest := contract.GetLongestInterval(); contract.Timing == record.TimingDeclared {
		// The publish times are exact, but may be wrong.
		count = (elapsed + contract.Period/2) / contract.Period
		if count = max(count, min(countSlots(contract, o), count+1), 1); step <= uint64(count*3/4) {
			// Many slots had no version, so the contract requires none.
			return 1
		}
	} else if longest != 0 {
		count = max(count, elapsed/longest)
	}
	return int(min(step, uint64(count)))
}

// getVersionStep returns how far o has advanced the version number, or zero if that cannot be a number of updates.
func (p *Plan) getVersionStep(contract *record.Contract, o *Observation) uint64 {
	shortest, extraCount := contract.MinInterval, uint64(1)
	if contract.Timing == record.TimingDeclared {
		shortest, extraCount = contract.Period, 2
	}
	if o.Verdict != record.VerdictNew || !p.hasVersion || o.Previous == nil || contract.IsUnversioned || contract.Timing == record.TimingSampled {
		return 0
	}
	step, isTime := o.Current.Version-o.Previous.Version, o.Current.Version == uint64(o.Current.PublishedAt/1000)
	if shortest == 0 || isTime || (step > uint64(max(o.ServedAt-p.checkedAt, 0)/shortest)+extraCount && !p.numbering.wasOverdue) {
		return 0
	}
	return step
}

// getPreviousLifetime returns the time from o.Previous to o.Current if they are consecutive and have publish times, and otherwise zero.
func (p *Plan) getPreviousLifetime(contract *record.Contract, o *Observation) time.Duration {
	if p.getVersionStep(contract, o) != 1 || o.Previous.PublishedAt == 0 {
		return 0
	}
	return max(toDuration(o.Current.PublishedAt-o.Previous.PublishedAt), 0)
}

// countSlots returns the number of periods between the publish times of o.Previous and o.Current, or zero if that is unknown.
func countSlots(contract *record.Contract, o *Observation) time.Duration {
	if contract.Timing != record.TimingDeclared || o.Previous.PublishedAt == 0 {
		return 0
	}
	return max(toDuration(o.Current.PublishedAt-o.Previous.PublishedAt)+contract.Period/2, 0) / contract.Period
}

// observeOverdueAnswer takes in an unchanged answer. A probe for the phase is not overdue.
func (p *Plan) observeOverdueAnswer(o *Observation) {
	if o.ServedAt >= p.overdueAt-onTimeTolerance && (!p.phase.isKnown || o.ServedAt >= p.phase.expectedAt-onTimeTolerance) {
		p.numbering.wasOverdue = true
	}
}

// observeVersionStep follows CountUpdates, which has returned updateCount.
func (p *Plan) observeVersionStep(contract *record.Contract, o *Observation, updateCount int) {
	n := &p.numbering
	amount := int64(n.unseenAmount) - int64(max(updateCount-1, 0))*unseenUnit
	switch step := p.getVersionStep(contract, o); {
	case step > 1 && n.wasOverdue && step >= uint64(countSlots(contract, o)):
		// The feed breaks its contract, and its numbers may hide that.
		*n, amount = numbering{missingStepCount: consecutiveStepCount}, 0
	case step == 1:
		n.missingStepCount -= min(n.missingStepCount, 1)
		if lifetime := p.getPreviousLifetime(contract, o); lifetime > 0 {
			lifetime = max(lifetime, contract.MinInterval)
			amount += int64(max(o.ServedAt-p.checkedAt-lifetime, 0) * creditedUnit / lifetime)
		}
	}
	n.unseenAmount, n.wasOverdue = uint8(min(max(amount, 0), maxUnseenAmount)), false
}
