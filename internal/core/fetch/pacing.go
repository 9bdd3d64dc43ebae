package fetch

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/priority"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// throttleMemory is how long a refusal of its own makes a popular feed obey the threshold of its provider's rate limit.
	throttleMemory      = 10 * time.Minute
	throttledRetryDelay = 2 * time.Second
	// throttleReserveCount requests of a version are kept for the end of a throttle.
	throttleReserveCount = 2
)

// pacing is an election's part in the order of priority. Members and holders compute it alike.
type pacing struct {
	priority.Pacer
	// openedAt stands for the last answer of a feed that has had none.
	openedAt wire.Time
	// throttledAt is when a request of the feed was last refused for the rate limit, or zero.
	throttledAt wire.Time
	// thresholdSeenAt is when this peer last saw a threshold for the provider's rate limit.
	thresholdSeenAt wire.Time
}

// countBeneficiaries returns the number of watchers that a request for f serves.
func (f *Feed) countBeneficiaries() (count float64) {
	if !f.IsGroup() {
		return float64(max(f.CountWatchers(), 1))
	}
	for _, item := range f.GetTable().ListItems() {
		if item.IsWatched() {
			count += max(0.75*float64(uint32(1)<<min(item.Tree.Popularity, 31))-0.5, 1)
		}
	}
	return max(count, 1)
}

// getPaceThreshold returns the watcher-seconds that a request for f needs. Any peer can forge them,
// so they slow a popular feed only if the provider has refused that feed, or this peer has a cap itself.
func (p *Protocol) getPaceThreshold(f *Feed) float64 {
	applied := &p.priority.applied
	if !applied.IsPacing() || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return 0
	}
	throttle, totalCap := applied.Get(priority.Provider(f.Provider)).Throttle, applied.Cap
	if f.countBeneficiaries() < delivery.PopularWeight {
		return max(throttle, totalCap)
	}
	if at := f.Election.pacing.throttledAt; at == 0 || p.Now-at > throttleMemory {
		throttle = 0
	}
	if p.Options.Config.MaxTotalRequestsPerMinute == 0 {
		totalCap = 0
	}
	return max(throttle, totalCap)
}

// getPacedTime returns the time before which the order of priority allows no request for f, or zero if it delays none.
func (p *Protocol) getPacedTime(f *Feed) wire.Time {
	e, gap := f.Election, time.Duration(0)
	if threshold := p.getPaceThreshold(f); threshold > 0 {
		gap = priority.ComputeGap(threshold, f.countBeneficiaries())
	}
	e.pacing.openedAt = cmp.Or(e.pacing.openedAt, p.Now)
	answeredAt := cmp.Or(e.AnsweredAt, e.pacing.openedAt)
	allowedAt := e.pacing.GetAllowedTime(priority.Input{
		Feed: f.ID, Round: e.getSeed(f.ID).Version, Now: p.Now, AnsweredAt: answeredAt, DueAt: max(e.GetDueTime(), answeredAt), Gap: gap,
	})
	if allowedAt = max(allowedAt, p.getRationedTime(f)); f.Membership == nil && gap > 0 {
		// A holder has heard of the thresholds at other times, and must not take the members for overdue.
		return max(allowedAt, answeredAt+gap*3/2)
	}
	return allowedAt
}

// retryThrottled shortens the backoff of a feed that was refused, once the threshold keeps the provider from refusing many requests.
// The order of priority then spaces its retries, or a popular feed would wait for minutes after the overload that started it.
// The version's last requests wait until the threshold has ended.
func (p *Protocol) retryThrottled(f *Feed) {
	e, known := f.Election, p.priority.applied.Get(priority.Provider(f.Provider))
	if known.Throttle > 0 {
		e.pacing.thresholdSeenAt = p.Now
	}
	if e.pacing.thresholdSeenAt < e.AnsweredAt || known.IsFailing || e.Failures == (election.FailureLog{}) || e.pacing.throttledAt < e.AnsweredAt || e.Shortlist.HasOpenRequest(0, p.Now) ||
		(known.Throttle > 0 && p.countRemainingRequests(f) <= throttleReserveCount) {
		return
	}
	next := e.Round
	if next.Plan.AdvanceRetry(max(e.AnsweredAt+throttledRetryDelay, p.priority.appliedAt)); p.Now >= e.AnsweredAt+throttledRetryDelay {
		e.Ledger.ResumeAfterHalt()
	}
	if next.GetDueTime() != e.GetDueTime() {
		p.StartRound(f, next)
	}
}

