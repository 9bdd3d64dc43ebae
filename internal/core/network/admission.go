package network

import (
	"cmp"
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
	// A walk ends at any router with room after selectiveHopCount hops, and fails after maxWalkHopCount.
	selectiveHopCount = 3
	maxWalkHopCount   = 5
)

// acceptsLeaf reports whether this peer takes one more leaf. isUrgent means that the leaf has no router and no better choice.
// A mesh that lacks a third holder saves nothing, so it takes a newcomer even while it is congested.
func (p *Protocol) acceptsLeaf(isUrgent bool) bool {
	if p.isLargeMesh() && p.IsNeighborhoodGrowing() && !p.HasLinkCapacity(reserveGrowth) {
		// A crowd's leaves can wait behind each other, but only new tables end that wait.
		return false
	}
	return p.Role == RoleRouter && (isUrgent || !p.IsUnfit()) && (!p.IsCongested() || len(p.Table.ListRouters()) < driver.HolderCount-1) && !p.Transport.IsSlow() &&
		p.Roles.AdmissionDeficitUntil-p.Now < admissionBurst*p.getAdmissionInterval() && p.getLoad().AcceptsLeaf(isUrgent && !p.IsMeshGrowing())
}

// countWaitingTabs returns the tracker's count, if that is recent and far above the routers that stay there.
// An estimate that is too low sends all routers there, so frequent offers must confirm that the members wait.
func (p *Protocol) countWaitingTabs() int {
	t := &p.Join.Tracker
	if p.Now-t.GetCountTime() < lingerInterval+joinInterval && p.Now-p.Join.newcomerOfferAt[1] < lingerInterval && bootstrap.IsCrowded(t.GetMemberCount(), p.EstimateTabCount()) {
		return t.GetMemberCount()
	}
	return 0
}

// IsNeighborhoodGrowing is IsMeshGrowing for a router that may be too new to have joining neighbors of its own.
func (p *Protocol) IsNeighborhoodGrowing() bool {
	return p.IsMeshGrowing() || (p.Now-p.Roles.ChangedAt < EstablishedAge && !p.hasSettledFounding() && p.areNeighborsGrowing())
}

// areNeighborsGrowing reports whether IsMeshGrowing holds on at least half of the neighboring routers.
func (p *Protocol) areNeighborsGrowing() bool {
	growingCount, routers := 0, p.Table.ListRouters()
	for _, r := range routers {
		growingCount += driver.CompareBools(r.Link.IsMeshGrowing, false)
	}
	return 2*growingCount >= len(routers)
}

func (p *Protocol) recordAdmission() {
	p.Roles.AdmissionDeficitUntil = max(p.Roles.AdmissionDeficitUntil, p.Now) + p.getAdmissionInterval()
}

// getAdmissionInterval is shorter on an ample uplink. Under churn, such routers must also take the leaves that unfit ones decline.
func (p *Protocol) getAdmissionInterval() time.Duration {
	if p.getUplinkClass().IsAmple() {
		return admissionInterval / 3
	}
	return admissionInterval
}

// CountLinksKeptForLeaves returns the links that a router's trees must leave free for its part of the leaves.
func (p *Protocol) CountLinksKeptForLeaves() int {
	if p.Role == RoleLeaf {
		return 0
	}
	return p.Roles.missingLeafCount
}

// rateRoom returns the room of l's router. That of an unfit one is only for leaves that have no better choice.
func (p *Protocol) rateRoom(l *Link) int {
	if p.isNeighborUnfit(l) {
		return min(l.load.GetRoom(), 0)
	}
	return l.load.GetRoom()
}

// selectLeastLoadedRouter returns the neighbor with the most room among a few random ones that are not in path, or nil.
func (p *Protocol) selectLeastLoadedRouter(path []wire.PeerID) (best *Link) {
	routers, count := p.Table.ListRouters(), 0
	if len(routers) == 0 {
		return nil
	}
	for offset, index := p.DrawIndex(len(routers)), 0; index < len(routers) && count < walkChoiceCount; index++ {
		if r := routers[(offset+index)%len(routers)]; !r.IsAvoided && !slices.Contains(path, r.Peer) {
			if count++; best == nil || p.rateRoom(r.Link) > p.rateRoom(best) {
				best = r.Link
			}
		}
	}
	return best
}

// routeAttachment answers a leaf's offer or passes it on.
func (p *Protocol) routeAttachment(m *Routed, terms OfferTerms) {
	if p.Role != RoleRouter {
		// Hops between leaves do not count toward the walk.
		if next := cmp.Or(p.selectLeastLoadedRouter(m.Path), p.Table.Uplink); next != nil && !slices.Contains(m.Path, next.Peer) && len(m.Path) < noRouterDistance {
			m.HopCount = 0
			p.SendRoutedOver(next, m)
		} else if terms.newcomer == 0 && !terms.canWait {
			p.ForwardRouted(p.newAnswer(m, terms))
		}
		return
	}
	if terms.canWait && m.HopCount == 1 {
		p.Roles.demand.AddOffer(terms.isUrgent)
	}
	isDeclined := terms.canWait && p.IsBusy()
	next := p.selectLeastLoadedRouter(m.Path)
	isLast := next == nil || m.HopCount >= maxWalkHopCount
	existing := p.Links.GetByPeer(terms.getOfferer(m))
	hasBetter := !isLast && m.HopCount < selectiveHopCount && !terms.isUrgent && !p.isNeighborUnfit(next) && next.load.HasMoreRoomThan(p.getLoad())
	switch {
	case !hasBetter && !isDeclined && (existing == nil || existing.IsSilent() || (terms.isUrgent && existing.State == LinkReady)) && p.acceptsLeaf(terms.isUrgent && (isLast || m.HopCount >= selectiveHopCount)):
		p.recordAdmission()
		p.HandleOffer(m, &wire.Reader{Bytes: m.Payload})
	case (terms.newcomer != 0 || terms.canWait) && (isLast || isDeclined || (p.IsMeshGrowing() && !next.load.AcceptsLeaf(false))):
		// The newcomer makes other offers. In a crowd, longer walks and refusals would fill the uplinks that new routers need.
	case !isLast:
		p.SendRoutedOver(next, m)
	default:
		p.ForwardRouted(p.newAnswer(m, terms))
	}
}

// shedLeaves asks leaves to move while this router lacks links for its trees and other routers have room. They close their links once they have others.
func (p *Protocol) shedLeaves(load overlay.Load) {
	excessCount := load.CountExcessLeaves()
	var candidates []*Link
	for _, l := range p.Links.All {
		switch {
		case l.State != LinkReady || l.DeclaredRole != RoleLeaf || p.handler.IsDataLink(l):
		case l.IsEvicting:
			excessCount--
		case !l.isRemoteSpare:
			candidates = append(candidates, l)
		}
	}
	for _, l := range candidates[:min(max(excessCount, 0), len(candidates))] {
		if other := p.selectLeastLoadedRouter(nil); other != nil && other.load.HasMoreRoomThan(load) && other.load.AcceptsLeaf(false) {
			l.IsEvicting = true
			p.SendHello(l)
		}
	}
}
