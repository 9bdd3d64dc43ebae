package fetch

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// listRecipients returns the peers that get a member's messages besides the router closest to the feed.
func (p *Protocol) listRecipients(f *Feed) (replicas, members []wire.Address) {
	e := f.Election
	for _, holder := range e.holders[min(1, len(e.holders)):] {
		replicas = append(replicas, wire.Address{Peer: holder, Gateway: holder})
	}
	for _, m := range e.Shortlist.ListMembers() {
		if m.Peer != p.ID && !slices.Contains(e.holders[min(1, len(e.holders)):], m.Peer) {
			members = append(members, m.Address)
		}
	}
	return replicas, members
}

// broadcast sends a message to the three holders and the other members, each on its own route.
func (p *Protocol) broadcast(f *Feed, kind wire.MessageType, body, announcement []byte) {
	p.sendOnOwnRoutes(f, kind, Envelope{}, body, announcement)
}

// recordBroadcast postpones the member's renewal, because all others are about to hear from it.
func (p *Protocol) recordBroadcast(f *Feed) {
	f.Membership.renewAt, f.Membership.gateway = p.Now+p.AddJitter(election.RenewalInterval*3/4), p.getMemberAddress(f).Gateway
}

func (p *Protocol) sendOnOwnRoutes(f *Feed, kind wire.MessageType, header Envelope, body, announcement []byte) {
	if f.Membership.isFetchingLocally {
		return
	}
	p.recordBroadcast(f)
	header.hasRelayFailed = p.Now < f.Election.relay.reportUntil
	header.needsCopies = p.lacksMemberLink(f)
	forMember := p.BuildEnvelope(f, header, body)
	header.IsForHolder, header.needsCopies = true, false
	forHolder := p.BuildEnvelope(f, header, body)
	replicas, members := p.listRecipients(f)
	p.network.SendToRoot(f.AsFeed(), kind, forHolder, announcement)
	for _, replica := range replicas {
		p.network.SendToPeer(replica, kind, f.ID, forHolder, announcement)
	}
	for _, member := range members {
		p.network.SendToPeer(member, kind, f.ID, forMember, announcement)
	}
}

// Envelope precedes the body of a claim or a result.
type Envelope struct {
	IsForHolder bool
	// IsRelayed marks the copy that a holder passed on, with its own HolderView.
	IsRelayed bool
	// needsCopies asks the root to pass the message on to all members and holders, or a member to pass it on over its links to the others.
	needsCopies bool
	// isTakeover means that a member ahead of the sender has been silent, and hasRelayFailed that the root has not copied the sender's message.
	isTakeover, hasRelayFailed bool
	HolderView
	descriptor []byte
}

// BuildEnvelope returns the payload of an election message: header and what its recipient needs, followed by body.
func (p *Protocol) BuildEnvelope(f *Feed, header Envelope, body []byte) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 160+len(body))}
	w.PutFlags(header.IsForHolder, header.IsRelayed, header.needsCopies, header.isTakeover, header.hasRelayFailed)
	if header.IsForHolder {
		feed.PutDescriptor(&w, f.Descriptor)
	}
	if header.IsForHolder || header.IsRelayed {
		view := *p.getHolderView(f)
		if header.IsForHolder && !header.IsRelayed {
			view.firstHopRelays = nil
		}
		view.Encode(&w)
	}
	return append(w.Bytes, body...)
}

// openEnvelope returns the feed of a claim or a result, or nil if this peer has no part in its election.
func (p *Protocol) openEnvelope(m *network.Routed, r *wire.Reader) (*Feed, Envelope) {
	var header Envelope
	if r.GetFlags(&header.IsForHolder, &header.IsRelayed, &header.needsCopies, &header.isTakeover, &header.hasRelayFailed); header.IsForHolder {
		header.descriptor = r.GetBytes()
	}
	if header.IsForHolder || header.IsRelayed {
		header.HolderView = decodeHolderView(r)
	}
	if r.HasFailed {
		return nil, header
	}
	f := FeedOf(p.feeds.GetPublic(m.Feed))
	if header.IsForHolder = header.IsForHolder && p.network.Role == network.RoleRouter; header.IsForHolder {
		f = FeedOf(p.feeds.Open(m.Feed, header.descriptor, false))
	}
	if f == nil || p.feeds.IsFetchedLocally(f.AsFeed()) || (!header.IsForHolder && f.Membership == nil && (f.Election == nil || !f.Election.IsHolder)) {
		return nil, header
	}
	e := p.OpenElection(f)
	if e.IsHolder = e.IsHolder || header.IsForHolder; header.IsForHolder && m.Mode == network.RouteToKey && f.Root == nil {
		p.delivery.ReconcileFeed(f.AsDelivery())
	}
	if m.Origin.Peer != p.ID {
		p.recordRelayFailure(f, m.Origin.Peer, &header)
		p.relayOverMemberLinks(f, m, header, r.Bytes)
	}
	if header.IsRelayed {
		p.setHolderView(f, header.HolderView)
	} else if header.IsForHolder && f.Membership == nil {
		e.watcherCount = e.watcherPeak.smoothCount(header.watcherCount, p.Now)
	}
	return f, header
}

// getHolderView returns the holders and the watcher count, which the router closest to the feed knows first-hand.
func (p *Protocol) getHolderView(f *Feed) *HolderView {
	e := f.Election
	if f.Root != nil {
		p.setHolderView(f, HolderView{append([]wire.PeerID{p.ID}, p.listOtherHolders(f)...), f.SumWeights(), f.ListFirstHopRelays(), e.UnansweredCallCount})
	}
	return &e.HolderView
}

// listOtherHolders returns the root's replicas or, if all its neighbors share its device, the closest one.
func (p *Protocol) listOtherHolders(f *Feed) (peers []wire.PeerID) {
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
func (p *Protocol) relayToMembers(f *Feed, m *network.Routed, body []byte, isRecipient func(wire.PeerID) bool) {
	payload := p.BuildEnvelope(f, Envelope{IsRelayed: true}, body)
	for _, member := range f.Election.Shortlist.ListMembers() {
		if member.Peer != p.ID && member.Peer != m.Origin.Peer && isRecipient(member.Peer) {
			p.Relay(m, member.Address, payload)
		}
	}
}

// relayToHolders passes a member's message on to the other holders, except those in reached.
func (p *Protocol) relayToHolders(f *Feed, m *network.Routed, body []byte, reached []wire.PeerID) {
	for _, holder := range p.listOtherHolders(f) {
		if !slices.Contains(reached, holder) {
			p.Relay(m, wire.Address{Peer: holder, Gateway: holder}, p.BuildEnvelope(f, Envelope{IsForHolder: true, IsRelayed: true}, body))
		}
	}
}

// Relay sends a copy of m with payload to another peer, and keeps its origin.
func (p *Protocol) Relay(m *network.Routed, to wire.Address, payload []byte) {
	relayed := *m
	relayed.Payload, relayed.IsScattered, relayed.Excluded = payload, false, 0
	p.network.ForwardRouted(relayed.AddressTo(to))
}
