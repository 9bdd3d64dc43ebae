package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The root has a link to each member and each replica, and a route between two of those has about four hops. So the member
// whose turn it is sends its messages to the root, which copies them to the others. One copy of each claim also takes its own
// route to the next member, so that no single lost packet or peer hides a request.
//
// Invariant: a root that copies nothing costs one request per directRouteInterval. A member that takes over from a silent one
// uses its own routes. If the silent one had sent its messages, it hears of that, and makes all members do the same. So does a
// member that gets a version without its result.

const (
	directRouteInterval = 2 * time.Minute
	// takeoverSteps is the time after a member's message within which the last of the others takes over if it is lost.
	takeoverSteps = election.ShortlistSize + 2
)

// relayState is a member's choice between the root's copies and its own routes.
type relayState struct {
	// isTurnRelayed means that the member's last claim of a turn went through the root, at relayedAt.
	isTurnRelayed bool
	relayedAt     wire.Time
	// directUntil ends the use of own routes. Until reportUntil, the member's messages ask the others to use theirs.
	directUntil, reportUntil wire.Time
}

// mayRelyOnRoot reports whether the root is likely to get a message for f, and to copy it.
func (p *Protocol) mayRelyOnRoot(f *Feed) bool {
	e, next := f.Election, p.network.SelectNextHop(uint64(f.ID), 0)
	// The root itself would make the copies only after its request has left. The members of a group have links to each other.
	// A failure sends no version down the tree, which would show that its result was lost.
	return !f.IsGroup() && e.Failure == driver.StatusLive && !f.Membership.isFetchingLocally && p.Now >= e.relay.directUntil && len(e.holders) > 1 && next != nil && !next.IsAvoided(p.Now)
}

// GetAnnouncementLink returns the one link over which this member expects the others' messages, or nil.
func (p *Protocol) GetAnnouncementLink(f *Feed) *network.Link {
	if p.getAttemptStep(f) < p.getStep() {
		return nil
	}
	if e := f.Election; len(e.holders) > 0 && p.Now >= e.relay.directUntil && !f.IsGroup() {
		if l := p.network.Links.GetByPeer(e.holders[0]); l != nil && l.State == network.LinkReady {
			return l
		}
	}
	return p.network.Links.GetByPeer(f.Membership.gateway)
}

// isTakeover reports whether this member's turn follows another's silence.
func (p *Protocol) isTakeover(f *Feed) bool {
	list := &f.Election.Shortlist
	return !list.IsAmongFirst(p.ID, f.countFetchers()) || list.HasAbsentMember()
}

// broadcastTurn sends a claim with which this member takes its turn. isTakeover means that a member ahead has been silent.
func (p *Protocol) broadcastTurn(f *Feed, body []byte, isTakeover bool) {
	e := f.Election
	if e.relay.isTurnRelayed = !isTakeover && e.Shortlist.IsRanked(p.ID) && p.mayRelyOnRoot(f); !e.relay.isTurnRelayed {
		p.sendOnOwnRoutes(f, wire.MsgClaim, Envelope{isTakeover: isTakeover}, body, nil)
		return
	}
	p.sendThroughRoot(f, wire.MsgClaim, body, nil)
}

// broadcastResult sends a result the way of its request's announcement. The root copies a result only once it has the content,
// so the members would not wait for content of several packets.
func (p *Protocol) broadcastResult(f *Feed, sent *Result, body, announcement []byte) {
	if f.Election.relay.isTurnRelayed && sent.contentBytes <= network.MaxBodyBytes && !sent.isOvertaken && !sent.hasFailed() && p.mayRelyOnRoot(f) {
		p.sendThroughRoot(f, wire.MsgResult, body, announcement)
	} else {
		p.broadcast(f, wire.MsgResult, body, announcement)
	}
}

// sendThroughRoot also sends a copy to each member that it has a link to for that purpose and, of a claim, to the next member.
func (p *Protocol) sendThroughRoot(f *Feed, kind wire.MessageType, body, announcement []byte) {
	f.Election.relay.relayedAt = p.Now
	p.recordBroadcast(f)
	m := p.network.NewFeedMessage(kind, f.AsFeed(), p.BuildEnvelope(f, Envelope{IsForHolder: true, needsCopies: true}, body))
	// One lost packet would keep an open request out of most ledgers if its fetcher crashed.
	m.Record, m.IsSentTwice = announcement, f.Membership.Request != nil && kind == wire.MsgClaim
	p.network.ForwardRouted(m)
	for index, member := range slices.DeleteFunc(slices.Clone(f.Election.Shortlist.ListMembers()), func(other election.Member) bool { return other.Peer == p.ID }) {
		if (index == 0 && kind == wire.MsgClaim) || (f.needsMemberLinks() && p.isLinkedDirectly(member.Peer)) {
			p.network.SendToPeer(member.Address, kind, f.ID, p.BuildEnvelope(f, Envelope{needsCopies: p.lacksMemberLink(f)}, body), announcement)
		}
	}
}

