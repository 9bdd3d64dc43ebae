package network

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
	idleLinkTimeout = 8 * time.Second
)

const (
	// signalTimeout bounds candidate gathering and the exchange of descriptions.
	signalTimeout = 10 * time.Second
	// connectTimeout is the least time allowed from the answer to the hello, which is connectRoundTripCount round trips with a retry.
	connectTimeout        = 5 * time.Second
	connectRoundTripCount = 6
	maxSupportedRoundTrip = 2 * time.Second
	maxRelayedLinks       = 12
	// EstablishedAge is the time as a router after which all near peers should know a peer.
	EstablishedAge = 8 * time.Second
)

type linkState uint8

// The states of a link, in the order of its setup.
const (
	LinkClosed linkState = iota
	LinkDescribing
	LinkAwaitingAnswer
	LinkConnecting
	// LinkOpen carries packets, but lacks the neighbor's hello or clock offset.
	LinkOpen
	LinkReady
)

// Link is one connection to a neighbor, direct or relayed.
type Link struct {
	ID    driver.LinkID
	State linkState
	// Role is DeclaredRole, or RoleLeaf while the link is slow, so that nothing is routed through or stored on it.
	Role, DeclaredRole role
	// hasHello and Link.HasClock are the two conditions of LinkReady.
	hasHello bool
	// hasFirstHello means that the hello with count 1 has arrived, which a later one may have overtaken.
	hasFirstHello bool
	Peer          wire.PeerID // Zero until a tracker offer or an open dial is answered.
	Via           *Link       // The common neighbor of a relayed link.
	transport.Link
	linkShare
	crowdLink
	helloCount, remoteHelloCount uint32
	helloEstimates               []byte // The estimates in the hello, until the clock offset is known.

	// Features has the additions that both sides support.
	Features      Features
	Device        uint32
	isEstablished bool
	isFull        bool
	IsMobile      bool
	IsOfferer     bool
	isFromTracker bool
	// IsVolatile is the neighbor's Peer.isVolatile.
	IsVolatile bool
	// IsSpare and isRemoteSpare say that a side does not need the link. It is closed when both hold.
	IsSpare, isRemoteSpare bool
	SpareSince             wire.Time
	// IsEvicting asks a leaf to move to another router, and isAskedToMove is that request at the leaf.
	IsEvicting, isAskedToMove bool
	// HasRouter means that the neighbor has a link to a router.
	HasRouter bool
	loadReport
	// invitedUntil is the end of this router's invitation to the leaf to become one.
	invitedUntil wire.Time
	// hasInvitation is that invitation at the leaf.
	hasInvitation bool
	ReadyAt       wire.Time
	// PinnedUntil keeps a shortlist member's link to a holder.
	PinnedUntil wire.Time
	// UsedUntil keeps a link between a placed child and its parent.
	UsedUntil wire.Time
	// SubscriptionCount is the number of placed subscriptions in both directions.
	SubscriptionCount int
	// directDialAt is the earliest time of the next dial that could make a relayed link direct.
	directDialAt wire.Time
	// IsForSlot marks a link that was dialed for a tree.
	IsForSlot bool
	// DistrustedUntil is set when the neighbor sent an invalid record.
	DistrustedUntil wire.Time
	// HasForged is false if that was an oracle's record, which the neighbor's signer sets may accept.
	HasForged bool
	// FeedsNamedAt is when this newcomer's hello named its feeds to the router, or zero.
	FeedsNamedAt wire.Time
	// FirstValues are the updates with which this router has answered a newcomer's hello.
	FirstValues []FirstValue
	Setup       *linkSetup // Nil once the link is ready.
}

// FirstValue identifies a feed's update by the times of its version and of its last confirmation.
type FirstValue struct {
	Feed                  wire.FeedID
	AcceptedAt, CheckedAt wire.Time
}

