package fetch

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// Observation is the outcome of one request, in the local clock. It holds every
// input of advanceRound that only the fetcher has, so that any peer can repeat that function.
type Observation struct {
	// ID is different for each heartbeat of the request that requestID names in the ledger.
	ID, RequestID uint32
	outcome       driver.Outcome
	isHeartbeat   bool
	// isOptional marks the request of a second fetcher, and needsSecondFetcher says that the next round has one.
	isOptional, needsSecondFetcher bool
	// verdict is set unless the request failed; a group's is VerdictHeld if some feed's is.
	// evidence includes the response; it travels as part of the round.
	verdict  record.Verdict
	evidence lease.Evidence
	// otherVersion is nonzero if the response has another version than the next round, also if it has been refused.
	otherVersion ledger.Key
	// hasTimedOut means that the provider may have answered with a version.
	hasTimedOut bool
	// hasUnknownSigners is FetchResult.HasUnknownSigners. It does not travel.
	hasUnknownSigners bool
	// extraCount is the number of further HTTP requests that the request has needed. It is zero in a heartbeat.
	extraCount int
	// The provider answered between sentAt and servedAt, most likely at servedAt.
	SentAt, ServedAt wire.Time
	// ReadAt estimates when the provider read its clock, erring early.
	ReadAt     wire.Time
	retryAfter time.Duration
	// lead is the fetcher's one-way delay to the provider, or zero if unknown.
	lead time.Duration
	// responseTime is how long the request was open, or zero for a long poll.
	responseTime time.Duration
	input        planInput
	// failure is set unless the request succeeded.
	failure election.Failure
	// retryPhase is schedule.Failure.Phase, which only a watcher can compute.
	retryPhase uint8
	batch      batchObservation
}

func (o *Observation) hasFailed() bool { return o.outcome > driver.OutcomeUnchanged }

// getFailureStatus requires hasFailed.
func (o *Observation) getFailureStatus() driver.Status {
	return [...]driver.Status{driver.StatusProviderThrottled, driver.StatusProviderFailed, driver.StatusProviderRejected}[o.outcome-driver.OutcomeThrottled]
}

// Encode appends the observation to w.
func (o *Observation) Encode(w *wire.Writer, stamp wire.Time) {
	w.PutUint32(o.ID)
	w.PutUint32(o.RequestID)
	w.PutByte(byte(o.outcome))
	w.PutByte(byte(o.verdict))
	if w.PutFlags(o.isOptional, o.needsSecondFetcher, o.isHeartbeat, o.hasTimedOut, o.extraCount > 0, o.otherVersion != 0); o.extraCount > 0 {
		w.PutUvarint(uint64(o.extraCount))
	}
	if o.otherVersion != 0 {
		w.PutUvarint(uint64(o.otherVersion))
	}
	for _, duration := range [...]time.Duration{stamp - o.SentAt, stamp - o.ServedAt, stamp - o.ReadAt, o.retryAfter, o.lead, o.responseTime} {
		w.PutDuration(duration)
	}
	o.input.encode(w)
	if o.hasFailed() {
		o.failure.Encode(w)
		w.PutByte(o.retryPhase)
	}
}

// getPastTime reads a time that is written as its age at stamp. It is never zero, which means that there is none.
func getPastTime(r *wire.Reader, stamp wire.Time) wire.Time {
	return max(stamp-max(r.GetDuration(), 0), 1)
}

// DecodeObservation reads what Encode has written.
func DecodeObservation(r *wire.Reader, stamp wire.Time) Observation {
	o := Observation{ID: r.GetUint32(), RequestID: r.GetUint32(), outcome: driver.Outcome(r.GetByte())}
	o.verdict = min(record.Verdict(r.GetByte()), record.VerdictHeld)
	var hasExtraRequests, hasOtherVersion bool
	if r.GetFlags(&o.isOptional, &o.needsSecondFetcher, &o.isHeartbeat, &o.hasTimedOut, &hasExtraRequests, &hasOtherVersion); hasExtraRequests {
		o.extraCount = r.GetCount(maxExtraRequestCount)
	}
	if hasOtherVersion {
		o.otherVersion = ledger.Key(r.GetUvarint())
	}
	for _, t := range [...]*wire.Time{&o.SentAt, &o.ServedAt, &o.ReadAt} {
		*t = getPastTime(r, stamp)
	}
	o.retryAfter, o.lead = max(r.GetDuration(), 0), min(max(r.GetDuration(), 0), time.Second)
	o.responseTime = min(max(r.GetDuration(), 0), driver.RequestTimeout)
	o.input.decode(r)
	if o.hasFailed() {
		o.failure, o.retryPhase = election.DecodeFailure(r), r.GetByte()
	}
	if o.outcome > driver.OutcomeRejected {
		r.Fail()
	}
	return o
}

