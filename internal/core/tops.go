package core

import (
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
)

// The tops of a tree are the few watchers that fetchers send to directly, beside the holders. They
// save a hop, and keep the tree as it is when holders change. They are children of the root, which names them to the members.
const (
	maxTopCount = 8
	// topBits is the number of bits in the watcher count from which a feed has a top. It gets one more for each further bit.
	topBits = 4

	// formerTopTimeout lets the tops move to a new root before the members forget them.
	formerTopTimeout = 15 * time.Second
	// maxTopCopyTime bounds the time that a fetcher's uplink spends on the tops.
	maxTopCopyTime = 150 * time.Millisecond
	// minTopLimit copies fit into the slow start of large content, in which a fast uplink is mostly idle.
	minTopLimit = 2
	// minTopFreeLinks is the room for children that a top must have.
	minTopFreeLinks = 24
	maxListedTops   = 12
)

// top is a member's knowledge of one top.
type top struct {
	address
	listedAt Time
}

// computeTopCount returns the number of tops that the root wants.
func (p *Peer) computeTopCount(f *feedState) int {
	count, copyTime := bits.Len32(f.countWatchers())-topBits, f.getCopyTime(transport.AssumedUplinkRate)
	if copyTime > minSlowCopyTime {
		// The root may have a slow uplink, which a top has not.
		count = max(count, bits.Len32(f.countWatchers())/3)
	}
	if count <= 0 || p.isLiteral() {
		return 0
	}
	return min(count, maxTopCount, max(int(maxTopCopyTime/copyTime), minTopLimit))
}

// hasTopVacancy reports whether the root accepts another top. A former top is accepted even if the count is reached.
func (p *Peer) hasTopVacancy(f *feedState, wasTop bool) bool {
	if f.Root == nil {
		return false
	}
	count := p.computeTopCount(f)
	switch {
	case wasTop:
		count = min(max(2*count, 2), maxTopCount)
	case p.env.Now-f.Root.StartedAt < f.getUpdateInterval()+searchTimeout && f.node.HasChildOnRoute():
		// The former tops learn of this root with the next update. New ones would push the whole tree down.
		return false
	}
	return f.node.CountTops(p.env.Now) < count
}

// mayBeTop reports whether this peer has the links and the uplink to serve many children.
func (p *Peer) mayBeTop(f *feedState) bool {
	return p.hasTreeLinks(f) && !p.isHolding(f) && p.mayServeChildren() && !p.isSlowFor(f) && p.network.HasLinkCapacity(minTopFreeLinks-len(f.node.ListChildren())) &&
		p.getUplinkLoad(f)+3*float64(p.getCopyTime(f))/float64(f.getUpdateInterval()) < maxUplinkLoad
}

// mayFillTopVacancy reports whether this child of the root should ask to be a top. In a stable tree no other search may come.
func (p *Peer) mayFillTopVacancy(f *feedState) bool {
	return f.hasTopVacancy && f.isPlaced() && !f.isTop && p.mayBeTop(f)
}

// listTops returns the usable children that are tops.
func (f *feedState) listTops() (peers []PeerID) {
	for _, c := range f.node.ListChildren() {
		if c.IsTop && c.Link.IsUsable() && len(peers) < maxTopCount {
			peers = append(peers, c.Peer)
		}
	}
	return peers
}

// setHolderView takes in the root's view, and keeps the tops that it no longer lists for a while.
func (p *Peer) setHolderView(f *feedState, view holderView) {
	e := f.election
	e.holderView = view
	if f.membership == nil || len(view.holders) == 0 {
		return
	}
	e.knownTops = slices.DeleteFunc(e.knownTops, func(t top) bool {
		return slices.Contains(view.tops, t.Peer) || p.env.Now-t.listedAt > formerTopTimeout+f.getUpdateInterval()
	})
	for _, peer := range view.tops {
		e.knownTops = driver.AppendBounded(e.knownTops, top{address{Peer: peer, Gateway: view.holders[0]}, p.env.Now}, maxListedTops)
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

// needsRoot reports whether this top's parent has stopped being the root.
func (f *feedState) needsRoot() bool { return f.isTop && (!f.isPlaced() || !f.isParentRoot) }

// getTopSlot returns the slot of a top, which is a little later than a holder.
func getTopSlot(costs tree.Costs) time.Duration { return costs.CopyTime }
