package fetch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/streaming"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// memberTerm is long, because a new member of a popular feed dials the root, the other members and up to 20 first-hop relays.
	memberTerm = 20 * time.Minute
	// minMemberTerm is that of a slow fetcher.
	minMemberTerm = 10 * time.Second
	// firstResponseTime is assumed for a feed that has had no response.
	firstResponseTime = time.Second
	// ReregistrationDelay keeps a member that failed or was too slow from volunteering for its own vacancy.
	ReregistrationDelay = time.Minute
	// MaxCongestedMembershipCount keeps the shortlists of large content filled, whose watchers can all be congested.
	MaxCongestedMembershipCount = 8
)

// membership is a watcher's state while it may have to fetch.
type membership struct {
	registration
	// isFetchingLocally marks the membership of a feed that the peer fetches for itself.
	isFetchingLocally bool
	actAt             wire.Time
	termEnd           wire.Time
	// wasOnSlowPath means that it has volunteered despite that penalty, so its replacement may be no faster.
	wasOnSlowPath bool
	// renewAt is when the others must hear from this member again.
	renewAt wire.Time
	// gateway is that of the address in this member's last message.
	gateway wire.PeerID
	// attemptAt is the planned time of its request, and notBefore a delay that it has added.
	attemptAt, notBefore wire.Time
	// hasRead and wasLate are the reasons for that delay, each of which applies once in a round.
	hasRead, wasLate bool
	// isIdle means that its attempt has passed while the table of its group had nothing to request.
	isIdle bool
	// deferredUntil is the end of the last deferral that it announced.
	deferredUntil wire.Time
	// ineligibleCount counts its results that were too slow, or that its own checks had refused.
	ineligibleCount uint8
	reservation     reservation
	listing         listing
	// missingShare is the most that its share lacked while its version was polled or refused, since it last registered.
	missingShare float64
	anchor       anchor
	Request      *request
	// requestedAt is when it last sent a request, and wasSecond means that it did as the second fetcher.
	requestedAt wire.Time
	wasSecond   bool
	progressAt  wire.Time
	// Outbox is its last result, until a holder has confirmed it.
	Outbox *outgoingResult
}

// runMember does what is due, and sets the time at which that can next change.
func (p *Protocol) runMember(f *Feed) {
	own := f.Membership
	own.actAt = p.resendResult(f)
	// A wait that was counted in steps ends early if the step has shrunk since, as after a time of high latency.
	step := p.getStep()
	own.askAt, own.notBefore = min(own.askAt, p.Now+registrationSteps*step), min(own.notBefore, p.Now+max(registrationSteps*step, gatherDelay))
	if step > driver.TickInterval {
		own.actAt = min(own.actAt, p.Now+driver.TickInterval)
	}
	switch {
	case f.GetStreamState() != streaming.StateStandby:
		own.actAt = min(own.actAt, p.runStream(f))
	case own.Request != nil:
		if p.Now >= own.progressAt {
			p.announceRequest(f)
		}
		own.actAt = min(own.actAt, own.progressAt)
	case !own.isConfirmed:
		p.runRegistration(f)
	case own.missingShare > 1-p.getElectionShare(f)+share.Min:
		// The share that has returned was another side's, which has its own members and requests.
		own.missingShare = 0
		p.askHolders(f, claimRead, 0)
		p.SuspendMembership(f)
	case own.Outbox == nil && p.shouldResign(f):
		p.Resign(f)
	default:
		if p.Now >= own.renewAt {
			f.Election.askedAt = p.Now
			p.broadcastClaim(f, claim{kind: claimJoin, hasRound: f.Election.HasRound(), needsReply: true})
		}
		own.actAt = min(own.actAt, own.renewAt, p.runAttempt(f))
		p.recordMissingShare(f)
		p.updateAnchor(f)
	}
}

// recordMissingShare makes a member whose version is overdue during a split watch for the return of its share.
func (p *Protocol) recordMissingShare(f *Feed) {
	own, e := f.Membership, f.Election
	p.recordShare(f, p.Now, p.getElectionShare(f))
	if p.Now < e.blockedUntil || e.Ledger.CountRecentRequests() > 0 {
		own.missingShare = max(own.missingShare, 1-p.getElectionShare(f))
	}
	if own.missingShare > share.Min {
		own.actAt = min(own.actAt, p.Now+driver.TickInterval)
	}
}

