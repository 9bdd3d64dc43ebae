package core

import (
	"cmp"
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
	// reuseSlack is how much later than the frontier, in percent, a slot may be if it needs no new link.
	reuseSlack = 28
	// minOfferGain is how much earlier, in percent, a second offer must be to replace the one just taken.
	minOfferGain = 12
	// A neighbor is asked again for slots after requeryFactor times the link's age, within these bounds.
	requeryFactor      = 3
	minRequeryInterval = 10 * time.Second
	maxRequeryInterval = 5 * time.Minute
	// lateSlack is how much later than the frontier a subtree must be to search again, and minGain what it must gain.
	lateSlack = 35
	minGain   = 15
	// Neighbors are asked for slots in the feeds that at least one in queryRatio tabs watches.
	queryRatio = 60

	minConcurrentSearches = 4
	searchTimeout         = 3 * time.Second
	maxSearchInterval     = 2 * time.Minute
	// lateSubtreeDelay lets a late subtree move as one, before its watchers search by themselves.
	lateSubtreeDelay  = 20 * time.Second
	maxTopSearchCount = 3
	// maxEntrySearchCount searches may start as soon as a neighbor is known as an entry.
	maxEntrySearchCount = 8
	maxQueriedFeeds     = 100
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
	// placed is the link to the parent that the peer chose by its slot, or nil. It may still be opening.
	placed      *network.Link
	placedSlot  time.Duration
	placedDepth uint8
	// searchAt is the earliest time of the next search, and searchingUntil the timeout of the last.
	searchAt, searchingUntil Time
	searchCount              uint8
	// lateSince is when the peer's subtree was first seen to be late, or zero.
	lateSince Time
	// hasQueried means that the neighbors have been asked for a slot.
	hasQueried bool
	// entry is a neighbor that answered with a slot that is too late. A search can enter the tree there.
	entry *network.Link
	// isTop means that a root has accepted the peer as a top.
	isTop    bool
	excluded []PeerID
}

// isPlaced reports whether f comes from the parent that the peer chose.
func (f *feedState) isPlaced() bool { return f.parent != nil && f.parent == f.placed }

// isHub reports whether the peer has a lasting part in f's tree, unlike a relay on somebody's route.
func (f *feedState) isHub() bool { return f.IsWatched || f.node.HasPlacedChild() }

func addPercent(value time.Duration, percent int) time.Duration {
	return value * time.Duration(100+percent) / 100
}

// mayLeaveRoute reports whether f can have a placed parent. A holder's parent is the root.
func (p *Peer) mayLeaveRoute(f *feedState) bool {
	return f.isHub() && !p.feeds.IsFetchedLocally(f.AsFeed()) && (p.network.Role == network.RoleLeaf || (!p.isHolding(f) && (!f.isTop || p.hasTreeLinks(f))))
}

// needsParent reports whether f should be taken off its route.
func (p *Peer) needsParent(f *feedState) bool {
	return f.placed == nil && f.parent != nil && p.mayLeaveRoute(f) &&
		(p.network.Role == network.RoleLeaf || (!f.node.HasChildOnRoute() && (!p.hasFewLeaves() || f.isLarge())))
}

// getParentReserve returns the number of links that a link to a parent must leave free.
func (p *Peer) getParentReserve() int {
	if p.network.Role == network.RoleLeaf {
		return reserveParent
	}
	return reserveRouterParent
}

// isLate reports whether f's subtree gets its updates more than lateSlack after the frontier.
func (f *feedState) isLate() bool {
	mean := f.node.BuildReport(f.IsWatched, tree.NoSlot).MeanArrival
	if f.hasChildren() {
		mean = mean * 11 / 10
	}
	return f.frontier != 0 && mean < tree.NoSlot && mean > addPercent(f.frontier, lateSlack)
}

