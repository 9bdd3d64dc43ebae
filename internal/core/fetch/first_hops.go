package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// formerFirstHopRelayTimeout lets the first-hop relays move to a new root before the members forget them.
	formerFirstHopRelayTimeout = 15 * time.Second
)

// firstHopRelay is a member's knowledge of one first-hop relay.
type firstHopRelay struct {
	wire.Address
	listedAt wire.Time
}

// setHolderView takes in the root's view, and keeps the first-hop relays that it no longer lists for a while.
func (p *Protocol) setHolderView(f *Feed, view HolderView) {
	e := f.Election
	e.HolderView = view
	if f.Membership == nil || len(view.holders) == 0 {
		return
	}
	e.knownFirstHopRelays = slices.DeleteFunc(e.knownFirstHopRelays, func(t firstHopRelay) bool {
		return slices.Contains(view.firstHopRelays, t.Peer) || p.Now-t.listedAt > formerFirstHopRelayTimeout+f.GetUpdateInterval()
	})
	// The listed relays go first, in the root's order, which is heaviest first.
	known := make([]firstHopRelay, 0, len(view.firstHopRelays)+len(e.knownFirstHopRelays))
	for _, peer := range view.firstHopRelays {
		known = append(known, firstHopRelay{wire.Address{Peer: peer, Gateway: view.holders[0]}, p.Now})
	}
	known = append(known, e.knownFirstHopRelays...)
	e.knownFirstHopRelays = known[:min(len(known), delivery.MaxListedFirstHopRelays)]
}

// MaintainFirstHopLinks runs on each tick. It dials the root and the first-hop relays that a member has no link to, so
// that a change of either, a refusal or a lack of repair tokens does not last until after the member's next request.
func (p *Protocol) MaintainFirstHopLinks() {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.IsConfirmedMember() && len(f.Election.firstHopRelays) > 0 && len(f.Election.holders) > 0 && !p.network.IsCongested() {
			root := f.Election.holders[0]
			p.pinLink(f, wire.Address{Peer: root, Gateway: root}, false)
			p.linkToFirstHopRelays(f)
		}
	}
}

// linkToFirstHopRelays keeps a member's links to the first-hop relays.
func (p *Protocol) linkToFirstHopRelays(f *Feed) {
	e := f.Election
	for _, t := range e.knownFirstHopRelays {
		if slices.Contains(e.firstHopRelays, t.Peer) {
			p.pinLink(f, t.Address, true)
		}
	}
}

// sendToFirstHopRelays sends a publication to each first-hop relay that this fetcher has a link to, and returns those.
func (p *Protocol) sendToFirstHopRelays(f *Feed, m *network.Routed) (reached []wire.PeerID) {
	for _, t := range f.Election.knownFirstHopRelays {
		if l := p.network.Links.GetUsable(t.Peer); l != nil && l.Via == nil && !l.IsAvoided(p.Now) {
			copied := *m
			p.network.SendRoutedOver(l, copied.AddressTo(t.Address))
			reached = append(reached, t.Peer)
		}
	}
	return reached
}
