package network

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	minFindTimeout = 2 * time.Second
	// emptySlotInterval is the time between searches of a slot that had no router.
	emptySlotInterval = 90 * time.Second
	findSelfInterval  = 60 * time.Second
	searchesPerRouter = 5
	maxFoundPeers     = 8
	// PrefixExact in a find asks for the closest router, not the first one in a region.
	PrefixExact = 64
	// prefixNeighbor asks the first router that receives the find.
	prefixNeighbor = 65
	// prefixUnreachable marks an unrequested answer from a router that could not dial the receiver.
	prefixUnreachable = 66
	// prefixStorage asks the first router that receives the find for its neighbors with storage.
	prefixStorage = 67
	// mergeFanOut is how many neighbors are introduced to a newly seen overlay.
	mergeFanOut = 4
)

// search is the retry state of one vacant slot.
type search struct {
	slot         int
	attemptCount uint8
	isEmpty      bool
	retryAt      wire.Time
}

// discovery is the state of finding routers to link to.
type discovery struct {
	// startedAt is when the peer began to build its table.
	startedAt    wire.Time
	searches     []search
	emptyBuckets overlay.EmptyBuckets
	HasFoundSelf bool
	// The first answer had foundCount routers within foundDistance.
	foundCount    int
	foundDistance uint64
	NearChangedAt wire.Time
	findSelfAt    wire.Time
	// askNearAt is when to ask the nearest routers for theirs, or zero.
	askNearAt   wire.Time
	askedNearAt wire.Time
	// LostAt holds the last times at which a link became unresponsive, latest first.
	LostAt [12]wire.Time
	// NeededLostAt is the last of those times for a link that was not spare.
	NeededLostAt wire.Time
	NearLostAt   wire.Time
	mergedAt     wire.Time
	unreachable  []UnreachablePeer
	storageSearch
}

// getFindTimeout returns the time in which a routed message and its answer cross the overlay, with retransmissions.
func (p *Protocol) getFindTimeout() time.Duration {
	return max(minFindTimeout, 10*p.Transport.GetTypicalRoundTrip())
}

// SendFind looks for a router that shares prefixBits with key. The find never
// returns to its origin, so it can test whether another router is closer.
func (p *Protocol) SendFind(firstHop *Link, key uint64, prefixBits int, feed wire.FeedID) {
	if firstHop == nil {
		return
	}
	w := wire.Writer{Bytes: []byte{byte(prefixBits)}}
	m := p.NewRouted(wire.MsgFind, feed, w.Bytes)
	m.Key, m.Origin = key, wire.Address{Peer: p.ID, Gateway: p.ID}
	p.SendRoutedOver(firstHop, m)
}

func (p *Protocol) findSelf(firstHop *Link) {
	if p.Role != RoleLeaf {
		p.SendFind(firstHop, uint64(p.ID), PrefixExact, 0)
	}
}

// AnswerFind answers at the end of the route, or earlier at a router in the
// region that has room for the link. It reports whether the find ends here.
func (p *Protocol) AnswerFind(m *Routed, isLastHop bool) bool {
	if len(m.Payload) < 1 || len(m.Path) == 0 || m.Origin.Peer == p.ID {
		return true
	}
	prefixBits := int(m.Payload[0])
	if prefixBits == prefixStorage {
		p.ForwardRouted(p.NewReply(m, wire.MsgFound, encodeFound(m.Key, prefixBits, p.listStorageRouters(m.Key, m.Origin.Peer))))
		return true
	}
	isLastHop = isLastHop || prefixBits == prefixNeighbor
	var peers []wire.PeerID
	isOffered := true
	if isLastHop {
		// A search of a large region is answered with routers that have room, if there are any.
		closest := p.Table.ListClosest(m.Key, maxFoundPeers+2)
		hasChoice := slices.ContainsFunc(closest, func(r Router) bool {
			return overlay.IsInRegion(r.Peer, m.Key, prefixBits) && !r.Link.isFull && r.Peer != m.Origin.Peer
		})
		for _, r := range closest {
			if r.Peer != m.Origin.Peer && r.Link.Via == nil && r.Link.GetHealth() == transport.HealthGood && len(peers) < maxFoundPeers && (!hasChoice || !r.Link.isFull) {
				peers = append(peers, r.Peer)
			}
		}
		isOffered = !hasChoice || !p.Table.isFull
	} else if !overlay.IsInRegion(p.ID, m.Key, prefixBits) || !p.acceptsNewLink(m.Origin.Peer, 0) {
		return false
	}
	if isOffered {
		peers = append(peers, p.ID)
	}
	p.ForwardRouted(p.NewReply(m, wire.MsgFound, encodeFound(m.Key, prefixBits, peers)))
	return true
}