// linkSetup is the state of a link that is not ready yet.
type linkSetup struct {
	expiresAt wire.Time
	// answeredAt is when the answer to this peer's offer arrived, or zero.
	answeredAt wire.Time
	// overdueAt is when an answered offer has probably failed to connect, and gives way to new links, or zero.
	overdueAt wire.Time
	offerID   uint64
	// isAttachment marks a leaf's offer that this router has accepted.
	isAttachment bool
	// offerMayUseTURN is signalHeader.mayUseTURN of that offer.
	offerMayUseTURN bool
	// namesFeeds marks a tracker offer that a router has answered whose mesh the newcomer will use at once.
	namesFeeds bool
	// signal is the routed message that will carry the local description.
	signal *Routed
	// firstHop is the neighbor through which an open dial leaves.
	firstHop *Link
	// candidate is set for a dial that ConsiderPeer made.
	candidate *LinkCandidate
	// relayTargets are the peers to link to through this link, once it is ready.
	relayTargets []wire.PeerID
	// relayedLink takes over this link's connection when it opens. Until then this link has no peer.
	relayedLink *Link
}

// linkSet holds all links in creation order, with the keys in parallel slices
// so that a lookup reads a few cache lines.
type linkSet struct {
	IDs        []driver.LinkID
	Peers      []wire.PeerID
	All        []*Link
	lastID     driver.LinkID
	setupCount int
	// DirectCount counts the links that are connections of the driver.
	DirectCount int
	dialTimes
}

// GetByID returns the link with id, or nil.
func (s *linkSet) GetByID(id driver.LinkID) *Link {
	if index := slices.Index(s.IDs, id); index >= 0 {
		return s.All[index]
	}
	return nil
}

// GetByPeer returns the link to peer in any state. There is at most one.
func (s *linkSet) GetByPeer(peer wire.PeerID) *Link {
	if index := slices.Index(s.Peers, peer); index >= 0 && peer != 0 {
		return s.All[index]
	}
	return nil
}

// GetUsable returns the link to peer if it is ready and responsive.
func (s *linkSet) GetUsable(peer wire.PeerID) *Link {
	if l := s.GetByPeer(peer); l != nil && l.IsUsable() {
		return l
	}
	return nil
}

func (s *linkSet) setPeer(l *Link, peer wire.PeerID) {
	l.Peer = peer
	s.Peers[slices.Index(s.All, l)] = peer
}

// IsUsable reports whether l is ready and responsive.
func (l *Link) IsUsable() bool {
	return l.State == LinkReady && l.GetHealth() < transport.HealthUnresponsive && !l.IsUnverified()
}

// IsAvoided reports whether l is failing or slow, or its neighbor is distrusted.
func (l *Link) IsAvoided(now wire.Time) bool {
	return l.GetHealth() != transport.HealthGood || l.IsSlow() || now < l.DistrustedUntil
}

// AddLink creates a link to peer that has no connection yet. via is its relay, or nil.
func (p *Protocol) AddLink(peer wire.PeerID, via *Link) *Link {
	s := &p.Links
	if via == nil && s.DirectCount >= p.Options.Config.MaxLinkCount {
		p.closeLongestSilentLink()
	}
	s.lastID++
	l := &Link{ID: s.lastID, State: LinkDescribing, Peer: peer, Via: via, Setup: &linkSetup{expiresAt: p.Now + max(signalTimeout, 2*p.getConnectTimeout())}}
	var envelopeBytes uint8
	if via != nil {
		envelopeBytes = relayHeaderBytes
	}
	l.Owner = l
	p.Transport.AddLink(&l.Link, uint16(p.Random.Uint64()), envelopeBytes)
	s.IDs, s.Peers, s.All = append(s.IDs, l.ID), append(s.Peers, peer), append(s.All, l)
	s.setupCount++
	if via == nil {
		s.DirectCount++
		p.uplinkMeter.sentBytes += driverHandshakeBytes
	}
	return l
}

// HasLinkCapacity reports whether a new link would leave reserve links free. Silent links give way to new ones.
func (p *Protocol) HasLinkCapacity(reserve int) bool {
	limit := p.Options.Config.MaxLinkCount
	excessCount := p.Links.DirectCount - limit + min(reserve, reserve*limit/64)
	for index := 0; excessCount >= 0 && index < len(p.Links.All); index++ {
		if p.Links.All[index].isReplaceable(p.Now) {
			excessCount--
		}
	}
	return excessCount < 0
}

