package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// signalTimeout bounds candidate gathering and the exchange of descriptions.
	signalTimeout = 10 * time.Second
	// connectTimeout is the least time allowed from the answer to the hello, which is connectRoundTripCount round trips with a retry.
	connectTimeout        = 5 * time.Second
	connectRoundTripCount = 6
	maxSupportedRoundTrip = 2 * time.Second
	maxRelayedLinks       = 12
	// establishedAge is the time as a router after which all near peers should know a peer.
	establishedAge = 8 * time.Second
)

type linkState uint8

const (
	linkClosed linkState = iota
	linkDescribing
	linkAwaitingAnswer
	linkConnecting
	// linkOpen carries packets, but lacks the neighbor's hello or clock offset.
	linkOpen
	linkReady
)

// link is one connection to a neighbor, direct or relayed.
type link struct {
	id    driver.LinkID
	state linkState
	// role is declaredRole, or roleLeaf while the link is slow, so that nothing is routed through or stored on it.
	role, declaredRole role
	// hasHello and Link.HasClock are the two conditions of linkReady.
	hasHello bool
	peer     PeerID // Zero until a tracker offer or an open dial is answered.
	via      *link  // The common neighbor of a relayed link.
	transport.Link
	linkShare
	helloCount, remoteHelloCount uint32
	greeting                     []byte // The estimates in the hello, until the clock offset is known.

	// calendarOffset is the neighbor's calendar time minus the local time, or zero if unknown.
	calendarOffset time.Duration

	device        uint32
	isEstablished bool
	isFull        bool
	isMobile      bool
	isOfferer     bool
	isFromTracker bool
	// isVolatile is the neighbor's Peer.isVolatile.
	isVolatile bool
	// isSpare and isRemoteSpare say that a side does not need the link. It is closed when both hold.
	isSpare, isRemoteSpare bool
	spareSince             Time
	// isEvicting asks a leaf to move to another router, and isAskedToMove is that request at the leaf.
	isEvicting, isAskedToMove bool
	// hasRouter means that the neighbor has a link to a router.
	hasRouter bool
	loadReport
	// invitedUntil is the end of this router's invitation to the leaf to become one.
	invitedUntil Time
	// hasInvitation is that invitation at the leaf.
	hasInvitation bool
	readyAt       Time
	// pinnedUntil keeps a shortlist member's link to a holder.
	pinnedUntil Time
	// usedUntil keeps a link between a placed child and its parent.
	usedUntil Time
	// subscriptionCount is the number of placed subscriptions in both directions, and requeryAt when the neighbor is next asked for more.
	subscriptionCount int
	requeryAt         Time
	// directDialAt is the earliest time of the next dial that could make a relayed link direct.
	directDialAt Time
	// isForSlot marks a link that was dialed for a tree.
	isForSlot bool
	// distrustedUntil is set when the neighbor sent an invalid record.
	distrustedUntil Time
	// hasForged is false if that was an oracle's record, which the neighbor's signer sets may accept.
	hasForged bool
	setup     *linkSetup // Nil once the link is ready.
}

// linkSetup is the state of a link that is not ready yet.
type linkSetup struct {
	expiresAt Time
	offerID   uint64
	// isAttachment marks a leaf's offer that this router has accepted.
	isAttachment bool
	// signal is the routed message that will carry the local description.
	signal *routed
	// firstHop is the neighbor through which an open dial leaves.
	firstHop *link
	// candidate is set for a dial that considerPeer made.
	candidate *linkCandidate
	// relayTargets are the peers to link to through this link, once it is ready.
	relayTargets []PeerID
	// relayedLink takes over this link's connection when it opens. Until then this link has no peer.
	relayedLink *link
}

// linkSet holds all links in creation order, with the keys in parallel slices
// so that a lookup reads a few cache lines.
type linkSet struct {
	ids        []driver.LinkID
	peers      []PeerID
	all        []*link
	lastID     driver.LinkID
	setupCount int
	// directCount counts the links that are connections of the driver.
	directCount int
}

