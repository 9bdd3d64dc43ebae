package network

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// role is a peer's part in the overlay.
type role uint8

const (
	// RoleLeaf attaches to two routers, and carries only the feeds of its trees.
	RoleLeaf role = iota
	// RoleJoining is a leaf that is building a routing table.
	RoleJoining
	// RoleRouter has a routing table, and can be a holder or a root.
	RoleRouter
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
	// churnLostCount is the lostRouterCount of a router whose neighbors last about two minutes.
	churnLostCount = 2
	// settlingTime covers the placement of a crowd's subscriptions. That load ends by itself, and more routers would only move roots.
	settlingTime = 40 * time.Second
)

// roleState is what a peer knows of the routers' load and of its own fitness.
type roleState struct {
	// ChangedAt is when the peer took its role.
	ChangedAt wire.Time
	// notTinyAt is when a router last had overlay.NearCount others, or a reduced share.
	notTinyAt    wire.Time
	reportedLoad overlay.Load
	// TabsPerRouter is a router's own estimate, and a leaf's copy of one.
	TabsPerRouter float64
	// usualTabsPerRouter is its mean over the last usualSampleCount ticks with a whole share.
	usualTabsPerRouter    float64
	AdmissionDeficitUntil wire.Time
	// missingLeafCount is how many leaves a router lacks compared with its neighbors.
	missingLeafCount             int
	setupCount, failedSetupCount int
	demand                       overlay.Demand
	// isOverloaded is the last result of IsRouteOverloaded. isDeferring means that a subscription waits for its end.
	isOverloaded, isDeferring bool
	// hasDrawnRouter is set by drawCrowdRouter.
	hasDrawnRouter bool
	// isCrowdPromotion means that such a draw has started the last promotion, and no router's choice.
	isCrowdPromotion bool
	// isLoaded is the uplinkMeter's, as the neighbors were last told.
	isLoaded bool
	// hasReportedGrowth means that a neighbor may still believe that IsMeshGrowing holds here.
	hasReportedGrowth bool
	formerRole
	fitness
}

// EstimateTabCount returns the estimated number of tabs in the mesh.
func (p *Protocol) EstimateTabCount() float64 {
	return p.estimatePeerCount() * max(p.Roles.TabsPerRouter, 1)
}

func (l *Link) isAttachedLeaf() bool {
	if l.State < LinkReady {
		return l.Setup.isAttachment
	}
	return l.DeclaredRole == RoleLeaf && !l.isRemoteSpare && !l.IsSilent()
}

func (p *Protocol) getLoad() overlay.Load {
	limit := p.Options.Config.MaxLinkCount
	leafCount, freeCount := 0, limit-p.Links.DirectCount
	for _, l := range p.Links.All {
		if l.isAttachedLeaf() {
			leafCount++
		} else if l.isReplaceable(p.Now) || (p.Role == RoleRouter && l.IsParentLink()) {
			freeCount++
		}
	}
	return overlay.Load{LeafCount: leafCount, FreeLinkCount: max(freeCount, 0) * overlay.LinkScale / limit}
}

// sampleLoads counts a joining neighbor as the idle router that it is about to be.
func (p *Protocol) sampleLoads() (sample overlay.Sample) {
	sample.Add(p.getLoad())
	for _, l := range p.Links.All {
		if l.IsUsable() && l.DeclaredRole != RoleLeaf && !p.isNeighborUnfit(l) {
			sample.Add(l.load)
		}
	}
	return sample
}

// getLoadedFraction returns the fraction of the fit neighboring routers whose uplink is loaded. A joining neighbor counts as an idle router.
func (p *Protocol) getLoadedFraction() float64 {
	count, loadedCount := 1, 0
	for _, l := range p.Links.All {
		if l.IsUsable() && l.DeclaredRole != RoleLeaf && !p.isNeighborUnfit(l) {
			count, loadedCount = count+1, loadedCount+driver.CompareBools(l.isLoaded && l.DeclaredRole == RoleRouter, false)
		}
	}
	return float64(loadedCount) / float64(count)
}

func (p *Protocol) getTicket() overlay.Ticket {
	if p.Options.IsReceiveOnly || p.Transport.IsSlow() || p.Join.turn.isNeeded {
		return overlay.TicketNone
	}
	return overlay.Candidate{
		Age: p.Now - p.StartedAt, FreeLinkCount: p.getLoad().FreeLinkCount, IsMobile: p.Options.IsMobile, FeedCount: p.feeds.CountWatched(),
		SetupCount: p.Roles.setupCount, FailedSetupCount: p.Roles.failedSetupCount, UplinkClass: p.getUplinkClass(),
	}.GetTicket()
}

