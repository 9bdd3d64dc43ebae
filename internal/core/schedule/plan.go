package schedule

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// minRetryDelay separates a request that came too early from the next one.
	minRetryDelay = 250 * time.Millisecond
	// HeartbeatInterval is the expected time between a long poll's heartbeats.
	HeartbeatInterval = 2 * time.Second
	// maxDividedExcess is the excess from which a feed with a learned period is not polled between its versions.
	maxDividedExcess = 3
	// pollSurplus is the surplus below which polls slow down.
	pollSurplus = 2
)

// Observation is a successful response, as its fetcher sees it. Times are on the fetcher's clock.
type Observation struct {
	Verdict record.Verdict
	// Previous and Current are the feed's accepted records before and after the response, with only their credible times. Either may be nil.
	Previous, Current *record.Record
	// Version is the one that the response has, whatever its verdict.
	Version ledger.Key
	// HasSampledSibling means that the response counts as a sample of another feed of its batch, so that naming this one costs no request.
	HasSampledSibling bool
	// ServedAt estimates when the request reached the provider, or when the provider answered a long poll.
	ServedAt wire.Time
	// LeaseAt is the earliest time at which a version after Current can exist.
	LeaseAt wire.Time
	// IsTimed means that LeaseAt follows from the provider's times.
	IsTimed bool
	// Lateness is how long after its slot Current may have been published.
	Lateness time.Duration
	// Phase is set if Current has a publish time and no AsOf.
	Phase lease.Phase
	// ClockOffset estimates the provider's clock minus the fetcher's, if HasClock.
	ClockOffset time.Duration
	HasClock    bool
	// Age and MaxAge are the response's age and lifetime in a shared cache.
	Age, MaxAge time.Duration
	HasAge      bool
	// FreshGap is the longest time into a lease at which a request's result still reaches all watchers before it ends.
	FreshGap time.Duration
	// Budget is the mean number of requests per update that the plan aims at. The ledger has its own limit.
	Budget float64
	Share  float64
	// IsAnchored means that all sides of a split are small, so that the feed's anchors time its requests.
	IsAnchored bool
	// Terms is what the provider's feeds may exchange of their budgets.
	Terms Terms
}

func (o *Observation) isNew() bool { return o.Verdict.IsAccepted() && o.Verdict != record.VerdictSame }

// lacksLease reports whether the response is accepted, but proves no lease or has a new version whose times show it to be outdated.
func (o *Observation) lacksLease() bool {
	return o.Verdict.IsAccepted() && o.LeaseAt != 0 && (lease.IsUnbounded(o.LeaseAt, o.ServedAt) || (o.IsTimed && o.isNew() && o.LeaseAt+lease.FreshnessBound < o.ServedAt))
}

// agreesWithTimestamp reports whether a version has been found within window of its publish time by the reference clock.
func (o *Observation) agreesWithTimestamp(window time.Duration) bool {
	return o.Phase.TimestampAt != 0 && o.Phase.FoundAt <= o.Phase.TimestampAt+window+time.Second/2
}

// getVersionAge returns how long before the response Current was published, or zero if its times do not show that.
func (o *Observation) getVersionAge() time.Duration {
	switch {
	case o.Current != nil && o.Current.AsOf != 0 && o.Current.PublishedAt != 0:
		return toDuration(o.Current.AsOf - o.Current.PublishedAt)
	case o.Phase.TimestampAt != 0:
		return o.ServedAt - o.Phase.TimestampAt
	}
	return 0
}

// toLocal converts Unix milliseconds on the provider's clock. It requires HasClock.
func (o *Observation) toLocal(providerTime int64) wire.Time {
	return time.Duration(providerTime)*time.Millisecond - o.ClockOffset
}

