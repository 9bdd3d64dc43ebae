package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// InspectRequests describes the next request for the watched feed f. Only a member's ledger is current, so any other peer uses what f's tree has.
func (p *Protocol) InspectRequests(f *Feed) driver.Inspection {
	inspection := driver.Inspection{NextRequestAt: f.Notice.DueAt, VersionRequestCount: f.Notice.Requests.Count()}
	var decision ledger.Decision
	var known ledger.Ledger
	if elected := p.findElectionFeed(f); elected != nil && elected.Membership != nil && elected.Election != nil {
		decision = p.admit(elected)
		inspection.IsFetcher, inspection.NextRequestAt = true, elected.Election.GetDueTime()
		if elected == f {
			known = f.Election.Ledger
		} else if item := elected.GetTable().Find(f.ID); item != nil {
			share := p.getElectionShare(elected)
			own := item.Admit(share)
			decision.Postpone(own.At, own.Reason)
			known, inspection.NextRequestAt = item.Ledger, item.PredictRequestTime(inspection.NextRequestAt, share, batch.GetSpacing(elected.Descriptor))
		}
		if !known.IsEmpty() {
			inspection.VersionRequestCount = known.CountRequests(p.Now)
		}
	} else if inspection.VersionRequestCount > 1 {
		known.FollowSet(f.getTreeRequests(), f.Notice.CheckedAt, p.Now)
		decision = known.Admit(ledger.Query{Now: p.Now, Contract: &f.Descriptor.Contract, Share: p.network.GetShare()})
	}
	if known.HasStopped(&f.Descriptor.Contract) {
		// The plan spreads the remaining requests of the version before the ledger has to refuse one.
		decision.Postpone(inspection.NextRequestAt, ledger.ReasonReserved)
	}
	// The tree has no balance, so its requests cannot show that the next one is allowed.
	if inspection.IsFetcher || decision.Reason != ledger.ReasonAllowed {
		inspection.LedgerReason, inspection.NextRequestAt = decision.Reason.String(), max(inspection.NextRequestAt, decision.At)
	}
	if inspection.NextRequestAt == wire.Never {
		inspection.NextRequestAt = 0
	}
	return inspection
}

// findElectionFeed is openElectionFeed for a caller that must add no feed.
func (p *Protocol) findElectionFeed(f *Feed) *Feed {
	switch {
	case !f.Descriptor.IsBatched():
		return f
	case f.LocalGroup != nil || f.Notice.Group.Level == 0:
		return f.LocalGroup
	}
	return FeedOf(p.feeds.Get(batch.DescribeGroup(f.Descriptor, f.ID, f.Notice.Group.Level).ComputeID(p.Options.Namespace)))
}
