package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (

	// formerTopTimeout lets the tops move to a new root before the members forget them.
	formerTopTimeout = 15 * time.Second
)

// top is a member's knowledge of one top.
type top struct {
	wire.Address
	listedAt wire.Time
}

// setHolderView takes in the root's view, and keeps the tops that it no longer lists for a while.
func (p *Protocol) setHolderView(f *Feed, view HolderView) {
	e := f.Election
	e.HolderView = view
	if f.Membership == nil || len(view.Holders) == 0 {
		return
	}
	e.knownTops = slices.DeleteFunc(e.knownTops, func(t top) bool {
		return slices.Contains(view.tops, t.Peer) || p.Now-t.listedAt > formerTopTimeout+f.GetUpdateInterval()
	})
	for _, peer := range view.tops {
		e.knownTops = driver.AppendBounded(e.knownTops, top{wire.Address{Peer: peer, Gateway: view.Holders[0]}, p.Now}, delivery.MaxListedTops)
	}
}

// linkToTops keeps a member's links to the tops.
func (p *Protocol) linkToTops(f *Feed) {
	e := f.Election
	for _, t := range e.knownTops {
		if slices.Contains(e.tops, t.Peer) {
			p.pinLink(f, t.Address, true)
		}
	}
}

// sendToTops sends a publication to each top that this fetcher has a link to, and returns those.
func (p *Protocol) sendToTops(f *Feed, m *network.Routed) (reached []wire.PeerID) {
	for _, t := range f.Election.knownTops {
		if l := p.network.Links.GetUsable(t.Peer); l != nil && l.Via == nil && !l.IsAvoided(p.Now) {
			copied := *m
			p.network.SendRoutedOver(l, copied.AddressTo(t.Address))
			reached = append(reached, t.Peer)
		}
	}
	return reached
}
