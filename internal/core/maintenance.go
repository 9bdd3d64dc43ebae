package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

// minDesktopRouters keep the estimate above the level at which a phone that has stepped down would return.
const minDesktopRouters = 8

// maintainTable releases spare links, seeks missing ones and updates the role.
func (p *Peer) maintainTable() {
	p.table.maintainAt = p.now + p.addJitter(10*time.Second)
	if p.join.joinedAt == 0 {
		return
	}
	for _, r := range p.table.routers {
		if r.isAvoided && !r.link.isAvoided(p.now) {
			p.rebuildRouters()
			break
		}
	}
	joiningCount := 0
	for _, l := range p.links.all {
		if l.state == linkReady && l.role == roleJoining {
			joiningCount++
		}
	}
	if joiningCount >= crowdedJoiningCount || p.isInJoinBurst() {
		p.table.lowLinkTargetUntil = p.now + joinInterval
	}
	if p.now < p.table.lowLinkTargetUntil {
		p.table.maintainAt = p.table.lowLinkTargetUntil
	}
	p.releaseSpareLinks()
	p.advertiseCapacity()
	isComplete := p.seekLinks()
	p.updateRole(isComplete)
}

// advertiseCapacity tells the neighbors when this router becomes full or has room
// again. Old routers fill up, because every newcomer links to routers before it.
func (p *Peer) advertiseCapacity() {
	reserve := reserveFull
	if p.hasLowLinkTarget() {
		reserve = reserveFullInBurst
	}
	if p.table.isFull {
		reserve += reserveHysteresis
	}
	if isFull := !p.hasLinkCapacity(reserve); isFull != p.table.isFull {
		p.table.isFull = isFull
		for _, l := range p.links.all {
			if l.state == linkReady && l.role == roleRouter {
				p.sendHello(l)
			}
		}
	}
}

// isUnwanted reports whether l leads to a full router that another could replace.
func (p *Peer) isUnwanted(l *link) bool {
	return l.isFull && l.isRemoteSpare && p.role == roleRouter && p.isInLargeBucket(l.peer)
}

// releaseSpareLinks tells each router whether this peer needs the link to it,
// and closes the links that neither side needs. In each slot the link to keep
// is one that the other side needs too, and then the oldest.
func (p *Peer) releaseSpareLinks() {
	if p.role == roleJoining {
		return
	}
	var keepers [slotCount]*link
	getRank := func(l *link) int {
		rank := 0
		if l.via == nil && !p.isUnwanted(l) {
			rank += 2
		}
		if !l.isRemoteSpare || p.isShortcut(l) {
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
	for _, r := range p.table.routers {
		l := r.link
		isNear := p.role == roleRouter && p.distanceTo(l.peer) <= p.table.nearDistance
		isRelay := len(p.links.all) > p.links.directCount && slices.ContainsFunc(p.links.all, func(other *link) bool { return other.via == l })
		isSpare := keepers[p.getSlot(l.peer)] != l && !isNear && !isRelay && p.now >= l.pinnedUntil && !p.isShortcut(l) && !p.isReplicaLink(l)
		if isSpare && (l.isRemoteSpare || p.role == roleLeaf) {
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

// updateRole makes the peer a router once its table is complete. A mobile leaf
// that too few routers accept starts to build a table itself,
// and becomes a leaf again when the mesh has enough other routers.
func (p *Peer) updateRole(isTableComplete bool) {
	age := p.now - p.join.joinedAt
	switch {
	case p.role == roleJoining && p.table.hasFoundSelf && (isTableComplete || age > 10*p.getFindTimeout()):
		p.setRole(roleRouter)
	case p.role == roleJoining:
		p.table.maintainAt = min(p.table.maintainAt, p.now+p.getFindTimeout()/4)
	case p.role == roleLeaf && !p.options.IsReceiveOnly && age > 5*time.Second &&
		(p.estimatePeerCount() < 2*HolderCount || (len(p.table.routers) < 2 && age > 20*time.Second)):
		p.restartTable(roleJoining)
	case p.role == roleRouter && p.options.IsMobile && p.now-p.table.promotedAt > establishedAge && p.isRedundantRouter():
		if p.drawFraction() >= 0.3 {
			// Phones step down a few at a time.
			p.table.maintainAt = min(p.table.maintainAt, p.now+p.addJitter(gossipInterval))
			return
		}
		p.setRole(roleLeaf)
		p.table.discovery = discovery{}
	}
}

// isRedundantRouter reports whether other routers can take this one's feeds and leaves.
func (p *Peer) isRedundantRouter() bool {
	routers, desktopCount := p.table.routers, 0
	for _, r := range routers {
		if !r.link.isMobile {
			desktopCount++
		}
	}
	leafCount, estimate := len(p.links.all)-len(routers), p.estimatePeerCount()
	// In a small mesh every leaf links to most routers, and the estimate can stay too low for minutes.
	return (desktopCount >= minDesktopRouters && estimate > 2*HolderCount && leafCount < leafSlotCount*desktopCount) ||
		(len(routers) > nearCount && estimate > 4*HolderCount && leafCount < 3*leafSlotCount)
}

// restartTable makes a joined peer build its table again, through the links that it has.
func (p *Peer) restartTable(value role) {
	p.setRole(value)
	p.table.discovery, p.join.joinedAt = discovery{}, p.now
}

func (p *Peer) setRole(value role) {
	if value == roleRouter && !p.hasWorkingRouterBesides(nil) {
		// Only routers sample their links, so the inherited share may predate a split.
		p.forgetShare()
	}
	p.role = value
	p.table.promotedAt = p.now
	p.table.hasChanged = true
	p.invalidateTable()
	for _, l := range p.links.all {
		if l.state >= linkOpen {
			p.sendHello(l)
		}
	}
	if value == roleRouter {
		p.table.findSelfAt, p.table.nearChangedAt, p.table.searches = p.now+transport.InitialRoundTrip, p.now, nil
		p.answerHeldOffers()
	}
	p.announceShare()
}
