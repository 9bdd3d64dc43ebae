package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A leaf's offer walks over the routers toward more room, whether it left the leaf as an open dial or reached a
// member of the tracker. So no router fills up because it is on the tracker, or because it has many leaves that lost a link.

const (
	// A router takes one leaf per admissionInterval, in bursts of admissionBurst, because the first
	// values and placements of its feeds load all routers on their routes.
	admissionInterval = 800 * time.Millisecond
	admissionBurst    = 6
	// Each hop of a walk takes the neighbor with the most room among walkChoiceCount.
	walkChoiceCount = 4
	// A walk ends at any router with room after choosyHopCount hops, and fails after maxWalkHopCount.
	choosyHopCount  = 3
	maxWalkHopCount = 5
)

// acceptsLeaf reports whether this peer takes one more leaf. isUrgent means that the leaf has no router and no better choice.
func (p *Peer) acceptsLeaf(isUrgent bool) bool {
	return p.role == roleRouter && !p.isCongested() && !p.transport.IsSlow() &&
		p.roles.admissionDebtUntil-p.env.Now < admissionBurst*admissionInterval && p.getLoad().AcceptsLeaf(isUrgent && !p.isMeshGrowing())
}

// countWaitingTabs returns the tracker's count, if that is recent and far above the routers that stay there.
// An estimate that is too low sends all routers there, so frequent offers must confirm that the members wait.
func (p *Peer) countWaitingTabs() int {
	t := &p.join.tracker
	if p.env.Now-t.GetCountTime() < lingerInterval+joinInterval && p.env.Now-p.join.newcomerOfferAt[1] < lingerInterval && bootstrap.IsCrowded(t.GetMemberCount(), p.estimateTabCount()) {
		return t.GetMemberCount()
	}
	return 0
}

// needsDeferral reports whether this router's neighborhood grows fast, or is about to.
func (p *Peer) needsDeferral() bool {
	return p.isMeshGrowing() || (p.env.Now < p.roles.backlogUntil && float64(p.roles.waitingCount) > growthLag*p.estimatePeerCount())
}

// isNeighborhoodGrowing is isMeshGrowing for a router that may be too new to have joining neighbors of its own.
func (p *Peer) isNeighborhoodGrowing() bool {
	return p.isMeshGrowing() || (p.env.Now-p.roles.changedAt < establishedAge && p.doRoutersNeedDeferral())
}

// doRoutersNeedDeferral reports whether at least half of the neighboring routers do.
func (p *Peer) doRoutersNeedDeferral() bool {
	deferringCount, routers := 0, p.table.ListRouters()
	for _, r := range routers {
		deferringCount += driver.CompareBools(r.Link.needsDeferral, false)
	}
	return 2*deferringCount >= len(routers)
}

// reviewDeferral holds back a newcomer's subscriptions while its routers let many others build tables. Congested
// routers build slowly and leave gaps, in which a feed gets several shortlists and is paid for several times.
func (p *Peer) reviewDeferral() {
	if p.role == roleRouter && p.roles.neededDeferral != p.needsDeferral() {
		p.roles.neededDeferral = !p.roles.neededDeferral
		for _, l := range p.links.all {
			if l.state == linkReady && l.declaredRole != roleRouter && l.isNewcomer {
				p.sendHello(l)
			}
		}
	}
	if p.join.isDeferring && (!p.doRoutersNeedDeferral() || p.env.Now-p.join.joinedAt > maxDeferral) {
		p.join.isDeferring, p.table.hasChanged = false, true
	}
}

func (p *Peer) noteWaitingTabs(count int) {
	if count == 0 {
		return
	}
	// Counts are up to several seconds old, so in a growing crowd the highest is the latest.
	if r := &p.roles; count > r.waitingCount || p.env.Now-r.waitingCountAt > driver.TickInterval {
		r.waitingCount, r.waitingCountAt = count, p.env.Now
	}
	p.roles.backlogUntil = p.env.Now + 2*p.getFindTimeout()
}

func (p *Peer) noteAdmission() {
	cost := admissionInterval
	if p.needsDeferral() {
		cost /= 2
	}
	p.roles.admissionDebtUntil = max(p.roles.admissionDebtUntil, p.env.Now) + cost
}

// countLinksKeptForLeaves returns the links that a router's trees must leave free for its part of the leaves.
func (p *Peer) countLinksKeptForLeaves() int {
	if p.role == roleLeaf {
		return 0
	}
	return p.roles.missingLeafCount
}

// selectRoomyRouter returns the neighbor with the most room among a few random ones that are not in path, or nil.
func (p *Peer) selectRoomyRouter(path []PeerID) (best *link) {
	routers, count := p.table.ListRouters(), 0
	if len(routers) == 0 {
		return nil
	}
	for offset, index := p.env.DrawIndex(len(routers)), 0; index < len(routers) && count < walkChoiceCount; index++ {
		if r := routers[(offset+index)%len(routers)]; !r.IsAvoided && !slices.Contains(path, r.Peer) {
			if count++; best == nil || r.Link.load.GetRoom() > best.load.GetRoom() {
				best = r.Link
			}
		}
	}
	return best
}

// routeAttachment answers a leaf's offer or passes it on.
func (p *Peer) routeAttachment(m *routed, terms offerTerms) {
	p.noteWaitingTabs(terms.waitingCount)
	next := p.selectRoomyRouter(m.path)
	isLast := next == nil || m.hopCount >= maxWalkHopCount
	existing := p.links.getByPeer(terms.getOfferer(m))
	hasBetter := !isLast && m.hopCount < choosyHopCount && !terms.isUrgent && next.load.HasMoreRoomThan(p.getLoad())
	switch {
	case !hasBetter && (existing == nil || existing.IsSilent() || (terms.isUrgent && existing.state == linkReady)) && p.acceptsLeaf(terms.isUrgent && (isLast || m.hopCount >= choosyHopCount)):
		p.noteAdmission()
		p.handleOffer(m, &wire.Reader{Bytes: m.payload})
	case terms.newcomer != 0 && (isLast || (p.needsDeferral() && !next.load.AcceptsLeaf(false))):
		// The newcomer makes other offers. In a crowd, longer walks and refusals would fill the uplinks that new routers need.
	case !isLast:
		p.sendRoutedOver(next, m)
	default:
		p.forwardRouted(p.newAnswer(m, terms))
	}
}

// shedLeaves asks leaves to move while this router lacks links for its trees and other routers have room. They close their links once they have others.
func (p *Peer) shedLeaves(load overlay.Load) {
	excessCount := load.CountExcessLeaves()
	var candidates []*link
	for _, l := range p.links.all {
		switch {
		case l.state != linkReady || l.declaredRole != roleLeaf || p.isDataLink(l):
		case l.isEvicting:
			excessCount--
		case !l.isRemoteSpare:
			candidates = append(candidates, l)
		}
	}
	for _, l := range candidates[:min(max(excessCount, 0), len(candidates))] {
		if other := p.selectRoomyRouter(nil); other != nil && other.load.HasMoreRoomThan(load) && other.load.AcceptsLeaf(false) {
			l.isEvicting = true
			p.sendHello(l)
		}
	}
}
