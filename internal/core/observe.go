package core

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// observation is the outcome of one request, in the local clock. It holds every
// input of advanceRound that only the fetcher has, so that any peer can repeat that function.
type observation struct {
	// id is different for each heartbeat of the request that requestID names in the ledger.
	id, requestID uint32
	outcome       driver.Outcome
	isHeartbeat   bool
	// verdict is set unless the request failed; a group's is VerdictHeld if some feed's is.
	// evidence includes the response; it travels as part of the round.
	verdict  record.Verdict
	evidence lease.Evidence
	// hasTimedOut means that the provider may have answered with a version.
	hasTimedOut bool
	// hasUnknownSigners is FetchResult.HasUnknownSigners. It does not travel.
	hasUnknownSigners bool
	// extraCount is the number of further HTTP requests that the request has needed. It is zero in a heartbeat.
	extraCount int
	// The provider answered between sentAt and servedAt, most likely at servedAt.
	sentAt, servedAt Time
	// readAt estimates when the provider read its clock, erring early.
	readAt     Time
	retryAfter time.Duration
	// lead is the fetcher's one-way delay to the provider, or zero if unknown.
	lead time.Duration
	// responseTime is how long the request was open, or zero for a long poll.
	responseTime time.Duration
	input        planInput
	// failure is set unless the request succeeded.
	failure election.Failure
	batch   batchObservation
}

func (o *observation) hasFailed() bool { return o.outcome > driver.OutcomeUnchanged }

// getFailureStatus requires hasFailed.
func (o *observation) getFailureStatus() driver.Status {
	return [...]driver.Status{driver.StatusProviderThrottled, driver.StatusProviderFailed, driver.StatusProviderRejected}[o.outcome-driver.OutcomeThrottled]
}

// encode appends the observation to w.
func (o *observation) encode(w *wire.Writer, stamp Time) {
	w.PutUint32(o.id)
	w.PutUint32(o.requestID)
	w.PutByte(byte(o.outcome))
	w.PutByte(byte(o.verdict))
	if w.PutFlags(o.isHeartbeat, o.hasTimedOut, o.extraCount > 0); o.extraCount > 0 {
		w.PutUvarint(uint64(o.extraCount))
	}
	for _, duration := range [...]time.Duration{stamp - o.sentAt, stamp - o.servedAt, stamp - o.readAt, o.retryAfter, o.lead, o.responseTime} {
		w.PutDuration(duration)
	}
	o.input.encode(w)
	if o.hasFailed() {
		o.failure.Encode(w)
	}
}

// getPastTime reads a time that is written as its age at stamp. It is never zero, which means that there is none.
func getPastTime(r *wire.Reader, stamp Time) Time { return max(stamp-max(r.GetDuration(), 0), 1) }

// decodeObservation reads what Encode has written.
func decodeObservation(r *wire.Reader, stamp Time) observation {
	o := observation{id: r.GetUint32(), requestID: r.GetUint32(), outcome: driver.Outcome(r.GetByte())}
	o.verdict = min(record.Verdict(r.GetByte()), record.VerdictHeld)
	var hasExtraRequests bool
	if r.GetFlags(&o.isHeartbeat, &o.hasTimedOut, &hasExtraRequests); hasExtraRequests {
		o.extraCount = r.GetCount(maxExtraRequestCount)
	}
	for _, t := range [...]*Time{&o.sentAt, &o.servedAt, &o.readAt} {
		*t = getPastTime(r, stamp)
	}
	o.retryAfter, o.lead = max(r.GetDuration(), 0), min(max(r.GetDuration(), 0), time.Second)
	o.responseTime = min(max(r.GetDuration(), 0), driver.RequestTimeout)
	o.input.decode(r)
	if o.hasFailed() {
		o.failure = election.DecodeFailure(r)
	}
	if o.outcome > driver.OutcomeRejected {
		r.Fail()
	}
	return o
}

// round is the state that travels with each result.
type round struct {
	// record is the latest announcement, or nil before the first version. It travels beside the rest.
	record   *Record
	plan     schedule.Plan
	evidence lease.Evidence
	// answeredAt is when the provider answered the last request, or zero.
	answeredAt Time
	// responseTime is the usual duration of a request, or zero if unknown.
	responseTime time.Duration
	// lead is the members' usual one-way delay to the provider, or zero if unknown.
	lead     time.Duration
	failures election.FailureLog
	// failure is the status that the feed's last failure gives it, or StatusLive.
	failure   driver.Status
	isPolling bool // A long poll is open.
	// digest stands for the last versions of a group's feeds. It is zero for any other feed.
	digest uint64
}