// recordRelayFailure takes in what another member's message shows of the root's copies.
func (p *Protocol) recordRelayFailure(f *Feed, sender wire.PeerID, header *Envelope) {
	e := f.Election
	if header.hasRelayFailed {
		e.relay.directUntil = p.Now + directRouteInterval
	}
	if !header.isTakeover || !f.IsConfirmedMember() || e.relay.relayedAt == 0 || p.Now-e.relay.relayedAt >= takeoverSteps*p.getStep() {
		return
	}
	// A later takeover is from the first member of the next round.
	isOwnTurn := f.Membership.Request != nil || e.readyUntil >= e.GetDueTime() || p.Now < e.GetDueTime()-election.ReadinessLead
	if isOwnTurn && (!f.needsMemberLinks() || !p.isLinkedDirectly(sender)) {
		p.reportRelayFailure(f)
	}
}

// reportRelayFailure makes all members use their own routes.
func (p *Protocol) reportRelayFailure(f *Feed) {
	if relay := &f.Election.relay; f.IsConfirmedMember() && p.Now >= relay.directUntil {
		relay.directUntil, relay.reportUntil = p.Now+directRouteInterval, p.Now+driver.FreshnessBound
		f.Membership.renewAt, f.Membership.actAt = p.Now, p.Now
	}
}

// checkRelayedResult reports a result that the root has not copied to this member, although the tree has delivered its version.
func (p *Protocol) checkRelayedResult(f *Feed) {
	if f.Record.Compare(f.Election.Record) > 0 && p.Now >= f.AcceptedAt+p.getStep()/2 && f.AcceptedAt > f.Membership.confirmedAt+2*p.getStep() && f.Election.Pending == nil {
		p.reportRelayFailure(f)
	}
}

// listReachedReplicas returns the replicas to which the sender of header has sent copies itself.
func (header *Envelope) listReachedReplicas() []wire.PeerID {
	if header.needsCopies {
		return nil
	}
	return header.holders[min(1, len(header.holders)):]
}

// relayClaim passes a claim that has reached f's root on to the holders and members that may lack it. hasMoved means that its sender has a new address.
func (p *Protocol) relayClaim(f *Feed, m *network.Routed, header *Envelope, c *claim, body []byte, hasMoved bool) {
	if c.kind == claimRegister {
		for _, peer := range p.listWitnesses(f) {
			p.Relay(m, wire.Address{Peer: peer, Gateway: peer}, p.BuildEnvelope(f, Envelope{IsForHolder: true, IsRelayed: true}, body))
		}
		return
	}
	if c.kind <= claimUncounted {
		p.relayToHolders(f, m, body, nil)
		return
	}
	e := f.Election
	// The sender may not know the newest members, or their gateways if its own has failed.
	isListDifferent := c.kind == claimRequest && c.listDigest != e.Shortlist.ComputeDigest()
	// A tab that closes sends its resignation only once, and a leaf's own route to another leaf is twice as long as this one.
	isUrgent := c.kind >= claimDefer || (c.kind == claimRequest && m.Origin.Gateway != m.Origin.Peer)
	p.relayToMembers(f, m, body, func(peer wire.PeerID) bool {
		return header.needsCopies || isListDifferent || hasMoved || !e.Shortlist.IsRanked(peer) || (isUrgent && p.network.Links.GetUsable(peer) != nil)
	})
	p.relayToHolders(f, m, body, header.listReachedReplicas())
}

// listWitnesses returns the routers that must list a volunteer beside the root: the other holders, but for members that
// withhold their results, which would refuse their own replacement. If all do, it is the next closest router.
func (p *Protocol) listWitnesses(f *Feed) []wire.PeerID {
	list, holders := &f.Election.Shortlist, p.listOtherHolders(f)
	witnesses := slices.DeleteFunc(slices.Clone(holders), list.IsWithholder)
	if len(witnesses) > 0 {
		return witnesses
	}
	for _, r := range p.network.Table.ListClosest(uint64(f.ID), election.ShortlistSize+1) {
		if !list.IsWithholder(r.Peer) {
			return []wire.PeerID{r.Peer}
		}
	}
	return holders
}

// relayResult passes a result that has reached f's root on to the holders and members that may lack it. listed are its fetcher's members.
func (p *Protocol) relayResult(f *Feed, m *network.Routed, header *Envelope, listed []election.Member, body []byte) {
	p.relayToHolders(f, m, body, header.listReachedReplicas())
	p.relayToMembers(f, m, body, func(peer wire.PeerID) bool {
		return header.needsCopies || p.network.Links.GetUsable(peer) != nil || !isListed(listed, peer)
	})
	for _, member := range listed {
		if header.needsCopies && member.Peer != p.ID && member.Peer != m.Origin.Peer && !f.Election.Shortlist.Contains(member.Peer) {
			p.Relay(m, member.Address, p.BuildEnvelope(f, Envelope{IsRelayed: true}, body))
		}
	}
}
