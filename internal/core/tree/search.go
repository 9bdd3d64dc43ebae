package tree

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// minClimbWeight is the subtree in which a search looks, unless that has no good slot. It spreads a popular feed's searches.
	minClimbWeight = 600
	// climbRatio times a subtree's own weight is the least that it looks in.
	climbRatio = 32
	// HeavyWeight is the size from which subtrees are few.
	HeavyWeight = 24
	// A peer with such a subtree, or down to maxLimitedDepth, passes up one search for a lighter
	// one per climbInterval, and serves the others from its own subtree.
	maxLimitedDepth  = 1
	climbInterval    = 2 * time.Second
	maxReturnCount   = 3
	maxExcludedCount = 3
)

// Phase is the part of its way that a search is on.
type Phase uint8

// The phases, in order.
const (
	// PhaseRoute follows the overlay toward the feed's id, up to the first peer in the tree.
	PhaseRoute Phase = iota
	PhaseClimb
	PhaseDescend
)

// Search looks for a parent.
type Search struct {
	Phase Phase
	// Weight is that of the searching peer's subtree, and HasChildren says whether it has one.
	Weight      uint32
	HasChildren bool
	// MayBeFirstHopRelay says that the peer could be a first-hop relay, and WasFirstHopRelay that it was one under an earlier root.
	MayBeFirstHopRelay, WasFirstHopRelay bool
	// NeedsPath means that the peer has no address, so the grant has to return along the path of the search.
	NeedsPath bool
	// Target is the slot that keeps a subtree on time, and Limit the latest that is worth a new link.
	Target, Limit time.Duration
	// Sender is the last peer that had the search. Its subtree's earliest slot is SenderSlot if the
	// search climbs; if it descends, that is what the sender expects of the receiver's.
	Sender      wire.PeerID
	SenderSlot  time.Duration
	ReturnCount uint8
	// Excluded are peers that the searching one could not link to, or that failed it.
	Excluded []wire.PeerID
}

// Encode writes s.
func (s *Search) Encode(w *wire.Writer) {
	w.PutRaw([]byte{byte(s.Phase), s.ReturnCount})
	w.PutFlags(s.HasChildren, s.MayBeFirstHopRelay, s.WasFirstHopRelay, s.NeedsPath)
	w.PutUvarint(uint64(s.Weight))
	for _, value := range [...]time.Duration{s.Target, s.Limit, s.SenderSlot} {
		PutTime(w, value)
	}
	w.PutUint64(uint64(s.Sender))
	w.PutPeers(s.Excluded[max(0, len(s.Excluded)-maxExcludedCount):])
}

// DecodeSearch reads what Search.Encode wrote.
func DecodeSearch(r *wire.Reader) Search {
	s := Search{Phase: Phase(r.GetByte()), ReturnCount: r.GetByte()}
	r.GetFlags(&s.HasChildren, &s.MayBeFirstHopRelay, &s.WasFirstHopRelay, &s.NeedsPath)
	s.Weight, s.Target, s.Limit, s.SenderSlot = uint32(r.GetCount(MaxWeight)), GetTime(r), GetTime(r), GetTime(r)
	s.Sender, s.Excluded = wire.PeerID(r.GetUint64()), r.GetPeers(maxExcludedCount)
	if s.Phase > PhaseDescend {
		r.Fail()
	}
	return s
}

// Action is what a peer does with a search.
type Action uint8

// The actions.
const (
	ActionDrop Action = iota
	ActionGrant
	ActionClimb
	ActionDescend
)

// Situation is what the peer that has a search knows beside its Node.
type Situation struct {
	Self, Origin wire.PeerID
	HasParent    bool
	// OwnSlot is this peer's slot for the searching peer, or NoSlot.
	OwnSlot  time.Duration
	Frontier time.Duration
	Costs    Costs
	// Fraction is uniform in [0, 1).
	Fraction float64
	Now      wire.Time
	// Depth is the number of hops from a holder.
	Depth uint8
}