// getSeed returns what the members of the feed with id hash for their tickets.
func (r *round) getSeed(id FeedID) election.Seed {
	if r.digest != 0 {
		return election.Seed{Feed: id, Version: r.digest}
	}
	return election.NewSeed(id, r.record)
}

// getDueTime returns when the next request should reach the provider.
func (r *round) getDueTime() Time { return r.plan.GetDueTime() }

// encode appends the round to w.
func (r *round) encode(w *wire.Writer, stamp Time) {
	r.plan.Encode(w, stamp)
	r.evidence.Encode(w, stamp)
	w.PutDuration(stamp - r.answeredAt)
	w.PutDuration(r.responseTime)
	w.PutDuration(r.lead)
	r.failures.Encode(w)
	w.PutByte(byte(r.failure))
	if w.PutFlags(r.isPolling, r.digest != 0); r.digest != 0 {
		w.PutUint64(r.digest)
	}
}

// decode reads what Encode has written.
func (r *round) decode(source *wire.Reader, stamp Time, uncertainty time.Duration) {
	r.plan.Decode(source, stamp)
	r.evidence.Decode(source, stamp)
	r.evidence.Widen(uncertainty)
	r.answeredAt = getPastTime(source, stamp)
	r.responseTime = min(max(source.GetDuration(), 0), driver.RequestTimeout)
	r.lead = min(max(source.GetDuration(), 0), time.Second)
	r.failures.Decode(source)
	r.failure = feed.GetFailure(source)
	var hasDigest bool
	if source.GetFlags(&r.isPolling, &hasDigest); hasDigest {
		r.digest = source.GetUint64()
	}
}

// buildNotice returns what the watchers are told with the round's record, and false if there is nothing to tell.
func (r *round) buildNotice(contract *Contract) (feed.Notice, bool) {
	n := feed.Notice{CheckedAt: r.evidence.CheckedAt, LeaseAt: r.evidence.LeaseAt, IsEarly: r.evidence.IsEarly(), DueAt: r.getDueTime(), Failure: r.failure}
	if r.record == nil || r.evidence.CheckedAt == 0 {
		return n, false
	}
	n.CheckSpan = max(r.evidence.History.GetGeneratedBefore()-n.CheckedAt, 0)
	n.RecordAge = r.evidence.History.GetRecordAge(contract, r.record, n.CheckedAt)
	if contract.Timing == record.TimingLongPoll && !r.isPolling && r.failure == driver.StatusLive {
		// The next request is held until its first heartbeat.
		n.DueAt += schedule.HeartbeatInterval
	}
	return n, true
}

// rebuildRound returns a round for a version that reached this peer only through the tree.
func (p *Peer) rebuildRound(f *feedState) round {
	rebuilt := f.election.round
	rebuilt.record, rebuilt.answeredAt = cmp.Or(f.Announcement, f.Record), cmp.Or(f.Notice.CheckedAt, p.env.Now)
	rebuilt.evidence.Adopt(&f.Descriptor.Contract, f.election.record, rebuilt.record, rebuilt.answeredAt, f.Notice.LeaseAt, p.env.Now)
	rebuilt.evidence.History.SyncClock(&f.Descriptor.Contract, rebuilt.record, f.Notice.CheckedAt, f.Notice.RecordAge)
	rebuilt.plan, rebuilt.failure, rebuilt.isPolling = schedule.Plan{}, driver.StatusLive, false
	dueAt := f.Notice.DueAt
	if f.Notice.Failure == driver.StatusLive {
		// The notice's time includes the wait for its fetcher's ledger, whose share may have returned since.
		// The bound must not depend on when a member rebuilds the round, or each would lose its step by waiting for it.
		dueAt = min(dueAt, max(f.Notice.LeaseAt, rebuilt.answeredAt)+driver.FreshnessBound)
	}
	rebuilt.plan.SetDueTime(dueAt)
	return rebuilt
}

// getEarliestUsefulTime returns when the contract allows a newer version than the
// round's, by this peer's own clock estimate. No due time from another peer overrides it.
func (p *Peer) getEarliestUsefulTime(f *feedState) Time {
	current := f.election.record
	offset, isKnown := p.display.EstimateClockOffset(f.AsDisplay())
	if current == nil || current.AsOf == 0 || !isKnown || f.Descriptor.Contract.Timing == record.TimingLongPoll {
		return 0
	}
	// The bound limits the effect of a wrong estimate.
	return min(lease.GetContractStart(&f.Descriptor.Contract, current)-offset, max(f.election.getDueTime(), f.updateCredit.at)+driver.FreshnessBound)
}

