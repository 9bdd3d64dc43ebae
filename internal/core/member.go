package core

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	memberTerm = 4 * time.Minute
	// minMemberTerm is that of a poor fetcher.
	minMemberTerm = 10 * time.Second
	// firstResponseTime is assumed for a feed that has had no response.
	firstResponseTime = time.Second
	// reregistrationDelay keeps a member that failed or was too slow from volunteering for its own vacancy.
	reregistrationDelay = time.Minute
	// maxCongestedMembershipCount keeps the shortlists of large content filled, whose watchers can all be congested.
	maxCongestedMembershipCount = 8
)

const (
	maxPinnedLinks = 24
	pinInterval    = 30 * time.Second
)

// membership is a watcher's state while it may have to fetch.
type membership struct {
	registration
	// isAlone marks the membership of a feed that the peer buys for itself.
	isAlone bool
	actAt   Time
	termEnd Time
	// renewAt is when the others must hear from this member again.
	renewAt Time
	// gateway is that of the address in this member's last message.
	gateway PeerID
	// attemptAt is the planned time of its request, and notBefore a delay that it has added.
	attemptAt, notBefore Time
	// hasRead and wasLate are the reasons for that delay, each of which applies once in a round.
	hasRead, wasLate bool
	// isIdle means that its attempt has passed while the table of its group had nothing to request.
	isIdle bool
	// deferredUntil is the end of the last deferral that it announced.
	deferredUntil Time
	// intentAt is when it sent a claimIntent in this round, or zero.
	intentAt Time
	// missingShare is the most that its share lacked while its version was polled or refused, since it last registered.
	missingShare float64
	request      *request
	progressAt   Time
	// outbox is its last result, until a holder has confirmed it.
	outbox *outgoingResult
}

// isConfirmedMember reports whether a holder has listed this peer on f's shortlist.
func (f *feedState) isConfirmedMember() bool { return f.membership != nil && f.membership.isConfirmed }

// getMemberAddress returns the address under which the other members reach this one. A leaf's gateway is its router
// farthest from the feed: the closest would be the root for all members, and its failure would cut them off from each other.
func (p *Peer) getMemberAddress(f *feedState) address {
	if own := f.membership; own != nil && own.gateway != 0 && !p.network.IsAddressOutdated(own.gateway) {
		return address{Peer: p.env.ID, Gateway: own.gateway}
	}
	return p.network.GetAddress(^uint64(f.ID))
}

// reviewMembership starts or ends the membership of a feed that the peer buys alone.
func (p *Peer) reviewMembership(f *feedState) {
	if f.Descriptor.IsBatched() {
		p.reviewLocalGroup(f)
		return
	}
	isAlone := (f.IsWatched || f.hasWatchedItems()) && p.feeds.IsFetchedLocally(f.AsFeed())
	if f.membership != nil && f.membership.isAlone != isAlone {
		p.endMembership(f)
	}
	if own := f.membership; own != nil && own.gateway != 0 && p.network.IsAddressOutdated(own.gateway) {
		own.gateway, own.renewAt, own.actAt = 0, p.env.Now, p.env.Now
	}
	if isAlone && f.membership == nil {
		e := p.openElection(f)
		e.shortlist = election.Shortlist{}
		p.startRound(f, e.round)
		e.shortlist.Hear(address{Peer: p.env.ID, Gateway: p.env.ID}, p.env.Now, p.env.Now)
		f.membership = &membership{isAlone: true, registration: registration{isConfirmed: true}, actAt: p.env.Now, termEnd: never, renewAt: never}
	}
}

// resign leaves the shortlist, and tells the members and the holders.
func (p *Peer) resign(f *feedState) {
	if f.membership == nil {
		return
	}
	if !f.membership.isAlone && f.election.askedAt != 0 {
		c := claim{kind: claimResign}
		if q := f.membership.request; q != nil {
			c.requestID, c.elapsed, c.tags = q.ledgerID, p.env.Now-q.sentAt, q.batch.listTags()
		}
		p.broadcastClaim(f, c)
	}
	p.endMembership(f)
}