func (l *Link) isReplaceable(now wire.Time) bool {
	return l.Via == nil && (l.IsOverdue(now) || (l.State == LinkConnecting && l.Setup.overdueAt != 0 && now >= l.Setup.overdueAt))
}

func (p *Protocol) closeLongestSilentLink() {
	var longest *Link
	for _, l := range p.Links.All {
		if l.isReplaceable(p.Now) && (longest == nil || l.GetWaitStart() < longest.GetWaitStart()) {
			longest = l
		}
	}
	if longest != nil {
		p.CloseLink(longest)
	}
}

// getConnectTimeout returns the time allowed from the answer to the hello. A peer that has measured no link assumes slow ones.
func (p *Protocol) getConnectTimeout() time.Duration {
	return max(connectTimeout, connectRoundTripCount*cmp.Or(p.Transport.GetTypicalRoundTrip(), maxSupportedRoundTrip))
}

// openRelayedLink starts a link to peer through a common neighbor, or returns nil at the limit.
func (p *Protocol) openRelayedLink(peer wire.PeerID, via *Link) *Link {
	if len(p.Links.All)-p.Links.DirectCount >= maxRelayedLinks || via.Via != nil || peer == 0 || peer == p.ID {
		return nil
	}
	l := p.AddLink(peer, via)
	p.openLink(l)
	return l
}

// HandleLinkOpen opens a link whose connection the driver has established.
func (p *Protocol) HandleLinkOpen(id driver.LinkID) {
	if l := p.Links.GetByID(id); l != nil && l.State == LinkConnecting {
		p.openLink(l)
	}
}

// HandleLinkClosed removes a link whose connection has ended.
func (p *Protocol) HandleLinkClosed(id driver.LinkID) {
	if l := p.Links.GetByID(id); l != nil {
		p.recordFailedDial(l)
		l.hasFailed = true
		p.recordSilentLink(l)
		p.RemoveLink(l)
		p.relayFailedDial(l)
	}
}

func (p *Protocol) openLink(l *Link) {
	if l.Setup.answeredAt != 0 {
		p.Links.recordHandshake(p.Now - l.Setup.answeredAt)
	}
	if l.Setup.relayedLink != nil {
		p.adoptConnection(l)
		return
	}
	l.State = LinkOpen
	p.Transport.OpenLink(&l.Link)
	l.Setup.expiresAt = p.Now + p.getConnectTimeout()
	// A leaf's link is spare until maintainAttachments chooses it.
	l.IsSpare, l.SpareSince = p.Role == RoleLeaf && len(p.Table.ListRouters()) >= overlay.AttachmentCount, p.Now
	p.sendFirstHellos(l)
}

// completeLink makes l ready once it has both the hello and a clock offset.
func (p *Protocol) completeLink(l *Link) {
	if l.State != LinkOpen || !l.hasHello || !l.HasClock() {
		return
	}
	defer p.openRelayTargets(l, l.Setup.relayTargets)
	l.State, l.Setup, l.ReadyAt = LinkReady, nil, p.Now
	p.Roles.setupCount++
	l.MarkReady()
	p.Links.setupCount--
	p.mergeEstimates(l, &wire.Reader{Bytes: l.helloEstimates}, false)
	l.helloEstimates = nil
	p.InvalidateTable()
	if l.Role == RoleRouter {
		p.RebuildRouters()
		p.markJoined()
		p.introduceRouter(l)
		if l.isFromTracker {
			p.findSelf(l)
		}
		p.acceptInvitation(l)
	} else if l.isCrowdLink {
		p.RebuildRouters()
	}
	p.handler.HandleNewNeighbor(l)
}

// CloseLink ends l from this side.
func (p *Protocol) CloseLink(l *Link) {
	if l.State == LinkClosed {
		return
	}
	if l.State >= LinkOpen {
		p.Transport.SendRaw(&l.Link, []byte{byte(wire.MsgBye)}, p.encodeLastClaims(l))
	}
	if l.Via == nil {
		p.Host.CloseLink(l.ID)
	}
	p.RemoveLink(l)
}

// CloseAllLinks ends every link from this side.
func (p *Protocol) CloseAllLinks() {
	for len(p.Links.All) > 0 {
		p.CloseLink(p.Links.All[len(p.Links.All)-1])
	}
}

