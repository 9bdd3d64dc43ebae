package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// lastingLagMemory is how long a series of older responses shortens leases, unless a later version arrives on time.
const lastingLagMemory = time.Minute

// publishLag is what publish times show of how far the responses without AsOf are behind.
type publishLag struct {
	// The responses are between minLag and maxLag behind. Both are zero unless a response has lacked a version that existed.
	minLag, maxLag time.Duration
	// lagUntil is the last time at which maxLag shortens a lease.
	lagUntil wire.Time
	// lateArrivals are the versions that appeared later than the bound on their publication allows.
	lateArrivals shortfall
	activity
}

// getExistenceTime returns a time at which fetched existed, by earlier arrivals and by the Date header or, without one, by UTC with a tolerance.
func (e *Evidence) getExistenceTime(fetched *record.Record, o *Observation) wire.Time {
	publishedAt := toDuration(fetched.PublishedAt)
	if o.Date == 0 && !o.IsDelayed {
		return min(e.publishedBefore, publishedAt-o.getUTCOffset()+record.WallClockTolerance)
	}
	return publishedAt - e.date.raiseOffset(publishedAt-e.publishedBefore, o)
}

// observeOlderResponse precedes the update of LagSeenAt for a response that lacks the known version. If all have for FreshnessBound,
// the next one with that version is more likely from the same replica, which has only just reached it, than from a current one.
func (e *Evidence) observeOlderResponse(contract *record.Contract, known *record.Record, o *Observation) {
	if _, isTimed := getMaxInterval(contract, known); isTimed || known.PublishedAt == 0 || o.BlockTime != 0 {
		return
	}
	if e.confirmedAt != 0 && e.LagSeenAt > e.CheckedAt+2*e.roundTrip && o.SentAt-e.CheckedAt >= FreshnessBound {
		lag := o.SentAt - e.publishedBefore
		e.minLag, e.maxLag, e.lagUntil = max(e.minLag, lag), max(e.maxLag, lag), max(e.lagUntil, o.ReceivedAt+lastingLagMemory)
	}
}

// observeArrival follows carryBounds for a later version without AsOf, which a response from missedAt lacked.
func (e *Evidence) observeArrival(contract *record.Contract, fetched *record.Record, missedAt wire.Time, o *Observation) {
	tolerance := e.getWindow() + resolution
	if fetched.PublishedAt%60_000 == 0 {
		// The time may be rounded down to its minute, or else to its second.
		tolerance += time.Minute
	} else if fetched.PublishedAt%1000 == 0 {
		tolerance += resolution
	}
	maxInterval, _ := getMaxInterval(contract, fetched)
	if isOverdue := maxInterval != 0 && e.CheckedAt > e.publishedBefore+maxInterval; !isOverdue && missedAt <= e.publishedBefore+tolerance {
		e.lateArrivals = shortfall{}
	} else if e.isPublishClockSetBack(fetched, e.lateArrivals.add(fetched.PublishedAt, o.ReceivedAt-missedAt, o.ReceivedAt), o) {
		e.forgetClock(contract, o)
	}
	existedAt := e.getExistenceTime(fetched, o)
	switch minLag, maxLag := missedAt-existedAt-tolerance, e.CheckedAt-existedAt; {
	case minLag > 0 && e.maxLag != 0:
		e.minLag, e.maxLag, e.lagUntil = minLag+tolerance, maxLag, o.ReceivedAt+lagMemory
	case minLag > 0:
		// One replica among current ones shortens no later lease.
		e.minLag, e.maxLag, e.lagUntil = minLag+tolerance, maxLag, o.ReceivedAt
	case maxLag < e.minLag:
		e.minLag, e.maxLag, e.lagUntil = 0, 0, 0
	default:
		e.maxLag = min(e.maxLag, maxLag)
	}
}

// isPublishClockSetBack reports whether the Date header or UTC agrees with the late arrivals, and puts the earlier ones before their publish times.
func (e *Evidence) isPublishClockSetBack(fetched *record.Record, isRepeated bool, o *Observation) bool {
	clockOffset := o.getUTCOffset()
	if o.Date != 0 {
		clockOffset = e.date.low + resolution/2
	}
	level := min(e.lateArrivals.level+e.getWindow()+resolution, max(clockOffset, e.lateArrivals.level))
	excess := toDuration(fetched.PublishedAt) - e.publishedBefore - clockOffset
	// A device's clock can be as slow as replicas lag, so it needs the short interval that a step leaves.
	isWitnessed := (o.Date != 0 && (isRepeated || excess > FreshnessBound)) || (isRepeated && e.earliness > 0)
	return isWitnessed && excess > resolution/2 && agreesWithClock(level, clockOffset)
}

// forgetClock drops all that was concluded from publish times before their clock was set back.
func (e *Evidence) forgetClock(contract *record.Contract, o *Observation) {
	e.forgetPhase(contract, o)
	e.earliness, e.isPublishTimeOutdated = 0, false
}

// limitByPublishTime ends the lease of a response whose publish time shows it to be behind.
func (e *Evidence) limitByPublishTime(contract *record.Contract, fetched *record.Record, o *Observation) {
	if fetched.PublishedAt == 0 || o.IsDelayed {
		return
	}
	if e.limitByActivity(o); o.ReceivedAt <= e.lagUntil {
		e.LeaseAt = min(e.LeaseAt, max(e.getExistenceTime(fetched, o)+getMinInterval(contract, e.maxDelay)-e.earliness, e.CheckedAt-e.maxLag))
	}
}