// observeResponse turns a response into an observation and the record of the next round, which is nil before the first version.
func (p *Peer) observeResponse(q *request, result *driver.FetchResult) (o observation, current *Record) {
	f := q.feed
	o = p.buildObservation(q, result)
	current, isValid := p.judgeResult(q, result, &o)
	if !isValid {
		if o.outcome <= driver.OutcomeUnchanged || o.outcome > driver.OutcomeRejected {
			o.outcome = driver.OutcomeFailed
		}
		return o, current
	}
	o.isHeartbeat = result.IsHeartbeat
	o.input = p.buildPlanInput(f, result, current, o.readAt)
	p.adoptRestoredLedger(f, current)
	_, pooled := p.planAfterResponse(f, &f.election.round, current, &o)
	p.addToPool(f, pooled)
	return o, current
}

// advanceRound returns the round that follows previous and one observation. It changes no state.
func (p *Peer) advanceRound(f *feedState, previous *round, current *Record, o *observation) round {
	next := *previous
	next.record, next.evidence, next.answeredAt, next.isPolling = current, o.evidence, o.servedAt, o.isHeartbeat
	if o.hasFailed() {
		if next.plan.SetDueTime(o.servedAt); next.failures.Add(o.failure) {
			next.plan, next.failure = p.planAfterFailure(f, previous, o), o.getFailureStatus()
		}
		return next
	}
	if f.IsGroup() {
		next.plan, next.digest = schedule.Plan{}, o.batch.digest
		next.plan.SetDueTime(max(p.getTableDueTime(f, 1), o.servedAt))
	} else {
		next.plan, _ = p.planAfterResponse(f, previous, current, o)
	}
	next.failures, next.failure = election.FailureLog{}, driver.StatusLive
	if o.responseTime != 0 {
		next.responseTime = cmp.Or(next.responseTime, o.responseTime)
		next.responseTime += (o.responseTime - next.responseTime) / 4
	}
	if o.lead > 0 && (next.lead == 0 || o.lead < next.lead) {
		next.lead = o.lead
	} else if o.lead > 0 {
		next.lead += (o.lead - next.lead) / 16
	}
	return next
}

// getLead returns how long before the due time a request must be sent.
func (p *Peer) getLead(f *feedState) time.Duration {
	lead := f.election.lead
	if lead == 0 && (f.IsGroup() || f.IsLarge()) {
		// All its responses may be too long to measure it.
		lead = defaultLead
	}
	if f.membership == nil {
		return lead
	}
	return cmp.Or(p.getConnection(f).roundTrip/2, lead)
}

func (p *Peer) buildObservation(q *request, result *driver.FetchResult) observation {
	c, elapsed := p.getConnection(q.feed), p.env.Now-q.sentAt
	c.usedAt = p.env.Now
	if hasStalled := lease.HasStalled(elapsed, q.feed.election.responseTime); q.isWarm && !q.isLongPoll && !hasStalled && result.Outcome <= driver.OutcomeUnchanged {
		c.roundTrip = cmp.Or(c.roundTrip, c.sampleRoundTrip(result, elapsed)) + c.roundTrip/64
	}
	// Any response bounds the round trip. With too long a one, requests would come before their due time.
	if result.Outcome <= driver.OutcomeUnchanged {
		c.roundTrip = min(c.roundTrip, elapsed)
	}
	oneWay := min(elapsed/2, cmp.Or(p.getLead(q.feed), defaultLead))
	o := observation{
		id: uint32(p.env.Random.Uint64()) | 1, requestID: q.ledgerID, outcome: result.Outcome, hasTimedOut: q.hasTimedOut, sentAt: q.sentAt, servedAt: p.env.Now - oneWay,
		retryAfter: min(max(result.RetryAfter, 0), schedule.MaxRetryAfter), lead: c.roundTrip / 2, hasUnknownSigners: result.HasUnknownSigners,
	}
	if o.readAt = o.servedAt; !result.IsHeartbeat {
		o.extraCount = q.extraCount
	}
	if q.isWarm && !q.isLongPoll {
		// A lost packet or a long download delays the response by an unknown time.
		o.readAt = q.sentAt + oneWay
	} else if isLongResponse(result) {
		o.readAt = max(q.sentAt, o.servedAt-2*oneWay)
	}
	if q.isLongPoll {
		// A held request is answered when there is news; allow for one retransmission on the way.
		o.sentAt = max(q.sentAt, o.servedAt-2*oneWay-300*time.Millisecond)
	} else {
		o.responseTime = elapsed
	}
	return o
}
