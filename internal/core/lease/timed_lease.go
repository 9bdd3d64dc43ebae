package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxReadingAge is the part of a response time that counts as transit. The rest may have passed before the provider read its clock.
const maxReadingAge = 200 * time.Millisecond

// extendByTimes sets the lease from the provider times of fetched, which has only its credible ones.
// latest is the response with the highest AsOf of that version, as the watchers get it.
func (e *Evidence) extendByTimes(contract *record.Contract, fetched, latest *record.Record, o *Observation) {
	e.recordEarliness(getPublishLead(fetched), o)
	bound := max(computeTimeBound(contract, fetched, e.maxDelay, e.getAdvance()), toDuration(latest.AsOf)+contract.PublishDelay)
	providerOffset := e.getProviderOffset(contract, max(getClockReading(fetched), toDuration(latest.AsOf)), fetched.AsOf, o)
	offset := max(o.ReferenceOffset, providerOffset)
	if getClockReading(fetched) == 0 {
		offset = max(offset, o.getUTCOffset())
	}
	maxLeaseAt := wire.Never
	if o.BlockTime != 0 && fetched.AsOf == 0 {
		// The block time is no shortest interval, so it extends no lease beyond the request.
		bound, maxLeaseAt = bound+o.BlockTime, e.CheckedAt
	}
	e.LeaseAt = min(bound-offset, maxLeaseAt)
	e.Basis = newTimedBasis(contract, latest, bound, min(bound-providerOffset, maxLeaseAt)-e.LeaseAt)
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

// getProviderOffset returns the offset of UTC that the provider's own times show, if it keeps its contract. A higher one gives a shorter lease.
// reading is the highest of those times, and asOf that of the response or zero.
func (e *Evidence) getProviderOffset(contract *record.Contract, reading time.Duration, asOf int64, o *Observation) time.Duration {
	offset := reading + contract.PublishDelay - o.ReceivedAt
	if asOf != 0 {
		// The provider has read its clock up to a round trip ago.
		offset = max(offset, toDuration(asOf)+contract.PublishDelay-max(o.SentAt, o.ReceivedAt-min(e.roundTrip, maxReadingAge)))
	}
	if o.Date != 0 && e.date.low > max(offset, o.ReferenceOffset)+resolution/2 {
		// The provider's times may be on that clock, which is ahead.
		return e.date.getHigh(o)
	}
	return offset
}

// newTimedBasis returns the basis of a lease that starts at bound, in UTC, for the watchers of current.
func newTimedBasis(contract *record.Contract, current *record.Record, bound, slack time.Duration) Basis {
	adjustment := bound - computeTimeBound(contract, dropRefutedTimes(contract, current), contract.Jitter, 0)
	return Basis{IsTimed: true, Adjustment: adjustment, Slack: min(slack, record.MaxContractDuration)}
}

// mayBeLagging reports whether a response with a publish time and no usable times is too likely to be from a lagging replica for other tabs to rely on.
func (e *Evidence) mayBeLagging(contract *record.Contract, fetched *record.Record, verdict record.Verdict, o *Observation) bool {
	hasLag := o.Replicas.HasLag(o.ReceivedAt) || isRecentLag(e.LagSeenAt, o.ReceivedAt)
	switch {
	case !o.IsShared || contract.HasMaxLag:
		return false
	case contract.Timing == record.TimingLongPoll && o.IsHeld:
		// Only a request that the provider holds shows that it has no later version.
		return verdict == record.VerdictSame && e.isAnsweredAtOnce(o)
	case contract.Timing == record.TimingLongPoll:
		return hasLag || verdict != record.VerdictSame
	}
	// Once some answers lag, two in a row can.
	return hasLag && isRefutable(contract, fetched)
}

// applyPublishTime follows extendByRequests with the lease that the publish time gives, whichever replica or cache has answered. That extends the lease
// of a response that a cache may have kept for an unknown time. With mayLag it replaces what the response has added to the earlier lease.
func (e *Evidence) applyPublishTime(contract *record.Contract, fetched *record.Record, earlier Claim, mayLag bool, o *Observation) {
	reading := toDuration(fetched.PublishedAt)
	if (!mayLag && (o.AgeBound <= 0 || o.HasAge)) || o.IsDelayed || reading == 0 || o.ReferenceOffset == 0 || reading > o.ReceivedAt+o.ReferenceOffset+maxClockLead {
		return
	}
	if mayLag && earlier.LeaseAt < e.LeaseAt {
		e.LeaseAt, e.Basis = earlier.LeaseAt, earlier.Basis
	}
	bound, providerOffset := computeTimeBound(contract, fetched, e.maxDelay, e.getAdvance()), e.getProviderOffset(contract, reading, 0, o)
	if leaseAt := bound - max(o.ReferenceOffset, providerOffset); leaseAt > e.LeaseAt {
		e.LeaseAt, e.Basis = leaseAt, newTimedBasis(contract, fetched, bound, bound-providerOffset-leaseAt)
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
