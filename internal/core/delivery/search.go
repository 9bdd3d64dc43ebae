package delivery

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A search for a parent follows the route toward the feed's id, and then the reports in the tree. A popular feed's root could
// not take all of them, so each router passes on only a few per second. It sends the others to watchers that have just been placed.
const (
	// passInterval is the spacing of the searches that a router passes on.
	passInterval = 200 * time.Millisecond
	// lastHopInterval replaces it next to the root, where some 30 routes meet, while the router has entries.
	lastHopInterval = time.Second
	// An entry serves several searches, so entries are passed on at entrySpacingFactor times these intervals.
	entrySpacingFactor = 3
	// minEntryPopularity is the number of bits in the watcher count from which placed watchers announce themselves as entries.
	minEntryPopularity = 9
)

// searchGate is a router's state for the searches of one feed.
type searchGate struct {
	entries                                                     tree.Entries[wire.Address]
	searchLimiter, lastHopLimiter, subtreeLimiter, entryLimiter tree.Limiter
}

func (f *Feed) openSearchGate() *searchGate {
	if f.gate == nil {
		f.gate = &searchGate{}
	}
	return f.gate
}

// sendEntry tells the routers on f's route that this newly placed peer has slots.
func (p *Protocol) sendEntry(f *Feed) {
	if slot := p.computeSlot(f, 1, false); f.Popularity >= minEntryPopularity && !p.isBandwidthBound() && slot < tree.NoSlot {
		w := network.NewWriter()
		tree.PutTime(&w, slot)
		p.network.SendToRoot(f.AsFeed(), wire.MsgEntry, w.Bytes, nil)
	}
}

// RouteEntry remembers an entry, and passes it on.
func (p *Protocol) RouteEntry(m *network.Routed) {
	r := &wire.Reader{Bytes: m.Payload}
	if slot, f := tree.GetTime(r), FeedOf(p.feeds.GetPublic(m.Feed)); f != nil && !r.HasFailed {
		gate, interval := f.openSearchGate(), passInterval
		if p.isLastHop(f) {
			interval = lastHopInterval
		}
		if gate.entries.Add(m.Origin, slot, p.Now); !gate.entryLimiter.Take(entrySpacingFactor*interval, p.Now) {
			return
		}
	}
	p.network.ForwardRouted(m)
}

// isLastHop reports whether the next hop toward f is probably one of the routers closest to it.
func (p *Protocol) isLastHop(f *Feed) bool {
	next := p.network.SelectNextHop(uint64(f.ID), 0)
	return next != nil && uint64(next.Peer)^uint64(f.ID) < p.network.Table.GetNearDistance()
}

// AdmitSearch reports whether a search goes on: toward the root, or else to an entry.
func (p *Protocol) AdmitSearch(f *Feed, m *network.Routed, search *tree.Search) bool {
	gate := f.openSearchGate()
	switch {
	case search.WasFirstHopRelay || (search.Weight >= tree.HeavyWeight && gate.subtreeLimiter.Take(passInterval, p.Now)):
		return true
	case p.isLastHop(f) && !gate.entries.IsEmpty(p.Now) && !gate.lastHopLimiter.Take(lastHopInterval, p.Now):
	case gate.searchLimiter.Take(passInterval, p.Now):
		return true
	}
	entry, isFound := gate.entries.Take(p.Now)
	m.AddressTo(entry)
	return isFound
}

// RouteSearch passes a search for a parent one step on, or grants it a slot.
func (p *Protocol) RouteSearch(m *network.Routed) {
	r := &wire.Reader{Bytes: m.Payload}
	search, f := tree.DecodeSearch(r), FeedOf(p.feeds.GetPublic(m.Feed))
	switch {
	case r.HasFailed:
	case search.Phase == tree.PhaseRoute && !p.network.IsDestination(m):
		if f == nil || m.Mode != network.RouteToKey || p.AdmitSearch(f, m, &search) {
			p.network.ForwardRouted(m)
		}
	case f != nil && m.Origin.Peer != p.ID:
		p.searchSubtree(f, m, &search)
	}
}

// searchSubtree takes a search's step at a peer of the tree.
func (p *Protocol) searchSubtree(f *Feed, m *network.Routed, search *tree.Search) {
	isLinked := p.network.Links.GetUsable(m.Origin.Peer) != nil
	if f.Depth == 0 && !search.NeedsPath {
		// The grant and the dial go through the routers, because the few peers at the top have no uplink to spare.
		m.Path = nil
	}
	at := tree.Situation{
		Self: p.ID, Origin: m.Origin.Peer, HasParent: f.Parent != nil, Frontier: f.frontier, Costs: p.getCosts(f), Fraction: p.DrawFraction(),
		OwnSlot: p.computeSlot(f, search.Weight, isLinked), Now: p.Now, Depth: f.Depth,
	}
	if search.MayBeFirstHopRelay && p.hasFirstHopRelayVacancy(f, search.WasFirstHopRelay) && (isLinked || p.network.MakeRoomForSpeed()) && !slices.Contains(search.Excluded, p.ID) {
		p.grantSlot(f, m, search.Weight, getFirstHopRelaySlot(at.Costs), true)
		return
	}
	if search.Phase == tree.PhaseDescend {
		// The parent has raised its estimate for this subtree, and is told if that was wrong.
		f.reported.BestSlot = search.SenderSlot + at.Costs.CopyTime
	}
	p.scheduleReview(f, p.Now+reportDelay)
	p.feeds.Schedule(f.AsFeed())
	w := network.NewWriter()
	action, child := f.Node.Route(search, at)
	search.Encode(&w)
	switch m.Payload = w.Bytes; action {
	case tree.ActionGrant:
		if l := p.SelectDisplacedChild(f, search.Weight); l != nil && !isLinked && !p.network.HasLinkCapacity(reserveChild) {
			p.network.CloseLink(l)
		}
		p.grantSlot(f, m, search.Weight, at.OwnSlot-at.Costs.Penalty, false)
	case tree.ActionClimb:
		f.reported.BestSlot = search.SenderSlot
		p.network.SendRoutedOver(f.Parent, m)
	case tree.ActionDescend:
		p.network.SendRoutedOver(child.Link, m)
	}
}

func (p *Protocol) grantSlot(f *Feed, search *network.Routed, weight uint32, slot time.Duration, isFirstHopRelay bool) {
	f.Node.Reserve(search.Origin.Peer, weight, isFirstHopRelay, p.Now+reservationTimeout, p.Now)
	w := network.NewWriter()
	tree.PutTime(&w, slot)
	w.PutFlags(isFirstHopRelay)
	w.PutByte(f.Depth)
	p.network.ForwardRouted(p.network.NewReply(search, wire.MsgSlot, w.Bytes))
}
