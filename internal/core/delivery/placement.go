package delivery

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A subscription first follows the overlay, which needs no new link. In the background
// the watcher then takes an early slot at a neighbor, or searches the tree for one and links to it.
// Later it moves to a neighbor with an early slot if that closes a link, because each link costs keepalives and a browser's CPU time.
const (
	// slackHopCount is the frontier, in hops, up to which the slacks are constant. Even the last watchers of a small tree are early.
	slackHopCount = 3
	// lateSlack is how much later than the frontier a subtree must be to search again, and minGain what it must gain.
	lateSlack = 35
	minGain   = 15

	minConcurrentSearches = 4
	searchTimeout         = 3 * time.Second
	maxSearchInterval     = 2 * time.Minute
	// lateSubtreeDelay lets a late subtree move as one, before its watchers search by themselves.
	lateSubtreeDelay            = 20 * time.Second
	maxFirstHopRelaySearchCount = 3
	// maxEntrySearchCount searches may start as soon as a neighbor is known as an entry.
	maxEntrySearchCount = 8
	// minMeasuredLoad is the fraction of the uplink that children must fill to make a measurement worth its padding.
	minMeasuredLoad = 0.02
	// reserveParent links stay free for the overlay and the election when a peer links to a parent.
	reserveParent = 4
	// A router links to parents only while reserveRouterParent links stay free, and closes them below minRouterFreeLinks.
	reserveRouterParent = 14
	minRouterFreeLinks  = 10
)

// placement is the state of a peer's search for a better parent in one feed.
type placement struct {
	// Placed is the link to the parent that the peer chose by its slot, or nil. It may still be opening.
	Placed      *network.Link
	placedSlot  time.Duration
	placedDepth uint8
	// searchAt is the earliest time of the next search, and searchingUntil the timeout of the last.
	searchAt, searchingUntil wire.Time
	searchCount              uint8
	// lateSince is when the peer's subtree was first seen to be late, or zero.
	lateSince wire.Time
	// queryingUntil is the timeout of the last query to a neighbor, and queryCount their number since the feed lost its placed parent.
	queryingUntil wire.Time
	queryCount    uint8
	// slotOpenedAt is since when the feed list offers a slot, or zero.
	slotOpenedAt wire.Time
	// sendDelay is how long a first copy of an update usually waits for the uplink.
	sendDelay time.Duration
	// entry is a neighbor that answered with a slot that is too late. A search can enter the tree there.
	entry *network.Link
	// IsFirstHopRelay means that a root has accepted the peer as a first-hop relay.
	IsFirstHopRelay bool
	excluded        []wire.PeerID
}

// IsPlaced reports whether f comes from the parent that the peer chose.
func (f *Feed) IsPlaced() bool { return f.Parent != nil && f.Parent == f.Placed }

// isHub reports whether the peer has a lasting part in f's tree, unlike a relay on somebody's route.
func (f *Feed) isHub() bool { return f.IsWatched || f.Node.HasPlacedChild() }

func addPercent(value time.Duration, percent int) time.Duration {
	return value * time.Duration(100+percent) / 100
}

// addSlack returns f's frontier with a slack of percent. A phone has twice that, because a link costs it more and it delays no subtree.
func (p *Protocol) addSlack(f *Feed, percent int, isMobile bool) time.Duration {
	percent <<= driver.CompareBools(isMobile, false)
	return f.frontier + p.getSlackBase(f)*time.Duration(percent)/100
}

// getSlackBase returns the time of which f's slacks are percentages. The deepest trees are the tail of all deliveries, and
// their watchers have the most neighbors to choose from, so it shrinks as the frontier grows. The arrival of large content or of a burst varies with the frontier.
func (p *Protocol) getSlackBase(f *Feed) time.Duration {
	base := slackHopCount * p.network.Transport.GetTypicalRoundTrip() / 2
	if f.IsLarge() || p.isBandwidthBound() {
		return max(base, f.frontier)
	}
	return time.Duration(float64(base) * float64(base) / float64(max(base, f.frontier, 1)))
}

