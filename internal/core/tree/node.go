package tree

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxWeight bounds the number of watchers in a subtree.
	MaxWeight = 1 << 24
	// NoSlot is later than every slot.
	NoSlot   = time.Minute
	timeUnit = 4 * time.Millisecond
)

// PutTime writes a slot or an arrival time.
func PutTime(w *wire.Writer, value time.Duration) {
	w.PutUvarint(uint64(min(max(value, 0), NoSlot) / timeUnit))
}

// GetTime reads what PutTime wrote.
func GetTime(r *wire.Reader) time.Duration {
	return time.Duration(r.GetCount(int(NoSlot/timeUnit))) * timeUnit
}

// Report describes a subtree to its parent.
type Report struct {
	// Weight is the number of watchers.
	Weight uint32
	// Arrival is when the subtree's top gets an update, and MeanArrival when its watchers do.
	Arrival, MeanArrival time.Duration
	// BestSlot is the earliest slot for a watcher that needs a new link.
	BestSlot time.Duration
}

// Encode writes r.
func (r Report) Encode(w *wire.Writer) {
	w.PutUvarint(uint64(r.Weight))
	for _, value := range [...]time.Duration{r.Arrival, r.MeanArrival, r.BestSlot} {
		PutTime(w, value)
	}
}

// DecodeReport reads what Report.Encode wrote.
func DecodeReport(r *wire.Reader) Report {
	return Report{Weight: uint32(r.GetCount(MaxWeight)), Arrival: GetTime(r), MeanArrival: GetTime(r), BestSlot: GetTime(r)}
}

// Supersedes reports whether r differs enough from the last report to be sent. frontier is the feed's.
func (r Report) Supersedes(sent Report, frontier time.Duration, isPlaced bool) bool {
	if !isPlaced && min(r.BestSlot, sent.BestSlot) >= NoSlot {
		// A route's watchers are about to leave it.
		return r.Weight > 2*sent.Weight || 2*r.Weight < sent.Weight
	}
	tolerance := max(frontier/16, 2*timeUnit)
	isSlotUseful := min(r.BestSlot, sent.BestSlot) <= frontier+4*tolerance || r.Weight > 1
	return 4*r.Weight > 5*sent.Weight || 5*r.Weight < 4*sent.Weight || (r.MeanArrival-sent.MeanArrival).Abs() > 2*tolerance ||
		(isSlotUseful && (r.BestSlot-sent.BestSlot).Abs() > tolerance)
}

// DiffersGreatly reports whether the subtree has doubled or halved since sent, or has gained or lost all its watchers, children or slots.
func (r Report) DiffersGreatly(sent Report) bool {
	lower, higher := min(r.Weight, sent.Weight), max(r.Weight, sent.Weight)
	return higher > 2*(lower+1) || (lower <= 1 && higher > lower) || (r.BestSlot < NoSlot) != (sent.BestSlot < NoSlot)
}

// Child is a neighbor that subscribed through this peer, over a link of type L.
type Child[L comparable] struct {
	Link L
	Peer wire.PeerID
	Report
	// Serial orders the messages of the child.
	Serial uint64
	// IsPlaced means that the child chose this peer by its slot, and not as the next hop toward the feed's id.
	IsPlaced bool
	// IsDirect means that the fetchers send to the child too, and IsFirstHopRelay that they do so although it is not a holder.
	IsDirect, IsFirstHopRelay bool
	// NeedsRoute means that the child is on its route and has placed watchers below it. A parent
	// that took a placed parent itself could get its updates from one of those.
	NeedsRoute bool
	// HasStandby means that the child has a timely second source, so a lost copy delays it little.
	HasStandby bool
	// isSuspended marks a child whose link fails. It keeps its subscription, but its subtree is not counted or searched.
	isSuspended bool
}

// Costs is what a further child costs at one peer.
type Costs struct {
	// HopTime is a link's delay, and CopyTime the uplink's time for one copy of an update.
	HopTime, CopyTime time.Duration
	// Penalty makes the slots of a peer that is likely to leave, or has other work, look later.
	Penalty time.Duration
}

type reservation struct {
	peer            wire.PeerID
	weight          uint32
	isFirstHopRelay bool
	until           wire.Time
}

// Node is one peer's position in one feed's tree. The zero value has no children and no arrival time.
type Node[L comparable] struct {
	children     []Child[L]
	reservations []reservation
	climbLimiter Limiter
	// arrivals holds the last samples, in units of timeUnit. Their median ignores a single lost packet.
	arrivals [3]uint16
	// arrival follows that median, slowly unless it jumps.
	arrival    time.Duration
	hasArrival bool
}