// getPacedStatus returns the cause if f is stale because the order of priority delays its next request, and otherwise StatusLive.
func (p *Protocol) getPacedStatus(f *Feed) driver.Status {
	throttle, totalCap := p.getThresholds(f).Throttle, p.priority.thresholds.Cap
	isDelayed := f.Notice.DueAt > max(f.Notice.LeaseAt, f.Notice.CheckedAt)+driver.FreshnessBound/2
	if f.Membership != nil {
		isDelayed = p.getPacedTime(f) != 0
	}
	switch {
	case max(throttle, totalCap) == 0 || !isDelayed || p.feeds.IsFetchedLocally(f.AsFeed()):
		return driver.StatusLive
	case throttle > totalCap:
		return driver.StatusProviderThrottled
	}
	return driver.StatusRequestCapped
}

// countRequest counts this peer's request q when it is sent.
func (p *Protocol) countRequest(q *request) {
	f := q.Feed
	if q.previous = f.Election.Record; p.feeds.IsFetchedLocally(f.AsFeed()) {
		return
	}
	usage := &p.priority.usage
	provider, sinceAnswer := priority.Provider(f.Provider), driver.FreshnessBound
	if usage.Add(provider, priority.Requests, 1); q.isSecond {
		usage.Add(provider, priority.Optional, 1)
		return
	}
	if f.Election.HasRound() {
		sinceAnswer = p.Now - f.Election.AnsweredAt
	}
	value, threshold := f.countBeneficiaries()*sinceAnswer.Seconds(), p.getPaceThreshold(f)
	if p.getPacedTime(f) != 0 {
		value = min(value, threshold)
	}
	if usage.AddRequired(provider, value, threshold); !f.IsGroup() {
		usage.Add(provider, priority.UnbatchedRequests, 1)
	}
}

// countOutcome counts the outcome of this peer's request q. current is the next round's record, and nil for a group.
func (p *Protocol) countOutcome(q *request, o *Observation, current *record.Record) {
	f, c := q.Feed, p.GetConnection(q.Feed)
	if o.isHeartbeat || p.feeds.IsFetchedLocally(f.AsFeed()) {
		return
	}
	usage := &p.priority.usage
	provider := priority.Provider(f.Provider)
	usage.Add(provider, priority.Requests, float64(o.extraCount))
	switch {
	case !o.hasFailed():
		usage.Add(provider, priority.Served, 1)
	case o.outcome == driver.OutcomeThrottled && c.wasServed:
		usage.Add(provider, priority.Throttled, 1)
	}
	if o.outcome == driver.OutcomeThrottled || o.outcome == driver.OutcomeFailed {
		usage.Add(provider, priority.Failed, 1)
	}
	c.wasServed = !o.hasFailed()
	if !f.IsGroup() {
		usage.Add(provider, priority.UnbatchedRequests, float64(o.extraCount))
	}
	if isSample := f.Descriptor.Contract.Timing == record.TimingSampled; !f.IsGroup() && !q.isSecond && !o.hasFailed() && (isSample || current.Compare(q.previous) > 0) {
		if usage.Add(provider, priority.UnbatchedUpdates, 1); f.canUseSecondFetcher() {
			usage.AddCandidate(provider, float64(f.CountWatchers()))
		}
	}
}

// recordResult takes in each result for f once, this peer's own too. current is its record, and the round is still the one before it.
func (p *Protocol) recordResult(f *Feed, o *Observation, current *record.Record) {
	e := f.Election
	if o.outcome == driver.OutcomeThrottled {
		e.pacing.throttledAt = p.Now
	}
	if e.IsHolder && e.Record != nil && !o.isHeartbeat {
		p.priority.audit.AddResult(current.Compare(e.Record) > 0 || f.Descriptor.Contract.Timing == record.TimingSampled, p.Now)
	}
}
