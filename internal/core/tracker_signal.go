package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// signalHeader precedes the description in the payload of a tracker signal.
type signalHeader struct {
	isFromRouter, isFromReceiveOnly bool
	// hasSeenOutage is the sender's bootstrap.Tracker.IsRecovering.
	hasSeenOutage bool
	// component is present in the signals of routers.
	component share.Advertisement
	// answerer is the router that made an answer, if the sender only passed it on.
	answerer PeerID
}

type trackerOffer struct {
	peer PeerID
	id   uint64
	signalHeader
	description []byte
	receivedAt  Time
}

func (p *Peer) encodeSignal(answerer PeerID, description []byte) []byte {
	w := newWriter()
	w.PutUvarint(uint64(answerer))
	if w.PutFlags(p.role == roleRouter, p.env.Options.IsReceiveOnly, p.join.tracker.IsRecovering(p.env.Now)); p.role == roleRouter {
		p.share.account.Advertise(p.getComponentSize()).Encode(&w)
	}
	w.PutRaw(description)
	return w.Bytes
}

// decodeSignal returns a zero header and no description if the signal is invalid.
func (p *Peer) decodeSignal(signal driver.Signal) (header signalHeader, description []byte) {
	r := &wire.Reader{Bytes: signal.Payload}
	header.answerer = PeerID(r.GetUvarint())
	if r.GetFlags(&header.isFromRouter, &header.isFromReceiveOnly, &header.hasSeenOutage); header.isFromRouter {
		header.component = share.DecodeAdvertisement(r)
	}
	if !p.join.tracker.IsConnected() || signal.Peer == 0 || signal.Peer == p.env.ID || header.answerer == p.env.ID || r.HasFailed || len(r.Bytes) > driver.MaxDescriptionBytes {
		return signalHeader{}, nil
	}
	return header, r.Bytes
}

func (p *Peer) observeComponent(header signalHeader) {
	if header.isFromRouter && header.component.Share >= minBuyingShare && header.component.Size > driver.HolderCount-1 {
		p.join.routerSeenAt = p.env.Now
	}
	if header.hasSeenOutage {
		// A founder that opened after the outage cannot know by itself that an older mesh may return.
		p.share.account.NoteDisruption(p.env.Now)
	}
	previous := p.share.account.GetState()
	if p.share.account.Observe(p.env.Now, header.component, p.getComponentSize()); p.share.account.GetState() != previous {
		p.spreadShare()
	}
}

func (p *Peer) sendTrackerDescription(l *link, description []byte) {
	signal := driver.Signal{Peer: l.peer, OfferID: l.setup.offerID, Payload: p.encodeSignal(0, description)}
	switch {
	case p.join.tracker.IsDisconnected():
		p.closeLink(l)
	case l.isOfferer:
		l.setup.expiresAt = p.env.Now + heldOfferTimeout + 2*time.Second
		p.join.offers = append(p.join.offers, signal)
		p.flushOffers(false)
	default:
		p.env.Host.AnswerThroughTracker(signal)
	}
}

// flushOffers announces the finished offers together, so that the tracker gives them to different peers.
func (p *Peer) flushOffers(isOverdue bool) {
	j := &p.join
	if len(j.offers) == 0 || !j.tracker.IsConnected() {
		return
	}
	if isOverdue || !slices.ContainsFunc(p.links.all, func(l *link) bool { return l.isFromTracker && l.peer == 0 && l.state == linkDescribing }) {
		p.sendAnnounce(j.offers)
		j.offers = nil
	}
}

func (p *Peer) sendAnnounce(offers []driver.Signal) {
	p.join.tracker.NoteAnnounce(p.env.Now)
	p.env.Host.AnnounceToTracker(offers)
}

// handleTrackerOffer answers or forwards an offer from a tracker.
func (p *Peer) handleTrackerOffer(offer driver.Signal) {
	if header, description := p.decodeSignal(offer); len(description) > 0 {
		p.observeComponent(header)
		p.acceptTrackerOffer(trackerOffer{offer.Peer, offer.OfferID, header, description, p.env.Now})
	}
}

// acceptTrackerOffer answers an offer, passes it on to a router with room, or holds it until this peer knows one.
func (p *Peer) acceptTrackerOffer(offer trackerOffer) {
	if j := &p.join; !offer.isFromRouter {
		j.newcomerOfferAt = [2]Time{p.env.Now, j.newcomerOfferAt[0]}
	}
	if !offer.isFromReceiveOnly {
		p.join.attempts.NoteCandidateOffer()
	}
	if p.role == roleRouter || len(p.table.ListRouters()) > 0 || offer.isFromRouter {
		p.answerTrackerOffer(offer)
		return
	}
	if j := &p.join; p.env.Options.IsReceiveOnly && !offer.isFromReceiveOnly && len(j.heldOffers) < maxHeldOffers && j.tracker.GetMemberCount() <= bootstrap.MaxOfferCount {
		// The other tab would take this one for a tab that may found the mesh, and wait for it.
		p.env.Host.AnswerThroughTracker(driver.Signal{Peer: offer.peer, OfferID: offer.id, Payload: p.encodeSignal(0, nil)})
	}
	offer.description = slices.Clone(offer.description)
	p.join.heldOffers = driver.AppendBounded(p.join.heldOffers, offer, maxHeldOffers)
}

