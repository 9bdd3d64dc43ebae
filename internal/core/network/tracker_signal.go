package network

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
	// isInCrowd and isFromFormerRouter are the sender's Protocol.isInCrowd and Protocol.isFormerRouter, while it has not joined.
	isInCrowd, isFromFormerRouter bool
	// hasSeenOutage is the sender's bootstrap.Tracker.IsRecovering.
	hasSeenOutage bool
	// mayUseTURN marks the description of a link that may use a TURN server.
	mayUseTURN bool
	// component is present in the signals of routers.
	component share.Advertisement
	// answerer is the router that made an answer, if the sender only passed it on.
	answerer wire.PeerID
}

type trackerOffer struct {
	peer wire.PeerID
	id   uint64
	signalHeader
	description []byte
	receivedAt  wire.Time
}

func (p *Protocol) encodeSignal(answerer wire.PeerID, description []byte) []byte {
	return p.encodeLinkSignal(answerer, description, false)
}

func (p *Protocol) encodeLinkSignal(answerer wire.PeerID, description []byte, mayUseTURN bool) []byte {
	w := NewWriter()
	w.PutUvarint(uint64(answerer))
	isWaiting := p.Join.JoinedAt == 0
	if w.PutFlags(p.Role == RoleRouter, p.Options.IsReceiveOnly, p.Join.Tracker.IsRecovering(p.Now), isWaiting && p.isInCrowd(), isWaiting && p.isFormerRouter(), mayUseTURN); p.Role == RoleRouter {
		p.Share.Account.Advertise(p.GetComponentSize()).Encode(&w)
	}
	w.PutRaw(description)
	return w.Bytes
}

// decodeSignal returns a zero header and no description if the signal is invalid.
func (p *Protocol) decodeSignal(signal driver.Signal) (header signalHeader, description []byte) {
	r := &wire.Reader{Bytes: signal.Payload}
	header.answerer = wire.PeerID(r.GetUvarint())
	if r.GetFlags(&header.isFromRouter, &header.isFromReceiveOnly, &header.hasSeenOutage, &header.isInCrowd, &header.isFromFormerRouter, &header.mayUseTURN); header.isFromRouter {
		header.component = share.DecodeAdvertisement(r)
	}
	if !p.Join.Tracker.IsConnected() || signal.Peer == 0 || signal.Peer == p.ID || header.answerer == p.ID || r.HasFailed || len(r.Bytes) > driver.MaxDescriptionBytes {
		return signalHeader{}, nil
	}
	return header, r.Bytes
}

func (p *Protocol) observeComponent(sender wire.PeerID, header signalHeader) {
	if header.component.Share == 0 && p.hasJustFounded() && p.founding.isListed(sender) {
		// A fellow founder that has drawn another label is no contender, and gets the common one from its neighbors.
		header.component = share.Advertisement{}
	}
	if header.isFromRouter && header.component.Share >= minFetchingShare && header.component.Size > driver.HolderCount-1 {
		p.Join.RouterSeenAt = p.Now
	}
	p.founding.hasSeenFormerRouter = p.founding.hasSeenFormerRouter || header.isFromFormerRouter
	if header.hasSeenOutage {
		// A founder that opened after the outage cannot know by itself that an older mesh may return.
		p.Share.Account.RecordDisruption(p.Now)
	}
	previous := p.Share.Account.GetState()
	if p.Share.Account.Observe(p.Now, header.component, p.GetComponentSize()); p.Share.Account.GetState() != previous {
		p.spreadShare()
	}
}

func (p *Protocol) sendTrackerDescription(l *Link, description []byte) {
	signal := driver.Signal{Peer: l.Peer, OfferID: l.Setup.offerID, Payload: p.encodeLinkSignal(0, description, slices.Contains(p.Join.turn.links, l))}
	switch {
	case p.Join.Tracker.IsDisconnected():
		p.CloseLink(l)
	case l.IsOfferer:
		l.Setup.expiresAt = p.Now + heldOfferTimeout + 2*time.Second
		p.Join.offers = append(p.Join.offers, signal)
		p.flushOffers(false)
	default:
		p.Host.AnswerThroughTracker(signal)
	}
}