func (p *Peer) endMembership(f *feedState) {
	p.cancelFetch(f)
	e := f.election
	f.membership = nil
	if e.isHolder {
		e.shortlist.Remove(p.env.ID, p.env.Now, p.env.Now)
		return
	}
	// The list would be out of date at the next registration. The ledger still holds.
	e.shortlist = election.Shortlist{}
	p.startRound(f, e.round)
}

// suspendMembership makes a member that may have missed rounds catch up with the holders before it pays.
func (p *Peer) suspendMembership(f *feedState) {
	if own := f.membership; own != nil && !own.isAlone {
		own.registration, own.outbox, own.actAt = registration{askAt: p.env.Now}, nil, p.env.Now
	}
}

// runMember does what is due, and sets the time at which that can next change.
func (p *Peer) runMember(f *feedState) {
	own := f.membership
	own.actAt = p.resendResult(f)
	// A wait that was counted in steps ends early if the step has shrunk since, as after a time of high latency.
	step := p.getStep()
	own.askAt, own.notBefore = min(own.askAt, p.env.Now+registrationSteps*step), min(own.notBefore, p.env.Now+max(registrationSteps*step, gatherDelay))
	if step > driver.TickInterval {
		own.actAt = min(own.actAt, p.env.Now+driver.TickInterval)
	}
	switch {
	case own.request != nil:
		if p.env.Now >= own.progressAt {
			p.announceRequest(f)
		}
		own.actAt = min(own.actAt, own.progressAt)
	case !own.isConfirmed:
		p.runRegistration(f)
	case own.missingShare > 1-p.getElectionShare(f)+share.Min:
		// The share that has returned was another side's, which has its own members and requests.
		own.missingShare = 0
		p.askHolders(f, claimRead, 0)
		p.suspendMembership(f)
	case own.outbox == nil && p.shouldResign(f):
		p.resign(f)
	default:
		if p.env.Now >= own.renewAt {
			f.election.askedAt = p.env.Now
			p.broadcastClaim(f, claim{kind: claimJoin, hasRound: f.election.hasRound(), needsReply: true})
		}
		own.actAt = min(own.actAt, own.renewAt, p.runAttempt(f))
		p.noteMissingShare(f)
	}
}

// noteMissingShare makes a member whose version is overdue during a split watch for the return of its share.
func (p *Peer) noteMissingShare(f *feedState) {
	own, e := f.membership, f.election
	if p.env.Now < e.blockedUntil || e.ledger.HasRepeatedRequest() {
		own.missingShare = max(own.missingShare, 1-p.getElectionShare(f))
	}
	if own.missingShare > share.Min {
		own.actAt = min(own.actAt, p.env.Now+driver.TickInterval)
	}
}

// shouldResign reports whether the member should leave its place to another watcher.
func (p *Peer) shouldResign(f *feedState) bool {
	own, list := f.membership, &f.election.shortlist
	members := list.ListMembers()
	switch {
	case own.isAlone || len(members) == 0:
		return false
	case list.IsSurplus(p.env.ID):
		return true
	case p.isOverloaded() && !list.IsFirst(p.env.ID) && list.CountAvailable(p.env.Now) > 1:
		f.volunteerAt = max(f.volunteerAt, p.env.Now+reregistrationDelay)
		return true
	case f.IsGroup() && p.shouldLeaveGroup(f):
		return true
	case int(f.countWatchers()) <= len(members) && !f.IsGroup():
		return false
	case p.env.Now < f.volunteerAt:
		return len(members) > 1
	case f.countWatchers() >= delivery.PopularWeight && len(members) >= election.ShortlistSize && !isListed(members[:election.ShortlistSize-2], p.env.ID) && p.isPoorFetcher(f):
		return p.env.Now-own.confirmedAt > minMemberTerm
	}
	return p.env.Now >= own.termEnd && len(members) >= election.ShortlistSize-1 && members[len(members)-1].Peer == p.env.ID
}

// isOverloaded reports whether the peer's uplink is congested while it is on many shortlists.
func (p *Peer) isOverloaded() bool {
	if !p.network.IsCongested() {
		return false
	}
	count := 0
	for _, entry := range p.feeds.Entries {
		if own := feedOf(entry.Feed).membership; own != nil && !own.isAlone {
			count++
		}
	}
	return count > maxCongestedMembershipCount
}