// Plan proposes when a feed's next request should reach the provider. The zero value is that of a new feed.
type Plan struct {
	dueAt wire.Time
	// checkedAt is the time of the last response with the current version.
	checkedAt wire.Time
	// overdueAt is the time from which a request that does not find a new version is backed off from.
	overdueAt wire.Time
	// failedAt is the time of the first of failureCount consecutive failures.
	failedAt wire.Time
	// retryAt is the time before which the last failure allows no request, as by its Retry-After.
	retryAt                         wire.Time
	failureCount, confirmationCount uint8
	// retryPhase is the Failure.Phase of the first of those failures.
	retryPhase uint8
	// cacheDelay is the longest time for which a cache is known to keep serving a replaced version of a declared feed.
	cacheDelay time.Duration
	// lateCount is the number of responses since overdueAt.
	lateCount uint8
	// hasVersion is false before the first accepted response. wasResumed allows one ResumeAfterPause per version.
	hasVersion, wasResumed bool
	// hasCache means that a response has had an Age above zero.
	hasCache bool

	cadence   cadence
	phase     phase
	pace      pace
	numbering numbering
}

// GetDueTime returns when the next request should reach the provider. It is zero for a new feed.
func (p *Plan) GetDueTime() wire.Time { return p.dueAt }

// IsFirstAttempt reports whether the next request is the first for a version that is due at a known time.
func (p *Plan) IsFirstAttempt() bool {
	return p.hasVersion && p.phase.isKnown && p.lateCount == 0 && p.confirmationCount == 0 && p.failureCount == 0
}

// SetDueTime replaces the due time, as after a failure that is only its fetcher's.
func (p *Plan) SetDueTime(at wire.Time) { p.dueAt = at }

// Observe takes in a response whose request l lists as pending. It returns the answer with which the caller must settle that request
// before it calls Schedule, and what the feed adds to its provider's Pool. A heartbeat needs neither call.
func (p *Plan) Observe(contract *record.Contract, l *ledger.Ledger, o *Observation) (answer ledger.Answer, pooled Pool) {
	answer = ledger.Answer{Kind: ledger.AnswerKnown, Version: o.Version}
	switch {
	case o.isNew() || isSample(contract, o):
		answer.Kind, answer.UpdateCount, answer.Spacing = ledger.AnswerNew, p.CountUpdates(contract, o), max(contract.Period, contract.MinInterval)
		answer.PublishedAfter, answer.PreviousLifetime = p.getPublishBound(contract, o), p.getPreviousLifetime(contract, o)
		answer.IsFresh = o.ServedAt-answer.PublishedAfter < 2*contract.GetLongestInterval()
		answer.HasStopped = ledger.HasStopped(contract, o.getVersionAge(), 0)
		answer.Transfer, pooled = p.pace.addUpdates(contract, &p.cadence, l, o, answer.UpdateCount, o.ServedAt-p.dueAt)
		p.observeVersionStep(contract, o, answer.UpdateCount)
		p.confirmationCount, p.lateCount, p.wasResumed = 0, 0, false
		if o.Verdict == record.VerdictAmended && p.phase.isKnown && o.Current.PublishedAt != 0 && o.Current.PublishedAt == o.Previous.PublishedAt {
			// Other content for the same slot says nothing about when the next version is due.
			break
		}
		p.observeVersion(contract, o)
	case o.Verdict == record.VerdictSame && !p.hasVersion:
		p.observeFirstAnswer(contract, l, o)
	case o.Verdict == record.VerdictSame:
		// The response ends a dispute, so the next one needs its own confirmations. Only a held response raises the count above 1.
		p.confirmationCount = min(p.confirmationCount, 1)
		p.observeOverdueAnswer(o)
		p.observeUnchanged(contract, o, l.GetQuota(o.ServedAt, contract, o.Share))
	case o.Verdict == record.VerdictHeld && o.Version != l.GetVersion():
		answer.Kind = ledger.AnswerHeld
	}
	p.observeCache(contract, o)
	return answer, pooled
}

// observeFirstAnswer starts the plan of a version that only the ledger knows, as after a restart. If that has had most of its requests, the backoff continues.
func (p *Plan) observeFirstAnswer(contract *record.Contract, l *ledger.Ledger, o *Observation) {
	if l.CountRequests(o.ServedAt) > ledger.MaxRequestsPerVersion/2 {
		p.overdueAt = l.GetFoundTime() + contract.GetLongestInterval()
		p.observeOverdueAnswer(o)
	} else {
		p.observeVersion(contract, o)
	}
}

