package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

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

// getEarliestNext returns the earliest provider time that the contract allows for the version after current, or zero.
func getEarliestNext(contract *record.Contract, current *record.Record, delay time.Duration) (earliest time.Duration) {
	if current.PublishedAt != 0 {
		earliest = toDuration(current.PublishedAt) + getMinInterval(contract, delay)
	}
	if hasHint(contract, current) {
		earliest = max(earliest, toDuration(current.NextAt))
	}
	return earliest
}

// getLeaseStart returns the earliest provider time of the version after current, which has an AsOf.
// earliness is how far the provider has published ahead of its contract.
func getLeaseStart(contract *record.Contract, current *record.Record, delay, earliness time.Duration) time.Duration {
	return max(toDuration(current.AsOf), getEarliestNext(contract, current, delay)-earliness)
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

// GetReceiptLimit returns the latest Evidence.LeaseAt of received, which has no AsOf and existed at receivedAt, whatever a relay claims.
func GetReceiptLimit(contract *record.Contract, received *record.Record, receivedAt wire.Time) wire.Time {
	if maxInterval, _ := getMaxInterval(contract, dropRefutedTimes(contract, received)); maxInterval != 0 {
		return receivedAt + maxInterval
	}
	return wire.Never
}

// GetCalendarLimit returns the latest Evidence.LeaseAt that the fields of signed justify by a calendar that reads wallClock at now.
// Without AsOf the caller may have fetched signed itself, so its calendar may be fast by record.WallClockTolerance.
func GetCalendarLimit(contract *record.Contract, signed *record.Record, wallClock int64, now wire.Time) wire.Time {
	signed = dropRefutedTimes(contract, signed)
	if signed.AsOf != 0 {
		return now + getLeaseStart(contract, signed, 0, 0) - toDuration(wallClock)
	}
	if maxInterval, _ := getMaxInterval(contract, signed); maxInterval != 0 && signed.PublishedAt != 0 {
		return now + toDuration(signed.PublishedAt-wallClock) + maxInterval + record.WallClockTolerance
	}
	return wire.Never
}

// IsExpiredAt reports whether stored has times, and they justify no lease at wallClock, in Unix milliseconds.
func IsExpiredAt(contract *record.Contract, stored *record.Record, wallClock int64) bool {
	stored = dropRefutedTimes(contract, stored)
	start := max(getLeaseStart(contract, stored, 0, 0), toDuration(stored.PublishedAt))
	return max(stored.AsOf, stored.PublishedAt) != 0 && start+FreshnessBound < toDuration(wallClock)
}

// GetContractStart returns the earliest provider time that the contract allows for the update after current, which has an AsOf.
// It bounds requests, so the updates of a sampled feed are its samples.
func GetContractStart(contract *record.Contract, current *record.Record) time.Duration {
	if contract.Timing == record.TimingSampled {
		return toDuration(current.AsOf) + contract.Period
	}
	return getLeaseStart(contract, dropRefutedTimes(contract, current), contract.Jitter, 0)
}
