package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// growingJoiningCount joining neighbors at once show that the mesh grows fast, beyond replacementFactor for each lately lost router.
	growingJoiningCount = 3
	replacementFactor   = 1.25
	// lostCountDecay per tick remembers a lost router for about as long as its successor takes to be invited and to build its table.
	lostCountDecay = 0.92

	// maintenanceDelay batches the link changes that arrive together.
	maintenanceDelay = 60 * time.Millisecond
)

// Router is a neighbor in the routing table.
type Router = overlay.Router[*Link]

type table struct {
	overlay.Table[*Link]
	// hasChanged asks for the parent of every feed to be reviewed.
	hasChanged bool
	MaintainAt wire.Time
	// growingUntil follows the last time at which the mesh grew fast.
	growingUntil wire.Time
	// lostRouterCount counts the neighboring routers that have closed or fallen silent, and falls by lostCountDecay in each tick.
	lostRouterCount float64
	// isFull asks the neighbors whose links this peer does not need to replace them.
	isFull bool
	attachment
	discovery
}

func (p *Protocol) distanceTo(peer wire.PeerID) uint64 { return uint64(p.ID ^ peer) }

func (p *Protocol) getSlot(peer wire.PeerID) int { return overlay.GetSlot(p.distanceTo(peer)) }

// RebuildRouters recomputes the routing table from the usable links.
func (p *Protocol) RebuildRouters() {
	t := &p.Table
	hadRouters := len(t.ListRouters()) > 0
	t.Rebuild(p.ID, p.Links.All, func(l *Link) (Router, bool) {
		return Router{Peer: l.Peer, Link: l, IsAvoided: l.IsAvoided(p.Now), PenaltyBits: p.getPenaltyBits(l)}, l.IsUsable() && l.Role == RoleRouter
	})
	t.RootDistance = uint64(overlay.MaxDistance / max(p.estimatePeerCount()/2, 2))
	if hadRouters && len(t.ListRouters()) == 0 {
		t.attachAt, t.attachAttempts = p.Now, 0
	}
	t.Uplink = p.selectUplink()
	if p.Role != RoleRouter {
		if p.updateFeasibleDistance(); p.IsIndirectLeaf() {
			p.markJoined()
		}
		p.advertiseDistance()
		p.scheduleFounding()
		p.AnnounceShare()
	}
	t.hasChanged = true
	p.InvalidateTable()
}

// InvalidateTable schedules the maintenance of the routing table.
func (p *Protocol) InvalidateTable() {
	p.Table.MaintainAt = min(p.Table.MaintainAt, p.Now+maintenanceDelay)
}

// GetProgressLimit returns the distance to key that a next hop must be under.
// Nothing is routed through a leaf or a slow peer, so any router makes progress for it.
func (p *Protocol) GetProgressLimit(key uint64) uint64 {
	if p.Role == RoleRouter && !p.Transport.IsSlow() {
		return uint64(p.ID) ^ key
	}
	return overlay.MaxDistance
}

// SelectNextHop returns the neighbor closest to key among those that make
// progress, the uplink of a leaf without routers, or nil.
func (p *Protocol) SelectNextHop(key uint64, excluded wire.PeerID) *Link {
	if uplink := p.Table.Uplink; uplink != nil && p.Role != RoleRouter && uplink.Peer != excluded {
		return uplink
	}
	return p.Table.SelectNextHop(key, p.GetProgressLimit(key), excluded)
}

// isInLargeBucket reports whether peer's bucket has many routers to choose from.
func (p *Protocol) isInLargeBucket(peer wire.PeerID) bool {
	nearBucket := overlay.GetBucket(p.Table.GetNearDistance())
	if p.Role == RoleJoining && p.Table.HasFoundSelf {
		nearBucket = max(nearBucket, overlay.GetBucket(p.Table.foundDistance))
	}
	return overlay.GetBucket(p.distanceTo(peer))+overlay.ImplausibleBuckets < nearBucket
}

// LacksRouteTo reports whether key, for which this router has no next hop, lies in
// a bucket so much larger than its neighborhood that it is unlikely to be empty.
// Lookups overrule that guess, except in a mesh that grows faster than they are repeated.
func (p *Protocol) LacksRouteTo(key uint64) bool {
	return p.Role == RoleRouter && p.Table.ExpectsRouterNear(key) && (p.IsMeshGrowing() || !p.Table.emptyBuckets.Contains(uint64(p.ID)^key))
}

// selectRandomCloser returns one of the three best next hops, or nil.
func (p *Protocol) selectRandomCloser(key uint64, excluded wire.PeerID) *Link {
	limit := p.GetProgressLimit(key)
	closer := slices.DeleteFunc(p.Table.ListClosest(key, 3), func(r Router) bool {
		return uint64(r.Peer)^key >= limit || r.IsAvoided || r.Peer == excluded
	})
	if len(closer) == 0 {
		return p.SelectNextHop(key, excluded)
	}
	return closer[p.DrawIndex(len(closer))].Link
}

// SelectRandomRouter returns a random neighbor among the farther half. Without routers it returns the uplink, which may be nil.
func (p *Protocol) SelectRandomRouter() *Link {
	routers := p.Table.ListRouters()
	if len(routers) == 0 {
		return p.Table.Uplink
	}
	return routers[len(routers)-1-p.DrawIndex((len(routers)+1)/2)].Link
}

// FillsSlot reports whether l is, or is about to be, a working link to a router.
func (l *Link) FillsSlot() bool {
	if l.State < LinkReady {
		return l.Peer != 0 && l.IsOfferer && !l.IsForSlot
	}
	return l.Role != RoleLeaf && l.GetHealth() < transport.HealthUnresponsive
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
func (p *Protocol) hasLowLinkTarget() bool {
	return p.Role != RoleRouter || p.IsMeshGrowing() || p.Now-p.Roles.ChangedAt < EstablishedAge || !p.HasLinkCapacity(reserveSecondSlot)
}

// IsMeshGrowing reports whether the number of routers has lately been rising fast.
func (p *Protocol) IsMeshGrowing() bool { return p.Now < p.Table.growingUntil }

// rateNeed returns the need for a link to peer, and the number of other links in its slot.
func (p *Protocol) rateNeed(peer wire.PeerID) (value need, slotLinkCount int) {
	slot, distance := p.getSlot(peer), p.distanceTo(peer)
	bucketLinkCount, nearerCount := 0, 0
	for index, other := range p.Links.Peers {
		otherSlot := p.getSlot(other)
		isNearer := p.distanceTo(other) < distance
		if other == peer || (otherSlot/overlay.SlotsPerBucket != slot/overlay.SlotsPerBucket && (!isNearer || nearerCount >= overlay.NearCount)) {
			continue
		}
		if l := p.Links.All[index]; !l.FillsSlot() || p.isUnneeded(l) {
			continue
		}
		if otherSlot == slot {
			slotLinkCount++
		}
		if l := p.Links.All[index]; l.State == LinkReady && l.Role != RoleRouter {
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
	case p.Role != RoleLeaf && (bucketLinkCount == 0 || nearerCount < driver.HolderCount || (nearerCount < overlay.NearCount && p.Role == RoleRouter)):
		return needEssential, slotLinkCount
	case slotLinkCount == 0 && !p.hasLowLinkTarget():
		return needSlot, 0
	}
	return needNone, slotLinkCount
}