// ObserveHeartbeat takes in that a long poll stays open with the current version.
func (p *Plan) ObserveHeartbeat(at wire.Time) {
	p.endFailures()
	p.checkedAt, p.dueAt = at, at+HeartbeatInterval
}

func (p *Plan) endFailures() {
	// A resume that ended a failure leaves the one for the end of a pause.
	p.failureCount, p.retryPhase, p.retryAt, p.wasResumed = 0, 0, 0, p.wasResumed && p.failureCount == 0
}

// Schedule follows Observe, once l has the answer. It sets the time of the next request.
func (p *Plan) Schedule(contract *record.Contract, l *ledger.Ledger, o *Observation) {
	if o.IsAnchored && contract.Timing == record.TimingNone {
		// The polls are then due as soon as the share returns.
		whole := *o
		whole.Share, o = 1, &whole
	}
	followsOutage := p.failureCount > 0
	p.endFailures()
	q := l.GetQuota(o.ServedAt, contract, o.Share)
	// A peer that has restarted has the feed's ledger, but none of its evidence.
	q.IsNewFeed = q.IsNewFeed || (!p.hasVersion && !l.HasExcess())
	if o.Verdict.IsAccepted() {
		p.checkedAt, p.hasVersion = o.ServedAt, true
	}
	if followsOutage && o.Verdict.IsAccepted() && o.ServedAt > p.overdueAt+time.Second && contract.Timing != record.TimingLongPoll {
		// A provider that has restarted serves its last version first, and soon publishes again. The backoff for that starts now.
		p.overdueAt, p.lateCount = o.ServedAt, max(p.lateCount, 2)
		p.dueAt = o.ServedAt + contract.GetLongestInterval() + spreadRequests(0, q.RenewedAt-o.ServedAt, q.RemainingCount)
	} else {
		p.dueAt = p.chooseDueTime(contract, o, q)
	}
	if o.Verdict == record.VerdictAmended && o.Current.PublishedAt == 0 && contract.Timing == record.TimingDeclared {
		// The version's number has not advanced the phase, but the reorg may have used the slot. One request tests the phase, and a miss is no pause.
		p.overdueAt = max(p.overdueAt, o.ServedAt+contract.GetLongestInterval())
	}
	// The ledger would refuse an earlier request, and only a plan that is not due yet can be resumed.
	p.dueAt = max(p.dueAt, l.GetReservedRequestTime(o.ServedAt, contract, 1))
	// A timed feed's probes and confirmations are unchanged without any cache.
	isTimed := contract.Timing == record.TimingDeclared || contract.Timing == record.TimingHint
	// An origin without a cache sends an Age of zero too, and the wait would outlast every lease.
	p.hasCache = p.hasCache || (o.HasAge && o.Age > 0)
	mayBeUncached := o.HasAge && !p.hasCache && o.MaxAge > lease.FreshnessBound
	if !mayBeUncached && (o.HasAge || (o.Verdict == record.VerdictSame && (!isTimed || p.lateCount > 2)) || (o.isNew() && contract.Timing == record.TimingNone)) {
		// A cache would return the same response until then.
		p.dueAt = max(p.dueAt, o.ServedAt+min(o.MaxAge-o.Age, ledger.Window))
	}
}

// observeCache learns from a cached response that lacked a due version. A provider's clock makes the phase follow such misses by itself.
func (p *Plan) observeCache(contract *record.Contract, o *Observation) {
	switch {
	case !o.HasAge || o.HasClock:
		p.cacheDelay = 0
	case o.Age > 0 && o.Verdict == record.VerdictSame && o.ServedAt >= p.overdueAt-onTimeTolerance:
		// Age is rounded down to whole seconds.
		p.cacheDelay = min(max(p.cacheDelay, o.Age+time.Second, o.MaxAge), contract.Period/2)
	}
}

// isSample reports whether o counts as an update although it has no newer content. Behind caches many samples are older than the last.
func isSample(contract *record.Contract, o *Observation) bool {
	return contract.Timing == record.TimingSampled && (o.Verdict == record.VerdictSame || (o.Verdict == record.VerdictLagging && (o.HasAge || o.MaxAge > 0 || o.HasSampledSibling)))
}

