package network

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	joinInterval = 2500 * time.Millisecond
	// heldOfferTimeout is how long a tab that knows no router keeps another newcomer's offer.
	heldOfferTimeout   = 7 * time.Second
	maxHeldOffers      = 6
	maxForwardedOffers = 8
	// lingerInterval keeps a newcomer on a crowded tracker, so that the number of
	// tabs that can answer offers grows with the number that arrive.
	lingerInterval = 4 * time.Second
	// delegatePrefixBits splits the id space into regions, each of which has one delegate; see isDelegate.
	delegatePrefixBits = 5
	// Over minBacklogCount members that wait at the tracker send offers to all others.
	minBacklogCount = 100
	// rejoinWindow is how long after a pause drawFounderFraction favors this peer.
	rejoinWindow = 30 * time.Second
)

// joinState is the state of first contact through the tracker.
type joinState struct {
	JoinedAt      wire.Time // Zero while the peer is isolated.
	firstJoinedAt wire.Time
	IsolatedAt    wire.Time
	resumedAt     wire.Time // The end of the last pause of at least LongPause, or zero.
	Tracker       bootstrap.Tracker
	attempts      bootstrap.Attempts
	term          bootstrap.Term
	// JoinFailureCount counts the consecutive connections through which the peer could not join.
	JoinFailureCount int
	announceAt       wire.Time
	offers           []driver.Signal
	heldOffers       []trackerOffer
	// forwardedOffers wait for the answer of a router.
	forwardedOffers []trackerOffer
	// crowdOffersAt is when the answers to the first offers in a crowd are overdue, or zero.
	crowdOffersAt wire.Time
	// newcomerOfferAt holds the times of the last two offers from tabs that are no routers, latest first.
	newcomerOfferAt [2]wire.Time
	// RouterSeenAt is when a router whose component can fetch and save versions last sent a signal through the tracker.
	RouterSeenAt wire.Time
	isCutOff     bool
	connectivity connectivity
	turn         turnState
}

// RunJoin connects to the trackers while the peer needs them, and announces when that is due.
func (p *Protocol) RunJoin() {
	j := &p.Join
	if len(p.Table.ListRouters()) > 0 || (p.Table.Uplink != nil && p.Role != RoleRouter) {
		p.markJoined()
	} else if j.JoinedAt != 0 && !p.hasRouterLink() && !p.mayStayAlone() && !p.isFounder() {
		p.restartJoin()
	}
	p.updateConnectivity()
	p.updateBootstrapRole()
	p.expireForwardedOffers()
	isAnswering := slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.isDownstream() && l.State == LinkDescribing })
	isLingering := isAnswering || len(j.forwardedOffers) > 0 || (p.Now-j.JoinedAt < lingerInterval && ((p.isInCrowd() && p.handler.MayServeChildren()) || p.Role != RoleLeaf))
	if isCutOff := p.isCutOff(); isCutOff != j.isCutOff {
		if j.isCutOff = isCutOff; isCutOff && j.JoinedAt != 0 {
			j.announceAt = p.Now
		}
	}
	// A leaf with an uplink first tries an open dial, unless the time limit of a Get is running.
	lacksRouter := p.isCutOff() && (p.Table.Uplink == nil || (!p.IsIndirectLeaf() && (p.Role != RoleLeaf || p.Table.attachAttempts > 1)) || p.Table.Uplink.IsSilent() || p.handler.HasPendingGets())
	needsRoutersForGet := p.handler.NeedsRoutersForGet()
	isNeeded := lacksRouter || needsRoutersForGet || p.hasLostMostRouters() || j.term.IsActive(p.Now) || (isLingering && j.Tracker.IsConnected())
	switch {
	case needsRoutersForGet && j.isCutOff:
		// On the small side of a split, one offer in dozens gives a link.
		j.announceAt = p.Now
	case needsRoutersForGet || p.lacksWholeShare():
		j.announceAt = min(j.announceAt, p.Now+joinInterval)
	}
	if j.Tracker.ExpireReply(p.Now) {
		p.Share.outage.RecordFailure(p.Now)
		p.DisconnectTracker()
	}
	switch {
	case !isNeeded:
		p.DisconnectTracker()
	case j.Tracker.MayConnect(p.Now):
		j.Tracker.StartConnecting(p.Now)
		p.Host.ConnectTracker()
		if j.attempts = (bootstrap.Attempts{}); j.JoinedAt == 0 && !j.Tracker.HasFailed() {
			// Gathering candidates takes a round trip, which the connection hides.
			p.startAttempt(bootstrap.FirstOfferCount)
		}
	case j.firstJoinedAt == 0 && j.Tracker.IsOnSlowPath(p.Now) && j.attempts.MayAddSlowPathOffers():
		j.attempts.RecordAddedOffers(p.createTrackerOffers(bootstrap.SlowPathOfferCount))
	case j.Tracker.HasTimedOut(p.Now):
		p.recordTrackerFailure()
	case j.Tracker.IsConnected() && p.Now >= j.announceAt:
		p.announce()
	}
	p.updateTURN()
	p.flushOffers(true)
}

