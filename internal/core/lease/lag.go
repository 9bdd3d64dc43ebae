package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxCorrection is the most by which an old hit or a Date shortens a lease. The rest lasts until the next
	// version is delivered, so a feed whose phase has really moved stays live.
	maxCorrection = 2 * time.Second
	// maxSharedCorrection replaces it for a shared feed without publish times, whose schedule follows lagging misses.
	maxSharedCorrection = 3 * time.Second
	// hitMargin is the time before the earliest hit in which no miss counts. The search for the phase ends within 1 s of that hit.
	hitMargin = 3 * resolution / 2
)

// getLagTolerance returns how long after fetched is known to have existed a response may lack it without proving lag.
func getLagTolerance(contract *record.Contract, known, fetched *record.Record) time.Duration {
	if contract.Timing == record.TimingSampled {
		return unknownAge
	}
	if toDuration(fetched.PublishedAt-known.PublishedAt)%resolution == 0 {
		return resolution
	}
	return resolution / 4
}

// AllowForTransit follows Decode of the evidence on known, in a message that seems to have travelled for transit. A slow link
// dates every message as if it had been queued, so it may have been sent only now. Too early a publishedBefore would refute true misses.
func (e *Evidence) AllowForTransit(known *record.Record, transit time.Duration) {
	if transit <= resolution {
		return
	}
	if e.date.low -= transit; known.AsOf == 0 && known.PublishedAt != 0 && e.publishedBefore != 0 {
		e.publishedBefore += transit
	}
}

// isMissRefutedByDate reports whether the provider's clock had passed fetched's exact publish time when a response lacked it.
func (e *Evidence) isMissRefutedByDate(fetched *record.Record, o *Observation) bool {
	return o.Date != 0 && fetched.PublishedAt != 0 && fetched.AsOf == 0 &&
		e.confirmedAt > o.ReceivedAt-toDuration(o.Date-fetched.PublishedAt)+e.getWindow()
}

// recordMissAfterPublication notes lag if a response lacked fetched, which has usable times, after existedAt. That shortens the leases of the endpoint's other feeds.
func (e *Evidence) recordMissAfterPublication(fetched *record.Record, existedAt wire.Time, o *Observation) {
	if fetched.AsOf == 0 && fetched.PublishedAt != 0 && o.BlockTime == 0 && e.confirmedAt > existedAt+e.getWindow()+resolution {
		e.LagSeenAt = o.ReceivedAt
	}
}

// limitByDate caps after, a time at which a response lacked fetched, by the earliest time at which the
// provider's Date can have reached the end of fetched's publish window. A later miss may be from a lagging replica.
func (e *Evidence) limitByDate(after wire.Time, fetched *record.Record, o *Observation) wire.Time {
	if o.Date == 0 || fetched.PublishedAt == 0 || o.IsHeld {
		return after
	}
	sinceWindow := toDuration(o.Date-fetched.PublishedAt) - e.getWindow()
	// Date is rounded down, and was read after SentAt.
	return min(after, max(o.SentAt-sinceWindow-resolution, after-maxCorrection))
}

// observeHit carries hitSentAt forward by shift, to the new version that o found.
func (e *Evidence) observeHit(shift time.Duration, o *Observation) {
	sentAt := cmp.Or(o.SentAt, o.ReceivedAt)
	if e.hitSentAt != 0 {
		sentAt = min(sentAt, e.hitSentAt+shift+shift/driftDivisor)
	}
	e.hitSentAt = sentAt
}

// observeUntimedHit is observeHit for a version without times. It returns the number of slots
// since the known version if versionStep and the time of o agree on that, and otherwise 1.
func (e *Evidence) observeUntimedHit(contract *record.Contract, versionStep uint64, o *Observation) (slotCount time.Duration) {
	if contract.Timing != record.TimingDeclared {
		return 1
	}
	// Retries make a hit much later than the earliest one, and probes only a little earlier.
	elapsed := cmp.Or(o.SentAt, o.ReceivedAt) - e.hitSentAt
	slotCount = max((elapsed+contract.Period/8)/contract.Period, 1)
	// Version numbers can have gaps, so a request just before the earliest hit's phase may have preceded the last of those slots.
	if e.observeHit(slotCount*contract.Period, o); uint64(slotCount) != versionStep || elapsed < slotCount*contract.Period+contract.Jitter {
		return 1
	}
	return slotCount
}

// limitFoundTime caps receivedAt, a time at which the known version had arrived, by the earliest hit. Misses are
// dated by their requests, so a hit that is dated by a slow response would not precede the misses that it refutes.
func (e *Evidence) limitFoundTime(receivedAt wire.Time) wire.Time {
	if e.hitSentAt == 0 {
		return receivedAt
	}
	return min(receivedAt, e.hitSentAt+e.getWindow()/4)
}

// limitByHit returns the time from which the known version of a feed without times can have existed. after is a time at
// which a response lacked it. Lagging replicas move the misses and the schedule later, but never the earliest hit.
func (e *Evidence) limitByHit(after wire.Time, mayLag bool, o *Observation) wire.Time {
	limit := e.hitSentAt + e.getWindow()
	switch {
	case e.hitSentAt == 0:
		return after
	case o.IsShared && IsUnbounded(e.locatedAt, o.ReceivedAt):
		return e.locatedAt
	case o.IsShared:
		located := max(e.locatedAt, min(after, e.locatedAt+e.getWindow()*3/4))
		return max(min(located, limit-hitMargin), after-maxSharedCorrection)
	case mayLag || e.publishedAfter[0] > limit:
		// Some miss was false, so those that kept the schedule from trying earlier may be false too.
		limit -= hitMargin
	}
	return min(after, max(limit, after-maxCorrection))
}
