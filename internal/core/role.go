package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Every tab starts as a leaf. Routers whose neighborhood is loaded, or that are few, invite the leaf with the highest ticket.

const (
	// maxInvitationCount bounds the leaves that build their tables through one router.
	maxInvitationCount = 3
	// growthLag is about the factor by which routers and joining tabs outnumber the estimate while the mesh grows fast.
	growthLag         = 4
	invitationTimeout = 8 * time.Second
	usualSampleCount  = 20
	newcomerAge       = 20 * time.Second
	// minDesktopRouters keep a mesh above the size at which a phone that has stepped down would be invited again.
	minDesktopRouters = 8
	// mobilePressure is the overlay.Sample.GetPressure from which phones are invited.
	mobilePressure = 0.7
)

// roleState is what a peer knows of the routers' load and of its own fitness.
type roleState struct {
	// changedAt is when the peer took its role.
	changedAt Time
	// notTinyAt is when a router last had overlay.NearCount others, or a reduced share.
	notTinyAt Time
	// neededDeferral is the needsDeferral that a router last told its leaves.
	neededDeferral bool
	reportedLoad   overlay.Load
	// tabsPerRouter is a router's own estimate, and a leaf's copy of one.
	tabsPerRouter float64
	// usualTabsPerRouter is its mean over the last usualSampleCount ticks with a whole share.
	usualTabsPerRouter float64
	// waitingCount tabs are taken to wait at the tracker until backlogUntil.
	waitingCount                 int
	backlog                      overlay.Backlog
	waitingCountAt, backlogUntil Time
	admissionDebtUntil           Time
	// missingLeafCount is how many leaves a router lacks compared with its neighbors.
	missingLeafCount             int
	setupCount, failedSetupCount int
}

// estimateTabCount returns the estimated number of tabs in the mesh.
func (p *Peer) estimateTabCount() float64 {
	return p.estimatePeerCount() * max(p.roles.tabsPerRouter, 1)
}

func (l *link) isAttachedLeaf() bool {
	if l.state < linkReady {
		return l.setup.isAttachment
	}
	return l.declaredRole == roleLeaf && !l.isRemoteSpare && !l.IsSilent()
}

func (p *Peer) getLoad() overlay.Load {
	limit := p.env.Options.Config.MaxLinkCount
	leafCount, freeCount := 0, limit-p.links.directCount
	for _, l := range p.links.all {
		if l.isAttachedLeaf() {
			leafCount++
		} else if l.isReplaceable(p.env.Now) || (p.role == roleRouter && l.isParentLink()) {
			freeCount++
		}
	}
	return overlay.Load{LeafCount: leafCount, FreeLinkCount: max(freeCount, 0) * overlay.LinkScale / limit}
}

// sampleLoads counts a joining neighbor as the idle router that it is about to be.
func (p *Peer) sampleLoads() (sample overlay.Sample) {
	sample.Add(p.getLoad())
	for _, l := range p.links.all {
		if l.isUsable() && l.declaredRole != roleLeaf {
			sample.Add(l.load)
		}
	}
	return sample
}

func (p *Peer) getTicket() overlay.Ticket {
	if p.env.Options.IsReceiveOnly || p.transport.IsSlow() {
		return overlay.TicketNone
	}
	return overlay.Candidate{
		Age: p.env.Now - p.env.StartedAt, FreeLinkCount: p.getLoad().FreeLinkCount, IsMobile: p.env.Options.IsMobile,
		SetupCount: p.roles.setupCount, FailedSetupCount: p.roles.failedSetupCount,
	}.GetTicket()
}

// isNewcomer counts from the first join, so that it holds after a long wait at the tracker, and not after a rejoin.
func (p *Peer) isNewcomer() bool {
	return p.join.firstJoinedAt == 0 || p.env.Now-p.join.firstJoinedAt < newcomerAge
}

// encodeLoad writes the part of a hello or a gossip message that roles depend on.
func (p *Peer) encodeLoad(w *wire.Writer) {
	load := p.getLoad()
	if p.role != roleRouter {
		load.LeafCount = 0
	}
	load.Encode(w)
	w.PutByte(byte(p.getTicket()))
	w.PutFlags(p.isNewcomer(), p.needsDeferral())
	w.PutByte(byte(min(4*p.roles.tabsPerRouter, 255)))
}

type loadReport struct {
	load                      overlay.Load
	ticket                    overlay.Ticket
	isNewcomer, needsDeferral bool
	tabsPerRouter             float64
}