// ListChildren returns the children, heaviest first. The caller must not change them.
func (n *Node[L]) ListChildren() []Child[L] { return n.children }

// FindChild returns the child on link, or nil. It is valid until the children change.
func (n *Node[L]) FindChild(link L) *Child[L] {
	for index := range n.children {
		if n.children[index].Link == link {
			return &n.children[index]
		}
	}
	return nil
}

// SetChild adds a child, or replaces the one on its link unless that has a later Serial. Among equal weights the older child goes first.
func (n *Node[L]) SetChild(child Child[L]) {
	switch known := n.FindChild(child.Link); {
	case known != nil && known.Serial > child.Serial:
		return
	case known != nil && known.Weight == child.Weight:
		*known = child
	default:
		n.RemoveChild(child.Link)
		n.children = slices.Insert(n.children, n.countChildrenBefore(child.Weight), child)
	}
	if child.IsPlaced {
		n.reservations = slices.DeleteFunc(n.reservations, func(r reservation) bool { return r.peer == child.Peer })
	}
}

// SuspendChild sets whether the link of the child, if there is one, fails. It reports whether there is one.
func (n *Node[L]) SuspendChild(link L, isSuspended bool) bool {
	child := n.FindChild(link)
	if child != nil {
		child.isSuspended = isSuspended
	}
	return child != nil
}

func (n *Node[L]) iterateActive() iter.Seq[*Child[L]] {
	return func(yield func(*Child[L]) bool) {
		for index := range n.children {
			if !n.children[index].isSuspended && !yield(&n.children[index]) {
				return
			}
		}
	}
}

// RemoveChild reports whether there was a child on link.
func (n *Node[L]) RemoveChild(link L) bool {
	count := len(n.children)
	n.children = slices.DeleteFunc(n.children, func(c Child[L]) bool { return c.Link == link })
	return len(n.children) < count
}

func (n *Node[L]) countChildrenBefore(weight uint32) int {
	if index := slices.IndexFunc(n.children, func(c Child[L]) bool { return c.Weight < weight }); index >= 0 {
		return index
	}
	return len(n.children)
}

// SumWeights returns the number of watchers below this peer.
func (n *Node[L]) SumWeights() (weight uint32) {
	for c := range n.iterateActive() {
		weight = min(weight+c.Weight, MaxWeight)
	}
	return weight
}

// HasActiveChild reports whether the link of some child works.
func (n *Node[L]) HasActiveChild() bool {
	return slices.ContainsFunc(n.children, func(c Child[L]) bool { return !c.isSuspended })
}

// CountActive returns the number of children whose links work.
func (n *Node[L]) CountActive() (count int) {
	for range n.iterateActive() {
		count++
	}
	return count
}

// HasPlacedChild reports whether some child chose this peer by its slot.
func (n *Node[L]) HasPlacedChild() bool {
	return slices.ContainsFunc(n.children, func(c Child[L]) bool { return c.IsPlaced })
}

// HasChildOnRoute reports whether some child has NeedsRoute.
func (n *Node[L]) HasChildOnRoute() bool {
	return slices.ContainsFunc(n.children, func(c Child[L]) bool { return c.NeedsRoute })
}

// Reserve counts peer as a child until it subscribes, or until the given time.
func (n *Node[L]) Reserve(peer wire.PeerID, weight uint32, isFirstHopRelay bool, until, now wire.Time) {
	n.reservations = slices.DeleteFunc(n.reservations, func(r reservation) bool { return r.peer == peer || now >= r.until })
	n.reservations = append(n.reservations, reservation{peer, weight, isFirstHopRelay, until})
}

// CountReservations returns the number of peers of at least weight that have a slot and have not subscribed.
func (n *Node[L]) CountReservations(weight uint32, now wire.Time) (count int) {
	for _, r := range n.reservations {
		if now < r.until && r.weight >= weight {
			count++
		}
	}
	return count
}

// CountPlaced returns the number of placed children and reservations.
func (n *Node[L]) CountPlaced(now wire.Time) int {
	count := n.CountReservations(0, now)
	for c := range n.iterateActive() {
		if c.IsPlaced {
			count++
		}
	}
	return count
}