// runAttempt pays if the member's ticket, the contract, the ledger and its own limits allow it now. It returns when to look again.
func (p *Protocol) runAttempt(f *Feed) wire.Time {
	if f.IsStreamedGroup() {
		return p.runStream(f)
	}
	own, e := f.Membership, f.Election
	if !e.Shortlist.Hear(p.getMemberAddress(f), p.Now, p.Now) {
		return p.Now + driver.TickInterval
	}
	if p.mergeRestoredLedger(f); f.IsGroup() {
		p.deferWhileInDeficit(f)
	} else if f.Notice.Requests.Count() > 1 && !p.isBehindTree(f) && f.Record.Compare(e.Record) == 0 {
		// The tree may have the requests of another side of a split.
		e.Ledger.FollowSet(f.getTreeRequests(), f.Notice.CheckedAt, p.Now)
	}
	p.followThresholds(f)
	timing := p.getTiming(f)
	if secondAt := p.runSecondAttempt(f, timing); secondAt != wire.Never {
		return secondAt
	}
	attemptAt := max(e.Shortlist.GetAttemptTime(p.ID, timing), own.notBefore)
	if !own.isFetchingLocally && !e.Shortlist.IsRanked(p.ID) && e.Shortlist.HasRankedMember() && f.Status == driver.StatusLive && f.Notice.DueAt != 0 {
		// Whatever the holders' round says, another peer is fetching while the tree delivers. A long poll shows that by its heartbeats.
		attemptAt = max(attemptAt, min(f.Notice.DueAt+election.UnrankedStepCount*timing.Step, f.Notice.LeaseAt+driver.FreshnessBound))
	}
	rankedAt := e.Shortlist.GetEarliestAttemptTime(p.ID, timing.Step)
	if p.Now < own.reservation.heldUntil && e.Shortlist.CountAnnounced() == 0 {
		// Its rank may have changed since it asked, and the holder refuses the members that are now ahead.
		attemptAt = min(attemptAt, max(timing.StartAt, own.notBefore))
		rankedAt = min(rankedAt, attemptAt)
	}
	isLate := own.attemptAt == attemptAt && p.Now-attemptAt > timing.Step
	own.attemptAt = attemptAt
	gateway, probeAt := p.getUnheardGateway(f, timing), attemptAt-timing.Step*3/4
	switch cooldownEnd := p.getCooldownEnd(f); {
	case p.Now < attemptAt && p.Now < e.blockedUntil:
		return min(attemptAt, e.blockedUntil)
	case p.Now < probeAt && gateway != nil:
		return probeAt
	case p.Now < attemptAt && e.Shortlist.IsFirst(p.ID) && !e.isUnconfirmed() && cooldownEnd <= attemptAt && p.needsReservation(f, nil):
		// The reservation costs no time if it precedes the due time.
		if reserveAt := attemptAt - reservationSteps*p.getStep()*3/4; p.Now < reserveAt {
			return reserveAt
		}
		p.awaitReservation(f)
		return attemptAt
	case p.Now < attemptAt:
		if gateway != nil {
			p.network.ProbeLink(gateway)
		}
		return attemptAt
	case cooldownEnd > p.Now && own.deferredUntil > p.Now:
		return min(cooldownEnd, own.deferredUntil)
	case cooldownEnd > p.Now:
		own.deferredUntil = cooldownEnd
		e.Shortlist.Defer(p.ID, cooldownEnd, p.Now)
		p.broadcastClaim(f, claim{kind: claimDefer, duration: cooldownEnd - p.Now})
		if cooldownEnd-p.Now >= capCooldown {
			f.VolunteerAt = cooldownEnd
		}
		return p.Now + time.Millisecond
	case f.Descriptor.Contract.Timing == record.TimingLongPoll && f.Record.Compare(e.Record) < 0 && p.Now < attemptAt+timing.Step/2:
		// The round's version is still on its way down the tree. A poll that does not name it would return it again.
		return p.Now + gatherDelay
	case isLate && !own.wasLate && !own.isFetchingLocally:
		// The next member's announcement may be waiting behind this timer.
		own.wasLate, own.notBefore = true, p.Now+timing.Step
		return own.notBefore
	case gateway != nil && gateway.GetWaitStart() != 0:
		// The announcements of the members ahead may have been lost with the gateway.
		own.hasRead, own.notBefore = true, p.Now+3*timing.Step
		p.askHolders(f, claimRead, gateway.Peer)
		return own.notBefore
	case p.isBehind(f) && !own.hasRead && !own.isFetchingLocally:
		own.hasRead, own.notBefore = true, p.Now+2*timing.Step
		p.askHolders(f, claimRead, 0)
		return own.notBefore
	case p.isBehindTree(f):
		// The other members rank by the round that they have, so this one keeps its attempt if the next request is already due.
		if p.restartFromTree(f); p.getTiming(f).StartAt > p.Now || e.Ledger.IsNearLimit(p.buildQuery(f)) {
			return p.Now + time.Millisecond
		}
	}
	var selected *batchRequest
	if f.IsGroup() {
		if selected = p.selectBatch(f); selected == nil {
			own.hasRead, own.isIdle = own.hasRead && !f.lacksTable(), true
			return p.Now + max(timing.Step/2, gatherDelay)
		}
		if own.isIdle && !own.isFetchingLocally && !e.Shortlist.IsFirst(p.ID) {
			// The attempts of several members may have passed, and they must still be a step apart.
			own.isIdle, e.blockedUntil = false, p.Now
			return p.Now + time.Millisecond
		}
	}
	if p.needsReservation(f, selected) {
		if askAt := p.awaitReservation(f); askAt != 0 {
			// The wait is not a late timer.
			own.wasLate = true
			return askAt
		}
	} else if f.IsGroup() && own.reservation.askAt != 0 && p.Now >= own.reservation.heldUntil && !e.Shortlist.IsFirst(p.ID) {
		// An item's old request has expired for all waiting members at once, and they must still be a step apart.
		own.reservation, e.blockedUntil = reservation{}, p.Now
		return p.Now + time.Millisecond
	}
	own.reservation = reservation{}
	if p.TakeRequestToken(f); selected != nil {
		p.takeForeignRequestToken(f)
	}
	p.startFetch(f, rankedAt, selected, false)
	return own.progressAt
}

