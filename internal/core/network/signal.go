package network

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Each purpose leaves this many links free, so that the essential ones always fit.
const (
	ReserveEssential  = 0
	ReservePinned     = 3
	reserveSlot       = 6
	reserveTracker    = 3
	reserveFull       = 8
	reserveHysteresis = 5
	reserveSecondSlot = 20
	reserveFind       = 12
	reserveGrowth     = 24

	answerTimeout       = 4 * time.Second
	unreachableInterval = 60 * time.Second
	refusalInterval     = 5 * time.Second
	maxUnreachablePeers = 32
	// glareInterval is how long a new link counts as the result of a simultaneous dial.
	glareInterval = 2 * time.Second
)

// UnreachablePeer refused a link or could not be connected to.
type UnreachablePeer struct {
	peer       wire.PeerID
	until      wire.Time
	hasRefused bool
}

// FindUnreachable returns the entry of a peer that has lately failed a dial, or nil.
func (p *Protocol) FindUnreachable(peer wire.PeerID) *UnreachablePeer {
	for index := range p.Table.unreachable {
		if u := &p.Table.unreachable[index]; u.peer == peer && p.Now < u.until {
			return u
		}
	}
	return nil
}

func (p *Protocol) addUnreachable(entry UnreachablePeer) {
	d := &p.Table.discovery
	d.unreachable = slices.DeleteFunc(d.unreachable, func(u UnreachablePeer) bool { return p.Now >= u.until })
	d.unreachable = driver.AppendBounded(d.unreachable, entry, maxUnreachablePeers)
}

// MakeRoom reports whether a link fits. For an essential one it closes a link whose other side can do without it.
func (p *Protocol) MakeRoom(reserve int) bool {
	if reserve != ReserveEssential || p.HasLinkCapacity(reserve) {
		return p.HasLinkCapacity(reserve)
	}
	if l := p.selectDisplacedLink(); l != nil {
		p.CloseLink(l)
	}
	return p.HasLinkCapacity(reserve)
}

// MakeRoomForSpeed is MakeRoom for an essential link that only lowers latency. It closes none of a leaf that has just attached, which may have no other.
func (p *Protocol) MakeRoomForSpeed() bool {
	if l := p.selectDisplacedLink(); l != nil && l.DeclaredRole == RoleLeaf && p.Now-l.ReadyAt < driver.FreshnessBound {
		return p.HasLinkCapacity(ReserveEssential)
	}
	return p.MakeRoom(ReserveEssential)
}

// selectDisplacedLink returns the link that gives way to an essential one, or nil.
func (p *Protocol) selectDisplacedLink() *Link {
	index := slices.IndexFunc(p.Links.All, func(l *Link) bool {
		return l.State == LinkReady && l.Via == nil && l.DeclaredRole == RoleLeaf && !p.handler.IsDataLink(l)
	})
	if index < 0 {
		index = slices.IndexFunc(p.Links.All, func(l *Link) bool {
			return l.State == LinkReady && l.Via == nil && (l.Role == RoleLeaf || (l.IsSpare && p.isInLargeBucket(l.Peer)))
		})
	}
	if index < 0 {
		return nil
	}
	return p.Links.All[index]
}

// recordFailedDial remembers a peer that could not be linked to. If it is
// essential, its neighbors are asked again, so that one of them relays.
func (p *Protocol) recordFailedDial(l *Link) {
	if l.State == LinkConnecting && !l.isFromTracker && l.Setup.relayedLink == nil {
		p.Roles.setupCount++
		p.Roles.failedSetupCount++
	}
	if l.Setup == nil || l.Peer == 0 || !l.IsOfferer || l.Via != nil {
		return
	}
	if l.State >= LinkConnecting {
		p.Links.timedOutDialCount++
		p.addUnreachable(UnreachablePeer{peer: l.Peer, until: p.Now + unreachableInterval})
	}
	if l.State == LinkConnecting && l.Setup.firstHop != nil && p.Role == RoleLeaf && p.isLargeMesh() && p.Links.timedOutDialCount < maxTimedOutDialCount {
		p.Table.attachAt = min(p.Table.attachAt, p.Now)
	}
	if value, _ := p.rateNeed(l.Peer); (value == needEssential && !l.isFromTracker) || len(l.Setup.relayTargets) > 0 {
		p.askNearRouters()
	}
}

// ConsiderPeer links to a router if the table needs it.
func (p *Protocol) ConsiderPeer(candidate LinkCandidate) {
	peer := candidate.getPeer()
	if p.Links.GetByPeer(peer) != nil {
		return
	}
	value, _ := p.rateNeed(peer)
	reserve := reserveSlot
	if value == needEssential {
		reserve = ReserveEssential
	}
	// In a large bucket any other router would do, so this one need not make room.
	remoteReserve := reserve
	if p.isInLargeBucket(peer) {
		remoteReserve = reserveSlot
	}
	switch unreachable := p.FindUnreachable(peer); {
	case unreachable != nil && unreachable.hasRefused:
	case candidate.needsLink || p.hasExhaustedDials(peer):
		p.linkThroughRelay(candidate)
	case value == needNone:
	case unreachable == nil && p.MakeRoom(reserve):
		p.dialAlongPath(peer, candidate.Path, remoteReserve).Setup.candidate = &candidate
	case value == needEssential && !p.isInLargeBucket(peer):
		p.linkThroughRelay(candidate)
	}
}

