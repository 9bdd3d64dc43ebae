package batch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// DropUnconfirmed precedes a response with version and publishedAt for a signed feed, whose order no response can dispute.
// The known record travels without its signature and may be forged. So it is dropped if it outranks the response, none has been
// accepted for limitWindow, and a lagging replica does not explain that. The wall clock times are in Unix milliseconds.
func (i *Item) DropUnconfirmed(version uint64, publishedAt, wallClock int64, now wire.Time) {
	known := i.known
	if known == nil || now-i.Evidence.CheckedAt < limitWindow {
		return
	}
	isInFuture := known.PublishedAt > max(publishedAt, wallClock)
	isAheadWithoutTime := publishedAt == 0 && (known.PublishedAt != 0 || known.Version > version)
	// No signed record has an epoch.
	if known.Epoch != 0 || isInFuture || isAheadWithoutTime {
		i.known, i.Plan, i.Evidence = nil, schedule.Plan{}, lease.Evidence{}
	}
}