func encodeFound(key uint64, prefixBits int, peers []wire.PeerID) []byte {
	w := NewWriter()
	w.PutUint64(key)
	w.PutByte(byte(prefixBits))
	w.PutPeers(peers)
	return w.Bytes
}

// HandleFound dials those of the responder and its neighbors that the table needs.
func (p *Protocol) HandleFound(m *Routed, r *wire.Reader) {
	key, prefixBits, peers := r.GetUint64(), int(r.GetByte()), r.GetPeers(maxFoundPeers+1)
	if r.HasFailed || m.Mode != RouteAlongPath || p.Role == RoleLeaf {
		return
	}
	responder := m.Origin.Peer
	path := slices.Clone(m.Path)
	slices.Reverse(path)
	peers = slices.DeleteFunc(peers, func(peer wire.PeerID) bool { return peer == p.ID || peer == 0 })
	if prefixBits == prefixStorage {
		p.dialStorage(path, peers)
		return
	}
	slices.SortFunc(peers, func(a, b wire.PeerID) int { return cmp.Compare(a^p.ID, b^p.ID) })
	if prefixBits == prefixUnreachable && p.FindUnreachable(responder) == nil {
		p.addUnreachable(UnreachablePeer{peer: responder, until: p.Now + unreachableInterval})
	}
	if prefixBits <= PrefixExact && len(peers) > 0 {
		closest := slices.MinFunc(peers, func(a, b wire.PeerID) int { return cmp.Compare(uint64(a)^key, uint64(b)^key) })
		p.Table.emptyBuckets.RecordLookup(uint64(p.ID)^key, p.distanceTo(closest))
	}
	hasMatch, isSettled := false, true
	for _, peer := range peers {
		if p.Links.GetUsable(peer) == nil && p.FindUnreachable(peer) == nil {
			value, _ := p.rateNeed(peer)
			isSettled = isSettled && value != needEssential
		}
		hasMatch = hasMatch || overlay.IsInRegion(peer, key, prefixBits)
		candidate := LinkCandidate{Path: path, neighbors: peers, hasAsked: prefixBits == prefixUnreachable}
		if candidate.needsLink = candidate.hasAsked && peer == responder; peer != responder {
			candidate.Path, candidate.neighbors = append(slices.Clip(path), peer), []wire.PeerID{responder}
		}
		p.ConsiderPeer(candidate)
	}
	switch {
	case m.Feed != 0:
		closest := slices.MinFunc(append(peers, p.ID), func(a, b wire.PeerID) int { return cmp.Compare(uint64(a)^key, uint64(b)^key) })
		// An answer from anyone but a runner-up only shows that the lookup met a gap. This peer may still lack a link to that one.
		isRunnerUp := slices.ContainsFunc(p.Table.ListClosest(key, driver.HolderCount), func(r Router) bool { return uint64(responder)^key <= uint64(r.Peer)^key })
		if isRunnerUp || closest != p.ID {
			p.handler.HandleRootProbe(key, closest, slices.ContainsFunc(p.Table.ListRouters(), func(r Router) bool { return r.Peer == responder }), p.Links.GetUsable(path[min(1, len(path)-1)]))
		}
	case prefixBits == PrefixExact && key == uint64(p.ID):
		// An answer far from where the peer count puts the nearest routers comes from a gap.
		// The tolerance widens with time, in case the count is wrong.
		isPlausible := len(peers) > 0 && float64(p.distanceTo(peers[0]))/overlay.MaxDistance*p.estimatePeerCount() < 8*math.Exp2((p.Now-p.Table.startedAt).Seconds()/2)
		if !isPlausible {
			p.Table.findSelfAt = p.Now + transport.InitialRoundTrip
			break
		}
		if len(peers) >= overlay.NearCount {
			p.recordGrowth(float64(p.distanceTo(peers[overlay.NearCount-1])) / overlay.MaxDistance / nearSpacingCount)
		}
		// Only a much better answer moves the goal, or a growing mesh would outrun its newcomers.
		if !p.Table.HasFoundSelf || (len(peers) >= driver.HolderCount && p.distanceTo(peers[driver.HolderCount-1]) < p.Table.foundDistance/8) {
			p.Table.HasFoundSelf, p.Table.foundCount = true, min(len(peers), driver.HolderCount)
			p.Table.foundDistance = p.distanceTo(peers[p.Table.foundCount-1])
		}
		// Routers that join at the same time miss each other, so the lookup repeats until it finds nobody new.
		if p.Table.findSelfAt = p.Now + p.AddJitter(p.getFindTimeout()*3/2); isSettled && p.Role == RoleRouter {
			p.Table.findSelfAt = p.Now + p.AddJitter(min(findSelfInterval, max(p.Now-p.Table.NearChangedAt, p.getFindTimeout())))
		}
	case prefixBits < PrefixExact && !hasMatch:
		s := p.getSearch(p.getSlot(wire.PeerID(key)))
		s.isEmpty, s.retryAt = true, p.Now+min(p.getFindTimeout()<<min(2*s.attemptCount, 8), p.AddJitter(emptySlotInterval))
	}
	p.InvalidateTable()
}