// getByID returns the link with id, or nil.
func (s *linkSet) getByID(id driver.LinkID) *link {
	if index := slices.Index(s.ids, id); index >= 0 {
		return s.all[index]
	}
	return nil
}

// getByPeer returns the link to peer in any state. There is at most one.
func (s *linkSet) getByPeer(peer PeerID) *link {
	if index := slices.Index(s.peers, peer); index >= 0 && peer != 0 {
		return s.all[index]
	}
	return nil
}

// getUsable returns the link to peer if it is ready and responsive.
func (s *linkSet) getUsable(peer PeerID) *link {
	if l := s.getByPeer(peer); l != nil && l.isUsable() {
		return l
	}
	return nil
}

func (s *linkSet) setPeer(l *link, peer PeerID) {
	l.peer = peer
	s.peers[slices.Index(s.all, l)] = peer
}

// isUsable reports whether l is ready and responsive.
func (l *link) isUsable() bool {
	return l.state == linkReady && l.GetHealth() < transport.HealthUnresponsive && !l.IsUnverified()
}

// isAvoided reports whether l is failing or slow, or its neighbor is distrusted.
func (l *link) isAvoided(now Time) bool {
	return l.GetHealth() != transport.HealthGood || l.IsSlow() || now < l.distrustedUntil
}

// addLink creates a link to peer that has no connection yet. via is its relay, or nil.
func (p *Peer) addLink(peer PeerID, via *link) *link {
	s := &p.links
	if via == nil && s.directCount >= p.env.Options.Config.MaxLinkCount {
		p.closeLongestSilentLink()
	}
	s.lastID++
	l := &link{id: s.lastID, state: linkDescribing, peer: peer, via: via, setup: &linkSetup{expiresAt: p.env.Now + max(signalTimeout, 2*p.getConnectTimeout())}}
	var envelopeBytes uint8
	if via != nil {
		envelopeBytes = relayHeaderBytes
	}
	l.Owner = l
	p.transport.AddLink(&l.Link, uint16(p.env.Random.Uint64()), envelopeBytes)
	s.ids, s.peers, s.all = append(s.ids, l.id), append(s.peers, peer), append(s.all, l)
	s.setupCount++
	if via == nil {
		s.directCount++
	}
	return l
}

// hasLinkCapacity reports whether a new link would leave reserve links free. Silent links give way to new ones.
func (p *Peer) hasLinkCapacity(reserve int) bool {
	limit := p.env.Options.Config.MaxLinkCount
	excessCount := p.links.directCount - limit + min(reserve, reserve*limit/64)
	for index := 0; excessCount >= 0 && index < len(p.links.all); index++ {
		if p.links.all[index].isReplaceable(p.env.Now) {
			excessCount--
		}
	}
	return excessCount < 0
}

func (l *link) isReplaceable(now Time) bool {
	return l.via == nil && l.IsOverdue(now)
}

func (p *Peer) closeLongestSilentLink() {
	var longest *link
	for _, l := range p.links.all {
		if l.isReplaceable(p.env.Now) && (longest == nil || l.GetWaitStart() < longest.GetWaitStart()) {
			longest = l
		}
	}
	if longest != nil {
		p.closeLink(longest)
	}
}

// getConnectTimeout returns the time allowed from the answer to the hello. A peer that has measured no link assumes slow ones.
func (p *Peer) getConnectTimeout() time.Duration {
	return max(connectTimeout, connectRoundTripCount*cmp.Or(p.transport.GetTypicalRoundTrip(), maxSupportedRoundTrip))
}

// openRelayedLink starts a link to peer through a common neighbor, or returns nil at the limit.
func (p *Peer) openRelayedLink(peer PeerID, via *link) *link {
	if len(p.links.all)-p.links.directCount >= maxRelayedLinks || via.via != nil || peer == 0 || peer == p.env.ID {
		return nil
	}
	l := p.addLink(peer, via)
	p.openLink(l)
	return l
}

// handleLinkOpen opens a link whose connection the driver has established.
func (p *Peer) handleLinkOpen(id driver.LinkID) {
	if l := p.links.getByID(id); l != nil && l.state == linkConnecting {
		p.openLink(l)
	}
}

