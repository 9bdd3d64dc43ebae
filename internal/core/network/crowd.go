package network

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// On a crowded tracker most members are newcomers, so each answers the offers that it gets, even while it waits itself. The result
// is a crowd link, whose answering end is upstream. All handshakes then run in parallel, and a distance vector over the crowd links
// gives each tab a route to the routers. A tab that has only such a route is an indirect leaf until a router has room for it.

const (
	// noRouterDistance is the router distance of a peer without a route.
	noRouterDistance = 7
	// holdDownRoundTripCount round trips let the withdrawal of a route reach the tabs that have used it.
	holdDownRoundTripCount = 3
	// phonePenalty hops are added to a route through a phone.
	phonePenalty = 2
	// maxDownstreamCount bounds a peer's crowd links to neighbors without a router.
	maxDownstreamCount = 12
	// reserveCrowd links stay free for the peer's own parents and routers.
	reserveCrowd = 14
	// crowdLinkInterval keeps a new crowd link open for the subscriptions that are on their way.
	crowdLinkInterval = 2 * time.Second
	// crowdAttachInterval is the time between the dials of a leaf that can wait for a router.
	crowdAttachInterval = 5 * time.Second
)

// crowdLink is what a link holds for the distance vector.
type crowdLink struct {
	isCrowdLink bool
	// routerDistance is the neighbor's getAdvertisedDistance, and sentDistance this peer's in its last hello.
	routerDistance, sentDistance uint8
	// sentRosterCount is the size of the roster when it was last sent.
	sentRosterCount int
	// FeedList is what an upstream neighbor's Handler.EncodeFeedList wrote when the link opened.
	FeedList []byte
}

// IsUpstream reports whether l is a crowd link whose neighbor has answered this peer's offer.
func (l *Link) IsUpstream() bool { return l.isCrowdLink && l.IsOfferer }

func (l *Link) isDownstream() bool { return l.isCrowdLink && !l.IsOfferer }

// getRouterDistance returns the number of hops from l's neighbor to a router. Other links than crowd links count only up to 1.
func (l *Link) getRouterDistance() uint8 {
	switch {
	case l.isCrowdLink && l.IsMobile:
		return min(max(l.routerDistance, 1)+phonePenalty, noRouterDistance)
	case l.HasRouter:
		return 1
	case l.isCrowdLink:
		return max(l.routerDistance, 1)
	}
	return noRouterDistance
}

// IsCrowdRoute reports whether l is a working crowd link to a neighbor that is no router and has a route to one.
func (l *Link) IsCrowdRoute(now wire.Time) bool {
	return l.isCrowdLink && l.DeclaredRole != RoleRouter && l.IsUsable() && !l.IsAvoided(now) && l.getRouterDistance() < noRouterDistance-1
}

// GetRouterDistance returns the number of hops to the nearest router, or noRouterDistance.
func (p *Protocol) GetRouterDistance() uint8 {
	switch {
	case p.Role == RoleRouter:
		return 0
	case len(p.Table.ListRouters()) > 0:
		return 1
	case p.Table.Uplink != nil:
		return p.Table.Uplink.getRouterDistance() + 1
	}
	return noRouterDistance
}

// isFeasible reports whether l's neighbor has a route that cannot lead back through this peer: it has a router itself, or is closer to one than
// this peer has been. A peer without such a neighbor withdraws its route, and waits until those that depended on it have withdrawn theirs.
func (p *Protocol) isFeasible(l *Link) bool {
	t, distance := &p.Table, l.getRouterDistance()
	// A founding ends the long routes, which would otherwise survive the last router by passing to each new arrival.
	if p.isFounding() && distance >= maxTrustedDistance && p.estimatePeerCount() >= maxTinyRouterCount {
		return l.HasRouter
	}
	return l.HasRouter || (distance < cmp.Or(t.feasibleDistance, noRouterDistance-1) && p.Now >= t.holdDownUntil)
}

// updateFeasibleDistance follows the choice of an uplink.
func (p *Protocol) updateFeasibleDistance() {
	switch t, distance := &p.Table, p.GetRouterDistance(); {
	case distance < noRouterDistance:
		t.feasibleDistance = min(cmp.Or(t.feasibleDistance, distance), distance)
	case t.feasibleDistance != 0:
		if t.feasibleDistance = 0; slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.isCrowdLink }) {
			t.holdDownUntil = p.Now + holdDownRoundTripCount*p.Transport.GetTypicalRoundTrip()
		}
	}
}

// endHoldDown selects a route again when that is due.
func (p *Protocol) endHoldDown() {
	if t := &p.Table; t.holdDownUntil != 0 && p.Now >= t.holdDownUntil {
		t.holdDownUntil = 0
		p.RebuildRouters()
	}
}

// getAdvertisedDistance is GetRouterDistance with poison reverse.
func (p *Protocol) getAdvertisedDistance(l *Link) uint8 {
	if l == p.Table.Uplink && p.Role != RoleRouter {
		return noRouterDistance
	}
	return p.GetRouterDistance()
}

// advertiseDistance sends a hello over each crowd link whose neighbor may need this peer's route, and has an outdated distance.
func (p *Protocol) advertiseDistance() {
	for _, l := range p.Links.All {
		if l.isCrowdLink && l.State >= LinkOpen && l.DeclaredRole != RoleRouter && !l.HasRouter && l.sentDistance != p.getAdvertisedDistance(l) {
			p.SendHello(l)
		}
	}
}

