package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// signalHeader precedes the description in the payload of a tracker signal.
type signalHeader struct {
	isFromRouter, isFromReceiveOnly bool
	// component is present in the signals of routers.
	component share.Advertisement
}

type trackerOffer struct {
	peer PeerID
	id   uint64
	signalHeader
	description []byte
	receivedAt  Time
}

func (p *Peer) encodeSignal(description []byte) []byte {
	w := newWriter()
	if w.PutFlags(p.role == roleRouter, p.options.IsReceiveOnly); p.role == roleRouter {
		p.share.account.Advertise(p.getComponentSize()).Encode(&w)
	}
	w.PutRaw(description)
	return w.Bytes
}

// decodeSignal returns a zero header and no description if the signal is invalid.
func (p *Peer) decodeSignal(signal Signal) (header signalHeader, description []byte) {
	r := &wire.Reader{Bytes: signal.Payload}
	if r.GetFlags(&header.isFromRouter, &header.isFromReceiveOnly); header.isFromRouter {
		header.component = share.DecodeAdvertisement(r)
	}
	if p.join.tracker != trackerConnected || signal.Peer == 0 || signal.Peer == p.id || r.HasFailed || len(r.Bytes) > MaxDescriptionBytes {
		return signalHeader{}, nil
	}
	return header, r.Bytes
}

func (p *Peer) observeComponent(component share.Advertisement) {
	previous := p.share.account.GetState()
	if p.share.account.Observe(p.now, component, p.getComponentSize()); p.share.account.GetState() != previous {
		p.spreadShare()
	}
}

func (p *Peer) sendTrackerDescription(l *link, description []byte) {
	signal := Signal{Peer: l.peer, OfferID: l.setup.offerID, Payload: p.encodeSignal(description)}
	switch {
	case p.join.tracker != trackerConnected:
		p.closeLink(l)
	case l.isOfferer:
		l.setup.expiresAt = p.now + heldOfferTimeout + 2*time.Second
		p.join.offers = append(p.join.offers, signal)
		p.flushOffers(false)
	default:
		p.host.AnswerThroughTracker(signal)
	}
}

// flushOffers announces the finished offers together, so that the tracker gives them to different peers.
func (p *Peer) flushOffers(isOverdue bool) {
	j := &p.join
	if len(j.offers) == 0 {
		return
	}
	if isOverdue || !slices.ContainsFunc(p.links.all, func(l *link) bool { return l.isFromTracker && l.peer == 0 && l.state == linkDescribing }) {
		p.sendAnnounce(j.offers)
		j.offers = nil
	}
}

// HandleTrackerOffer passes in another peer's offer.
func (p *Peer) HandleTrackerOffer(now Time, offer Signal) {
	if !p.beginCall(now) {
		return
	}
	if header, description := p.decodeSignal(offer); len(description) > 0 {
		p.observeComponent(header.component)
		p.acceptTrackerOffer(trackerOffer{offer.Peer, offer.OfferID, header, description, p.now})
	}
	p.finishCall()
}

// acceptTrackerOffer answers an offer, or holds it until this peer is a router.
func (p *Peer) acceptTrackerOffer(offer trackerOffer) {
	j := &p.join
	if !offer.isFromReceiveOnly {
		j.attempts.candidateOfferCount++
	}
	if !offer.isFromRouter {
		j.newcomerSeenAt = p.now
	}
	if p.role == roleRouter || (offer.isFromRouter && len(p.table.routers) == 0) {
		p.answerTrackerOffer(offer)
		return
	}
	offer.description = slices.Clone(offer.description)
	j.heldOffers = appendBounded(j.heldOffers, offer, maxHeldOffers)
}

func (p *Peer) answerTrackerOffer(offer trackerOffer) {
	existing := p.links.getByPeer(offer.peer)
	isLinked := existing != nil && (existing.state < linkReady || (offer.isFromRouter && !existing.IsSilent()))
	if isLinked || !p.hasLinkCapacity(reserveTracker) || !p.mayAdmitNewcomer() || !p.resolveGlare(offer.peer) {
		if offer.isFromRouter && p.role == roleRouter && offer.component.Component != p.share.account.GetState().Component {
			// The other component would take silence for a sleeping tab.
			p.host.AnswerThroughTracker(Signal{Peer: offer.peer, OfferID: offer.id, Payload: p.encodeSignal(nil)})
		}
		return
	}
	l := p.addLink(offer.peer, nil)
	l.isFromTracker, l.setup.offerID = true, offer.id
	p.host.AcceptOffer(l.id, offer.description)
}

func (p *Peer) answerHeldOffers() {
	for _, held := range p.join.heldOffers {
		if p.now-held.receivedAt < heldOfferTimeout {
			p.answerTrackerOffer(held)
		}
	}
	p.join.heldOffers = nil
}

// HandleTrackerAnswer passes in the answer to an offer of this peer. Without a description it is a refusal.
func (p *Peer) HandleTrackerAnswer(now Time, answer Signal) {
	if !p.beginCall(now) {
		return
	}
	l := p.links.getByID(LinkID(answer.OfferID))
	header, description := p.decodeSignal(answer)
	p.observeComponent(header.component)
	switch {
	case l == nil || !l.isFromTracker || l.peer != 0 || l.state != linkAwaitingAnswer:
	case len(description) > 0:
		if p.join.attempts.answerCount++; p.assignPeer(l, answer.Peer) {
			p.acceptAnswer(l, description)
		}
	case header.isFromRouter:
		p.closeLink(l)
	}
	p.finishCall()
}