func (p *Peer) answerTrackerOffer(offer trackerOffer) {
	p.noteWaitingTabs(p.countWaitingTabs())
	existing := p.links.getByPeer(offer.peer)
	isLinked := existing != nil && (existing.state < linkReady || (offer.isFromRouter && !existing.IsSilent()))
	next := p.selectRoomyRouter([]PeerID{offer.peer})
	isAccepted := p.acceptsLeaf(next == nil || offer.isFromRouter) || (offer.isFromRouter && len(p.table.ListRouters()) == 0 && p.hasLinkCapacity(reserveTracker))
	switch {
	case !isLinked && isAccepted && p.resolveGlare(offer.peer):
		p.noteAdmission()
		l := p.addLink(offer.peer, nil)
		l.isFromTracker, l.setup.offerID, l.setup.isAttachment = true, offer.id, !offer.isFromRouter
		p.env.Host.AcceptOffer(l.id, offer.description)
	case offer.isFromRouter && p.role == roleRouter:
		if offer.component.Component != p.share.account.GetState().Component {
			// The other component would take silence for a sleeping tab.
			p.env.Host.AnswerThroughTracker(driver.Signal{Peer: offer.peer, OfferID: offer.id, Payload: p.encodeSignal(0, nil)})
		}
	case next != nil:
		p.forwardTrackerOffer(next, offer)
	}
}

// forwardTrackerOffer sends an offer into the mesh. The peer stays on the tracker for the answer.
func (p *Peer) forwardTrackerOffer(next *link, offer trackerOffer) {
	j := &p.join
	if p.expireForwardedOffers(); len(j.forwardedOffers) >= maxForwardedOffers || p.isCongested() || !p.takeRepairToken() {
		return
	}
	m := p.newOpenOffer()
	m.payload = append(offerTerms{id: offer.id, newcomer: offer.peer, purpose: purposeAttachment, isUrgent: true, waitingCount: p.countWaitingTabs()}.encode(), offer.description...)
	j.forwardedOffers = append(j.forwardedOffers, trackerOffer{peer: offer.peer, id: offer.id, receivedAt: p.env.Now})
	p.sendRoutedOver(next, m)
}

func (p *Peer) expireForwardedOffers() {
	p.join.forwardedOffers = slices.DeleteFunc(p.join.forwardedOffers, func(o trackerOffer) bool { return p.env.Now-o.receivedAt > p.getFindTimeout() })
}

// returnTrackerAnswer passes on a router's answer to a forwarded offer.
func (p *Peer) returnTrackerAnswer(newcomer PeerID, offerID uint64, answerer PeerID, description []byte) {
	j := &p.join
	index := slices.IndexFunc(j.forwardedOffers, func(o trackerOffer) bool { return o.peer == newcomer && o.id == offerID })
	if index < 0 || !j.tracker.IsConnected() {
		return
	}
	if j.forwardedOffers = slices.Delete(j.forwardedOffers, index, index+1); len(description) > 0 {
		p.env.Host.AnswerThroughTracker(driver.Signal{Peer: newcomer, OfferID: offerID, Payload: p.encodeSignal(answerer, description)})
	}
}

func (p *Peer) answerHeldOffers() {
	if p.role != roleRouter && len(p.table.ListRouters()) == 0 {
		return
	}
	for _, held := range p.join.heldOffers {
		if p.env.Now-held.receivedAt < heldOfferTimeout {
			p.answerTrackerOffer(held)
		}
	}
	p.join.heldOffers = nil
}

// handleTrackerAnswer completes the link whose offer answer names.
func (p *Peer) handleTrackerAnswer(answer driver.Signal) {
	l := p.links.getByID(driver.LinkID(answer.OfferID))
	header, description := p.decodeSignal(answer)
	p.observeComponent(header)
	switch {
	case l == nil || !l.isFromTracker || l.peer != 0 || l.state != linkAwaitingAnswer:
	case len(description) > 0:
		if p.join.attempts.NoteAnswer(header.isFromRouter && header.component.Size == 1); p.assignPeer(l, cmp.Or(header.answerer, answer.Peer)) {
			p.acceptAnswer(l, description)
		}
	case header.isFromRouter:
		p.closeLink(l)
	case header.isFromReceiveOnly && p.join.joinedAt == 0:
		// The offer stays open, because that tab answers it once it has a mesh.
		if p.join.attempts.NoteReceiveOnly(p.join.tracker.GetMemberCount()) && p.mayFoundMesh() {
			p.foundMesh()
		}
	}
}
