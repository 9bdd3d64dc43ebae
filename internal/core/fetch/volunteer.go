package fetch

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
	// ticketPenalty multiplies the volunteer ticket of a hidden or mobile tab, and of a slow fetcher.
	ticketPenalty = 4
	// From slowRoundTrip on, a member's step exceeds election.ReadinessLead.
	slowRoundTrip = 360 * time.Millisecond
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
	confirmedAt wire.Time
	askAt       wire.Time
	askCount    int
	// listedBy and unlistedBy are the holders whose replies did and did not have this peer on the shortlist.
	listedBy, unlistedBy []wire.PeerID
}

// ConsiderVolunteering draws the watcher's ticket against the threshold that came with an update.
func (p *Protocol) ConsiderVolunteering(watched *Feed, level election.CallLevel) {
	if !p.isCallOutdated(watched) {
		p.answerCall(watched, level, watched.isOverdue(p.Now))
	}
}

// answerCall volunteers if the watcher's ticket is under the threshold of level. isUnserved means that no other peer seems to fetch the feed.
func (p *Protocol) answerCall(watched *Feed, level election.CallLevel, isUnserved bool) {
	if level == 0 || !watched.IsWatched || p.Options.IsReceiveOnly || p.feeds.IsFetchedLocally(watched.AsFeed()) {
		return
	}
	f := p.openElectionFeed(watched)
	// A new member is no anchor, so it could not pay, and would cost the anchors behind it a step.
	if f == nil || f.Membership != nil || (p.isAnchoredSide() && !f.IsGroup() && watched.Record != nil) || p.leavesCallToOthers(watched, f, level == election.CallEveryone && isUnserved) {
		return
	}
	ticket, threshold := election.NewSeed(watched.ID, watched.Record).DrawTicket(p.ID), level.GetThreshold()
	if p.AreTimersThrottled || p.Options.IsMobile || p.isSlowFetcher(f) || p.lacksFirstHopLinks(f) {
		ticket *= ticketPenalty
	}
	if p.delivery.IsSlowFor(f.AsDelivery()) || p.isOnSlowPath() {
		ticket *= ticketPenalty
	}
	if f.IsGroup() {
		ticket = p.penalizeGroupTicket(ticket, level)
	}
	// A tab that has failed, was refused or is overloaded stays out, unless nobody else volunteers.
	isWaiting := (p.Now < max(f.VolunteerAt, f.cooldown.ineligibleUntil) || p.isOverloaded()) && (level != election.CallEveryone || !isUnserved)
	isWaiting = isWaiting || (p.Now < f.spareUntil && watched.isBeingFetched(p.Now))
	// A tab with outdated signers finds the feed overdue while others fetch it.
	isWaiting = isWaiting || (f.cooldown.failureCount > 0 && p.Now-watched.RejectedAt < delivery.OutdatedSignersInterval)
	if (ticket >= threshold && !p.Faults.IsOverspending) || isWaiting || p.getCooldownEnd(f) > p.Now {
		return
	}
	if p.network.IsIndirectLeaf() && watched.isBeingFetched(p.Now) {
		return
	}
	// It would otherwise resign at once beside any other member, also one that cannot pay or that resigns for the same reason.
	f.VolunteerAt = min(f.VolunteerAt, p.Now)
	e := p.OpenElection(f)
	if e.askedAt = 0; e.IsHolder && watched.isOverdue(p.Now) && !f.IsGroup() {
		// A holder keeps its list when it volunteers, and would resign at once behind five members that have crashed.
		p.removeFailedMembers(f)
	}
	// The lowest tickets register first, and so get the places.
	askAt := p.Now + time.Duration(min(ticket/min(threshold, 1), 1)*float64(p.getStep())/2)
	f.Membership = &membership{registration: registration{askAt: askAt}, actAt: askAt, termEnd: p.Now + p.AddJitter(memberTerm), wasOnSlowPath: p.isOnSlowPath()}
	if p.preconnect(f); f != watched {
		p.feeds.Schedule(f.AsFeed())
	}
}

// isSlowFetcher reports whether this peer lacks the uplink or the links to publish f fast, which most other tabs have.
func (p *Protocol) isSlowFetcher(f *Feed) bool {
	return p.delivery.IsSlowFor(f.AsDelivery()) || (p.network.Role == network.RoleRouter && p.network.Roles.TabsPerRouter >= 2) || p.countPinnedLinks() >= maxPinnedLinks ||
		(p.network.Role == network.RoleLeaf && !p.network.HasLinkCapacity(network.ReservePinned))
}

