package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Without a tracker no claim cancels a loss, so each must be undone by the router that it counts. Pauses close links
// and make routers forget their losses, so while the tracker is down a router follows those routers by id, and looks them up.
const (
	maxAwaitedRouters = 64
	lookupInterval    = 2 * time.Second
)

// awaitedRouter is a router whose answer after since shows that it is in this peer's component.
type awaitedRouter struct {
	// link is the one that the peer had to it, which may have closed.
	link *Link
	// isForPause means that the account's correction waits for it. Otherwise only link.loss does.
	isForPause bool
	// isFound means that it has answered a lookup.
	isFound         bool
	since, lookupAt wire.Time
}

func (p *Protocol) awaitRouter(l *Link, isForPause bool) {
	s := &p.Share
	index := slices.IndexFunc(s.awaited, func(a awaitedRouter) bool { return a.link == l })
	switch {
	case index >= 0:
		s.awaited[index].isForPause = s.awaited[index].isForPause || isForPause
	case len(s.awaited) < maxAwaitedRouters:
		s.awaited = append(s.awaited, awaitedRouter{link: l, isForPause: isForPause, since: p.Now})
	case isForPause:
		s.Account.CancelCorrection()
	}
}

// startCorrection precedes forgetShare after a pause.
func (p *Protocol) startCorrection() {
	if account := &p.Share.Account; p.mayLackTracker() && (p.Role == RoleRouter || account.HasCorrection()) {
		account.StartCorrection()
		for _, l := range p.Links.All {
			if isSampled(l) {
				p.awaitRouter(l, true)
			}
		}
	}
}

// updateAwaitedRouters runs on each tick. It applies the account's correction once the peer is a router again, and all that it waits for have answered.
func (p *Protocol) updateAwaitedRouters() {
	s := &p.Share
	s.awaited = slices.DeleteFunc(s.awaited, func(a awaitedRouter) bool {
		if l := p.Links.GetByPeer(a.link.Peer); a.isFound || (l != nil && l.State == LinkReady && l.GetAckTime() > a.since) {
			p.restoreLostLink(a.link)
			return true
		}
		isExpired := p.Now-a.since > transport.LinkTimeout
		if isExpired && a.isForPause {
			s.Account.CancelCorrection()
		}
		return isExpired
	})
	for index := range s.awaited {
		a := &s.awaited[index]
		l := p.Links.GetByPeer(a.link.Peer)
		switch {
		case p.Role != RoleRouter || p.Now < a.lookupAt:
		case l != nil && l.State == LinkReady:
			a.lookupAt = p.Now + lookupInterval
			p.ProbeLink(l)
		case p.TakeRepairToken():
			a.lookupAt = p.Now + lookupInterval
			p.SendFind(p.SelectRandomRouter(), uint64(a.link.Peer), PrefixExact, 0)
		}
	}
	if s.Account.HasCorrection() && p.Role == RoleRouter && !slices.ContainsFunc(s.awaited, func(a awaitedRouter) bool { return a.isForPause }) {
		s.Account.ApplyCorrection()
		p.spreadShare()
	}
}

// RecordFoundRouter takes in that a router has answered a lookup at sentAt.
func (p *Protocol) RecordFoundRouter(peer wire.PeerID, sentAt wire.Time) {
	for index := range p.Share.awaited {
		if a := &p.Share.awaited[index]; a.link.Peer == peer && sentAt > a.since {
			a.isFound = true
		}
	}
}

// updateLostPeers runs on each tick, and notices that a split has ended. Overlays that merge link the same near routers again.
func (p *Protocol) updateLostPeers() {
	s, returnedCount := &p.Share, 0
	for _, peer := range s.lostPeers {
		if l := p.Links.GetUsable(peer); l != nil && l.Loss == nil && !l.IsSilent() {
			returnedCount++
		}
	}
	// One router alone may only have paused.
	if returnedCount > 0 && returnedCount >= min(2, len(s.lostPeers)) && 3*returnedCount >= len(s.lostPeers) {
		s.lostPeers = nil
		s.Account.RecordMerge(p.Now)
		p.spreadShare()
	}
	if isKnown := s.splitAt < p.Now && s.Account.GetState().MergedAt > s.splitAt-ledgerMergeTime; isKnown || p.Now-s.splitAt > share.HistoryTime {
		s.lostPeers = nil
	}
	if s.splitAt < p.Now || !p.lacksWholeShare() {
		return
	}
	for _, l := range p.Links.All {
		if l.Loss != nil && !slices.Contains(s.lostPeers, l.Peer) {
			s.lostPeers = driver.AppendBounded(s.lostPeers, l.Peer, maxAwaitedRouters)
		}
	}
}
