package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A dial also fails during a split, so a relayed link does not show that its ends cannot connect. All relayed links through one
// neighbor share that connection's congestion window, and a router with several cannot replicate what it holds.
// So the end with the lower id dials again. The new connection takes over the relayed link with all its state, and a failure changes nothing.

// The interval after an answered dial is the age of the relayed link, within these bounds. After an unanswered one it is the lower bound.
const (
	minDirectDialInterval = 5 * time.Second
	MaxDirectDialInterval = 5 * time.Minute
)

// dialRelayedRouters starts the dials that are due.
func (p *Protocol) dialRelayedRouters() {
	for _, l := range slices.Clone(p.Links.All) {
		isDue := l.Via != nil && p.ID < l.Peer && p.Now >= max(l.directDialAt, l.ReadyAt+minDirectDialInterval)
		if !isDue || !l.IsUsable() || l.DeclaredRole != RoleRouter || p.HasDirectDial(l) || !p.HasLinkCapacity(reserveSlot) || !p.TakeDialTokens(transport.UrgencyHigh) {
			continue
		}
		l.directDialAt = p.Now + minDirectDialInterval
		offer := p.NewRouted(wire.MsgOffer, 0, nil)
		offer.Mode, offer.Path = RouteAlongPath, []wire.PeerID{p.ID, l.Via.Peer, l.Peer}
		p.Dial(0, offer, OfferTerms{Purpose: PurposeDirect, Reserve: reserveSlot}).Setup.relayedLink = l
	}
}

// HasDirectDial reports whether a connection is being opened to replace the link relayed.
func (p *Protocol) HasDirectDial(relayed *Link) bool {
	return slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.Setup != nil && l.Setup.relayedLink == relayed })
}

// handleDirectOffer answers an offer with PurposeDirect.
func (p *Protocol) handleDirectOffer(m *Routed, terms OfferTerms, description []byte) {
	relayed := p.Links.GetByPeer(m.Origin.Peer)
	if relayed == nil || relayed.Via == nil || relayed.State != LinkReady || p.HasDirectDial(relayed) {
		return
	}
	answer := p.newAnswer(m, terms)
	if !p.HasLinkCapacity(reserveSlot) {
		p.ForwardRouted(answer)
		return
	}
	l := p.AddLink(0, nil)
	l.Setup.signal, l.Setup.relayedLink = answer, relayed
	p.Host.AcceptOffer(l.ID, description)
}

// handleDirectAnswer continues dialed, whose offer had PurposeDirect. An empty description is a refusal.
func (p *Protocol) handleDirectAnswer(dialed *Link, peer wire.PeerID, description []byte) {
	relayed := dialed.Setup.relayedLink
	if peer != relayed.Peer {
		return
	}
	relayed.directDialAt = p.Now + min(p.Now-relayed.ReadyAt, MaxDirectDialInterval)
	if len(description) == 0 {
		p.CloseLink(dialed)
		return
	}
	p.acceptAnswer(dialed, description)
}

// adoptConnection moves the open connection of dialed to its relayed link, and removes dialed.
func (p *Protocol) adoptConnection(dialed *Link) {
	relayed := dialed.Setup.relayedLink
	if relayed.State != LinkReady {
		p.CloseLink(dialed)
		return
	}
	p.RemoveLink(dialed)
	s := &p.Links
	relayed.ID, relayed.Via, s.IDs[slices.Index(s.All, relayed)] = dialed.ID, nil, dialed.ID
	s.DirectCount++
	relayed.RemoveEnvelope()
}
