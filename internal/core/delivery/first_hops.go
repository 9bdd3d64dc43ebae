package delivery

import (
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The first-hop relays of a tree are the few watchers that fetchers send to directly, beside the holders. They
// save a hop, and keep the tree as it is when holders change. They are children of the root, which names them to the members.
const (
	maxFirstHopRelayCount = 20
	// firstHopRelayBits is the number of bits in the watcher count from which a feed has a first-hop relay. It gets one more for each further bit.
	firstHopRelayBits = 4
	// Twice the relays save each watcher the same time in any tree, and each relay costs a link to every member.
	// So a feed whose latency matters has one for every watchersPerFirstHopRelay watchers, if that is more.
	watchersPerFirstHopRelay = 96
	// maxFirstHopRelayCopyTime bounds the time that a fetcher's uplink spends on the first-hop relays.
	maxFirstHopRelayCopyTime = 150 * time.Millisecond
	// minFirstHopRelayLimit copies fit into the slow start of large content, in which a fast uplink is mostly idle.
	minFirstHopRelayLimit = 2
	// minFirstHopRelayFreeLinks is the room for children that a first-hop relay must have.
	minFirstHopRelayFreeLinks = 24
	// MaxListedFirstHopRelays bounds the first-hop relays in a message, former ones included.
	MaxListedFirstHopRelays = maxFirstHopRelayCount + 4
)

// computeFirstHopRelayCount returns the number of first-hop relays that the root wants.
func (p *Protocol) computeFirstHopRelayCount(f *Feed) int {
	count, copyTime := bits.Len32(p.handler.CountWatchers(f))-firstHopRelayBits, f.getCopyTime(transport.AssumedUplinkRate)
	if copyTime > minSlowCopyTime {
		// The root may have a slow uplink, which a first-hop relay has not.
		count = max(count, bits.Len32(p.handler.CountWatchers(f))/3)
	}
	if f.isTimed() {
		count = max(count, int(p.handler.CountWatchers(f))/watchersPerFirstHopRelay)
	}
	if count <= 0 || p.IsLiteral() {
		return 0
	}
	return min(count, maxFirstHopRelayCount, max(int(maxFirstHopRelayCopyTime/copyTime), minFirstHopRelayLimit))
}

// EstimateFirstHopRelayCount returns about the result of the root's computeFirstHopRelayCount, from what a watcher knows.
func (f *Feed) EstimateFirstHopRelayCount() int {
	return min(max(int(f.Popularity)-firstHopRelayBits, 1<<min(f.Popularity, 24)/watchersPerFirstHopRelay), maxFirstHopRelayCount)
}

// hasFirstHopRelayVacancy reports whether the root accepts another first-hop relay. A former first-hop relay is accepted even if the count is reached.
func (p *Protocol) hasFirstHopRelayVacancy(f *Feed, wasFirstHopRelay bool) bool {
	if f.Root == nil {
		return false
	}
	count := p.computeFirstHopRelayCount(f)
	switch {
	case wasFirstHopRelay:
		count = min(max(2*count, 2), maxFirstHopRelayCount)
	case p.Now-f.Root.StartedAt < f.GetUpdateInterval()+searchTimeout && f.Node.HasChildOnRoute():
		// The former first-hop relays learn of this root with the next update. New ones would push the whole tree down.
		return false
	}
	return f.Node.CountFirstHopRelays(p.Now) < count
}

// mayBeFirstHopRelay reports whether this peer has the links and the uplink to serve many children.
func (p *Protocol) mayBeFirstHopRelay(f *Feed) bool {
	return p.hasTreeLinks(f) && !p.isHolding(f) && p.MayServeChildren() && !p.IsSlowFor(f) && !p.network.IsUnfit() && p.network.HasLinkCapacity(minFirstHopRelayFreeLinks-len(f.Node.ListChildren())) &&
		p.getUplinkLoad(f)+3*float64(p.getCopyTime(f))/float64(f.GetUpdateInterval()) < maxUplinkLoad
}

// mayFillFirstHopRelayVacancy reports whether this child of the root should ask to be a first-hop relay. In a stable tree no other search may come.
func (p *Protocol) mayFillFirstHopRelayVacancy(f *Feed) bool {
	return f.hasFirstHopRelayVacancy && f.IsPlaced() && !f.IsFirstHopRelay && p.mayBeFirstHopRelay(f)
}

// ListFirstHopRelays returns the usable children that are first-hop relays.
func (f *Feed) ListFirstHopRelays() (peers []wire.PeerID) {
	for _, c := range f.Node.ListChildren() {
		if c.IsFirstHopRelay && c.Link.IsUsable() && len(peers) < maxFirstHopRelayCount {
			peers = append(peers, c.Peer)
		}
	}
	return peers
}

// needsRoot reports whether this first-hop relay's parent has stopped being the root.
func (f *Feed) needsRoot() bool { return f.IsFirstHopRelay && (!f.IsPlaced() || !f.isParentRoot) }

// getFirstHopRelaySlot returns the slot of a first-hop relay, which is a little later than a holder.
func getFirstHopRelaySlot(costs tree.Costs) time.Duration { return costs.CopyTime }