// flushOffers announces the finished offers together, so that the tracker gives them to different peers.
func (p *Protocol) flushOffers(isOverdue bool) {
	j := &p.Join
	if len(j.offers) == 0 || !j.Tracker.IsConnected() {
		return
	}
	if isOverdue || !slices.ContainsFunc(p.Links.All, func(l *Link) bool { return l.isFromTracker && l.Peer == 0 && l.State == LinkDescribing }) {
		p.sendAnnounce(j.offers)
		j.offers = nil
	}
}

func (p *Protocol) sendAnnounce(offers []driver.Signal) {
	p.Join.Tracker.RecordAnnounce(p.Now)
	p.Host.AnnounceToTracker(offers)
}

// HandleTrackerOffer answers or forwards an offer from a tracker.
func (p *Protocol) HandleTrackerOffer(offer driver.Signal) {
	if header, description := p.decodeSignal(offer); len(description) > 0 {
		p.observeComponent(offer.Peer, header)
		p.answerWaitingOffers()
		p.acceptTrackerOffer(trackerOffer{offer.Peer, offer.OfferID, header, description, p.Now})
	}
}

// acceptTrackerOffer answers an offer, passes it on to a router with room, or holds it until this peer knows one.
func (p *Protocol) acceptTrackerOffer(offer trackerOffer) {
	if j := &p.Join; !offer.isFromRouter {
		j.newcomerOfferAt = [2]wire.Time{p.Now, j.newcomerOfferAt[0]}
	}
	if !offer.isFromReceiveOnly {
		p.Join.attempts.RecordCandidateOffer()
	}
	if p.acceptCrowdOffer(offer) {
		return
	}
	if p.Role == RoleRouter || len(p.Table.ListRouters()) > 0 || offer.isFromRouter {
		p.answerTrackerOffer(offer)
		return
	}
	if j := &p.Join; p.Options.IsReceiveOnly && !offer.isFromReceiveOnly && len(j.heldOffers) < maxHeldOffers && j.Tracker.GetMemberCount() <= bootstrap.MaxOfferCount {
		// The other tab would take this one for a tab that may found the mesh, and wait for it.
		p.Host.AnswerThroughTracker(driver.Signal{Peer: offer.peer, OfferID: offer.id, Payload: p.encodeSignal(0, nil)})
	}
	offer.description = slices.Clone(offer.description)
	p.Join.heldOffers = driver.AppendBounded(p.Join.heldOffers, offer, maxHeldOffers)
}

func (p *Protocol) answerTrackerOffer(offer trackerOffer) {
	existing := p.Links.GetByPeer(offer.peer)
	isLinked := existing != nil && (existing.State < LinkReady || (offer.isFromRouter && !existing.IsSilent()))
	if existing != nil && existing.State < LinkOpen && offer.mayUseTURN && !existing.Setup.offerMayUseTURN {
		p.addWaitingOffer(offer)
	}
	next := p.selectLeastLoadedRouter([]wire.PeerID{offer.peer})
	// The load counts the links to a router's parents as free, although they are still open.
	isAccepted := (p.acceptsLeaf(next == nil || offer.isFromRouter) && p.HasLinkCapacity(ReserveEssential)) ||
		(offer.isFromRouter && len(p.Table.ListRouters()) == 0 && p.HasLinkCapacity(reserveTracker))
	switch {
	case !isLinked && isAccepted && p.resolveGlare(offer.peer):
		p.recordAdmission()
		l := p.AddLink(offer.peer, nil)
		l.isFromTracker, l.Setup.offerID, l.Setup.isAttachment = true, offer.id, !offer.isFromRouter
		l.Setup.offerMayUseTURN = offer.mayUseTURN
		p.considerTURN(l)
		p.Host.AcceptOffer(l.ID, offer.description)
	case offer.isFromRouter && p.Role == RoleRouter:
		if offer.component.Component != p.Share.Account.GetState().Component {
			// The other component would take silence for a sleeping tab.
			p.Host.AnswerThroughTracker(driver.Signal{Peer: offer.peer, OfferID: offer.id, Payload: p.encodeSignal(0, nil)})
		}
	case next != nil:
		p.forwardTrackerOffer(next, offer)
	}
}