// isOnSlowPath reports whether this peer's messages would lengthen the step of every member behind it.
func (p *Protocol) isOnSlowPath() bool {
	return p.network.Transport.GetTypicalRoundTrip() > slowRoundTrip
}

// isBeingFetched reports whether the tree shows that some peer fetches f on time.
func (f *Feed) isBeingFetched(now wire.Time) bool {
	return f.Status == driver.StatusLive && now < f.Notice.DueAt+callInterval
}

func (f *Feed) isOverdue(now wire.Time) bool { return now > f.Notice.DueAt+maxCallInterval }

// runRegistration registers with the holders until enough of them have answered.
func (p *Protocol) runRegistration(f *Feed) {
	own := f.Membership
	switch {
	case p.Now < own.askAt:
	case p.network.IsIndirectLeaf():
		// The holders have no route to this tab before it has a router.
		p.network.RequestRouter()
		own.askAt = p.Now + p.getStep()/2
	case own.askCount >= 2 && len(own.listedBy) > 0 && len(own.unlistedBy) == 0 && !f.isBeingFetched(p.Now):
		// No second holder answers, on either of two routes. It may only be busy, so that counts only if nobody else fetches.
		p.confirmRegistration(f)
		return
	case own.askCount >= maxRegistrationCount || (len(own.unlistedBy) > 0 && own.askCount >= 2):
		p.withdraw(f)
		return
	default:
		var excluded wire.PeerID
		if len(own.listedBy) > 0 {
			excluded = own.listedBy[0]
		}
		p.askHolders(f, claimRegister, excluded)
		own.askCount++
		own.askAt = p.Now + registrationSteps*p.getStep()
	}
	own.actAt = min(own.actAt, own.askAt)
}

// recordListing takes in whether a holder's reply lists this peer.
func (p *Protocol) recordListing(f *Feed, holder wire.PeerID, isListed bool) {
	own := f.Membership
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
	case len(own.unlistedBy) > len(own.listedBy) && (len(own.unlistedBy) > 1 || len(f.Election.holders) == 0 || holder == f.Election.holders[0]):
		p.withdraw(f)
	}
}

// isRefutedBy reports whether the overfull shortlist of holder ends this peer's membership.
// It does only while that is new and another peer fetches, so one holder cannot stop a feed.
func (p *Protocol) isRefutedBy(f *Feed, holder wire.PeerID) bool {
	own := f.Membership
	isNew := !own.isConfirmed || (own.Request == nil && p.Now-own.confirmedAt < maxTransitSteps*p.getStep())
	return isNew && f.isBeingFetched(p.Now) && slices.Contains(f.Election.holders, holder)
}

func (p *Protocol) confirmRegistration(f *Feed) {
	own := f.Membership
	own.isConfirmed, own.confirmedAt, own.actAt = true, p.Now, p.Now
	// The holders' replies may be several steps old, and the members ahead may have been confirmed only now.
	f.Election.Shortlist.RestartSteps(p.ID, p.Now)
	p.broadcastClaim(f, claim{kind: claimJoin})
	if until := max(f.cooldown.ineligibleUntil, p.Now); until > p.Now || f.cooldown.failureCount > 0 {
		// Tabs that fail, resign and return would otherwise keep the untried members from their turns.
		f.Election.Shortlist.Defer(p.ID, until, p.Now)
		p.broadcastClaim(f, claim{kind: claimDefer, duration: until - p.Now})
	}
	p.prepareToFetch(f)
}

// withdraw gives up a registration that the holders do not list.
func (p *Protocol) withdraw(f *Feed) {
	if p.isActiveAnchor(f) {
		p.confirmRegistration(f)
		return
	}
	// The root's reply can follow the refusals of the other holders.
	if own, holders := f.Membership, f.Election.holders; len(own.listedBy) > 0 || (len(holders) > 0 && len(own.unlistedBy) > 0 && !slices.Contains(own.unlistedBy, holders[0])) {
		p.Resign(f)
	} else {
		p.endMembership(f)
	}
	f.VolunteerAt, f.spareUntil = max(f.VolunteerAt, p.Now+callInterval), p.Now+p.AddJitter(spareVolunteerDelay)
}