// Route decides the next step of search, and updates it for the next peer. The child is set for ActionDescend.
func (n *Node[L]) Route(search *Search, at Situation) (Action, *Child[L]) {
	if search.Phase == PhaseClimb {
		// A search that comes up brings a newer report than the last.
		if index := slices.IndexFunc(n.children, func(c Child[L]) bool { return c.Peer == search.Sender }); index >= 0 {
			n.children[index].BestSlot = search.SenderSlot
		}
	}
	if slices.Contains(search.Excluded, at.Self) {
		at.OwnSlot = NoSlot
	}
	tolerance := max(at.Frontier/24, timeUnit)
	child, childSlot := n.selectChild(search, &at, tolerance)
	best := min(at.OwnSlot, childSlot)
	isWide := n.SumWeights() >= max(minClimbWeight, climbRatio*search.Weight) && best <= at.Frontier+tolerance
	isMisled := search.Phase == PhaseDescend && best > search.SenderSlot+4*tolerance && search.ReturnCount < maxReturnCount
	if isMisled {
		search.ReturnCount++
	}
	search.Sender, search.SenderSlot = at.Self, best
	// An entry may be below the searching peer, so a search stops climbing only in a subtree that is larger than its own.
	isLimited := search.Weight < HeavyWeight && (at.Depth <= maxLimitedDepth || n.SumWeights() >= max(HeavyWeight, 2*search.Weight))
	if at.HasParent && (isMisled || (search.Phase != PhaseDescend && !isWide && search.ReturnCount == 0)) &&
		(!isLimited || n.climbLimiter.Take(climbInterval, at.Now)) {
		search.Phase = PhaseClimb
		return ActionClimb, nil
	}
	search.Phase = PhaseDescend
	if search.HasChildren {
		// A subtree goes before the lighter children of any peer, so it takes the lowest level that is early enough.
		if lower := n.selectEarlyChild(search, &at); lower != nil {
			search.SenderSlot = search.Target
			return ActionDescend, lower
		}
	}
	switch {
	case best > search.Limit || best >= NoSlot:
		return ActionDrop, nil
	case at.OwnSlot <= childSlot+tolerance:
		return ActionGrant, nil
	}
	search.SenderSlot = child.BestSlot
	// Searches that follow before the next report should not all go the same way.
	child.BestSlot += at.Costs.CopyTime
	return ActionDescend, child
}

func (s *Search) mayEnter(origin, peer wire.PeerID, weight uint32) bool {
	return peer != origin && (weight > 1 || !slices.Contains(s.Excluded, peer))
}

// selectChild returns a random child among those with about the earliest slot, and that slot.
func (n *Node[L]) selectChild(search *Search, at *Situation, tolerance time.Duration) (*Child[L], time.Duration) {
	best := NoSlot
	for c := range n.iterateActive() {
		if search.mayEnter(at.Origin, c.Peer, c.Weight) {
			best = min(best, c.BestSlot)
		}
	}
	return n.drawChild(at.Fraction, func(c *Child[L]) bool {
		return c.BestSlot < NoSlot && c.BestSlot <= best+tolerance && search.mayEnter(at.Origin, c.Peer, c.Weight)
	}), best
}

// selectEarlyChild returns a random child that could itself serve the searching subtree on time, or nil.
func (n *Node[L]) selectEarlyChild(search *Search, at *Situation) *Child[L] {
	return n.drawChild(at.Fraction, func(c *Child[L]) bool {
		return c.Weight > search.Weight && c.BestSlot < NoSlot && c.Arrival+at.Costs.HopTime+2*at.Costs.CopyTime <= min(search.Target, search.Limit) &&
			search.mayEnter(at.Origin, c.Peer, 0) && search.ReturnCount == 0
	})
}

func (n *Node[L]) drawChild(fraction float64, isCandidate func(*Child[L]) bool) *Child[L] {
	var buffer [32]*Child[L]
	candidates := buffer[:0]
	for c := range n.iterateActive() {
		if isCandidate(c) {
			candidates = append(candidates, c)
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return candidates[int(fraction*float64(len(candidates)))]
}