// getPublishBound returns the earliest time at which o.Current can have been published.
func (p *Plan) getPublishBound(contract *record.Contract, o *Observation) wire.Time {
	bound := o.ServedAt - ledger.Window
	if p.hasVersion {
		bound = p.checkedAt
	}
	if step := p.getVersionStep(contract, o); step > 1 && !p.numbering.wasOverdue {
		// The versions that it has overtaken each lasted for the shortest interval.
		bound = max(bound, min(bound+time.Duration(step-1)*max(contract.Period, contract.MinInterval)-contract.Jitter, o.ServedAt))
	}
	if o.Phase.TimestampAt != 0 {
		bound = max(bound, min(o.Phase.TimestampAt-time.Second, o.ServedAt))
	}
	if o.HasClock && o.Current.PublishedAt != 0 {
		bound = max(bound, min(o.toLocal(o.Current.PublishedAt), o.ServedAt))
	}
	return bound
}

// observeVersion predicts the version after o.Current.
func (p *Plan) observeVersion(contract *record.Contract, o *Observation) {
	previous := o.Previous
	// Publish times that go on across a restart of the numbering keep the phase.
	if !p.hasVersion || previous == nil || (o.Verdict == record.VerdictNewEpoch && !o.Current.IsPublishedAfter(previous)) {
		previous, p.cadence, p.phase = nil, cadence{}, phase{}
	}
	next := p.cadence.predict(contract, previous, o.Current, o.ServedAt-p.phase.getDueTime())
	p.phase.observeVersion(next, o, p.checkedAt, previous != nil)
	publishedBefore := o.ServedAt
	if o.HasClock && o.Current.PublishedAt != 0 {
		publishedBefore = min(publishedBefore, o.toLocal(o.Current.PublishedAt)+clockMargin)
	}
	switch longest := contract.GetLongestInterval(); {
	case next.isDeclared && p.phase.isKnown:
		if !o.HasClock && next.jitter <= o.FreshGap+time.Second {
			p.phase.fitLease(o, next.jitter)
			if contract.Timing == record.TimingDeclared && o.Phase.FoundAt != 0 {
				p.phase.followHits(o, next)
			}
		}
		p.overdueAt = p.phase.getDueTime()
	case next.isDeclared:
		p.overdueAt = o.ServedAt + next.untilNext + next.jitter
	case longest != 0:
		p.overdueAt = publishedBefore + longest + clockMargin
	default:
		p.overdueAt = wire.Never
	}
}

// observeUnchanged follows a hint that has moved, with the first half of the version's requests. The hints of a feed that has stopped can keep moving.
func (p *Plan) observeUnchanged(contract *record.Contract, o *Observation, q ledger.Quota) {
	if contract.Timing == record.TimingHint && q.RemainingCount > q.Limit/2 && p.phase.isKnown && o.Previous != nil && o.Previous.NextAt != 0 && o.Current.NextAt > o.Previous.NextAt {
		p.phase.expectedAt += min(time.Duration(o.Current.NextAt-o.Previous.NextAt)*time.Millisecond, record.MaxContractDuration)
		p.overdueAt, p.lateCount = p.phase.getDueTime(), max(p.lateCount, 2)
	}
}

