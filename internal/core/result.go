package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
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

// result is a fetcher's observation with the round that it computed from it.
type result struct {
	observation
	// isOvertaken means that the request only has to be entered in the ledger.
	isOvertaken bool
	// deferral is how long the fetcher cannot pay again.
	deferral     time.Duration
	contentBytes int
	round        round
	members      []election.Member
	ledger       schedule.Ledger
}

// outgoingResult is a result that the fetcher repeats until a holder has it and its content.
type outgoingResult struct {
	result
	resendAt    Time
	resendCount int
}

// encodeResult returns the body of a MsgResult.
func encodeResult(sent *result, list *election.Shortlist, stamp Time) []byte {
	w := wire.Writer{Bytes: make([]byte, 0, 256)}
	sent.encode(&w, stamp)
	w.PutFlags(sent.isOvertaken)
	w.PutDuration(sent.deferral)
	w.PutUvarint(uint64(sent.contentBytes))
	sent.round.encode(&w, stamp)
	list.Encode(&w)
	sent.ledger.Encode(&w, stamp)
	if sent.batch.digest != 0 {
		w.PutUvarint(uint64(sent.batch.updateCount))
		w.PutUvarint(uint64(sent.batch.asOf))
	}
	return w.Bytes
}

func decodeResult(r *wire.Reader, stamp Time, uncertainty time.Duration) *result {
	received := &result{observation: decodeObservation(r, stamp)}
	r.GetFlags(&received.isOvertaken)
	received.deferral, received.contentBytes = min(r.GetDuration(), schedule.MaxRetryAfter), r.GetCount(1<<20)
	received.round.decode(r, stamp, uncertainty)
	received.evidence = received.round.evidence
	received.members = election.DecodeMembers(r)
	if received.ledger.Decode(r, stamp); len(r.Bytes) > 0 {
		received.batch.updateCount, received.batch.asOf = r.GetCount(batch.MaxItemCount), int64(min(r.GetUvarint(), record.MaxUnixMilliseconds))
	}
	return received
}

func (p *Peer) getDeliveryTimeout(contentBytes int) time.Duration {
	return deliverySteps*p.getStep() + time.Duration(contentBytes)*uploadTimePerByte
}

// publishResult computes the next round from this peer's own request, and sends it to the holders and the other members.
func (p *Peer) publishResult(f *feedState, o *observation, current *Record, isOvertaken bool) {
	e, own := f.election, f.membership
	isNew := current.Compare(e.record) > 0
	sent := result{observation: *o, isOvertaken: isOvertaken && !isNew, deferral: max(f.cooldown.until-p.env.Now, 0), round: e.round}
	if isNew {
		sent.contentBytes = len(current.Content)
	}
	isUnfit := (isOvertaken && o.responseTime > lease.GetStallTime(0)) || o.batch.hasRefusedItem
	if isUnfit || f.cooldown.failureCount > 1 || sent.deferral > maxCooldown || o.outcome == driver.OutcomeRejected {
		// The member gives up its place or, if no watcher can take it, ranks last.
		f.volunteerAt = max(p.env.Now+reregistrationDelay, f.cooldown.until, f.volunteerAt)
		if isUnfit {
			sent.deferral = reregistrationDelay
		}
	}
	own.deferredUntil = f.cooldown.until
	// The members that this result drops get it too, so that one which is alive registers again.
	former := slices.Clone(e.shortlist.ListMembers())
	if sent.isOvertaken {
		p.releaseRequest(f, p.env.ID, &sent, current)
	} else {
		sent.round = p.advanceRound(f, &e.round, current, o)
		p.completeRound(f, p.env.ID, &sent)
		e.shortlist.RankAll()
	}
	sent.ledger = e.ledger
	p.noteObservation(f, o)
	if !o.isHeartbeat {
		e.unconfirmed = ownRequest{o.requestID, o.id}
	}
	if n, isKnown := p.buildRoundNotice(f); isKnown && !own.isAlone && !sent.isOvertaken {
		if p.sendVersion(f, n, isNew, false); isNew && current.HasContent && !f.IsGroup() {
			p.awaitStoredItem(f, current)
		}
		// All watchers wait for these copies, so they precede the result and the copies for this peer's own children.
		p.network.Transport.Flush()
	}
	if !own.isAlone {
		body, announcement := encodeResult(&sent, &e.shortlist, p.env.Now), f.EncodeRecord(e.record, false)
		p.broadcast(f, wire.MsgResult, body, announcement)
		for _, m := range former {
			if !e.shortlist.Contains(m.Peer) {
				p.network.SendToPeer(m.Address, wire.MsgResult, f.ID, p.buildEnvelope(f, envelope{}, body), announcement)
			}
		}
	}
	if sent.isOvertaken {
		return
	}
	if !own.isAlone {
		e.askedAt, own.outbox = p.env.Now, &outgoingResult{result: sent, resendAt: p.env.Now + p.getDeliveryTimeout(sent.contentBytes)/2}
		own.actAt = p.env.Now
	}
	p.announceRound(f, driver.OriginProvider)
	p.prepareToFetch(f)
	p.overspend(f)
}

