package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Each purpose leaves this many links free, so that the essential ones always fit.
const (
	reserveEssential  = 0
	reservePinned     = 3
	reserveSlot       = 6
	reserveTracker    = 3
	reserveFull       = 8
	reserveHysteresis = 5
	reserveSecondSlot = 20
	reserveFind       = 12

	answerTimeout       = 4 * time.Second
	unreachableInterval = 60 * time.Second
	refusalInterval     = 5 * time.Second
	maxUnreachablePeers = 32
	// glareInterval is how long a new link counts as the result of a simultaneous dial.
	glareInterval = 2 * time.Second
)

// unreachablePeer refused a link or could not be connected to.
type unreachablePeer struct {
	peer       PeerID
	until      Time
	hasRefused bool
}

// findUnreachable returns the entry of a peer that has lately failed a dial, or nil.
func (p *Peer) findUnreachable(peer PeerID) *unreachablePeer {
	for index := range p.table.unreachable {
		if u := &p.table.unreachable[index]; u.peer == peer && p.env.Now < u.until {
			return u
		}
	}
	return nil
}

func (p *Peer) addUnreachable(entry unreachablePeer) {
	d := &p.table.discovery
	d.unreachable = slices.DeleteFunc(d.unreachable, func(u unreachablePeer) bool { return p.env.Now >= u.until })
	d.unreachable = driver.AppendBounded(d.unreachable, entry, maxUnreachablePeers)
}

// makeRoom reports whether a link fits. For an essential one it closes a link whose other side can do without it.
func (p *Peer) makeRoom(reserve int) bool {
	if reserve != reserveEssential || p.hasLinkCapacity(reserve) {
		return p.hasLinkCapacity(reserve)
	}
	index := slices.IndexFunc(p.links.all, func(l *link) bool {
		return l.state == linkReady && l.via == nil && l.declaredRole == roleLeaf && !p.isDataLink(l)
	})
	if index < 0 {
		index = slices.IndexFunc(p.links.all, func(l *link) bool {
			return l.state == linkReady && l.via == nil && (l.role == roleLeaf || (l.isSpare && p.isInLargeBucket(l.peer)))
		})
	}
	if index >= 0 {
		p.closeLink(p.links.all[index])
	}
	return p.hasLinkCapacity(reserve)
}

// noteFailedDial remembers a peer that could not be linked to. If it is
// essential, its neighbors are asked again, so that one of them relays.
func (p *Peer) noteFailedDial(l *link) {
	if l.state == linkConnecting && !l.isFromTracker && l.setup.relayedLink == nil {
		p.roles.setupCount++
		p.roles.failedSetupCount++
	}
	if l.setup == nil || l.peer == 0 || !l.isOfferer || l.via != nil {
		return
	}
	if l.state >= linkConnecting {
		p.addUnreachable(unreachablePeer{peer: l.peer, until: p.env.Now + unreachableInterval})
	}
	if value, _ := p.rateNeed(l.peer); (value == needEssential && !l.isFromTracker) || len(l.setup.relayTargets) > 0 {
		p.askNearRouters()
	}
}

// considerPeer links to a router if the table needs it.
func (p *Peer) considerPeer(candidate linkCandidate) {
	peer := candidate.getPeer()
	if p.links.getByPeer(peer) != nil {
		return
	}
	value, _ := p.rateNeed(peer)
	reserve := reserveSlot
	if value == needEssential {
		reserve = reserveEssential
	}
	// In a large bucket any other router would do, so this one need not make room.
	remoteReserve := reserve
	if p.isInLargeBucket(peer) {
		remoteReserve = reserveSlot
	}
	switch unreachable := p.findUnreachable(peer); {
	case unreachable != nil && unreachable.hasRefused:
	case candidate.needsLink || p.hasExhaustedDials(peer):
		p.linkThroughRelay(candidate)
	case value == needNone:
	case unreachable == nil && p.makeRoom(reserve):
		p.dialAlongPath(peer, candidate.path, remoteReserve).setup.candidate = &candidate
	case value == needEssential && !p.isInLargeBucket(peer):
		p.linkThroughRelay(candidate)
	}
}

// purpose is what a dial is for.
type purpose uint8

