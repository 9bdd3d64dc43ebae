package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

// A leaf is attached to two routers, and prefers those to which a tree or an election links it anyway.
// Without any, it sends its subscriptions and offers through an uplink: a neighbor that has a router.

const (
	maxAttachInterval = time.Minute
	// handoverTimeout is how long a spare link stays open for the subscriptions that are routed over it.
	handoverTimeout = 10 * time.Second
)

// attachment is the state of a leaf's search for routers.
type attachment struct {
	uplink *link
	// hasRouter is what the neighbors were last told.
	hasRouter      bool
	attachAt       Time
	attachAttempts uint8
}

// selectUplink keeps the uplink while it works.
func (p *Peer) selectUplink() (best *link) {
	if len(p.table.ListRouters()) > 0 {
		return nil
	}
	for _, l := range p.links.all {
		isCandidate := l.isUsable() && l.hasRouter && l.via == nil && l.declaredRole != roleRouter
		if isCandidate && (best == nil || (!l.isAvoided(p.env.Now) && (l == p.table.uplink || best.isAvoided(p.env.Now)))) {
			best = l
		}
	}
	return best
}

// selectRandomBridge returns a random neighbor that is no router and has one, or nil.
func (p *Peer) selectRandomBridge() (selected *link) {
	count := 0
	for _, l := range p.links.all {
		if l.isUsable() && !l.IsSilent() && l.hasRouter && l.declaredRole != roleRouter {
			if count++; p.env.DrawIndex(count) == 0 {
				selected = l
			}
		}
	}
	return selected
}

// mayRelayFor reports whether this peer routes the subscriptions of l's neighbor. A router that takes a leaf for a next hop has missed a change of role.
func (p *Peer) mayRelayFor(l *link) bool {
	return p.role == roleRouter || (len(p.table.ListRouters()) > 0 && l.declaredRole != roleRouter)
}

// isOverlayLink reports whether l, which leads to a leaf, is an attachment or may be an uplink in either direction.
func (p *Peer) isOverlayLink(l *link) bool {
	if p.role == roleRouter {
		return !l.isRemoteSpare
	}
	return l == p.table.uplink || (!l.hasRouter && len(p.table.ListRouters()) > 0)
}

// advertiseRouter tells the neighbors when this peer ceases or starts to be a possible uplink.
func (p *Peer) advertiseRouter() {
	if t := &p.table; t.hasRouter == p.isCutOff() {
		t.hasRouter = !t.hasRouter
		// After a common pause, a neighbor that seems to be a router or silent may be joining too, with this peer as its uplink.
		isSentToAll := p.role == roleJoining && !t.hasRouter
		for _, l := range p.links.all {
			if l.state >= linkOpen && l.hasHello && (isSentToAll || (l.declaredRole != roleRouter && !l.IsSilent())) {
				p.sendHello(l)
			}
		}
	}
}

// isNeededElsewhere reports whether another protocol uses l.
func (p *Peer) isNeededElsewhere(l *link) bool { return p.isDataLink(l) || p.env.Now < l.pinnedUntil }

// rankAttachment orders a leaf's links to routers, best first. Zero does not count as an attachment.
func (p *Peer) rankAttachment(l *link) int {
	switch {
	case l.via != nil || (l.isAskedToMove && !p.isNeededElsewhere(l)):
		return 0
	case p.isNeededElsewhere(l):
		return 3 + driver.CompareBools(!l.isSpare, false)
	}
	return 1 + driver.CompareBools(!l.isSpare, false)
}

// maintainAttachments closes the spare links to routers, and dials the missing ones.
func (p *Peer) maintainAttachments() {
	t := &p.table
	var links []*link
	for _, r := range t.ListRouters() {
		links = append(links, r.Link)
	}
	slices.SortStableFunc(links, func(a, b *link) int { return cmp.Compare(p.rankAttachment(b), p.rankAttachment(a)) })
	attachedCount, targetCount := 0, overlay.AttachmentCount
	if p.env.Now < p.getStalledUntil {
		// A stalled Get needs minProxyCount neighbors of any role.
		otherCount := 0
		for _, l := range p.links.all {
			if l.isUsable() && l.role != roleRouter && l.hasRouter {
				otherCount++
			}
		}
		targetCount = max(targetCount, minProxyCount-otherCount)
		t.maintainAt = min(t.maintainAt, p.getStalledUntil)
	}
	for index, l := range links {
		isSpare := index >= targetCount
		if !isSpare && p.rankAttachment(l) > 0 {
			attachedCount++
		}
		if isSpare && !p.isNeededElsewhere(l) && !p.isRouteInUse(l) && !p.mayBeSplit() {
			p.closeLink(l)
		} else if isSpare != l.isSpare {
			l.isSpare, l.spareSince = isSpare, p.env.Now
			p.sendHello(l)
		}
	}
	if attachedCount >= min(targetCount, int(p.estimatePeerCount()+0.5)) && attachedCount > 0 {
		t.attachAttempts, t.attachAt = 0, min(t.attachAt, p.env.Now)
		return
	}
	if p.env.Now >= t.attachAt {
		p.dialAttachment()
	}
	t.maintainAt = min(t.maintainAt, t.attachAt)
}

// isRouteInUse reports whether other members may address this peer through l, or a subscription still has time to leave it.
func (p *Peer) isRouteInUse(l *link) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		f := feedOf(entry.Feed)
		return (f.membership != nil && f.membership.gateway == l.peer) ||
			((f.parent == l || f.backup == l) && (!l.isSpare || p.env.Now-l.spareSince < handoverTimeout))
	})
}

// dialAttachment sends an open dial, which the first router with room answers.
func (p *Peer) dialAttachment() {
	t := &p.table
	isUrgent := p.isCutOff()
	firstHop := p.selectNextHop(p.env.Random.Uint64(), 0)
	// No other repair helps a leaf without a router, so its dial does not compete with them for tokens.
	if t.attachAt = p.env.Now + driver.TickInterval; firstHop == nil || !p.makeRoom(reserveEssential) || (!isUrgent && !p.takeDialTokens(transport.UrgencyHigh)) {
		return
	}
	p.dial(0, p.newOpenOffer(), offerTerms{purpose: purposeAttachment, isUrgent: isUrgent}).setup.firstHop = firstHop
	t.attachAt = p.env.Now + p.env.AddJitter(min(p.getFindTimeout()*3/2<<(t.attachAttempts/2), maxAttachInterval))
	t.attachAttempts = min(t.attachAttempts+1, 16)
}
