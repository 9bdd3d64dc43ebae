package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// deferWhileInDebt tells the others if only this member's own ledger keeps group from a request that is due.
// They would otherwise count it as available, and call for no volunteer.
func (p *Peer) deferWhileInDebt(group *feedState) {
	own, e, contract := group.membership, group.election, &group.Descriptor.Contract
	if own.isAlone || own.deferredUntil > p.env.Now || p.env.Now < e.getDueTime() || group.lacksTable() {
		return
	}
	allowedAt := e.group.ownLedger.GetNextRequestTime(p.env.Now, contract, 1)
	if allowedAt < p.env.Now+driver.FreshnessBound || p.getAllowedTime(group) <= p.env.Now {
		return
	}
	if share := p.getElectionShare(group); max(e.ledger.GetNextRequestTime(p.env.Now, contract, share), p.getTableDueTime(group, share)) <= p.env.Now+batch.TimeTolerance {
		own.deferredUntil = allowedAt
		e.shortlist.Defer(p.env.ID, allowedAt, p.env.Now)
		p.broadcastClaim(group, claim{kind: claimDefer, duration: allowedAt - p.env.Now})
	}
}
