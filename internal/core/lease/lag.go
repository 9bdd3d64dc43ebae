package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxCorrection is the most by which an old hit or a Date shortens a lease. The rest lasts until the next
// version is delivered, so a feed whose phase has really moved stays live.
const maxCorrection = 2 * time.Second

// getLagTolerance returns how long after fetched is known to have existed a response may lack it without proving lag.
func getLagTolerance(contract *record.Contract, known, fetched *record.Record) time.Duration {
	if contract.Timing == record.TimingSampled {
		return unknownAge
	}
	if _, isTimed := getMaxInterval(contract, fetched); isTimed || toDuration(fetched.PublishedAt-known.PublishedAt)%resolution == 0 {
		return resolution
	}
	return resolution / 4
}

// isMissRefutedByDate reports whether the provider's clock had passed fetched's exact publish time when a response lacked it.
// The calendar limits the misses of timed feeds instead.
func (e *Evidence) isMissRefutedByDate(contract *record.Contract, known, fetched *record.Record, o *Observation) bool {
	tolerance := getLagTolerance(contract, known, fetched)
	return tolerance < resolution && o.Date != 0 && fetched.PublishedAt != 0 && fetched.AsOf == 0 &&
		e.confirmedAt > o.ReceivedAt-toDuration(o.Date-fetched.PublishedAt)+e.getWindow()
}

// limitByDate caps after, a time at which a response lacked fetched, by the earliest time at which the
// provider's Date can have reached the end of fetched's publish window. A later miss may be from a lagging replica.
func (e *Evidence) limitByDate(after wire.Time, mayLag bool, fetched *record.Record, o *Observation) wire.Time {
	if o.Date == 0 || fetched.PublishedAt == 0 || o.IsHeld {
		return after
	}
	sinceWindow := toDuration(o.Date-fetched.PublishedAt) - e.getWindow()
	if !mayLag && e.locatedAt > o.ReceivedAt-sinceWindow+resolution {
		// Every replica serves its versions later than their publish times say.
		return after
	}
	// Date is rounded down, and was read after SentAt.
	return min(after, max(o.SentAt-sinceWindow-resolution, after-maxCorrection))
}

// observeHit carries hitSentAt forward to the slot of a new version without times, which o found.
func (e *Evidence) observeHit(contract *record.Contract, o *Observation) {
	if contract.Timing != record.TimingDeclared {
		return
	}
	sentAt := cmp.Or(o.SentAt, o.ReceivedAt)
	if e.hitSentAt != 0 {
		shift := max((sentAt - e.hitSentAt).Round(contract.Period), contract.Period)
		sentAt = min(sentAt, e.hitSentAt+shift+shift/driftDivisor)
	}
	e.hitSentAt = sentAt
}

// limitByHit caps after, a time at which a response lacked the known version, by the earliest hit.
// Lagging replicas move the misses and the schedule later, but never that hit.
func (e *Evidence) limitByHit(after wire.Time, mayLag bool, o *Observation) wire.Time {
	limit := e.hitSentAt + e.getWindow()
	switch {
	case e.hitSentAt == 0:
		return after
	case mayLag || e.publishedAfter[0] > limit:
		// Some miss was false, so those that kept the schedule from trying earlier may be false too.
		limit -= 3 * resolution / 2
	case o.IsShared:
		limit -= resolution / 2
	}
	return min(after, max(limit, after-maxCorrection))
}
