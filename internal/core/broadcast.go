package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// listRecipients returns the peers that get a member's messages besides the router closest to the feed.
func (p *Peer) listRecipients(f *feedState) (replicas, members []address) {
	e := f.election
	for _, holder := range e.holders[min(1, len(e.holders)):] {
		replicas = append(replicas, address{Peer: holder, Gateway: holder})
	}
	for _, m := range e.shortlist.ListMembers() {
		if m.Peer != p.env.ID && !slices.Contains(e.holders[min(1, len(e.holders)):], m.Peer) {
			members = append(members, m.Address)
		}
	}
	return replicas, members
}

// broadcast sends a message to the three holders and the other members, each on its own route.
func (p *Peer) broadcast(f *feedState, kind wire.MessageType, body, announcement []byte) {
	if f.membership.isAlone {
		return
	}
	f.membership.renewAt, f.membership.gateway = p.env.Now+p.env.AddJitter(election.RenewalInterval*3/4), p.getMemberAddress(f).Gateway
	forHolder, forMember := p.buildEnvelope(f, envelope{isForHolder: true}, body), p.buildEnvelope(f, envelope{}, body)
	replicas, members := p.listRecipients(f)
	p.network.SendToRoot(f.AsFeed(), kind, forHolder, announcement)
	for _, replica := range replicas {
		p.network.SendToPeer(replica, kind, f.ID, forHolder, announcement)
	}
	for _, member := range members {
		p.network.SendToPeer(member, kind, f.ID, forMember, announcement)
	}
}

// envelope precedes the body of a claim or a result.
type envelope struct {
	isForHolder bool
	// isRelayed marks the copy that a holder passed on, with its own holderView.
	isRelayed bool
	holderView
	descriptor []byte
}

// buildEnvelope returns the payload of an election message: header and what its recipient needs, followed by body.
func (p *Peer) buildEnvelope(f *feedState, header envelope, body []byte) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 160+len(body))}
	w.PutFlags(header.isForHolder, header.isRelayed)
	if header.isForHolder {
		feed.PutDescriptor(&w, f.Descriptor)
	}
	if header.isForHolder || header.isRelayed {
		view := *p.getHolderView(f)
		if header.isForHolder && !header.isRelayed {
			view.tops = nil
		}
		view.encode(&w)
	}
	return append(w.Bytes, body...)
}

// openEnvelope returns the feed of a claim or a result, or nil if this peer has no part in its election.
func (p *Peer) openEnvelope(m *network.Routed, r *wire.Reader) (*feedState, envelope) {
	var header envelope
	if r.GetFlags(&header.isForHolder, &header.isRelayed); header.isForHolder {
		header.descriptor = r.GetBytes()
	}
	if header.isForHolder || header.isRelayed {
		header.holderView = decodeHolderView(r)
	}
	if r.HasFailed {
		return nil, header
	}
	f := feedOf(p.feeds.GetPublic(m.Feed))
	if header.isForHolder = header.isForHolder && p.network.Role == network.RoleRouter; header.isForHolder {
		f = feedOf(p.feeds.Open(m.Feed, header.descriptor, false))
	}
	if f == nil || p.feeds.IsFetchedLocally(f.AsFeed()) || (!header.isForHolder && f.membership == nil && (f.election == nil || !f.election.isHolder)) {
		return nil, header
	}
	e := p.openElection(f)
	if e.isHolder = e.isHolder || header.isForHolder; header.isForHolder && m.Mode == network.RouteToKey && f.Root == nil {
		p.delivery.ReviewFeed(f.AsDelivery())
	}
	if header.isRelayed {
		p.setHolderView(f, header.holderView)
	} else if header.isForHolder && f.membership == nil {
		e.watcherCount = header.watcherCount
	}
	return f, header
}

// getHolderView returns the holders and the watcher count, which the router closest to the feed knows first-hand.
func (p *Peer) getHolderView(f *feedState) *holderView {
	e := f.election
	if f.Root != nil {
		p.setHolderView(f, holderView{append([]PeerID{p.env.ID}, p.listOtherHolders(f)...), f.SumWeights(), f.ListTops(), e.unansweredCallCount})
	}
	return &e.holderView
}

// listOtherHolders returns the root's replicas or, if all its neighbors share its device, the closest one.
func (p *Peer) listOtherHolders(f *feedState) (peers []PeerID) {
	for _, r := range f.Root.Replicas {
		if r.Link != nil {
			peers = append(peers, r.Link.Peer)
		}
	}
	if closest := p.network.Table.ListClosest(uint64(f.ID), 1); len(peers) == 0 && len(closest) > 0 {
		peers = append(peers, closest[0].Peer)
	}
	return peers
}

// relayToMembers passes a member's message on to the others that isRecipient selects, as a second route.
func (p *Peer) relayToMembers(f *feedState, m *network.Routed, body []byte, isRecipient func(PeerID) bool) {
	payload := p.buildEnvelope(f, envelope{isRelayed: true}, body)
	for _, member := range f.election.shortlist.ListMembers() {
		if member.Peer != p.env.ID && member.Peer != m.Origin.Peer && isRecipient(member.Peer) {
			p.relay(m, member.Address, payload)
		}
	}
}

// relayToHolders passes a member's message on to the other holders, except those in reached.
func (p *Peer) relayToHolders(f *feedState, m *network.Routed, body []byte, reached []PeerID) {
	for _, holder := range p.listOtherHolders(f) {
		if !slices.Contains(reached, holder) {
			p.relay(m, address{Peer: holder, Gateway: holder}, p.buildEnvelope(f, envelope{isForHolder: true, isRelayed: true}, body))
		}
	}
}

// relay sends a copy of m with payload to another peer, and keeps its origin.
func (p *Peer) relay(m *network.Routed, to address, payload []byte) {
	relayed := *m
	relayed.Payload, relayed.IsScattered, relayed.Excluded = payload, false, 0
	p.network.ForwardRouted(relayed.AddressTo(to))
}