// handleLinkClosed removes a link whose connection has ended.
func (p *Peer) handleLinkClosed(id driver.LinkID) {
	if l := p.links.getByID(id); l != nil {
		p.noteFailedDial(l)
		l.hasFailed = true
		p.noteSilentLink(l)
		p.removeLink(l)
		p.relayFailedDial(l)
	}
}

func (p *Peer) openLink(l *link) {
	if l.setup.relayedLink != nil {
		p.adoptConnection(l)
		return
	}
	l.state = linkOpen
	p.transport.OpenLink(&l.Link)
	l.setup.expiresAt = p.env.Now + p.getConnectTimeout()
	// A leaf's link is spare until maintainAttachments chooses it.
	l.isSpare, l.spareSince = p.role == roleLeaf && len(p.table.ListRouters()) >= overlay.AttachmentCount, p.env.Now
	p.sendHello(l)
}

// sendHello sends this peer's identity and role, at the start and whenever they change.
func (p *Peer) sendHello(l *link) {
	w := newWriter()
	w.PutByte(ProtocolVersion)
	w.PutUint64(uint64(p.env.ID))
	w.PutByte(byte(p.role))
	w.PutUint32(p.env.Options.Device)
	l.helloCount++
	w.PutUvarint(uint64(l.helloCount))
	w.PutFlags(l.isSpare, p.role == roleRouter && p.env.Now-p.roles.changedAt > establishedAge, p.table.isFull, p.env.Options.IsMobile,
		!p.isCutOff(), l.isEvicting, p.env.Now < l.invitedUntil, p.env.IsVolatile)
	p.encodeLoad(&w)
	p.encodeShare(&w)
	if l.state != linkReady {
		p.encodeEstimates(&w)
	}
	p.sendNow(l, message{kind: wire.MsgHello, head: w.Bytes})
}

// handleHello takes in a neighbor's identity and role, and closes l if they are invalid.
func (p *Peer) handleHello(l *link, r *wire.Reader) {
	version, peer, remoteRole, device := r.GetByte(), PeerID(r.GetUint64()), role(r.GetByte()), r.GetUint32()
	count := uint32(r.GetUvarint())
	var isSpare, isEstablished, isFull, isMobile, hasRouter, isAskedToMove, isInvited, isVolatile bool
	r.GetFlags(&isSpare, &isEstablished, &isFull, &isMobile, &hasRouter, &isAskedToMove, &isInvited, &isVolatile)
	loadReport := decodeLoadReport(r)
	if r.HasFailed || version != ProtocolVersion || peer != l.peer || remoteRole > roleRouter {
		p.closeLink(l)
		return
	}
	shareReport := p.decodeShareReport(l, r)
	if len(r.Bytes) > 0 && l.hasHello && l.via != nil && count == 1 && l.remoteHelloCount > 0 && l.state == linkReady {
		// The other side of a relayed link started over and needs this side's hello again.
		l.remoteHelloCount, l.linkShare = 0, linkShare{loss: l.loss}
		p.sendHello(l)
	}
	if count > l.remoteHelloCount {
		l.hasInvitation, l.isVolatile = isInvited, isVolatile
		wasRouter := l.hasHello && l.role == roleRouter
		l.remoteHelloCount, l.hasHello = count, true
		l.declaredRole, l.device, l.isRemoteSpare, l.isEstablished = remoteRole, device, isSpare, isEstablished
		l.updateRole()
		l.isFull, l.isMobile, l.hasRouter, l.isAskedToMove = isFull, isMobile, hasRouter, isAskedToMove
		p.mergeLoad(l, loadReport)
		p.mergeShare(l, shareReport)
		if l.state == linkReady {
			p.invalidateTable()
			if wasRouter != (l.role == roleRouter) || len(p.table.ListRouters()) == 0 {
				p.rebuildRouters()
			}
			if p.isShareSourceOf(l) {
				// The neighbor may have forgotten the share in a pause, or lost its routers.
				p.sendShareNotice(l)
			}
			if !wasRouter && l.role == roleRouter {
				p.introduceRouter(l)
			}
		}
	}
	if len(r.Bytes) > 0 {
		l.greeting = slices.Clone(r.Bytes[:min(len(r.Bytes), driver.MaxPacketBytes)])
	}
	p.completeLink(l)
	p.acceptInvitation(l)
}