// updateBootstrapRole decides whether this router stays on the tracker.
func (p *Protocol) updateBootstrapRole() {
	j := &p.Join
	if p.Role != RoleRouter {
		return
	}
	routerCount := p.estimatePeerCount()
	load := p.getLoad()
	if j.term.IsDrawDue(p.Now) {
		end, ticket, other := p.Now+p.AddJitter(bootstrap.TermDuration), p.DrawFraction(), p.SelectRandomRouter()
		j.term.Draw(end, ticket, routerCount, p.EstimateTabCount(), other != nil && !p.IsUnfit() && load.GetRoom() >= p.rateRoom(other))
	}
	j.term.Review(p.Now, &j.Tracker, bootstrap.Situation{
		RouterCount: routerCount, TabCount: p.EstimateTabCount(), HasStoppedGrowing: !p.IsMeshGrowing(), IsDelegate: p.lacksWholeShare() && p.isDelegate(), HasRoom: load.AcceptsLeaf(false) && !p.IsUnfit(),
	})
}

// isDelegate reports whether no neighbor in this router's region has a lower id. Every component
// has a delegate, whatever its estimates are, so a claim of another component cannot miss it.
func (p *Protocol) isDelegate() bool {
	return !slices.ContainsFunc(p.Table.ListRouters(), func(r Router) bool {
		return r.Peer < p.ID && !r.Link.IsSilent() && overlay.IsInRegion(r.Peer, uint64(p.ID), delegatePrefixBits)
	})
}

// hasLostMostRouters reports whether failed links left this router with few neighbors. The small side
// of a partition falls apart into such groups, and most of their offers go to the other side.
func (p *Protocol) hasLostMostRouters() bool {
	return p.Role == RoleRouter && len(p.Table.ListRouters()) < overlay.NearCount && p.hasLostManyLinks()
}

func (p *Protocol) hasLostManyLinks() bool {
	return p.Now-p.Table.LostAt[len(p.Table.LostAt)-1] < bootstrap.TermDuration
}

// mayStayAlone reports whether a router without links remains a mesh of its own.
func (p *Protocol) mayStayAlone() bool {
	mayClaim := p.Join.Tracker.IsConnected() && !p.Share.Account.HasContender(p.Now)
	return p.Role == RoleRouter && (p.isJoined() || mayClaim || p.Now-p.Roles.ChangedAt < 2*connectTimeout)
}

// GetJoinStatus returns why the peer gets no updates from the mesh, or StatusLive if it knows no reason.
func (p *Protocol) GetJoinStatus() driver.Status {
	switch j := &p.Join; {
	case p.Share.IsJoined:
	case p.isTrackerUnreachable():
		return driver.StatusTrackerUnreachable
	case p.Share.WasJoined || j.JoinFailureCount > 0 || j.IsolatedAt != 0:
		return driver.StatusIsolated
	}
	return driver.StatusLive
}

// isTrackerUnreachable reports whether this peer's attempts or its component's reports show an outage. A peer in a mesh may have stopped trying, so its failures expire.
func (p *Protocol) isTrackerUnreachable() bool {
	j, outage := &p.Join, &p.Share.outage
	if j.JoinedAt == 0 {
		return j.Tracker.IsUnreachable()
	}
	return (j.Tracker.IsUnreachable() && outage.HasRecentFailure(p.Now)) || outage.IsEstablished(p.Now)
}

// isCutOff reports whether no router answers. A peer that blames itself for that keeps its links, and a new one settles the question.
func (p *Protocol) isCutOff() bool {
	return !slices.ContainsFunc(p.Table.ListRouters(), func(r Router) bool { return !r.Link.IsOverdue(p.Now) })
}