// computeCallLevel returns the threshold for volunteers that fills f's shortlist.
func (p *Protocol) computeCallLevel(f *Feed) election.CallLevel {
	e := f.Election
	if e == nil || p.feeds.IsFetchedLocally(f.AsFeed()) || f.Descriptor.IsBatched() {
		return 0
	}
	level := election.ComputeCallLevel(p.network.DistortEstimate(float64(p.countCalledWatchers(f))), e.Shortlist.CountAvailable(p.Now), e.UnansweredCallCount)
	switch {
	case p.Faults.IsOverspending:
		return election.CallEveryone
	case p.limitsCalls(f) && e.Shortlist.CountAvailable(p.Now) > 0 && !p.lacksUploadingMember(f):
		return 0
	}
	return level
}

// removeFailedMembers takes off a holder's list the members whose link has failed, and all once their attempts are overdue.
// It returns when that will be. Members keep their own lists, so this only opens places for volunteers.
func (p *Protocol) removeFailedMembers(f *Feed) (overdueAt wire.Time) {
	list := &f.Election.Shortlist
	for _, m := range slices.Clone(list.ListMembers()) {
		switch l := p.network.Links.GetByPeer(m.Peer); {
		case l == nil || l.State != network.LinkReady || f.Membership != nil:
		case !l.IsUsable():
			list.Remove(m.Peer, p.Now, p.Now)
			p.reportSuspectedMember(f, m.Peer)
		case f.Root != nil && p.Now-l.GetHeardTime() > election.RenewalInterval/3:
			// Between rare updates nothing else would show that a member has crashed.
			p.network.ProbeLink(l)
		}
	}
	if f.Membership == nil && list.Contains(p.ID) {
		// A message sent just before this peer resigned has listed it again. No timeout removes a peer from its own list.
		list.Remove(p.ID, p.Now, p.Now)
	}
	list.RemoveSilent(p.ID, p.Now)
	// A volunteer that the other holders have refused may not have had this one's reply.
	list.RemoveWithdrawn(p.Now-2*registrationSteps*p.allowForLoad(p.getStep()), p.Now)
	timing := p.getTiming(f)
	if f.IsStreamedGroup() {
		timing = p.getStreamTiming(f)
	} else if !list.HasRenewedMember(p.Now) {
		// Members that wait for the ledger still renew. These names and the ledger may be from a former holder.
		timing.StartAt = min(timing.StartAt, f.Election.GetDueTime())
	}
	if f.Record.Compare(f.Election.Record) > 0 && f.Election.HasRound() {
		// This holder has missed a result, and the members are in the round of the tree's version.
		timing.StartAt = max(timing.StartAt, min(f.Notice.DueAt, max(f.Notice.LeaseAt, f.AcceptedAt)+driver.FreshnessBound))
	}
	if !f.IsGroup() && f.Membership == nil && f.Record.Compare(f.Election.Record) <= 0 && f.CountWatchers() > 2*election.ShortlistSize {
		list.MarkWithholders(p.Now - timing.Step)
	}
	timing.Step, timing.ResultStep = p.allowForLoad(timing.Step), p.allowForLoad(timing.ResultStep)
	if overdueAt = list.GetAttemptTime(0, timing); p.Now < overdueAt {
		return overdueAt
	}
	if p.isGroupIdle(f) {
		// The members count their steps from the end of the idle time.
		f.Election.blockedUntil = max(f.Election.blockedUntil, p.Now)
	} else {
		list.RemoveAvailable(p.ID, p.Now)
	}
	return p.Now + driver.TickInterval
}

// runCalls calls for volunteers down the tree while no member is left to fetch an update that would carry the call.
// It returns when to look again.
func (p *Protocol) runCalls(f *Feed) wire.Time {
	e, calls := p.OpenElection(f), f.Calls
	p.announceOverdueVersion(f)
	// The other holders, which the volunteers also ask, may count a longer step.
	overdueAt := p.removeFailedMembers(f)
	switch {
	case p.limitsCalls(f) && !p.lacksUploadingMember(f) && (e.Shortlist.CountAvailable(p.Now) > 0 || calls.limitedCallCount < maxLimitedCallCount):
		return min(overdueAt, p.runLimitedCalls(f))
	case e.Shortlist.CountAvailable(p.Now) > 0 && p.isShortlistDepleted(f):
		return min(overdueAt, p.runLimitedCalls(f))
	case e.Shortlist.CountAvailable(p.Now) > 0 && !p.lacksUploadingMember(f):
		return min(overdueAt, p.Now+maxCallInterval)
	case !p.isConfirmedRoot(f):
		return p.Now + driver.TickInterval
	case p.Now >= calls.callAt:
		calls.callAt = p.Now + min(max(callInterval, 2*p.getStep())*time.Duration(1+e.UnansweredCallCount/4), maxCallInterval)
		// The members may be sending their results to a closer router that this peer has no link to.
		p.hastenRootProbe()
		level := p.computeCallLevel(f)
		e.UnansweredCallCount++
		p.SpreadCall(f, level, e.Failure)
	}
	return calls.callAt
}