func (p *Protocol) getSearch(slot int) *search {
	d := &p.Table.discovery
	index := slices.IndexFunc(d.searches, func(s search) bool { return s.slot == slot })
	if index < 0 {
		index = len(d.searches)
		d.searches = append(d.searches, search{slot: slot})
	}
	return &d.searches[index]
}

// seekLinks searches for the nearest routers and for every vacant slot. It
// reports whether each bucket has a link or is known to be empty.
func (p *Protocol) seekLinks() (isComplete bool) {
	t := &p.Table
	p.seekNearRouters()
	var isFilled, isReady [overlay.SlotCount]bool
	distances := make([]uint64, 0, 80)
	for _, l := range p.Links.All {
		if l.FillsSlot() && !p.isUnneeded(l) && (l.State < LinkReady || l.Role == RoleRouter) {
			slot := p.getSlot(l.Peer)
			isFilled[slot] = true
			isReady[slot] = isReady[slot] || l.State == LinkReady
			distances = append(distances, p.distanceTo(l.Peer))
		}
	}
	t.searches = slices.DeleteFunc(t.searches, func(s search) bool { return isReady[s.slot] })
	slices.Sort(distances)
	// Some of the nearest may be unreachable or gone.
	foundBucket := overlay.GetBucket(t.foundDistance)
	isComplete = len(t.ListRouters()) >= max(1, t.foundCount-1) &&
		(overlay.GetBucket(p.distanceTo(t.ListRouters()[0].Peer)) >= foundBucket || p.Now-p.Table.startedAt > connectTimeout) && !p.isDialingNearRouter()
	soughtCount := 0
	switch {
	case len(distances) >= overlay.NearCount && t.HasFoundSelf:
		if soughtCount = (overlay.GetBucket(distances[overlay.NearCount-1]) + 1) * overlay.SlotsPerBucket; p.Role == RoleJoining {
			soughtCount = max(soughtCount, foundBucket*overlay.SlotsPerBucket)
		} else if p.hasLowLinkTarget() {
			soughtCount = max(soughtCount, overlay.GetBucket(distances[driver.HolderCount-1])*overlay.SlotsPerBucket)
		}
	case t.HasFoundSelf && t.foundCount == driver.HolderCount:
		soughtCount = foundBucket * overlay.SlotsPerBucket
	}
	populousBits := p.countPopulousBits()
	if p.Role == RoleJoining {
		// The estimate names the large buckets before the nearest routers are known.
		soughtCount = max(soughtCount, populousBits*overlay.SlotsPerBucket)
	}
	missingCount, hasLowLinkTarget := 0, p.hasLowLinkTarget()
	allowance := searchesPerRouter * (len(t.ListRouters()) + 3)
	for _, l := range p.Links.All {
		if l.Setup != nil && l.IsOfferer && l.Peer != 0 {
			allowance--
		}
	}
	for _, s := range t.searches {
		if !s.isEmpty && !isFilled[s.slot] && (!hasLowLinkTarget || !isFilled[s.slot^1]) && p.Now < s.retryAt {
			allowance--
		}
	}
	for slot := range soughtCount {
		isBucketReady := isReady[slot] || isReady[slot^1]
		if bucket := slot / overlay.SlotsPerBucket; slot&1 == 0 && !isBucketReady && bucket < foundBucket &&
			(bucket+overlay.ImplausibleBuckets+1 < foundBucket || !p.getSearch(slot).isEmpty) {
			missingCount++
		}
		if isFilled[slot] {
			continue
		}
		// A newcomer's searches and offers all pass through its first few neighbors, so it starts with one per bucket.
		if hasLowLinkTarget && (isFilled[slot^1] || slot&1 == 1) {
			continue
		}
		s := p.getSearch(slot)
		urgency := transport.UrgencyHigh
		if isBucketReady {
			urgency = transport.UrgencyIdle
		}
		if p.Now >= s.retryAt && allowance > 0 && (!isBucketReady || p.HasLinkCapacity(reserveSlot)) && p.TakeDialTokens(urgency) {
			allowance--
			key, prefixBits := overlay.GetSlotKey(p.ID, slot, p.Random.Uint64())
			if hasLowLinkTarget {
				prefixBits-- // Either slot of the bucket will do.
			}
			firstHop := p.SelectNextHop(key, 0)
			if firstHop == nil || s.attemptCount > 0 {
				firstHop = p.SelectRandomRouter()
			}
			if prefixBits <= populousBits && s.attemptCount < maxOpenDials && firstHop != nil && p.HasLinkCapacity(reserveSlot) {
				p.DialRegion(firstHop, key, prefixBits)
			} else {
				p.SendFind(firstHop, key, prefixBits, 0)
			}
			s.retryAt = p.Now + p.AddJitter(min(p.getFindTimeout()<<min(s.attemptCount/2, 8), emptySlotInterval))
			s.attemptCount = min(s.attemptCount+1, 32)
		}
		t.MaintainAt = min(t.MaintainAt, max(s.retryAt, p.Now+p.getFindTimeout()/2))
	}
	// Routes go around a router that still lacks a bucket or two, so a slow link does not hold it up.
	return isComplete && missingCount <= min(int((p.Now-p.Table.startedAt)/p.getFindTimeout()), 2)
}

