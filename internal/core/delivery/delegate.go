package delivery

import "github.com/fetchmesh/fetchmesh/internal/core/network"

// In a large mesh a route has twice the hops of a tree. A watcher that has no link to spare becomes
// the placed child of a neighbor that does not carry the feed. That delegate then searches for it, which costs one hop.

// minDelegateFreeLinks is the room that a delegate has for parents and children of its own.
const minDelegateFreeLinks = 28

// mayBeDelegate reports whether this peer has the links and the uplink to carry feeds for its neighbors.
func (p *Protocol) mayBeDelegate() bool {
	p.refreshLoads()
	return p.network.Role == network.RoleLeaf && !p.network.IsIndirectLeaf() && p.network.HasLinkCapacity(minDelegateFreeLinks) &&
		!p.isBandwidthBound() && p.uplinkLoad <= maxStandbyLoad
}

// delegateSearch places f, which needs a parent, at a random delegate if its route is later than that would be. It reports whether it did.
func (p *Protocol) delegateSearch(f *Feed) bool {
	slot := f.frontier + p.network.Transport.GetTypicalRoundTrip()/2 + f.getCopyTime(p.network.Transport.GetUplinkRate())
	if !f.IsWatched || f.IsFirstHopRelay || !f.isTimed() || !p.isListed(f) || f.Node.GetArrival() < slot+p.getMinGain(f) || p.network.IsUnderLoad() {
		return false
	}
	var delegate *network.Link
	count := 0
	for _, n := range p.neighbors {
		if l := n.link; n.mayBeDelegate && l.DeclaredRole == network.RoleLeaf && n.listings.Find(f.ID) == nil && l.IsUsable() && !l.IsAvoided(p.Now) && p.mayChooseParent(f, l) {
			if count++; p.DrawIndex(count) == 0 {
				delegate = l
			}
		}
	}
	if delegate != nil {
		p.place(f, delegate, slot, f.Depth, false)
	}
	return delegate != nil
}