// lacksUploadingMember reports whether f's members send results whose large content does not arrive, while a watcher could join them.
// No update then carries the call, and a member whose uplink is full stays listed by its short messages.
func (p *Protocol) lacksUploadingMember(f *Feed) bool {
	e := f.Election
	return e.Pending != nil && e.isPendingLarge && e.Ledger.CountHeld() > 1 && f.isOverdue(p.Now) && e.Shortlist.CountAvailable(p.Now) < min(election.ShortlistSize, int(f.CountWatchers()))
}

// encodeCall returns a call with a threshold or, if quota is not zero, with that quota.
func (f *Feed) encodeCall(level election.CallLevel, failure driver.Status, quota int) []byte {
	w := wire.Writer{}
	w.PutUint64(uint64(f.ID))
	w.PutRaw([]byte{byte(level), byte(failure), byte(quota)})
	if f.Descriptor.IsBatched() {
		f.Notice.Group.Encode(&w)
	}
	return w.Bytes
}

// SpreadCall sends a call for volunteers down the tree, separately from any update.
func (p *Protocol) SpreadCall(f *Feed, level election.CallLevel, failure driver.Status) {
	if f.IsGroup() {
		if level != 0 {
			p.callThroughItems(f)
		}
		return
	}
	call := f.encodeCall(level, failure, 0)
	for _, c := range f.Node.ListChildren() {
		if c.Weight > 0 && c.Link.IsUsable() {
			p.network.Send(c.Link, network.Message{Kind: wire.MsgCall, Head: call})
		}
	}
	if f.Record == nil && f.Notice.Failure != failure {
		f.SetFailure(failure)
		p.display.UpdateStatus(f.AsDisplay())
	}
	if level != 0 && f.IsWatched {
		p.renewMembership(p.openElectionFeed(f))
	}
	// Such a call means that no member is left. The notice's due time can include the wait of a split that has ended since.
	isExpired := !f.Descriptor.IsBatched() && f.Notice.Failure == driver.StatusLive && p.Now > max(f.Notice.LeaseAt, f.Notice.CheckedAt)+driver.FreshnessBound+maxCallInterval
	p.answerCall(f, level, isExpired || f.isOverdue(p.Now))
}

// renewMembership answers a call, whose sender may not know of this member. f may be nil.
func (p *Protocol) renewMembership(f *Feed) {
	if f != nil && f.IsConfirmedMember() && p.Now-f.Election.askedAt > 3*p.getStep() && p.getCooldownEnd(f) <= p.Now {
		f.Membership.renewAt, f.Membership.actAt = p.Now, p.Now
		p.feeds.Schedule(f.AsFeed())
	}
}

// HandleCall considers a call for volunteers, and passes it down the tree.
func (p *Protocol) HandleCall(l *network.Link, r *wire.Reader) {
	f, level, failure := FeedOf(p.feeds.GetPublic(wire.FeedID(r.GetUint64()))), election.CallLevel(r.GetByte()), feed.GetFailure(r)
	quota := r.GetCount(maxCallQuota)
	if !r.HasFailed && f != nil && l == f.Parent && (f.Node.FindChild(l) == nil || f.Node.FindChild(l).Weight == 0) {
		if f.Descriptor.IsBatched() {
			group := feed.DecodeGroupNotice(r)
			// The flag is about the due time of an update, which a call does not have.
			group.IsPaused = f.Notice.Group.IsPaused
			f.SetGroup(group)
		}
		if quota > 0 {
			p.spreadLimitedCall(f, quota, failure, level == reloadCallLevel)
		} else {
			p.SpreadCall(f, level, failure)
		}
		p.feeds.Schedule(f.AsFeed())
	}
}