// CountFirstHopRelays returns the number of first-hop relays among the children and the reservations.
func (n *Node[L]) CountFirstHopRelays(now wire.Time) (count int) {
	for _, r := range n.reservations {
		if now < r.until && r.isFirstHopRelay {
			count++
		}
	}
	for c := range n.iterateActive() {
		if c.IsFirstHopRelay {
			count++
		}
	}
	return count
}

// SetArrival replaces the measurements by the time of a new slot.
func (n *Node[L]) SetArrival(arrival time.Duration) {
	n.hasArrival = false
	n.AddArrivalSample(arrival)
}

// InitArrival assumes the earliest arrival time, unless one is known.
func (n *Node[L]) InitArrival() {
	if !n.hasArrival {
		n.SetArrival(0)
	}
}

// ClearArrival forgets the measurements.
func (n *Node[L]) ClearArrival() { n.hasArrival = false }

// AddArrivalSample takes in when one update arrived.
func (n *Node[L]) AddArrivalSample(arrival time.Duration) {
	sample := uint16(min(max(arrival, 0), NoSlot) / timeUnit)
	if !n.hasArrival {
		n.arrivals, n.arrival, n.hasArrival = [...]uint16{sample, sample, sample}, time.Duration(sample)*timeUnit, true
	}
	n.arrivals = [...]uint16{sample, n.arrivals[0], n.arrivals[1]}
	a, b, c := n.arrivals[0], n.arrivals[1], n.arrivals[2]
	change := time.Duration(max(min(a, b), min(max(a, b), c)))*timeUnit - n.arrival
	if 4*change.Abs() < n.arrival {
		change /= 2
	}
	n.arrival += change / 2
}

// GetArrival returns when this peer usually gets an update, or NoSlot if that is unknown.
func (n *Node[L]) GetArrival() time.Duration {
	if !n.hasArrival {
		return NoSlot
	}
	return n.arrival
}

// ComputeSlot returns when a new child of weight would get an update. It goes before all lighter children.
func (n *Node[L]) ComputeSlot(weight uint32, costs Costs, now wire.Time) time.Duration {
	position := n.countChildrenBefore(weight) + n.CountReservations(weight, now)
	return min(n.GetArrival()+costs.HopTime+time.Duration(position+1)*costs.CopyTime+costs.Penalty, NoSlot)
}

// BuildReport describes this peer's subtree. ownSlot is its slot for a watcher that needs a new link, or NoSlot.
func (n *Node[L]) BuildReport(isWatched bool, ownSlot time.Duration) Report {
	report := Report{Arrival: n.GetArrival(), BestSlot: ownSlot}
	var sum time.Duration
	var measuredCount uint32
	add := func(weight uint32, meanArrival time.Duration) {
		if report.Weight = min(report.Weight+weight, MaxWeight); meanArrival < NoSlot {
			sum, measuredCount = sum+time.Duration(weight)*meanArrival, measuredCount+weight
		}
	}
	if isWatched {
		add(1, report.Arrival)
	}
	for c := range n.iterateActive() {
		add(c.Weight, c.MeanArrival)
		report.BestSlot = min(report.BestSlot, c.BestSlot)
	}
	if report.MeanArrival = report.Arrival; measuredCount > 0 {
		report.MeanArrival = sum / time.Duration(measuredCount)
	}
	return report
}

// ComputeFrontier returns, at the root, about the slot that a search finds. The earliest slot of the
// whole tree would be too early, because the next search takes it. So this is the mean over the subtrees.
func (n *Node[L]) ComputeFrontier(ownSlot time.Duration) time.Duration {
	var sum, weight time.Duration
	for c := range n.iterateActive() {
		if c.BestSlot < NoSlot {
			sum, weight = sum+time.Duration(c.Weight)*c.BestSlot, weight+time.Duration(c.Weight)
		}
	}
	report := n.BuildReport(false, ownSlot)
	// Most watchers of a wide tree are in its last level, so that ends a little after their mean.
	frontier := report.MeanArrival * 11 / 10
	if weight > 0 {
		frontier = min(frontier, sum/weight)
	}
	if report.BestSlot < NoSlot {
		frontier = max(frontier, report.BestSlot)
	}
	return frontier
}

// CheckInvariants returns an error unless the children are distinct and heaviest first.
func (n *Node[L]) CheckInvariants() error {
	for index := range n.children {
		if n.FindChild(n.children[index].Link) != &n.children[index] {
			return errors.New("a link has two subscriptions to one feed")
		}
		if index > 0 && n.children[index-1].Weight < n.children[index].Weight {
			return errors.New("a child follows a lighter one")
		}
	}
	return nil
}
