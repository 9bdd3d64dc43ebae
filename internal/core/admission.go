package core

// reviewDeferral defers a newcomer's subscriptions while the tabs at the tracker
// outnumber the mesh. A few routers cannot both carry all feeds and let everyone
// in, and each new router relieves them.
func (p *Peer) reviewDeferral() {
	j := &p.join
	routerCount := p.estimatePeerCount()
	if len(p.table.routers) >= nearCount {
		routerCount = max(routerCount, p.distortEstimate(nearCount/2*float64(maxDistance)/float64(p.table.nearDistance)))
	}
	isBurst := j.swarmSize > minBurstSize && float64(j.swarmSize) > routerCount/2 && p.role != roleLeaf && p.now-j.joinedAt < maxDeferral &&
		(p.role == roleJoining || (routerCount < ampleRouterCount && p.now-j.newcomerSeenAt < joinInterval+tickInterval))
	if j.isDeferring && !isBurst {
		j.isDeferring, p.table.hasChanged = false, true
	}
}

// isInJoinBurst reports whether the tabs at the tracker are many compared with the mesh.
func (p *Peer) isInJoinBurst() bool {
	j := &p.join
	return j.tracker == trackerConnected && j.swarmSize > minBurstSize && float64(j.swarmSize) > p.estimatePeerCount()/2 && p.now-j.newcomerSeenAt < 2*joinInterval
}

// mayAdmitNewcomer limits the tabs that build their tables at one time. Each takes
// links on a dozen routers, and the mesh grows fastest while those have room.
func (p *Peer) mayAdmitNewcomer() bool {
	if p.hasLowLinkTarget() || p.isInJoinBurst() {
		return !p.isCongested() && p.countNewcomers() < maxBurstNewcomers && p.hasLinkCapacity(reserveBurst)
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
