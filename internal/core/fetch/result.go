package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// deliverySteps is how long the members wait for the content of an announced version, besides its upload time.
	deliverySteps = 4
	// uploadTimePerByte allows for a slow uplink with a cold congestion window.
	uploadTimePerByte = 60 * time.Microsecond
	maxResendCount    = 3
	// A transfer of under promptFragmentCount fragments goes ahead of all larger ones.
	promptFragmentCount = 4
	// maxDueTimeExcess is how much later than this peer computes it a fetcher may set the due time.
	maxDueTimeExcess = 2 * time.Second
)

// Result is a fetcher's observation with the round that it computed from it.
type Result struct {
	Observation
	// isOvertaken means that the request only has to be entered in the ledger.
	isOvertaken bool
	// deferral is how long the fetcher cannot pay again.
	deferral     time.Duration
	contentBytes int
	Round        Round
	members      []election.Member
	Ledger       ledger.Ledger
}

// outgoingResult is a result that the fetcher repeats until a holder has it and its content.
type outgoingResult struct {
	Result
	resendAt    wire.Time
	resendCount int
}

// EncodeResult returns the body of a MsgResult.
func EncodeResult(sent *Result, list *election.Shortlist, stamp wire.Time) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 256)}
	sent.Encode(&w, stamp)
	w.PutFlags(sent.isOvertaken)
	w.PutDuration(sent.deferral)
	w.PutUvarint(uint64(sent.contentBytes))
	sent.Round.Encode(&w, stamp)
	list.Encode(&w)
	sent.Ledger.Encode(&w, stamp)
	if sent.batch.digest != 0 {
		w.PutUvarint(uint64(sent.batch.updateCount))
		w.PutUvarint(uint64(sent.batch.asOf))
	}
	return w.Bytes
}

func decodeResult(r *wire.Reader, stamp wire.Time, uncertainty time.Duration) *Result {
	received := &Result{Observation: DecodeObservation(r, stamp)}
	r.GetFlags(&received.isOvertaken)
	received.deferral, received.contentBytes = min(r.GetDuration(), schedule.MaxRetryAfter), r.GetCount(1<<20)
	received.Round.Decode(r, stamp, uncertainty)
	received.evidence = received.Round.evidence
	received.members = election.DecodeMembers(r)
	if received.Ledger.Decode(r, stamp); len(r.Bytes) > 0 {
		received.batch.updateCount, received.batch.asOf = r.GetCount(batch.MaxItemCount), int64(min(r.GetUvarint(), record.MaxUnixMilliseconds))
	}
	return received
}

func (p *Protocol) getDeliveryTimeout(contentBytes int) time.Duration {
	return deliverySteps*p.getStep() + time.Duration(contentBytes)*uploadTimePerByte
}

