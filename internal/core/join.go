package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/share"
)

const (
	// A first attempt offers one link per attachment, and later ones joinOfferCount.
	joinOfferCount = 4
	// maxOfferCount applies where few members of the tracker answer, because the others sleep.
	maxOfferCount = 10
	// holderOfferCount applies to a peer that rejoins among many others, and may have the only copy of a version.
	holderOfferCount = 12
	joinInterval     = 2500 * time.Millisecond
	// heldOfferTimeout is how long a tab that knows no router keeps another newcomer's offer.
	heldOfferTimeout   = 7 * time.Second
	maxHeldOffers      = 6
	maxForwardedOffers = 8
	// lingerInterval keeps a newcomer on a crowded tracker, so that the number of
	// tabs that can pass on offers grows with the number that arrive.
	lingerInterval = 6 * time.Second
	// bootstrapPeerCount routers are expected to stay on the tracker, each for bootstrapTerm, and to send the offers that merge meshes.
	bootstrapPeerCount = 24
	bootstrapTerm      = 60 * time.Second
	// Up to one router in routersPerHost, and maxHostCount in all, stay there too while they have room for leaves.
	// They outnumber the waiting tabs, so most offers are answered at once and by a router that can keep the link.
	routersPerHost = 12
	maxHostCount   = 1200
	// delegatePrefixBits splits the id space into regions, each of which has one delegate; see isDelegate.
	delegatePrefixBits = 5
	// mergeOfferInterval is the time between a bootstrap peer's offers, which join split meshes.
	mergeOfferInterval = 10 * time.Second
	trackerTimeout     = 10 * time.Second
	// maxTrackerBackoff must be well under the duration of a claim, so that all components are back before one ends.
	maxTrackerBackoff = 8 * time.Second
	maxJoinBackoff    = 60 * time.Second
	// fallbackDelay is how long a tab is isolated before Options.HasDirectFallback applies.
	fallbackDelay = 10 * time.Second

	// founderCount waiting tabs are expected to found a mesh per attempt in which no router answers.
	founderCount = 0.8

	// largeSwarmSize members are too many for a few offers to find a certain one.
	largeSwarmSize = 100
)

var firstOffers = tune("OFFERS", 2)

type trackerState uint8

const (
	trackerDisconnected trackerState = iota
	trackerConnecting
	trackerConnected
)

// joinAttempts counts the signals since the peer connected to the tracker, or lost its mesh.
type joinAttempts struct {
	count, sentOfferCount, answerCount int
	// candidateOfferCount counts the offers from tabs that are not receive-only.
	candidateOfferCount int
}

// joinState is the state of first contact through the tracker.
type joinState struct {
	joinedAt   Time // Zero while the peer is isolated.
	isolatedAt Time
	tracker    trackerState
	// trackerAt is the connection timeout, or the earliest time of the next connection.
	trackerAt   Time
	connectedAt Time
	reply       trackerReply
	// These count the consecutive failures to reach the tracker, and to join through it.
	trackerFailureCount, joinFailureCount int
	swarmSize                             int // The tracker's last count; zero if unknown.
	swarmSizeAt                           Time
	// recoveryEnd is when the mesh's own routers should be back on a tracker that was down.
	recoveryEnd Time
	announceAt  Time
	attempts    joinAttempts
	offers      []Signal
	heldOffers  []trackerOffer
	// forwardedOffers wait for the answer of a router.
	forwardedOffers []trackerOffer
	bootstrapUntil  Time
	bootstrapDrawAt Time
	bootstrapTicket float64
	isCutOff        bool
	isFallback      bool
}

