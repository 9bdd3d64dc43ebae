package core

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

// A router keeps one link in each slot, and links to its nearest routers. A
// slot is a bucket of XOR distance (the position of its leading bit) and the
// bit after it, so a link fills the same slot at both ends, and one hop
// corrects three bits on average. The second slot of a bucket is filled only from spare links.
const (
	slotsPerBucket = 2
	slotCount      = 64 * slotsPerBucket
	nearCount      = 5
	// A bucket more than implausibleBuckets above that of the last near router holds 20 or more on average.
	implausibleBuckets = 2
	maxDistance        = math.MaxUint64

	// growingJoiningCount joining neighbors at once show that the mesh grows fast.
	growingJoiningCount = 3

	// maintenanceDelay batches the link changes that arrive together.
	maintenanceDelay = 60 * time.Millisecond
)

// router is an entry of the routing table: a ready, responsive link to a router.
type router struct {
	peer PeerID
	link *link
	// isAvoided marks a suspect or distrusted link.
	isAvoided bool
}

type table struct {
	routers []router // Nearest first.
	// hasChanged asks for the parent of every feed to be reviewed.
	hasChanged bool
	maintainAt Time
	// nearDistance is the distance of the last of the nearCount nearest routers.
	nearDistance uint64
	// growingUntil follows the last time at which the mesh grew fast.
	growingUntil Time
	// isFull asks the neighbors whose links this peer does not need to replace them.
	isFull bool
	attachment
	discovery
}

func (p *Peer) distanceTo(peer PeerID) uint64 { return uint64(p.id ^ peer) }

func getBucket(distance uint64) int { return min(bits.LeadingZeros64(distance), 62) }

func (p *Peer) getSlot(peer PeerID) int {
	distance := p.distanceTo(peer)
	bucket := getBucket(distance)
	return bucket*slotsPerBucket + int(distance>>(62-bucket)&1)
}

// drawSlotKey returns a random key in slot, and the length of the prefix that all its keys share.
func (p *Peer) drawSlotKey(slot int) (key uint64, prefixBits int) {
	prefixBits = slot/slotsPerBucket + 2
	return uint64(p.id) ^ uint64(2|slot&1)<<(64-prefixBits) ^ p.random.Uint64()>>prefixBits, prefixBits
}

func (p *Peer) rebuildRouters() {
	t := &p.table
	hadRouters := len(t.routers) > 0
	clear(t.routers)
	t.routers = t.routers[:0]
	for _, l := range p.links.all {
		if l.isUsable() && l.role == roleRouter {
			t.routers = append(t.routers, router{l.peer, l, l.isAvoided(p.now)})
		}
	}
	slices.SortFunc(t.routers, func(a, b router) int { return cmp.Compare(a.peer^p.id, b.peer^p.id) })
	t.nearDistance = maxDistance
	if len(t.routers) >= nearCount {
		t.nearDistance = p.distanceTo(t.routers[nearCount-1].peer)
	}
	if hadRouters && len(t.routers) == 0 {
		t.attachAt, t.attachAttempts = p.now, 0
	}
	t.uplink = p.selectUplink()
	if p.role != roleRouter {
		p.announceShare()
	}
	t.hasChanged = true
	p.invalidateTable()
}

func (p *Peer) invalidateTable() {
	p.table.maintainAt = min(p.table.maintainAt, p.now+maintenanceDelay)
}

// getProgressLimit returns the distance to key that a next hop must be under.
// Nothing is routed through a leaf or a slow peer, so any router makes progress for it.
func (p *Peer) getProgressLimit(key uint64) uint64 {
	if p.role == roleRouter && !p.transport.IsSlow() {
		return uint64(p.id) ^ key
	}
	return maxDistance
}

// selectNextHop returns the neighbor closest to key among those that make
// progress, preferring links that are not avoided, or nil.
func (p *Peer) selectNextHop(key uint64, excluded PeerID) *link {
	limit := p.getProgressLimit(key)
	var best, bestAvoided *link
	distance, avoidedDistance := limit, limit
	for _, r := range p.table.routers {
		switch d := uint64(r.peer) ^ key; {
		case r.peer == excluded:
		case !r.isAvoided && d < distance:
			best, distance = r.link, d
		case r.isAvoided && d < avoidedDistance:
			bestAvoided, avoidedDistance = r.link, d
		}
	}
	if uplink := p.table.uplink; uplink != nil && p.role != roleRouter && uplink.peer != excluded {
		return uplink
	}
	return cmp.Or(best, bestAvoided)
}