// publishResult computes the next round from this peer's own request, and sends it to the holders and the other members.
func (p *Protocol) publishResult(f *Feed, o *Observation, current *record.Record, isOvertaken bool) {
	e, own := f.Election, f.Membership
	isNew := current.Compare(e.Record) > 0
	sent := Result{Observation: *o, isOvertaken: isOvertaken && !isNew, deferral: max(f.cooldown.until-p.Now, 0), Round: e.Round}
	if isNew {
		sent.contentBytes = len(current.Content)
	}
	isIneligible := (isOvertaken && o.responseTime > lease.GetStallTime(0)) || o.batch.hasRefusedItem
	if isIneligible || f.cooldown.failureCount > 1 || sent.deferral > maxCooldown || o.outcome == driver.OutcomeRejected {
		// The member gives up its place or, if no watcher can take it, ranks last.
		if !o.batch.hasRefusedItem {
			// A refused item may be invalid for every member, so that one stays.
			f.VolunteerAt = max(p.Now+ReregistrationDelay, f.cooldown.until, f.VolunteerAt)
		}
		if isIneligible {
			// Each further time it ranks last for twice as long.
			sent.deferral, own.ineligibleCount = ReregistrationDelay<<own.ineligibleCount, min(own.ineligibleCount+1, 3)
			f.cooldown.ineligibleUntil = p.Now + sent.deferral
		}
	}
	own.deferredUntil = f.cooldown.until
	// The members that this result drops get it too, so that one which is alive registers again.
	former := slices.Clone(e.Shortlist.ListMembers())
	if sent.isOvertaken {
		p.releaseRequest(f, p.ID, &sent, current)
	} else {
		sent.Round = p.advanceRound(f, &e.Round, current, o)
		p.completeRound(f, p.ID, &sent)
		e.Shortlist.RankAll()
	}
	sent.Ledger = e.Ledger
	p.recordObservation(f, o)
	if !o.isHeartbeat {
		e.unconfirmed = ownRequest{o.RequestID, o.ID}
	}
	if n, isKnown := p.buildRoundNotice(f); isKnown && !own.isFetchingLocally && !sent.isOvertaken {
		if p.sendVersion(f.getOwnItem(), n, isNew, false); isNew && current.HasContent && !f.IsGroup() {
			p.awaitStoredItem(f, current, n.CheckedAt)
		}
		// All watchers wait for these copies, so they precede the result and the copies for this peer's own children.
		p.network.Transport.Flush()
	}
	if !own.isFetchingLocally {
		body, announcement := EncodeResult(&sent, &e.Shortlist, p.Now), f.EncodeRecord(e.Record, false)
		p.broadcastResult(f, &sent, body, announcement)
		for _, m := range former {
			if !e.Shortlist.Contains(m.Peer) {
				p.network.SendToPeer(m.Address, wire.MsgResult, f.ID, p.BuildEnvelope(f, Envelope{}, body), announcement)
			}
		}
	}
	if sent.isOvertaken {
		return
	}
	if !own.isFetchingLocally {
		e.askedAt, own.Outbox = p.Now, &outgoingResult{Result: sent, resendAt: p.Now + p.getDeliveryTimeout(sent.contentBytes)/2}
		own.actAt = p.Now
	}
	p.announceRound(f, driver.OriginProvider)
	p.prepareToFetch(f)
	p.Overspend(f)
}

// resendResult repeats an unconfirmed result with its content, on a random route. It returns when that is next due.
func (p *Protocol) resendResult(f *Feed) wire.Time {
	own, e := f.Membership, f.Election
	sent := own.Outbox
	switch {
	case sent == nil:
		return wire.Never
	case p.Now < sent.resendAt:
	case sent.resendCount == maxResendCount || e.AnsweredAt != sent.Round.AnsweredAt:
		own.Outbox = nil
		return wire.Never
	case f.IsLarge() && p.network.Transport.GetUsage().TransferCount > 0 && p.Now < sent.ServedAt+p.getDeliveryTimeout(sent.contentBytes):
		// A second copy would only delay the first.
		sent.resendAt = p.Now + p.getStep()
	default:
		sent.resendCount++
		sent.resendAt, e.askedAt = p.Now+p.getDeliveryTimeout(sent.contentBytes)*time.Duration(sent.resendCount)/2, p.Now
		if n, isKnown := p.buildRoundNotice(f); isKnown {
			p.sendVersion(f.getOwnItem(), n, true, true)
		}
		m := p.network.NewRouted(wire.MsgResult, f.ID, p.BuildEnvelope(f, Envelope{IsForHolder: true}, EncodeResult(&sent.Result, &e.Shortlist, p.Now)))
		m.Record, m.IsScattered = f.EncodeRecord(e.Record, false), true
		p.network.ForwardRouted(m)
	}
	return sent.resendAt
}

func (p *Protocol) recordObservation(f *Feed, o *Observation) {
	e := f.Election
	if e.observationIDs.add(o.ID); !o.isHeartbeat {
		e.observationIDs.add(o.RequestID)
	}
}