const (
	// purposeRouter asks a router for a link in its table or to it as a holder.
	purposeRouter purpose = iota
	// purposeSlot asks for a link to a parent, which need not be a router.
	purposeSlot
	// purposeAttachment asks any router to take a leaf.
	purposeAttachment
	// purposeDirect asks the other end of a relayed link for a connection that replaces the relay.
	purposeDirect
)

// offerTerms precedes the description in an offer.
type offerTerms struct {
	id      uint64
	purpose purpose
	// reserve is the link capacity that the other side must have left.
	reserve int
	// prefixBits is the size of an open dial's region.
	prefixBits int
	// isUrgent marks the attachment of a leaf that has no router.
	isUrgent bool
	// waitingCount is Peer.countWaitingTabs of the origin.
	waitingCount int
	// newcomer made the offer, if its origin only passed it on from the tracker.
	newcomer PeerID
}

func (t offerTerms) encode() []byte {
	w := newWriter()
	w.PutUvarint(t.id)
	w.PutUvarint(uint64(t.newcomer))
	w.PutRaw([]byte{byte(t.purpose), byte(t.reserve), byte(t.prefixBits)})
	w.PutUvarint(uint64(t.waitingCount))
	w.PutFlags(t.isUrgent)
	return w.Bytes
}

func decodeOfferTerms(r *wire.Reader) (t offerTerms) {
	t.id, t.newcomer = r.GetUvarint(), PeerID(r.GetUvarint())
	t.purpose, t.reserve, t.prefixBits = purpose(r.GetByte()), int(r.GetByte()), int(r.GetByte())
	t.waitingCount = int(min(r.GetUvarint(), math.MaxInt32))
	r.GetFlags(&t.isUrgent)
	return t
}

func (t offerTerms) getOfferer(offer *routed) PeerID { return cmp.Or(t.newcomer, offer.origin.Peer) }

// dial starts a link whose offer travels in signal. peer is zero for an open dial.
func (p *Peer) dial(peer PeerID, signal *routed, terms offerTerms) *link {
	l := p.addLink(peer, nil)
	l.isOfferer, l.isForSlot = true, terms.purpose == purposeSlot
	l.setup.signal = signal
	terms.id = uint64(l.id)
	signal.payload = terms.encode()
	p.env.Host.CreateOffer(l.id)
	return l
}

// dialAlongPath dials peer, which is at the end of path.
func (p *Peer) dialAlongPath(peer PeerID, path []PeerID, reserve int) *link {
	offer := p.newRouted(wire.MsgOffer, 0, nil)
	offer.mode, offer.path = routeAlongPath, path
	return p.dial(peer, offer, offerTerms{reserve: reserve})
}

// handleDescription sends the local offer or answer of a link.
func (p *Peer) handleDescription(id driver.LinkID, description []byte) {
	if l := p.links.getByID(id); l != nil && l.state == linkDescribing {
		p.sendDescription(l, description)
	}
}

func (p *Peer) sendDescription(l *link, description []byte) {
	if len(description) == 0 || len(description) > driver.MaxDescriptionBytes {
		p.closeLink(l)
		return
	}
	l.state, l.setup.expiresAt = linkConnecting, p.env.Now+p.getConnectTimeout()+time.Second
	if l.isOfferer {
		l.state, l.setup.expiresAt = linkAwaitingAnswer, p.env.Now+max(answerTimeout, 2*p.getFindTimeout())
	}
	if l.setup.signal == nil {
		p.sendTrackerDescription(l, description)
		return
	}
	signal := l.setup.signal
	l.setup.signal = nil
	signal.payload = append(signal.payload, description...)
	if l.setup.firstHop != nil {
		p.sendRoutedOver(l.setup.firstHop, signal)
	} else {
		p.forwardRouted(signal)
	}
}

// resolveGlare reports whether a link offered by peer replaces the existing one,
// and closes that one if so. Of two simultaneous offers, the lower id's survives.
func (p *Peer) resolveGlare(peer PeerID) bool {
	existing := p.links.getByPeer(peer)
	if existing == nil {
		return true
	}
	isSimultaneous := existing.state < linkReady || (existing.via == nil && p.env.Now-existing.GetHeardTime() < glareInterval)
	if isSimultaneous && (!existing.isOfferer || existing.state == linkReady || p.env.ID < peer) {
		return false
	}
	p.closeLink(existing)
	return true
}

