package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
)

const (
	joinInterval = 2500 * time.Millisecond
	// heldOfferTimeout is how long a tab that knows no router keeps another newcomer's offer.
	heldOfferTimeout   = 7 * time.Second
	maxHeldOffers      = 6
	maxForwardedOffers = 8
	// lingerInterval keeps a newcomer on a crowded tracker, so that the number of
	// tabs that can pass on offers grows with the number that arrive.
	lingerInterval = 6 * time.Second
	// delegatePrefixBits splits the id space into regions, each of which has one delegate; see isDelegate.
	delegatePrefixBits = 5
	// A newcomer that sees over minBacklogCount tabs wait defers its subscriptions for at most maxDeferral.
	minBacklogCount = 100
	maxDeferral     = 20 * time.Second
	// rejoinWindow is how long after a pause drawFounderFraction favors this peer.
	rejoinWindow = 30 * time.Second
	// fallbackDelay is how long a tab is isolated before Options.HasDirectFallback applies.
	fallbackDelay = 10 * time.Second
)

// joinState is the state of first contact through the tracker.
type joinState struct {
	joinedAt      Time // Zero while the peer is isolated.
	firstJoinedAt Time
	isolatedAt    Time
	resumedAt     Time // The end of the last pause of at least longPause, or zero.
	tracker       bootstrap.Tracker
	attempts      bootstrap.Attempts
	term          bootstrap.Term
	// joinFailureCount counts the consecutive connections through which the peer could not join.
	joinFailureCount int
	announceAt       Time
	offers           []driver.Signal
	heldOffers       []trackerOffer
	// forwardedOffers wait for the answer of a router.
	forwardedOffers []trackerOffer
	// isDeferring holds back a newcomer's own subscriptions; see reviewDeferral.
	isDeferring bool
	// newcomerOfferAt holds the times of the last two offers from tabs that are no routers, latest first.
	newcomerOfferAt [2]Time
	// routerSeenAt is when a router whose component can buy and save versions last sent a signal through the tracker.
	routerSeenAt Time
	isCutOff     bool
	isFallback   bool
}