func decodeLoadReport(r *wire.Reader) (report loadReport) {
	report.load, report.ticket = overlay.DecodeLoad(r), overlay.Ticket(r.GetByte())
	r.GetFlags(&report.isNewcomer, &report.needsDeferral)
	report.tabsPerRouter = float64(r.GetByte()) / 4
	return report
}

func (p *Peer) mergeLoad(l *link, report loadReport) {
	l.loadReport = report
	if p.role != roleRouter && l.declaredRole == roleRouter {
		p.roles.tabsPerRouter = report.tabsPerRouter
	}
}

// tickRole runs once per tick.
func (p *Peer) tickRole() {
	p.advertiseRouter()
	p.reviewDeferral()
	if p.role != roleRouter {
		return
	}
	sample, routerCount := p.sampleLoads(), p.estimateRouterCountForRoles()
	p.roles.tabsPerRouter, p.roles.missingLeafCount = sample.GetTabsPerRouter(), sample.CountMissingLeaves(p.getLoad())
	if p.lacksWholeShare() {
		// The other routers may return.
		routerCount = max(routerCount, overlay.MinRouterCount)
	}
	if p.roles.backlog.AddSample(p.roles.waitingCount * driver.CompareBools(p.env.Now < p.roles.backlogUntil, false)); p.env.Now < p.roles.backlogUntil && p.getShare() > 0.5 {
		sample.AddWaitingTabs(p.roles.backlog.PredictCount() / p.estimateFutureRouterCount())
	}
	sample.AddInvitations(p.countInvitations())
	isTiny := len(p.table.ListRouters()) < overlay.NearCount && !p.lacksWholeShare()
	if !isTiny {
		p.roles.notTinyAt = p.env.Now
	}
	// A table is short for a moment while it is built, and after a neighbor has stepped down.
	needsPhones := p.env.Now-max(p.roles.notTinyAt, p.roles.changedAt) > longPause
	rate := sample.GetPromotionRate(routerCount)
	if usual := &p.roles.usualTabsPerRouter; p.lacksWholeShare() {
		rate = max(rate, overlay.GetReplacementRate(p.roles.tabsPerRouter, *usual))
	} else {
		rate = max(rate, overlay.GetReliefRate(p.countRootedFeeds()))
		*usual += (p.roles.tabsPerRouter - *usual) / min(1+(p.env.Now-p.roles.changedAt).Seconds(), usualSampleCount)
	}
	if draw := p.env.DrawFraction(); draw < rate || (isTiny && draw < 0.25) {
		p.inviteLeaf(func(l *link) bool {
			return l.ticket > overlay.TicketMobile || (p.env.Now-l.readyAt > longPause && (needsPhones || sample.GetPressure() >= mobilePressure))
		})
	} else if p.env.Now-p.roles.changedAt > establishedAge && draw > 1-p.getDemotionRate(sample) {
		p.setRole(roleLeaf)
	}
}

// countRootedFeeds returns the number of trees whose root this peer is.
func (p *Peer) countRootedFeeds() (count int) {
	for _, entry := range p.feeds.Entries {
		if feedOf(entry.Feed).root != nil && feedOf(entry.Feed).isCarried() {
			count++
		}
	}
	return count
}

// estimateRouterCountForRoles is at least about the router's own density estimate, which follows growth sooner than gossip does.
func (p *Peer) estimateRouterCountForRoles() float64 {
	return max(p.estimatePeerCount(), p.distortEstimate(1/p.getLocalSpacing())*2/3)
}

// estimateFutureRouterCount counts the joining neighbors too. It is noisy, but lags behind growth by only a handshake.
func (p *Peer) estimateFutureRouterCount() float64 {
	var distances []uint64
	for _, l := range p.links.all {
		if l.isUsable() && l.declaredRole != roleLeaf {
			distances = append(distances, p.distanceTo(l.peer))
		}
	}
	count := float64(len(distances) + 1)
	if slices.Sort(distances); len(distances) >= overlay.NearCount {
		count = nearSpacingCount * overlay.MaxDistance / float64(distances[overlay.NearCount-1])
	}
	return max(p.distortEstimate(count), p.estimatePeerCount())
}

