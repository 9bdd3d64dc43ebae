package network

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
)

// A router is unfit if its uplink is much weaker or its path much longer than those of other routers. It keeps its keys, because
// a step down would move roots, but it takes no leaves, routes go around it, and its like is the last choice for a promotion.
// Both properties rest on measurements that load does not change, so routes do not oscillate.

const (
	// longLinkExcess is the round trip above the typical one from which a link is long.
	longLinkExcess = 180 * time.Millisecond
	// longPathTickCount ticks in which most links are long make a long path, and as many without end it.
	longPathTickCount = 3
	// A hop corrects about three bits of the distance to a key. A long path delays a route on two links, by two hops each.
	weakPenaltyBits = 3
	longPenaltyBits = 8
	// unfitInvitationFactor scales the promotions of a router that has only unfit candidates.
	unfitInvitationFactor = 0.15
)

// fitness is what a peer knows of its uplink and its path, compared with those of the routers.
type fitness struct {
	// referenceClass is overlay.UplinkCounts.GetReference over the neighboring routers.
	referenceClass overlay.UplinkClass
	// reportedClass is the peer's own class, as the neighbors were last told.
	reportedClass overlay.UplinkClass
	// hasLongPath means that most of the peer's links are long, so that the cause is at its own end.
	hasLongPath   bool
	longTickCount int
	// lowestRoundTrip is the lowest typical round trip that the peer has had.
	lowestRoundTrip time.Duration
}

// getUplinkClass returns zero in a small mesh, which needs every router, and until the uplink has been measured, which takes three links.
func (p *Protocol) getUplinkClass() overlay.UplinkClass {
	switch {
	case !p.isLargeMesh():
		return 0
	case p.Roles.hasLongPath:
		return overlay.ClassLongPath
	case p.Transport.GetUplinkRate() == transport.AssumedUplinkRate:
		return 0
	}
	return overlay.ClassifyUplink(p.Transport.GetUplinkRate())
}

// updatePathLength compares each link's round trip without queues with the lower of the typical ones of its two ends. That round trip
// is a minimum over time, so a path that has become longer shows only in the smoothed one, which counts while no uplink has a lasting queue.
func (p *Protocol) updatePathLength() {
	r, excessCount := &p.Roles, 0
	if typical := p.Transport.GetTypicalRoundTrip(); r.lowestRoundTrip == 0 || (typical != 0 && typical < r.lowestRoundTrip) {
		r.lowestRoundTrip = typical
	}
	for _, l := range p.Links.All {
		if l.IsUsable() && l.Via == nil && l.uplinkClass != overlay.ClassLongPath {
			hasGrown := !p.uplinkMeter.isLoaded && !l.isLoaded && l.GetRoundTrip() > r.lowestRoundTrip+longLinkExcess
			excessCount += 3*driver.CompareBools(hasGrown || 2*l.GetClockUncertainty() > longLinkExcess, false) - 2
		}
	}
	r.longTickCount = min(max(r.longTickCount+cmp.Compare(excessCount, 0), 0), longPathTickCount)
	r.hasLongPath = r.longTickCount == longPathTickCount || (r.hasLongPath && r.longTickCount > 0)
}

// getPenaltyBits returns overlay.Router.PenaltyBits for l's neighbor.
func (p *Protocol) getPenaltyBits(l *Link) uint8 {
	switch {
	case !p.isNeighborUnfit(l):
		return 0
	case l.uplinkClass == overlay.ClassLongPath:
		return longPenaltyBits
	}
	return weakPenaltyBits
}

func (p *Protocol) isNeighborUnfit(l *Link) bool {
	return l.uplinkClass.IsWeakerThan(p.Roles.referenceClass)
}

// IsUnfit reports whether this peer's uplink is much weaker or its path much longer than those of the routers around it.
func (p *Protocol) IsUnfit() bool {
	return p.getUplinkClass().IsWeakerThan(p.Roles.referenceClass)
}

// updateFitness runs once per tick.
func (p *Protocol) updateFitness() {
	r, routers := &p.Roles, p.Table.ListRouters()
	if !p.isLargeMesh() && r.referenceClass == 0 {
		return
	}
	p.updatePathLength()
	if p.getTicket() > overlay.TicketMobile && (p.Role == RoleJoining || !p.IsUnderLoad()) {
		p.Transport.MeasureUplink()
	}
	var counts overlay.UplinkCounts
	hasChanged := false
	for _, router := range routers {
		counts.Add(router.Link.uplinkClass)
	}
	if r.referenceClass = counts.GetReference(); !p.isLargeMesh() {
		r.referenceClass = 0
	}
	for _, router := range routers {
		hasChanged = hasChanged || router.PenaltyBits != p.getPenaltyBits(router.Link)
	}
	if hasChanged {
		p.RebuildRouters()
	}
	if class := p.getUplinkClass(); class != r.reportedClass {
		for _, l := range p.Links.All {
			if l.IsUsable() && (l.DeclaredRole == RoleRouter || (p.Role == RoleRouter && l.isAttachedLeaf())) {
				p.SendHello(l)
			}
		}
		r.reportedClass = class
	}
}
