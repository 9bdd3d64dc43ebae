package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/transport"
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
	link *link
	// isForPause means that the account's correction waits for it. Otherwise only link.loss does.
	isForPause bool
	// isFound means that it has answered a lookup.
	isFound         bool
	since, lookupAt Time
}

func (p *Peer) awaitRouter(l *link, isForPause bool) {
	s := &p.share
	index := slices.IndexFunc(s.awaited, func(a awaitedRouter) bool { return a.link == l })
	switch {
	case index >= 0:
		s.awaited[index].isForPause = s.awaited[index].isForPause || isForPause
	case len(s.awaited) < maxAwaitedRouters:
		s.awaited = append(s.awaited, awaitedRouter{link: l, isForPause: isForPause, since: p.env.Now})
	case isForPause:
		s.account.CancelCorrection()
	}
}

// startCorrection precedes forgetShare after a pause.
func (p *Peer) startCorrection() {
	if account := &p.share.account; p.mayLackTracker() && (p.role == roleRouter || account.HasCorrection()) {
		account.StartCorrection()
		for _, l := range p.links.all {
			if isSampled(l) {
				p.awaitRouter(l, true)
			}
		}
	}
}

// reviewAwaitedRouters runs on each tick. It applies the account's correction once the peer is a router again, and all that it waits for have answered.
func (p *Peer) reviewAwaitedRouters() {
	s := &p.share
	s.awaited = slices.DeleteFunc(s.awaited, func(a awaitedRouter) bool {
		if l := p.links.getByPeer(a.link.peer); a.isFound || (l != nil && l.state == linkReady && l.GetAckTime() > a.since) {
			p.restoreLostLink(a.link)
			return true
		}
		isExpired := p.env.Now-a.since > transport.LinkTimeout
		if isExpired && a.isForPause {
			s.account.CancelCorrection()
		}
		return isExpired
	})
	for index := range s.awaited {
		a := &s.awaited[index]
		l := p.links.getByPeer(a.link.peer)
		switch {
		case p.role != roleRouter || p.env.Now < a.lookupAt:
		case l != nil && l.state == linkReady:
			a.lookupAt = p.env.Now + lookupInterval
			p.probeLink(l)
		case p.takeRepairToken():
			a.lookupAt = p.env.Now + lookupInterval
			p.sendFind(p.selectRandomRouter(), uint64(a.link.peer), prefixExact, 0)
		}
	}
	if s.account.HasCorrection() && p.role == roleRouter && !slices.ContainsFunc(s.awaited, func(a awaitedRouter) bool { return a.isForPause }) {
		s.account.ApplyCorrection()
		p.spreadShare()
	}
}

// noteFoundRouter takes in that a router has answered a lookup at sentAt.
func (p *Peer) noteFoundRouter(peer PeerID, sentAt Time) {
	for index := range p.share.awaited {
		if a := &p.share.awaited[index]; a.link.peer == peer && sentAt > a.since {
			a.isFound = true
		}
	}
}
