package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A slot at a neighbor needs no new link. The feed lists say whom to ask, and the answer has the present slot.
const (
	// reuseSlack is how much later than the frontier, in percent, a slot may be if it needs no new link.
	reuseSlack = 28
	// minOfferGain is how much earlier, in percent, a second offer must be to replace the one just taken.
	minOfferGain = 12
	// A feed without a placed parent asks maxQueriedNeighbors at once, or one if any slot will do.
	maxQueriedNeighbors = 3
	maxQueriedFeeds     = 80
	// A move costs as much as three updates, and those with the greatest gains come first. So the placed
	// feeds ask for better slots at intervals of the peer's age over moveAgeRatio, within these bounds.
	moveAgeRatio    = 40
	minMoveInterval = 500 * time.Millisecond
	maxMoveInterval = 3 * time.Second
	// A listed slot is asked for again after the link's age, within these bounds.
	minQueryInterval = 8 * time.Second
	maxQueryInterval = 5 * time.Minute
)

// listedSlot is a slot in the list of p.neighbors[neighborIndex].
type listedSlot struct {
	feed          *Feed
	listing       *tree.Listing
	neighborIndex int
	gain          time.Duration
}

func getQueryInterval(linkAge time.Duration) time.Duration {
	return min(max(linkAge, minQueryInterval), maxQueryInterval)
}

// forgetQueries lets f ask each neighbor again.
func (p *Protocol) forgetQueries(f *Feed) {
	f.queryCount = 0
	for _, n := range p.neighbors {
		if listing := n.listings.Find(f.ID); listing != nil {
			listing.IsQueried = false
		}
	}
}

// reviewListedSlots runs on each tick.
func (p *Protocol) reviewListedSlots() {
	for index := range p.neighbors {
		if n := &p.neighbors[index]; p.Now >= n.forgetQueriesAt {
			n.forgetQueriesAt = p.Now + getQueryInterval(p.Now-n.link.ReadyAt)
			for index := range n.listings {
				n.listings[index].IsQueried = false
			}
		}
	}
	p.querySlots(!p.network.IsCongested() && p.moveLimiter.IsReady(p.getMoveInterval(), p.Now))
}

func (p *Protocol) getMoveInterval() time.Duration {
	return min(max((p.Now-p.StartedAt)/moveAgeRatio, minMoveInterval), maxMoveInterval)
}

// getStandbyAllowance returns by how much a listed slot, which follows the copies for standby children, may be later than a placed child's.
func (p *Protocol) getStandbyAllowance() time.Duration {
	return p.network.Transport.GetTypicalRoundTrip() / 8 * time.Duration(driver.CompareBools(!p.isBandwidthBound(), false))
}

// appendListedSlots appends the count earliest slots of f that have not been asked for. A placed feed needs a better one than its own.
func (p *Protocol) appendListedSlots(slots []listedSlot, f *Feed, count int) []listedSlot {
	start := len(slots)
	for index := range p.neighbors {
		l, listing := p.neighbors[index].link, p.neighbors[index].listings.Find(f.ID)
		if listing == nil || !listing.OffersSlot || listing.IsQueried {
			continue
		}
		slot := listing.GetSlot() - p.getStandbyAllowance()
		if (f.Placed == nil || (l != f.Parent && p.isBetterSlot(f, l, slot))) && l.IsUsable() && !l.IsAvoided(p.Now) && p.mayChooseParent(f, l) {
			slots = append(slots, listedSlot{f, listing, index, f.Node.GetArrival() - slot})
		}
	}
	sortByGain(slots[start:])
	return slots[:min(len(slots), start+count)]
}

func sortByGain(slots []listedSlot) {
	slices.SortStableFunc(slots, func(a, b listedSlot) int { return cmp.Compare(b.gain, a.gain) })
}

func (p *Protocol) mayChooseParent(f *Feed, l *network.Link) bool {
	return !f.HasChild(l) && !slices.Contains(f.excluded, l.Peer)
}

// querySlots asks for the listed slots that would replace a route, and if mayMove for some that would improve on a placed parent.
func (p *Protocol) querySlots(mayMove bool) {
	var slots, moves []listedSlot
	takesAnySlot, neighborCount := !p.network.HasLinkCapacity(p.getParentReserve()), maxQueriedNeighbors
	if takesAnySlot || p.isBandwidthBound() {
		neighborCount = 1
	}
	for _, entry := range p.feeds.Entries {
		switch f := FeedOf(entry.Feed); {
		case p.Now < f.queryingUntil:
		case p.needsParent(f):
			slots = p.appendListedSlots(slots, f, neighborCount)
		case mayMove && f.IsPlaced():
			moves = p.appendListedSlots(moves, f, 1)
		}
	}
	// A query lists the feeds without a placed parent first.
	for sortByGain(moves); len(moves) > 0 && p.moveLimiter.Take(p.getMoveInterval(), p.Now); moves = moves[1:] {
		slots = append(slots, moves[0])
	}
	slices.SortStableFunc(slots, func(a, b listedSlot) int { return cmp.Compare(a.neighborIndex, b.neighborIndex) })
	for len(slots) > 0 {
		count := 1
		for count < min(len(slots), maxQueriedFeeds) && slots[count].neighborIndex == slots[0].neighborIndex {
			count++
		}
		p.sendSlotQuery(slots[:count], takesAnySlot)
		slots = slots[count:]
	}
}

