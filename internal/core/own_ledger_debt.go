package core

import "github.com/fetchmesh/fetchmesh/internal/core/batch"

// deferWhileInDebt tells the others if only this member's own ledger keeps group from a request that is due.
// They would otherwise count it as available, and call for no volunteer.
func (p *Peer) deferWhileInDebt(group *feed) {
	own, e, contract := group.membership, group.election, &group.descriptor.Contract
	if own.isAlone || own.deferredUntil > p.now || p.now < e.getDueTime() || group.lacksTable() {
		return
	}
	allowedAt := e.group.ownLedger.GetNextRequestTime(p.now, contract, 1)
	if allowedAt < p.now+FreshnessBound || p.getAllowedTime(group) <= p.now {
		return
	}
	if share := p.getElectionShare(group); max(e.ledger.GetNextRequestTime(p.now, contract, share), p.getTableDueTime(group, share)) <= p.now+batch.TimeTolerance {
		own.deferredUntil = allowedAt
		e.shortlist.Defer(p.id, allowedAt, p.now)
		p.broadcastClaim(group, claim{kind: claimDefer, duration: allowedAt - p.now})
	}
}
