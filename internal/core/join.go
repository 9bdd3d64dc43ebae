package core

import (
	"slices"
	"time"
)

const (
	joinOfferCount = 4
	// holderOfferCount applies to a peer that rejoins among many others, and may have the only copy of a version.
	holderOfferCount = 12
	joinInterval     = 2500 * time.Millisecond
	// heldOfferTimeout is how long a tab that is not yet a router keeps another newcomer's offer.
	heldOfferTimeout = 7 * time.Second
	// maxNewcomers bounds the tabs that take all their feeds from one router while they join.
	maxNewcomers  = 6
	maxHeldOffers = 6
	// lingerInterval keeps a new router on the tracker, so that the number of
	// tabs that can answer grows with the number that arrive.
	lingerInterval = 6 * time.Second
	// greeterCount routers are expected to stay on the tracker, each for greeterTerm.
	greeterCount = 24
	greeterTerm  = 60 * time.Second
	// mergeOfferInterval is the time between a greeter's offers, which join split meshes.
	mergeOfferInterval  = 10 * time.Second
	trackerTimeout      = 10 * time.Second
	trackerRecoveryTime = 15 * time.Second
	maxJoinBackoff      = 60 * time.Second
	// mergeDuration is the time after which a new router's lookups should reach the main mesh.
	mergeDuration = 25 * time.Second
	// fallbackDelay is how long a tab is isolated before Options.HasDirectFallback applies.
	fallbackDelay = 10 * time.Second

	// recountDelay is the time after which a founder asks for the tracker's count again, before it pays.
	recountDelay = 700 * time.Millisecond
	// founderCount waiting tabs are expected to found a mesh per attempt in which no router answers.
	founderCount = 0.8

	maxRushNewcomers = 4
	reserveRush      = 10
	minRushSize      = 100
	// rushRouterCount routers carry all feeds with capacity to spare.
	rushRouterCount = 3000
	maxDeferral     = 25 * time.Second

	// The first byte of a tracker signal's payload has these flags.
	signalFromRouter      = 1
	signalFromReceiveOnly = 2
)

type trackerState uint8

const (
	trackerDisconnected trackerState = iota
	trackerConnecting
	trackerConnected
)

type heldOffer struct {
	Signal
	receivedAt Time
}

// joinState is the state of first contact through the tracker.
type joinState struct {
	joinedAt   Time // Zero while the peer is isolated.
	isolatedAt Time
	tracker    trackerState
	// trackerAt is the connection timeout, or the earliest time of the next connection.
	trackerAt      Time
	failureCount   int // Consecutive failures to reach the tracker or to join through it.
	swarmSize      int // The tracker's last count; zero if unknown.
	swarmSizeAt    Time
	aloneAt        Time // When the peer lost its last router, or was paused.
	newcomerSeenAt Time // The last offer of a tab that was not a router.
	// recoveryEnd is when the mesh's own routers should be back on a tracker that was down.
	recoveryEnd   Time
	announceAt    Time
	attemptCount  int
	answerCount   int
	offers        []Signal
	heldOffers    []heldOffer
	greeterUntil  Time
	greeterAt     Time // The next draw.
	greeterTicket float64
	// receiveOnlyOfferCount of the receivedOfferCount offers since the peer was isolated came from tabs that cannot found a mesh.
	receivedOfferCount, receiveOnlyOfferCount int
	// isMain means that the peer is connected to the mesh that pays.
	isMain bool
	// isDeferring holds back this newcomer's own subscriptions; see reviewRush.
	isDeferring bool
	isFallback  bool
}