// getMinGain returns how much earlier a slot must be to replace f's placed parent.
func (p *Protocol) getMinGain(f *Feed) time.Duration {
	if f.IsLarge() || p.isBandwidthBound() {
		return f.frontier * minGain / 100
	}
	return min(f.frontier, slackHopCount*p.network.Transport.GetTypicalRoundTrip()/2) * minGain / 100
}

// mayLeaveRoute reports whether f can have a placed parent. A holder's parent is the root.
func (p *Protocol) mayLeaveRoute(f *Feed) bool {
	return f.isHub() && !p.feeds.IsFetchedLocally(f.AsFeed()) && (p.network.Role == network.RoleLeaf || (!p.isHolding(f) && (!f.IsFirstHopRelay || p.hasTreeLinks(f))))
}

// needsParent reports whether f should be taken off its route.
func (p *Protocol) needsParent(f *Feed) bool {
	return f.Placed == nil && f.Parent != nil && p.mayLeaveRoute(f) &&
		(p.network.Role == network.RoleLeaf || (!f.Node.HasChildOnRoute() && (!p.hasFewLeaves() || f.IsLarge() || (p.isBandwidthBound() && !f.isParentRoot))))
}

// getParentReserve returns the number of links that a link to a parent must leave free.
func (p *Protocol) getParentReserve() int {
	if p.network.Role == network.RoleLeaf {
		return reserveParent
	}
	return reserveRouterParent
}

// isLate reports whether f's subtree gets its updates more than lateSlack after the frontier.
func (p *Protocol) isLate(f *Feed) bool {
	mean := f.Node.BuildReport(f.IsWatched, tree.NoSlot).MeanArrival
	if f.HasChildren() {
		mean = mean * 11 / 10
	}
	return f.frontier != 0 && mean < tree.NoSlot && mean > p.addSlack(f, lateSlack, p.Options.IsMobile)
}

// RunPlacement asks the neighbors for slots, and starts the searches that are due. Feeds with
// few watchers go first, because the parents that they find are likely to have the popular ones too.
func (p *Protocol) RunPlacement() {
	if p.network.Join.JoinedAt == 0 || p.network.Role == network.RoleJoining {
		return
	}
	p.releaseParentLink()
	p.reviewListedSlots()
	var due []*Feed
	openCount := 0
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if !f.isHub() || f.Parent == nil {
			continue
		}
		if f.Placed != nil && f.Placed.State == network.LinkClosed {
			p.dropPlacement(f, f.Placed != f.Parent)
		}
		if p.MayServeChildren() && p.getUplinkLoad(f) > minMeasuredLoad {
			p.network.Transport.MeasureUplink()
		}
		needsParent := p.needsParent(f)
		if !f.IsPlaced() || !p.isLate(f) || p.isBandwidthBound() || p.isDirect(f) || f.IsFirstHopRelay {
			f.lateSince = 0
		} else if f.lateSince == 0 {
			f.lateSince = p.Now
		}
		isLate := f.lateSince != 0 && p.Now-f.lateSince >= lateSubtreeDelay/time.Duration(min(f.SumWeights()+1, 20))*2
		switch {
		case p.Now < f.searchingUntil || (f.Placed != nil && f.Placed.State < network.LinkReady):
			openCount++
		case f.needsRoot():
			if p.Now >= f.searchAt {
				due = append(due, f)
			}
		case needsParent && p.Now < f.queryingUntil && (p.isBandwidthBound() || (f.queryCount == 1 && !f.Node.HasPlacedChild())):
		case needsParent && !p.network.HasLinkCapacity(p.getParentReserve()) && p.delegateSearch(f):
		case needsParent && f.entry != nil && f.searchCount < maxEntrySearchCount:
			due = append(due, f)
		case (needsParent || isLate || p.mayFillFirstHopRelayVacancy(f)) && p.Now >= f.searchAt && (f.Announcement != nil || (f.repairCount > 0 && p.isBandwidthBound())):
			due = append(due, f)
		}
	}
	slices.SortStableFunc(due, func(a, b *Feed) int {
		return cmp.Or(driver.CompareBools(b.IsLarge(), a.IsLarge()), cmp.Compare(b.SumWeights(), a.SumWeights()), cmp.Compare(a.Popularity, b.Popularity))
	})
	for _, f := range due[:max(0, min(len(due), max(minConcurrentSearches, (len(due)+openCount)/2)-openCount))] {
		// A subtree needs its parent more than the peer needs its reserve.
		reserve := (p.getParentReserve() + openCount) * driver.CompareBools(f.Node.SumWeights() < tree.HeavyWeight, false)
		// No grant reaches an indirect leaf through the routers.
		if (p.network.Role == network.RoleLeaf || !p.isBandwidthBound() || f.IsLarge()) && (f.entry != nil || !p.network.IsIndirectLeaf()) && p.network.HasLinkCapacity(reserve) && !p.network.IsCongested() && p.network.Transport.TakeRepairTokens(1, p.getSearchUrgency(f, openCount)) {
			p.searchParent(f)
			openCount++
		}
	}
}

