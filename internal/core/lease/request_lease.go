package lease

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// extendByRequests sets the lease of a record without usable times. A response from missedAt, which may be zero, had known.
func (e *Evidence) extendByRequests(contract *record.Contract, known, fetched *record.Record, missedAt wire.Time, o *Observation) {
	if e.Basis.IsTimed {
		e.LeaseAt, e.Basis = o.ReceivedAt-unknownAge, Basis{}
	}
	if known != nil && missedAt != 0 && fetched.IsPublishedAfter(known) {
		e.observeActivity(contract, known, fetched, missedAt, o)
		e.observeArrival(contract, fetched, missedAt, o)
	}
	if maxInterval, _ := getMaxInterval(contract, fetched); e.CheckedAt < e.limitFoundTime(e.publishedBefore)+maxInterval-contract.Jitter {
		e.nextMiss = e.CheckedAt
	}
	if !e.isOverdue(contract, fetched, o) {
		e.LeaseAt = max(e.LeaseAt, e.computeRequestBound(contract, fetched, o))
		e.confirmedAt = max(e.confirmedAt, e.CheckedAt)
	}
	e.limitByPublishTime(contract, fetched, o)
}

// computeRequestBound returns the earliest time of the version after fetched by the times of requests.
func (e *Evidence) computeRequestBound(contract *record.Contract, fetched *record.Record, o *Observation) wire.Time {
	// An unchanged answer from as late as a request that found its version is not evidence of the phase.
	before := min(e.publishedBefore, cmp.Or(o.ExistedAt, e.publishedBefore))
	limit := before + e.getWindow() - e.roundTrip
	after, confirmedAt := min(e.publishedAfter[0], limit), e.CheckedAt
	isUnverified := o.IsShared && isRefutable(contract, fetched) && !contract.HasMaxLag && !o.Replicas.IsVerified()
	mayLag := isUnverified || o.Replicas.HasLag(o.ReceivedAt) || isRecentLag(e.LagSeenAt, o.ReceivedAt)
	isPeriodic := contract.Timing == record.TimingDeclared
	if mayLag || (o.IsShared && isPeriodic) {
		// Any one response may lag, so a bound needs two.
		after, confirmedAt = min(e.publishedAfter[1], limit-resolution/2), min(e.confirmedAt, e.CheckedAt)
	}
	if fetched.PublishedAt == 0 {
		after = e.limitByHit(after, mayLag, o)
	} else if mayLag {
		after = e.limitByDate(after, fetched, o)
	}
	interval := getMinInterval(contract, e.maxDelay)
	earliest, isPhaseKnown := after+interval-e.getAdvance(), e.publishedBefore-after <= maxCoveredWindow
	switch {
	case !isPeriodic || contract.Jitter+e.getAdvance() > maxCoveredWindow || (!isPhaseKnown && !o.IsShared):
		// One lease cannot cover the possible publish times. Where it can, an answer from within them is not relied on.
		return max(earliest, confirmedAt)
	case !isPhaseKnown:
		// Only an answer from before the next version may have existed counts.
		// A located phase is this far behind after a hit in a later slot than its version's, which known lag explains.
		isSlotMissing := mayLag && !IsUnbounded(e.locatedAt, o.ReceivedAt)
		if !isSlotMissing && confirmedAt <= min(e.publishedBefore, e.limitFoundTime(before)+interval) {
			return max(earliest, confirmedAt)
		}
	case o.IsShared && e.CheckedAt > earliest:
		// The version is late, and the schedule asks again after a quarter of the jitter. The lease lasts until that
		// answer is delivered, but never assumes a publication later than the earliest that was seen.
		return max(earliest, min(earliest+contract.Jitter/4, e.CheckedAt+contract.Jitter/4-maxCoveredWindow, before+interval+e.maxDelay-e.roundTrip-resolution))
	}
	return earliest
}

// isOverdue reports whether the contract required a version after fetched when the response was generated. It may then be from a replica that lacks it.
func (e *Evidence) isOverdue(contract *record.Contract, fetched *record.Record, o *Observation) bool {
	maxInterval, _ := getMaxInterval(contract, fetched)
	// A clock can show that fetched existed long before its first receipt.
	var minTime time.Duration
	switch {
	case fetched.PublishedAt == 0:
	case o.Date != 0 && !o.IsDelayed:
		minTime = toDuration(o.Date) - resolution
	case !o.IsDelayed || !e.hasAdvanced:
		minTime = toDuration(o.getUTC()) - record.WallClockTolerance
	}
	return maxInterval != 0 && e.CheckedAt > min(e.publishedBefore, o.ReceivedAt-max(minTime-toDuration(fetched.PublishedAt), 0))+maxInterval
}
