package core

import (
	"math/bits"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// An open dial names a region of the id space and not a peer. Its offer travels
// toward a key in the region, and the first router there that has room answers.
// That saves the round trip of a find, and no offer is spent on a refusal.

const (
	// minOpenDialRouters is the expected number of routers from which a region gets open
	// dials. A smaller one may be empty, and a find shows that without a connection.
	minOpenDialRouters = 12
	// maxOpenDials is the number of attempts after which a slot is searched by finds.
	maxOpenDials = 2
	// scatterHopCount hops spread the searches of one origin over many routers.
	scatterHopCount = 3
)

// countPopulousBits returns the longest prefix whose region is expected to hold minOpenDialRouters.
func (p *Peer) countPopulousBits() int {
	return bits.Len64(uint64(p.estimatePeerCount()/minOpenDialRouters)) - 1
}

// dialRegion offers a link to any router that shares prefixBits with key.
func (p *Peer) dialRegion(firstHop *link, key uint64, prefixBits int) {
	m := p.newOpenOffer()
	m.key = key
	p.dial(0, m, offerTerms{reserve: reserveSlot, prefixBits: prefixBits}).setup.firstHop = firstHop
}

// newOpenOffer returns an offer that names no recipient. Its answer returns along its path.
func (p *Peer) newOpenOffer() *routed {
	m := p.newRouted(wire.MsgOffer, 0, nil)
	m.origin.Gateway = p.env.ID
	return m
}

// acceptsNewLink reports whether this router volunteers for a link that any router of its region could supply.
func (p *Peer) acceptsNewLink(peer PeerID, hopCount uint8) bool {
	if p.role != roleRouter || p.table.isFull || !p.hasLinkCapacity(reserveFind) || p.links.getByPeer(peer) != nil {
		return false
	}
	// Newcomers of one neighbor all reach the same first routers, which pass on what their own slots cannot use.
	_, slotLinkCount := p.rateNeed(peer)
	return slotLinkCount < 2 || hopCount >= scatterHopCount
}

// routeOpenDial answers an open dial or passes it on.
func (p *Peer) routeOpenDial(m *routed) {
	r := &wire.Reader{Bytes: m.payload}
	terms := decodeOfferTerms(r)
	if r.HasFailed || len(m.path) == 0 {
		return
	}
	if terms.purpose == purposeAttachment {
		p.routeAttachment(m, terms)
		return
	}
	isInside := p.role == roleRouter && overlay.IsInRegion(p.env.ID, m.key, terms.prefixBits)
	if isInside && p.acceptsNewLink(m.origin.Peer, m.hopCount) {
		p.handleOffer(m, &wire.Reader{Bytes: m.payload})
		return
	}
	var candidates []*link
	for _, r := range p.table.ListRouters() {
		if overlay.IsInRegion(r.Peer, m.key, terms.prefixBits) && !r.IsAvoided && !r.Link.isFull && !slices.Contains(m.path, r.Peer) {
			candidates = append(candidates, r.Link)
		}
	}
	switch next, _ := p.selectRoute(m); {
	case len(candidates) > 0 && m.hopCount < maxHops/2:
		p.sendRoutedOver(candidates[p.env.DrawIndex(len(candidates))], m)
	case next != nil && !slices.Contains(m.path, next.peer):
		p.sendRoutedOver(next, m)
	case isInside && p.links.getByPeer(m.origin.Peer) == nil:
		p.handleOffer(m, &wire.Reader{Bytes: m.payload})
	default:
		p.forwardRouted(p.newAnswer(m, terms))
	}
}