// Round is the state that travels with each result.
type Round struct {
	// Record is the latest announcement, or nil before the first version. It travels beside the rest.
	Record   *record.Record
	Plan     schedule.Plan
	evidence lease.Evidence
	// AnsweredAt is when the provider answered the last request, or zero.
	AnsweredAt wire.Time
	// responseTime is the usual duration of a request, or zero if unknown.
	responseTime time.Duration
	// lead is the members' usual one-way delay to the provider, or zero if unknown.
	lead     time.Duration
	Failures election.FailureLog
	// Failure is the status that the feed's last failure gives it, or StatusLive.
	Failure          driver.Status
	isPolling        bool // A long poll is open.
	hasSecondFetcher bool
	// digest stands for the last versions of a group's feeds. It is zero for any other feed.
	digest uint64
}

// getSeed returns what the members of the feed with id hash for their tickets.
func (r *Round) getSeed(id wire.FeedID) election.Seed {
	if r.digest != 0 {
		return election.Seed{Feed: id, Version: r.digest}
	}
	return election.NewSeed(id, r.Record)
}

// GetDueTime returns when the next request should reach the provider.
func (r *Round) GetDueTime() wire.Time { return r.Plan.GetDueTime() }

// Encode appends the round to w.
func (r *Round) Encode(w *wire.Writer, stamp wire.Time) {
	r.Plan.Encode(w, stamp)
	r.evidence.Encode(w, stamp)
	w.PutDuration(stamp - r.AnsweredAt)
	w.PutDuration(r.responseTime)
	w.PutDuration(r.lead)
	r.Failures.Encode(w)
	w.PutByte(byte(r.Failure))
	if w.PutFlags(r.hasSecondFetcher, r.isPolling, r.digest != 0); r.digest != 0 {
		w.PutUint64(r.digest)
	}
}

// Decode reads what Encode has written.
func (r *Round) Decode(source *wire.Reader, stamp wire.Time, uncertainty time.Duration) {
	r.Plan.Decode(source, stamp)
	r.evidence.Decode(source, stamp)
	r.evidence.Widen(uncertainty)
	r.AnsweredAt = getPastTime(source, stamp)
	r.responseTime = min(max(source.GetDuration(), 0), driver.RequestTimeout)
	r.lead = min(max(source.GetDuration(), 0), time.Second)
	r.Failures.Decode(source)
	r.Failure = feed.GetFailure(source)
	var hasDigest bool
	if source.GetFlags(&r.hasSecondFetcher, &r.isPolling, &hasDigest); hasDigest {
		r.digest = source.GetUint64()
	}
}

// buildNotice returns what the watchers are told with the round's record, and false if there is nothing to tell.
func (r *Round) buildNotice(contract *record.Contract) (feed.Notice, bool) {
	n := feed.Notice{CheckedAt: r.evidence.CheckedAt, LeaseAt: r.evidence.LeaseAt, Basis: r.evidence.Basis, DueAt: r.GetDueTime(), Failure: r.Failure}
	if r.Record == nil || r.evidence.CheckedAt == 0 {
		return n, false
	}
	n.CheckSpan = max(r.evidence.History.GetGeneratedBefore()-n.CheckedAt, 0)
	n.RecordAge = r.evidence.History.GetRecordAge(contract, r.Record, n.CheckedAt)
	if contract.Timing == record.TimingLongPoll && !r.isPolling && r.Failure == driver.StatusLive {
		// The next request is held until its first heartbeat.
		n.DueAt += schedule.HeartbeatInterval
	}
	return n, true
}

// RebuildRound returns a round for a version that reached this peer only through the tree.
func (p *Protocol) RebuildRound(f *Feed) Round {
	rebuilt := f.Election.Round
	rebuilt.Record, rebuilt.AnsweredAt = cmp.Or(f.Announcement, f.Record), cmp.Or(f.Notice.CheckedAt, p.Now)
	claim := f.Notice.GetClaim()
	claim.CheckedAt = rebuilt.AnsweredAt
	rebuilt.evidence.Adopt(&f.Descriptor.Contract, f.Election.Record, rebuilt.Record, claim, p.Now)
	p.syncFeedClock(&rebuilt.evidence.History, &f.Descriptor.Contract, rebuilt.Record, f.Notice.CheckedAt, f.Notice.RecordAge)
	rebuilt.Plan, rebuilt.Failure, rebuilt.isPolling = schedule.Plan{}, driver.StatusLive, false
	dueAt := f.Notice.DueAt
	if f.Notice.Failure == driver.StatusLive {
		// The notice's time includes the wait for its fetcher's ledger, whose share may have returned since.
		// The bound must not depend on when a member rebuilds the round, or each would lose its step by waiting for it.
		dueAt = min(dueAt, max(f.Notice.LeaseAt, rebuilt.AnsweredAt)+driver.FreshnessBound)
	}
	rebuilt.Plan.SetDueTime(dueAt)
	return rebuilt
}

// getEarliestUsefulTime returns when the contract allows a newer version than the
// round's, by this peer's own clock estimate. No due time from another peer overrides it.
func (p *Protocol) getEarliestUsefulTime(f *Feed) wire.Time {
	current := f.Election.Record
	offset, isKnown := p.display.EstimateClockOffset(f.AsDisplay())
	if current == nil || current.AsOf == 0 || !isKnown || f.Descriptor.Contract.Timing == record.TimingLongPoll {
		return 0
	}
	// The bound limits the effect of a wrong estimate.
	return min(lease.GetContractStart(&f.Descriptor.Contract, current)-offset, max(f.Election.GetDueTime(), f.updateCredit.at)+driver.FreshnessBound)
}