// isDialingNearRouter reports whether a joining peer has yet to link to a router whose keys it will take over. Both would be their root.
// Those routers are in its nearest bucket.
func (p *Protocol) isDialingNearRouter() bool {
	nearestBucket := overlay.GetBucket(p.distanceTo(p.Table.ListRouters()[0].Peer))
	return p.Role == RoleJoining && p.Now-p.Table.startedAt < 2*connectTimeout && slices.ContainsFunc(p.Links.All, func(l *Link) bool {
		return l.State < LinkReady && l.FillsSlot() && !l.isFromTracker && overlay.GetBucket(p.distanceTo(l.Peer)) >= nearestBucket
	})
}

func (p *Protocol) seekNearRouters() {
	t := &p.Table
	if t.askNearAt != 0 && p.Now >= t.askNearAt {
		t.askNearAt, t.askedNearAt = 0, p.Now
		for _, r := range t.ListRouters()[:min(3, len(t.ListRouters()))] {
			p.SendFind(r.Link, uint64(p.ID), prefixNeighbor, 0)
		}
		t.findSelfAt = min(t.findSelfAt, p.Now+p.getFindTimeout())
	}
	if p.Now >= t.findSelfAt {
		t.findSelfAt = p.Now + p.AddJitter(p.getFindTimeout())
		p.findSelf(p.SelectRandomRouter())
		if p.hasLostManyLinks() {
			// The routers may have fallen apart into groups that only their leaves connect.
			p.findSelf(p.SelectRandomBridge())
			p.findSelf(p.SelectRandomBridge())
		}
	}
	t.MaintainAt = min(t.MaintainAt, t.findSelfAt, cmp.Or(t.askNearAt, wire.Never))
}