func (p *Peer) runJoin() {
	j := &p.join
	if j.joinedAt != 0 && len(p.table.routers) == 0 && (p.table.uplink == nil || p.role == roleRouter) && !p.hasRouterLink() && !p.mayStayAlone() {
		p.restartJoin()
	}
	if isFallback := p.options.HasDirectFallback && j.joinedAt == 0 && p.now-max(j.isolatedAt, p.startedAt) > fallbackDelay; isFallback != j.isFallback {
		j.isFallback, p.table.hasChanged = isFallback, true
	}
	p.reviewBootstrapRole()
	p.expireForwardedOffers()
	isCrowded := float64(j.swarmSize) > 1.5*(bootstrapPeerCount+p.getHostCount())
	isLingering := len(j.forwardedOffers) > 0 || (p.now-j.joinedAt < lingerInterval && (isCrowded || p.role != roleLeaf))
	if isCutOff := p.isCutOff(); isCutOff != j.isCutOff {
		if j.isCutOff = isCutOff; isCutOff && j.joinedAt != 0 {
			j.announceAt = p.now
		}
	}
	// A leaf with an uplink first tries an open dial.
	lacksRouter := p.isCutOff() && (p.table.uplink == nil || p.role != roleLeaf || p.table.attachAttempts > 1 || p.table.uplink.IsSilent())
	isNeeded := lacksRouter || p.hasLostMostRouters() || p.now < j.bootstrapUntil || (isLingering && j.tracker == trackerConnected)
	if p.lacksWholeShare() || p.isGetCutOff() {
		j.announceAt = min(j.announceAt, p.now+joinInterval)
	}
	if j.tracker == trackerConnected && j.reply.expire(p.now) {
		p.disconnectTracker()
	}
	switch {
	case !isNeeded:
		p.disconnectTracker()
	case j.tracker == trackerDisconnected && p.now >= j.trackerAt:
		j.tracker, j.trackerAt = trackerConnecting, p.now+trackerTimeout
		p.host.ConnectTracker()
		if j.attempts = (joinAttempts{}); j.joinedAt == 0 && j.trackerFailureCount == 0 {
			// Gathering candidates takes a round trip, which the connection hides.
			p.createTrackerOffers(firstOffers)
		}
	case j.tracker == trackerConnecting && p.now >= j.trackerAt:
		p.noteTrackerFailure()
	case j.tracker == trackerConnected && p.now >= j.announceAt:
		p.announce()
	}
	p.flushOffers(true)
}

// reviewBootstrapRole decides whether this router stays on the tracker.
func (p *Peer) reviewBootstrapRole() {
	j := &p.join
	if p.role != roleRouter {
		return
	}
	routerCount := p.estimatePeerCount()
	if p.now >= j.bootstrapDrawAt {
		j.bootstrapDrawAt, j.bootstrapTicket = p.now+p.addJitter(bootstrapTerm), p.drawFraction()
		// About half of the routers have more room than a random one.
		other := p.selectRandomRouter()
		isHost := j.bootstrapTicket*routerCount < 2*p.getHostCount() && other != nil && p.getLoad().GetRoom() >= other.load.GetRoom()
		if isHost || p.isBootstrapPeer() {
			j.bootstrapUntil = j.bootstrapDrawAt + 2*tickInterval
		}
	}
	// The tracker's count corrects a wrong estimate in both directions.
	switch isCounted := j.tracker == trackerConnected && p.now-j.swarmSizeAt < 2*mergeOfferInterval; {
	case (p.lacksWholeShare() && p.isDelegate()) || (isCounted && j.swarmSize <= bootstrapPeerCount/2):
		j.bootstrapUntil = max(j.bootstrapUntil, p.now+2*tickInterval)
	case p.now < j.bootstrapUntil && j.swarmSize > bootstrapPeerCount && !p.isBootstrapPeer() && !p.getLoad().AcceptsLeaf(false):
		j.bootstrapUntil = 0
	}
}

func (p *Peer) isBootstrapPeer() bool {
	return p.join.bootstrapTicket*p.estimatePeerCount() < bootstrapPeerCount
}

func (p *Peer) getHostCount() float64 { return min(p.estimatePeerCount()/routersPerHost, maxHostCount) }

// isDelegate reports whether no neighbor in this router's region has a lower id. Every component
// has a delegate, whatever its estimates are, so a claim of another component cannot miss it.
func (p *Peer) isDelegate() bool {
	return !slices.ContainsFunc(p.table.routers, func(r router) bool {
		return r.peer < p.id && !r.link.IsSilent() && isInRegion(r.peer, uint64(p.id), delegatePrefixBits)
	})
}

// hasLostMostRouters reports whether failed links left this router with few neighbors. The small side
// of a partition falls apart into such groups, and most of their offers go to the other side.
func (p *Peer) hasLostMostRouters() bool {
	return p.isGetCutOff() || (p.role == roleRouter && len(p.table.routers) < nearCount && p.hasLostManyLinks())
}

func (p *Peer) hasLostManyLinks() bool {
	return p.now-p.table.lostAt[len(p.table.lostAt)-1] < bootstrapTerm
}

// mayStayAlone reports whether a router without links remains a mesh of its own.
func (p *Peer) mayStayAlone() bool {
	mayClaim := p.join.tracker == trackerConnected && !p.share.account.HasContender(p.now)
	return p.role == roleRouter && (p.isJoined() || mayClaim || p.now-p.roles.changedAt < 2*connectTimeout)
}

// getJoinStatus returns why the peer gets no updates from the mesh, or StatusLive if it knows no reason.
func (p *Peer) getJoinStatus() Status {
	switch j := &p.join; {
	case p.share.isJoined:
	case j.trackerFailureCount > 1 || (j.trackerFailureCount > 0 && j.swarmSize == 0):
		return StatusTrackerUnreachable
	case p.share.wasJoined || j.joinFailureCount > 0 || j.isolatedAt != 0:
		return StatusIsolated
	}
	return StatusLive
}

