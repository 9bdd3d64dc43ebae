package core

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
	// prefixExact in a find asks for the closest router, not the first one in a region.
	prefixExact = 64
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
	retryAt      Time
}

// discovery is the state of finding routers to link to.
type discovery struct {
	// startedAt is when the peer began to build its table.
	startedAt    Time
	searches     []search
	emptyBuckets overlay.EmptyBuckets
	hasFoundSelf bool
	// The first answer had foundCount routers within foundDistance.
	foundCount    int
	foundDistance uint64
	nearChangedAt Time
	findSelfAt    Time
	// askNearAt is when to ask the nearest routers for theirs, or zero.
	askNearAt   Time
	askedNearAt Time
	// lostAt holds the last times at which a link became unresponsive, latest first.
	lostAt      [12]Time
	nearLostAt  Time
	mergedAt    Time
	unreachable []unreachablePeer
	storageSearch
}

// getFindTimeout returns the time in which a routed message and its answer cross the overlay, with retransmissions.
func (p *Peer) getFindTimeout() time.Duration {
	return max(minFindTimeout, 10*p.transport.GetTypicalRoundTrip())
}

// sendFind looks for a router that shares prefixBits with key. The find never
// returns to its origin, so it can test whether another router is closer.
func (p *Peer) sendFind(firstHop *link, key uint64, prefixBits int, feed FeedID) {
	if firstHop == nil {
		return
	}
	w := wire.Writer{Bytes: []byte{byte(prefixBits)}}
	m := p.newRouted(wire.MsgFind, feed, w.Bytes)
	m.key, m.origin = key, address{Peer: p.env.ID, Gateway: p.env.ID}
	p.sendRoutedOver(firstHop, m)
}

func (p *Peer) findSelf(firstHop *link) {
	if p.role != roleLeaf {
		p.sendFind(firstHop, uint64(p.env.ID), prefixExact, 0)
	}
}

// answerFind answers at the end of the route, or earlier at a router in the
// region that has room for the link. It reports whether the find ends here.
func (p *Peer) answerFind(m *routed, isLastHop bool) bool {
	if len(m.payload) < 1 || len(m.path) == 0 || m.origin.Peer == p.env.ID {
		return true
	}
	prefixBits := int(m.payload[0])
	if prefixBits == prefixStorage {
		p.forwardRouted(p.newReply(m, wire.MsgFound, encodeFound(m.key, prefixBits, p.listStorageRouters(m.key, m.origin.Peer))))
		return true
	}
	isLastHop = isLastHop || prefixBits == prefixNeighbor
	var peers []PeerID
	isOffered := true
	if isLastHop {
		// A search of a large region is answered with routers that have room, if there are any.
		closest := p.table.ListClosest(m.key, maxFoundPeers+2)
		hasChoice := slices.ContainsFunc(closest, func(r router) bool {
			return overlay.IsInRegion(r.Peer, m.key, prefixBits) && !r.Link.isFull && r.Peer != m.origin.Peer
		})
		for _, r := range closest {
			if r.Peer != m.origin.Peer && r.Link.via == nil && r.Link.GetHealth() == transport.HealthGood && len(peers) < maxFoundPeers && (!hasChoice || !r.Link.isFull) {
				peers = append(peers, r.Peer)
			}
		}
		isOffered = !hasChoice || !p.table.isFull
	} else if !overlay.IsInRegion(p.env.ID, m.key, prefixBits) || !p.acceptsNewLink(m.origin.Peer, 0) {
		return false
	}
	if isOffered {
		peers = append(peers, p.env.ID)
	}
	p.forwardRouted(p.newReply(m, wire.MsgFound, encodeFound(m.key, prefixBits, peers)))
	return true
}

func encodeFound(key uint64, prefixBits int, peers []PeerID) []byte {
	w := newWriter()
	w.PutUint64(key)
	w.PutByte(byte(prefixBits))
	w.PutPeers(peers)
	return w.Bytes
}

