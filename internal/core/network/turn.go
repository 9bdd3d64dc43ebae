package network

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A connection that may use a TURN server holds a port there for its whole life, even if it ends up direct.
// So a peer allows that only after direct connections have failed, and only for the links that a leaf needs.

// directSetupTimeout is how long direct connections may gather candidates or connect before TURN is tried beside them.
const directSetupTimeout = 2 * time.Second

// turnState is the peer's use of Options.AllowTURN.
type turnState struct {
	// isNeeded lasts until a direct connection opens.
	isNeeded bool
	// stalledAt is the time since which a direct connection has always been in setup, and none has worked. It is zero otherwise.
	stalledAt wire.Time
	links     []*Link
	// waitingOffers may use TURN, and are from peers to which a link was still in setup.
	waitingOffers []trackerOffer
}

// updateTURN runs once per tick, and sends the first offers that may use TURN.
func (p *Protocol) updateTURN() {
	t := &p.Join.turn
	if p.answerWaitingOffers(); p.Options.AllowTURN == nil {
		return
	}
	t.links = slices.DeleteFunc(t.links, func(l *Link) bool { return l.State == LinkClosed })
	isWorking, isInSetup := false, false
	for _, l := range p.Links.All {
		if l.Via == nil && !slices.Contains(t.links, l) {
			isWorking = isWorking || (l.State >= LinkOpen && !l.IsSilent())
			isInSetup = isInSetup || l.State == LinkDescribing || l.State == LinkConnecting
		}
	}
	switch {
	case isWorking:
		t.isNeeded, t.stalledAt = false, 0
	case t.isNeeded || !isInSetup:
		t.stalledAt = 0
	case t.stalledAt == 0:
		t.stalledAt = max(p.Now, 1)
	case p.Now-t.stalledAt >= directSetupTimeout-driver.TickInterval/2:
		if t.isNeeded = true; !p.Join.Tracker.IsDisconnected() {
			p.createTrackerOffers(overlay.AttachmentCount)
		}
	}
}

// considerTURN precedes the connection of a link that gives the peer a router, or joins it to a mesh.
func (p *Protocol) considerTURN(l *Link) {
	t, count := &p.Join.turn, 0
	for _, other := range t.links {
		count += driver.CompareBools(other.State != LinkClosed && !other.IsSilent(), false)
	}
	if t.isNeeded && count < overlay.AttachmentCount {
		t.links = append(t.links, l)
		p.Options.AllowTURN(l.ID)
	}
}

// addWaitingOffer keeps offer until the link in setup to its peer has failed. In a small mesh every router has such a link, so no other would answer.
// The offer does not replace that link at once, which may only be slow.
func (p *Protocol) addWaitingOffer(offer trackerOffer) {
	offer.description = slices.Clone(offer.description)
	p.Join.turn.waitingOffers = driver.AppendBounded(p.Join.turn.waitingOffers, offer, maxHeldOffers)
}

func (p *Protocol) answerWaitingOffers() {
	t := &p.Join.turn
	offers := t.waitingOffers
	t.waitingOffers = nil
	for _, offer := range offers {
		switch existing := p.Links.GetByPeer(offer.peer); {
		case p.Now-offer.receivedAt >= heldOfferTimeout || !p.Join.Tracker.IsConnected():
		case existing == nil:
			p.answerTrackerOffer(offer)
		case existing.State >= LinkOpen || existing.Setup.offerMayUseTURN:
		case p.Now-offer.receivedAt >= connectTimeout && p.Transport.GetTypicalRoundTrip() == 0:
			// Without a measured round trip, that link would outlast the offer.
			p.CloseLink(existing)
			p.answerTrackerOffer(offer)
		default:
			t.waitingOffers = append(t.waitingOffers, offer)
		}
	}
}

// closeAbandonedLink closes the direct link in setup to peer, which has answered l. It answers only once it has given up its own end of that link.
func (p *Protocol) closeAbandonedLink(l *Link, peer wire.PeerID) {
	links := p.Join.turn.links
	if existing := p.Links.GetByPeer(peer); existing != nil && existing.IsOfferer && existing.State == LinkConnecting && slices.Contains(links, l) && !slices.Contains(links, existing) {
		p.CloseLink(existing)
	}
}
