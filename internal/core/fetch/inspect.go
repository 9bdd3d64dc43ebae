package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// InspectRequests describes the next request for the watched feed f: by the ledger if this peer has it, and otherwise by f's tree.
func (p *Protocol) InspectRequests(f *Feed) driver.Inspection {
	inspection := driver.Inspection{NextRequestAt: f.Notice.DueAt, VersionRequestCount: f.Notice.Requests.Count()}
	elected := p.findElectionFeed(f)
	if elected == nil || elected.Election == nil {
		return inspection
	}
	decision := p.admit(elected)
	inspection.IsFetcher, inspection.LedgerReason = elected.Membership != nil, decision.Reason.String()
	if inspection.IsFetcher {
		// A holder's round can be an earlier one than its tree's.
		inspection.NextRequestAt = elected.Election.GetDueTime()
	}
	if inspection.NextRequestAt = max(inspection.NextRequestAt, decision.At); inspection.NextRequestAt == wire.Never {
		inspection.NextRequestAt = 0
	}
	if elected == f {
		inspection.VersionRequestCount = f.Election.Ledger.CountRequests(p.Now)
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