// completeLink makes l ready once it has both the hello and a clock offset.
func (p *Peer) completeLink(l *link) {
	if l.state != linkOpen || !l.hasHello || !l.HasClock() {
		return
	}
	defer p.openRelayTargets(l, l.setup.relayTargets)
	l.state, l.setup, l.readyAt = linkReady, nil, p.env.Now
	p.roles.setupCount++
	l.MarkReady()
	p.links.setupCount--
	p.mergeEstimates(l, &wire.Reader{Bytes: l.greeting}, false)
	l.greeting = nil
	p.invalidateTable()
	if l.role == roleRouter {
		p.rebuildRouters()
		p.markJoined()
		p.introduceRouter(l)
		if l.isFromTracker {
			p.findSelf(l)
		}
		p.acceptInvitation(l)
	}
	p.greetNeighbor(l)
}

// closeLink ends l from this side.
func (p *Peer) closeLink(l *link) {
	if l.state == linkClosed {
		return
	}
	if l.state >= linkOpen {
		p.transport.SendRaw(&l.Link, []byte{byte(wire.MsgBye)}, nil)
	}
	if l.via == nil {
		p.env.Host.CloseLink(l.id)
	}
	p.removeLink(l)
}

// closeAllLinks ends every link from this side.
func (p *Peer) closeAllLinks() {
	for len(p.links.all) > 0 {
		p.closeLink(p.links.all[len(p.links.all)-1])
	}
}

// removeLink forgets l and the links that it relays, without telling the neighbor.
func (p *Peer) removeLink(l *link) {
	p.noteClosingLink(l)
	s := &p.links
	index := slices.Index(s.all, l)
	s.ids, s.peers, s.all = slices.Delete(s.ids, index, index+1), slices.Delete(s.peers, index, index+1), slices.Delete(s.all, index, index+1)
	wasReady := l.state == linkReady
	l.state = linkClosed
	if l.setup != nil {
		s.setupCount--
	}
	if l.via == nil {
		s.directCount--
	}
	if p.env.IsClosed {
		return
	}
	if len(s.all) > s.directCount {
		for _, other := range slices.Clone(s.all) {
			if other.via == l && other.state != linkClosed {
				p.removeLink(other)
			}
		}
	}
	if wasReady {
		p.removeChild(l)
		p.noteLostRouter(l)
		p.rebuildRouters()
		p.rerouteUnacknowledged(l)
	}
	p.transport.RemoveLink(&l.Link)
	p.invalidateTable()
}

func (p *Peer) handleHealthChange(l *link, isWorse bool) {
	if l.state != linkReady {
		return
	}
	if l.GetHealth() == transport.HealthUnresponsive {
		p.noteLostRouter(l)
	}
	if l.role == roleRouter || len(p.table.ListRouters()) == 0 {
		p.rebuildRouters()
	}
	p.table.hasChanged = true
	if isWorse {
		p.rerouteUnacknowledged(l)
	}
}

func (l *link) updateRole() {
	if l.role = l.declaredRole; l.IsSlow() {
		l.role = roleLeaf
	}
}

func (p *Peer) handleSpeedChange(l *link) {
	if l.IsSlow() && l.state == linkReady && l.GetHealth() == transport.HealthGood {
		p.noteLostRouter(l)
	}
	if l.updateRole(); l.state == linkReady {
		p.rebuildRouters()
	}
}

// expireLinks closes the links whose setup took too long.
func (p *Peer) expireLinks() {
	if p.links.setupCount == 0 {
		return
	}
	for _, l := range slices.Clone(p.links.all) {
		if l.state != linkClosed && l.setup != nil && p.env.Now >= l.setup.expiresAt {
			p.noteFailedDial(l)
			p.closeLink(l)
			p.relayFailedDial(l)
		}
	}
}
