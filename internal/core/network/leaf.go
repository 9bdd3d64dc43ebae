package network

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	minProxyCount = 6
)

// A leaf is attached to two routers, and prefers those to which a tree or an election links it anyway.
// Without any, it sends its subscriptions and offers through an uplink: a neighbor that has a router.

const (
	maxAttachInterval = time.Minute
	// HandoverTimeout is how long a spare link stays open for the subscriptions that are routed over it.
	HandoverTimeout = 10 * time.Second
)

// attachment is the state of a leaf's search for routers.
type attachment struct {
	Uplink *Link
	// hasRouter is what the neighbors were last told.
	hasRouter      bool
	attachAt       wire.Time
	attachAttempts uint8
	// feasibleDistance is the lowest router distance since the peer last had no route, or zero. It takes none again before holdDownUntil.
	feasibleDistance uint8
	holdDownUntil    wire.Time
	// urgentUntil is set by RequestRouter.
	urgentUntil wire.Time
}

// selectUplink returns the working neighbor with the lowest router distance. Among equals it keeps the uplink.
func (p *Protocol) selectUplink() (best *Link) {
	if len(p.Table.ListRouters()) > 0 {
		return nil
	}
	getRank := func(l *Link) int {
		return 2*(int(l.getRouterDistance())+noRouterDistance*driver.CompareBools(l.IsAvoided(p.Now), false)) - driver.CompareBools(l == p.Table.Uplink, false)
	}
	for _, l := range p.Links.All {
		isCandidate := l.IsUsable() && p.isFeasible(l) && l.Via == nil && l.DeclaredRole != RoleRouter
		if isCandidate && (best == nil || getRank(l) < getRank(best)) {
			best = l
		}
	}
	return best
}

// SelectRandomBridge returns a random neighbor that is no router and has one, or nil.
func (p *Protocol) SelectRandomBridge() (selected *Link) {
	count := 0
	for _, l := range p.Links.All {
		if l.IsUsable() && !l.IsSilent() && l.HasRouter && l.DeclaredRole != RoleRouter {
			if count++; p.DrawIndex(count) == 0 {
				selected = l
			}
		}
	}
	return selected
}

// MayRelayFor reports whether this peer routes the subscriptions of l's neighbor. A router that takes a leaf for a next hop has missed a change of role.
func (p *Protocol) MayRelayFor(l *Link) bool {
	return p.Role == RoleRouter || ((len(p.Table.ListRouters()) > 0 || l.isCrowdLink) && l.DeclaredRole != RoleRouter)
}

// IsOverlayLink reports whether l, which leads to a leaf, is an attachment or may be an uplink in either direction.
func (p *Protocol) IsOverlayLink(l *Link) bool {
	if p.Role == RoleRouter {
		return !l.isRemoteSpare
	}
	return l == p.Table.Uplink || p.isCrowdLinkNeeded(l) || (!l.HasRouter && len(p.Table.ListRouters()) > 0)
}

// advertiseRouter tells the neighbors when this peer ceases or starts to be a possible uplink.
func (p *Protocol) advertiseRouter() {
	if t := &p.Table; t.hasRouter == p.isCutOff() {
		t.hasRouter = !t.hasRouter
		// After a common pause, a neighbor that seems to be a router or silent may be joining too, with this peer as its uplink.
		isSentToAll := p.Role == RoleJoining && !t.hasRouter
		for _, l := range p.Links.All {
			if l.State >= LinkOpen && l.hasHello && (isSentToAll || (l.DeclaredRole != RoleRouter && !l.IsSilent())) {
				p.SendHello(l)
			}
		}
	}
}

// IsNeededElsewhere reports whether another protocol uses l.
func (p *Protocol) IsNeededElsewhere(l *Link) bool {
	return p.handler.IsDataLink(l) || p.Now < l.PinnedUntil
}