// RemoveLink forgets l and the links that it relays, without telling the neighbor.
func (p *Protocol) RemoveLink(l *Link) {
	p.recordClosingLink(l)
	s := &p.Links
	index := slices.Index(s.All, l)
	s.IDs, s.Peers, s.All = slices.Delete(s.IDs, index, index+1), slices.Delete(s.Peers, index, index+1), slices.Delete(s.All, index, index+1)
	wasReady := l.State == LinkReady
	l.State = LinkClosed
	if l.Setup != nil {
		s.setupCount--
	}
	if l.Via == nil {
		s.DirectCount--
	}
	if p.IsClosed {
		return
	}
	if len(s.All) > s.DirectCount {
		for _, other := range slices.Clone(s.All) {
			if other.Via == l && other.State != LinkClosed {
				p.RemoveLink(other)
			}
		}
	}
	if wasReady {
		p.handler.RemoveChild(l)
		p.recordLostRouter(l)
		p.RebuildRouters()
		p.rerouteUnacknowledged(l)
	}
	p.Transport.RemoveLink(&l.Link)
	p.InvalidateTable()
}

func (p *Protocol) handleHealthChange(l *Link, isWorse bool) {
	if l.State != LinkReady {
		return
	}
	if l.GetHealth() == transport.HealthUnresponsive {
		p.recordLostRouter(l)
	}
	if l.Role == RoleRouter || len(p.Table.ListRouters()) == 0 {
		p.RebuildRouters()
	}
	p.Table.hasChanged = true
	if isWorse {
		p.rerouteUnacknowledged(l)
	}
}

func (l *Link) updateRole() {
	if l.Role = l.DeclaredRole; l.IsSlow() {
		l.Role = RoleLeaf
	}
}

func (p *Protocol) handleSpeedChange(l *Link) {
	if l.IsSlow() && l.State == LinkReady && l.GetHealth() == transport.HealthGood {
		p.recordLostRouter(l)
	}
	if l.updateRole(); l.State == LinkReady {
		p.RebuildRouters()
	}
}

// expireLinks closes the links whose setup took too long.
func (p *Protocol) expireLinks() {
	if p.Links.setupCount == 0 {
		return
	}
	for _, l := range slices.Clone(p.Links.All) {
		if l.State != LinkClosed && l.Setup != nil && p.Now >= l.Setup.expiresAt {
			p.recordFailedDial(l)
			p.CloseLink(l)
			p.relayFailedDial(l)
		} else if l.State == LinkConnecting && l.IsOfferer && p.isLargeMesh() {
			p.Table.MaintainAt = min(p.Table.MaintainAt, l.Setup.expiresAt)
		}
	}
}

// IsParentLink reports whether this peer dialed l for a tree and does not need it for the overlay.
func (l *Link) IsParentLink() bool {
	return l.IsForSlot && l.IsOfferer && l.DeclaredRole == RoleLeaf && (l.isRemoteSpare || l.State < LinkReady)
}

// IsKeptForOverlay reports whether l is an attachment or in the routing table.
func (l *Link) IsKeptForOverlay() bool { return l.DeclaredRole != RoleLeaf && !l.IsSpare }

// RecordSubscription counts one placed subscription on l, which keeps it open.
func (l *Link) RecordSubscription(now wire.Time) {
	l.UsedUntil, l.SubscriptionCount = now+idleLinkTimeout, l.SubscriptionCount+1
}

// Pin keeps l open until the time until, at least.
func (l *Link) Pin(until wire.Time) { l.PinnedUntil = max(l.PinnedUntil, until) }

// Distrust makes routes avoid l until the time until, after its neighbor has sent an invalid record.
// isForgery is false for an oracle's record, which that neighbor's signer sets may accept.
func (l *Link) Distrust(now, until wire.Time, isForgery bool) {
	l.HasForged, l.DistrustedUntil = isForgery || (l.HasForged && now < l.DistrustedUntil), until
}

// ClearSubscriptions starts a new count of RecordSubscription.
func (l *Link) ClearSubscriptions() { l.SubscriptionCount = 0 }