// runAttempt pays if the member's ticket, the contract, the ledger and its own limits allow it now. It returns when to look again.
func (p *Peer) runAttempt(f *feedState) Time {
	own, e := f.membership, f.election
	if !e.shortlist.Hear(p.getMemberAddress(f), p.env.Now, p.env.Now) {
		return p.env.Now + driver.TickInterval
	}
	if f.IsGroup() {
		p.adoptGroupLedger(f)
		p.deferWhileInDebt(f)
	}
	p.addRestoredAnswers(f, p.findRestoredLedger(f.ID))
	timing := p.getTiming(f)
	rankedAttemptAt := e.shortlist.GetAttemptTime(p.env.ID, timing)
	attemptAt := max(rankedAttemptAt, own.notBefore)
	if !own.isAlone && !e.shortlist.IsRanked(p.env.ID) && f.Status == driver.StatusLive && f.Notice.DueAt != 0 {
		// Whatever the holders say, another peer is fetching while the tree delivers. A long poll shows that by its heartbeats.
		attemptAt = max(attemptAt, min(f.Notice.DueAt+election.UnrankedStepCount*timing.Step, f.Notice.LeaseAt+driver.FreshnessBound))
	}
	isLate := own.attemptAt == attemptAt && p.env.Now-attemptAt > timing.Step
	own.attemptAt = attemptAt
	rankedAt := e.shortlist.GetEarliestAttemptTime(p.env.ID, timing.Step)
	gateway, probeAt := p.getUnheardGateway(own, timing), attemptAt-timing.Step*3/4
	switch cooldownEnd := p.getCooldownEnd(f); {
	case p.env.Now < attemptAt && p.env.Now < e.blockedUntil:
		return min(attemptAt, e.blockedUntil)
	case p.env.Now < probeAt && gateway != nil:
		return probeAt
	case p.env.Now < attemptAt:
		if gateway != nil {
			p.network.ProbeLink(gateway)
		}
		return attemptAt
	case cooldownEnd > p.env.Now && own.deferredUntil > p.env.Now:
		return min(cooldownEnd, own.deferredUntil)
	case cooldownEnd > p.env.Now:
		own.deferredUntil = cooldownEnd
		e.shortlist.Defer(p.env.ID, cooldownEnd, p.env.Now)
		p.broadcastClaim(f, claim{kind: claimDefer, duration: cooldownEnd - p.env.Now})
		if cooldownEnd-p.env.Now >= capCooldown {
			f.volunteerAt = cooldownEnd
		}
		return p.env.Now + time.Millisecond
	case p.needsConfirmation(f):
		// The wait is not a late timer.
		own.attemptAt = 0
		return p.awaitConfirmation(f)
	case f.Descriptor.Contract.Timing == record.TimingLongPoll && f.Record.Compare(e.record) < 0 && p.env.Now < attemptAt+timing.Step/2:
		// The round's version is still on its way down the tree. A poll that does not name it would return it again.
		return p.env.Now + gatherDelay
	case isLate && !own.wasLate && !own.isAlone:
		// The next member's announcement may be waiting behind this timer.
		own.wasLate, own.notBefore = true, p.env.Now+timing.Step
		return own.notBefore
	case gateway != nil && gateway.GetWaitStart() != 0:
		// The announcements of the members ahead may have been lost with the gateway.
		own.hasRead, own.notBefore = true, p.env.Now+3*timing.Step
		p.askHolders(f, claimRead, gateway.Peer)
		return own.notBefore
	case p.isBehind(f) && !own.hasRead && !own.isAlone:
		own.hasRead, own.notBefore = true, p.env.Now+2*timing.Step
		p.askHolders(f, claimRead, 0)
		return own.notBefore
	case p.isBehindTree(f):
		// The other members rank by the round that they have, so this one keeps its attempt if the next request is already due.
		if p.restartFromTree(f); p.getTiming(f).StartAt > p.env.Now || e.ledger.IsNearVersionLimit(p.env.Now, &f.Descriptor.Contract) {
			return p.env.Now + time.Millisecond
		}
	}
	var selected *batchRequest
	if f.IsGroup() {
		if selected = p.selectBatch(f); selected == nil {
			own.hasRead, own.isIdle = own.hasRead && !f.lacksTable(), true
			return p.env.Now + max(timing.Step/2, gatherDelay)
		}
		if own.isIdle && !own.isAlone && !e.shortlist.IsFirst(p.env.ID) {
			// The attempts of several members may have passed, and they must still be a step apart.
			own.isIdle, e.blockedUntil = false, p.env.Now
			return p.env.Now + time.Millisecond
		}
	}
	isNearLimit := e.ledger.IsNearVersionLimit(p.env.Now, &f.Descriptor.Contract) || (selected != nil && batch.AreNearLimit(selected.items, p.env.Now, selected.share))
	// A split's side has a lower limit. A version's second request is exempt, because it is expected to find the next one.
	isNearLimit = isNearLimit || (selected == nil && e.ledger.CountAnswers(p.env.Now) >= max(p.getVersionLimit(f)-1, 2))
	isNearLimit = isNearLimit || p.isNearRestoredLimit(f, selected) || (selected == nil && e.ledger.IsNearLostRequestLimit(p.env.Now, &f.Descriptor.Contract))
	if !own.isAlone && ((own.intentAt == 0 && isNearLimit) || p.mayFollowUnseenRequests(f, rankedAttemptAt)) {
		// Members with different lists, as after a split, can each rank first.
		own.intentAt, own.notBefore = p.env.Now, p.env.Now+intentSteps*timing.Step
		p.broadcastClaim(f, claim{kind: claimIntent})
		p.askHolders(f, claimRead, 0)
		return own.notBefore
	}
	own.intentAt = 0
	if p.takeRequestToken(f); selected != nil {
		p.takeForeignRequestToken(f)
	}
	p.startFetch(f, rankedAt, selected)
	return own.progressAt
}