// resendResult repeats an unconfirmed result with its content, on a random route. It returns when that is next due.
func (p *Peer) resendResult(f *feedState) Time {
	own, e := f.membership, f.election
	sent := own.outbox
	switch {
	case sent == nil:
		return never
	case p.env.Now < sent.resendAt:
	case sent.resendCount == maxResendCount || e.answeredAt != sent.round.answeredAt:
		own.outbox = nil
		return never
	case f.IsLarge() && p.network.Transport.GetUsage().TransferCount > 0 && p.env.Now < sent.servedAt+p.getDeliveryTimeout(sent.contentBytes):
		// A second copy would only delay the first.
		sent.resendAt = p.env.Now + p.getStep()
	default:
		sent.resendCount++
		sent.resendAt, e.askedAt = p.env.Now+p.getDeliveryTimeout(sent.contentBytes)*time.Duration(sent.resendCount)/2, p.env.Now
		if n, isKnown := p.buildRoundNotice(f); isKnown {
			p.sendVersion(f, n, true, true)
		}
		m := p.network.NewRouted(wire.MsgResult, f.ID, p.buildEnvelope(f, envelope{isForHolder: true}, encodeResult(&sent.result, &e.shortlist, p.env.Now)))
		m.Record, m.IsScattered = f.EncodeRecord(e.record, false), true
		p.network.ForwardRouted(m)
	}
	return sent.resendAt
}

func (p *Peer) noteObservation(f *feedState, o *observation) {
	e := f.election
	if e.observationIDs.add(o.id); !o.isHeartbeat {
		e.observationIDs.add(o.requestID)
	}
}

// releaseRequest takes in a result that did not end the round.
func (p *Peer) releaseRequest(f *feedState, fetcher PeerID, done *result, current *Record) {
	e := f.election
	p.settleRequest(f, &e.round, current, &done.observation)
	if e.shortlist.Release(fetcher); done.deferral > 0 {
		e.shortlist.Defer(fetcher, done.servedAt+done.deferral, p.env.Now)
	}
	// Failures count alike whether their requests overlap or follow each other.
	if !done.hasFailed() || current.Compare(e.record) != 0 || e.failures == (election.FailureLog{}) || !e.failures.Add(done.failure) {
		return
	}
	if e.failure == driver.StatusLive {
		// Peers get the results in different orders, and must draw the same delay.
		o := done.observation
		o.id = uint32(f.ID)
		e.plan, e.failure = p.planAfterFailure(f, &e.round, &o), o.getFailureStatus()
	}
	e.plan.ObserveRetryAfter(done.servedAt, e.failures.LimitRetryAfter(done.retryAfter))
	p.startRound(f, e.round)
}

// completeRound ends the round with fetcher's result, and starts that result's round.
func (p *Peer) completeRound(f *feedState, fetcher PeerID, done *result) {
	e := f.election
	timing := p.getTiming(f)
	p.settleRequest(f, p.settleMissedUpdate(f, done), done.round.record, &done.observation)
	e.shortlist.Complete(fetcher, p.env.ID, p.env.Now, timing)
	if done.deferral > 0 {
		e.shortlist.Defer(fetcher, done.servedAt+done.deferral, p.env.Now)
	}
	p.startRound(f, done.round)
	if done.isHeartbeat {
		e.shortlist.Announce(fetcher, p.env.ID, e.getDueTime()+e.responseTime, p.env.Now, p.getTiming(f))
	} else if poll := e.lastPoll; poll.sentAt > done.servedAt && poll.deadline > p.env.Now && !e.observationIDs.contains(poll.requestID) {
		// The next poll starts at once, so its announcement can overtake this result.
		e.shortlist.Announce(poll.fetcher, p.env.ID, poll.deadline, p.env.Now, p.getTiming(f))
	}
}