// chooseDueTime returns the time of the request after o.
func (p *Plan) chooseDueTime(contract *record.Contract, o *Observation, q ledger.Quota) wire.Time {
	// The last requests of a version are kept for the case that it is never replaced.
	reservedCount := (q.Limit - 1) * 3 / 7
	switch {
	case o.Verdict == record.VerdictHeld && p.confirmationCount < ledger.MaxConfirmationCount:
		p.confirmationCount++
		return o.ServedAt
	case o.Verdict == record.VerdictHeld && p.confirmationCount == ledger.MaxConfirmationCount:
		// A restart without times is accepted only once it has lasted and advanced.
		p.confirmationCount++
		return o.ServedAt + max(record.ContradictionTime, contract.GetLongestInterval()) + minRetryDelay
	case o.lacksLease() && p.confirmationCount == 0 && q.Surplus >= pollSurplus && q.IsNewFeed:
		// One response could be from a lagging replica, so it is not live yet. If that lasts, repeating does not help.
		p.confirmationCount++
		return o.ServedAt + minRetryDelay
	case o.Verdict == record.VerdictLagging && !o.HasAge && o.Phase.FoundAt != 0 && p.phase.isKnown && p.lateCount == 0 && p.confirmationCount == 0:
		// The request was timed to show the phase, which this answer does not.
		p.confirmationCount++
		return o.ServedAt + minRetryDelay
	case !o.Verdict.IsAccepted() && !isSample(contract, o):
		if p.overdueAt > o.ServedAt || (!p.hasVersion && p.lateCount == 0) {
			// The response says nothing about the current version, so the request is repeated once.
			if p.lateCount++; p.lateCount == 1 && p.hasVersion {
				return o.ServedAt + minRetryDelay
			}
			p.overdueAt, p.lateCount = o.ServedAt, 0
		}
		return p.backOff(contract, o, q)
	case contract.Timing == record.TimingSampled:
		p.overdueAt = o.ServedAt + contract.Period
		return p.overdueAt
	case contract.Timing == record.TimingLongPoll && (o.isNew() || q.RemainingCount > reservedCount):
		return max(o.ServedAt, o.LeaseAt-time.Second)
	case o.Verdict == record.VerdictSame && o.ServedAt >= p.overdueAt-onTimeTolerance:
		return p.backOff(contract, o, q)
	case o.Verdict == record.VerdictSame && p.overdueAt == wire.Never && q.RemainingCount <= reservedCount:
		// No contract says when the version is overdue, so the polls so far are the measure.
		p.overdueAt = q.RenewedAt - ledger.Window - maxClockError
		return p.backOff(contract, o, q)
	}
	return p.chooseEarlyTime(contract, o, q, q.RemainingCount-reservedCount)
}

// chooseEarlyTime returns the next of at most requestCount requests until the version is overdue.
func (p *Plan) chooseEarlyTime(contract *record.Contract, o *Observation, q ledger.Quota, requestCount int) wire.Time {
	start, gap, end := max(o.LeaseAt, o.ServedAt), p.pace.getGap(contract, o, q.Surplus), p.overdueAt
	isDeclared := contract.Timing == record.TimingDeclared || (contract.Timing == record.TimingHint && p.phase.isKnown)
	switch {
	case isDeclared && !p.phase.isKnown:
		if slotAt := o.Phase.TimestampAt + contract.Period; contract.Timing == record.TimingDeclared && o.Phase.TimestampAt != 0 {
			for _, at := range [...]wire.Time{slotAt + contract.Jitter/2, slotAt + contract.Jitter + clockMargin} {
				if at > o.ServedAt+minRetryDelay {
					return min(end, at)
				}
			}
		}
		return min(end, o.ServedAt+max(contract.Period/4, min(contract.Period/2, o.FreshGap), (end-o.ServedAt)/time.Duration(max(requestCount, 1))))
	case isDeclared && q.RemainingCount <= 1:
		// A request that came too early would be the version's last.
		return max(p.phase.expectedAt, o.ServedAt) + p.phase.getRetryDelay(contract.Jitter)
	case isDeclared:
		if slotAt := p.overdueAt - o.Lateness; o.isNew() && o.Lateness > o.FreshGap && q.Surplus >= pollSurplus {
			// The next version may be in its usual slot.
			return max(slotAt, o.ServedAt+minRetryDelay)
		}
		if o.isNew() && !q.HasRetry {
			if p.overdueAt = p.phase.expectedAt + p.cacheDelay; p.phase.probe <= 2*onTimeTolerance {
				// The request would pass for the probe.
				p.phase.probe = 0
			}
		}
		if end = max(p.overdueAt, o.ServedAt+minRetryDelay); contract.Jitter <= o.FreshGap+time.Second {
			return end
		}
		start, requestCount = max(start, end-contract.Jitter), requestCount-1
	case p.phase.isKnown && o.ServedAt < p.phase.getDueTime()-onTimeTolerance:
		end = min(end, p.phase.getDueTime())
	case p.phase.isKnown && o.ServedAt < p.phase.getDueTime()+minRetryDelay/2 && requestCount > 1:
		return max(o.ServedAt+minRetryDelay, p.phase.expectedAt)
	case end == wire.Never:
		return start + gap
	default:
		return max(min(start+max(gap, (end-start)/time.Duration(max(requestCount, 1))), end), o.ServedAt+minRetryDelay)
	}
	// The time until a predicted version is divided evenly.
	if partCount := min((end-start+gap-1)/gap, time.Duration(requestCount)); partCount > 1 && q.Surplus >= pollSurplus && (isDeclared || q.Excess < maxDividedExcess) {
		return start + (end-start)/partCount
	}
	return end
}

