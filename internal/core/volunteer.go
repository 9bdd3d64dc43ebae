package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// ticketPenalty multiplies the volunteer ticket of a hidden or mobile tab, and of a poor fetcher.
	ticketPenalty = 4
	// callInterval is the time after which an unanswered call widens its threshold.
	callInterval         = 900 * time.Millisecond
	maxCallInterval      = 5 * time.Second
	maxRegistrationCount = 4
	registrationSteps    = 3
	// spareVolunteerDelay follows a refusal while the feed works, so that repeated calls cannot flood the holders.
	spareVolunteerDelay = 10 * time.Second
)

const (
	// confirmingHolderCount holders must list a volunteer, so that no single peer can make watchers pay.
	confirmingHolderCount = 2
)

// registration is a volunteer's progress toward a place on the shortlist.
type registration struct {
	isConfirmed bool
	confirmedAt Time
	askAt       Time
	askCount    int
	// listedBy and unlistedBy are the holders whose replies did and did not have this peer on the shortlist.
	listedBy, unlistedBy []PeerID
}

// considerVolunteering draws the watcher's ticket against the threshold that came with an update or a call.
func (p *Peer) considerVolunteering(watched *feedState, level election.CallLevel) {
	if level == 0 || !watched.IsWatched || p.env.Options.IsReceiveOnly || p.feeds.IsFetchedLocally(watched.AsFeed()) {
		return
	}
	f := p.openElectionFeed(watched)
	if f == nil || f.membership != nil {
		return
	}
	ticket, threshold := election.NewSeed(watched.ID, watched.Record).DrawTicket(p.env.ID), level.GetThreshold()
	if p.env.AreTimersThrottled || p.env.Options.IsMobile || p.isPoorFetcher(f) {
		ticket *= ticketPenalty
	}
	if p.delivery.IsSlowFor(f.AsDelivery()) {
		ticket *= ticketPenalty
	}
	if f.IsGroup() {
		ticket = p.penalizeGroupTicket(ticket, level)
	}
	// A tab that has failed, was refused or is overloaded stays out, unless nobody else volunteers.
	isWaiting := (p.env.Now < f.volunteerAt || p.isOverloaded()) && (level != election.CallEveryone || !watched.isOverdue(p.env.Now))
	isWaiting = isWaiting || (p.env.Now < f.spareUntil && watched.isBeingFetched(p.env.Now))
	// A tab with outdated signers finds the feed overdue while others fetch it.
	isWaiting = isWaiting || (f.cooldown.failureCount > 0 && p.env.Now-watched.RejectedAt < delivery.OutdatedSignersInterval)
	if (ticket >= threshold && !p.env.Faults.IsOverspending) || isWaiting || p.getCooldownEnd(f) > p.env.Now {
		return
	}
	if f.IsGroup() {
		// It would otherwise resign at once beside any other member, also one that cannot pay.
		f.volunteerAt = min(f.volunteerAt, p.env.Now)
	}
	e := p.openElection(f)
	if e.askedAt = 0; e.isHolder && watched.isOverdue(p.env.Now) && !f.IsGroup() {
		// A holder keeps its list when it volunteers, and would resign at once behind five members that have crashed.
		p.removeFailedMembers(f)
	}
	// The lowest tickets register first, and so get the places.
	askAt := p.env.Now + time.Duration(min(ticket/min(threshold, 1), 1)*float64(p.getStep())/2)
	f.membership = &membership{registration: registration{askAt: askAt}, actAt: askAt, termEnd: p.env.Now + p.env.AddJitter(memberTerm)}
	if p.preconnect(f); f != watched {
		p.feeds.Schedule(f.AsFeed())
	}
}

// isPoorFetcher reports whether this peer lacks the uplink or the links to publish f fast, which most other tabs have.
func (p *Peer) isPoorFetcher(f *feedState) bool {
	return p.delivery.IsSlowFor(f.AsDelivery()) || (p.network.Role == network.RoleRouter && p.network.Roles.TabsPerRouter >= 2) || p.countPinnedLinks() >= maxPinnedLinks ||
		(p.network.Role == network.RoleLeaf && !p.network.HasLinkCapacity(network.ReservePinned))
}

// isBeingFetched reports whether the tree shows that some peer fetches f on time.
func (f *feedState) isBeingFetched(now Time) bool {
	return f.Status == driver.StatusLive && now < f.Notice.DueAt+callInterval
}

func (f *feedState) isOverdue(now Time) bool { return now > f.Notice.DueAt+maxCallInterval }