func (p *Protocol) hasRouterLink() bool {
	return slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.State == LinkReady && l.Role == RoleRouter })
}

// restartJoin makes the peer a newcomer again. It keeps its links: a neighbor may get a router back while the tracker is down.
func (p *Protocol) restartJoin() {
	j := &p.Join
	j.JoinedAt, j.IsolatedAt, j.attempts, j.announceAt = 0, p.Now, bootstrap.Attempts{}, 0
	p.forgetShare()
	p.Table.unreachable = nil
	p.setRole(RoleLeaf)
	p.handler.UpdateAllStatuses()
	p.updateConnectivity()
}

func (p *Protocol) markJoined() {
	j := &p.Join
	if j.JoinedAt != 0 {
		return
	}
	j.JoinedAt, j.announceAt = p.Now, p.Now+bootstrap.MergeOfferInterval
	j.firstJoinedAt = cmp.Or(j.firstJoinedAt, p.Now)
	// The other offers of the attempt may still give a link.
	p.Table.attachAt = p.Now + p.getFindTimeout()/2
	p.answerHeldOffers()
	if len(p.Table.ListRouters()) > 0 {
		j.JoinFailureCount = 0
	}
	p.handler.ResendInventories()
	p.updateConnectivity()
	p.handler.UpdateAllStatuses()
}

func (p *Protocol) mayFoundMesh() bool {
	return !p.Options.IsReceiveOnly && !p.Join.Tracker.IsRecovering(p.Now)
}

// foundMesh makes this peer the first router of a component that has no share yet.
func (p *Protocol) foundMesh() {
	p.markJoined()
	p.Table.HasFoundSelf, p.Table.startedAt, p.Table.findSelfAt = true, p.Now, p.Now+p.getFindTimeout()
	p.Join.term.RequestDraw()
	p.Join.announceAt = p.Now + share.RecountDelay
	p.setRole(RoleRouter)
	p.reconcileClaim()
}

// DisconnectTracker closes the connection to the trackers, if there is one.
func (p *Protocol) DisconnectTracker() {
	j := &p.Join
	if !j.Tracker.IsDisconnected() {
		p.forgetTrackerConnection()
		p.Host.DisconnectTracker()
	}
}

// forgetTrackerConnection also closes the offers that can no longer be answered.
func (p *Protocol) forgetTrackerConnection() {
	j := &p.Join
	j.Tracker.Close()
	j.heldOffers, j.forwardedOffers, j.offers = nil, nil, nil
	for _, l := range slices.Clone(p.Links.All) {
		if l.isFromTracker && l.Peer == 0 && l.State != LinkClosed {
			p.CloseLink(l)
		}
	}
}

// backOffTracker disconnects for about delay.
func (p *Protocol) backOffTracker(delay time.Duration) {
	p.DisconnectTracker()
	p.Join.Tracker.SetRetryTime(p.Now + p.AddJitter(delay))
	p.handler.UpdateAllStatuses()
}

func (p *Protocol) recordTrackerFailure() {
	p.Share.outage.RecordFailure(p.Now)
	p.updateOutage()
	p.backOffTracker(p.Join.Tracker.RecordFailure())
}