// observeResponse completes o for a feed that is its own item, and returns the record of the next round, which is nil before the first version.
func (p *Protocol) observeResponse(q *request, result *driver.FetchResult, o *Observation) *record.Record {
	f := q.Feed
	current, isValid := p.judgeResult(q, f.getOwnItem(), result, o)
	if !isValid {
		if o.outcome <= driver.OutcomeUnchanged || o.outcome > driver.OutcomeRejected {
			o.outcome = driver.OutcomeFailed
		}
		o.otherVersion = computeRefusedKey(&f.Descriptor.Contract, current, result)
		return current
	}
	o.isHeartbeat = result.IsHeartbeat
	o.input = p.buildPlanInput(f, result)
	o.input.terms = p.getTerms(f)
	o.needsSecondFetcher = p.isWithinOptionalBudget(f, 0)
	if next := p.planAfterResponse(f, &f.Election.Round, current, o); !q.isSecond {
		p.countStop(f, &f.Descriptor.Contract, &f.Election.Plan, &next, o.verdict == record.VerdictNew)
	}
	return current
}

// advanceRound returns the round that follows previous and one observation. It changes no state.
func (p *Protocol) advanceRound(f *Feed, previous *Round, current *record.Record, o *Observation) Round {
	next := *previous
	next.Record, next.evidence, next.AnsweredAt, next.isPolling = current, o.evidence, o.ServedAt, o.isHeartbeat
	if o.hasFailed() {
		if next.Plan.SetDueTime(o.ServedAt); next.Failures.Add(o.failure) {
			next.Plan, next.Failure = p.planAfterFailure(f, previous, o), o.getFailureStatus()
		}
		return next
	}
	if f.IsGroup() {
		next.Plan, next.digest = schedule.Plan{}, o.batch.digest
		next.Plan.SetDueTime(max(p.getTableDueTime(f, 1), o.ServedAt))
	} else {
		next.Plan = p.planAfterResponse(f, previous, current, o)
	}
	next.Failures, next.Failure, next.hasSecondFetcher = election.FailureLog{}, driver.StatusLive, o.needsSecondFetcher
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
func (p *Protocol) getLead(f *Feed) time.Duration {
	lead := f.Election.lead
	if lead == 0 && (f.IsGroup() || f.IsLarge()) {
		// All its responses may be too long to measure it.
		lead = defaultLead
	}
	if f.Membership == nil {
		return lead
	}
	c := p.GetConnection(f)
	if c.RoundTrip == 0 || (c.sampleCount < confirmingSampleCount && lead != 0 && lead < c.RoundTrip/2) {
		return lead
	}
	return c.RoundTrip / 2
}

func (p *Protocol) buildObservation(q *request, result *driver.FetchResult) Observation {
	c, elapsed := p.GetConnection(q.Feed), p.Now-q.SentAt
	c.usedAt = p.Now
	if hasStalled := lease.HasStalled(elapsed, q.Feed.Election.responseTime); q.isWarm && !q.isLongPoll && !hasStalled && result.Outcome <= driver.OutcomeUnchanged {
		c.RoundTrip = cmp.Or(c.RoundTrip, c.sampleRoundTrip(result, elapsed)) + c.RoundTrip/64
		c.sampleCount = min(c.sampleCount+1, confirmingSampleCount)
	}
	// Any response bounds the round trip. With too long a one, requests would come before their due time.
	if result.Outcome <= driver.OutcomeUnchanged {
		c.RoundTrip = min(c.RoundTrip, elapsed)
	}
	oneWay := min(elapsed/2, cmp.Or(p.getLead(q.Feed), defaultLead))
	o := Observation{
		ID: uint32(p.Random.Uint64()) | 1, RequestID: q.ledgerID, isOptional: q.isOptional, outcome: result.Outcome, hasTimedOut: q.hasTimedOut, SentAt: q.SentAt, ServedAt: p.Now - oneWay,
		retryAfter: min(max(result.RetryAfter, 0), schedule.MaxRetryAfter), lead: min(c.RoundTrip/2, p.getLead(q.Feed)), hasUnknownSigners: result.HasUnknownSigners,
	}
	if o.ReadAt = o.ServedAt; !result.IsHeartbeat {
		o.extraCount = q.extraCount
	}
	if q.isWarm && !q.isLongPoll {
		// A lost packet or a long download delays the response by an unknown time.
		o.ReadAt = q.SentAt + oneWay
	} else if isLongResponse(result) {
		o.ReadAt = max(q.SentAt, o.ServedAt-2*oneWay)
	}
	if q.isLongPoll {
		// A held request is answered when there is news; allow for one retransmission on the way.
		o.SentAt = max(q.SentAt, o.ServedAt-2*oneWay-300*time.Millisecond)
	} else {
		o.responseTime = elapsed
	}
	return o
}
