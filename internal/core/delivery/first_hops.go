package delivery

import (
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The tops of a tree are the few watchers that fetchers send to directly, beside the holders. They
// save a hop, and keep the tree as it is when holders change. They are children of the root, which names them to the members.
const (
	maxTopCount = 8
	// topBits is the number of bits in the watcher count from which a feed has a top. It gets one more for each further bit.
	topBits = 4
)

const (
	// maxTopCopyTime bounds the time that a fetcher's uplink spends on the tops.
	maxTopCopyTime = 150 * time.Millisecond
	// minTopLimit copies fit into the slow start of large content, in which a fast uplink is mostly idle.
	minTopLimit = 2
	// minTopFreeLinks is the room for children that a top must have.
	minTopFreeLinks = 24
	// MaxListedTops bounds the tops in a message, former ones included.
	MaxListedTops = 12
)

// computeTopCount returns the number of tops that the root wants.
func (p *Protocol) computeTopCount(f *Feed) int {
	count, copyTime := bits.Len32(p.handler.CountWatchers(f))-topBits, f.getCopyTime(transport.AssumedUplinkRate)
	if copyTime > minSlowCopyTime {
		// The root may have a slow uplink, which a top has not.
		count = max(count, bits.Len32(p.handler.CountWatchers(f))/3)
	}
	if count <= 0 || p.IsLiteral() {
		return 0
	}
	return min(count, maxTopCount, max(int(maxTopCopyTime/copyTime), minTopLimit))
}

// hasTopVacancy reports whether the root accepts another top. A former top is accepted even if the count is reached.
func (p *Protocol) hasTopVacancy(f *Feed, wasTop bool) bool {
	if f.Root == nil {
		return false
	}
	count := p.computeTopCount(f)
	switch {
	case wasTop:
		count = min(max(2*count, 2), maxTopCount)
	case p.Now-f.Root.StartedAt < f.GetUpdateInterval()+searchTimeout && f.Node.HasChildOnRoute():
		// The former tops learn of this root with the next update. New ones would push the whole tree down.
		return false
	}
	return f.Node.CountTops(p.Now) < count
}

// mayBeTop reports whether this peer has the links and the uplink to serve many children.
func (p *Protocol) mayBeTop(f *Feed) bool {
	return p.hasTreeLinks(f) && !p.isHolding(f) && p.MayServeChildren() && !p.IsSlowFor(f) && p.network.HasLinkCapacity(minTopFreeLinks-len(f.Node.ListChildren())) &&
		p.getUplinkLoad(f)+3*float64(p.getCopyTime(f))/float64(f.GetUpdateInterval()) < maxUplinkLoad
}

// mayFillTopVacancy reports whether this child of the root should ask to be a top. In a stable tree no other search may come.
func (p *Protocol) mayFillTopVacancy(f *Feed) bool {
	return f.hasTopVacancy && f.IsPlaced() && !f.IsTop && p.mayBeTop(f)
}

// ListTops returns the usable children that are tops.
func (f *Feed) ListTops() (peers []wire.PeerID) {
	for _, c := range f.Node.ListChildren() {
		if c.IsTop && c.Link.IsUsable() && len(peers) < maxTopCount {
			peers = append(peers, c.Peer)
		}
	}
	return peers
}

// needsRoot reports whether this top's parent has stopped being the root.
func (f *Feed) needsRoot() bool { return f.IsTop && (!f.IsPlaced() || !f.isParentRoot) }

// getTopSlot returns the slot of a top, which is a little later than a holder.
func getTopSlot(costs tree.Costs) time.Duration { return costs.CopyTime }
