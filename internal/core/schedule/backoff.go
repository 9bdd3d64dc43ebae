package schedule

import (
	"math"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// maxSplitRetryDelay bounds the first wait after an unchanged response while the mesh is split.
	maxSplitRetryDelay = 20 * time.Second
	// backoffExponent spreads a version's requests over 10 minutes at about 4, 18, 57, 145 and 310 s after it was due.
	backoffExponent = 4.5
	// maxIgnoredLateness covers the steps of a whole shortlist. A request that is later has waited for the ledger.
	maxIgnoredLateness = 3 * time.Second
	// firstFailureDelay triples with each failure up to steadyFailureDelay, or maxRejectionDelay.
	firstFailureDelay  = 400 * time.Millisecond
	steadyFailureDelay = 5 * time.Second
	maxRejectionDelay  = time.Minute
	// Four retries from firstOutageDelay on, each outageDelayRatio times as late as the last, cover ledger.MaxPauseGap.
	firstOutageDelay, outageDelayRatio = 4 * time.Second, 2.9
	// MaxRetryAfter is the longest Retry-After that is obeyed.
	MaxRetryAfter = ledger.Window
)

// spreadRequests returns the delay to the first of requestCount requests that must last until horizon.
// elapsed and horizon count from the start of the gap, and each delay is in proportion to elapsed.
func spreadRequests(elapsed, horizon time.Duration, requestCount int) time.Duration {
	steadyDelay := min(elapsed/4, ledger.Window/time.Duration(max(requestCount, ledger.MaxRequestsPerVersion-1)))
	if elapsed >= horizon || elapsed >= ledger.Window {
		return steadyDelay
	}
	position := math.Pow(float64(max(elapsed, minRetryDelay))/float64(horizon), 1/backoffExponent)
	position += (1 - position) / float64(max(requestCount, 0)+1)
	// Whole milliseconds hide the differences between platforms in the last bits of math.Pow.
	return time.Duration(float64(horizon)*math.Pow(position, backoffExponent)).Round(time.Millisecond) - elapsed
}

// backOff returns the due time after a response without the version that should exist by now.
func (p *Plan) backOff(contract *record.Contract, o *Observation, q ledger.Quota) wire.Time {
	if p.lateCount = min(p.lateCount+1, 100); q.HasWithheldResult {
		// That fetcher has made the prompt retry.
		p.lateCount = max(p.lateCount, 2)
	}
	isTimed := p.phase.isKnown && contract.Timing != record.TimingNone
	retryDelay := p.phase.getRetryDelay(contract.Jitter)
	// An answer whose own time is earlier does not show that the version is overdue.
	isLagging := o.HasClock && !o.HasAge && o.LeaseAt < p.overdueAt-clockMargin-minRetryDelay
	if q.RemainingCount > q.Limit/2 || ((isTimed || isLagging) && q.RemainingCount > q.Limit/4) {
		if p.lateCount == 1 && !isTimed {
			return o.ServedAt + retryDelay
		}
		if p.lateCount == 1 && o.Verdict.IsAccepted() && o.MaxAge == 0 {
			return max(o.ServedAt+retryDelay, p.phase.expectedAt+p.cacheDelay)
		}
		if p.lateCount == 1 && o.Verdict.IsAccepted() {
			// Observe waits for the end of a declared cache lifetime.
			return max(o.ServedAt+retryDelay, p.phase.expectedAt)
		}
		// By the contract, the version may still be on time.
		latestAt := p.phase.expectedAt + contract.Jitter
		if o.HasClock {
			latestAt = p.phase.expectedAt - p.phase.shift
		}
		// After a long run of versions in a narrower band, only a surplus pays for the rest of the jitter.
		isSlotLikelyMissed := !o.HasClock && p.phase.isConfirmed && p.pace.sampleCount >= maxDamping && q.Surplus < ledger.MaxRequestsPerVersion
		if isTimed && p.lateCount == 2 && latestAt > o.ServedAt+minRetryDelay/2 && !isSlotLikelyMissed {
			return max(latestAt, o.ServedAt+minRetryDelay)
		}
	}
	// A split's lower limit is left to the ledger, so that the wait ends when the share returns.
	q.RemainingCount += ledger.MaxRequestsPerVersion - q.Limit
	startAt := p.overdueAt
	if isTimed && q.IsNewFeed && q.RemainingCount < q.Limit/2 && p.phase.expectedAt > startAt+time.Second && p.phase.expectedAt <= o.ServedAt+minRetryDelay {
		// Few requests are left, so their gaps are long. A new feed's probe is seconds ahead of its version, and must not lengthen them further.
		startAt = p.phase.expectedAt
	}
	// Each gap is a multiple of the time that has elapsed, so it would multiply the steps that this request has waited for a crashed member.
	elapsed, requestCount := max(o.ServedAt-startAt, 0), q.RemainingCount
	if lateness := o.ServedAt - p.dueAt; lateness > minRetryDelay && lateness <= min(maxIgnoredLateness, elapsed/3) {
		elapsed -= lateness
	}
	if isTimed && o.Share >= 1 && p.keepsRequestForResume(contract, elapsed, requestCount) {
		requestCount--
	}
	dueAt := o.ServedAt + max(spreadRequests(elapsed, q.RenewedAt-startAt, requestCount), minRetryDelay)
	if !ledger.IsPaidByUpdate(o.Share) {
		// The share can return long before the quota is renewed. The ledger enforces the limit until then.
		dueAt = min(dueAt, o.ServedAt+max(o.ServedAt-p.overdueAt, maxSplitRetryDelay))
	}
	if contract.GetLongestInterval() == 0 && o.Verdict == record.VerdictSame {
		dueAt = max(dueAt, o.ServedAt+p.pace.getGap(contract, o, q.Surplus))
	}
	if contract.Timing != record.TimingDeclared || !isTimed || (!o.Verdict.IsAccepted() && o.ServedAt < p.phase.expectedAt) {
		return dueAt
	}
	// The version after a missed slot appears at the usual phase.
	// Few requests are left, so each waits longer than a first one does, and longer still while the phase is new.
	period, firstSlotAt := contract.Period, p.phase.expectedAt+contract.Jitter/4
	if p.pace.sampleCount < settledHitCount {
		firstSlotAt += contract.Jitter / 4
	}
	nextSlotAt := firstSlotAt + max(o.ServedAt+period/8-firstSlotAt, 0).Truncate(period) + period
	switch {
	case dueAt < nextSlotAt-period/2:
		return dueAt
	case q.RemainingCount >= 3 && nextSlotAt <= firstSlotAt+2*period && period > 2*o.FreshGap:
		return nextSlotAt
	}
	return max(firstSlotAt+(dueAt-firstSlotAt).Round(period), nextSlotAt)
}

