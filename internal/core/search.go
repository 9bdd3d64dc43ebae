package core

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
	entries                                                     tree.Entries[address]
	searchLimiter, lastHopLimiter, subtreeLimiter, entryLimiter tree.Limiter
}

func (f *feedState) openSearchGate() *searchGate {
	if f.gate == nil {
		f.gate = &searchGate{}
	}
	return f.gate
}

// sendEntry tells the routers on f's route that this newly placed peer has slots.
func (p *Peer) sendEntry(f *feedState) {
	if slot := p.computeSlot(f, 1, false); f.popularity >= minEntryPopularity && slot < tree.NoSlot {
		w := network.NewWriter()
		tree.PutTime(&w, slot)
		p.network.SendToRoot(f.AsFeed(), wire.MsgEntry, w.Bytes, nil)
	}
}

// routeEntry remembers an entry, and passes it on.
func (p *Peer) routeEntry(m *network.Routed) {
	r := &wire.Reader{Bytes: m.Payload}
	if slot, f := tree.GetTime(r), feedOf(p.feeds.GetPublic(m.Feed)); f != nil && !r.HasFailed {
		gate, interval := f.openSearchGate(), passInterval
		if p.isLastHop(f) {
			interval = lastHopInterval
		}
		if gate.entries.Add(m.Origin, slot, p.env.Now); !gate.entryLimiter.Take(entrySpacingFactor*interval, p.env.Now) {
			return
		}
	}
	p.network.ForwardRouted(m)
}

// isLastHop reports whether the next hop toward f is probably one of the routers closest to it.
func (p *Peer) isLastHop(f *feedState) bool {
	next := p.network.SelectNextHop(uint64(f.ID), 0)
	return next != nil && uint64(next.Peer)^uint64(f.ID) < p.network.Table.GetNearDistance()
}

// admitSearch reports whether a search goes on: toward the root, or else to an entry.
func (p *Peer) admitSearch(f *feedState, m *network.Routed, search *tree.Search) bool {
	gate := f.openSearchGate()
	switch {
	case search.WasTop || (search.Weight >= tree.HeavyWeight && gate.subtreeLimiter.Take(passInterval, p.env.Now)):
		return true
	case p.isLastHop(f) && !gate.entries.IsEmpty(p.env.Now) && !gate.lastHopLimiter.Take(lastHopInterval, p.env.Now):
	case gate.searchLimiter.Take(passInterval, p.env.Now):
		return true
	}
	entry, isFound := gate.entries.Take(p.env.Now)
	m.AddressTo(entry)
	return isFound
}

// routeSearch passes a search for a parent one step on, or grants it a slot.
func (p *Peer) routeSearch(m *network.Routed) {
	r := &wire.Reader{Bytes: m.Payload}
	search, f := tree.DecodeSearch(r), feedOf(p.feeds.GetPublic(m.Feed))
	switch {
	case r.HasFailed:
	case search.Phase == tree.PhaseRoute && !p.network.IsDestination(m):
		if f == nil || m.Mode != network.RouteToKey || p.admitSearch(f, m, &search) {
			p.network.ForwardRouted(m)
		}
	case f != nil && m.Origin.Peer != p.env.ID:
		p.searchSubtree(f, m, &search)
	}
}

// searchSubtree takes a search's step at a peer of the tree.
func (p *Peer) searchSubtree(f *feedState, m *network.Routed, search *tree.Search) {
	isLinked := p.network.Links.GetUsable(m.Origin.Peer) != nil
	if f.depth == 0 {
		// The grant and the dial go through the routers, because the few peers at the top have no uplink to spare.
		m.Path = nil
	}
	at := tree.Situation{
		Self: p.env.ID, Origin: m.Origin.Peer, HasParent: f.parent != nil, Frontier: f.frontier, Costs: p.getCosts(f), Fraction: p.env.DrawFraction(),
		OwnSlot: p.computeSlot(f, search.Weight, isLinked), Now: p.env.Now, Depth: f.depth,
	}
	if search.MayBeTop && p.hasTopVacancy(f, search.WasTop) && (isLinked || p.network.MakeRoom(network.ReserveEssential)) && !slices.Contains(search.Excluded, p.env.ID) {
		p.grantSlot(f, m, search.Weight, getTopSlot(at.Costs), true)
		return
	}
	if search.Phase == tree.PhaseDescend {
		// The parent has raised its estimate for this subtree, and is told if that was wrong.
		f.reported.BestSlot = search.SenderSlot + at.Costs.CopyTime
	}
	p.scheduleReview(f, p.env.Now+reportDelay)
	p.feeds.Schedule(f.AsFeed())
	w := network.NewWriter()
	action, child := f.node.Route(search, at)
	search.Encode(&w)
	switch m.Payload = w.Bytes; action {
	case tree.ActionGrant:
		if l := p.selectDisplacedChild(f, search.Weight); l != nil && !isLinked && !p.network.HasLinkCapacity(reserveChild) {
			p.network.CloseLink(l)
		}
		p.grantSlot(f, m, search.Weight, at.OwnSlot-at.Costs.Penalty, false)
	case tree.ActionClimb:
		f.reported.BestSlot = search.SenderSlot
		p.network.SendRoutedOver(f.parent, m)
	case tree.ActionDescend:
		p.network.SendRoutedOver(child.Link, m)
	}
}

func (p *Peer) grantSlot(f *feedState, search *network.Routed, weight uint32, slot time.Duration, isTop bool) {
	f.node.Reserve(search.Origin.Peer, weight, isTop, p.env.Now+reservationTimeout, p.env.Now)
	w := network.NewWriter()
	tree.PutTime(&w, slot)
	w.PutFlags(isTop)
	w.PutByte(f.depth)
	p.network.ForwardRouted(p.network.NewReply(search, wire.MsgSlot, w.Bytes))
}