// getUnheardGateway returns the link to the gateway of a member that has two others ahead, if it has carried nothing in this round.
// The leaves of a shortlist all have the root as their gateway, so its crash hides each one's request from the others.
func (p *Peer) getUnheardGateway(own *membership, timing election.Timing) *network.Link {
	l := p.network.Links.GetByPeer(own.gateway)
	if l == nil || own.hasRead || own.attemptAt < timing.StartAt+timing.Step*3/2 || l.GetHeardTime() >= timing.StartAt {
		return nil
	}
	return l
}

// isBehind reports whether there are signs of a later round than the member's.
func (p *Peer) isBehind(f *feedState) bool {
	e, step := f.election, p.getStep()
	if e.failure != driver.StatusLive && !e.shortlist.IsFirst(p.env.ID) {
		// A failure sends no version down the tree, so a missed Retry-After has no other sign.
		return true
	}
	if !e.shortlist.IsRanked(p.env.ID) && p.env.Now-e.repliedAt > 2*step {
		// The fetchers may not know of this member.
		return true
	}
	return e.pending != nil || f.lacksTable() || p.isBehindTree(f) || (f.Notice.CheckedAt > e.answeredAt+step && f.Notice.DueAt > p.env.Now+step)
}

// isBehindTree reports whether the tree has delivered a version, or answers with the same one, that the member's ledger lacks.
func (p *Peer) isBehindTree(f *feedState) bool {
	e := f.election
	order := f.Record.Compare(e.record)
	return order > 0 || (order == 0 && f.Notice.CheckedAt > e.answeredAt+p.getStep() && int(f.Notice.RequestCount) > p.countRequests(f))
}

// restartFromTree continues from the displayed version when no holder has its round.
func (p *Peer) restartFromTree(f *feedState) {
	defer p.limitReportedUpdate(f, f.election.takeSnapshot())
	previous, rebuilt := f.election.round, p.rebuildRound(f)
	if f.Notice.RequestCount == schedule.MaxRequestsPerVersion-1 {
		// The ledger lacks the times of those requests, so only the notice shows whether the last one is kept for a pause.
		rebuilt.plan.SetDueTime(f.Notice.DueAt)
	}
	p.startRound(f, rebuilt)
	// Somebody has paid for that version.
	id := f.computeStandInID(f.Record)
	p.settleRequest(f, &previous, f.Record, &observation{requestID: id, sentAt: f.election.answeredAt, servedAt: f.election.answeredAt, readAt: f.election.answeredAt})
	f.election.ledger.AddStandIns(id, int(f.Notice.RequestCount)-p.countRequests(f))
	if !f.membership.isAlone {
		p.sendVersion(f, f.Notice, true, true)
	}
}