// Failure is a failed request that is the feed's, and not only its fetcher's.
type Failure struct {
	At         wire.Time
	RetryAfter time.Duration
	// IsRejected means that the provider refuses the request itself, so a quick repeat would fail too.
	IsRejected bool
	// IsProviderWide means that other feeds of the provider fail too, so ResumeAfterFailure can end the wait.
	IsProviderWide bool
	// RenewsResume means that the failure is not particular to the feed, so that the provider's next recovery is new evidence.
	RenewsResume bool
	// Random is a fraction in [0, 1), which keeps the provider's feeds from retrying together.
	Random float64
	// Phase is such a fraction in 256ths, which spreads them evenly. That of an outage's first failure applies to all its retries.
	Phase uint8
	Share float64
}

// ObserveFailure backs the feed off, so that the ledger's surplus lasts for an outage of any length.
func (p *Plan) ObserveFailure(l *ledger.Ledger, failure Failure) {
	if p.failureCount == 0 {
		p.failedAt, p.retryPhase = failure.At, failure.Phase
	}
	limit := steadyFailureDelay
	if failure.IsRejected {
		limit = maxRejectionDelay
	}
	delay := firstFailureDelay
	for range min(p.failureCount, 5) {
		delay *= 3
	}
	elapsed := max(failure.At-p.failedAt, 0)
	if failure.IsProviderWide && !p.wasResumed {
		// The other feeds' requests will show the recovery too.
		delay, limit = max(elapsed, steadyFailureDelay), 2*steadyFailureDelay
	}
	// A feed in deficit is left to the ledger, which allows it requests at doubling intervals.
	affordableCount := l.CountAffordableRequests(failure.At, failure.Share)
	delay = max(min(delay, limit), min(elapsed/8, maxRejectionDelay), spreadRequests(elapsed, ledger.Window, max(affordableCount, 2*ledger.MaxRequestsPerVersion)))
	delay = time.Duration(float64(delay) * (0.7 + 0.6*failure.Random))
	p.retryAt, p.dueAt = failure.At, failure.At+delay
	p.wasResumed = p.wasResumed && !failure.RenewsResume
	if failure.RetryAfter > 0 {
		p.ObserveRetryAfter(failure.At+time.Duration(failure.Random*float64(time.Second)), failure.RetryAfter)
	}
	if p.failureCount = min(p.failureCount+1, 100); failure.IsRejected {
		p.retryAt = p.dueAt
	}
}

// DelayRetry follows ObserveFailure for a feed whose failures count toward its version, so that it has only a few retries. l must list this one.
// If all feeds of the provider fail, their retries grow by one ratio from different phases, so that one of them soon finds the recovery.
func (p *Plan) DelayRetry(contract *record.Contract, l *ledger.Ledger, failure Failure) {
	p.dueAt = max(p.dueAt, l.GetRetryTime(contract), l.GetReservedRequestTime(failure.At, contract, 1))
	if !failure.IsProviderWide {
		return
	}
	phase := float64(p.retryPhase) / 256
	elapsed := time.Duration(float64(firstOutageDelay) * math.Pow(outageDelayRatio, phase)).Round(time.Millisecond)
	for elapsed < (failure.At-p.failedAt)*3/2 {
		elapsed = time.Duration(float64(elapsed) * outageDelayRatio)
	}
	p.dueAt = max(p.dueAt, min(p.failedAt+elapsed, max(p.failedAt+ledger.MaxPauseGap, failure.At)+time.Duration(phase*float64(time.Minute))))
}

// DelayRetryOfOutage follows ObserveFailure for a request that has failed as a whole. Two devices have then had
// the failure, or another feed has, so it is no single lost request. ResumeAfterFailure can still end the wait.
func (p *Plan) DelayRetryOfOutage(failedAt wire.Time) {
	p.dueAt = max(p.dueAt, failedAt+steadyFailureDelay+clockMargin)
}

// ObserveRetryAfter allows no request until retryAfter has passed since servedAt. It never shortens a wait.
func (p *Plan) ObserveRetryAfter(servedAt wire.Time, retryAfter time.Duration) {
	p.retryAt = max(p.retryAt, servedAt+min(retryAfter, MaxRetryAfter)+clockMargin)
	p.dueAt = max(p.dueAt, p.retryAt)
}

// CountRetries returns the number of requests since the current version that have failed, or lacked a version that was known or due.
// failedDeviceCount devices have failed in a row, perhaps without a failure of the feed.
func (p *Plan) CountRetries(failedDeviceCount int) int {
	return int(p.lateCount) + int(min(p.confirmationCount, 1)) + max(int(p.failureCount), failedDeviceCount)
}
