package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A reload of all tabs removes routers faster than load can show that they are missing. So a router notes its role in storage, and
// its next run takes it again without an invitation.

const (
	// storedRoleLifetime separates a reload from a later visit, which would make every tab that was ever a router one for good.
	storedRoleLifetime = 10 * time.Minute
	storedRoleInterval = storedRoleLifetime / 3
	// reloadTime covers a deployment that reloads the tabs one after another.
	reloadTime = 40 * time.Second
	// storedRoleFormat is the first byte of the stored role.
	storedRoleFormat = 1
	// A router that has lost massCloseFraction of its neighbors in about two seconds sees them close faster than tables are built through them.
	massCloseFraction = 0.22
	closeCountDecay   = 0.6
)

// formerRole is what connects a router's runs.
type formerRole struct {
	// wasRouter means that an earlier run was a router, and that this one has not been an established router yet.
	wasRouter bool
	// hasStoredRole means that an earlier run was a router.
	hasStoredRole bool
	// storedAt is when this run last wrote its role, or zero if storage has none of it.
	storedAt wire.Time
	// closeCount counts the neighboring routers that have closed, and falls by closeCountDecay in each tick.
	closeCount float64
	// wereRoutersClosing is the result of areRoutersClosing that the newcomers were last told.
	wereRoutersClosing bool
}

// TakeRoleWrite returns the role's entry in storage if that is due to change. A nil value deletes it.
func (p *Protocol) TakeRoleWrite() (value []byte, isDue bool) {
	switch r := &p.Roles; {
	case p.Role == RoleRouter && (r.storedAt == 0 || p.Now-r.storedAt >= storedRoleInterval):
		r.storedAt = p.Now
		w := wire.Writer{Bytes: []byte{storedRoleFormat}}
		w.PutVarint(p.GetWallClock())
		return w.Bytes, true
	case p.Role == RoleLeaf && r.storedAt != 0 && len(p.Table.ListRouters()) > 0:
		// A router that has lost its mesh keeps the entry.
		r.storedAt = 0
		return nil, true
	}
	return nil, false
}

// RestoreRole takes in the value that an earlier run had from TakeRoleWrite, and reports whether it is still valid.
func (p *Protocol) RestoreRole(value []byte) bool {
	r := wire.Reader{Bytes: value}
	format, age := r.GetByte(), p.GetWallClock()-r.GetVarint()
	isValid := !r.HasFailed && format == storedRoleFormat && max(age, -age) < storedRoleLifetime.Milliseconds()
	p.Roles.wasRouter = p.Roles.wasRouter || (isValid && p.isNewcomer())
	p.Roles.hasStoredRole = p.Roles.hasStoredRole || isValid
	return isValid
}

func (p *Protocol) isFormerRouter() bool {
	return p.Roles.wasRouter && p.isNewcomer() && p.getTicket() != overlay.TicketNone
}

// HasJustOpened reports whether this tab is so new that a reload of all tabs that is under way has reached it already.
func (p *Protocol) HasJustOpened() bool { return p.Now-p.StartedAt < reloadTime }

// IsReloadLikely reports whether this peer was a router until a recent reload, or neighboring routers have closed in about the last two seconds.
func (p *Protocol) IsReloadLikely() bool {
	return (p.Roles.hasStoredRole && p.HasJustOpened()) || p.Roles.closeCount >= 1
}

// resumeRole makes a former router build its table as soon as it has a route. A phone waits for an invitation, as others may do by now.
func (p *Protocol) resumeRole() {
	if p.Role == RoleLeaf && p.isFormerRouter() && !p.Options.IsMobile && p.isJoined() {
		p.startPromotion(p.SelectNextHop(uint64(p.ID), 0))
	}
}

// recordRouterClose follows the orderly close of l by its neighbor. That of a spare link says nothing about the neighbor.
func (p *Protocol) recordRouterClose(l *Link) {
	if l.State == LinkReady && l.DeclaredRole == RoleRouter && !l.IsSpare {
		p.Roles.closeCount++
		p.Table.lostRouterCount++
	}
}

// areRoutersClosing reports whether this router's neighbors close at the rate of a mass reload, or else those of a router on the peer's route.
func (p *Protocol) areRoutersClosing() bool {
	routers := p.Table.ListRouters()
	switch {
	case p.Role == RoleRouter:
		linkCount := p.Roles.closeCount
		for _, r := range routers {
			linkCount += float64(driver.CompareBools(!r.Link.IsSpare, false))
		}
		return p.Roles.closeCount > massCloseFraction*linkCount
	case p.Table.Uplink != nil:
		return p.Table.Uplink.areRoutersClosing
	}
	return slices.ContainsFunc(routers, func(r Router) bool { return r.Link.areRoutersClosing })
}

// updateRouterCloses runs once per tick, and tells the newcomers behind this peer of a change.
func (p *Protocol) updateRouterCloses() {
	r := &p.Roles
	if areClosing := p.areRoutersClosing(); areClosing != r.wereRoutersClosing {
		r.wereRoutersClosing = areClosing
		p.advertiseRouteState()
	}
	r.closeCount *= closeCountDecay
	p.Table.lostRouterCount *= lostCountDecay
}

// InviteSuccessor precedes a router's close. It invites a leaf if the routers are leaving faster than the other tabs. A newcomer is
// preferred, because the older tabs may be about to close for the same reason.
func (p *Protocol) InviteSuccessor() {
	if p.Role != RoleRouter || overlay.GetReplacementRate(p.Roles.TabsPerRouter, p.Roles.usualTabsPerRouter) <= 0 {
		return
	}
	for _, needsNewcomer := range [...]bool{true, false} {
		if l := p.selectInvitee(func(l *Link) bool { return l.ticket > overlay.TicketMobile && (l.isNewcomer || !needsNewcomer) }); l != nil {
			p.sendInvitation(l)
			return
		}
	}
}