// releaseRequest takes in a result that did not end the round.
func (p *Protocol) releaseRequest(f *Feed, fetcher wire.PeerID, done *Result, current *record.Record) {
	e := f.Election
	p.settleRequest(f, &e.Round, current, &done.Observation)
	if e.Shortlist.Release(fetcher); done.deferral > 0 {
		e.Shortlist.Defer(fetcher, done.ServedAt+done.deferral, p.Now)
	}
	// Failures count alike whether their requests overlap or follow each other.
	if !done.hasFailed() || current.Compare(e.Record) != 0 || e.Failures == (election.FailureLog{}) || !e.Failures.Add(done.failure) {
		return
	}
	if e.Failure == driver.StatusLive {
		// Peers get the results in different orders, and must draw the same delay.
		o := done.Observation
		o.ID = uint32(f.ID)
		e.Plan, e.Failure = p.planAfterFailure(f, &e.Round, &o), o.getFailureStatus()
	}
	e.Plan.ObserveRetryAfter(done.ServedAt, e.Failures.LimitRetryAfter(done.retryAfter))
	p.StartRound(f, e.Round)
}

// completeRound ends the round with fetcher's result, and starts that result's round.
func (p *Protocol) completeRound(f *Feed, fetcher wire.PeerID, done *Result) {
	e := f.Election
	timing := p.getTiming(f)
	p.settleResult(f, done)
	if e.Shortlist.Complete(fetcher, p.ID, p.Now, timing); e.Shortlist.Contains(fetcher) {
		p.removeSuspectedMembers(f, done.members)
	}
	if done.deferral > 0 {
		e.Shortlist.Defer(fetcher, done.ServedAt+done.deferral, p.Now)
	}
	// The fetcher's intent has blocked all members but itself, and they must start the next round a step apart.
	e.blockedUntil = min(e.blockedUntil, p.Now)
	if p.StartRound(f, done.Round); f.Membership != nil && (fetcher == p.ID || isListed(done.members, p.ID)) {
		f.Membership.listing = listing{answeredAt: e.AnsweredAt, members: done.members}
	}
	if done.isHeartbeat {
		e.Shortlist.Announce(fetcher, p.ID, e.GetDueTime()+e.responseTime, p.Now, p.getTiming(f))
	} else if poll := e.lastPoll; poll.sentAt > done.ServedAt && poll.deadline > p.Now && !e.observationIDs.contains(poll.requestID) {
		// The next poll starts at once, so its announcement can overtake this result.
		e.Shortlist.Announce(poll.fetcher, p.ID, poll.deadline, p.Now, p.getTiming(f))
	}
}

