package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
)

// needsRoutersForGet reports whether a Get's time limit runs while the peer loses its links. A link through the tracker
// takes a third of that limit, so a stalled Get asks for one before the last router has fallen silent.
func (p *Peer) needsRoutersForGet() bool {
	if j := &p.network.Join; j.JoinedAt == 0 || len(p.gets) == 0 {
		return j.JoinedAt == 0 && slices.ContainsFunc(p.gets, func(get *pendingGet) bool { return get.startedAt < j.IsolatedAt })
	}
	workingCount := 0
	for _, r := range p.network.Table.ListRouters() {
		workingCount += driver.CompareBools(!r.Link.IsSilent(), false)
	}
	// A lost link counts after it has closed, as it does when its peer answers one of the offers.
	hasSilentLink := slices.ContainsFunc(p.network.Links.All, (*network.Link).IsSilent)
	isStalled := slices.ContainsFunc(p.gets, func(get *pendingGet) bool {
		return p.env.Now-get.startedAt >= getRetryInterval/2 && (hasSilentLink || p.network.Table.LostAt[0] >= get.startedAt)
	})
	return p.isGetCutOff() || (isStalled && workingCount < overlay.AttachmentCount)
}

// hasPendingGets reports whether the application waits for a Get.
func (p *Peer) hasPendingGets() bool { return len(p.gets) > 0 }

// hasHeldVersions reports whether the store has any version.
func (p *Peer) hasHeldVersions() bool { return !p.store.IsEmpty() }