// handleResult applies the result of another member's request.
func (p *Peer) handleResult(m *network.Routed, r *wire.Reader) {
	f, header := p.openEnvelope(m, r)
	body := r.Bytes
	received := decodeResult(r, m.GetUnbiasedStamp(), m.StampUncertainty)
	// A result without a request could have another id for each recipient, and so use up the version's limit.
	if f == nil || r.HasFailed || (!received.ledger.HasRequest(received.requestID) && !f.election.isAnnouncedBy(m.Origin.Peer, received.requestID)) {
		return
	}
	if len(m.Record) > 0 {
		if received.round.record = p.feeds.VerifyRecord(f.AsFeed(), m.Record, m.Origin.Peer); received.round.record == nil {
			return
		}
		received.round.evidence.AllowForTransit(received.round.record, p.env.Now-m.GetUnbiasedStamp())
		received.evidence = received.round.evidence
	}
	defer p.reviewElection(f)
	e, current := f.election, received.round.record
	hasContent := current == nil || f.FindContent(current) != nil
	isNew := current.Compare(e.record) > 0
	// A holder relays only what it has stored.
	if isNew && !hasContent && (header.isForHolder || !header.isRelayed) {
		p.awaitContent(f, m, received)
		return
	}
	if isNew || (!e.observationIDs.contains(received.id) && !e.observationIDs.contains(received.requestID)) {
		if p.applyResult(f, m, received); f.IsGroup() {
			p.reviewGroup(f)
		}
		p.storeHeldLedger(f)
	}
	if header.isForHolder && current.Compare(e.record) == 0 {
		if !p.delivery.IsLiteral() || current.Compare(f.Record) <= 0 {
			p.announceRound(f, driver.OriginPeer)
		}
	}
	if m.Mode != network.RouteToKey {
		return
	}
	switch {
	case current.Compare(e.record) < 0:
		p.sendRound(f, m.Origin, roundReply{hasState: true}, false)
	case current == nil || f.Holding.GetLatest().Compare(current) >= 0:
		p.sendRound(f, m.Origin, roundReply{confirmedID: received.id, hasState: e.hasUnlistedMember(received.members) || e.ledger.HasRequestBesides(&received.ledger)}, false)
	case hasContent:
		p.replication.HoldRecord(f.AsReplication(), f.FindContent(current), m.Origin)
		p.sendRound(f, m.Origin, roundReply{confirmedID: received.id}, false)
	}
	if f.Root != nil && !p.env.Faults.IsOverspending {
		p.relayToHolders(f, m, body, header.holders[min(1, len(header.holders)):])
		p.relayToMembers(f, m, body, func(peer PeerID) bool {
			return p.network.Links.GetUsable(peer) != nil || !isListed(received.members, peer)
		})
	}
}

func isListed(members []election.Member, peer PeerID) bool {
	return slices.ContainsFunc(members, func(m election.Member) bool { return m.Peer == peer })
}

func (e *electionState) hasUnlistedMember(listed []election.Member) bool {
	return slices.ContainsFunc(e.shortlist.ListMembers(), func(m election.Member) bool { return !isListed(listed, m.Peer) })
}

// awaitContent keeps a result until its content arrives. If the fetcher crashes first, the next member fetches it again.
func (p *Peer) awaitContent(f *feedState, m *network.Routed, received *result) {
	e := f.election
	if e.pending == nil || m.Mode == network.RouteToKey {
		e.pending = m
	}
	e.isPendingLarge = received.contentBytes > promptFragmentCount*network.MaxBodyBytes
	e.ledger.RemoveReplacedRequests(&received.ledger, func(id uint32) bool { return e.isAnnouncedBy(m.Origin.Peer, id) })
	deadline := received.servedAt + p.getDeliveryTimeout(received.contentBytes)
	e.pendingUntil, e.actAt = deadline+driver.FreshnessBound, p.env.Now+p.getStep()/2
	if p.hearFetcher(f, m, received) {
		e.shortlist.Announce(m.Origin.Peer, p.env.ID, deadline, p.env.Now, p.getTiming(f))
	}
}

// adoptPendingResult looks at a kept result again, because some content has arrived.
func (p *Peer) adoptPendingResult(f *feedState) {
	if e := f.election; e != nil && e.pending != nil {
		p.network.Loopback, e.pending = append(p.network.Loopback, e.pending), nil
	}
}

