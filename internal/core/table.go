package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

const (
	// growingJoiningCount joining neighbors at once show that the mesh grows fast.
	growingJoiningCount = 3

	// maintenanceDelay batches the link changes that arrive together.
	maintenanceDelay = 60 * time.Millisecond
)

// router is a neighbor in the routing table.
type router = overlay.Router[*link]

type table struct {
	overlay.Table[*link]
	// hasChanged asks for the parent of every feed to be reviewed.
	hasChanged bool
	maintainAt Time
	// growingUntil follows the last time at which the mesh grew fast.
	growingUntil Time
	// isFull asks the neighbors whose links this peer does not need to replace them.
	isFull bool
	attachment
	discovery
}

func (p *Peer) distanceTo(peer PeerID) uint64 { return uint64(p.env.ID ^ peer) }

func (p *Peer) getSlot(peer PeerID) int { return overlay.GetSlot(p.distanceTo(peer)) }

// rebuildRouters recomputes the routing table from the usable links.
func (p *Peer) rebuildRouters() {
	t := &p.table
	hadRouters := len(t.ListRouters()) > 0
	t.Rebuild(p.env.ID, p.links.all, func(l *link) (router, bool) {
		return router{Peer: l.peer, Link: l, IsAvoided: l.isAvoided(p.env.Now)}, l.isUsable() && l.role == roleRouter
	})
	if hadRouters && len(t.ListRouters()) == 0 {
		t.attachAt, t.attachAttempts = p.env.Now, 0
	}
	t.uplink = p.selectUplink()
	if p.role != roleRouter {
		p.announceShare()
	}
	t.hasChanged = true
	p.invalidateTable()
}

// invalidateTable schedules the maintenance of the routing table.
func (p *Peer) invalidateTable() {
	p.table.maintainAt = min(p.table.maintainAt, p.env.Now+maintenanceDelay)
}

// getProgressLimit returns the distance to key that a next hop must be under.
// Nothing is routed through a leaf or a slow peer, so any router makes progress for it.
func (p *Peer) getProgressLimit(key uint64) uint64 {
	if p.role == roleRouter && !p.transport.IsSlow() {
		return uint64(p.env.ID) ^ key
	}
	return overlay.MaxDistance
}

// selectNextHop returns the neighbor closest to key among those that make
// progress, the uplink of a leaf without routers, or nil.
func (p *Peer) selectNextHop(key uint64, excluded PeerID) *link {
	if uplink := p.table.uplink; uplink != nil && p.role != roleRouter && uplink.peer != excluded {
		return uplink
	}
	return p.table.SelectNextHop(key, p.getProgressLimit(key), excluded)
}

// isInLargeBucket reports whether peer's bucket has many routers to choose from.
func (p *Peer) isInLargeBucket(peer PeerID) bool {
	nearBucket := overlay.GetBucket(p.table.GetNearDistance())
	if p.role == roleJoining && p.table.hasFoundSelf {
		nearBucket = max(nearBucket, overlay.GetBucket(p.table.foundDistance))
	}
	return overlay.GetBucket(p.distanceTo(peer))+overlay.ImplausibleBuckets < nearBucket
}

// lacksRouteTo reports whether key, for which this router has no next hop, lies in
// a bucket so much larger than its neighborhood that it is unlikely to be empty.
// Lookups overrule that guess, except in a mesh that grows faster than they are repeated.
func (p *Peer) lacksRouteTo(key uint64) bool {
	return p.role == roleRouter && p.table.ExpectsRouterNear(key) && (p.isMeshGrowing() || !p.table.emptyBuckets.Contains(uint64(p.env.ID)^key))
}

// selectRandomCloser returns one of the three best next hops, or nil.
func (p *Peer) selectRandomCloser(key uint64, excluded PeerID) *link {
	limit := p.getProgressLimit(key)
	closer := slices.DeleteFunc(p.table.ListClosest(key, 3), func(r router) bool {
		return uint64(r.Peer)^key >= limit || r.IsAvoided || r.Peer == excluded
	})
	if len(closer) == 0 {
		return p.selectNextHop(key, excluded)
	}
	return closer[p.env.DrawIndex(len(closer))].Link
}

// selectRandomRouter returns a random neighbor among the farther half. Without routers it returns the uplink, which may be nil.
func (p *Peer) selectRandomRouter() *link {
	routers := p.table.ListRouters()
	if len(routers) == 0 {
		return p.table.uplink
	}
	return routers[len(routers)-1-p.env.DrawIndex((len(routers)+1)/2)].Link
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
	return p.role != roleRouter || p.isMeshGrowing() || p.env.Now-p.roles.changedAt < establishedAge || !p.hasLinkCapacity(reserveSecondSlot)
}

// isMeshGrowing reports whether the number of routers has lately been rising fast.
func (p *Peer) isMeshGrowing() bool { return p.env.Now < p.table.growingUntil }

// rateNeed returns the need for a link to peer, and the number of other links in its slot.
func (p *Peer) rateNeed(peer PeerID) (value need, slotLinkCount int) {
	slot, distance := p.getSlot(peer), p.distanceTo(peer)
	bucketLinkCount, nearerCount := 0, 0
	for index, other := range p.links.peers {
		otherSlot := p.getSlot(other)
		isNearer := p.distanceTo(other) < distance
		if other == peer || (otherSlot/overlay.SlotsPerBucket != slot/overlay.SlotsPerBucket && (!isNearer || nearerCount >= overlay.NearCount)) {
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
		if otherSlot/overlay.SlotsPerBucket == slot/overlay.SlotsPerBucket {
			bucketLinkCount++
		}
		if isNearer {
			nearerCount++
		}
	}
	switch {
	case p.role != roleLeaf && (bucketLinkCount == 0 || nearerCount < driver.HolderCount || (nearerCount < overlay.NearCount && p.role == roleRouter)):
		return needEssential, slotLinkCount
	case slotLinkCount == 0 && !p.hasLowLinkTarget():
		return needSlot, 0
	}
	return needNone, slotLinkCount
}
