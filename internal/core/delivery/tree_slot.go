package delivery

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
)

const (
	// A child that needs a new link must leave reserveChild links free for the peer's own parents. A subtree may use more.
	reserveChild   = 14
	reserveSubtree = 6
	// maxRootChildCount bounds the links that a root gives to watchers, unless it has more first-hop relays.
	maxRootChildCount = 4
	// holderPenalty and youthPenalty are in percent of a hop. A new tab is about three times as likely to leave as one of settledAge.
	holderPenalty = 150
	youthPenalty  = 30
	// loadPenalty is the number of copy times that a full uplink adds to a slot.
	loadPenalty = 20

	// entryFraction of all tabs offer themselves as entries of a feed that more of them watch.
	entryFraction = 0.2

	// displacementRatio is how many times heavier a subtree must be to take a child's link.
	displacementRatio = 16

	minTabsPerRouter = 1.15

	settledAge = 20 * time.Minute
	// reservationTimeout covers a grant's way to the searching peer, and the link's setup.
	reservationTimeout = 6 * time.Second
)

const (
	// updateOverheadBytes is what a copy costs beside its record, with the transport's headers.
	updateOverheadBytes = 110
	// maxUplinkLoad is the fraction of the uplink that children may fill on average.
	maxUplinkLoad     = 0.4
	maxSlowUplinkRate = 2.5 * transport.AssumedUplinkRate
	minSlowCopyTime   = 50 * time.Millisecond
)

// MayServeChildren reports whether the peer offers slots. A phone does only while it has to be a router.
func (p *Protocol) MayServeChildren() bool {
	return p.network.Role == network.RoleRouter || (!p.Options.IsMobile && !p.Options.IsReceiveOnly)
}

// hasFewLeaves reports whether the mesh is so small that most tabs are routers.
func (p *Protocol) hasFewLeaves() bool { return p.network.Roles.TabsPerRouter < minTabsPerRouter }

// hasTreeLinks reports whether the peer has links for placed children of f. A router
// has only where leaves are few, and spends them only on what is costly to relay.
func (p *Protocol) hasTreeLinks(f *Feed) bool {
	return p.network.Role == network.RoleLeaf || (p.network.Role == network.RoleRouter && p.hasFewLeaves() && f.IsLarge())
}

// isHolding reports whether the peer is one of f's holders.
func (p *Protocol) isHolding(f *Feed) bool { return f.Root != nil || p.Now < f.HoldingUntil }

// isDirect reports whether the peer gets f's updates straight from the fetchers.
func (p *Protocol) isDirect(f *Feed) bool { return f.Root != nil || p.Now < f.directUntil }

// getCopyTime returns how long one copy of f's update occupies an uplink of bytesPerSecond.
func (f *Feed) getCopyTime(bytesPerSecond float64) time.Duration {
	size := updateOverheadBytes
	if f.Record != nil {
		size += f.Record.GetUpdateBytes() * 108 / 100
	}
	return time.Duration(float64(size) / bytesPerSecond * float64(time.Second))
}

func (p *Protocol) getCopyTime(f *Feed) time.Duration {
	return f.getCopyTime(p.network.Transport.GetUplinkRate())
}

// IsSlowFor reports whether one copy of f's update occupies the uplink for longer than a link's delay, and many tabs have a faster one.
func (p *Protocol) IsSlowFor(f *Feed) bool {
	return f.IsLarge() && p.getCopyTime(f) > max(p.network.Transport.GetTypicalRoundTrip()/2, minSlowCopyTime) && p.network.Transport.GetUplinkRate() < maxSlowUplinkRate
}

// getCopyLoad returns the fraction of the uplink that one child of f fills.
func (p *Protocol) getCopyLoad(f *Feed) float64 {
	return float64(p.getCopyTime(f)) / float64(f.GetUpdateInterval())
}

// isReceiving reports whether f's parent has delivered the last update that was due.
func (f *Feed) isReceiving() bool {
	return f.Parent != nil && f.Parent.IsUsable() && f.repairCount <= 1
}

// getUplinkLoad returns the fraction of the uplink that all children fill, with one more of added.
func (p *Protocol) getUplinkLoad(added *Feed) float64 {
	p.refreshLoads()
	addedCount := 1
	if p.saturatesUplink(added) {
		// The children on the route leave only for a slot, so a holder that they fill must still offer one.
		for _, c := range added.Node.ListChildren() {
			addedCount -= driver.CompareBools(!c.IsPlaced, false)
		}
	}
	return p.uplinkLoad + float64(addedCount)*p.getCopyLoad(added)
}

// GetUpdateInterval returns about the time between f's updates.
func (f *Feed) GetUpdateInterval() time.Duration {
	if period := f.Descriptor.Contract.Period; period != 0 {
		return period
	}
	return max(f.Notice.DueAt-f.Notice.CheckedAt, f.Descriptor.Contract.MinInterval, time.Second)
}

