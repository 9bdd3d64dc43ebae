package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// IsDirectSuccessor reports whether contract leaves no time for a publication between previous and next.
// The lease of previous started at leaseAt or later, and the provider served next before servedBefore.
func IsDirectSuccessor(contract *record.Contract, previous, next *record.Record, leaseAt, servedBefore wire.Time) bool {
	minInterval := getMinInterval(contract, contract.Jitter)
	if previous.PublishedAt != 0 && next.PublishedAt > previous.PublishedAt {
		secondAt := toDuration(previous.PublishedAt) + minInterval + getMinInterval(contract, 0)
		if hasHint(contract, previous) {
			secondAt = max(secondAt, toDuration(previous.NextAt)+max(minInterval, time.Millisecond))
		}
		if toDuration(next.PublishedAt) < secondAt {
			return true
		}
	}
	return servedBefore < leaseAt+minInterval
}