// releaseParentLink gives a router's link to a parent back to the overlay, if that needs it.
func (p *Protocol) releaseParentLink() {
	if p.network.Role == network.RoleRouter && !p.network.HasLinkCapacity(minRouterFreeLinks) {
		if index := slices.IndexFunc(p.network.Links.All, (*network.Link).IsParentLink); index >= 0 {
			p.network.CloseLink(p.network.Links.All[index])
		}
	}
}

// estimateWatchedFraction returns the fraction of all tabs that watch f, or up to twice that.
func (p *Protocol) estimateWatchedFraction(f *Feed) float64 {
	return float64(uint64(1)<<f.Popularity) / p.network.EstimateTabCount()
}

// dropPlacement returns f to its route. hasFailed keeps the next search from finding the same parent.
func (p *Protocol) dropPlacement(f *Feed, hasFailed bool) {
	if f.IsFirstHopRelay = f.IsFirstHopRelay && p.hasTreeLinks(f) && f.isHub(); hasFailed {
		f.excluded = driver.AppendBounded(f.excluded, f.Placed.Peer, 3)
	} else {
		f.searchAt, f.searchCount = 0, 0
	}
	f.Placed, f.searchingUntil = nil, 0
	p.forgetQueries(f)
	p.scheduleReview(f, p.Now)
	p.feeds.Schedule(f.AsFeed())
}

// getSearchTimeout returns the time for a search and its grant, which cross the overlay up to three times.
func (p *Protocol) getSearchTimeout() time.Duration {
	roundTrip := p.network.Transport.GetTypicalRoundTrip()
	// A long round trip is usually that of the peer's own links, and not that of each hop.
	overlayTime := min(roundTrip*time.Duration(bits.Len(uint(p.network.EstimateTabCount())))*3/2, 2*searchTimeout)
	return max(searchTimeout, 12*roundTrip, overlayTime)
}

func (p *Protocol) searchParent(f *Feed) {
	report := f.Node.BuildReport(f.IsWatched, tree.NoSlot)
	search := tree.Search{Weight: max(report.Weight, 1), HasChildren: f.Node.HasPlacedChild(), Limit: tree.NoSlot, Excluded: f.excluded}
	if !search.HasChildren {
		search.Weight = 1
	}
	if p.network.Role == network.RoleLeaf && f.IsLarge() && !p.IsSlowFor(f) && p.getCopyTime(f) < f.getCopyTime(transport.AssumedUplinkRate)/2 {
		// A fast uplink can carry a subtree, and is placed like one.
		search.Weight = max(search.Weight, 2)
	}
	// A subtree's search starts at the root.
	search.HasChildren, f.hasFirstHopRelayVacancy = search.HasChildren || p.mayFillFirstHopRelayVacancy(f), false
	search.MayBeFirstHopRelay, search.WasFirstHopRelay = f.IsFirstHopRelay || p.mayBeFirstHopRelay(f), f.IsFirstHopRelay
	if f.IsFirstHopRelay = f.IsFirstHopRelay && f.searchCount < maxFirstHopRelaySearchCount; report.Arrival < tree.NoSlot && !search.WasFirstHopRelay {
		// The subtree takes as long to spread an update wherever it is.
		search.Target = f.frontier - max(report.MeanArrival-report.Arrival, 0)
		if f.Placed != nil {
			search.Limit = report.Arrival - p.getMinGain(f)
		}
	}
	f.searchingUntil = p.Now + p.getSearchTimeout()
	backoff := f.searchCount
	if f.Placed == nil && (p.network.Role == network.RoleLeaf || f.Popularity >= minEntryPopularity) {
		// Routers drop searches until a young tree has enough entries.
		if backoff /= 4; f.searchCount < maxEntrySearchCount && !p.isBandwidthBound() {
			p.forgetQueries(f)
		}
	}
	f.searchAt = p.Now + p.AddJitter(min(searchTimeout<<min(backoff, 6), maxSearchInterval))
	f.searchCount = min(f.searchCount+1, 100)
	search.NeedsPath = p.network.IsIndirectLeaf()
	w := network.NewWriter()
	search.Encode(&w)
	m := p.network.NewRouted(wire.MsgSearch, f.ID, w.Bytes)
	if entry := f.takeSearchEntry(&search); entry != nil {
		// The grant and the dial return along the search's path, so no router carries them.
		m.AddressTo(wire.Address{Peer: entry.Peer}).Path = []wire.PeerID{p.ID}
	} else if search.NeedsPath {
		m.Path = []wire.PeerID{p.ID}
	}
	if next, _ := p.network.SelectRoute(m); next != nil {
		p.network.SendRoutedOver(next, m)
	}
}