func (p *Protocol) getCosts(f *Feed) tree.Costs {
	hopTime := p.network.Transport.GetTypicalRoundTrip() / 2
	youth := 1 - min(float64(p.Now-p.StartedAt)/float64(settledAge), 1)
	costs := tree.Costs{HopTime: hopTime + f.sendDelay, CopyTime: p.getCopyTime(f)}
	switch {
	case !p.isHolding(f):
		costs.Penalty = time.Duration(youth * float64(youthPenalty) / 100 * float64(hopTime))
	case f.Node.CountFirstHopRelays(p.Now) > 1 || (f.Root == nil && p.computeFirstHopRelayCount(f) > 1):
		// A holder's subtree loses a hop when a closer router joins.
		costs.Penalty = hopTime * time.Duration(holderPenalty) / 100
	}
	// A copy also delays the other feeds, the more the fuller the uplink is.
	costs.Penalty += time.Duration(float64(costs.CopyTime) * float64(loadPenalty) * p.getUplinkLoad(f))
	return costs
}

// computeSlot returns this peer's slot for a subtree of weight, which needs a new link unless isLinked, or tree.NoSlot.
func (p *Protocol) computeSlot(f *Feed, weight uint32, isLinked bool) time.Duration {
	reserve := reserveChild
	switch {
	case (!p.hasTreeLinks(f) || p.isHolding(f)) && !isLinked && (f.Root == nil || f.Node.CountPlaced(p.Now) >= max(maxRootChildCount, f.Node.CountFirstHopRelays(p.Now))):
		// A router's links are for the overlay.
		return tree.NoSlot
	case f.IsFirstHopRelay:
	case weight > 1 || f.Root != nil:
		reserve = reserveSubtree + p.network.CountLinksKeptForLeaves()
	}
	isServing := p.isHolding(f) || (f.isHub() && ((f.IsPlaced() && p.hasTreeLinks(f)) || (isLinked && p.isBandwidthBound() && f.isReceiving())))
	if !isServing || f.Announcement == nil || !p.MayServeChildren() || p.network.Transport.IsSlow() ||
		(!isLinked && !p.network.HasLinkCapacity(reserve+f.Node.CountReservations(0, p.Now)) && p.SelectDisplacedChild(f, weight) == nil) || p.getUplinkLoad(f) > maxUplinkLoad {
		return tree.NoSlot
	}
	return f.Node.ComputeSlot(weight, p.getCosts(f), p.Now)
}

// SelectDisplacedChild returns the link of a light child that should give way to a subtree of weight, or nil.
func (p *Protocol) SelectDisplacedChild(f *Feed, weight uint32) *network.Link {
	if weight < tree.HeavyWeight || p.network.Role != network.RoleLeaf {
		return nil
	}
	for _, c := range slices.Backward(f.Node.ListChildren()) {
		if l := c.Link; c.Weight*displacementRatio <= weight && l.IsForSlot && !l.IsOfferer && p.Now >= l.PinnedUntil &&
			!slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
				other := FeedOf(entry.Feed).Node.FindChild(l)
				return FeedOf(entry.Feed).Placed == l || (other != nil && other.Weight*displacementRatio > weight)
			}) {
			return l
		}
	}
	return nil
}

func (p *Protocol) buildReport(f *Feed) tree.Report {
	return f.Node.BuildReport(f.IsWatched || f.prefetchUntil != 0, p.computeSlot(f, 1, false))
}

// IsDataLink reports whether some feed's tree uses l by choice, and not as a hop of a route.
// The side that dialed a link for a tree decides when to close it, unless the overlay can use it.
func (p *Protocol) IsDataLink(l *network.Link) bool {
	return p.Now < l.UsedUntil || (l.IsForSlot && !l.IsOfferer && (p.network.Role == network.RoleLeaf || l.DeclaredRole == network.RoleLeaf))
}

// ReleaseIdleLinks marks the links that the trees use, and closes those between two leaves that they do not.
func (p *Protocol) ReleaseIdleLinks() {
	for _, l := range p.network.Links.All {
		l.ClearSubscriptions()
	}
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.Placed != nil {
			f.Placed.RecordSubscription(p.Now)
		}
		for _, c := range f.Node.ListChildren() {
			if c.IsPlaced {
				c.Link.RecordSubscription(p.Now)
			}
		}
	}
	isIdle := func(l *network.Link) bool {
		return l.State == network.LinkReady && l.DeclaredRole == network.RoleLeaf && (l.IsForSlot || p.network.Role == network.RoleLeaf) && !p.network.IsNeededElsewhere(l) && !p.network.IsOverlayLink(l)
	}
	for index := slices.IndexFunc(p.network.Links.All, isIdle); index >= 0; index = slices.IndexFunc(p.network.Links.All, isIdle) {
		p.network.CloseLink(p.network.Links.All[index])
	}
}