// IsIndirectLeaf reports whether the peer's only route to a router is over a crowd link.
func (p *Protocol) IsIndirectLeaf() bool {
	return p.Role != RoleRouter && p.Table.Uplink != nil && p.Table.Uplink.isCrowdLink
}

// HasWholeShare reports whether the peer's component has the whole share. An indirect leaf knows only the recorded one.
func (p *Protocol) HasWholeShare() bool {
	return p.GetShare() == 1 || (p.IsIndirectLeaf() && p.GetRecordedShare() == 1)
}

// SelectCrowdRoute returns an indirect leaf's next hop toward key: among the neighbors that are closer to a router, the one
// closest to key. That spreads its feeds over them, and merges the routes of one feed. excluded may be nil.
func (p *Protocol) SelectCrowdRoute(key uint64, excluded *Link) (best *Link) {
	distance := p.GetRouterDistance()
	for _, l := range p.Links.All {
		if l != excluded && l.IsCrowdRoute(p.Now) && l.getRouterDistance() < distance && (best == nil || uint64(l.Peer)^key < uint64(best.Peer)^key) {
			best = l
		}
	}
	return best
}

// HasOpeningCrowdLink reports whether an upstream neighbor has answered, and its hello is still to come.
func (p *Protocol) HasOpeningCrowdLink() bool {
	return slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.IsUpstream() && l.State < LinkReady })
}

// isCrowdLinkNeeded reports whether l is a crowd link that is, or may become, a route in either direction.
func (p *Protocol) isCrowdLinkNeeded(l *Link) bool {
	return l.isCrowdLink && (!l.HasRouter || len(p.Table.ListRouters()) == 0 || p.Now-l.ReadyAt < crowdLinkInterval || p.handler.HasSubscription(l))
}

// isInCrowd reports whether the tracker's last count was far above the routers that stay there.
func (p *Protocol) isInCrowd() bool {
	return bootstrap.IsCrowded(p.Join.Tracker.GetMemberCount(), p.EstimateTabCount())
}

// acceptCrowdOffer answers the offer of a tab that is no router at a peer that is none, and reports whether it did.
func (p *Protocol) acceptCrowdOffer(offer trackerOffer) bool {
	// Former routers need links to each other to found a mesh together, however few they are.
	isCrowd := p.isInCrowd() || offer.isInCrowd || (offer.isFromFormerRouter && p.isFormerRouter() && p.Join.JoinedAt == 0)
	if !isCrowd || p.Role == RoleRouter || offer.isFromRouter || !p.handler.MayServeChildren() || p.IsCongested() ||
		!p.HasLinkCapacity(reserveCrowd) || p.Links.GetByPeer(offer.peer) != nil {
		return false
	}
	downstreamCount := 0
	for _, l := range p.Links.All {
		downstreamCount += driver.CompareBools(l.isDownstream() && !l.HasRouter, false)
	}
	if downstreamCount >= maxDownstreamCount {
		return false
	}
	l := p.AddLink(offer.peer, nil)
	l.isFromTracker, l.isCrowdLink, l.Setup.offerID = true, true, offer.id
	p.Host.AcceptOffer(l.ID, offer.description)
	return true
}

// addCrowdOffers makes up for the first offers that have gone to members of a crowd that answer none, such as phones.
func (p *Protocol) addCrowdOffers() {
	j := &p.Join
	if j.crowdOffersAt == 0 || p.Now < j.crowdOffersAt {
		return
	}
	if j.crowdOffersAt = 0; j.JoinedAt == 0 && j.Tracker.IsConnected() && p.isInCrowd() {
		p.createTrackerOffers(j.attempts.CountCrowdOffers())
	}
}

// RequestRouter makes an indirect leaf dial a router at once and urgently, because it needs an address.
func (p *Protocol) RequestRouter() {
	if t := &p.Table; p.IsIndirectLeaf() && p.Now >= t.urgentUntil {
		t.urgentUntil, t.attachAt, t.MaintainAt = p.Now+p.getFindTimeout(), p.Now, p.Now
	}
}

// spacingSteps is the number of encoded spacings per doubling of the router count.
const spacingSteps = 8

// encodeSpacing returns gossipState.spacing in one byte, which is zero if it is unknown.
func encodeSpacing(spacing float64) byte {
	if spacing == 0 {
		return 0
	}
	return byte(min(1-spacingSteps*math.Log2(spacing), math.MaxUint8))
}

func decodeSpacing(encoded byte) float64 {
	if encoded == 0 {
		return 0
	}
	return math.Exp2(-float64(encoded-1) / spacingSteps)
}

// adoptEstimate gives a tab without routers the size of the mesh to which a crowd link leads.
func (p *Protocol) adoptEstimate(l *Link, spacing float64, report loadReport) {
	if l.isCrowdLink && p.Role != RoleRouter && len(p.Table.ListRouters()) == 0 && spacing != 0 && l.getRouterDistance() <= p.GetRouterDistance()-1 {
		p.gossip.spacing, p.Roles.TabsPerRouter = spacing, report.tabsPerRouter
	}
}
