package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	maxPinnedLinks = 36
	pinInterval    = 30 * time.Second
	// minFastFailoverRequests must be left of a version's limit for the short step.
	minFastFailoverRequests = 3
)

// prepareToFetch opens the provider connection and, within the link budget, direct links to the holders.
func (p *Protocol) prepareToFetch(f *Feed) {
	e := f.Election
	p.preconnect(f)
	holders := e.holders
	if (f.CountWatchers() < delivery.PopularWeight || len(e.firstHopRelays) > 0) && !f.IsParentStalled(p.Now) {
		holders = holders[:min(1, len(holders))]
	}
	for _, holder := range holders {
		p.pinLink(f, wire.Address{Peer: holder, Gateway: holder}, false)
	}
	p.linkToFirstHopRelays(f)
	if p.linkToGroup(f); f.needsMemberLinks() {
		p.linkToMembers(f)
	}
}

// needsMemberLinks reports whether f has so many watchers that their mesh is large, and a route between two members can take longer than a step.
func (f *Feed) needsMemberLinks() bool {
	return !f.IsGroup() && f.CountWatchers() >= delivery.PopularWeight
}

// needsFastFailover reports whether f's members use their links to shorten the wait for a crashed fetcher.
func (f *Feed) needsFastFailover() bool { return f.isDueAtKnownTimes() && f.needsMemberLinks() }

// lacksMemberLink reports whether this member should have a link to each of the others, and has not.
func (p *Protocol) lacksMemberLink(f *Feed) bool {
	return f.needsMemberLinks() && slices.ContainsFunc(f.Election.Shortlist.ListMembers(), func(m election.Member) bool { return m.Peer != p.ID && !p.isLinkedDirectly(m.Peer) })
}

// relayOverMemberLinks passes a linked member's message on to the other linked ones. NATs keep about a third of the pairs
// from linking, and two links between idle tabs are much shorter than a route. body follows header in m.
func (p *Protocol) relayOverMemberLinks(f *Feed, m *network.Routed, header Envelope, body []byte) {
	list := &f.Election.Shortlist
	if !header.needsCopies || header.IsForHolder || m.HopCount != 1 || f.Membership == nil || !list.Contains(m.Origin.Peer) {
		return
	}
	// A result that waits for its content is handled again.
	header.needsCopies = false
	m.Payload = p.BuildEnvelope(f, header, body)
	for _, member := range list.ListMembers() {
		if member.Peer != m.Origin.Peer && p.isLinkedDirectly(member.Peer) && p.network.Links.GetUsable(member.Peer) != nil {
			p.Relay(m, member.Address, m.Payload)
		}
	}
}

// linkToMembers keeps a member's links to the others.
func (p *Protocol) linkToMembers(f *Feed) {
	for _, m := range f.Election.Shortlist.ListMembers() {
		// Only one of the two dials.
		if m.Peer < p.ID || p.network.Links.GetByPeer(m.Peer) != nil {
			p.pinLink(f, m.Address, true)
		}
	}
}

// isLinkedDirectly reports whether this peer has a link to peer without a relay. It may have fallen silent.
func (p *Protocol) isLinkedDirectly(peer wire.PeerID) bool {
	l := p.network.Links.GetByPeer(peer)
	return l != nil && l.State == network.LinkReady && l.Via == nil
}

// getResultStep returns how long a member waits beyond the deadline of another's request. It is shorter for a feed with many
// watchers, whose results come over a direct link, from the root and down the tree. A version's last requests are too scarce to risk a duplicate.
func (p *Protocol) getResultStep(f *Feed) time.Duration {
	if f.Membership == nil || !f.needsFastFailover() || !f.Election.Plan.IsFirstAttempt() || p.countRemainingRequests(f) < minFastFailoverRequests {
		return p.getStep()
	}
	// The result takes the route of the announcement, and follows the copies for the first hops.
	return min(max(p.steps.GetDirectStep(p.network.Transport.GetTypicalRoundTrip()), 2*f.Election.announcementTransit), p.getStep())
}

// getAttemptStep returns the time between the attempts of f's members. For one that gets the announcements of all the waiting
// members ahead twice, over a direct link and from the root, it is getResultStep or the direct step of the slowest of those links.
func (p *Protocol) getAttemptStep(f *Feed) time.Duration {
	step := p.getResultStep(f)
	for _, m := range f.Election.Shortlist.ListMembers() {
		if m.Peer == p.ID {
			return min(step, p.getStep())
		}
		if !m.IsWaiting() {
			continue
		}
		if !p.isLinkedDirectly(m.Peer) {
			break
		}
		step = max(step, election.ComputeDirectStep(p.network.Links.GetByPeer(m.Peer).GetRoundTrip()))
	}
	return p.getStep()
}

// pinLink opens or keeps a link until after f's next request.
func (p *Protocol) pinLink(f *Feed, to wire.Address, mayBeLeaf bool) {
	l, limit := p.network.Links.GetByPeer(to.Peer), maxPinnedLinks
	if f.IsGroup() {
		limit = batch.GroupSize
	}
	if l == nil && to.Peer != p.ID && p.network.Role != network.RoleJoining && p.network.HasLinkCapacity(network.ReservePinned) && p.network.FindUnreachable(to.Peer) == nil && p.countPinnedLinks() < limit &&
		p.network.TakeDialTokens(transport.UrgencyIdle) {
		l = p.network.Dial(to.Peer, p.network.NewRouted(wire.MsgOffer, 0, nil).AddressTo(to), network.OfferTerms{Reserve: 1, Purpose: network.PurposeSlot * network.Purpose(driver.CompareBools(mayBeLeaf, false))})
	}
	if l != nil && (l.PinnedUntil > p.Now || l.Setup != nil || p.countPinnedLinks() < limit) {
		l.Pin(max(f.Election.GetDueTime(), p.Now) + pinInterval)
	}
}

func (p *Protocol) countPinnedLinks() (count int) {
	for _, l := range p.network.Links.All {
		if l.PinnedUntil > p.Now {
			count++
		}
	}
	return count
}
