package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// maxReadingAge is the part of a response time that counts as transit. The rest may have passed before the provider read its clock.
const maxReadingAge = 200 * time.Millisecond

// extendByTimes sets the lease from the provider times of fetched, which has only its credible ones.
// latest is the response with the highest AsOf of that version, as the watchers get it.
func (e *Evidence) extendByTimes(contract *record.Contract, fetched, latest *record.Record, o *Observation) {
	e.noteEarliness(getPublishLead(fetched), o)
	bound := max(computeTimeBound(contract, fetched, e.maxDelay, e.getAdvance()), toDuration(latest.AsOf)+contract.PublishDelay)
	// Each of these shows a time that UTC had passed, if the provider keeps its contract. The highest gives the shortest lease.
	offset := max(o.ReferenceOffset, max(getClockReading(fetched), toDuration(latest.AsOf))+contract.PublishDelay-o.ReceivedAt)
	if fetched.AsOf != 0 {
		// The provider has read its clock up to a round trip ago.
		offset = max(offset, toDuration(fetched.AsOf)+contract.PublishDelay-max(o.SentAt, o.ReceivedAt-min(e.roundTrip, maxReadingAge)))
	}
	if o.Date != 0 && e.date.low > offset+resolution/2 {
		// The provider's times may be on that clock, which is ahead.
		offset = e.date.getHigh(o)
	}
	if getClockReading(fetched) == 0 && o.ReferenceOffset == 0 {
		offset = max(offset, o.getUTCOffset())
	}
	e.LeaseAt = bound - offset
	if o.BlockTime != 0 && fetched.AsOf == 0 {
		// The block time is no shortest interval, so it extends no lease beyond the request.
		bound += o.BlockTime
		e.LeaseAt = min(bound-offset, e.CheckedAt)
	}
	e.Basis = Basis{IsTimed: true, Adjustment: bound - computeTimeBound(contract, dropRefutedTimes(contract, latest), contract.Jitter, 0)}
	maxInterval, _ := getMaxInterval(contract, fetched)
	existedAt := e.publishedBefore
	if fetched.PublishedAt != 0 {
		existedAt = toDuration(fetched.PublishedAt) + contract.PublishDelay - offset
	}
	isOverdue := maxInterval != 0 && e.CheckedAt > existedAt+maxInterval
	if contract.HasMaxLag && fetched.AsOf == 0 && e.CheckedAt > e.LeaseAt && !isOverdue {
		e.LeaseAt, e.Basis = e.CheckedAt, Basis{}
	}
	e.confirmedAt = e.CheckedAt
	e.locateTimestamp(contract, fetched, o)
	if o.ReferenceOffset != 0 && getClockReading(fetched) > o.ReceivedAt+o.ReferenceOffset+maxClockLead {
		// The correction of that clock must not pass for an early publication.
		e.isPublishTimeOutdated = true
	}
}

// locateTimestamp sets timestampAt, by which requests are timed.
func (e *Evidence) locateTimestamp(contract *record.Contract, fetched *record.Record, o *Observation) {
	maxInterval, _ := getMaxInterval(contract, fetched)
	e.timestampAt = toDuration(fetched.PublishedAt) + contract.PublishDelay - o.getUTCOffset()
	// The first response can be a whole version behind.
	if delay := e.publishedBefore - e.timestampAt; fetched.PublishedAt == 0 || delay < -resolution || delay > 2*maxInterval-contract.Jitter {
		e.timestampAt = 0
	}
}
