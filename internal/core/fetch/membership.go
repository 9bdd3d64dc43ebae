package fetch

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// IsConfirmedMember reports whether a holder has listed this peer on f's shortlist.
func (f *Feed) IsConfirmedMember() bool { return f.Membership != nil && f.Membership.isConfirmed }

// getMemberAddress returns the address under which the other members reach this one. A leaf's gateway is its router
// farthest from the feed: the closest would be the root for all members, and its failure would cut them off from each other.
func (p *Protocol) getMemberAddress(f *Feed) wire.Address {
	if own := f.Membership; own != nil && own.gateway != 0 && !p.network.IsAddressOutdated(own.gateway) {
		return wire.Address{Peer: p.ID, Gateway: own.gateway}
	}
	return p.network.GetAddress(^uint64(f.ID))
}

// reconcileMembership starts or ends the membership of a feed that the peer fetches alone.
func (p *Protocol) reconcileMembership(f *Feed) {
	if f.Descriptor.IsBatched() {
		p.reconcileLocalGroup(f)
		return
	}
	isAlone := (f.IsWatched || f.hasWatchedItems()) && p.feeds.IsFetchedLocally(f.AsFeed())
	if f.Membership != nil && f.Membership.isFetchingLocally != isAlone {
		p.endMembership(f)
	}
	if own := f.Membership; own != nil && own.gateway != 0 && p.network.IsAddressOutdated(own.gateway) {
		own.gateway, own.renewAt, own.actAt = 0, p.Now, p.Now
	}
	if isAlone && f.Membership == nil {
		e := p.OpenElection(f)
		e.Shortlist = election.Shortlist{}
		p.StartRound(f, e.Round)
		e.Shortlist.Hear(wire.Address{Peer: p.ID, Gateway: p.ID}, p.Now, p.Now)
		f.Membership = &membership{isFetchingLocally: true, registration: registration{isConfirmed: true}, actAt: p.Now, termEnd: wire.Never, renewAt: wire.Never}
	}
}

// Resign leaves the shortlist, and tells the members and the holders.
func (p *Protocol) Resign(f *Feed) {
	if f.Membership == nil {
		return
	}
	p.closeStream(f)
	if !f.Membership.isFetchingLocally && f.Election.askedAt != 0 {
		c := claim{kind: claimResign}
		if q := f.Membership.Request; q != nil {
			c.isOptional, c.requestID, c.elapsed, c.tags = q.isOptional, q.ledgerID, p.Now-q.SentAt, q.batch.listTags()
		}
		p.broadcastClaim(f, c)
	}
	p.endMembership(f)
}

func (p *Protocol) endMembership(f *Feed) {
	p.cancelFetch(f)
	p.closeStream(f)
	e := f.Election
	f.Membership = nil
	if e.IsHolder {
		e.Shortlist.Remove(p.ID, p.Now, p.Now)
		return
	}
	// The list would be out of date at the next registration. The ledger still holds.
	e.Shortlist = election.Shortlist{}
	p.StartRound(f, e.Round)
}

// SuspendMembership makes a member that may have missed rounds catch up with the holders before it pays.
func (p *Protocol) SuspendMembership(f *Feed) {
	if own := f.Membership; own != nil && !own.isFetchingLocally {
		own.registration, own.Outbox, own.actAt = registration{askAt: p.Now}, nil, p.Now
	}
}

// HandleShareChange makes the members that wait for the return of their share look again at once.
func (p *Protocol) HandleShareChange() {
	for _, entry := range p.feeds.Entries {
		if f := FeedOf(entry.Feed); f.Membership != nil && f.Membership.missingShare > 0 {
			p.ReconcileElection(f)
		}
	}
}

// shouldResign reports whether the member should leave its place to another watcher.
func (p *Protocol) shouldResign(f *Feed) bool {
	own, list := f.Membership, &f.Election.Shortlist
	members := list.ListMembers()
	switch {
	case own.isFetchingLocally || len(members) == 0:
		return false
	case p.shouldYieldToAuthorized(f):
		return true
	case list.IsSurplus(p.ID):
		// The members of an overdue feed may be those that a new one is to replace.
		return list.IsRanked(p.ID) || f.IsGroup() || !f.isOverdue(p.Now)
	case p.isOverloaded() && !list.IsFirst(p.ID) && list.CountAvailable(p.Now) > 1:
		f.VolunteerAt = max(f.VolunteerAt, p.Now+ReregistrationDelay)
		return true
	case f.IsGroup() && p.shouldLeaveGroup(f):
		return true
	case int(f.CountWatchers()) <= len(members) && !f.IsGroup():
		return false
	case p.Now < f.VolunteerAt:
		return len(members) > 1
	case f.CountWatchers() >= delivery.PopularWeight && len(members) >= election.ShortlistSize && !isListed(members[:election.ShortlistSize-2], p.ID) &&
		(p.isSlowFetcher(f) || (p.isOnSlowPath() && !own.wasOnSlowPath)):
		return p.Now-own.confirmedAt > minMemberTerm
	}
	return p.Now >= own.termEnd && len(members) >= election.ShortlistSize && members[len(members)-1].Peer == p.ID
}

// isOverloaded reports whether the peer's uplink is congested while it is on many shortlists.
func (p *Protocol) isOverloaded() bool {
	if !p.network.IsCongested() {
		return false
	}
	count := 0
	for _, entry := range p.feeds.Entries {
		if own := FeedOf(entry.Feed).Membership; own != nil && !own.isFetchingLocally {
			if count++; count > MaxCongestedMembershipCount {
				return true
			}
		}
	}
	return false
}

// SetMemberOrigin makes the address under which the other members know this peer the origin of m, if it is a member for m's feed.
func (p *Protocol) SetMemberOrigin(m *network.Routed) {
	if f := FeedOf(p.feeds.GetPublic(m.Feed)); f != nil && f.IsConfirmedMember() {
		m.Origin = p.getMemberAddress(f)
	}
}

// IsRouteInUse reports whether other members may address this peer through l, or a subscription still has time to leave it.
func (p *Protocol) IsRouteInUse(l *network.Link) bool {
	return slices.ContainsFunc(p.feeds.Entries, func(entry feed.Entry) bool {
		f := FeedOf(entry.Feed)
		return (f.Membership != nil && f.Membership.gateway == l.Peer) ||
			((f.Parent == l || f.Backup == l) && (!l.IsSpare || p.Now-l.SpareSince < network.HandoverTimeout))
	})
}
