package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
)

// maintainTable releases spare links, seeks missing ones and updates the role.
func (p *Protocol) maintainTable() {
	p.Table.MaintainAt = p.Now + p.AddJitter(10*time.Second)
	if p.isLargeMesh() {
		// See getDialDeadline.
		p.expireLinks()
	}
	if p.Join.JoinedAt == 0 || (p.isFounder() && p.Role == RoleJoining) {
		return
	}
	for _, r := range p.Table.ListRouters() {
		if r.IsAvoided && !r.Link.IsAvoided(p.Now) {
			p.RebuildRouters()
			break
		}
	}
	p.advertiseRouter()
	p.resumeRole()
	p.drawCrowdRouter()
	switch p.Role {
	case RoleLeaf:
		p.maintainAttachments()
	case RoleJoining:
		p.completePromotion(p.seekLinks())
	case RoleRouter:
		p.recordJoiningNeighbors()
		p.releaseSpareLinks()
		p.advertiseLoad()
		p.seekLinks()
		p.dialRelayedRouters()
		p.inviteNewcomers()
	}
}

func (p *Protocol) recordJoiningNeighbors() {
	count := 0
	for _, l := range p.Links.All {
		if l.State == LinkReady && l.Role == RoleJoining && (!p.hasJustFounded() || !p.founding.isListed(l.Peer)) {
			count++
		}
	}
	// With fewer routers, those whose estimate lags would go on inviting every newcomer. No replacement needs two joining neighbors for three routers.
	if p.estimatePeerCount() >= 2*overlay.MinRouterCount && 3*count < 2*len(p.Table.ListRouters()) {
		lostCount := replacementFactor * p.Table.lostRouterCount
		if p.areNeighborsGrowing() {
			// The full queues of a surge make links fall silent.
			lostCount /= 3
		}
		count -= int(lostCount + 0.5)
	}
	if count >= growingJoiningCount {
		p.Table.growingUntil = p.Now + 2*p.getFindTimeout()
	}
}

// advertiseLoad tells the neighboring routers when this one's room has changed by much, when it becomes full or loaded or ceases to be,
// and when its growth has ended.
func (p *Protocol) advertiseLoad() {
	reserve, load := reserveFull, p.getLoad()
	if p.Table.isFull {
		reserve += reserveHysteresis
	}
	if !p.IsMeshGrowing() {
		p.shedLeaves(load)
	}
	r := &p.Roles
	r.hasReportedGrowth = r.hasReportedGrowth || p.IsMeshGrowing()
	if isFull := !p.HasLinkCapacity(reserve); isFull != p.Table.isFull || ((load.Supersedes(r.reportedLoad) || p.hasUnreportedState()) && !p.IsCongested()) {
		p.Table.isFull, r.reportedLoad, r.isLoaded, r.hasReportedGrowth = isFull, load, p.uplinkMeter.isLoaded, p.IsMeshGrowing()
		for _, router := range p.Table.ListRouters() {
			p.SendHello(router.Link)
		}
	}
}

// hasUnreportedState reports whether the neighbors of this router have an outdated isLoaded or IsMeshGrowing.
// Gossip goes to the quietest link, so it would never correct the neighbor on a busy one.
func (p *Protocol) hasUnreportedState() bool {
	r := &p.Roles
	return p.isLargeMesh() && (r.isLoaded != p.uplinkMeter.isLoaded || (r.hasReportedGrowth && p.Now-p.Table.growingUntil > p.getFindTimeout()))
}

// isUnneeded reports whether l leads to a full or unfit router that another could replace.
func (p *Protocol) isUnneeded(l *Link) bool {
	return ((l.isFull && l.isRemoteSpare) || (p.isNeighborUnfit(l) && !p.IsUnfit() && !p.IsMeshGrowing())) && p.Role == RoleRouter && p.isInLargeBucket(l.Peer)
}

// mayBeSplit reports whether a spare link may be the last between two parts of the mesh: many links are silent, or one
// has just fallen silent and the probes of the others are under way.
func (p *Protocol) mayBeSplit() bool {
	return p.HasManySilentLinks() || slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.IsSilent() && p.Now-l.GetWaitStart() < p.getFindTimeout() })
}

// HasManySilentLinks reports whether over a third of the links are silent.
func (p *Protocol) HasManySilentLinks() bool {
	excessCount := 0
	for _, l := range p.Links.All {
		if l.IsSilent() {
			excessCount += 2
		} else if l.State == LinkReady {
			excessCount--
		}
	}
	return excessCount > 0
}

// releaseSpareLinks tells each router whether this peer needs the link to it,
// and closes the links that neither side needs. In each slot the link to keep
// is one that the other side needs too, and then the oldest.
func (p *Protocol) releaseSpareLinks() {
	var keepers [overlay.SlotCount]*Link
	getRank := func(l *Link) int {
		rank := 0
		if l.Via == nil && !p.isUnneeded(l) {
			rank += 2
		}
		if !l.isRemoteSpare || p.handler.IsDataLink(l) {
			rank++
		}
		return rank
	}
	for _, l := range p.Links.All {
		if l.IsUsable() && l.Role == RoleRouter {
			if keeper := &keepers[p.getSlot(l.Peer)]; *keeper == nil || getRank(l) > getRank(*keeper) {
				*keeper = l
			}
		}
	}
	var released []*Link
	keepsLinks := p.mayBeSplit()
	for _, r := range p.Table.ListRouters() {
		l := r.Link
		isNear := p.distanceTo(l.Peer) <= p.Table.GetNearDistance()
		isRelay := len(p.Links.All) > p.Links.DirectCount && slices.ContainsFunc(p.Links.All, func(other *Link) bool { return other.Via == l })
		slot := p.getSlot(l.Peer)
		isKeeper := keepers[slot] == l
		if other := keepers[slot^1]; isKeeper && other != nil && (p.Table.isFull || p.isUnneeded(l) || p.isUnneeded(other)) {
			isKeeper = getRank(l) > getRank(other) || (getRank(l) == getRank(other) && l.ID < other.ID)
		}
		isSpare := !isKeeper && !isNear && !isRelay && p.Now >= l.PinnedUntil && !p.handler.IsDataLink(l) && !p.handler.IsReplicaLink(l)
		if isSpare && l.isRemoteSpare && !keepsLinks {
			released = append(released, l)
		} else if isSpare != l.IsSpare {
			l.IsSpare = isSpare
			p.SendHello(l)
		}
	}
	for _, l := range released {
		p.CloseLink(l)
	}
}
