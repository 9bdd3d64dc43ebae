package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
)

// maintainTable releases spare links, seeks missing ones and updates the role.
func (p *Peer) maintainTable() {
	p.table.maintainAt = p.env.Now + p.env.AddJitter(10*time.Second)
	if p.join.joinedAt == 0 {
		return
	}
	for _, r := range p.table.ListRouters() {
		if r.IsAvoided && !r.Link.isAvoided(p.env.Now) {
			p.rebuildRouters()
			break
		}
	}
	p.advertiseRouter()
	switch p.role {
	case roleLeaf:
		p.maintainAttachments()
	case roleJoining:
		p.completePromotion(p.seekLinks())
	case roleRouter:
		p.noteJoiningNeighbors()
		p.releaseSpareLinks()
		p.advertiseLoad()
		p.seekLinks()
		p.dialRelayedRouters()
		p.inviteNewcomers()
	}
}

func (p *Peer) noteJoiningNeighbors() {
	count := 0
	for _, l := range p.links.all {
		if l.state == linkReady && l.role == roleJoining {
			count++
		}
	}
	if count >= growingJoiningCount {
		p.table.growingUntil = p.env.Now + 2*p.getFindTimeout()
	}
}

// advertiseLoad tells the neighboring routers when this one's room has changed by much, and when it becomes full or ceases to be.
func (p *Peer) advertiseLoad() {
	reserve, load := reserveFull, p.getLoad()
	if p.table.isFull {
		reserve += reserveHysteresis
	}
	if !p.isMeshGrowing() {
		p.shedLeaves(load)
	}
	if isFull := !p.hasLinkCapacity(reserve); isFull != p.table.isFull || (load.Supersedes(p.roles.reportedLoad) && !p.isCongested()) {
		p.table.isFull, p.roles.reportedLoad = isFull, load
		for _, r := range p.table.ListRouters() {
			p.sendHello(r.Link)
		}
	}
}

// isUnwanted reports whether l leads to a full router that another could replace.
func (p *Peer) isUnwanted(l *link) bool {
	return l.isFull && l.isRemoteSpare && p.role == roleRouter && p.isInLargeBucket(l.peer)
}

// mayBeSplit reports whether a spare link may be the last between two parts of the mesh: many links are silent, or one
// has just fallen silent and the probes of the others are under way.
func (p *Peer) mayBeSplit() bool {
	return p.hasManySilentLinks() || slices.ContainsFunc(p.links.all, func(l *link) bool { return l.IsSilent() && p.env.Now-l.GetWaitStart() < p.getFindTimeout() })
}

// hasManySilentLinks reports whether over a third of the links are silent.
func (p *Peer) hasManySilentLinks() bool {
	excessCount := 0
	for _, l := range p.links.all {
		if l.IsSilent() {
			excessCount += 2
		} else if l.state == linkReady {
			excessCount--
		}
	}
	return excessCount > 0
}

// releaseSpareLinks tells each router whether this peer needs the link to it,
// and closes the links that neither side needs. In each slot the link to keep
// is one that the other side needs too, and then the oldest.
func (p *Peer) releaseSpareLinks() {
	var keepers [overlay.SlotCount]*link
	getRank := func(l *link) int {
		rank := 0
		if l.via == nil && !p.isUnwanted(l) {
			rank += 2
		}
		if !l.isRemoteSpare || p.isDataLink(l) {
			rank++
		}
		return rank
	}
	for _, l := range p.links.all {
		if l.isUsable() && l.role == roleRouter {
			if keeper := &keepers[p.getSlot(l.peer)]; *keeper == nil || getRank(l) > getRank(*keeper) {
				*keeper = l
			}
		}
	}
	var released []*link
	keepsLinks := p.mayBeSplit()
	for _, r := range p.table.ListRouters() {
		l := r.Link
		isNear := p.distanceTo(l.peer) <= p.table.GetNearDistance()
		isRelay := len(p.links.all) > p.links.directCount && slices.ContainsFunc(p.links.all, func(other *link) bool { return other.via == l })
		slot := p.getSlot(l.peer)
		isKeeper := keepers[slot] == l
		if other := keepers[slot^1]; isKeeper && other != nil && (p.table.isFull || p.isUnwanted(l) || p.isUnwanted(other)) {
			isKeeper = getRank(l) > getRank(other) || (getRank(l) == getRank(other) && l.id < other.id)
		}
		isSpare := !isKeeper && !isNear && !isRelay && p.env.Now >= l.pinnedUntil && !p.isDataLink(l) && !p.isReplicaLink(l)
		if isSpare && l.isRemoteSpare && !keepsLinks {
			released = append(released, l)
		} else if isSpare != l.isSpare {
			l.isSpare = isSpare
			p.sendHello(l)
		}
	}
	for _, l := range released {
		p.closeLink(l)
	}
}
