package fetch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Following a feed takes two requests per version, because the second can return it again. A side with under a quarter of the share has one.
// If all sides are that small, the budget of each feed goes to those that have one of its anchors, which are known to all from before the split.

// anchorCount members of a feed each take two requests per version into a split.
const anchorCount = ledger.MaxRequestsPerVersion / 2

// anchorDelay exceeds the time in which a member notices a split, during which its list can already have shrunk.
const anchorDelay = 6 * time.Second

// anchorProbeTime is the time over which the anchors of a side spread their requests while the provider fails.
const anchorProbeTime = 5 * time.Minute

// anchor says whether a member may follow its feed on a side with under a quarter of the share.
type anchor struct {
	isSet bool
	// eligibleAt is since when it has had one of the lowest ids on a shortlist with the whole share, or zero.
	eligibleAt wire.Time
}

// isActiveAnchor reports whether this member pays for f from a budget of its own. It then needs no holder to list it, which the new root of a side does not at first.
func (p *Protocol) isActiveAnchor(f *Feed) bool {
	return f.Membership != nil && f.Membership.anchor.isSet && p.isAnchoredSide()
}

// isAnchoredSide reports whether only anchors pay in this peer's component.
func (p *Protocol) isAnchoredSide() bool {
	return p.network.AreAllSidesSmall() && p.network.GetShare() < share.SmallShare
}

// mayAnchorFollow reports whether the second request of a version is likely to find the next one. If it does not on any of four sides,
// the version has had its 8, and the feed stays stale long after the split.
func (p *Protocol) mayAnchorFollow(f *Feed) bool {
	e, contract := f.Election, &f.Descriptor.Contract
	if contract.Timing == record.TimingNone && (contract.GetLongestInterval() == 0 || p.Now < e.Ledger.GetReplacedTime(contract)) {
		return false
	}
	return !p.getThresholds(f).IsFailing || p.Now > e.GetDueTime()+time.Duration(priority.DrawFraction(f.ID, 0)*float64(anchorProbeTime))
}

func (p *Protocol) updateAnchor(f *Feed) {
	own, lowerCount := &f.Membership.anchor, 0
	if p.network.GetShare() < 1 {
		own.eligibleAt = 0
		return
	}
	for _, m := range f.Election.Shortlist.ListMembers() {
		if m.Peer < p.ID {
			lowerCount++
		}
	}
	switch {
	case lowerCount >= anchorCount:
		*own = anchor{}
	case own.eligibleAt == 0:
		own.eligibleAt = p.Now
	case p.Now-own.eligibleAt >= anchorDelay:
		own.isSet = true
	}
}

// adjustSmallShare returns the share with which a member pays for f on a side with share.
func (p *Protocol) adjustSmallShare(f *Feed, share float64) float64 {
	switch {
	case share < 1 && !f.IsGroup() && f.Election != nil && p.network.IsPresumedWhole() && f.Election.Ledger.CountRequests(p.Now) < ledger.ComputeVersionLimit(share):
		// The measured share allows this request too, so the version keeps its limit if the mesh has split after all.
		return 1
	case ledger.ComputeVersionLimit(share) > 1 || f.IsGroup() || f.Record == nil:
		return share
	case p.isActiveAnchor(f) && p.mayAnchorFollow(f):
		return 1.0 / anchorCount
	}
	// Its one request would not make the feed live, and could be one too many beside those of the anchors.
	return 0
}