// sendSlotQuery asks one neighbor for its slots.
func (p *Protocol) sendSlotQuery(slots []listedSlot, takesAnySlot bool) {
	const unplacedCountIndex = 1
	w := network.NewWriter()
	w.PutFlags(takesAnySlot, p.isBandwidthBound())
	w.PutByte(0)
	for _, slot := range slots {
		f := slot.feed
		if f.Placed == nil {
			w.Bytes[unplacedCountIndex]++
			f.queryCount += uint8(driver.CompareBools(p.Now >= f.queryingUntil && f.queryCount < 2, false))
		}
		slot.listing.IsQueried, f.queryingUntil = true, p.Now+3*p.network.Transport.GetTypicalRoundTrip()
		w.PutUint64(uint64(f.ID))
	}
	l := p.neighbors[slots[0].neighborIndex].link
	p.network.Transport.SendOnce(&l.Link, network.Message{Kind: wire.MsgSlotQuery, Head: w.Bytes}.ToTransport())
}

// HandleSlotQuery offers a neighbor the slots that are early enough to spare it a new link. tree.NoSlot offers an entry, which only a feed without a placed parent needs.
func (p *Protocol) HandleSlotQuery(l *network.Link, r *wire.Reader) {
	var takesAnySlot, isBound, hasSlot bool
	var w wire.Writer
	r.GetFlags(&takesAnySlot, &isBound)
	takesAnySlot = takesAnySlot || (isBound && p.isBandwidthBound())
	for index, unplacedCount := 0, int(r.GetByte()); len(r.Bytes) > 0 && index < maxQueriedFeeds; index++ {
		f := FeedOf(p.feeds.GetPublic(wire.FeedID(r.GetUint64())))
		if r.HasFailed || f == nil || f.Parent == l || f.Placed == l {
			continue
		}
		slot, isUnplaced := p.computeSlot(f, 1, true), index < unplacedCount
		switch {
		case slot < tree.NoSlot && (takesAnySlot || slot <= p.addSlack(f, reuseSlack, l.IsMobile)):
			slot, hasSlot = slot-p.getCosts(f).Penalty, true
			// Many neighbors may ask within one tick.
			p.uplinkLoad += p.getCopyLoad(f)
		case isUnplaced && f.IsPlaced() && p.MayServeChildren() && p.DrawFraction()*p.estimateWatchedFraction(f) < entryFraction:
			slot = tree.NoSlot
		default:
			continue
		}
		w.PutUint64(uint64(f.ID))
		tree.PutTime(&w, slot)
		w.PutByte(f.Depth)
		w.PutFlags(!f.IsPlaced() && !p.isHolding(f))
	}
	if m := (network.Message{Kind: wire.MsgSlotOffer, Head: w.Bytes}); hasSlot {
		p.network.Send(l, m)
	} else if len(w.Bytes) > 0 {
		p.network.Transport.SendOnce(&l.Link, m.ToTransport())
	}
}

// HandleSlotOffer takes a neighbor's slot, unless that neighbor may be in this peer's own subtree.
func (p *Protocol) HandleSlotOffer(l *network.Link, r *wire.Reader) {
	for len(r.Bytes) > 0 {
		f, slot, depth := FeedOf(p.feeds.GetPublic(wire.FeedID(r.GetUint64()))), tree.GetTime(r), min(r.GetByte(), network.MaxHops)
		var isOnRoute bool
		if r.GetFlags(&isOnRoute); r.HasFailed || f == nil || f.Parent == nil || f.IsFirstHopRelay || !p.mayChooseParent(f, l) {
			continue
		}
		if slot >= tree.NoSlot {
			f.entry = l
			continue
		}
		if listing := p.openNeighbor(l).listings.Find(f.ID); listing != nil {
			listing.SetSlot(max(listing.GetSlot(), slot+p.getStandbyAllowance()))
		}
		isEarlier := f.Placed != nil && slot < addPercent(f.placedSlot, -minOfferGain) && p.Now-f.parentSince < searchTimeout
		if (p.needsParent(f) || isEarlier || p.isBetterSlot(f, l, slot)) && f.closesNoLoop(slot, depth, isOnRoute) {
			p.place(f, l, slot, depth, false)
		}
	}
}

// closesNoLoop reports whether f may take slot at a neighbor of depth. Peers on their routes offer each other slots at the same time, so they keep to the order of depths.
func (f *Feed) closesNoLoop(slot time.Duration, depth uint8, isOnRoute bool) bool {
	if f.Node.HasPlacedChild() {
		return depth < f.Depth && slot <= f.Node.GetArrival()
	}
	return !isOnRoute || depth < f.Depth || f.Announcement == nil || !f.isReceiving()
}

// hasExclusiveLink reports whether the link to f's placed parent would close without f.
func (p *Protocol) hasExclusiveLink(f *Feed) bool {
	l := f.Parent
	return f.IsPlaced() && !f.IsFirstHopRelay && l.SubscriptionCount == 1 && p.Now >= l.PinnedUntil && !l.IsKeptForOverlay()
}

// isBetterSlot reports whether placed feed f should move to slot at l: that closes a link, or is much earlier.
func (p *Protocol) isBetterSlot(f *Feed, l *network.Link, slot time.Duration) bool {
	if !f.IsPlaced() || f.IsFirstHopRelay || p.isDirect(f) {
		return false
	}
	savesLink := p.hasExclusiveLink(f) && (l.SubscriptionCount > 0 || l.IsKeptForOverlay())
	return (savesLink && slot <= p.addSlack(f, reuseSlack, p.Options.IsMobile)) || slot < f.Node.GetArrival()-p.getMinGain(f)
}