// runPlacement asks the neighbors for slots, and starts the searches that are due. Feeds with
// few watchers go first, because the parents that they find are likely to have the popular ones too.
func (p *Peer) runPlacement() {
	if p.network.Join.JoinedAt == 0 || p.network.Role == network.RoleJoining {
		return
	}
	p.releaseParentLink()
	var due, unqueried []*feedState
	openCount := 0
	for _, entry := range p.feeds.Entries {
		f := feedOf(entry.Feed)
		if !f.isHub() || f.parent == nil {
			continue
		}
		if f.placed != nil && f.placed.State == network.LinkClosed {
			p.dropPlacement(f, f.placed != f.parent)
		}
		if p.mayServeChildren() && p.getUplinkLoad(f) > minMeasuredLoad {
			p.network.Transport.MeasureUplink()
		}
		needsParent := p.needsParent(f)
		if !f.isPlaced() || !f.isLate() || p.isDirect(f) || f.isTop {
			f.lateSince = 0
		} else if f.lateSince == 0 {
			f.lateSince = p.env.Now
		}
		isLate := f.lateSince != 0 && p.env.Now-f.lateSince >= lateSubtreeDelay/time.Duration(min(f.sumWeights()+1, 20))*2
		switch {
		case p.env.Now < f.searchingUntil || (f.placed != nil && f.placed.State < network.LinkReady):
			openCount++
		case f.needsRoot():
			if p.env.Now >= f.searchAt {
				due = append(due, f)
			}
		case needsParent && !f.hasQueried && f.Announcement != nil && p.isWorthQuery(f):
			f.hasQueried, unqueried = true, append(unqueried, f)
			if f.node.HasPlacedChild() {
				due = append(due, f)
			}
		case needsParent && f.entry != nil && f.searchCount < maxEntrySearchCount:
			due = append(due, f)
		case (needsParent || isLate || p.mayFillTopVacancy(f)) && p.env.Now >= f.searchAt && f.Announcement != nil:
			due = append(due, f)
		}
	}
	for _, l := range p.network.Links.All {
		p.querySlots(l, unqueried)
	}
	slices.SortStableFunc(due, func(a, b *feedState) int {
		return cmp.Or(driver.CompareBools(b.isLarge(), a.isLarge()), cmp.Compare(b.sumWeights(), a.sumWeights()), cmp.Compare(a.popularity, b.popularity))
	})
	for _, f := range due[:max(0, min(len(due), max(minConcurrentSearches, (len(due)+openCount)/2)-openCount))] {
		// A subtree needs its parent more than the peer needs its reserve.
		reserve := (p.getParentReserve() + openCount) * driver.CompareBools(f.node.SumWeights() < tree.HeavyWeight, false)
		if p.network.HasLinkCapacity(reserve) && !p.network.IsCongested() && p.network.Transport.TakeRepairTokens(1, transport.UrgencyLow) {
			p.searchParent(f)
			openCount++
		}
	}
}

// releaseParentLink gives a router's link to a parent back to the overlay, if that needs it.
func (p *Peer) releaseParentLink() {
	if p.network.Role == network.RoleRouter && !p.network.HasLinkCapacity(minRouterFreeLinks) {
		if index := slices.IndexFunc(p.network.Links.All, (*network.Link).IsParentLink); index >= 0 {
			p.network.CloseLink(p.network.Links.All[index])
		}
	}
}

// estimateWatchedFraction returns the fraction of all tabs that watch f, or up to twice that.
func (p *Peer) estimateWatchedFraction(f *feedState) float64 {
	return float64(uint64(1)<<f.popularity) / p.network.EstimateTabCount()
}

// isWorthQuery reports whether enough tabs watch f that a neighbor may have an early slot.
func (p *Peer) isWorthQuery(f *feedState) bool {
	return p.estimateWatchedFraction(f)*queryRatio >= 1 || !p.network.HasLinkCapacity(p.getParentReserve())
}

// dropPlacement returns f to its route. hasFailed keeps the next search from finding the same parent.
func (p *Peer) dropPlacement(f *feedState, hasFailed bool) {
	if f.isTop = f.isTop && p.hasTreeLinks(f) && f.isHub(); hasFailed {
		f.excluded = driver.AppendBounded(f.excluded, f.placed.Peer, 3)
	} else {
		f.searchAt, f.searchCount = 0, 0
	}
	f.placed, f.hasQueried, f.searchingUntil = nil, false, 0
	p.scheduleReview(f, p.env.Now)
	p.feeds.Schedule(f.AsFeed())
}