// HandleResult applies the result of another member's request.
func (p *Protocol) HandleResult(m *network.Routed, r *wire.Reader) {
	f, header := p.openEnvelope(m, r)
	body := r.Bytes
	received := decodeResult(r, m.GetUnbiasedStamp(), m.StampUncertainty)
	// A result without a request could have another id for each recipient, and so use up the version's limit.
	if f == nil || r.HasFailed || (!received.Ledger.HasRequest(received.RequestID) && !f.Election.isAnnouncedBy(m.Origin.Peer, received.RequestID)) {
		return
	}
	// An accepted response has a record, so a result that lacks it is invalid too.
	if len(m.Record) > 0 || (!f.IsGroup() && !received.hasFailed() && received.verdict.IsAccepted()) {
		if received.Round.Record = p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer); received.Round.Record == nil || f.hasSubstitutedRecord(received) {
			if e := f.Election; e.isAnnouncedBy(m.Origin.Peer, received.RequestID) {
				// Left open, the request would count as a lost one toward the version that its fetcher has probably passed.
				e.Ledger.Settle(received.RequestID, p.Now, ledger.Answer{Kind: ledger.AnswerExempt})
			}
			return
		}
		received.Round.evidence.AllowForTransit(received.Round.Record, p.Now-m.GetUnbiasedStamp())
		received.evidence = received.Round.evidence
	}
	defer p.ReconcileElection(f)
	e, current := f.Election, received.Round.Record
	hasContent := current == nil || f.FindContent(current) != nil
	isNew := current.Compare(e.Record) > 0
	// A holder relays only what it has stored.
	if isNew && !hasContent && (header.IsForHolder || !header.IsRelayed) {
		p.awaitContent(f, m, received)
		return
	}
	if isNew || (!e.observationIDs.contains(received.ID) && !e.observationIDs.contains(received.RequestID)) {
		if p.applyResult(f, m, received); f.IsGroup() {
			p.ReconcileGroup(f)
		}
		p.storeHeldLedger(f)
	}
	if header.IsForHolder && current.Compare(e.Record) == 0 {
		if !p.delivery.IsLiteral() || current.Compare(f.Record) <= 0 {
			p.announceRound(f, driver.OriginPeer)
		}
	}
	if m.Mode != network.RouteToKey {
		return
	}
	switch {
	case current.Compare(e.Record) < 0:
		p.sendRound(f, m.Origin, RoundReply{HasState: true}, false)
	case current == nil || f.Holding.GetLatest().Compare(current) >= 0:
		p.sendRound(f, m.Origin, RoundReply{confirmedID: received.ID, HasState: e.hasUnlistedMember(received.members) || e.Ledger.HasRequestBesides(&received.Ledger)}, false)
	case hasContent:
		p.replication.HoldRecord(f.AsReplication(), f.FindContent(current), received.Round.evidence.CheckedAt, m.Origin)
		p.sendRound(f, m.Origin, RoundReply{confirmedID: received.ID}, false)
	}
	if f.Root != nil && !p.Faults.IsOverspending {
		p.relayResult(f, m, &header, received.members, body)
	}
}

// hasSubstitutedRecord reports whether the fetcher or a relay has put an older record of the provider in place of the accepted response.
// Taken for a lagging replica's answer, it would start the next member's request at once and widen the ledger's request gap.
func (f *Feed) hasSubstitutedRecord(received *Result) bool {
	e, current := f.Election, received.Round.Record
	if !f.Descriptor.IsSigned() || received.hasFailed() || !received.verdict.IsAccepted() {
		return false
	}
	order := current.Compare(e.Record)
	if version := f.computeKey(current); version != 0 {
		return order < 0 && version != received.Ledger.GetVersion()
	}
	// A sample has no key. One that was requested after the round's is not older than that, and a new one of the next period is later.
	isOfNextPeriod := received.SentAt > e.AnsweredAt+f.Descriptor.Contract.Period/2
	return (order < 0 && received.SentAt > e.AnsweredAt) || (order == 0 && received.verdict == record.VerdictNew && isOfNextPeriod)
}

func isListed(members []election.Member, peer wire.PeerID) bool {
	return election.IsListed(members, peer)
}

func (e *ElectionState) hasUnlistedMember(listed []election.Member) bool {
	return slices.ContainsFunc(e.Shortlist.ListMembers(), func(m election.Member) bool { return !isListed(listed, m.Peer) })
}

// awaitContent keeps a result until its content arrives. If the fetcher crashes first, the next member fetches it again.
func (p *Protocol) awaitContent(f *Feed, m *network.Routed, received *Result) {
	e := f.Election
	if e.Pending == nil || m.Mode == network.RouteToKey {
		e.Pending = m
	}
	e.isPendingLarge = received.contentBytes > promptFragmentCount*network.MaxBodyBytes
	if version := f.computeKey(received.Round.Record); version != 0 && !received.isHeartbeat && !received.hasFailed() && e.isAnnouncedBy(m.Origin.Peer, received.RequestID) {
		// Whether or not the content comes, the request does not count toward the round's version.
		e.Ledger.Settle(received.RequestID, received.ServedAt, ledger.Answer{Kind: ledger.AnswerHeld, Version: cmp.Or(received.otherVersion, version)})
	}
	deadline := received.ServedAt + p.getDeliveryTimeout(received.contentBytes)
	e.pendingUntil, e.actAt = deadline+driver.FreshnessBound, p.Now+p.getStep()/2
	if p.hearFetcher(f, m, received) {
		e.Shortlist.Announce(m.Origin.Peer, p.ID, deadline, p.Now, p.getTiming(f))
	}
}

