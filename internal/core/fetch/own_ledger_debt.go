package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// deferWhileInDeficit tells the others if only this member's own ledger keeps group from a request that is due.
// They would otherwise count it as available, and call for no volunteer.
func (p *Protocol) deferWhileInDeficit(group *Feed) {
	own, e, contract := group.Membership, group.Election, &group.Descriptor.Contract
	if own.isFetchingLocally || own.deferredUntil > p.Now || p.Now < e.GetDueTime() || group.lacksTable() {
		return
	}
	allowedAt := e.Group.OwnLedger.GetNextRequestTime(p.Now, contract, 1)
	if allowedAt < p.Now+driver.FreshnessBound || p.getAllowedTime(group) <= p.Now {
		return
	}
	if share := p.getElectionShare(group); max(e.Ledger.GetNextRequestTime(p.Now, contract, share), p.getTableDueTime(group, share)) <= p.Now+batch.TimeTolerance {
		own.deferredUntil = allowedAt
		e.Shortlist.Defer(p.ID, allowedAt, p.Now)
		p.broadcastClaim(group, claim{kind: claimDefer, duration: allowedAt - p.Now})
	}
}