// isCutOff reports whether no router answers. A peer that blames itself for that keeps its links, and a new one settles the question.
func (p *Peer) isCutOff() bool {
	return !slices.ContainsFunc(p.table.routers, func(r router) bool { return !r.link.IsOverdue(p.now) })
}

func (p *Peer) hasRouterLink() bool {
	return slices.ContainsFunc(p.links.all, func(l *link) bool { return l.state == linkReady && l.role == roleRouter })
}

// restartJoin makes the peer a newcomer again.
func (p *Peer) restartJoin() {
	j := &p.join
	wasJoined := j.joinedAt != 0
	j.joinedAt, j.isolatedAt, j.attempts, j.announceAt, j.bootstrapUntil = 0, p.now, joinAttempts{}, 0, 0
	p.closeAllLinks()
	p.forgetShare()
	p.table.unreachable = nil
	p.setRole(roleLeaf)
	p.updateAllStatuses()
	if wasJoined {
		p.host.ReportEvent(Event{Kind: EventIsolated})
	}
}

func (p *Peer) markJoined() {
	j := &p.join
	if j.joinedAt != 0 {
		return
	}
	j.joinedAt, j.announceAt = p.now, p.now+mergeOfferInterval
	// The other offers of the attempt may still give a link.
	p.table.attachAt = p.now + p.getFindTimeout()/2
	p.answerHeldOffers()
	if len(p.table.routers) > 0 {
		j.joinFailureCount = 0
	}
	p.resendInventories()
	p.host.ReportEvent(Event{Kind: EventJoined})
	p.updateAllStatuses()
}

// drawFounder reports whether this waiting tab founds a mesh, after attempts in which no router let it in.
func (p *Peer) drawFounder() bool {
	j, a := &p.join, &p.join.attempts
	if a.sentOfferCount == 0 || j.swarmSize == 0 || p.options.IsReceiveOnly || p.now < j.recoveryEnd {
		return false
	}
	// The tracker also counts sleeping and receive-only tabs. Every other member answers offers or sends as many as this one.
	otherCount := float64(j.swarmSize - 1)
	deliveredCount := min(float64(a.sentOfferCount), float64(a.count)*otherCount)
	candidateCount := 1 + otherCount*min(1, float64(a.candidateOfferCount+a.answerCount)/max(deliveredCount, 1))
	hasWaited := a.count > 2 || (a.answerCount == 0 && candidateCount <= HolderCount && deliveredCount >= otherCount)
	return hasWaited && (candidateCount == 1 || p.drawFraction()*candidateCount < founderCount)
}

// foundMesh makes this peer the first router of a component that has no share yet.
func (p *Peer) foundMesh() {
	p.markJoined()
	p.table.hasFoundSelf, p.table.startedAt, p.table.findSelfAt = true, p.now, p.now+p.getFindTimeout()
	p.join.bootstrapDrawAt, p.join.announceAt = p.now, p.now+share.RecountDelay
	p.setRole(roleRouter)
	p.reviewClaim()
}

func (p *Peer) disconnectTracker() {
	j := &p.join
	if j.tracker != trackerDisconnected {
		p.forgetTrackerConnection()
		p.host.DisconnectTracker()
	}
}

// forgetTrackerConnection also closes the offers that can no longer be answered.
func (p *Peer) forgetTrackerConnection() {
	j := &p.join
	j.tracker, j.trackerAt, j.heldOffers, j.forwardedOffers, j.offers = trackerDisconnected, 0, nil, nil, nil
	for _, l := range slices.Clone(p.links.all) {
		if l.isFromTracker && l.peer == 0 && l.state != linkClosed {
			p.closeLink(l)
		}
	}
}

// backOffTracker disconnects for about delay.
func (p *Peer) backOffTracker(delay time.Duration) {
	p.disconnectTracker()
	p.join.trackerAt = p.now + p.addJitter(delay)
	p.updateAllStatuses()
}

func (p *Peer) noteTrackerFailure() {
	j := &p.join
	j.trackerFailureCount++
	p.backOffTracker(min(time.Second<<min(j.trackerFailureCount-1, 6), maxTrackerBackoff))
}

