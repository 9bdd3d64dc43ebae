package lease

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// continuousVersionCount versions, each replaced within FreshnessBound, show that a sampled feed does not rest.
// A stream delivers every version of a burst, where polls find one, so it needs continuousMessageCount. That is the most that the encoding has room for.
const continuousVersionCount, continuousMessageCount = 8, 15

func getContinuousCount(o *Observation) uint8 {
	if o.Message != nil {
		return continuousMessageCount
	}
	return continuousVersionCount
}

// activity is how long the versions of a sampled feed have lasted. It stands in for a longest interval, so that a stall is marked.
type activity struct {
	// idleUntil is the last time at which the feed counts as one that rests.
	idleUntil wire.Time
	// longestAge is the highest age at which a version of a continuous feed was current.
	longestAge time.Duration
	// briefVersionCount versions in a row were replaced within FreshnessBound.
	briefVersionCount uint8
}

// observeActivity follows carryBounds for a later version without AsOf, which a response from missedAt lacked.
func (e *Evidence) observeActivity(contract *record.Contract, known, fetched *record.Record, missedAt wire.Time, o *Observation) {
	interval := toDuration(fetched.PublishedAt - known.PublishedAt)
	switch age := interval - max(e.publishedBefore-missedAt, 0); {
	case contract.Timing != record.TimingSampled || contract.MaxInterval != 0 || o.IsDelayed:
	case age > FreshnessBound && isRecentLag(e.LagSeenAt, o.ReceivedAt):
		// A replica that catches up skips versions, which looks like a rest.
	case age > FreshnessBound:
		e.activity = activity{idleUntil: o.ReceivedAt + earlinessMemory}
	case o.ReceivedAt > e.idleUntil:
		e.briefVersionCount, e.longestAge = min(e.briefVersionCount+1, getContinuousCount(o)), max(e.longestAge, age)
	}
}

// limitByActivity ends the lease of a version that has outlasted all recent ones.
func (e *Evidence) limitByActivity(o *Observation) {
	if e.briefVersionCount >= getContinuousCount(o) {
		e.LeaseAt = min(e.LeaseAt, e.publishedBefore+e.longestAge)
	}
}