// computeStandInID returns the id under which all peers count an unknown request that found version.
func (f *feedState) computeStandInID(version *Record) uint32 {
	return uint32(version.Version) ^ uint32(f.ID)
}

// announceRequest tells the members and the holders that a request is open, and for how long they should wait.
// It repeats that until the request is far slower than usual. The next member then goes ahead.
func (p *Peer) announceRequest(f *feedState) {
	own, e, q := f.membership, f.election, f.membership.request
	usual := e.responseTime
	if usual == 0 {
		usual = firstResponseTime
	}
	elapsed := p.env.Now - q.sentAt
	wait := max(usual*3/2, elapsed/2, p.getStep()/2)
	own.progressAt = p.env.Now + wait
	switch limit := lease.GetStallTime(usual); {
	case q.isLongPoll && q.heartbeatAt != 0:
		own.progressAt = never
		return
	case q.isLongPoll:
		wait += schedule.HeartbeatInterval
		own.progressAt += schedule.HeartbeatInterval
	case elapsed+wait >= limit:
		wait, own.progressAt = max(limit-elapsed, 0), never
	}
	c := claim{kind: claimRequest, requestID: q.ledgerID, duration: wait, elapsed: elapsed, share: p.getElectionShare(f), tags: q.batch.listTags()}
	p.noteRequest(f, p.env.ID, &c, p.env.Now)
	p.broadcastClaim(f, c)
}

// prepareToFetch opens the provider connection and, within the link budget, direct links to the holders.
func (p *Peer) prepareToFetch(f *feedState) {
	e := f.election
	p.preconnect(f)
	holders := e.holders
	if (f.countWatchers() < delivery.PopularWeight || len(e.tops) > 0) && !f.IsStarved(p.env.Now) {
		holders = holders[:min(1, len(holders))]
	}
	for _, holder := range holders {
		p.pinLink(f, address{Peer: holder, Gateway: holder}, false)
	}
	p.linkToTops(f)
	p.linkToGroup(f)
}

// pinLink opens or keeps a link until after f's next request.
func (p *Peer) pinLink(f *feedState, to address, mayBeLeaf bool) {
	l, limit := p.network.Links.GetByPeer(to.Peer), maxPinnedLinks
	if f.IsGroup() {
		limit = batch.GroupSize
	}
	if l == nil && to.Peer != p.env.ID && p.network.Role != network.RoleJoining && p.network.HasLinkCapacity(network.ReservePinned) && p.network.FindUnreachable(to.Peer) == nil && p.countPinnedLinks() < limit &&
		p.network.TakeDialTokens(transport.UrgencyIdle) {
		l = p.network.Dial(to.Peer, p.network.NewRouted(wire.MsgOffer, 0, nil).AddressTo(to), network.OfferTerms{Reserve: 1, Purpose: network.PurposeSlot * network.Purpose(driver.CompareBools(mayBeLeaf, false))})
	}
	if l != nil && (l.PinnedUntil > p.env.Now || l.Setup != nil || p.countPinnedLinks() < limit) {
		l.PinnedUntil = max(l.PinnedUntil, max(f.election.getDueTime(), p.env.Now)+pinInterval)
	}
}

func (p *Peer) countPinnedLinks() (count int) {
	for _, l := range p.network.Links.All {
		if l.PinnedUntil > p.env.Now {
			count++
		}
	}
	return count
}

// setMemberOrigin makes the address under which the other members know this peer the origin of m, if it is a member for m's feed.
func (p *Peer) setMemberOrigin(m *network.Routed) {
	if f := feedOf(p.feeds.GetPublic(m.Feed)); f != nil && f.isConfirmedMember() {
		m.Origin = p.getMemberAddress(f)
	}
}