// announce sends the offers that merge components, or makes the next attempt to join.
// When no router answers, one expected waiting tab founds the mesh.
func (p *Peer) announce() {
	j, a := &p.join, &p.join.attempts
	offerCount := joinOfferCount
	j.announceAt = p.now + joinInterval
	switch isAlone := p.isCutOff(); {
	case j.joinedAt != 0 && j.swarmSize == 1 && j.swarmSizeAt >= j.connectedAt:
		if offerCount = 0; p.getShare() == 1 {
			j.announceAt = p.now + p.addJitter(mergeOfferInterval)
		}
	case p.lacksWholeShare():
		size := p.getComponentSize()
		if size > bootstrapPeerCount && !p.hasLostMostRouters() {
			offerCount = 1
		}
		offerCount = min(max(offerCount, int(float64(j.swarmSize)/size)), maxOfferCount)
	case j.joinedAt != 0 && (isAlone || p.hasLostMostRouters()):
		if a.count > 0 && a.answerCount == 0 && j.swarmSize > maxOfferCount {
			offerCount = maxOfferCount
		}
	case j.joinedAt != 0 && p.now >= j.bootstrapUntil:
		return
	case j.joinedAt != 0 && !p.isBootstrapPeer() && j.swarmSize > bootstrapPeerCount:
		offerCount, j.announceAt = 0, p.now+p.addJitter(bootstrapTerm/2)
	case j.joinedAt != 0:
		offerCount, j.announceAt = 1, p.now+p.addJitter(mergeOfferInterval)
	case p.drawFounder():
		p.foundMesh()
		return
	case a.count >= 10 || (a.count >= 3 && a.answerCount >= 4):
		// Behind a symmetric NAT most members cannot be reached, so the first failures are only bad draws.
		j.joinFailureCount++
		limit := maxJoinBackoff
		if j.isolatedAt != 0 {
			// This tab has had links, so the cause is probably a partition, which may end at any time.
			limit = maxTrackerBackoff
		}
		p.backOffTracker(min(time.Second<<min(2*(j.joinFailureCount-1), 6), limit))
		return
	case !p.store.IsEmpty() && j.swarmSize > largeSwarmSize:
		offerCount = holderOfferCount
	case a.count > 0 && a.answerCount+a.candidateOfferCount == 0 && j.swarmSize > maxOfferCount:
		offerCount = maxOfferCount
	case a.answerCount > 0 && j.swarmSize <= 2*bootstrapPeerCount:
		// Answers gave no link. A small mesh may have just one member that this tab can reach.
		offerCount = min(max(offerCount, j.swarmSize-1), maxOfferCount)
	}
	if p.createTrackerOffers(offerCount) == 0 {
		p.sendAnnounce(nil)
	}
}

// createTrackerOffers starts an attempt with up to count offers, and returns their number.
func (p *Peer) createTrackerOffers(count int) (createdCount int) {
	j, a := &p.join, &p.join.attempts
	for ; createdCount < count && p.hasLinkCapacity(reserveTracker); createdCount++ {
		l := p.addLink(0, nil)
		l.isOfferer, l.isFromTracker, l.setup.offerID = true, true, uint64(l.id)
		p.host.CreateOffer(l.id)
	}
	a.count, a.sentOfferCount = a.count+1, a.sentOfferCount+createdCount
	if j.swarmSize > 1 {
		p.share.account.NoteOffers(createdCount, j.swarmSize)
	}
	return createdCount
}

// HandleTrackerOpen reports that Host.ConnectTracker succeeded.
func (p *Peer) HandleTrackerOpen(now Time) {
	if !p.beginCall(now) {
		return
	}
	if j := &p.join; j.tracker == trackerConnecting {
		if j.trackerFailureCount > 1 {
			j.recoveryEnd = p.now + maxTrackerBackoff*3/2
			p.share.account.NoteDisruption(p.now)
		}
		j.reply.start(p.now - (j.trackerAt - trackerTimeout))
		j.tracker, j.connectedAt, j.trackerFailureCount = trackerConnected, p.now, 0
		p.updateAllStatuses()
		if j.attempts.sentOfferCount == 0 {
			p.announce()
		} else {
			j.announceAt = p.now + joinInterval
			p.flushOffers(false)
		}
	}
	p.finishCall()
}

// HandleTrackerClosed reports that the tracker connection failed or ended.
func (p *Peer) HandleTrackerClosed(now Time) {
	if !p.beginCall(now) {
		return
	}
	if j := &p.join; j.tracker != trackerDisconnected {
		p.forgetTrackerConnection()
		p.noteTrackerFailure()
	}
	p.finishCall()
}

// HandleTrackerCount passes in the number of peers in the tracker's swarm, this one included.
func (p *Peer) HandleTrackerCount(now Time, peerCount int) {
	if !p.beginCall(now) {
		return
	}
	p.join.reply.observe(p.now)
	p.join.swarmSize, p.join.swarmSizeAt = max(peerCount, 1), p.now
	if peerCount <= 1 && p.join.joinedAt == 0 && p.now >= p.join.recoveryEnd && !p.options.IsReceiveOnly {
		p.foundMesh()
	}
	p.reviewClaim()
	p.finishCall()
}