// AdoptPendingResult looks at a kept result again, because some content has arrived.
func (p *Protocol) AdoptPendingResult(f *Feed) {
	if e := f.Election; e != nil && e.Pending != nil {
		p.network.SendToSelf(e.Pending)
		e.Pending = nil
	}
}

// applyResult repeats the fetcher's computation. It takes the fetcher's round, so that all
// members agree on the due time, unless that differs too much from its own.
func (p *Protocol) applyResult(f *Feed, m *network.Routed, received *Result) {
	e, o, current, step := f.Election, &received.Observation, received.Round.Record, p.getStep()
	defer p.limitReportedUpdate(f, e.takeSnapshot())
	p.recordObservation(f, o)
	order := current.Compare(e.Record)
	isAnnounced := e.isAnnouncedBy(m.Origin.Peer, o.RequestID)
	isEntitled := isAnnounced || e.Shortlist.IsFirst(m.Origin.Peer)
	if (isEntitled && order >= 0) || f.Membership == nil {
		if f.IsConfirmedMember() && slices.ContainsFunc(received.members, func(m election.Member) bool { return m.IsRanked && !e.Shortlist.Contains(m.Peer) }) {
			// Two members that joined together have missed each other's message, and neither ranks a mere name.
			f.Membership.renewAt = p.Now
		}
		// The new members are ranked after the fetcher's place in the old ranking has been judged.
		defer e.Shortlist.Merge(received.members, f.IsConfirmedMember(), p.Now)
	}
	if order < 0 || (order == 0 && e.HasRound() && (received.isOvertaken || p.isPremature(f, m.Origin.Peer, o) || o.ServedAt < e.AnsweredAt)) {
		if isAnnounced {
			p.hearFetcher(f, m, received)
			p.releaseRequest(f, m.Origin.Peer, received, current)
			p.mergeConcurrentRound(f, received)
			if hasSameLedger(&f.Descriptor.Contract, e.Record, current) {
				p.mergeLedger(f, &received.Ledger)
			}
		}
		return
	}
	if p.sampleObservation(f, current, o); order > 0 && isAnnounced {
		p.removeOutdatedMembers(f, received.members)
	}
	if e.HasRound() {
		p.checkDueTime(f, received)
	} else {
		// This peer's ledger lacks the feed's history.
		e.Ledger.Adopt(&received.Ledger, p.Now)
	}
	own := f.Membership
	if own != nil && own.Request != nil {
		own.Request.isOvertaken = true
	}
	// Any peer can pass on a version. One that only some members listed for that would shift them into the others' steps,
	// and a holder that listed it would drop the members ahead as silent.
	if isAnnounced || (own == nil && e.Shortlist.CountAvailable(p.Now) == 0) || e.Shortlist.IsRanked(m.Origin.Peer) {
		p.hearFetcher(f, m, received)
	}
	hasOtherCount := order > 0 && hasSameLedger(&f.Descriptor.Contract, e.Record, current)
	hasMissedResults := order > 0 && o.ServedAt-e.GetDueTime() >= driver.FreshnessBound && received.Ledger.HasPassed(&e.Ledger)
	if p.completeRound(f, m.Origin.Peer, received); hasMissedResults && received.Ledger.GetVersion() == e.Ledger.GetVersion() {
		// This peer can only guess what the versions in between have earned and exchanged.
		e.Ledger.Adopt(&received.Ledger, p.Now)
	} else {
		e.Ledger.Merge(&received.Ledger, p.Now)
	}
	if hasOtherCount && own != nil {
		// The fetcher took the content for new, so it and the holders may lack this side's requests.
		p.askHolders(f, claimRead, 0)
	}
	if own == nil && isAnnounced {
		e.Shortlist.RemoveUnlisted(received.members, p.Now-2*maxTransitSteps*step, p.Now)
	}
	p.countUnansweredCall(f, len(received.members))
	if f.IsConfirmedMember() {
		p.prepareToFetch(f)
		if !isListed(received.members, p.ID) && (e.Shortlist.IsRanked(p.ID) || m.Stamp-own.confirmedAt > maxTransitSteps*step) {
			p.SuspendMembership(f)
		}
	}
	p.Overspend(f)
}

