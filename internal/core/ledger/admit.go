package ledger

import (
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// An optional request needs minOptionalShare, and minOptionalRemainingCount requests of its version.
	minOptionalShare          = 0.75
	minOptionalRemainingCount = 5
)

// Kind says which of the rules apply to a request.
type Kind uint8

const (
	// KindRequired is the next request of a feed or a group. All rules apply.
	KindRequired Kind = iota
	// KindOptional only lowers latency, as a second fetcher does. It is allowed at once or never.
	KindOptional
	// KindItem is one feed's part of a group's request or of a stream's connection. The balance is the group's, and so is
	// the spacing after a failure, until the version has few requests left.
	KindItem
	// KindProbe is KindItem for a request that is likely to fail, so that the spacing always applies.
	KindProbe
)

// Query describes a request that a peer wants to make.
type Query struct {
	Now      wire.Time
	Contract *record.Contract
	// Share is the part of the budget that the peer's component has.
	Share float64
	Kind  Kind
	// HasNoPlan means that the ledger is from storage or from the feed's tree, without the round that timed its requests.
	HasNoPlan bool
	// HasPriority means that the side of a split saves on its other feeds, so that one request per version is allowed at any balance.
	HasPriority bool
}

// Reason names the rule that decides the time of a request.
type Reason uint8

// The reasons, whose meanings are the documentation of their names in docs/protocol.md.
const (
	ReasonAllowed Reason = iota
	ReasonNoShare
	ReasonVersionLimit
	ReasonReserved
	ReasonUnanswered
	ReasonRestart
	ReasonExcess
	ReasonExtraRequests
	ReasonBalance
)

// String returns the name under which applications see r.
func (r Reason) String() string {
	return [...]string{"allowed", "no_share", "version_limit", "reserved", "unanswered", "restart", "excess", "extra_requests", "balance"}[r]
}

// Decision is the answer to a Query.
type Decision struct {
	// At is the first time from Query.Now on at which the request may be made, unless the ledger or the share changes. It can be wire.Never.
	At     wire.Time
	Reason Reason
}

// Postpone makes at and reason the decision if at is later.
func (d *Decision) Postpone(at wire.Time, reason Reason) {
	if at > d.At {
		*d = Decision{at, reason}
	}
}

// Admit decides when the request of q may be made. It changes no state.
func (l *Ledger) Admit(q Query) Decision {
	d := Decision{At: q.Now}
	switch {
	case ComputeVersionLimit(q.Share) < 1 || (q.Kind == KindOptional && q.Share < minOptionalShare):
		return Decision{wire.Never, ReasonNoShare}
	case l.IsEmpty():
		return d
	case q.Kind == KindOptional:
		if l.CountRemainingRequests(q.Now, q.Contract, q.Share) < minOptionalRemainingCount {
			return Decision{wire.Never, ReasonReserved}
		}
		if l.findRun().isProviderAtFault {
			return Decision{wire.Never, ReasonUnanswered}
		}
		return d
	}
	if l.applyVersionRules(&q, &d); q.Kind == KindRequired {
		d.Postpone(l.getExcessEnd(q.Contract), ReasonExcess)
		d.Postpone(l.getExtraRequestEnd(), ReasonExtraRequests)
		balanceEnd := l.getBalanceEnd(d.At, q.Contract, q.Share)
		if q.HasPriority {
			balanceEnd = min(balanceEnd, l.getCoveredTime(q.Contract, 1))
		}
		d.Postpone(balanceEnd, ReasonBalance)
	}
	return d
}

func (l *Ledger) applyVersionRules(q *Query, d *Decision) {
	share := q.Share
	if q.Contract.Timing == record.TimingSampled {
		// Each answer is an update, so the sides of a split have no version to divide.
		share = 1
	}
	d.Postpone(l.getLimitEnd(q.Now, q.Contract, share), ReasonVersionLimit)
	t := l.countCurrent(q.Now, q.Contract, share)
	if !l.isResumed && (q.Kind != KindItem || t.countRemaining(1) < hedgedCount) {
		d.Postpone(l.GetRetryTime(q.Contract), ReasonUnanswered)
	}
	if !l.isResumed || l.findRun().isProviderAtFault {
		// The end of an outage does not show that a version which had paused before it has been replaced.
		d.Postpone(l.GetReservedRequestTime(q.Now, q.Contract, share), ReasonReserved)
	}
	if q.HasNoPlan && l.sampleCount > 0 {
		d.Postpone(l.getRestartTime(q.Now, q.Contract), ReasonRestart)
	}
	if ComputeVersionLimit(share) == 2 && l.sampleCount > 0 {
		// Only a duplicate can then be that close to the request that found the version.
		d.Postpone(l.foundAt+getDuplicateDelay(q.Contract), ReasonReserved)
	}
	if limit := t.getLimit(share); (q.Kind == KindRequired || q.Contract.GetLongestInterval() == 0) && limit > 2 && t.countRemaining(share) <= (limit+1)/4 && l.sampleCount > 0 {
		// The last requests of a version wait until it is overdue, or early ones could stop the feed for 10 minutes.
		d.Postpone(l.GetReplacedTime(q.Contract), ReasonReserved)
	}
}

// IsNearLimit reports whether members that start together could exceed the limit of the current version, so that they must agree first.
func (l *Ledger) IsNearLimit(q Query) bool {
	t := l.countScarcest(q.Now, q.Contract, q.Share)
	// On a side of a split, a version's second request is exempt, because it is expected to find the next one.
	return t.countRemaining(1) <= 2 || (t.countRemaining(q.Share) <= 1 && t.count >= 2) || l.findRun().count >= hedgedCount || (q.HasNoPlan && t.count >= restartedCount)
}