// handleFound dials those of the responder and its neighbors that the table needs.
func (p *Peer) handleFound(m *routed, r *wire.Reader) {
	key, prefixBits, peers := r.GetUint64(), int(r.GetByte()), r.GetPeers(maxFoundPeers+1)
	if r.HasFailed || m.mode != routeAlongPath || p.role == roleLeaf {
		return
	}
	responder := m.origin.Peer
	path := slices.Clone(m.path)
	slices.Reverse(path)
	peers = slices.DeleteFunc(peers, func(peer PeerID) bool { return peer == p.env.ID || peer == 0 })
	if prefixBits == prefixStorage {
		p.dialStorage(path, peers)
		return
	}
	slices.SortFunc(peers, func(a, b PeerID) int { return cmp.Compare(a^p.env.ID, b^p.env.ID) })
	if prefixBits == prefixUnreachable && p.findUnreachable(responder) == nil {
		p.addUnreachable(unreachablePeer{peer: responder, until: p.env.Now + unreachableInterval})
	}
	if prefixBits <= prefixExact && len(peers) > 0 {
		closest := slices.MinFunc(peers, func(a, b PeerID) int { return cmp.Compare(uint64(a)^key, uint64(b)^key) })
		p.table.emptyBuckets.NoteLookup(uint64(p.env.ID)^key, p.distanceTo(closest))
	}
	hasMatch, isSettled := false, true
	for _, peer := range peers {
		if p.links.getUsable(peer) == nil && p.findUnreachable(peer) == nil {
			value, _ := p.rateNeed(peer)
			isSettled = isSettled && value != needEssential
		}
		hasMatch = hasMatch || overlay.IsInRegion(peer, key, prefixBits)
		candidate := linkCandidate{path: path, neighbors: peers, hasAsked: prefixBits == prefixUnreachable}
		if candidate.needsLink = candidate.hasAsked && peer == responder; peer != responder {
			candidate.path, candidate.neighbors = append(slices.Clip(path), peer), []PeerID{responder}
		}
		p.considerPeer(candidate)
	}
	switch {
	case m.feed != 0:
		isClosest := !slices.ContainsFunc(peers, func(peer PeerID) bool { return uint64(peer)^key < uint64(p.env.ID)^key })
		// An answer from anyone but a runner-up only shows that the lookup met a gap.
		isRunnerUp := slices.ContainsFunc(p.table.ListClosest(key, driver.HolderCount), func(r router) bool { return r.Peer == responder })
		if isRunnerUp || !isClosest {
			p.handleRootProbe(m.feed, isClosest, p.links.getUsable(path[min(1, len(path)-1)]))
		}
	case prefixBits == prefixExact && key == uint64(p.env.ID):
		// An answer far from where the peer count puts the nearest routers comes from a gap.
		// The tolerance widens with time, in case the count is wrong.
		isPlausible := len(peers) > 0 && float64(p.distanceTo(peers[0]))/overlay.MaxDistance*p.estimatePeerCount() < 8*math.Exp2((p.env.Now-p.table.startedAt).Seconds()/2)
		if !isPlausible {
			p.table.findSelfAt = p.env.Now + transport.InitialRoundTrip
			break
		}
		if len(peers) >= overlay.NearCount {
			p.noteGrowth(float64(p.distanceTo(peers[overlay.NearCount-1])) / overlay.MaxDistance / nearSpacingCount)
		}
		// Only a much better answer moves the goal, or a growing mesh would outrun its newcomers.
		if !p.table.hasFoundSelf || (len(peers) >= driver.HolderCount && p.distanceTo(peers[driver.HolderCount-1]) < p.table.foundDistance/8) {
			p.table.hasFoundSelf, p.table.foundCount = true, min(len(peers), driver.HolderCount)
			p.table.foundDistance = p.distanceTo(peers[p.table.foundCount-1])
		}
		// Routers that join at the same time miss each other, so the lookup repeats until it finds nobody new.
		if p.table.findSelfAt = p.env.Now + p.env.AddJitter(p.getFindTimeout()*3/2); isSettled && p.role == roleRouter {
			p.table.findSelfAt = p.env.Now + p.env.AddJitter(min(findSelfInterval, max(p.env.Now-p.table.nearChangedAt, p.getFindTimeout())))
		}
	case prefixBits < prefixExact && !hasMatch:
		s := p.getSearch(p.getSlot(PeerID(key)))
		s.isEmpty, s.retryAt = true, p.env.Now+min(p.getFindTimeout()<<min(2*s.attemptCount, 8), p.env.AddJitter(emptySlotInterval))
	}
	p.invalidateTable()
}

func (p *Peer) getSearch(slot int) *search {
	d := &p.table.discovery
	index := slices.IndexFunc(d.searches, func(s search) bool { return s.slot == slot })
	if index < 0 {
		index = len(d.searches)
		d.searches = append(d.searches, search{slot: slot})
	}
	return &d.searches[index]
}