// isPremature reports whether a result came too early to end the round. A long poll is answered
// whenever the provider chooses, and the fetcher of a failing feed may have seen a new Retry-After or the provider's recovery.
// A group's fetcher may know of a new feed.
func (p *Protocol) isPremature(f *Feed, fetcher wire.PeerID, o *Observation) bool {
	e := f.Election
	isLongPoll, isAnnounced := f.Descriptor.Contract.Timing == record.TimingLongPoll, e.isAnnouncedBy(fetcher, o.RequestID)
	if isLongPoll && !isAnnounced && (!o.isHeartbeat || e.Shortlist.HasOpenRequest(fetcher, p.Now)) {
		// Only a heartbeat can replace a lost announcement, and it must not end another member's open poll.
		return true
	}
	isExempt := isLongPoll || f.IsGroup() || e.Failure != driver.StatusLive
	return o.ServedAt < e.GetDueTime()-p.getStep() && (!isExempt || !isAnnounced)
}

// checkDueTime replaces a received round with this peer's own computation if their due times differ too much.
func (p *Protocol) checkDueTime(f *Feed, received *Result) {
	if f.IsGroup() {
		// The table follows the result. No member pays before its own copy calls for a request.
		return
	}
	e, current := f.Election, received.Round.Record
	computed := p.advanceRound(f, &e.Round, current, &received.Observation)
	isConsecutive := current.Compare(e.Record) == 0 || received.ServedAt-e.GetDueTime() < driver.FreshnessBound
	if excess := received.Round.GetDueTime() - computed.GetDueTime(); isConsecutive && (excess < -p.getStep()/2 || excess > maxDueTimeExcess) {
		received.Round = computed
	}
}

// mergeConcurrentRound takes the later due time of two results that ended the same round.
// Each peer applies the one that arrives first, so the members would otherwise go on in two groups.
func (p *Protocol) mergeConcurrentRound(f *Feed, received *Result) {
	e, step := f.Election, p.getStep()
	isConcurrent := !received.isOvertaken && received.Round.Record.Compare(e.Record) == 0 && (received.ServedAt-e.AnsweredAt).Abs() < maxTransitSteps*step
	if isConcurrent && received.Round.digest > e.digest {
		e.digest = received.Round.digest
		p.StartRound(f, e.Round)
	}
	if excess := received.Round.GetDueTime() - e.GetDueTime(); isConcurrent && excess > step/2 {
		e.Plan.SetDueTime(e.GetDueTime() + min(excess, maxDueTimeExcess))
		p.StartRound(f, e.Round)
	}
}

// HasUnacknowledgedResult reports whether this peer still repeats the result of its own request for f.
func (f *Feed) HasUnacknowledgedResult() bool {
	return f.Membership != nil && f.Membership.Outbox != nil
}

// hearFetcher is hearMember for a result. One that has waited for its content, here or at the root, does not show that its fetcher is slow.
func (p *Protocol) hearFetcher(f *Feed, m *network.Routed, received *Result) bool {
	if received.contentBytes > network.MaxBodyBytes && p.Now-m.Stamp <= p.getDeliveryTimeout(received.contentBytes) {
		return f.Election.Shortlist.Hear(m.Origin, m.Stamp, p.Now)
	}
	return p.hearMember(f, m)
}