// Purpose is what a dial is for.
type Purpose uint8

const (
	// PurposeRouter asks a router for a link in its table or to it as a holder.
	PurposeRouter Purpose = iota
	// PurposeSlot asks for a link to a parent, which need not be a router.
	PurposeSlot
	// PurposeAttachment asks any router to take a leaf.
	PurposeAttachment
	// PurposeDirect asks the other end of a relayed link for a connection that replaces the relay.
	PurposeDirect
)

// OfferTerms precedes the description in an offer.
type OfferTerms struct {
	id      uint64
	Purpose Purpose
	// Reserve is the link capacity that the other side must have left.
	Reserve int
	// prefixBits is the size of an open dial's region.
	prefixBits int
	// isUrgent marks the attachment of a leaf that has no router.
	isUrgent bool
	// canWait marks that of a leaf in a crowd that has a route already. A busy router declines it.
	canWait bool
	// newcomer made the offer, if its origin only passed it on from the tracker.
	newcomer wire.PeerID
}

func (t OfferTerms) encode() []byte {
	w := NewWriter()
	w.PutUvarint(t.id)
	w.PutUvarint(uint64(t.newcomer))
	w.PutRaw([]byte{byte(t.Purpose), byte(t.Reserve), byte(t.prefixBits)})
	w.PutFlags(t.isUrgent, t.canWait)
	return w.Bytes
}

func decodeOfferTerms(r *wire.Reader) (t OfferTerms) {
	t.id, t.newcomer = r.GetUvarint(), wire.PeerID(r.GetUvarint())
	t.Purpose, t.Reserve, t.prefixBits = Purpose(r.GetByte()), int(r.GetByte()), int(r.GetByte())
	r.GetFlags(&t.isUrgent, &t.canWait)
	return t
}

func (t OfferTerms) getOfferer(offer *Routed) wire.PeerID {
	return cmp.Or(t.newcomer, offer.Origin.Peer)
}

// Dial starts a link whose offer travels in signal. peer is zero for an open dial.
func (p *Protocol) Dial(peer wire.PeerID, signal *Routed, terms OfferTerms) *Link {
	l := p.AddLink(peer, nil)
	l.IsOfferer, l.IsForSlot = true, terms.Purpose == PurposeSlot
	l.Setup.signal = signal
	terms.id = uint64(l.ID)
	if signal.Payload = terms.encode(); terms.Purpose == PurposeAttachment {
		p.considerTURN(l)
	}
	p.Host.CreateOffer(l.ID)
	return l
}

// dialAlongPath dials peer, which is at the end of path.
func (p *Protocol) dialAlongPath(peer wire.PeerID, path []wire.PeerID, reserve int) *Link {
	offer := p.NewRouted(wire.MsgOffer, 0, nil)
	offer.Mode, offer.Path = RouteAlongPath, path
	return p.Dial(peer, offer, OfferTerms{Reserve: reserve})
}

// HandleDescription sends the local offer or answer of a link.
func (p *Protocol) HandleDescription(id driver.LinkID, description []byte) {
	if l := p.Links.GetByID(id); l != nil && l.State == LinkDescribing {
		p.sendDescription(l, description)
	}
}

func (p *Protocol) sendDescription(l *Link, description []byte) {
	if len(description) == 0 || len(description) > driver.MaxDescriptionBytes {
		p.CloseLink(l)
		return
	}
	l.State, l.Setup.expiresAt = LinkConnecting, p.Now+p.getConnectTimeout()+time.Second
	if l.IsOfferer {
		l.State, l.Setup.expiresAt = LinkAwaitingAnswer, p.Now+max(answerTimeout, 2*p.getFindTimeout())
	}
	if !l.IsOfferer && p.isLargeMesh() {
		l.Setup.overdueAt = p.Now + p.getFindTimeout()*5/4
	}
	if l.Setup.signal == nil {
		p.sendTrackerDescription(l, description)
		return
	}
	signal := l.Setup.signal
	l.Setup.signal = nil
	signal.Payload = append(signal.Payload, description...)
	if l.Setup.firstHop != nil {
		p.SendRoutedOver(l.Setup.firstHop, signal)
	} else {
		p.ForwardRouted(signal)
	}
}