// announce sends the offers that merge components, or makes the next attempt to join.
// When no router answers, one expected waiting tab founds the mesh.
func (p *Protocol) announce() {
	j, a := &p.Join, &p.Join.attempts
	offerCount, memberCount := bootstrap.RetryOfferCount, j.Tracker.GetMemberCount()
	j.announceAt = p.Now + joinInterval
	switch isAlone := p.isCutOff(); {
	case j.JoinedAt != 0 && memberCount == 1 && j.Tracker.GetCountTime() >= j.Tracker.GetConnectTime():
		if offerCount = 0; p.GetShare() == 1 {
			j.announceAt = p.Now + p.AddJitter(bootstrap.MergeOfferInterval)
		}
	case p.handler.NeedsRoutersForGet():
		offerCount = bootstrap.MaxOfferCount
	case p.lacksWholeShare():
		size := p.GetComponentSize()
		if size > bootstrap.PeerCount && !p.hasLostMostRouters() {
			offerCount = 1
		}
		offerCount = min(max(offerCount, p.countClaimOffers(memberCount, size)), bootstrap.MaxOfferCount)
	case p.isFounding() && p.Role != RoleRouter:
		offerCount = 0
	case p.IsIndirectLeaf() && !p.Table.Uplink.IsSilent() && !p.handler.HasPendingGets():
		return
	case j.JoinedAt != 0 && (isAlone || p.hasLostMostRouters()):
		if offerCount = a.CountRejoinOffers(memberCount); p.handler.HasPendingGets() {
			offerCount = bootstrap.MaxOfferCount
		}
	case j.JoinedAt != 0 && !j.term.IsActive(p.Now):
		return
	case j.JoinedAt != 0 && !j.term.IsBootstrapPeer(p.estimatePeerCount()) && memberCount > bootstrap.PeerCount:
		offerCount, j.announceAt = 0, p.Now+p.AddJitter(bootstrap.TermDuration/2)
	case j.JoinedAt != 0:
		offerCount, j.announceAt = 1, p.Now+p.AddJitter(bootstrap.MergeOfferInterval)
	case p.mayFoundMesh() && a.DrawFounder(memberCount, p.drawFounderFraction):
		p.foundMesh()
		return
	case a.IsExhausted():
		j.JoinFailureCount++
		p.backOffTracker(bootstrap.GetJoinBackoff(j.JoinFailureCount, j.IsolatedAt != 0))
		return
	default:
		offerCount = a.CountJoinOffers(memberCount, p.handler.HasHeldVersions())
	}
	if p.startAttempt(offerCount) == 0 {
		p.sendAnnounce(nil)
	}
}

// drawFounderFraction is DrawFraction for bootstrap.Attempts.DrawFounder. After a pause of all peers, none is alone
// on the tracker, so only that draw founds a mesh, and nearly half of the attempts would have no winner.
func (p *Protocol) drawFounderFraction() float64 {
	if j := &p.Join; j.resumedAt != 0 && p.Now-j.resumedAt < rejoinWindow {
		return p.DrawFraction() / j.attempts.GetFounderFactor()
	}
	return p.DrawFraction()
}

// startAttempt starts an attempt with up to count offers, and returns their number.
func (p *Protocol) startAttempt(count int) (createdCount int) {
	createdCount = p.createTrackerOffers(count)
	p.Join.attempts.RecordAttempt(createdCount)
	if memberCount := p.Join.Tracker.GetMemberCount(); memberCount > 1 {
		p.Share.Account.RecordOffers(createdCount, memberCount)
	}
	return createdCount
}

// createTrackerOffers creates up to count offers, and returns their number.
func (p *Protocol) createTrackerOffers(count int) (createdCount int) {
	for ; createdCount < count && p.HasLinkCapacity(reserveTracker); createdCount++ {
		l := p.AddLink(0, nil)
		l.IsOfferer, l.isFromTracker, l.Setup.offerID = true, true, uint64(l.ID)
		p.considerTURN(l)
		p.Host.CreateOffer(l.ID)
	}
	return createdCount
}

// HandleTrackerOpen announces on a new connection to the trackers.
func (p *Protocol) HandleTrackerOpen() {
	if j := &p.Join; j.Tracker.IsConnecting() {
		if wasDown := j.Tracker.Open(p.Now); wasDown {
			p.Share.Account.RecordDisruption(p.Now)
		}
		p.handler.UpdateAllStatuses()
		if !j.attempts.HasOffered() {
			p.announce()
		} else {
			j.announceAt = p.Now + joinInterval
			p.flushOffers(false)
		}
	}
}

// HandleTrackerClosed counts a lost connection to the trackers as a failure.
func (p *Protocol) HandleTrackerClosed() {
	if j := &p.Join; !j.Tracker.IsDisconnected() {
		p.forgetTrackerConnection()
		p.recordTrackerFailure()
	}
}

// HandleTrackerCount records the swarm size, and founds a mesh if the peer is alone.
func (p *Protocol) HandleTrackerCount(peerCount int) {
	j := &p.Join
	isFirst := j.Tracker.GetCountTime() < j.Tracker.GetConnectTime()
	if j.Tracker.RecordCount(p.Now, peerCount); isFirst && j.JoinedAt == 0 && p.isInCrowd() {
		// An answer takes three round trips: two through the tracker, and one to gather candidates. The count has taken one.
		j.crowdOffersAt = p.Now + min(p.Now-j.Tracker.GetConnectTime(), time.Second)*5/2
		p.answerHeldOffers()
	}
	if peerCount <= 1 && p.Join.JoinedAt == 0 && p.mayFoundMesh() {
		p.foundMesh()
	}
	p.reconcileClaim()
}