func (p *Peer) getDemotionRate(sample overlay.Sample) float64 {
	desktopCount := 0
	for _, r := range p.table.ListRouters() {
		if !r.Link.isMobile {
			desktopCount++
		}
	}
	estimate := p.estimatePeerCount()
	// The table of a small mesh may have fewer than minDesktopRouters links, so it is only a sample.
	hasDesktops := desktopCount >= minDesktopRouters || (desktopCount >= overlay.NearCount && estimate*float64(desktopCount) >= float64(minDesktopRouters*len(p.table.ListRouters())))
	switch {
	case p.lacksWholeShare() || len(p.table.ListRouters()) <= overlay.NearCount:
		return 0
	case p.env.Options.IsMobile && sample.GetPressure() < 0 && ((hasDesktops && estimate > 2*driver.HolderCount) || (sample.GetTabsPerRouter() < 4 && estimate > 4*driver.HolderCount)):
		return 0.1
	case desktopCount < 2*minDesktopRouters || p.isHolderOrRoot():
		// A holder would have to hand over its versions and its ledger.
		return 0
	}
	return sample.GetDemotionRate(p.estimatePeerCount())
}

// inviteNewcomers makes every arrival a router while the routers are few.
func (p *Peer) inviteNewcomers() {
	if count := p.estimateRouterCountForRoles(); count*growthLag < overlay.MinRouterCount || (count < overlay.MinRouterCount && !p.isMeshGrowing()) {
		for p.inviteLeaf(func(l *link) bool {
			return l.isNewcomer && l.ticket > overlay.TicketMobile
		}) {
		}
	}
}

// countInvitations counts the invited neighbors that are not routers yet.
func (p *Peer) countInvitations() (count int) {
	for _, l := range p.links.all {
		if l.isUsable() && l.declaredRole != roleRouter && p.env.Now < l.invitedUntil {
			count++
		}
	}
	return count
}

// inviteLeaf invites the eligible leaf with the highest ticket, and reports whether there was one.
func (p *Peer) inviteLeaf(isEligible func(*link) bool) bool {
	var best *link
	for _, l := range p.links.all {
		isCandidate := l.isUsable() && l.declaredRole == roleLeaf && p.env.Now >= l.invitedUntil && l.ticket != overlay.TicketNone && !l.isAvoided(p.env.Now)
		if isCandidate && isEligible(l) && (best == nil || l.ticket > best.ticket) {
			best = l
		}
	}
	if best == nil || p.countInvitations() >= maxInvitationCount {
		return false
	}
	best.invitedUntil = p.env.Now + invitationTimeout
	p.sendHello(best)
	return true
}

func (p *Peer) acceptInvitation(from *link) {
	if !from.hasInvitation || from.state != linkReady {
		return
	}
	if from.hasInvitation = false; p.role == roleLeaf && from.role == roleRouter && p.getTicket() != overlay.TicketNone {
		p.setRole(roleJoining)
		p.table.findSelfAt = p.env.Now + p.getFindTimeout()
		p.findSelf(from)
	}
}

// completePromotion makes a joining peer a router once its table is complete.
func (p *Peer) completePromotion(isTableComplete bool) {
	if p.table.hasFoundSelf && (isTableComplete || p.env.Now-p.table.startedAt > 10*p.getFindTimeout()) {
		p.setRole(roleRouter)
	} else {
		p.table.maintainAt = min(p.table.maintainAt, p.env.Now+p.getFindTimeout()/4)
	}
}

func (p *Peer) setRole(value role) {
	if value == roleRouter && !p.hasWorkingRouterBesides(nil) {
		// Only routers sample their links, so the inherited share may predate a split.
		p.forgetShare()
	}
	t := &p.table
	p.role, p.roles.changedAt, t.hasChanged, t.isFull = value, p.env.Now, true, false
	if value == roleRouter {
		t.findSelfAt, t.nearChangedAt, t.searches = p.env.Now+transport.InitialRoundTrip, p.env.Now, nil
		p.roles.reportedLoad = p.getLoad()
	} else {
		t.discovery = discovery{startedAt: p.env.Now, unreachable: t.unreachable}
		p.join.term.End()
	}
	p.invalidateTable()
	for _, l := range p.links.all {
		if l.isSpare, l.isEvicting, l.invitedUntil = l.isSpare && value == roleLeaf, false, 0; l.state >= linkOpen {
			p.sendHello(l)
		}
	}
	p.answerHeldOffers()
	p.announceShare()
}

// isHolderOrRoot reports whether the peer is a current holder or the root of any feed.
func (p *Peer) isHolderOrRoot() bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		return feedOf(entry.Feed).holding != nil && p.isCurrentHolder(feedOf(entry.Feed).holding) || feedOf(entry.Feed).root != nil
	})
}