func (p *Peer) searchParent(f *feedState) {
	report := f.node.BuildReport(f.IsWatched, tree.NoSlot)
	search := tree.Search{Weight: max(report.Weight, 1), HasChildren: f.node.HasPlacedChild(), Limit: tree.NoSlot, Excluded: f.excluded}
	if !search.HasChildren {
		search.Weight = 1
	}
	if p.network.Role == network.RoleLeaf && f.isLarge() && !p.isSlowFor(f) && p.getCopyTime(f) < f.getCopyTime(transport.AssumedUplinkRate)/2 {
		// A fast uplink can carry a subtree, and is placed like one.
		search.Weight = max(search.Weight, 2)
	}
	// A subtree's search starts at the root.
	search.HasChildren, f.hasTopVacancy = search.HasChildren || p.mayFillTopVacancy(f), false
	search.MayBeTop, search.WasTop = f.isTop || p.mayBeTop(f), f.isTop
	if f.isTop = f.isTop && f.searchCount < maxTopSearchCount; report.Arrival < tree.NoSlot && !search.WasTop {
		// The subtree takes as long to spread an update wherever it is.
		search.Target = f.frontier - max(report.MeanArrival-report.Arrival, 0)
		if f.placed != nil {
			search.Limit = report.Arrival - f.frontier*time.Duration(minGain)/100
		}
	}
	f.searchingUntil = p.env.Now + max(searchTimeout, 12*p.network.Transport.GetTypicalRoundTrip())
	backoff := f.searchCount
	if f.placed == nil && (p.network.Role == network.RoleLeaf || f.popularity >= minEntryPopularity) {
		// Routers drop searches until a young tree has enough entries.
		backoff, f.hasQueried = backoff/4, f.hasQueried && f.searchCount >= maxEntrySearchCount
	}
	f.searchAt = p.env.Now + p.env.AddJitter(min(searchTimeout<<min(backoff, 6), maxSearchInterval))
	f.searchCount = min(f.searchCount+1, 100)
	w := network.NewWriter()
	search.Encode(&w)
	m := p.network.NewRouted(wire.MsgSearch, f.ID, w.Bytes)
	if entry := f.takeSearchEntry(&search); entry != nil {
		// The grant and the dial return along the search's path, so no router carries them.
		m.AddressTo(address{Peer: entry.Peer}).Path = []PeerID{p.env.ID}
	}
	if next, _ := p.network.SelectRoute(m); next != nil {
		p.network.SendRoutedOver(next, m)
	}
}

// takeSearchEntry returns a neighbor that is in f's tree and not below this peer, or nil.
func (f *feedState) takeSearchEntry(search *tree.Search) *network.Link {
	entry := f.entry
	switch f.entry = nil; {
	case search.WasTop:
	case f.isPlaced() && f.parent.IsUsable():
		return f.parent
	case entry != nil && entry.IsUsable() && !search.HasChildren:
		return entry
	}
	return nil
}

// handleSlot links to the peer that granted a slot.
func (p *Peer) handleSlot(m *network.Routed, r *wire.Reader) {
	slot, f := tree.GetTime(r), feedOf(p.feeds.GetPublic(m.Feed))
	var isTop bool
	r.GetFlags(&isTop)
	depth := min(r.GetByte(), network.MaxHops)
	if r.HasFailed || f == nil || p.env.Now >= f.searchingUntil || m.Origin.Peer == p.env.ID {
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
		l = p.network.Dial(m.Origin.Peer, p.network.NewReply(m, wire.MsgOffer, nil), network.OfferTerms{Reserve: reserveParent * driver.CompareBools(!isTop, false), Purpose: network.PurposeSlot})
	}
	p.place(f, l, slot, depth, isTop)
}