// runRegistration registers with the holders until enough of them have answered.
func (p *Peer) runRegistration(f *feedState) {
	own := f.membership
	switch {
	case p.env.Now < own.askAt:
	case own.askCount >= 2 && len(own.listedBy) > 0 && len(own.unlistedBy) == 0 && !f.isBeingFetched(p.env.Now):
		// No second holder answers, on either of two routes. It may only be busy, so that counts only if nobody else fetches.
		p.confirmRegistration(f)
		return
	case own.askCount >= maxRegistrationCount || (len(own.unlistedBy) > 0 && own.askCount >= 2):
		p.withdraw(f)
		return
	default:
		var excluded PeerID
		if len(own.listedBy) > 0 {
			excluded = own.listedBy[0]
		}
		p.askHolders(f, claimRegister, excluded)
		own.askCount++
		own.askAt = p.env.Now + registrationSteps*p.getStep()
	}
	own.actAt = min(own.actAt, own.askAt)
}

// noteListing takes in whether a holder's reply lists this peer.
func (p *Peer) noteListing(f *feedState, holder PeerID, isListed bool) {
	own := f.membership
	if own.isConfirmed || own.askCount == 0 || slices.Contains(own.listedBy, holder) || slices.Contains(own.unlistedBy, holder) {
		return
	}
	if isListed {
		own.listedBy = append(own.listedBy, holder)
	} else {
		own.unlistedBy = append(own.unlistedBy, holder)
	}
	routerCount := len(p.network.Table.ListRouters()) + driver.CompareBools(p.network.Role == network.RoleRouter, false)
	switch {
	case len(own.listedBy) >= min(confirmingHolderCount, max(routerCount, 1)):
		p.confirmRegistration(f)
	case len(own.unlistedBy) > len(own.listedBy) && (len(own.unlistedBy) > 1 || len(f.election.holders) == 0 || holder == f.election.holders[0]):
		p.withdraw(f)
	}
}

// isRefutedBy reports whether the overfull shortlist of holder ends this peer's membership.
// It does only while that is new and another peer fetches, so one holder cannot stop a feed.
func (p *Peer) isRefutedBy(f *feedState, holder PeerID) bool {
	own := f.membership
	isNew := !own.isConfirmed || (own.request == nil && p.env.Now-own.confirmedAt < maxTransitSteps*p.getStep())
	return isNew && f.isBeingFetched(p.env.Now) && slices.Contains(f.election.holders, holder)
}

func (p *Peer) confirmRegistration(f *feedState) {
	own := f.membership
	own.isConfirmed, own.confirmedAt, own.actAt = true, p.env.Now, p.env.Now
	// The holders' replies may be several steps old, and the members ahead may have been confirmed only now.
	f.election.shortlist.RestartSteps(p.env.ID, p.env.Now)
	p.broadcastClaim(f, claim{kind: claimJoin})
	p.prepareToFetch(f)
}

// withdraw gives up a registration that the holders do not list.
func (p *Peer) withdraw(f *feedState) {
	if len(f.membership.listedBy) > 0 {
		p.resign(f)
	} else {
		p.endMembership(f)
	}
	f.volunteerAt, f.spareUntil = max(f.volunteerAt, p.env.Now+callInterval), p.env.Now+p.env.AddJitter(spareVolunteerDelay)
}

// computeCallLevel returns the threshold for volunteers that fills f's shortlist.
func (p *Peer) computeCallLevel(f *feedState) election.CallLevel {
	e := f.election
	if e == nil || p.feeds.IsFetchedLocally(f.AsFeed()) || f.Descriptor.IsBatched() {
		return 0
	}
	level := election.ComputeCallLevel(p.network.DistortEstimate(float64(f.countWatchers())), e.shortlist.CountAvailable(p.env.Now), e.unansweredCallCount)
	if p.env.Faults.IsOverspending {
		return election.CallEveryone
	}
	return level
}

// removeFailedMembers takes off a holder's list the members whose link has failed, and all once their attempts are overdue.
// It returns when that will be. Members keep their own lists, so this only opens places for volunteers.
func (p *Peer) removeFailedMembers(f *feedState) (overdueAt Time) {
	list := &f.election.shortlist
	for _, m := range slices.Clone(list.ListMembers()) {
		switch l := p.network.Links.GetByPeer(m.Peer); {
		case l == nil || l.State != network.LinkReady || f.membership != nil:
		case !l.IsUsable():
			list.Remove(m.Peer, p.env.Now, p.env.Now)
		case f.Root != nil && p.env.Now-l.GetHeardTime() > election.RenewalInterval/3:
			// Between rare updates nothing else would show that a member has crashed.
			p.network.ProbeLink(l)
		}
	}
	if f.membership == nil && list.Contains(p.env.ID) {
		// A message sent just before this peer resigned has listed it again. No timeout removes a peer from its own list.
		list.Remove(p.env.ID, p.env.Now, p.env.Now)
	}
	list.RemoveSilent(p.env.ID, p.env.Now)
	timing := p.getTiming(f)
	if !list.HasRenewedMember(p.env.Now) {
		// Members that wait for the ledger still renew. These names and the ledger may be from a former holder.
		timing.StartAt = min(timing.StartAt, f.election.getDueTime())
	}
	if overdueAt = list.GetAttemptTime(0, timing); p.env.Now < overdueAt {
		return overdueAt
	}
	if !p.isGroupIdle(f) {
		list.RemoveAvailable(p.env.ID, p.env.Now)
	}
	return p.env.Now + driver.TickInterval
}

