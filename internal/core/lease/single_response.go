package lease

import "github.com/fetchmesh/fetchmesh/internal/core/record"

// IsCurrentAt reports whether the contract and the times of current, without any other response, exclude a newer version that is
// FreshnessBound old at utc, in Unix milliseconds. A provider whose clock is ahead of utc proves nothing.
func IsCurrentAt(contract *record.Contract, current *record.Record, utc int64) bool {
	now := toDuration(utc)
	return now-GetContractBound(contract, current) <= FreshnessBound && getClockReading(current) <= now+maxClockLead
}
