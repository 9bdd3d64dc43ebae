package network

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
)

// A crowd can outgrow the routers for so long that their uplinks fill. They then build tables slowly, and the feeds of the earlier tabs
// stall too. Behind such a router, newcomers subscribe only to what their upstream neighbors already receive.

const (
	// A router that grows is overloaded from overloadUplinkLoad on, if overloadDemand attachments wait for it, and until relievedUplinkLoad.
	overloadUplinkLoad = 0.7
	relievedUplinkLoad = 0.55
	overloadDemand     = 20
	// maxDeferral bounds the time for which any neighbor can hold back a subscription.
	maxDeferral = 20 * time.Second
)

// IsRouteOverloaded reports whether this router is overloaded, or else at least half of the peer's routers, or its uplink.
func (p *Protocol) IsRouteOverloaded() bool {
	switch {
	case p.Role == RoleRouter:
		return p.Roles.isOverloaded
	case p.Table.Uplink != nil:
		return p.Table.Uplink.isOverloaded
	}
	return p.areRoutersOverloaded()
}

func (p *Protocol) areRoutersOverloaded() bool {
	count := 0
	for _, r := range p.Table.ListRouters() {
		count += driver.CompareBools(r.Link.isOverloaded, false)
	}
	return count > 0 && 2*count >= len(p.Table.ListRouters())
}

// updateOverload runs once per tick, and tells the newcomers behind this peer of a change.
func (p *Protocol) updateOverload() {
	r := &p.Roles
	isOverloaded, demand := p.IsRouteOverloaded(), r.demand.TakeSample(crowdAttachInterval)
	if load := p.GetUplinkLoad(); p.Role == RoleRouter {
		isFull := (isOverloaded && load > relievedUplinkLoad) || (demand >= overloadDemand && load > overloadUplinkLoad)
		// Where most routers are full, they keep each other in this state until their successors have built tables.
		isOverloaded = (isFull || p.areRoutersOverloaded()) && p.IsNeighborhoodGrowing() && p.estimateRouterCountForRoles() >= overlay.MinRouterCount
	}
	if isOverloaded != r.isOverloaded {
		r.isOverloaded = isOverloaded
		p.advertiseRouteState()
	}
	if r.isDeferring && !p.mustDefer() {
		r.isDeferring, p.Table.hasChanged = false, true
	}
}

// advertiseRouteState sends a hello to the newcomers whose route may lead through this peer.
func (p *Protocol) advertiseRouteState() {
	for _, l := range p.Links.All {
		if l.State == LinkReady && l.DeclaredRole != RoleRouter && l.isNewcomer && (p.Role == RoleRouter || (l.isCrowdLink && !l.HasRouter)) {
			p.SendHello(l)
		}
	}
}

func (p *Protocol) mustDefer() bool {
	return p.Role != RoleRouter && p.IsRouteOverloaded() && (p.Join.firstJoinedAt == 0 || p.Now-p.Join.firstJoinedAt < maxDeferral)
}

// DeferSubscription reports whether a newcomer's first subscription along a route must wait. The end of the wait is a route change.
func (p *Protocol) DeferSubscription() bool {
	mustDefer := p.mustDefer()
	p.Roles.isDeferring = p.Roles.isDeferring || mustDefer
	return mustDefer
}