// applyResult repeats the fetcher's computation. It takes the fetcher's round, so that all
// members agree on the due time, unless that differs too much from its own.
func (p *Peer) applyResult(f *feedState, m *network.Routed, received *result) {
	e, o, current, step := f.election, &received.observation, received.round.record, p.getStep()
	defer p.limitReportedUpdate(f, e.takeSnapshot())
	p.noteObservation(f, o)
	order := current.Compare(e.record)
	isAnnounced := e.isAnnouncedBy(m.Origin.Peer, o.requestID)
	isEntitled := isAnnounced || e.shortlist.IsFirst(m.Origin.Peer)
	if (isEntitled && order >= 0) || f.membership == nil {
		if f.isConfirmedMember() && slices.ContainsFunc(received.members, func(m election.Member) bool { return m.IsRanked && !e.shortlist.Contains(m.Peer) }) {
			// Two members that joined together have missed each other's message, and neither ranks a mere name.
			f.membership.renewAt = p.env.Now
		}
		// The new members are ranked after the fetcher's place in the old ranking has been judged.
		defer e.shortlist.Merge(received.members, f.isConfirmedMember(), p.env.Now)
	}
	if order < 0 || (order == 0 && e.hasRound() && (received.isOvertaken || p.isPremature(f, m.Origin.Peer, o) || o.servedAt < e.answeredAt)) {
		if isAnnounced {
			p.hearFetcher(f, m, received)
			p.releaseRequest(f, m.Origin.Peer, received, current)
			p.mergeConcurrentRound(f, received)
			if hasSameLedger(&f.Descriptor.Contract, e.record, current) {
				p.mergeLedger(f, &received.ledger)
			}
		}
		return
	}
	p.sampleObservation(f, current, o)
	if e.hasRound() {
		p.checkDueTime(f, received)
	} else {
		// This peer's ledger lacks the feed's history.
		received.ledger.Merge(&e.ledger, p.env.Now)
		e.ledger = received.ledger
	}
	own := f.membership
	if own != nil && own.request != nil {
		own.request.isOvertaken = true
	}
	// Any peer can pass on a version. One that only some members listed for that would shift them into the others' steps.
	if isAnnounced || own == nil || e.shortlist.IsRanked(m.Origin.Peer) {
		p.hearFetcher(f, m, received)
	}
	hasOtherCount := order > 0 && hasSameLedger(&f.Descriptor.Contract, e.record, current)
	p.completeRound(f, m.Origin.Peer, received)
	if p.mergeLedger(f, &received.ledger); hasOtherCount && own != nil {
		// The fetcher took the content for new, so it and the holders may lack this side's requests.
		p.askHolders(f, claimRead, 0)
	}
	if own == nil {
		e.shortlist.RemoveUnlisted(received.members, p.env.Now-2*maxTransitSteps*step, p.env.Now)
	}
	if f.Root != nil && max(e.shortlist.CountAvailable(p.env.Now), len(received.members)) < min(election.ShortlistSize, int(f.countWatchers())) {
		e.unansweredCallCount++
	}
	if f.isConfirmedMember() {
		p.prepareToFetch(f)
		if !isListed(received.members, p.env.ID) && (e.shortlist.IsRanked(p.env.ID) || m.Stamp-own.confirmedAt > maxTransitSteps*step) {
			p.suspendMembership(f)
		}
	}
	p.overspend(f)
}

// isPremature reports whether a result came too early to end the round. A long poll is answered
// whenever the provider chooses, and the fetcher of a failing feed may have seen a new Retry-After or the provider's recovery.
// A group's fetcher may know of a new feed.
func (p *Peer) isPremature(f *feedState, fetcher PeerID, o *observation) bool {
	e := f.election
	isLongPoll, isAnnounced := f.Descriptor.Contract.Timing == record.TimingLongPoll, e.isAnnouncedBy(fetcher, o.requestID)
	if isLongPoll && !isAnnounced && (!o.isHeartbeat || e.shortlist.HasOpenRequest(fetcher, p.env.Now)) {
		// Only a heartbeat can replace a lost announcement, and it must not end another member's open poll.
		return true
	}
	isExempt := isLongPoll || f.IsGroup() || e.failure != driver.StatusLive
	return o.servedAt < e.getDueTime()-p.getStep() && (!isExempt || !isAnnounced)
}

// checkDueTime replaces a received round with this peer's own computation if their due times differ too much.
func (p *Peer) checkDueTime(f *feedState, received *result) {
	if f.IsGroup() {
		// The table follows the result. No member pays before its own copy calls for a request.
		return
	}
	e, current := f.election, received.round.record
	computed := p.advanceRound(f, &e.round, current, &received.observation)
	isConsecutive := current.Compare(e.record) == 0 || received.servedAt-e.getDueTime() < driver.FreshnessBound
	if excess := received.round.getDueTime() - computed.getDueTime(); isConsecutive && (excess < -p.getStep()/2 || excess > maxDueTimeExcess) {
		received.round = computed
	}
}

// mergeConcurrentRound takes the later due time of two results that ended the same round.
// Each peer applies the one that arrives first, so the members would otherwise go on in two groups.
func (p *Peer) mergeConcurrentRound(f *feedState, received *result) {
	e, step := f.election, p.getStep()
	isConcurrent := !received.isOvertaken && received.round.record.Compare(e.record) == 0 && (received.servedAt-e.answeredAt).Abs() < maxTransitSteps*step
	if isConcurrent && received.round.digest > e.digest {
		e.digest = received.round.digest
		p.startRound(f, e.round)
	}
	if excess := received.round.getDueTime() - e.getDueTime(); isConcurrent && excess > step/2 {
		e.plan.SetDueTime(e.getDueTime() + min(excess, maxDueTimeExcess))
		p.startRound(f, e.round)
	}
}

// hasUnacknowledgedResult reports whether this peer still repeats the result of its own request for f.
func (f *feedState) hasUnacknowledgedResult() bool {
	return f.membership != nil && f.membership.outbox != nil
}