// isNewcomer counts from the first join, so that it holds after a long wait at the tracker, and not after a rejoin.
func (p *Protocol) isNewcomer() bool {
	return p.Join.firstJoinedAt == 0 || p.Now-p.Join.firstJoinedAt < newcomerAge
}

// encodeLoad writes the part of a hello or a gossip message that roles depend on.
func (p *Protocol) encodeLoad(w *wire.Writer) {
	load := p.getLoad()
	if p.Role != RoleRouter {
		load.LeafCount = 0
	}
	load.Encode(w)
	w.PutByte(byte(p.getTicket()))
	w.PutFlags(p.isNewcomer(), p.IsMeshGrowing() || p.IsMeshStarting(), p.IsRouteOverloaded(), p.areRoutersClosing(), p.uplinkMeter.isLoaded)
	w.Bytes[len(w.Bytes)-1] |= byte(p.getUplinkClass()) << uplinkClassShift
	w.PutByte(byte(min(4*p.Roles.TabsPerRouter, 255)))
}

type loadReport struct {
	load                      overlay.Load
	ticket                    overlay.Ticket
	isNewcomer, IsMeshGrowing bool
	isOverloaded              bool
	areRoutersClosing         bool
	isLoaded                  bool
	uplinkClass               overlay.UplinkClass
	tabsPerRouter             float64
}

// uplinkClassShift puts the class in the bits of a load report's flags that release 0.4.0 ignores.
const uplinkClassShift = 5

func decodeLoadReport(r *wire.Reader) (report loadReport) {
	report.load, report.ticket = overlay.DecodeLoad(r), overlay.Ticket(r.GetByte())
	flags := r.GetByte()
	(&wire.Reader{Bytes: []byte{flags}}).GetFlags(&report.isNewcomer, &report.IsMeshGrowing, &report.isOverloaded, &report.areRoutersClosing, &report.isLoaded)
	report.uplinkClass = overlay.UplinkClass(flags >> uplinkClassShift)
	report.tabsPerRouter = float64(r.GetByte()) / 4
	return report
}

func (p *Protocol) mergeLoad(l *Link, report loadReport) {
	l.loadReport = report
	if p.Role != RoleRouter && l.DeclaredRole == RoleRouter {
		p.Roles.TabsPerRouter = report.tabsPerRouter
	}
}

// tickRole runs once per tick.
func (p *Protocol) tickRole() {
	p.advertiseRouter()
	p.updateOverload()
	p.updateRouterCloses()
	p.updateFitness()
	if p.Role != RoleRouter || p.isFounding() || p.hasJustFounded() {
		return
	}
	if p.hasUnreportedState() {
		p.InvalidateTable()
	}
	p.Roles.wasRouter = p.Roles.wasRouter && p.Now-p.Roles.ChangedAt < EstablishedAge
	sample, routerCount := p.sampleLoads(), p.estimateRouterCountForRoles()
	p.Roles.TabsPerRouter, p.Roles.missingLeafCount = sample.GetTabsPerRouter(), sample.CountMissingLeaves(p.getLoad())
	if p.lacksWholeShare() {
		// The other routers may return.
		routerCount = max(routerCount, overlay.MinRouterCount)
	}
	sample.AddInvitations(p.countInvitations())
	isTiny := len(p.Table.ListRouters()) < overlay.NearCount && !p.lacksWholeShare()
	if !isTiny {
		p.Roles.notTinyAt = p.Now
	}
	// A table is short for a moment while it is built, and after a neighbor has stepped down.
	needsPhones := p.Now-max(p.Roles.notTinyAt, p.Roles.ChangedAt) > LongPause
	rate := sample.GetPromotionRate(routerCount)
	if p.isLargeMesh() && !p.IsNeighborhoodGrowing() && p.Now-p.Roles.ChangedAt > EstablishedAge {
		isLasting := p.Now-max(p.uplinkMeter.unloadedAt, p.Table.growingUntil) > settlingTime
		if p.uplinkMeter.isLoaded && (isLasting || p.Table.lostRouterCount >= 2*churnLostCount) {
			rate = max(rate, sample.GetBandwidthRate(p.getLoadedFraction()))
		}
		if p.Table.lostRouterCount >= churnLostCount {
			rate = max(rate, sample.GetChurnRate())
		}
	}
	// Routes end at the gaps of a new router's table, which makes it the root of other routers' feeds too.
	mayHaveGaps := p.Now-p.Roles.ChangedAt <= EstablishedAge || p.areNeighborsGrowing()
	if !p.lacksWholeShare() && (!mayHaveGaps || routerCount < overlay.MinRouterCount) {
		rate = max(rate, overlay.GetReliefRate(p.handler.CountRootedFeeds()))
	}
	if usual := &p.Roles.usualTabsPerRouter; p.lacksWholeShare() {
		rate = max(rate, overlay.GetReplacementRate(p.Roles.TabsPerRouter, *usual))
	} else {
		*usual += (p.Roles.TabsPerRouter - *usual) / min(1+(p.Now-p.Roles.ChangedAt).Seconds(), usualSampleCount)
	}
	if draw := p.DrawFraction(); draw < rate || (isTiny && draw < 0.25) {
		takesUnfit := isTiny || draw < rate*unfitInvitationFactor || sample.GetPressure() >= mobilePressure
		// In a reload an older tab is about to close, and its next run would take the role again, which moves the roots three times.
		needsNewcomer := p.isLargeMesh() && p.IsReloadLikely()
		p.inviteLeaf(func(l *Link) bool {
			if needsNewcomer && !l.isNewcomer {
				return false
			}
			return (l.ticket > overlay.TicketMobile && (takesUnfit || !p.isNeighborUnfit(l))) || (p.Now-l.ReadyAt > LongPause && (needsPhones || sample.GetPressure() >= mobilePressure))
		})
	} else if p.Now-p.Roles.ChangedAt > EstablishedAge && draw > 1-p.getDemotionRate(sample) {
		p.setRole(RoleLeaf)
	}
}