// ResumeAfterFailure makes a feed that is backing off from failures due at recoveredAt, when its provider
// has served other feeds again. It uses one request, until a new version or a Failure with RenewsResume, and reports whether it did.
func (p *Plan) ResumeAfterFailure(recoveredAt wire.Time) bool {
	if p.wasResumed || p.failureCount == 0 {
		return false
	}
	p.dueAt, p.wasResumed = min(p.dueAt, max(recoveredAt, p.retryAt)), true
	return true
}

// CancelResume undoes ResumeAfterFailure and the Resume of l, unless the request has been made. The spacing of l then applies again.
func (p *Plan) CancelResume(l *ledger.Ledger) {
	if p.failureCount > 0 && l.CancelResume() {
		p.wasResumed = false
	}
}

// WasResumed reports whether ResumeAfterPause or ResumeAfterFailure has made a request of the current version due.
func (p *Plan) WasResumed() bool { return p.wasResumed }

// Encode writes p with its times relative to stamp.
func (p *Plan) Encode(w *wire.Writer, stamp wire.Time) {
	times, durations, counts := p.listFields()
	var presence [len(times)]bool
	for index, t := range times {
		presence[index] = *t != 0 && *t != wire.Never
	}
	w.PutFlags(presence[:]...)
	w.PutFlags(p.hasVersion, p.wasResumed, p.phase.isKnown, p.phase.isConfirmed, p.phase.isSearching, p.numbering.wasOverdue, p.hasCache)
	for index, t := range times {
		if presence[index] {
			w.PutDuration(*t - stamp)
		}
	}
	for _, duration := range durations {
		w.PutDuration(*duration)
	}
	for _, count := range counts {
		w.PutByte(*count)
	}
}

// Decode reads what Encode wrote. stamp is the same instant on the reader's clock.
func (p *Plan) Decode(r *wire.Reader, stamp wire.Time) {
	*p = Plan{overdueAt: wire.Never}
	times, durations, counts := p.listFields()
	var presence [len(times)]bool
	r.GetFlags(&presence[0], &presence[1], &presence[2], &presence[3], &presence[4], &presence[5])
	r.GetFlags(&p.hasVersion, &p.wasResumed, &p.phase.isKnown, &p.phase.isConfirmed, &p.phase.isSearching, &p.numbering.wasOverdue, &p.hasCache)
	for index, t := range times {
		if presence[index] {
			*t = cmp.Or(stamp+r.GetDuration(), 1)
		}
	}
	for _, duration := range durations {
		*duration = min(max(r.GetDuration(), -record.MaxContractDuration), record.MaxContractDuration)
	}
	for _, count := range counts {
		*count = r.GetByte()
	}
}

func (p *Plan) listFields() (times [6]*wire.Time, durations [9]*time.Duration, counts [10]*uint8) {
	c := &p.cadence
	return [...]*wire.Time{&p.dueAt, &p.checkedAt, &p.overdueAt, &p.failedAt, &p.retryAt, &p.phase.expectedAt},
		[...]*time.Duration{&c.minDelay, &c.maxDelay, &c.earliness, &c.lastInterval, &c.learnedPeriod, &p.phase.probe, &p.phase.shift, &p.pace.gap, &p.cacheDelay},
		[...]*uint8{&p.failureCount, &p.retryPhase, &p.confirmationCount, &p.lateCount, &c.steadyCount, &p.phase.hitCount, &p.phase.timestampTestCount, &p.pace.sampleCount, &p.numbering.missingStepCount, &p.numbering.unseenAmount}
}
