package core

import (
	"slices"
	"time"
)

func (p *Peer) sendTrackerDescription(l *link, description []byte) {
	var flags byte
	if p.role == roleRouter {
		flags = signalFromRouter
	} else if p.options.IsReceiveOnly {
		flags = signalFromReceiveOnly
	}
	signal := Signal{Peer: l.peer, OfferID: l.setup.offerID, Payload: append([]byte{flags}, description...)}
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
		p.host.AnnounceToTracker(j.offers)
		j.offers = nil
	}
}

// HandleTrackerOffer passes in another peer's offer.
func (p *Peer) HandleTrackerOffer(now Time, offer Signal) {
	if !p.beginCall(now) {
		return
	}
	if p.isValidSignal(offer) {
		p.acceptTrackerOffer(offer)
	}
	p.finishCall()
}

// acceptTrackerOffer answers a valid offer, or holds it until this peer is a router.
func (p *Peer) acceptTrackerOffer(offer Signal) {
	j, isFromRouter := &p.join, offer.Payload[0]&signalFromRouter != 0
	j.receivedOfferCount++
	if offer.Payload[0]&signalFromReceiveOnly != 0 {
		j.receiveOnlyOfferCount++
	}
	if !isFromRouter {
		j.newcomerSeenAt = p.now
	}
	if p.role == roleRouter || (isFromRouter && j.joinedAt == 0) {
		p.answerTrackerOffer(offer)
		return
	}
	offer.Payload = slices.Clone(offer.Payload)
	j.heldOffers = appendBounded(j.heldOffers, heldOffer{offer, p.now}, maxHeldOffers)
}

func (p *Peer) isValidSignal(signal Signal) bool {
	return p.join.tracker == trackerConnected && signal.Peer != 0 && signal.Peer != p.id &&
		len(signal.Payload) > 1 && len(signal.Payload) <= MaxDescriptionBytes+1
}

func (p *Peer) answerTrackerOffer(offer Signal) {
	existing := p.links.getByPeer(offer.Peer)
	isLinked := existing != nil && (existing.state < linkReady || offer.Payload[0]&signalFromRouter != 0)
	if isLinked || !p.hasLinkCapacity(reserveTracker) || !p.mayAdmitNewcomer() || !p.resolveGlare(offer.Peer) {
		return
	}
	l := p.addLink(offer.Peer, nil)
	l.isFromTracker, l.setup.offerID = true, offer.OfferID
	p.host.AcceptOffer(l.id, offer.Payload[1:])
}

func (p *Peer) answerHeldOffers() {
	for _, held := range p.join.heldOffers {
		if p.now-held.receivedAt < heldOfferTimeout {
			p.answerTrackerOffer(held.Signal)
		}
	}
	p.join.heldOffers = nil
}

// HandleTrackerAnswer passes in the answer to an offer of this peer.
func (p *Peer) HandleTrackerAnswer(now Time, answer Signal) {
	if !p.beginCall(now) {
		return
	}
	l := p.links.getByID(LinkID(answer.OfferID))
	if p.isValidSignal(answer) && l != nil && l.isFromTracker && l.peer == 0 && l.state == linkAwaitingAnswer {
		p.join.answerCount++
		if p.assignPeer(l, answer.Peer) {
			p.acceptAnswer(l, answer.Payload[1:])
		}
	}
	p.finishCall()
}