// estimateRouterCountForRoles is at least about the router's own density estimate, which follows growth sooner than gossip does.
func (p *Protocol) estimateRouterCountForRoles() float64 {
	return max(p.estimatePeerCount(), p.DistortEstimate(1/p.getLocalSpacing())*2/3)
}

func (p *Protocol) getDemotionRate(sample overlay.Sample) float64 {
	desktopCount := 0
	for _, r := range p.Table.ListRouters() {
		if !r.Link.IsMobile {
			desktopCount++
		}
	}
	estimate := p.estimatePeerCount()
	// The table of a small mesh may have fewer than minDesktopRouters links, so it is only a sample.
	hasDesktops := desktopCount >= minDesktopRouters || (desktopCount >= overlay.NearCount && estimate*float64(desktopCount) >= float64(minDesktopRouters*len(p.Table.ListRouters())))
	switch {
	case p.lacksWholeShare() || len(p.Table.ListRouters()) <= overlay.NearCount:
		return 0
	case p.Options.IsMobile && sample.GetPressure() < 0 && ((hasDesktops && estimate > 2*driver.HolderCount) || (sample.GetTabsPerRouter() < 4 && estimate > 4*driver.HolderCount)):
		return 0.1
	case desktopCount < 2*minDesktopRouters || p.handler.IsHolderOrRoot():
		// A holder would have to hand over its versions and its ledger.
		return 0
	}
	return sample.GetDemotionRate(p.estimatePeerCount())
}

// inviteNewcomers makes every arrival a router while the routers are few.
func (p *Protocol) inviteNewcomers() {
	if p.isFounding() || p.hasJustFounded() {
		return
	}
	if count := p.estimateRouterCountForRoles(); count*growthLag < overlay.MinRouterCount || (count < overlay.MinRouterCount && !p.IsMeshGrowing()) {
		for p.inviteLeaf(func(l *Link) bool {
			return l.isNewcomer && l.ticket > overlay.TicketMobile
		}) {
		}
	}
}

// drawCrowdRouter makes a crowd bring its own routers, as many as it needs and without the delay of a measurement. Each tab that finds
// no router draws once. A winner promotes the best ticket among itself and its crowd links, so phones count too.
func (p *Protocol) drawCrowdRouter() {
	if p.Roles.hasDrawnRouter || !p.IsIndirectLeaf() || !p.isJoined() || !p.HasJoinedInCrowd() || p.founding.isActive() {
		return
	}
	p.Roles.hasDrawnRouter = true
	// Former routers and founders are the routers of their crowd.
	founderFraction := float64(p.founding.countPeers()) / float64(p.Join.Tracker.GetMemberCount())
	if p.founding.hasSeenFormerRouter || p.DrawFraction() >= overlay.CrowdRouterFraction-founderFraction {
		return
	}
	best := p.selectInvitee(func(l *Link) bool { return l.IsCrowdRoute(p.Now) && l.ticket > overlay.TicketMobile })
	if best != nil && (best.ticket >= p.getTicket() || p.Role != RoleLeaf) {
		p.sendInvitation(best)
	} else if p.Role == RoleLeaf && p.getTicket() > overlay.TicketMobile {
		p.startPromotion(p.Table.Uplink)
		p.Roles.isCrowdPromotion = true
	}
}

