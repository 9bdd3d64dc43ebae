package share

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// outageDelay is the time for which a failure must stay unrefuted. With the 5 s after which a connection is late, it is well under claimTime.
	outageDelay = 5 * time.Second
	// reportInterval limits the reports of a router that cannot reach a tracker that others reach.
	reportInterval = 4 * time.Second
	// failureLifetime covers the longest backoff and the timeout of the next connection.
	failureLifetime = 20 * time.Second
	// majorityLevel is the level from which a component pays without a tracker. It exceeds most estimates of one half.
	majorityLevel = 0.58
	// loneRouterLevel replaces majorityLevel for a router without working neighbors, so that it pays after the crash of its only one.
	loneRouterLevel = 0.4
	// exemptionTimeout is the time on the tracker after which IsMeshWide is cleared although no claim has succeeded.
	exemptionTimeout = 3 * claimTime
	// maxOutageSequence keeps a false report from making the sequence number overflow.
	maxOutageSequence = 1 << 62
)

// OutageReport is what routers gossip about the tracker. The highest Sequence spreads over all links.
type OutageReport struct {
	// Sequence is made odd by a router that fails to reach the tracker, and even by one that is connected to it.
	Sequence uint64
	// IsMeshWide means that an outage was established while the component was a majority, so no router that was lost later had the tracker.
	// It outlasts a return of the tracker that is too short for a claim.
	IsMeshWide bool
}

// Encode appends o to w.
func (o OutageReport) Encode(w *wire.Writer) {
	w.PutUvarint(o.Sequence)
	w.PutFlags(o.IsMeshWide)
}

// DecodeOutageReport reads what OutageReport.Encode wrote.
func DecodeOutageReport(r *wire.Reader) (o OutageReport) {
	o.Sequence = min(r.GetUvarint(), maxOutageSequence)
	r.GetFlags(&o.IsMeshWide)
	return o
}

// Outage is one peer's view of whether any router of its component reaches the tracker. A component that has lost
// the majority and the tracker must stop paying, because the lost routers may still reach the tracker and claim the whole share.
// A majority keeps paying: it cannot tell a split from a crash, and crashes are common.
type Outage struct {
	report    OutageReport
	changedAt wire.Time
	// failedAt is the last failure of this peer's own connection, or zero.
	failedAt wire.Time
	// isAlone is the argument of the last Review.
	isAlone bool
}

// GetReport returns the report to gossip.
func (o *Outage) GetReport() OutageReport { return o.report }

// RecordFailure records that this peer's connection to the tracker failed or is late.
func (o *Outage) RecordFailure(now wire.Time) { o.failedAt = now }

// HasRecentFailure reports whether this peer has failed to reach the tracker so recently that it may still be retrying.
func (o *Outage) HasRecentFailure(now wire.Time) bool {
	return o.failedAt != 0 && now-o.failedAt < failureLifetime
}

// IsSuspected reports whether a router has failed to reach the tracker, and none has reached it since.
func (o *Outage) IsSuspected() bool { return o.report.Sequence%2 == 1 }

// IsRecent reports whether a router has failed to reach the tracker so recently that another component may still be backing off.
func (o *Outage) IsRecent(now wire.Time) bool {
	return o.report.Sequence > 0 && now-o.changedAt < failureLifetime
}

// IsEstablished reports whether a router with a connection would have refuted the failure by now.
func (o *Outage) IsEstablished(now wire.Time) bool {
	return o.IsSuspected() && now-o.changedAt >= outageDelay
}

// isMajority reports whether a component at level has most of the routers, or has lost only one of two.
func (o *Outage) isMajority(level float64) bool {
	return level >= majorityLevel || (o.isAlone && level >= loneRouterLevel)
}

// SuspendsShare reports whether a component at level must not pay.
func (o *Outage) SuspendsShare(now wire.Time, level float64) bool {
	return !o.isMajority(level) && o.IsEstablished(now) && !o.report.IsMeshWide
}

// Merge takes in a neighboring router's report, and reports whether that changed the sequence number.
func (o *Outage) Merge(now wire.Time, other OutageReport) (hasChanged bool) {
	if hasChanged = other.Sequence > o.report.Sequence; hasChanged {
		o.report.Sequence, o.changedAt = other.Sequence, now
	}
	return hasChanged
}

// Inherit accompanies Account.Inherit, and follows Merge.
func (o *Outage) Inherit(other OutageReport) {
	if other.Sequence == o.report.Sequence {
		o.report = other
	}
}

// Review adds a router's own state, and reports whether that changed the sequence number. level is that of its component,
// and isAlone means that no other router answers.
func (o *Outage) Review(now wire.Time, isConnected, isAlone bool, level float64) (hasChanged bool) {
	if o.isAlone = isAlone; isConnected {
		o.failedAt = 0
	}
	isFailing := o.HasRecentFailure(now) && now-o.changedAt >= reportInterval
	if (o.IsSuspected() && isConnected) || (!o.IsSuspected() && isFailing) {
		return o.Merge(now, OutageReport{Sequence: o.report.Sequence + 1})
	}
	switch age := now - o.changedAt; {
	case !o.IsSuspected():
		o.report.IsMeshWide = o.report.IsMeshWide && level < fullLevel && age < exemptionTimeout
	case age >= outageDelay && level >= fullLevel:
		o.report.IsMeshWide = true
	case age >= outageDelay+spreadTime && o.isMajority(level):
		// Before a loss has been averaged, some routers of a minority estimate a majority.
		o.report.IsMeshWide = true
	}
	return false
}