// rankAttachment orders a leaf's links to routers, best first. Zero does not count as an attachment.
func (p *Protocol) rankAttachment(l *Link) int {
	switch {
	case l.Via != nil || (l.isAskedToMove && !p.IsNeededElsewhere(l)):
		return 0
	case p.isNeighborUnfit(l):
		return 1 + driver.CompareBools(!l.IsSpare, false)
	case p.IsNeededElsewhere(l):
		return 5 + driver.CompareBools(!l.IsSpare, false)
	}
	return 3 + driver.CompareBools(!l.IsSpare, false)
}

// maintainAttachments closes the spare links to routers, and dials the missing ones.
func (p *Protocol) maintainAttachments() {
	t := &p.Table
	var links []*Link
	for _, r := range t.ListRouters() {
		links = append(links, r.Link)
	}
	slices.SortStableFunc(links, func(a, b *Link) int { return cmp.Compare(p.rankAttachment(b), p.rankAttachment(a)) })
	attachedCount, targetCount := 0, overlay.AttachmentCount
	if p.Now < p.getStalledUntil {
		// A stalled Get needs minProxyCount neighbors of any role.
		otherCount := 0
		for _, l := range p.Links.All {
			if l.IsUsable() && l.Role != RoleRouter && l.HasRouter {
				otherCount++
			}
		}
		targetCount = max(targetCount, minProxyCount-otherCount)
		t.MaintainAt = min(t.MaintainAt, p.getStalledUntil)
	}
	for index, l := range links {
		isSpare := index >= targetCount
		if !isSpare && p.rankAttachment(l) > 0 {
			attachedCount++
		}
		if isSpare && !p.IsNeededElsewhere(l) && !p.handler.IsRouteInUse(l) && !p.mayBeSplit() {
			p.CloseLink(l)
		} else if isSpare != l.IsSpare {
			l.IsSpare, l.SpareSince = isSpare, p.Now
			p.SendHello(l)
		}
	}
	if attachedCount >= min(targetCount, int(p.estimatePeerCount()+0.5)) && attachedCount > 0 {
		t.attachAttempts, t.attachAt = 0, min(t.attachAt, p.Now)
		return
	}
	if attachedCount > 0 && p.HasJoinedInCrowd() && p.Now >= p.getStalledUntil {
		// Others in the crowd have no router yet, and a crowd link is the fallback meanwhile.
		t.attachAt = max(t.attachAt, p.Join.firstJoinedAt+2*crowdAttachInterval)
	}
	if p.Now >= t.attachAt {
		p.dialAttachment()
	}
	t.MaintainAt = min(t.MaintainAt, t.attachAt)
}

// dialAttachment sends an open dial, which the first router with room answers.
func (p *Protocol) dialAttachment() {
	t := &p.Table
	isUrgent := p.isCutOff()
	canWait := (p.IsIndirectLeaf() || (!isUrgent && p.HasJoinedInCrowd())) && p.Now >= t.urgentUntil && !p.handler.HasPendingGets()
	firstHop := p.SelectNextHop(p.Random.Uint64(), 0)
	// No other repair helps a leaf without a router, so its dial does not compete with them for tokens.
	if t.attachAt = p.Now + driver.TickInterval; firstHop == nil || !p.MakeRoom(ReserveEssential) || (!isUrgent && !p.TakeDialTokens(transport.UrgencyHigh)) {
		return
	}
	p.Dial(0, p.newOpenOffer(), OfferTerms{Purpose: PurposeAttachment, isUrgent: isUrgent, canWait: canWait}).Setup.firstHop = firstHop
	t.attachAt = p.Now + p.AddJitter(min(p.getFindTimeout()*3/2<<(t.attachAttempts/2), maxAttachInterval))
	if canWait || p.IsIndirectLeaf() {
		t.attachAt = p.Now + p.AddJitter(crowdAttachInterval)
	}
	t.attachAttempts = min(t.attachAttempts+1, 16)
}

// RequireProxies makes a leaf keep MinProxyCount neighbors until the time until, for a Get that has stalled.
func (p *Protocol) RequireProxies(until wire.Time) { p.getStalledUntil = until }