// forwardTrackerOffer sends an offer into the mesh. The peer stays on the tracker for the answer.
func (p *Protocol) forwardTrackerOffer(next *Link, offer trackerOffer) {
	j := &p.Join
	if p.expireForwardedOffers(); len(j.forwardedOffers) >= maxForwardedOffers || p.IsCongested() || !p.TakeRepairToken() {
		return
	}
	m := p.newOpenOffer()
	m.Payload = append(OfferTerms{id: offer.id, newcomer: offer.peer, Purpose: PurposeAttachment, isUrgent: true}.encode(), offer.description...)
	j.forwardedOffers = append(j.forwardedOffers, trackerOffer{peer: offer.peer, id: offer.id, receivedAt: p.Now})
	p.SendRoutedOver(next, m)
}

func (p *Protocol) expireForwardedOffers() {
	p.Join.forwardedOffers = slices.DeleteFunc(p.Join.forwardedOffers, func(o trackerOffer) bool { return p.Now-o.receivedAt > p.getFindTimeout() })
}

// returnTrackerAnswer passes on a router's answer to a forwarded offer.
func (p *Protocol) returnTrackerAnswer(newcomer wire.PeerID, offerID uint64, answerer wire.PeerID, description []byte) {
	j := &p.Join
	index := slices.IndexFunc(j.forwardedOffers, func(o trackerOffer) bool { return o.peer == newcomer && o.id == offerID })
	if index < 0 || !j.Tracker.IsConnected() {
		return
	}
	if j.forwardedOffers = slices.Delete(j.forwardedOffers, index, index+1); len(description) > 0 {
		p.Host.AnswerThroughTracker(driver.Signal{Peer: newcomer, OfferID: offerID, Payload: p.encodeSignal(answerer, description)})
	}
}

func (p *Protocol) answerHeldOffers() {
	p.Join.heldOffers = slices.DeleteFunc(p.Join.heldOffers, func(held trackerOffer) bool {
		return p.Now-held.receivedAt < heldOfferTimeout && p.acceptCrowdOffer(held)
	})
	if p.Role != RoleRouter && len(p.Table.ListRouters()) == 0 {
		return
	}
	for _, held := range p.Join.heldOffers {
		if p.Now-held.receivedAt < heldOfferTimeout {
			p.answerTrackerOffer(held)
		}
	}
	p.Join.heldOffers = nil
}

// HandleTrackerAnswer completes the link whose offer answer names.
func (p *Protocol) HandleTrackerAnswer(answer driver.Signal) {
	l := p.Links.GetByID(driver.LinkID(answer.OfferID))
	header, description := p.decodeSignal(answer)
	p.observeComponent(answer.Peer, header)
	switch {
	case l == nil || !l.isFromTracker || l.Peer != 0 || l.State != LinkAwaitingAnswer:
	case len(description) > 0:
		if l.isCrowdLink = !header.isFromRouter && header.answerer == 0 && p.Role != RoleRouter; l.isCrowdLink {
			p.Join.attempts.RecordCrowdAnswer()
		} else {
			p.Join.attempts.RecordAnswer(header.isFromRouter && header.component.Size == 1)
		}
		l.Setup.namesFeeds = header.component.Size >= maxTinyRouterCount || (!l.isCrowdLink && !p.isInCrowd() && !p.isFounding())
		peer := cmp.Or(header.answerer, answer.Peer)
		if p.closeAbandonedLink(l, peer); p.assignPeer(l, peer) {
			p.acceptAnswer(l, description)
		}
	case header.isFromRouter:
		p.CloseLink(l)
	case header.isFromReceiveOnly && p.Join.JoinedAt == 0:
		// The offer stays open, because that tab answers it once it has a mesh.
		if p.Join.attempts.RecordReceiveOnly(p.Join.Tracker.GetMemberCount()) && p.mayFoundMesh() {
			p.foundMesh()
		}
	}
}
