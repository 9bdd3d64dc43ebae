package core

import "slices"

// mayPay reports whether this peer's component may buy.
func (p *Peer) mayPay() bool { return p.join.isMain }

// reviewComponent decides whether this peer's component is the main mesh. An
// island far smaller than the tracker's count would only repeat its purchases.
func (p *Peer) reviewComponent() {
	j := &p.join
	if j.isMain || p.now < j.recoveryEnd || p.role != roleRouter || j.swarmSizeAt <= j.aloneAt || p.now-j.swarmSizeAt > 2*mergeOfferInterval {
		return
	}
	if j.swarmSizeAt < p.table.promotedAt+recountDelay {
		// The first tab at a tracker that has just restarted is not alone for long.
		return
	}
	size := max(p.estimatePeerCount(), float64(p.links.directCount-p.links.setupCount+1))
	if len(p.table.routers) == 0 {
		// A tab that others share the tracker with first tries to reach them.
		if size = float64(p.countUsableLinks() + 1); j.swarmSize > 1 && p.now-max(j.aloneAt, p.startedAt) < 2*joinInterval {
			return
		}
	}
	// A mesh that can carry all feeds does not wait for the rest of a rush.
	if 3*size >= float64(j.swarmSize) || size >= rushRouterCount/2 {
		p.markMain()
	}
}

// isIsland reports whether this router has few neighbors while many tabs are at the tracker.
// After a mass failure such groups keep the state of the main mesh, and would all pay.
func (p *Peer) isIsland() bool {
	j := &p.join
	return len(p.table.routers) < 2*nearCount && j.swarmSize > minRushSize && p.now-j.swarmSizeAt < greeterTerm
}

// isInRushAfterOutage reports whether the tracker returned so recently that many tabs which waited for it are still joining.
func (p *Peer) isInRushAfterOutage() bool {
	return p.now < p.join.recoveryEnd+maxJoinBackoff && p.join.swarmSize > minRushSize
}

// mayBeMerging reports whether this new router may belong to a mesh that the tabs at a restarted
// tracker built among themselves. One link to the main mesh lets all of them pay, long before
// their lookups reach its roots.
func (p *Peer) mayBeMerging() bool {
	return p.now-p.join.joinedAt < mergeDuration &&
		(p.isInRushAfterOutage() || slices.ContainsFunc(p.links.all, func(l *link) bool { return l.isInRushAfterOutage }))
}

// markMain notes that this peer belongs to the main mesh, and tells its neighbors.
func (p *Peer) markMain() {
	if p.join.isMain {
		return
	}
	p.join.isMain = true
	for _, l := range p.links.all {
		if l.state >= linkOpen && !l.isMain {
			p.sendHello(l)
		}
	}
	p.updateAllStatuses()
}

// noteAlone asks the tracker for a new count.
func (p *Peer) noteAlone() {
	p.join.aloneAt, p.join.announceAt, p.join.isMain = p.now, p.now, false
	p.updateAllStatuses()
}

// mayStayAlone reports whether a router without links remains a mesh of its own.
func (p *Peer) mayStayAlone() bool {
	j := &p.join
	isRecounting := j.tracker == trackerConnected && j.swarmSize <= HolderCount && p.now-j.aloneAt <= 2*joinInterval
	return p.role == roleRouter && (p.mayPay() || isRecounting || p.now-p.table.promotedAt < 2*connectTimeout)
}

// reviewRush defers a newcomer's subscriptions while the tabs at the tracker
// outnumber the mesh. A few routers cannot both carry all feeds and let everyone
// in, and each new router relieves them.
func (p *Peer) reviewRush() {
	j := &p.join
	routerCount := p.estimatePeerCount()
	if len(p.table.routers) >= nearCount {
		routerCount = max(routerCount, p.distortEstimate(nearCount/2*float64(maxDistance)/float64(p.table.nearDistance)))
	}
	isRush := j.swarmSize > minRushSize && float64(j.swarmSize) > routerCount/2 && p.role != roleLeaf && p.now-j.joinedAt < maxDeferral &&
		(p.role == roleJoining || (routerCount < rushRouterCount && p.now-j.newcomerSeenAt < joinInterval+tickInterval))
	if j.isDeferring && !isRush {
		j.isDeferring, p.table.hasChanged = false, true
	}
}

// isInRush reports whether the tabs at the tracker are many compared with the mesh.
func (p *Peer) isInRush() bool {
	j := &p.join
	return j.tracker == trackerConnected && j.swarmSize > minRushSize && float64(j.swarmSize) > p.estimatePeerCount()/2 && p.now-j.newcomerSeenAt < 2*joinInterval
}

// mayAdmitNewcomer limits the tabs that build their tables at one time. Each takes
// links on a dozen routers, and the mesh grows fastest while those have room.
func (p *Peer) mayAdmitNewcomer() bool {
	if p.isFrugal() || p.isInRush() {
		return !p.isCongested() && p.countNewcomers() < maxRushNewcomers && p.hasLinkCapacity(reserveRush)
	}
	return !p.isCongested() && p.countNewcomers() < maxNewcomers
}

// countNewcomers counts the neighbors from the tracker that are still building their tables.
func (p *Peer) countNewcomers() (count int) {
	for _, l := range p.links.all {
		if l.isFromTracker && !l.isOfferer && (l.state != linkReady || l.role == roleJoining) {
			count++
		}
	}
	return count
}
