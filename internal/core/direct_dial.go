package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A dial also fails during a split, so a relayed link does not show that its ends cannot connect. All relayed links through one
// neighbor share that connection's congestion window, and a router with several cannot replicate what it holds.
// So the end with the lower id dials again. The new connection takes over the relayed link with all its state, and a failure changes nothing.

const (
	// The interval after an answered dial is the age of the relayed link, within these bounds. After an unanswered one it is the lower bound.
	minDirectDialInterval = 5 * time.Second
	maxDirectDialInterval = 5 * time.Minute
)

// dialRelayedRouters starts the dials that are due.
func (p *Peer) dialRelayedRouters() {
	for _, l := range slices.Clone(p.links.all) {
		isDue := l.via != nil && p.env.ID < l.peer && p.env.Now >= max(l.directDialAt, l.readyAt+minDirectDialInterval)
		if !isDue || !l.isUsable() || l.declaredRole != roleRouter || p.hasDirectDial(l) || !p.hasLinkCapacity(reserveSlot) || !p.takeDialTokens(transport.UrgencyHigh) {
			continue
		}
		l.directDialAt = p.env.Now + minDirectDialInterval
		offer := p.newRouted(wire.MsgOffer, 0, nil)
		offer.mode, offer.path = routeAlongPath, []PeerID{p.env.ID, l.via.peer, l.peer}
		p.dial(0, offer, offerTerms{purpose: purposeDirect, reserve: reserveSlot}).setup.relayedLink = l
	}
}

// hasDirectDial reports whether a connection is being opened to replace the link relayed.
func (p *Peer) hasDirectDial(relayed *link) bool {
	return slices.ContainsFunc(p.links.all, func(l *link) bool { return l.setup != nil && l.setup.relayedLink == relayed })
}

// handleDirectOffer answers an offer with purposeDirect.
func (p *Peer) handleDirectOffer(m *routed, terms offerTerms, description []byte) {
	relayed := p.links.getByPeer(m.origin.Peer)
	if relayed == nil || relayed.via == nil || relayed.state != linkReady || p.hasDirectDial(relayed) {
		return
	}
	answer := p.newAnswer(m, terms)
	if !p.hasLinkCapacity(reserveSlot) {
		p.forwardRouted(answer)
		return
	}
	l := p.addLink(0, nil)
	l.setup.signal, l.setup.relayedLink = answer, relayed
	p.env.Host.AcceptOffer(l.id, description)
}

// handleDirectAnswer continues dialed, whose offer had purposeDirect. An empty description is a refusal.
func (p *Peer) handleDirectAnswer(dialed *link, peer PeerID, description []byte) {
	relayed := dialed.setup.relayedLink
	if peer != relayed.peer {
		return
	}
	relayed.directDialAt = p.env.Now + min(p.env.Now-relayed.readyAt, maxDirectDialInterval)
	if len(description) == 0 {
		p.closeLink(dialed)
		return
	}
	p.acceptAnswer(dialed, description)
}

// adoptConnection moves the open connection of dialed to its relayed link, and removes dialed.
func (p *Peer) adoptConnection(dialed *link) {
	relayed := dialed.setup.relayedLink
	if relayed.state != linkReady {
		p.closeLink(dialed)
		return
	}
	p.removeLink(dialed)
	s := &p.links
	relayed.id, relayed.via, s.ids[slices.Index(s.all, relayed)] = dialed.id, nil, dialed.id
	s.directCount++
	relayed.RemoveEnvelope()
}