func (p *Protocol) askNearRouters() {
	p.Table.askNearAt = max(p.Now, p.Table.askedNearAt+p.getFindTimeout()/2)
	p.InvalidateTable()
}

// recordLostRouter starts the repair of the nearest links. It runs before l leaves the table.
func (p *Protocol) recordLostRouter(l *Link) {
	if l.GetHealth() == transport.HealthUnresponsive && l.State == LinkReady {
		copy(p.Table.LostAt[1:], p.Table.LostAt[:])
		if p.Table.LostAt[0] = p.Now; !l.IsSpare {
			p.Table.NeededLostAt = p.Now
		}
		p.Table.lostRouterCount += float64(driver.CompareBools(l.Role == RoleRouter, false))
	}
	if l.Role == RoleRouter {
		p.Table.emptyBuckets.Remove(p.distanceTo(l.Peer))
	}
	if l.Role == RoleRouter && p.distanceTo(l.Peer) <= p.Table.GetNearDistance() {
		p.Table.NearLostAt = p.Now
		p.askNearRouters()
	}
}

// introduceRouter tells the neighbors that may need a new router about it:
// the nearest ones, and all that share its bucket if it is the first in it.
func (p *Protocol) introduceRouter(l *Link) {
	t := &p.Table
	if p.Role != RoleRouter || l.Via != nil {
		return
	}
	distance := p.distanceTo(l.Peer)
	isNear := distance <= t.GetNearDistance()
	isFirstInBucket := !slices.ContainsFunc(t.ListRouters(), func(r Router) bool {
		return r.Link != l && overlay.GetBucket(p.distanceTo(r.Peer)) == overlay.GetBucket(distance)
	})
	// Far buckets are never empty; a link that is first in one only replaces a lost link.
	isFirstInBucket = isFirstInBucket && overlay.GetBucket(distance)+3 >= overlay.GetBucket(t.GetNearDistance())
	if isNear {
		// A slot that was empty may have gained a router too.
		t.NearChangedAt, t.findSelfAt = p.Now, min(t.findSelfAt, p.Now+4*p.getFindTimeout())
		for index := range t.searches {
			if s := &t.searches[index]; s.isEmpty {
				s.attemptCount, s.retryAt = min(s.attemptCount, 1), min(s.retryAt, p.Now+2*p.getFindTimeout())
			}
		}
	}
	if !isNear && !isFirstInBucket {
		return
	}
	found := encodeFound(uint64(l.Peer), prefixNeighbor, []wire.PeerID{l.Peer})
	for index, r := range t.ListRouters() {
		if r.Link != l && (index < overlay.NearCount || (isFirstInBucket && p.distanceTo(r.Peer) < distance)) {
			m := p.NewRouted(wire.MsgFound, 0, found)
			m.Mode, m.Path = RouteAlongPath, []wire.PeerID{p.ID, r.Peer}
			p.SendRoutedOver(r.Link, m)
		}
	}
	if isNear && l.isEstablished && min(p.Now-p.Roles.ChangedAt, p.Now-t.NearLostAt) > EstablishedAge && p.Now-t.mergedAt > p.getFindTimeout() {
		p.spreadMerge(l)
	}
}

// spreadMerge reacts to a near router that should have been known long ago,
// which means that it belongs to another overlay. A few distant neighbors are
// looked up in that overlay, and repeat this if they too find a near router.
func (p *Protocol) spreadMerge(foreign *Link) {
	t := &p.Table
	t.mergedAt, t.searches = p.Now, nil
	for range mergeFanOut {
		if neighbor := p.SelectRandomRouter(); neighbor != foreign {
			m := p.NewRouted(wire.MsgFind, 0, []byte{PrefixExact})
			m.Key, m.Origin, m.Path = uint64(neighbor.Peer), wire.Address{Peer: neighbor.Peer, Gateway: neighbor.Peer}, []wire.PeerID{neighbor.Peer}
			p.SendRoutedOver(foreign, m)
		}
	}
}
