package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func toDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

// getMinInterval returns the least time to the next version from one that was published at most delay after its nominal time.
func getMinInterval(contract *record.Contract, delay time.Duration) time.Duration {
	switch contract.Timing {
	case record.TimingDeclared:
		return contract.Period - delay
	case record.TimingSampled:
		// Period is the time between requests, and says nothing about publications.
		return 0
	}
	return max(contract.MinInterval-contract.Jitter, 0)
}

func hasHint(contract *record.Contract, current *record.Record) bool {
	return contract.Timing == record.TimingHint && current.NextAt != 0
}

// getMaxInterval returns the time from current's publication by which the contract requires a newer version,
// or zero for none. isTimed means that the contract also says when within that time it appears.
func getMaxInterval(contract *record.Contract, current *record.Record) (interval time.Duration, isTimed bool) {
	switch {
	case contract.Timing == record.TimingDeclared:
		return contract.Period + contract.Jitter, true
	case hasHint(contract, current) && current.PublishedAt != 0:
		return max(toDuration(current.NextAt-current.PublishedAt), time.Millisecond) + contract.Jitter, true
	case contract.MaxInterval != 0:
		return contract.MaxInterval + contract.Jitter, false
	}
	return 0, false
}

// GetContractStart returns the earliest provider time that the contract allows for the update after current, which has an AsOf.
// It bounds requests, so the updates of a sampled feed are its samples.
func GetContractStart(contract *record.Contract, current *record.Record) time.Duration {
	if contract.Timing == record.TimingSampled {
		return toDuration(current.AsOf) + contract.Period
	}
	return computeTimeBound(contract, dropRefutedTimes(contract, current), contract.Jitter, 0) - contract.PublishDelay
}
