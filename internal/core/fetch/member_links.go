package fetch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	maxPinnedLinks = 36
	pinInterval    = 30 * time.Second
)

// prepareToFetch opens the provider connection and, within the link budget, direct links to the holders.
func (p *Protocol) prepareToFetch(f *Feed) {
	e := f.Election
	p.preconnect(f)
	holders := e.holders
	if (f.CountWatchers() < delivery.PopularWeight || len(e.firstHopRelays) > 0) && !f.IsParentStalled(p.Now) {
		holders = holders[:min(1, len(holders))]
	}
	for _, holder := range holders {
		p.pinLink(f, wire.Address{Peer: holder, Gateway: holder}, false)
	}
	p.linkToFirstHopRelays(f)
	p.linkToGroup(f)
}

// pinLink opens or keeps a link until after f's next request.
func (p *Protocol) pinLink(f *Feed, to wire.Address, mayBeLeaf bool) {
	l, limit := p.network.Links.GetByPeer(to.Peer), maxPinnedLinks
	if f.IsGroup() {
		limit = batch.GroupSize
	}
	if l == nil && to.Peer != p.ID && p.network.Role != network.RoleJoining && p.network.HasLinkCapacity(network.ReservePinned) && p.network.FindUnreachable(to.Peer) == nil && p.countPinnedLinks() < limit &&
		p.network.TakeDialTokens(transport.UrgencyIdle) {
		l = p.network.Dial(to.Peer, p.network.NewRouted(wire.MsgOffer, 0, nil).AddressTo(to), network.OfferTerms{Reserve: 1, Purpose: network.PurposeSlot * network.Purpose(driver.CompareBools(mayBeLeaf, false))})
	}
	if l != nil && (l.PinnedUntil > p.Now || l.Setup != nil || p.countPinnedLinks() < limit) {
		l.Pin(max(f.Election.GetDueTime(), p.Now) + pinInterval)
	}
}

func (p *Protocol) countPinnedLinks() (count int) {
	for _, l := range p.network.Links.All {
		if l.PinnedUntil > p.Now {
			count++
		}
	}
	return count
}