func (p *Peer) runJoin() {
	j := &p.join
	p.reviewComponent()
	if j.isDeferring {
		p.reviewRush()
	}
	if j.joinedAt != 0 && len(p.table.routers) == 0 && !p.hasRouterLink() && !p.mayStayAlone() {
		p.restartJoin()
	}
	if isFallback := p.options.HasDirectFallback && j.joinedAt == 0 && p.now-max(j.isolatedAt, p.startedAt) > fallbackDelay; isFallback != j.isFallback {
		j.isFallback, p.table.hasChanged = isFallback, true
	}
	if p.role == roleRouter && p.now >= j.greeterAt {
		j.greeterAt = p.now + p.addJitter(greeterTerm)
		if j.greeterTicket = p.drawFraction(); j.greeterTicket*p.estimatePeerCount() < greeterCount {
			j.greeterUntil = j.greeterAt + 2*tickInterval
		}
	}
	// The tracker's count corrects a wrong estimate in both directions.
	if isCounted := j.tracker == trackerConnected && p.role == roleRouter && p.now-j.swarmSizeAt < 2*mergeOfferInterval; isCounted && j.swarmSize <= greeterCount/2 {
		j.greeterUntil = max(j.greeterUntil, p.now+2*tickInterval)
	} else if isCounted && j.swarmSize > 2*greeterCount && j.greeterTicket*p.estimatePeerCount() > 2*greeterCount {
		j.greeterUntil = 0
	}
	isLingering := p.role == roleJoining || j.isDeferring || (p.role == roleRouter && p.now-p.table.promotedAt < lingerInterval)
	isNeeded := !j.isMain || p.isCutOff() || p.now < j.greeterUntil || (isLingering && j.tracker == trackerConnected)
	switch {
	case !isNeeded:
		p.disconnectTracker()
	case j.tracker == trackerDisconnected && p.now >= j.trackerAt:
		j.tracker, j.trackerAt = trackerConnecting, p.now+trackerTimeout
		p.host.ConnectTracker()
	case j.tracker == trackerConnecting && p.now >= j.trackerAt:
		p.backOffTracker()
	case j.tracker == trackerConnected && p.now >= j.announceAt:
		p.announce()
	}
	p.flushOffers(true)
}

// isCutOff reports whether failed links left this router with few neighbors. The small side
// of a partition falls apart into such groups, and most of their offers go to the other side.
func (p *Peer) isCutOff() bool {
	t := &p.table
	return p.role == roleRouter && len(t.routers) < nearCount && p.now-t.lostAt[len(t.lostAt)-1] < greeterTerm
}

func (p *Peer) hasRouterLink() bool {
	return slices.ContainsFunc(p.links.all, func(l *link) bool { return l.state == linkReady && l.role == roleRouter })
}

// restartJoin makes the peer a newcomer again.
func (p *Peer) restartJoin() {
	j := &p.join
	wasJoined := j.joinedAt != 0
	j.isMain, j.receivedOfferCount, j.receiveOnlyOfferCount = false, 0, 0
	j.joinedAt, j.isolatedAt, j.attemptCount, j.answerCount, j.announceAt, j.greeterUntil = 0, p.now, 0, 0, 0, 0
	p.closeAllLinks()
	p.table.discovery = discovery{}
	p.setRole(p.getInitialRole())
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
	p.table.findSelfAt = p.now + findTimeout
	j.isDeferring = true
	p.reviewRush()
	if len(p.table.routers) > 0 {
		j.failureCount = 0
	}
	p.resendInventories()
	p.host.ReportEvent(Event{Kind: EventJoined})
	p.updateAllStatuses()
}

// drawFounder reports whether this waiting tab founds a mesh, after attempts in which no router let it in.
func (p *Peer) drawFounder() bool {
	j := &p.join
	if j.attemptCount == 0 || j.swarmSize == 0 || p.options.IsReceiveOnly || p.now < j.recoveryEnd {
		return false
	}
	// The tracker also counts receive-only tabs. Their share of the received offers estimates how many.
	receiveOnlyShare := float64(j.receiveOnlyOfferCount) / (float64(j.receivedOfferCount) + 0.5)
	candidateCount := 1 + float64(j.swarmSize-1)*(1-receiveOnlyShare)
	hasWaited := j.attemptCount > 2 || (j.answerCount == 0 && candidateCount <= HolderCount)
	// The only candidate would otherwise lose a fifth of its draws.
	return hasWaited && (p.drawFraction()*candidateCount < founderCount || (j.receiveOnlyOfferCount > 0 && candidateCount < 2))
}