// seekLinks searches for the nearest routers and for every vacant slot. It
// reports whether each bucket has a link or is known to be empty.
func (p *Peer) seekLinks() (isComplete bool) {
	t := &p.table
	p.seekNearRouters()
	var isFilled, isReady [overlay.SlotCount]bool
	distances := make([]uint64, 0, 80)
	for _, l := range p.links.all {
		if l.fillsSlot() && !p.isUnwanted(l) && (l.state < linkReady || l.role == roleRouter) {
			slot := p.getSlot(l.peer)
			isFilled[slot] = true
			isReady[slot] = isReady[slot] || l.state == linkReady
			distances = append(distances, p.distanceTo(l.peer))
		}
	}
	t.searches = slices.DeleteFunc(t.searches, func(s search) bool { return isReady[s.slot] })
	slices.Sort(distances)
	// Some of the nearest may be unreachable or gone.
	foundBucket := overlay.GetBucket(t.foundDistance)
	isComplete = len(t.ListRouters()) >= max(1, t.foundCount-1) &&
		(overlay.GetBucket(p.distanceTo(t.ListRouters()[0].Peer)) >= foundBucket || p.env.Now-p.table.startedAt > connectTimeout)
	soughtCount := 0
	switch {
	case len(distances) >= overlay.NearCount && t.hasFoundSelf:
		if soughtCount = (overlay.GetBucket(distances[overlay.NearCount-1]) + 1) * overlay.SlotsPerBucket; p.role == roleJoining {
			soughtCount = max(soughtCount, foundBucket*overlay.SlotsPerBucket)
		} else if p.hasLowLinkTarget() {
			soughtCount = max(soughtCount, overlay.GetBucket(distances[driver.HolderCount-1])*overlay.SlotsPerBucket)
		}
	case t.hasFoundSelf && t.foundCount == driver.HolderCount:
		soughtCount = foundBucket * overlay.SlotsPerBucket
	}
	populousBits := p.countPopulousBits()
	if p.role == roleJoining {
		// The estimate names the large buckets before the nearest routers are known.
		soughtCount = max(soughtCount, populousBits*overlay.SlotsPerBucket)
	}
	missingCount, hasLowLinkTarget := 0, p.hasLowLinkTarget()
	allowance := searchesPerRouter * (len(t.ListRouters()) + 3)
	for _, l := range p.links.all {
		if l.setup != nil && l.isOfferer && l.peer != 0 {
			allowance--
		}
	}
	for _, s := range t.searches {
		if !s.isEmpty && !isFilled[s.slot] && (!hasLowLinkTarget || !isFilled[s.slot^1]) && p.env.Now < s.retryAt {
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
		if p.env.Now >= s.retryAt && allowance > 0 && (!isBucketReady || p.hasLinkCapacity(reserveSlot)) && p.takeDialTokens(urgency) {
			allowance--
			key, prefixBits := overlay.GetSlotKey(p.env.ID, slot, p.env.Random.Uint64())
			if hasLowLinkTarget {
				prefixBits-- // Either slot of the bucket will do.
			}
			firstHop := p.selectNextHop(key, 0)
			if firstHop == nil || s.attemptCount > 0 {
				firstHop = p.selectRandomRouter()
			}
			if prefixBits <= populousBits && s.attemptCount < maxOpenDials && firstHop != nil && p.hasLinkCapacity(reserveSlot) {
				p.dialRegion(firstHop, key, prefixBits)
			} else {
				p.sendFind(firstHop, key, prefixBits, 0)
			}
			s.retryAt = p.env.Now + p.env.AddJitter(min(p.getFindTimeout()<<min(s.attemptCount/2, 8), emptySlotInterval))
			s.attemptCount = min(s.attemptCount+1, 32)
		}
		t.maintainAt = min(t.maintainAt, max(s.retryAt, p.env.Now+p.getFindTimeout()/2))
	}
	// Routes go around a router that still lacks a bucket or two, so a slow link does not hold it up.
	return isComplete && missingCount <= min(int((p.env.Now-p.table.startedAt)/p.getFindTimeout()), 2)
}

func (p *Peer) seekNearRouters() {
	t := &p.table
	if t.askNearAt != 0 && p.env.Now >= t.askNearAt {
		t.askNearAt, t.askedNearAt = 0, p.env.Now
		for _, r := range t.ListRouters()[:min(3, len(t.ListRouters()))] {
			p.sendFind(r.Link, uint64(p.env.ID), prefixNeighbor, 0)
		}
		t.findSelfAt = min(t.findSelfAt, p.env.Now+p.getFindTimeout())
	}
	if p.env.Now >= t.findSelfAt {
		t.findSelfAt = p.env.Now + p.env.AddJitter(p.getFindTimeout())
		p.findSelf(p.selectRandomRouter())
		if p.hasLostManyLinks() {
			// The routers may have fallen apart into groups that only their leaves connect.
			p.findSelf(p.selectRandomBridge())
			p.findSelf(p.selectRandomBridge())
		}
	}
	t.maintainAt = min(t.maintainAt, t.findSelfAt, cmp.Or(t.askNearAt, never))
}

func (p *Peer) askNearRouters() {
	p.table.askNearAt = max(p.env.Now, p.table.askedNearAt+p.getFindTimeout()/2)
	p.invalidateTable()
}

// noteLostRouter starts the repair of the nearest links. It runs before l leaves the table.
func (p *Peer) noteLostRouter(l *link) {
	if l.GetHealth() == transport.HealthUnresponsive && l.state == linkReady {
		copy(p.table.lostAt[1:], p.table.lostAt[:])
		p.table.lostAt[0] = p.env.Now
	}
	if l.role == roleRouter {
		p.table.emptyBuckets.Remove(p.distanceTo(l.peer))
	}
	if l.role == roleRouter && p.distanceTo(l.peer) <= p.table.GetNearDistance() {
		p.table.nearLostAt = p.env.Now
		p.askNearRouters()
	}
}

// introduceRouter tells the neighbors that may need a new router about it:
// the nearest ones, and all that share its bucket if it is the first in it.
func (p *Peer) introduceRouter(l *link) {
	t := &p.table
	if p.role != roleRouter || l.via != nil {
		return
	}
	distance := p.distanceTo(l.peer)
	isNear := distance <= t.GetNearDistance()
	isFirstInBucket := !slices.ContainsFunc(t.ListRouters(), func(r router) bool {
		return r.Link != l && overlay.GetBucket(p.distanceTo(r.Peer)) == overlay.GetBucket(distance)
	})
	// Far buckets are never empty; a link that is first in one only replaces a lost link.
	isFirstInBucket = isFirstInBucket && overlay.GetBucket(distance)+3 >= overlay.GetBucket(t.GetNearDistance())
	if isNear {
		// A slot that was empty may have gained a router too.
		t.nearChangedAt, t.findSelfAt = p.env.Now, min(t.findSelfAt, p.env.Now+4*p.getFindTimeout())
		for index := range t.searches {
			if s := &t.searches[index]; s.isEmpty {
				s.attemptCount, s.retryAt = min(s.attemptCount, 1), min(s.retryAt, p.env.Now+2*p.getFindTimeout())
			}
		}
	}
	if !isNear && !isFirstInBucket {
		return
	}
	found := encodeFound(uint64(l.peer), prefixNeighbor, []PeerID{l.peer})
	for index, r := range t.ListRouters() {
		if r.Link != l && (index < overlay.NearCount || (isFirstInBucket && p.distanceTo(r.Peer) < distance)) {
			m := p.newRouted(wire.MsgFound, 0, found)
			m.mode, m.path = routeAlongPath, []PeerID{p.env.ID, r.Peer}
			p.sendRoutedOver(r.Link, m)
		}
	}
	if isNear && l.isEstablished && min(p.env.Now-p.roles.changedAt, p.env.Now-t.nearLostAt) > establishedAge && p.env.Now-t.mergedAt > p.getFindTimeout() {
		p.spreadMerge(l)
	}
}

// spreadMerge reacts to a near router that should have been known long ago,
// which means that it belongs to another overlay. A few distant neighbors are
// looked up in that overlay, and repeat this if they too find a near router.
func (p *Peer) spreadMerge(foreign *link) {
	t := &p.table
	t.mergedAt, t.searches = p.env.Now, nil
	for range mergeFanOut {
		if neighbor := p.selectRandomRouter(); neighbor != foreign {
			m := p.newRouted(wire.MsgFind, 0, []byte{prefixExact})
			m.key, m.origin, m.path = uint64(neighbor.peer), address{Peer: neighbor.peer, Gateway: neighbor.peer}, []PeerID{neighbor.peer}
			p.sendRoutedOver(foreign, m)
		}
	}
}