// newAnswer returns the reply to an offer. Without a description it is a refusal.
func (p *Peer) newAnswer(offer *routed, terms offerTerms) *routed {
	w := newWriter()
	w.PutUvarint(terms.id)
	w.PutUvarint(uint64(terms.newcomer))
	return p.newReply(offer, wire.MsgAnswer, w.Bytes)
}

// handleOffer answers or refuses an offer that was routed through the mesh.
func (p *Peer) handleOffer(m *routed, r *wire.Reader) {
	terms := decodeOfferTerms(r)
	peer, reserve := terms.getOfferer(m), terms.reserve
	if r.HasFailed || len(r.Bytes) == 0 || len(r.Bytes) > driver.MaxDescriptionBytes || peer == p.env.ID {
		return
	}
	if terms.purpose == purposeDirect {
		p.handleDirectOffer(m, terms, r.Bytes)
		return
	}
	if !p.resolveGlare(peer) {
		return
	}
	answer := p.newAnswer(m, terms)
	if value, _ := p.rateNeed(peer); value == needEssential && terms.purpose == purposeRouter {
		reserve = reserveEssential
	} else if reserve == reserveSlot && p.isMeshGrowing() {
		reserve = reserveFind
	}
	if (p.role == roleLeaf && (terms.purpose != purposeSlot || !p.mayServeChildren())) || !p.makeRoom(reserve) {
		p.forwardRouted(answer)
		return
	}
	l := p.addLink(peer, nil)
	l.setup.signal, l.setup.isAttachment, l.isFromTracker = answer, terms.purpose == purposeAttachment, terms.newcomer != 0
	if l.isForSlot = terms.purpose == purposeSlot; l.isForSlot {
		l.usedUntil = p.env.Now + idleLinkTimeout
	}
	p.env.Host.AcceptOffer(l.id, r.Bytes)
}

// handleAnswer completes a dial.
func (p *Peer) handleAnswer(m *routed, r *wire.Reader) {
	id, newcomer, peer := r.GetUvarint(), PeerID(r.GetUvarint()), m.origin.Peer
	if r.HasFailed || peer == p.env.ID || len(r.Bytes) > driver.MaxDescriptionBytes {
		return
	}
	switch l := p.links.getByID(driver.LinkID(id)); {
	case newcomer != 0:
		p.returnTrackerAnswer(newcomer, id, peer, r.Bytes)
	case l == nil || l.state != linkAwaitingAnswer || l.isFromTracker:
	case l.setup.relayedLink != nil:
		p.handleDirectAnswer(l, peer, r.Bytes)
	case l.peer == 0 && len(r.Bytes) == 0:
		p.closeLink(l)
	case l.peer == peer || (l.peer == 0 && p.assignPeer(l, peer)):
		p.acceptAnswer(l, r.Bytes)
	}
}

// assignPeer names the peer that answered l's offer. It closes l and returns
// false if another link to that peer takes precedence.
func (p *Peer) assignPeer(l *link, peer PeerID) bool {
	if existing := p.links.getByPeer(peer); existing != nil {
		// A peer that answers has given up its end of a silent link.
		if !existing.IsSilent() && (existing.state == linkReady || (existing.isOfferer && existing.state >= linkConnecting) || (!existing.isOfferer && peer < p.env.ID)) {
			p.closeLink(l)
			return false
		}
		p.closeLink(existing)
	}
	p.links.setPeer(l, peer)
	return true
}

func (p *Peer) acceptAnswer(l *link, description []byte) {
	if len(description) == 0 {
		p.addUnreachable(unreachablePeer{peer: l.peer, until: p.env.Now + refusalInterval, hasRefused: true})
		s := p.getSearch(p.getSlot(l.peer) &^ driver.CompareBools(p.hasLowLinkTarget(), false))
		s.retryAt = min(s.retryAt, p.env.Now+transport.InitialRoundTrip*time.Duration(s.attemptCount/2))
		p.closeLink(l)
		return
	}
	l.state, l.setup.expiresAt = linkConnecting, p.env.Now+p.getConnectTimeout()
	p.env.Host.AcceptAnswer(l.id, description)
}