// takeSearchEntry returns a neighbor that is in f's tree and not below this peer, or nil.
func (f *Feed) takeSearchEntry(search *tree.Search) *network.Link {
	entry := f.entry
	switch f.entry = nil; {
	case search.WasFirstHopRelay:
	case f.IsPlaced() && f.Parent.IsUsable():
		return f.Parent
	case entry != nil && entry.IsUsable() && !search.HasChildren:
		return entry
	}
	return nil
}

// HandleSlot links to the peer that granted a slot.
func (p *Protocol) HandleSlot(m *network.Routed, r *wire.Reader) {
	slot, f := tree.GetTime(r), FeedOf(p.feeds.GetPublic(m.Feed))
	var isFirstHopRelay bool
	r.GetFlags(&isFirstHopRelay)
	depth := min(r.GetByte(), network.MaxHops)
	if r.HasFailed || f == nil || p.Now >= f.searchingUntil || m.Origin.Peer == p.ID {
		return
	}
	f.searchingUntil = 0
	l := p.network.Links.GetByPeer(m.Origin.Peer)
	switch {
	case l != nil && l.Via == nil:
	case l != nil || p.network.FindUnreachable(m.Origin.Peer) != nil:
		f.excluded = driver.AppendBounded(f.excluded, m.Origin.Peer, 3)
		return
	case !p.network.HasLinkCapacity(network.ReserveEssential):
		return
	default:
		l = p.network.Dial(m.Origin.Peer, p.network.NewReply(m, wire.MsgOffer, nil), network.OfferTerms{Reserve: reserveParent * driver.CompareBools(!isFirstHopRelay, false), Purpose: network.PurposeSlot})
	}
	p.place(f, l, slot, depth, isFirstHopRelay)
}

func (p *Protocol) place(f *Feed, l *network.Link, slot time.Duration, parentDepth uint8, isFirstHopRelay bool) {
	if f.IsFirstHopRelay, f.isParentRoot = isFirstHopRelay, isFirstHopRelay; isFirstHopRelay {
		f.searchAt, f.searchCount = 0, 0
	}
	f.Placed, f.placedSlot, f.lateSince, f.searchingUntil = l, slot, 0, 0
	f.placedDepth = (parentDepth + 1) * uint8(driver.CompareBools(!isFirstHopRelay, false))
	l.RecordSubscription(p.Now)
	if l == f.Parent {
		p.SendSubscribe(f, l)
	}
	p.ReconcileFeed(f)
}

// HandleNewNeighbor moves the feeds that waited for l to it, and sends it the feed list.
func (p *Protocol) HandleNewNeighbor(l *network.Link) {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.Placed == l {
			p.ReconcileFeed(f)
		}
	}
	p.greetNeighbor(l)
}
