package network

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// LongPause is the gap after which the neighbors have replaced the peer in their tables.
	LongPause = 5 * time.Second
)

// Start initializes the transport and the timers. It follows Init.
func (p *Protocol) Start() {
	p.Transport.Init((*transportHandler)(p), p.Now)
	p.Table.MaintainAt = wire.Never
}

// DiscardLinksAfterPause drops the queued messages, the share and the role that a pause of length gap has made invalid.
func (p *Protocol) DiscardLinksAfterPause(gap time.Duration) {
	p.Transport.DiscardQueued()
	p.recoverShareFromPause(gap)
	if gap >= transport.LinkTimeout {
		// The neighbors have closed their links.
		p.CloseAllLinks()
		p.restartJoin()
	} else if gap >= LongPause && p.Role == RoleRouter {
		// Routers with so few links would confirm each other as the roots of most feeds.
		p.setRole(RoleJoining)
	}
	p.Table.hasChanged, p.Table.NearLostAt = true, p.Now
}

// VerifyLinksAfterPause sends a hello on each link. After a long pause a link is used only once it has acknowledged a new packet.
func (p *Protocol) VerifyLinksAfterPause(gap time.Duration) {
	for _, l := range p.Links.All {
		if l.State == LinkReady {
			if gap >= LongPause {
				l.RequireVerification()
			}
			p.SendHello(l)
		}
	}
	p.RebuildRouters()
}

// TickNetwork runs the periodic work on links, joining, roles, the share and gossip.
func (p *Protocol) TickNetwork() {
	p.uplinkMeter.tick(p.Now, p.Transport.GetUplinkRate())
	p.expireLinks()
	wasSlow := p.Transport.IsSlow()
	if p.Transport.Tick(); wasSlow != p.Transport.IsSlow() {
		p.Table.hasChanged = true
	}
	p.RunJoin()
	p.tickFounding()
	p.tickRole()
	p.tickShare()
	p.runGossip()
}

// AddNetworkStats sets the gauges of stats that describe the links and the component.
func (p *Protocol) AddNetworkStats(stats *driver.Stats) {
	// Only the tracker can link a side of a split to the holders on the others.
	cannotMerge := p.GetRecordedShare() < batch.SplitShare && p.isTrackerUnreachable()
	stats.IsJoined, stats.Share = p.isJoined() && !cannotMerge, p.GetShare()
	stats.IsRouter = p.Role == RoleRouter
	stats.PeerCountEstimate = p.estimatePeerCount()
	for _, l := range p.Links.All {
		if l.State >= LinkOpen && l.Via == nil {
			stats.LinkCount++
		}
	}
}

// RecordRouteChange makes the next TakeRouteChange return true.
func (p *Protocol) RecordRouteChange() { p.Table.hasChanged = true }

// TakeRouteChange reports whether the route to any feed may have changed since its last call.
func (p *Protocol) TakeRouteChange() bool {
	hasChanged := p.Table.hasChanged
	p.Table.hasChanged = false
	return hasChanged
}

// RunTimers runs the due work on the share and the routing table.
func (p *Protocol) RunTimers() {
	p.runShare()
	p.addCrowdOffers()
	p.endHoldDown()
	p.runFounding()
	if p.Now >= p.Table.MaintainAt {
		p.maintainTable()
	}
}

// GetDeadline returns the earliest timer of the transport, the share and the routing table.
func (p *Protocol) GetDeadline() wire.Time {
	return min(p.Transport.GetDeadline(), p.Share.getDeadline(), cmp.Or(p.Join.crowdOffersAt, wire.Never), cmp.Or(p.Table.holdDownUntil, wire.Never), p.founding.getDeadline(), p.Table.MaintainAt)
}