// runJoin connects to the trackers while the peer needs them, and announces when that is due.
func (p *Peer) runJoin() {
	j := &p.join
	if len(p.table.ListRouters()) > 0 || (p.table.uplink != nil && p.role != roleRouter) {
		p.markJoined()
	} else if j.joinedAt != 0 && !p.hasRouterLink() && !p.mayStayAlone() {
		p.restartJoin()
	}
	if isFallback := p.env.Options.HasDirectFallback && j.joinedAt == 0 && p.env.Now-max(j.isolatedAt, p.env.StartedAt) > fallbackDelay; isFallback != j.isFallback {
		j.isFallback, p.table.hasChanged = isFallback, true
		p.feeds.SetFallback(isFallback)
	}
	p.reviewBootstrapRole()
	p.expireForwardedOffers()
	isCrowded := bootstrap.IsCrowded(j.tracker.GetMemberCount(), p.estimateTabCount())
	isLingering := len(j.forwardedOffers) > 0 || (p.env.Now-j.joinedAt < lingerInterval && (isCrowded || p.role != roleLeaf))
	if isCutOff := p.isCutOff(); isCutOff != j.isCutOff {
		if j.isCutOff = isCutOff; isCutOff && j.joinedAt != 0 {
			j.announceAt = p.env.Now
		}
	}
	// A leaf with an uplink first tries an open dial, unless the time limit of a Get is running.
	lacksRouter := p.isCutOff() && (p.table.uplink == nil || p.role != roleLeaf || p.table.attachAttempts > 1 || p.table.uplink.IsSilent() || p.hasPendingGets())
	needsRoutersForGet := p.needsRoutersForGet()
	isNeeded := lacksRouter || needsRoutersForGet || p.hasLostMostRouters() || j.term.IsActive(p.env.Now) || (isLingering && j.tracker.IsConnected())
	switch {
	case needsRoutersForGet && j.isCutOff:
		// On the small side of a split, one offer in dozens gives a link.
		j.announceAt = p.env.Now
	case needsRoutersForGet || p.lacksWholeShare():
		j.announceAt = min(j.announceAt, p.env.Now+joinInterval)
	}
	if j.tracker.ExpireReply(p.env.Now) {
		p.share.outage.NoteFailure(p.env.Now)
		p.disconnectTracker()
	}
	switch {
	case !isNeeded:
		p.disconnectTracker()
	case j.tracker.MayConnect(p.env.Now):
		j.tracker.StartConnecting(p.env.Now)
		p.env.Host.ConnectTracker()
		if j.attempts = (bootstrap.Attempts{}); j.joinedAt == 0 && !j.tracker.HasFailed() {
			// Gathering candidates takes a round trip, which the connection hides.
			p.createTrackerOffers(bootstrap.FirstOfferCount)
		}
	case j.tracker.HasTimedOut(p.env.Now):
		p.noteTrackerFailure()
	case j.tracker.IsConnected() && p.env.Now >= j.announceAt:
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
	load := p.getLoad()
	if j.term.IsDrawDue(p.env.Now) {
		end, ticket, other := p.env.Now+p.env.AddJitter(bootstrap.TermDuration), p.env.DrawFraction(), p.selectRandomRouter()
		j.term.Draw(end, ticket, routerCount, p.estimateTabCount(), other != nil && load.GetRoom() >= other.load.GetRoom())
	}
	j.term.Review(p.env.Now, &j.tracker, bootstrap.Situation{RouterCount: routerCount, IsDelegate: p.lacksWholeShare() && p.isDelegate(), HasRoom: load.AcceptsLeaf(false)})
}

// isDelegate reports whether no neighbor in this router's region has a lower id. Every component
// has a delegate, whatever its estimates are, so a claim of another component cannot miss it.
func (p *Peer) isDelegate() bool {
	return !slices.ContainsFunc(p.table.ListRouters(), func(r router) bool {
		return r.Peer < p.env.ID && !r.Link.IsSilent() && overlay.IsInRegion(r.Peer, uint64(p.env.ID), delegatePrefixBits)
	})
}

// hasLostMostRouters reports whether failed links left this router with few neighbors. The small side
// of a partition falls apart into such groups, and most of their offers go to the other side.
func (p *Peer) hasLostMostRouters() bool {
	return p.role == roleRouter && len(p.table.ListRouters()) < overlay.NearCount && p.hasLostManyLinks()
}

// needsRoutersForGet reports whether a Get's time limit runs while the peer loses its links. A link through the tracker
// takes a third of that limit, so a stalled Get asks for one before the last router has fallen silent.
func (p *Peer) needsRoutersForGet() bool {
	if j := &p.join; j.joinedAt == 0 || len(p.gets) == 0 {
		return j.joinedAt == 0 && slices.ContainsFunc(p.gets, func(get *pendingGet) bool { return get.startedAt < j.isolatedAt })
	}
	workingCount := 0
	for _, r := range p.table.ListRouters() {
		workingCount += driver.CompareBools(!r.Link.IsSilent(), false)
	}
	// A lost link counts after it has closed, as it does when its peer answers one of the offers.
	hasSilentLink := slices.ContainsFunc(p.links.all, (*link).IsSilent)
	isStalled := slices.ContainsFunc(p.gets, func(get *pendingGet) bool {
		return p.env.Now-get.startedAt >= getRetryInterval/2 && (hasSilentLink || p.table.lostAt[0] >= get.startedAt)
	})
	return p.isGetCutOff() || (isStalled && workingCount < overlay.AttachmentCount)
}

func (p *Peer) hasLostManyLinks() bool {
	return p.env.Now-p.table.lostAt[len(p.table.lostAt)-1] < bootstrap.TermDuration
}

// mayStayAlone reports whether a router without links remains a mesh of its own.
func (p *Peer) mayStayAlone() bool {
	mayClaim := p.join.tracker.IsConnected() && !p.share.account.HasContender(p.env.Now)
	return p.role == roleRouter && (p.isJoined() || mayClaim || p.env.Now-p.roles.changedAt < 2*connectTimeout)
}

// getJoinStatus returns why the peer gets no updates from the mesh, or StatusLive if it knows no reason.
func (p *Peer) getJoinStatus() driver.Status {
	switch j := &p.join; {
	case p.share.isJoined:
	case p.isTrackerUnreachable():
		return driver.StatusTrackerUnreachable
	case p.share.wasJoined || j.joinFailureCount > 0 || j.isolatedAt != 0:
		return driver.StatusIsolated
	}
	return driver.StatusLive
}

// isTrackerUnreachable reports whether this peer's attempts or its component's reports show an outage. A peer in a mesh may have stopped trying, so its failures expire.
func (p *Peer) isTrackerUnreachable() bool {
	j, outage := &p.join, &p.share.outage
	if j.joinedAt == 0 {
		return j.tracker.IsUnreachable()
	}
	return (j.tracker.IsUnreachable() && outage.HasRecentFailure(p.env.Now)) || outage.IsEstablished(p.env.Now)
}

// isCutOff reports whether no router answers. A peer that blames itself for that keeps its links, and a new one settles the question.
func (p *Peer) isCutOff() bool {
	return !slices.ContainsFunc(p.table.ListRouters(), func(r router) bool { return !r.Link.IsOverdue(p.env.Now) })
}

func (p *Peer) hasRouterLink() bool {
	return slices.ContainsFunc(p.links.all, func(l *link) bool { return l.state == linkReady && l.role == roleRouter })
}

// restartJoin makes the peer a newcomer again. It keeps its links: a neighbor may get a router back while the tracker is down.
func (p *Peer) restartJoin() {
	j := &p.join
	wasJoined := j.joinedAt != 0
	j.joinedAt, j.isolatedAt, j.attempts, j.announceAt = 0, p.env.Now, bootstrap.Attempts{}, 0
	p.forgetShare()
	p.table.unreachable = nil
	p.setRole(roleLeaf)
	p.updateAllStatuses()
	if wasJoined {
		p.env.Host.ReportEvent(driver.Event{Kind: driver.EventIsolated})
	}
}

func (p *Peer) markJoined() {
	j := &p.join
	if j.joinedAt != 0 {
		return
	}
	j.joinedAt, j.announceAt = p.env.Now, p.env.Now+bootstrap.MergeOfferInterval
	j.firstJoinedAt = cmp.Or(j.firstJoinedAt, p.env.Now)
	// The other offers of the attempt may still give a link.
	p.table.attachAt = p.env.Now + p.getFindTimeout()/2
	j.isDeferring = j.tracker.GetMemberCount() > minBacklogCount && bootstrap.IsCrowded(j.tracker.GetMemberCount(), p.estimateTabCount())
	p.reviewDeferral()
	p.answerHeldOffers()
	if len(p.table.ListRouters()) > 0 {
		j.joinFailureCount = 0
	}
	p.resendInventories()
	p.env.Host.ReportEvent(driver.Event{Kind: driver.EventJoined})
	p.updateAllStatuses()
}

func (p *Peer) mayFoundMesh() bool {
	return !p.env.Options.IsReceiveOnly && !p.join.tracker.IsRecovering(p.env.Now)
}

// foundMesh makes this peer the first router of a component that has no share yet.
func (p *Peer) foundMesh() {
	p.markJoined()
	p.table.hasFoundSelf, p.table.startedAt, p.table.findSelfAt = true, p.env.Now, p.env.Now+p.getFindTimeout()
	p.join.term.RequestDraw()
	p.join.announceAt = p.env.Now + share.RecountDelay
	p.setRole(roleRouter)
	p.reviewClaim()
}

// disconnectTracker closes the connection to the trackers, if there is one.
func (p *Peer) disconnectTracker() {
	j := &p.join
	if !j.tracker.IsDisconnected() {
		p.forgetTrackerConnection()
		p.env.Host.DisconnectTracker()
	}
}

// forgetTrackerConnection also closes the offers that can no longer be answered.
func (p *Peer) forgetTrackerConnection() {
	j := &p.join
	j.tracker.Close()
	j.heldOffers, j.forwardedOffers, j.offers = nil, nil, nil
	for _, l := range slices.Clone(p.links.all) {
		if l.isFromTracker && l.peer == 0 && l.state != linkClosed {
			p.closeLink(l)
		}
	}
}

// backOffTracker disconnects for about delay.
func (p *Peer) backOffTracker(delay time.Duration) {
	p.disconnectTracker()
	p.join.tracker.SetRetryTime(p.env.Now + p.env.AddJitter(delay))
	p.updateAllStatuses()
}

func (p *Peer) noteTrackerFailure() {
	p.share.outage.NoteFailure(p.env.Now)
	p.reviewOutage()
	p.backOffTracker(p.join.tracker.NoteFailure())
}

// announce sends the offers that merge components, or makes the next attempt to join.
// When no router answers, one expected waiting tab founds the mesh.
func (p *Peer) announce() {
	j, a := &p.join, &p.join.attempts
	offerCount, memberCount := bootstrap.RetryOfferCount, j.tracker.GetMemberCount()
	j.announceAt = p.env.Now + joinInterval
	switch isAlone := p.isCutOff(); {
	case j.joinedAt != 0 && memberCount == 1 && j.tracker.GetCountTime() >= j.tracker.GetConnectTime():
		if offerCount = 0; p.getShare() == 1 {
			j.announceAt = p.env.Now + p.env.AddJitter(bootstrap.MergeOfferInterval)
		}
	case p.needsRoutersForGet():
		offerCount = bootstrap.MaxOfferCount
	case p.lacksWholeShare():
		size := p.getComponentSize()
		if size > bootstrap.PeerCount && !p.hasLostMostRouters() {
			offerCount = 1
		}
		offerCount = min(max(offerCount, int(float64(memberCount)/size)), bootstrap.MaxOfferCount)
	case j.joinedAt != 0 && (isAlone || p.hasLostMostRouters()):
		if offerCount = a.CountRejoinOffers(memberCount); p.hasPendingGets() {
			offerCount = bootstrap.MaxOfferCount
		}
	case j.joinedAt != 0 && !j.term.IsActive(p.env.Now):
		return
	case j.joinedAt != 0 && !j.term.IsBootstrapPeer(p.estimatePeerCount()) && memberCount > bootstrap.PeerCount:
		offerCount, j.announceAt = 0, p.env.Now+p.env.AddJitter(bootstrap.TermDuration/2)
	case j.joinedAt != 0:
		offerCount, j.announceAt = 1, p.env.Now+p.env.AddJitter(bootstrap.MergeOfferInterval)
	case p.mayFoundMesh() && a.DrawFounder(memberCount, p.drawFounderFraction):
		p.foundMesh()
		return
	case a.IsExhausted():
		j.joinFailureCount++
		p.backOffTracker(bootstrap.GetJoinBackoff(j.joinFailureCount, j.isolatedAt != 0))
		return
	default:
		offerCount = a.CountJoinOffers(memberCount, p.hasHeldVersions())
	}
	if p.createTrackerOffers(offerCount) == 0 {
		p.sendAnnounce(nil)
	}
}

// drawFounderFraction is DrawFraction for bootstrap.Attempts.DrawFounder. After a pause of all peers, none is alone
// on the tracker, so only that draw founds a mesh, and nearly half of the attempts would have no winner.
func (p *Peer) drawFounderFraction() float64 {
	if j := &p.join; j.resumedAt != 0 && p.env.Now-j.resumedAt < rejoinWindow {
		return p.env.DrawFraction() / j.attempts.GetFounderFactor()
	}
	return p.env.DrawFraction()
}

// createTrackerOffers starts an attempt with up to count offers, and returns their number.
func (p *Peer) createTrackerOffers(count int) (createdCount int) {
	for ; createdCount < count && p.hasLinkCapacity(reserveTracker); createdCount++ {
		l := p.addLink(0, nil)
		l.isOfferer, l.isFromTracker, l.setup.offerID = true, true, uint64(l.id)
		p.env.Host.CreateOffer(l.id)
	}
	p.join.attempts.NoteAttempt(createdCount)
	if memberCount := p.join.tracker.GetMemberCount(); memberCount > 1 {
		p.share.account.NoteOffers(createdCount, memberCount)
	}
	return createdCount
}

// handleTrackerOpen announces on a new connection to the trackers.
func (p *Peer) handleTrackerOpen() {
	if j := &p.join; j.tracker.IsConnecting() {
		if wasDown := j.tracker.Open(p.env.Now); wasDown {
			p.share.account.NoteDisruption(p.env.Now)
		}
		p.updateAllStatuses()
		if !j.attempts.HasOffered() {
			p.announce()
		} else {
			j.announceAt = p.env.Now + joinInterval
			p.flushOffers(false)
		}
	}
}

// handleTrackerClosed counts a lost connection to the trackers as a failure.
func (p *Peer) handleTrackerClosed() {
	if j := &p.join; !j.tracker.IsDisconnected() {
		p.forgetTrackerConnection()
		p.noteTrackerFailure()
	}
}

// handleTrackerCount records the swarm size, and founds a mesh if the peer is alone.
func (p *Peer) handleTrackerCount(peerCount int) {
	p.join.tracker.NoteCount(p.env.Now, peerCount)
	if peerCount <= 1 && p.join.joinedAt == 0 && p.mayFoundMesh() {
		p.foundMesh()
	}
	p.reviewClaim()
}

// hasPendingGets reports whether the application waits for a Get.
func (p *Peer) hasPendingGets() bool { return len(p.gets) > 0 }

// hasHeldVersions reports whether the store has any version.
func (p *Peer) hasHeldVersions() bool { return !p.store.IsEmpty() }
