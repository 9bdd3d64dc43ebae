package network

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
func (p *Protocol) countPopulousBits() int {
	return bits.Len64(uint64(p.estimatePeerCount()/minOpenDialRouters)) - 1
}

// DialRegion offers a link to any router that shares prefixBits with key.
func (p *Protocol) DialRegion(firstHop *Link, key uint64, prefixBits int) {
	m := p.newOpenOffer()
	m.Key = key
	p.Dial(0, m, OfferTerms{Reserve: reserveSlot, prefixBits: prefixBits}).Setup.firstHop = firstHop
}

// newOpenOffer returns an offer that names no recipient. Its answer returns along its path.
func (p *Protocol) newOpenOffer() *Routed {
	m := p.NewRouted(wire.MsgOffer, 0, nil)
	m.Origin.Gateway = p.ID
	return m
}

// acceptsNewLink reports whether this router volunteers for a link that any router of its region could supply.
func (p *Protocol) acceptsNewLink(peer wire.PeerID, hopCount uint8) bool {
	if p.Role != RoleRouter || p.Table.isFull || !p.HasLinkCapacity(reserveFind) || p.Links.GetByPeer(peer) != nil {
		return false
	}
	// Newcomers of one neighbor all reach the same first routers, which pass on what their own slots cannot use.
	_, slotLinkCount := p.rateNeed(peer)
	if p.IsUnfit() {
		hopCount /= 2
	}
	return (slotLinkCount < 2 && !p.IsUnfit()) || hopCount >= scatterHopCount
}

// routeOpenDial answers an open dial or passes it on.
func (p *Protocol) routeOpenDial(m *Routed) {
	r := &wire.Reader{Bytes: m.Payload}
	terms := decodeOfferTerms(r)
	if r.HasFailed || len(m.Path) == 0 {
		return
	}
	if terms.Purpose == PurposeAttachment {
		p.routeAttachment(m, terms)
		return
	}
	isInside := p.Role == RoleRouter && overlay.IsInRegion(p.ID, m.Key, terms.prefixBits)
	if isInside && p.acceptsNewLink(m.Origin.Peer, m.HopCount) {
		p.HandleOffer(m, &wire.Reader{Bytes: m.Payload})
		return
	}
	var candidates []*Link
	for _, r := range p.Table.ListRouters() {
		if overlay.IsInRegion(r.Peer, m.Key, terms.prefixBits) && !r.IsAvoided && !r.Link.isFull && !slices.Contains(m.Path, r.Peer) {
			candidates = append(candidates, r.Link)
		}
	}
	if fit := slices.DeleteFunc(slices.Clone(candidates), p.isNeighborUnfit); len(fit) > 0 {
		candidates = fit
	}
	switch next, _ := p.SelectRoute(m); {
	case len(candidates) > 0 && m.HopCount < MaxHops/2:
		p.SendRoutedOver(candidates[p.DrawIndex(len(candidates))], m)
	case next != nil && !slices.Contains(m.Path, next.Peer):
		p.SendRoutedOver(next, m)
	case isInside && p.Links.GetByPeer(m.Origin.Peer) == nil:
		p.HandleOffer(m, &wire.Reader{Bytes: m.Payload})
	default:
		p.ForwardRouted(p.newAnswer(m, terms))
	}
}