// foundMesh makes this peer the first router.
func (p *Peer) foundMesh() {
	p.markJoined()
	p.table.hasFoundSelf = true
	p.join.greeterAt, p.join.announceAt = p.now, p.now+recountDelay
	p.setRole(roleRouter)
}

func (p *Peer) disconnectTracker() {
	j := &p.join
	if j.tracker != trackerDisconnected {
		j.tracker, j.trackerAt, j.heldOffers, j.offers = trackerDisconnected, 0, nil, nil
		p.host.DisconnectTracker()
	}
}

func (p *Peer) backOffTracker() {
	j := &p.join
	p.disconnectTracker()
	j.trackerAt = p.now + p.addJitter(min(time.Second<<min(j.failureCount, 6), maxJoinBackoff))
	j.failureCount++
	p.updateAllStatuses()
}

// announce sends a greeter's merge offer, or makes the next attempt to join.
// When no router answers, one expected waiting tab founds the mesh.
func (p *Peer) announce() {
	j := &p.join
	offerCount := joinOfferCount
	j.announceAt = p.now + joinInterval
	switch {
	case p.isCutOff(): // It sends as many offers as a newcomer.
	case j.isMain && p.now >= j.greeterUntil:
		return
	case j.joinedAt != 0:
		if len(p.table.routers) > 0 {
			offerCount = 1
		}
		if j.isMain && (len(p.table.routers) > 0 || j.swarmSize <= 1) {
			j.announceAt = p.now + p.addJitter(mergeOfferInterval)
		}
		if j.swarmSize == 1 && j.swarmSizeAt > j.aloneAt {
			offerCount = 0
		}
	case p.drawFounder():
		p.foundMesh()
		return
	case j.attemptCount >= 10 || (j.attemptCount >= 3 && j.answerCount >= 4):
		j.failureCount += 3
		p.backOffTracker()
		return
	case !p.store.IsEmpty() && j.swarmSize > minRushSize:
		offerCount = holderOfferCount
	}
	j.attemptCount++
	createdCount := 0
	for ; createdCount < offerCount && p.hasLinkCapacity(reserveTracker); createdCount++ {
		l := p.addLink(0, nil)
		l.isOfferer, l.isFromTracker, l.setup.offerID = true, true, uint64(l.id)
		p.host.CreateOffer(l.id)
	}
	if createdCount == 0 {
		p.host.AnnounceToTracker(nil)
	}
}

// HandleTrackerOpen reports that Host.ConnectTracker succeeded.
func (p *Peer) HandleTrackerOpen(now Time) {
	if !p.beginCall(now) {
		return
	}
	if j := &p.join; j.tracker == trackerConnecting {
		if j.failureCount > 1 && j.attemptCount == 0 {
			j.recoveryEnd = p.now + trackerRecoveryTime
		}
		j.tracker, j.attemptCount, j.answerCount = trackerConnected, 0, 0
		if len(p.table.routers) > 0 {
			j.failureCount = 0
		}
		p.announce()
	}
	p.finishCall()
}

// HandleTrackerClosed reports that the tracker connection failed or ended.
func (p *Peer) HandleTrackerClosed(now Time) {
	if !p.beginCall(now) {
		return
	}
	if j := &p.join; j.tracker != trackerDisconnected {
		j.tracker, j.heldOffers, j.offers = trackerDisconnected, nil, nil
		j.failureCount = min(j.failureCount, 3)
		j.attemptCount = 0
		p.backOffTracker()
	}
	p.finishCall()
}

// HandleTrackerCount passes in the number of peers in the tracker's swarm, this one included.
func (p *Peer) HandleTrackerCount(now Time, peerCount int) {
	if !p.beginCall(now) {
		return
	}
	p.join.swarmSize, p.join.swarmSizeAt = max(peerCount, 1), p.now
	if peerCount <= 1 && p.join.joinedAt == 0 && p.now >= p.join.recoveryEnd && !p.options.IsReceiveOnly {
		p.foundMesh()
	}
	p.reviewComponent()
	p.finishCall()
}