func (p *Peer) place(f *feedState, l *network.Link, slot time.Duration, parentDepth uint8, isTop bool) {
	if f.isTop, f.isParentRoot = isTop, isTop; isTop {
		f.searchAt, f.searchCount = 0, 0
	}
	f.placed, f.placedSlot, f.lateSince, f.searchingUntil = l, slot, 0, 0
	f.placedDepth = (parentDepth + 1) * uint8(driver.CompareBools(!isTop, false))
	l.NoteSubscription(p.env.Now)
	if l == f.parent {
		p.sendSubscribe(f, l)
	}
	p.reviewFeed(f)
}

// greetNeighbor moves the feeds that waited for l to it, and asks it for slots in the others.
func (p *Peer) greetNeighbor(l *network.Link) {
	var feeds []*feedState
	for _, entry := range p.feeds.Entries {
		if f := feedOf(entry.Feed); f.placed == l {
			p.reviewFeed(f)
		} else if f.hasQueried && p.needsParent(f) {
			feeds = append(feeds, f)
		}
	}
	p.querySlots(l, feeds)
}

// hasExclusiveLink reports whether the link to f's placed parent would close without f.
func (p *Peer) hasExclusiveLink(f *feedState) bool {
	l := f.parent
	return f.isPlaced() && !f.isTop && l.SubscriptionCount == 1 && p.env.Now >= l.PinnedUntil && !l.IsKeptForOverlay()
}

// querySlots asks l for slots in the unplaced feeds and, at growing intervals, in those whose own link it could replace.
func (p *Peer) querySlots(l *network.Link, unplaced []*feedState) {
	if !l.IsUsable() || l.Via != nil || l.IsMobile || l.IsAvoided(p.env.Now) || (p.network.Role != network.RoleLeaf && !p.hasFewLeaves() && l.DeclaredRole != network.RoleLeaf) {
		return
	}
	feeds := slices.Clip(unplaced)
	if p.env.Now >= l.RequeryAt {
		l.RequeryAt = p.env.Now + p.env.AddJitter(min(max(requeryFactor*(p.env.Now-l.ReadyAt), minRequeryInterval), maxRequeryInterval))
		for _, entry := range p.feeds.Entries {
			if f := feedOf(entry.Feed); f.parent != l && p.hasExclusiveLink(f) {
				feeds = append(feeds, f)
			}
		}
	}
	if len(feeds) == 0 {
		return
	}
	w := network.NewWriter()
	// An unplaced feed takes any slot if the peer has no link to spare.
	w.PutFlags(!p.network.HasLinkCapacity(p.getParentReserve()))
	w.PutByte(byte(min(len(unplaced), maxQueriedFeeds)))
	for _, f := range feeds[:min(len(feeds), maxQueriedFeeds)] {
		w.PutUint64(uint64(f.ID))
	}
	p.network.Transport.SendOnce(&l.Link, network.Message{Kind: wire.MsgSlotQuery, Head: w.Bytes}.ToTransport())
}

// handleSlotOffer takes a neighbor's slot, unless that neighbor may be in this peer's own subtree.
func (p *Peer) handleSlotOffer(l *network.Link, r *wire.Reader) {
	for len(r.Bytes) > 0 {
		f, slot, depth := feedOf(p.feeds.GetPublic(FeedID(r.GetUint64()))), tree.GetTime(r), min(r.GetByte(), network.MaxHops)
		if r.HasFailed || f == nil || f.parent == nil || f.isTop || f.node.FindChild(l) != nil || slices.Contains(f.excluded, l.Peer) {
			continue
		}
		if slot >= tree.NoSlot {
			f.entry = l
			continue
		}
		isEarlier := f.placed != nil && slot < addPercent(f.placedSlot, -minOfferGain) && p.env.Now-f.parentSince < searchTimeout
		savesLink := p.hasExclusiveLink(f) && (l.SubscriptionCount > 0 || l.IsKeptForOverlay())
		if (p.needsParent(f) || isEarlier || savesLink) && (!f.node.HasPlacedChild() || (depth < f.depth && slot <= f.node.GetArrival())) {
			p.place(f, l, slot, depth, false)
		}
	}
}
