package batch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxMissingTime is how long a feed without a valid record waits for a request that is due anyway. A new root often lacks the record only for a moment.
	MaxMissingTime = 3 * lease.FreshnessBound
	// maxMissingRequestCount leaves the rest of a version's requests to the plan, because the root may refuse every record.
	maxMissingRequestCount = 3
)

// RepeatIfMissing makes a slow feed due if its root has no record that verifies, as after the removal of its signers.
func (i *Item) RepeatIfMissing(now wire.Time) {
	if i.known != nil && !i.hasFailed && i.dueAt > now+MaxMissingTime && i.Ledger.CountRequests(now) < maxMissingRequestCount {
		i.readyAt, i.dueAt = now, now
	}
}