// resolveGlare reports whether a link offered by peer replaces the existing one,
// and closes that one if so. Of two simultaneous offers, the lower id's survives.
func (p *Protocol) resolveGlare(peer wire.PeerID) bool {
	existing := p.Links.GetByPeer(peer)
	if existing == nil {
		return true
	}
	isSimultaneous := existing.State < LinkReady || (existing.Via == nil && p.Now-existing.GetHeardTime() < glareInterval)
	// A peer that offers again has not had the answer in time.
	isAbandoned := existing.State == LinkConnecting && existing.Setup.overdueAt != 0 && p.Now >= existing.Setup.overdueAt
	if isSimultaneous && !isAbandoned && (!existing.IsOfferer || existing.State == LinkReady || p.ID < peer) {
		return false
	}
	p.CloseLink(existing)
	return true
}

// newAnswer returns the reply to an offer. Without a description it is a refusal.
func (p *Protocol) newAnswer(offer *Routed, terms OfferTerms) *Routed {
	w := NewWriter()
	w.PutUvarint(terms.id)
	w.PutUvarint(uint64(terms.newcomer))
	return p.NewReply(offer, wire.MsgAnswer, w.Bytes)
}

// HandleOffer answers or refuses an offer that was routed through the mesh.
func (p *Protocol) HandleOffer(m *Routed, r *wire.Reader) {
	terms := decodeOfferTerms(r)
	peer, reserve := terms.getOfferer(m), terms.Reserve
	if r.HasFailed || len(r.Bytes) == 0 || len(r.Bytes) > driver.MaxDescriptionBytes || peer == p.ID {
		return
	}
	if terms.Purpose == PurposeDirect {
		p.handleDirectOffer(m, terms, r.Bytes)
		return
	}
	if !p.resolveGlare(peer) {
		return
	}
	answer := p.newAnswer(m, terms)
	if value, _ := p.rateNeed(peer); value == needEssential && terms.Purpose == PurposeRouter {
		reserve = ReserveEssential
	} else if reserve == reserveSlot && p.IsMeshGrowing() && (terms.Purpose != PurposeRouter || !p.isLargeMesh()) {
		reserve = reserveFind
	}
	if (p.Role == RoleLeaf && (terms.Purpose != PurposeSlot || !p.handler.MayServeChildren())) || !p.MakeRoom(reserve) {
		p.ForwardRouted(answer)
		return
	}
	l := p.AddLink(peer, nil)
	l.Setup.signal, l.Setup.isAttachment, l.isFromTracker = answer, terms.Purpose == PurposeAttachment, terms.newcomer != 0
	if l.IsForSlot = terms.Purpose == PurposeSlot; l.IsForSlot {
		l.UsedUntil = p.Now + idleLinkTimeout
	}
	p.Host.AcceptOffer(l.ID, r.Bytes)
}

// HandleAnswer completes a dial.
func (p *Protocol) HandleAnswer(m *Routed, r *wire.Reader) {
	id, newcomer, peer := r.GetUvarint(), wire.PeerID(r.GetUvarint()), m.Origin.Peer
	if r.HasFailed || peer == p.ID || len(r.Bytes) > driver.MaxDescriptionBytes {
		return
	}
	switch l := p.Links.GetByID(driver.LinkID(id)); {
	case newcomer != 0:
		p.returnTrackerAnswer(newcomer, id, peer, r.Bytes)
	case l == nil || l.State != LinkAwaitingAnswer || l.isFromTracker:
	case l.Setup.relayedLink != nil:
		p.handleDirectAnswer(l, peer, r.Bytes)
	case l.Peer == 0 && len(r.Bytes) == 0:
		p.CloseLink(l)
	case l.Peer == peer || (l.Peer == 0 && p.assignPeer(l, peer)):
		p.acceptAnswer(l, r.Bytes)
	}
}

// assignPeer names the peer that answered l's offer. It closes l and returns
// false if another link to that peer takes precedence.
func (p *Protocol) assignPeer(l *Link, peer wire.PeerID) bool {
	if existing := p.Links.GetByPeer(peer); existing != nil {
		// A peer that answers has given up its end of a silent link.
		if !existing.IsSilent() && (existing.State == LinkReady || (existing.IsOfferer && existing.State >= LinkConnecting) || (!existing.IsOfferer && peer < p.ID)) {
			p.CloseLink(l)
			return false
		}
		p.CloseLink(existing)
	}
	p.Links.setPeer(l, peer)
	return true
}

func (p *Protocol) acceptAnswer(l *Link, description []byte) {
	if len(description) == 0 {
		p.addUnreachable(UnreachablePeer{peer: l.Peer, until: p.Now + refusalInterval, hasRefused: true})
		s := p.getSearch(p.getSlot(l.Peer) &^ driver.CompareBools(p.hasLowLinkTarget(), false))
		s.retryAt = min(s.retryAt, p.Now+transport.InitialRoundTrip*time.Duration(s.attemptCount/2))
		p.CloseLink(l)
		return
	}
	l.State, l.Setup.answeredAt, l.Setup.expiresAt = LinkConnecting, p.Now, p.getDialDeadline(l)
	p.Host.AcceptAnswer(l.ID, description)
}
