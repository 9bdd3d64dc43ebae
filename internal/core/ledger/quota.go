package ledger

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Quota is what a ledger leaves to a plan.
type Quota struct {
	// Limit is the number of requests per version, of which RemainingCount are left until RenewedAt.
	Limit, RemainingCount int
	RenewedAt             wire.Time
	// Surplus is the number of requests that the balance pays for.
	Surplus float64
	// Excess is the number of requests that recent versions have cost beyond their credit.
	Excess float64
	// HasRetry means that a request which comes too early can be repeated at once.
	HasRetry bool
	// HasWithheldResult means that some fetcher has requested the current version, and has sent no valid result.
	HasWithheldResult bool
	// IsNewFeed means that at most newFeedVersionCount versions have been found.
	IsNewFeed bool
}

// GetQuota returns what a side with share has left at now.
func (l *Ledger) GetQuota(now wire.Time, contract *record.Contract, share float64) Quota {
	t := l.countScarcest(now, contract, share)
	q := Quota{
		Limit: max(t.getLimit(share), 1), RenewedAt: now + requestLifetime, Excess: l.window.excess.amount.countRequests(), IsNewFeed: l.sampleCount <= newFeedVersionCount,
		Surplus:  float64(l.getBalance(now)+l.getReserve()) / float64(computeCost(share)),
		HasRetry: share >= 1 && l.getBalance(now)+l.getAllowance(now, contract, share) >= 2*requestCost,
	}
	q.HasWithheldResult = l.version != 0 && slices.ContainsFunc(l.listRequests(), func(r request) bool { return r.state == stateExempt && r.at > l.foundAt })
	if q.RemainingCount = q.Limit - t.count; t.count > 0 {
		q.RenewedAt = t.firstAt + requestLifetime
	}
	return q
}
