package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// hasUsableTimes reports whether the provider times of current bound the next version, whichever replica has answered.
// isChain means that the contract is that of a sampled chain, whose latest block is never much older than its block time.
func hasUsableTimes(contract *record.Contract, current *record.Record, isChain bool) bool {
	return current.AsOf != 0 || hasHint(contract, current) || (current.PublishedAt != 0 && (contract.Timing == record.TimingDeclared || isChain))
}

// computeTimeBound returns the earliest UTC at which a version after current can be published, as a duration since the Unix epoch.
// current was published at most slotDelay after the start of its period. advance is how far the provider has been ahead of its contract.
func computeTimeBound(contract *record.Contract, current *record.Record, slotDelay, advance time.Duration) time.Duration {
	return max(toDuration(current.AsOf), getEarliestNext(contract, current, slotDelay)-advance) + contract.PublishDelay
}

// GetContractBound is computeTimeBound without any evidence but current's own times.
func GetContractBound(contract *record.Contract, current *record.Record) time.Duration {
	return computeTimeBound(contract, current, contract.Jitter, 0)
}

// getEarliestNext returns the earliest provider time that the contract allows for the version after current, or zero.
func getEarliestNext(contract *record.Contract, current *record.Record, slotDelay time.Duration) (earliest time.Duration) {
	if contract.HasSlotTimes {
		slotDelay = 0
	}
	if current.PublishedAt != 0 {
		earliest = toDuration(current.PublishedAt) + getMinInterval(contract, slotDelay)
	}
	if hasHint(contract, current) {
		earliest = max(earliest, toDuration(current.NextAt))
	}
	return earliest
}

// getClockReading returns a time that the provider's clock had passed when it sent current, or zero.
func getClockReading(current *record.Record) time.Duration {
	return toDuration(cmp.Or(current.AsOf, current.PublishedAt))
}

// slotDelays bounds how long after the start of its period a version's PublishedAt lies. The contract gives zero to its jitter,
// and the intervals between publish times narrow that. No lagging replica can falsify them.
type slotDelays struct{ minDelay, maxDelay time.Duration }

// advanceSlot moves the bounds on to a version that is interval later. sinceAsOf is the time from the previous version's last AsOf to its PublishedAt.
func (d *slotDelays) advanceSlot(contract *record.Contract, interval, sinceAsOf time.Duration) {
	previous := *d
	if *d = (slotDelays{0, contract.Jitter}); contract.Timing != record.TimingDeclared || 2*contract.Jitter >= contract.Period {
		return
	}
	shift := interval - interval.Round(contract.Period)
	if low, high := max(0, previous.minDelay+shift), min(contract.Jitter, previous.maxDelay+shift, contract.Jitter+sinceAsOf); low <= high {
		*d = slotDelays{low, high}
	}
}
