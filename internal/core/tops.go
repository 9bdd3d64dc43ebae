package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

const (

	// formerTopTimeout lets the tops move to a new root before the members forget them.
	formerTopTimeout = 15 * time.Second
)

// top is a member's knowledge of one top.
type top struct {
	address
	listedAt Time
}

// setHolderView takes in the root's view, and keeps the tops that it no longer lists for a while.
func (p *Peer) setHolderView(f *feedState, view holderView) {
	e := f.election
	e.holderView = view
	if f.membership == nil || len(view.holders) == 0 {
		return
	}
	e.knownTops = slices.DeleteFunc(e.knownTops, func(t top) bool {
		return slices.Contains(view.tops, t.Peer) || p.env.Now-t.listedAt > formerTopTimeout+f.GetUpdateInterval()
	})
	for _, peer := range view.tops {
		e.knownTops = driver.AppendBounded(e.knownTops, top{address{Peer: peer, Gateway: view.holders[0]}, p.env.Now}, delivery.MaxListedTops)
	}
}

// linkToTops keeps a member's links to the tops.
func (p *Peer) linkToTops(f *feedState) {
	e := f.election
	for _, t := range e.knownTops {
		if slices.Contains(e.tops, t.Peer) {
			p.pinLink(f, t.address, true)
		}
	}
}

// sendToTops sends a publication to each top that this fetcher has a link to, and returns those.
func (p *Peer) sendToTops(f *feedState, m *network.Routed) (reached []PeerID) {
	for _, t := range f.election.knownTops {
		if l := p.network.Links.GetUsable(t.Peer); l != nil && l.Via == nil && !l.IsAvoided(p.env.Now) {
			copied := *m
			p.network.SendRoutedOver(l, copied.AddressTo(t.address))
			reached = append(reached, t.Peer)
		}
	}
	return reached
}
