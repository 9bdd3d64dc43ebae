package lease

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// Message is the part of an Observation that only a stream has. Observation.SentAt is then Subscription.CurrentAt.
type Message struct {
	Delivery
	// IsInOrder means that the same subscription has delivered the known record before this one.
	IsInOrder bool
	// IsRepeated means that this data was observed before, and only a heartbeat has followed it.
	IsRepeated bool
}

// mayLeadTo reports whether fetched can be of a replay that ends with known, which may be nil. It is then no sign of a restarted numbering.
func (m *Message) mayLeadTo(known, fetched *record.Record) bool {
	const maxReplayCount = uint64(maxReplayTime / replayGap)
	return m.MayBeReplayed && known != nil && fetched.Version != 0 && fetched.Version < known.Version && known.Version-fetched.Version <= max(fetched.Version, maxReplayCount)
}

// limitByMessage ends a lease that rests on provider times no later than the connection was heard.
func (e *Evidence) limitByMessage(fetched *record.Record, o *Observation) {
	limit := o.SentAt
	if fetched.AsOf != 0 {
		// Each watcher dates it by its own reference clock.
		limit = o.ReceivedAt
	}
	latest := min(e.LeaseAt+e.Basis.Slack, limit)
	e.LeaseAt = min(e.LeaseAt, limit)
	e.Basis.Slack = latest - e.LeaseAt
}

// extendByMessage is extendByRequests for a stream. A connection misses no version, so no bound needs a second message.
func (e *Evidence) extendByMessage(contract *record.Contract, known, fetched *record.Record, o *Observation) {
	if e.Basis.IsTimed {
		e.LeaseAt, e.Basis = o.ReceivedAt-unknownAge, Basis{}
	}
	if known != nil && fetched.IsPublishedAfter(known) {
		e.observeActivity(contract, known, fetched, e.publishedBefore, o)
	}
	if !e.isOverdue(contract, fetched, o) {
		e.LeaseAt, e.confirmedAt = max(e.LeaseAt, e.CheckedAt), max(e.confirmedAt, e.CheckedAt)
	}
	if fetched.PublishedAt == 0 {
		return
	}
	switch e.limitByActivity(o); {
	case o.Message.IsPushed && !o.Message.IsRepeated:
		e.maxLag, e.lagUntil = o.Message.Lag, o.ReceivedAt+lastingLagMemory
	case !o.Message.IsPushed && e.maxLag != 0 && o.ReceivedAt <= e.lagUntil:
		// The provider of a new connection may lag as that of the last did, but by no more than the age of its version.
		e.maxLag = ignoreShortLag(min(e.maxLag, toDuration(o.getUTC()-fetched.PublishedAt)), 0)
		e.LeaseAt = min(e.LeaseAt, e.CheckedAt-e.maxLag)
	}
}

// RecordStreamLag keeps lag for the feed's next connection, and reports whether that has changed e. A stream has no other use for minLag.
func (e *Evidence) RecordStreamLag(lag StreamLag) (hasChanged bool) {
	if hasChanged, e.minLag = lag.Duration != e.minLag, lag.Duration; lag.Duration != 0 {
		e.lagUntil = max(e.lagUntil, lag.SeenAt+lastingLagMemory)
	}
	return hasChanged
}

// GetStreamLag returns what RecordStreamLag has kept.
func (e *Evidence) GetStreamLag() StreamLag {
	return StreamLag{e.minLag, e.lagUntil - lastingLagMemory}
}

// IsLeaseWithheld reports whether the last accepted message has given a shorter lease than its date allows, because of the feed's history.
func (e *Evidence) IsLeaseWithheld() bool {
	return !e.Basis.IsTimed && e.LeaseAt < e.CheckedAt-MaxHeartbeatInterval
}
