package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// formerFirstHopRelayTimeout lets the first-hop relays move to a new root before the members forget them.
	formerFirstHopRelayTimeout = 15 * time.Second
)

// firstHopRelay is a member's knowledge of one first-hop relay.
type firstHopRelay struct {
	wire.Address
	listedAt wire.Time
}

// setHolderView takes in the root's view, and keeps the first-hop relays that it no longer lists for a while.
func (p *Protocol) setHolderView(f *Feed, view HolderView) {
	e := f.Election
	e.HolderView = view
	if count := e.watcherPeak.smoothCount(view.watcherCount, p.Now); f.Root == nil {
		e.watcherCount = count
	}
	if f.Membership == nil || len(view.holders) == 0 {
		return
	}
	e.knownFirstHopRelays = slices.DeleteFunc(e.knownFirstHopRelays, func(t firstHopRelay) bool {
		return slices.Contains(view.firstHopRelays, t.Peer) || p.Now-t.listedAt > formerFirstHopRelayTimeout+f.GetUpdateInterval()
	})
	// The listed relays go first, in the root's order, which is heaviest first.
	known := make([]firstHopRelay, 0, len(view.firstHopRelays)+len(e.knownFirstHopRelays))
	for _, peer := range view.firstHopRelays {
		known = append(known, firstHopRelay{wire.Address{Peer: peer, Gateway: view.holders[0]}, p.Now})
	}
	known = append(known, e.knownFirstHopRelays...)
	e.knownFirstHopRelays = known[:min(len(known), delivery.MaxListedFirstHopRelays)]
}

// lacksFirstHopLinks reports whether this peer, as a member of f, would have no room for the links to the first hops: the first-hop relays, or a group's roots.
func (p *Protocol) lacksFirstHopLinks(f *Feed) bool {
	count := f.EstimateFirstHopRelayCount()
	if f.IsGroup() {
		count = batch.GroupSize / 2
	}
	return !p.network.HasLinkCapacity(network.ReservePinned + count)
}

// MaintainFirstHopLinks runs on each tick. It dials the root, the first-hop relays and the other members that a member has no link to, so
// that a change of those, a refusal or a lack of repair tokens does not last until after the member's next request.
func (p *Protocol) MaintainFirstHopLinks() {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if !f.IsConfirmedMember() || p.network.IsCongested() {
			continue
		}
		if len(f.Election.firstHopRelays) > 0 && len(f.Election.holders) > 0 {
			root := f.Election.holders[0]
			p.pinLink(f, wire.Address{Peer: root, Gateway: root}, false)
			p.linkToFirstHopRelays(f)
		}
		if f.needsMemberLinks() {
			p.linkToMembers(f)
		}
	}
}

// linkToFirstHopRelays keeps a member's links to the first-hop relays.
func (p *Protocol) linkToFirstHopRelays(f *Feed) {
	e := f.Election
	for _, t := range e.knownFirstHopRelays {
		if slices.Contains(e.firstHopRelays, t.Peer) {
			p.pinLink(f, t.Address, true)
		}
	}
}

// listLinkedFirstHopRelays returns the first-hop relays to which this fetcher has a direct link.
func (p *Protocol) listLinkedFirstHopRelays(f *Feed) (linked []wire.PeerID) {
	for _, t := range f.Election.knownFirstHopRelays {
		if l := p.network.Links.GetUsable(t.Peer); l != nil && l.Via == nil && !l.IsAvoided(p.Now) {
			linked = append(linked, t.Peer)
		}
	}
	return linked
}

// sendToFirstHops sends toRoot to the root, and toRelay to each of relays. The root serves the longest routes, and the relays that
// this fetcher has no link to, so one packet goes there first. Its second copy would delay every relay: it follows them, or is the other fetcher's.
func (p *Protocol) sendToFirstHops(f *Feed, toRoot, toRelay *network.Routed, relays []wire.PeerID) {
	if len(relays) == 0 {
		p.network.ForwardRouted(toRoot)
		return
	}
	last := *toRoot
	isRootFirst := !toRoot.IsInBurst && toRoot.Encode().Size() <= network.MaxBodyBytes
	if isRootFirst {
		toRoot.IsInBurst, last.IsInBurst = true, true
		p.network.ForwardRouted(toRoot)
		// Both copies would otherwise share one packet.
		p.network.Transport.Flush()
	}
	// Each of two fetchers starts with its own half of the relays, and then covers for the other, whose response may be late.
	passCount := 1 + driver.CompareBools(f.HasSecondFetcher(), false)
	for pass := range passCount {
		for index, t := range f.Election.knownFirstHopRelays {
			if (index+pass+f.GetFetcherIndex())%passCount == 0 && slices.Contains(relays, t.Peer) {
				// If the link fails, the route to the feed ends at the relay's parent.
				copied := *toRelay
				p.network.ForwardRouted(copied.AddressTo(wire.Address{Peer: t.Peer, Gateway: wire.PeerID(f.ID)}))
			}
		}
	}
	if !isRootFirst || passCount == 1 {
		p.network.ForwardRouted(&last)
	}
}
