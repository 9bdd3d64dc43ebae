package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// deferWhileInDeficit tells the others if only this member's own ledger keeps group from a request that is due.
// They would otherwise count it as available, and call for no volunteer.
func (p *Protocol) deferWhileInDeficit(group *Feed) {
	own, e := group.Membership, group.Election
	if own.isFetchingLocally || own.deferredUntil > p.Now || p.Now < e.GetDueTime() || group.lacksTable() {
		return
	}
	allowedAt := p.admitByOwnLedger(group).At
	if allowedAt < p.Now+driver.FreshnessBound || p.admit(group).At <= p.Now {
		return
	}
	if max(p.admitBySharedLedger(group).At, p.getTableDueTime(group, p.getElectionShare(group))) <= p.Now+batch.TimeTolerance {
		own.deferredUntil = allowedAt
		e.Shortlist.Defer(p.ID, allowedAt, p.Now)
		p.broadcastClaim(group, claim{kind: claimDefer, duration: allowedAt - p.Now})
	}
}