// runCalls calls for volunteers down the tree while no member is left to fetch an update that would carry the call.
// It returns when to look again.
func (p *Peer) runCalls(f *feedState) Time {
	e, calls := p.openElection(f), f.calls
	p.announceOverdueVersion(f)
	// The other holders, which the volunteers also ask, may count a longer step.
	overdueAt := p.removeFailedMembers(f)
	switch {
	case e.shortlist.CountAvailable(p.env.Now) > 0 && !p.lacksUploadingMember(f):
		return min(overdueAt, p.env.Now+maxCallInterval)
	case !p.isConfirmedRoot(f):
		return p.env.Now + driver.TickInterval
	case p.env.Now >= calls.callAt:
		calls.callAt = p.env.Now + min(max(callInterval, 2*p.getStep())*time.Duration(1+e.unansweredCallCount/4), maxCallInterval)
		// The members may be sending their results to a closer router that this peer has no link to.
		calls.probeAt = min(calls.probeAt, max(calls.probedAt+maxCallInterval, p.env.Now))
		level := p.computeCallLevel(f)
		e.unansweredCallCount++
		p.spreadCall(f, level, e.failure)
	}
	return calls.callAt
}

// lacksUploadingMember reports whether f's members send results whose large content does not arrive, while a watcher could join them.
// No update then carries the call, and a member whose uplink is full stays listed by its short messages.
func (p *Peer) lacksUploadingMember(f *feedState) bool {
	e := f.election
	return e.pending != nil && e.isPendingLarge && e.ledger.CountUnsettled() > 1 && f.isOverdue(p.env.Now) && e.shortlist.CountAvailable(p.env.Now) < min(election.ShortlistSize, int(f.countWatchers()))
}

// spreadCall sends a call for volunteers down the tree, separately from any update.
func (p *Peer) spreadCall(f *feedState, level election.CallLevel, failure driver.Status) {
	if f.IsGroup() {
		if level != 0 {
			p.callThroughItems(f)
		}
		return
	}
	w := wire.Writer{}
	w.PutUint64(uint64(f.ID))
	w.PutRaw([]byte{byte(level), byte(failure)})
	if f.Descriptor.IsBatched() {
		f.Notice.Group.Encode(&w)
	}
	for _, c := range f.Node.ListChildren() {
		if c.Weight > 0 && c.Link.IsUsable() {
			p.network.Send(c.Link, network.Message{Kind: wire.MsgCall, Head: w.Bytes})
		}
	}
	if f.Record == nil && f.Notice.Failure != failure {
		f.Notice.Failure = failure
		p.display.UpdateStatus(f.AsDisplay())
	}
	if level != 0 && f.IsWatched {
		p.renewMembership(p.openElectionFeed(f))
	}
	p.considerVolunteering(f, level)
}

// renewMembership answers a call, whose sender may not know of this member. f may be nil.
func (p *Peer) renewMembership(f *feedState) {
	if f != nil && f.isConfirmedMember() && p.env.Now-f.election.askedAt > 3*p.getStep() && p.getCooldownEnd(f) <= p.env.Now {
		f.membership.renewAt, f.membership.actAt = p.env.Now, p.env.Now
		p.feeds.Schedule(f.AsFeed())
	}
}

// handleCall considers a call for volunteers, and passes it down the tree.
func (p *Peer) handleCall(l *network.Link, r *wire.Reader) {
	f, level, failure := feedOf(p.feeds.GetPublic(FeedID(r.GetUint64()))), election.CallLevel(r.GetByte()), feed.GetFailure(r)
	if !r.HasFailed && f != nil && l == f.Parent && (f.Node.FindChild(l) == nil || f.Node.FindChild(l).Weight == 0) {
		if f.Descriptor.IsBatched() {
			f.Notice.Group = feed.DecodeGroupNotice(r)
		}
		p.spreadCall(f, level, failure)
		p.feeds.Schedule(f.AsFeed())
	}
}