// countInvitations counts the invited neighbors that are not routers yet.
func (p *Protocol) countInvitations() (count int) {
	for _, l := range p.Links.All {
		if l.IsUsable() && l.DeclaredRole != RoleRouter && p.Now < l.invitedUntil {
			count++
		}
	}
	return count
}

// inviteLeaf invites the eligible leaf with the highest ticket, and reports whether there was one.
func (p *Protocol) inviteLeaf(isEligible func(*Link) bool) bool {
	best := p.selectInvitee(isEligible)
	if best == nil || p.countInvitations() >= maxInvitationCount {
		return false
	}
	p.sendInvitation(best)
	return true
}

// selectInvitee returns the eligible leaf with the highest ticket, or nil.
func (p *Protocol) selectInvitee(isEligible func(*Link) bool) (best *Link) {
	for _, l := range p.Links.All {
		isCandidate := l.IsUsable() && l.DeclaredRole == RoleLeaf && p.Now >= l.invitedUntil && l.ticket != overlay.TicketNone && !l.IsAvoided(p.Now)
		if isCandidate && isEligible(l) && (best == nil || l.ticket > best.ticket) {
			best = l
		}
	}
	return best
}

func (p *Protocol) sendInvitation(l *Link) {
	l.invitedUntil = p.Now + invitationTimeout
	p.SendHello(l)
}

func (p *Protocol) acceptInvitation(from *Link) {
	if !from.hasInvitation || from.State != LinkReady {
		return
	}
	if from.hasInvitation = false; p.Role == RoleLeaf && (from.Role == RoleRouter || (from.isCrowdLink && p.isJoined())) && p.getTicket() != overlay.TicketNone {
		// The inviter may be closing.
		p.startPromotion(cmp.Or(p.SelectNextHop(uint64(p.ID), from.Peer), from))
		p.Roles.isCrowdPromotion = from.Role != RoleRouter
	}
}

// startPromotion makes a leaf build its table, beginning with a lookup over firstHop.
func (p *Protocol) startPromotion(firstHop *Link) {
	p.setRole(RoleJoining)
	p.Roles.isCrowdPromotion = false
	p.Table.findSelfAt = p.Now + p.getFindTimeout()
	p.findSelf(firstHop)
}

// completePromotion makes a joining peer a router once its table is complete.
func (p *Protocol) completePromotion(isTableComplete bool) {
	if p.Roles.isCrowdPromotion && p.IsUnfit() && len(p.Table.ListRouters()) >= driver.HolderCount && !p.areNeighborsGrowing() {
		// The arrivals of a mesh that does not grow only look like a crowd, and its routers have time to invite a better leaf.
		p.setRole(RoleLeaf)
	} else if p.Table.HasFoundSelf && (isTableComplete || p.Now-p.Table.startedAt > 10*p.getFindTimeout()) {
		p.setRole(RoleRouter)
	} else {
		p.Table.MaintainAt = min(p.Table.MaintainAt, p.Now+p.getFindTimeout()/4)
	}
}

func (p *Protocol) setRole(value role) {
	if value == RoleRouter && !p.hasWorkingRouterBesides(nil) {
		// Only routers sample their links, so the inherited share may predate a split.
		p.forgetShare()
	}
	t := &p.Table
	p.Role, p.Roles.ChangedAt, t.hasChanged, t.isFull = value, p.Now, true, false
	if value == RoleRouter {
		t.findSelfAt, t.NearChangedAt, t.searches = p.Now+transport.InitialRoundTrip, p.Now, nil
		if p.Roles.reportedLoad = p.getLoad(); !p.areNeighborsGrowing() {
			// A new router has seen no losses yet, so it relies on its neighbors' judgement.
			t.lostRouterCount += growingJoiningCount
		}
	} else {
		t.discovery = discovery{startedAt: p.Now, unreachable: t.unreachable}
		p.Join.term.End()
	}
	p.InvalidateTable()
	for _, l := range p.Links.All {
		if l.IsSpare, l.IsEvicting, l.invitedUntil = l.IsSpare && value == RoleLeaf, false, 0; l.State >= LinkOpen {
			p.SendHello(l)
		}
	}
	p.answerHeldOffers()
	p.AnnounceShare()
}