// getUnheardGateway returns the link to the gateway of a member that has two others ahead, if it has carried nothing in this round.
// The leaves of a shortlist all have the root as their gateway, so its crash hides each one's request from the others.
func (p *Protocol) getUnheardGateway(f *Feed, timing election.Timing) *network.Link {
	own, l := f.Membership, p.GetAnnouncementLink(f)
	if l == nil || own.hasRead || own.attemptAt < timing.StartAt+timing.Step*3/2 || l.GetHeardTime() >= timing.StartAt {
		return nil
	}
	return l
}

// isBehind reports whether there are signs of a later round than the member's.
func (p *Protocol) isBehind(f *Feed) bool {
	e, step := f.Election, p.getStep()
	if e.Failure != driver.StatusLive && !e.Shortlist.IsFirst(p.ID) && !p.needsReservation(f, nil) {
		// A failure sends no version down the tree, so a missed Retry-After has no other sign. A reservation brings the round too.
		return true
	}
	return e.Pending != nil || f.lacksTable() || p.isBehindTree(f) || (f.Notice.CheckedAt > e.AnsweredAt+step && f.Notice.DueAt > p.Now+step)
}

// isBehindTree reports whether the tree has delivered a version, or answers with the same one, that the member's ledger lacks.
func (p *Protocol) isBehindTree(f *Feed) bool {
	e := f.Election
	order := f.Record.Compare(e.Record)
	return order > 0 || (order == 0 && f.Notice.CheckedAt > e.AnsweredAt+p.getStep() && f.Notice.Requests.Count() > e.Ledger.CountRequests(p.Now))
}

// restartFromTree continues from the displayed version when no holder has its round.
func (p *Protocol) restartFromTree(f *Feed) {
	defer p.limitReportedUpdate(f, f.Election.takeSnapshot())
	e := f.Election
	p.StartRound(f, p.RebuildRound(f))
	if e.Ledger.FollowSet(f.getTreeRequests(), e.AnsweredAt, p.Now); f.Descriptor.Contract.Timing == record.TimingSampled {
		// A sample has no key, and all peers count its unknown request under one id.
		e.Ledger.Settle(uint32(f.Record.Version), e.AnsweredAt, ledger.Answer{Kind: ledger.AnswerNew, UpdateCount: 1, PublishedAfter: e.AnsweredAt})
	}
	if !f.Membership.isFetchingLocally {
		p.sendVersion(f.getOwnItem(), f.Notice, true, true)
	}
}

// announceRequest tells the members and the holders that a request is open, and for how long they should wait.
// It repeats that until the request is far slower than usual. The next member then goes ahead.
func (p *Protocol) announceRequest(f *Feed) {
	own, e, q := f.Membership, f.Election, f.Membership.Request
	usual := e.responseTime
	if usual == 0 {
		usual = firstResponseTime
	}
	elapsed := p.Now - q.SentAt
	wait := max(usual*5/4, elapsed/2, p.getStep()/2)
	if roundTrip := p.GetConnection(f).RoundTrip; elapsed == 0 && roundTrip != 0 && f.needsFastFailover() && f.Record != nil && len(f.Record.Content) <= initialWindowBytes {
		// One lost segment raises the usual time by half, for several rounds.
		wait = min(wait, max(roundTrip*5/4, usual*3/4, election.ComputeDirectStep(p.network.Transport.GetTypicalRoundTrip())))
	}
	own.progressAt = p.Now + wait
	switch limit := lease.GetStallTime(usual); {
	case q.isLongPoll && q.heartbeatAt != 0:
		own.progressAt = wire.Never
		return
	case q.isLongPoll:
		wait += schedule.HeartbeatInterval
		own.progressAt += schedule.HeartbeatInterval
	case elapsed+wait >= limit:
		wait, own.progressAt = max(limit-elapsed, 0), wire.Never
	}
	c := claim{kind: claimRequest, requestID: q.ledgerID, isOptional: q.isOptional, duration: wait, elapsed: elapsed, share: p.getElectionShare(f), tags: q.batch.listTags()}
	p.recordClaimedRequest(f, p.ID, &c, p.Now)
	p.broadcastClaim(f, c)
}