// isInLargeBucket reports whether peer's bucket has many routers to choose from.
func (p *Peer) isInLargeBucket(peer PeerID) bool {
	nearBucket := getBucket(p.table.nearDistance)
	if p.role == roleJoining && p.table.hasFoundSelf {
		nearBucket = max(nearBucket, getBucket(p.table.foundDistance))
	}
	return getBucket(p.distanceTo(peer))+implausibleBuckets < nearBucket
}

// lacksRouteTo reports whether key, for which this router has no next hop, lies in
// a bucket so much larger than its neighborhood that it is unlikely to be empty.
func (p *Peer) lacksRouteTo(key uint64) bool {
	t := &p.table
	if p.role != roleRouter || len(t.routers) < nearCount {
		return false
	}
	return getBucket(uint64(p.id)^key)+implausibleBuckets < getBucket(t.nearDistance)
}

// listClosest returns up to count routers, closest to key first, whether or not they make progress.
func (p *Peer) listClosest(key uint64, count int) []router {
	closest := make([]router, 0, min(count, len(p.table.routers))+1)
	for _, r := range p.table.routers {
		index := len(closest)
		for index > 0 && uint64(r.peer)^key < uint64(closest[index-1].peer)^key {
			index--
		}
		if index < count {
			closest = slices.Insert(closest, index, r)[:min(count, len(closest)+1)]
		}
	}
	return closest
}

// selectRandomCloser returns one of the three best next hops, or nil.
func (p *Peer) selectRandomCloser(key uint64, excluded PeerID) *link {
	limit := p.getProgressLimit(key)
	closer := slices.DeleteFunc(p.listClosest(key, 3), func(r router) bool {
		return uint64(r.peer)^key >= limit || r.isAvoided || r.peer == excluded
	})
	if len(closer) == 0 {
		return p.selectNextHop(key, excluded)
	}
	return closer[p.drawIndex(len(closer))].link
}

// selectRandomRouter returns a random neighbor among the farther half. Without routers it returns the uplink, which may be nil.
func (p *Peer) selectRandomRouter() *link {
	routers := p.table.routers
	if len(routers) == 0 {
		return p.table.uplink
	}
	return routers[len(routers)-1-p.drawIndex((len(routers)+1)/2)].link
}

// fillsSlot reports whether l is, or is about to be, a working link to a router.
func (l *link) fillsSlot() bool {
	if l.state < linkReady {
		return l.peer != 0 && l.isOfferer && !l.isForSlot
	}
	return l.role != roleLeaf && l.GetHealth() < transport.HealthUnresponsive
}

// need is how much a link to some peer would add to the table.
type need uint8

const (
	needNone need = iota
	// needSlot: the link would shorten routes.
	needSlot
	// needEssential: without the link, routes could end at the wrong peer.
	needEssential
)

// hasLowLinkTarget reports whether the peer keeps to one link per bucket, because links are scarce or may become so.
func (p *Peer) hasLowLinkTarget() bool {
	return p.role != roleRouter || p.isMeshGrowing() || p.now-p.roles.changedAt < establishedAge || !p.hasLinkCapacity(reserveSecondSlot)
}

func (p *Peer) isMeshGrowing() bool { return p.now < p.table.growingUntil }

// rateNeed returns the need for a link to peer, and the number of other links in its slot.
func (p *Peer) rateNeed(peer PeerID) (value need, slotLinkCount int) {
	slot, distance := p.getSlot(peer), p.distanceTo(peer)
	bucketLinkCount, nearerCount := 0, 0
	for index, other := range p.links.peers {
		otherSlot := p.getSlot(other)
		isNearer := p.distanceTo(other) < distance
		if other == peer || (otherSlot/slotsPerBucket != slot/slotsPerBucket && (!isNearer || nearerCount >= nearCount)) {
			continue
		}
		if l := p.links.all[index]; !l.fillsSlot() || p.isUnwanted(l) {
			continue
		}
		if otherSlot == slot {
			slotLinkCount++
		}
		if l := p.links.all[index]; l.state == linkReady && l.role != roleRouter {
			continue // A joining neighbor will fill the slot, but cannot route yet.
		}
		if otherSlot/slotsPerBucket == slot/slotsPerBucket {
			bucketLinkCount++
		}
		if isNearer {
			nearerCount++
		}
	}
	switch {
	case p.role != roleLeaf && (bucketLinkCount == 0 || nearerCount < HolderCount || (nearerCount < nearCount && p.role == roleRouter)):
		return needEssential, slotLinkCount
	case slotLinkCount == 0 && !p.hasLowLinkTarget():
		return needSlot, 0
	}
	return needNone, slotLinkCount
}
