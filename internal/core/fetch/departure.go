package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Only the peers that have a link to a member notice its crash before its turn: usually the root, and some other members. The next
// fetcher drops a suspected member and tells it so, so one that is alive registers again. Each other peer follows only if it has the same suspicion.

// reportSuspectedMember tells the members and the replicas that the root's link to member has failed.
func (p *Protocol) reportSuspectedMember(f *Feed, member wire.PeerID) {
	if f.Root == nil {
		return
	}
	w := wire.Writer{Bytes: claim{kind: claimSuspect}.encode()}
	w.PutUint64(uint64(member))
	payload := p.BuildEnvelope(f, Envelope{}, w.Bytes)
	replicas, members := p.listRecipients(f)
	for _, recipient := range append(members, replicas...) {
		p.network.SendToPeer(recipient, wire.MsgClaim, f.ID, payload, nil)
	}
}

// removeSuspectedMembers follows a result with the members in listed, which is nil for this peer's own.
func (p *Protocol) removeSuspectedMembers(f *Feed, listed []election.Member) {
	list := &f.Election.Shortlist
	for _, m := range list.ListMembers() {
		if l := p.network.Links.GetByPeer(m.Peer); l != nil && l.State == network.LinkReady && !l.IsUsable() {
			list.Suspect(m.Peer)
		}
	}
	list.RemoveSuspected(listed, p.ID, p.Now)
}

// isRoundOverdue reports whether the result of round's request would have arrived by now at a peer that gets the members' messages.
func (p *Protocol) isRoundOverdue(round *Round) bool {
	return p.Now > round.GetDueTime()+maxTransitSteps*p.getStep()
}

// removeOutdatedMembers precedes a later round with the members in listed. A router that has not been a holder
// for some rounds has missed resignations too, and each such name would keep a place and cost the others a step.
func (p *Protocol) removeOutdatedMembers(f *Feed, listed []election.Member) {
	if e := f.Election; !f.IsConfirmedMember() && e.HasRound() && p.isRoundOverdue(&e.Round) {
		e.Shortlist.RemoveOutdated(listed, p.Now-maxTransitSteps*p.getStep())
	}
}
