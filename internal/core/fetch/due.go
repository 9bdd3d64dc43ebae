package fetch

import (
	"cmp"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// deliveryRoundTrips is the time, in round trips of a link, in which a result reaches almost every watcher.
	deliveryRoundTrips = 6
	// repairRoundTrips are added where peers crash so often that many results wait for the next member or for a new parent.
	repairRoundTrips = 4
	// deliveryMargin is added to it for the error of clocks and the lateness of timers.
	deliveryMargin = 150 * time.Millisecond
	minFreshGap    = driver.FreshnessBound / 2
	defaultLead    = 100 * time.Millisecond
)

// planInput is what only the fetcher knows of the inputs to the feed's plan.
type planInput struct {
	freshGap, age, maxAge time.Duration
	hasAge                bool
	terms                 schedule.Terms
}

func (i *planInput) encode(w *wire.Writer) {
	w.PutFlags(i.hasAge)
	for _, duration := range [...]time.Duration{i.freshGap, i.age, i.maxAge} {
		w.PutDuration(duration)
	}
	i.terms.Encode(w)
}

func (i *planInput) decode(r *wire.Reader) {
	r.GetFlags(&i.hasAge)
	i.freshGap, i.age, i.maxAge = r.GetDuration(), max(r.GetDuration(), 0), max(r.GetDuration(), 0)
	i.terms = schedule.DecodeTerms(r)
}

func (p *Protocol) buildPlanInput(f *Feed, result *driver.FetchResult) planInput {
	return planInput{freshGap: p.getFreshGap(f), age: result.Age, maxAge: result.MaxAge, hasAge: result.HasAge}
}

// getFreshGap returns how far into a lease a request can be made if its result is to reach all watchers before the end.
func (p *Protocol) getFreshGap(f *Feed) time.Duration {
	roundTripCount := time.Duration(deliveryRoundTrips)
	if p.network.Share.Account.GetState().Churn.IsSteady() && !p.feeds.IsFetchedLocally(f.AsFeed()) {
		roundTripCount += repairRoundTrips
	}
	return max(driver.FreshnessBound-deliveryMargin-f.Election.responseTime-roundTripCount*p.network.Transport.GetTypicalRoundTrip(), minFreshGap)
}

// getVerdict returns what an observation means for a round whose record is previous, which may be later than its fetcher's.
func getVerdict(contract *record.Contract, previous, current *record.Record, o *Observation) record.Verdict {
	switch order := current.Compare(previous); {
	case !o.verdict.IsAccepted():
		return o.verdict
	case current == nil || (order < 0 && !hasSameLedger(contract, previous, current)):
		return record.VerdictLagging
	case hasSameLedger(contract, previous, current):
		return record.VerdictSame
	case previous != nil && current.Epoch != previous.Epoch:
		return record.VerdictNewEpoch
	case previous == nil || current.Version != previous.Version:
		return record.VerdictNew
	case contract.HasReorgs:
		return record.VerdictAmended
	case o.evidence.History.IsFirstAmendment() && contract.Timing != record.TimingSampled:
		// Two fetchers disagree, which calls for a third.
		return record.VerdictHeld
	}
	// Content that differs in each response is no update, so it earns no further requests.
	return record.VerdictSame
}

// planRequest settles the request of o in l, and returns the plan that follows previous and
// what the request adds to the provider's pool. current is the next round's record.
func (p *Protocol) planRequest(f *Feed, l *ledger.Ledger, previous *Round, current *record.Record, o *Observation) (schedule.Plan, exchange) {
	contract, next, observed := &f.Descriptor.Contract, previous.Plan, p.buildPlanObservation(f, l, previous, current, o)
	addRequest(l, o.RequestID, o.SentAt, observed.Share, o.isOptional)
	if o.isHeartbeat && observed.Verdict == record.VerdictSame {
		next.ObserveHeartbeat(observed.ServedAt)
		return next, exchange{}
	}
	l.PaceExtraRequests(contract, o.RequestID, o.extraCount)
	pooled := applyResponse(contract, &next, l, o.RequestID, &observed)
	p.followHalt(f, &next, l, current)
	return next, pooled
}

// applyResponse enters the response to request id in plan and in l, which lists that request.
func applyResponse(contract *record.Contract, plan *schedule.Plan, l *ledger.Ledger, id uint32, observed *schedule.Observation) exchange {
	answer, pooled := plan.Observe(contract, l, observed)
	l.Settle(id, observed.ServedAt, answer)
	plan.Schedule(contract, l, observed)
	return exchange{pooled, answer.Transfer}
}

func (p *Protocol) buildPlanObservation(f *Feed, l *ledger.Ledger, previous *Round, current *record.Record, o *Observation) schedule.Observation {
	contract := &f.Descriptor.Contract
	observed := schedule.Observation{
		Verdict: getVerdict(contract, previous.Record, current, o), Version: cmp.Or(o.otherVersion, f.computeKey(current)), Lateness: o.evidence.GetLateness(),
		Previous: previous.evidence.GetCredibleRecord(contract, previous.Record), Current: o.evidence.GetCredibleRecord(contract, current),
		ServedAt: o.ReadAt, LeaseAt: o.evidence.LeaseAt, IsTimed: o.evidence.Basis.IsTimed, Age: o.input.age, MaxAge: o.input.maxAge, HasAge: o.input.hasAge,
		FreshGap: min(max(o.input.freshGap, minFreshGap), driver.FreshnessBound), Budget: p.getRequestBudget(), Share: p.getElectionShare(f), Terms: o.input.terms,
		IsAnchored: !f.Descriptor.IsBatched() && p.isAnchoredSide(),
	}
	if observed.Verdict == record.VerdictNew && previous.Record == nil && observed.Version != 0 && observed.Version == l.GetVersion() {
		// An earlier run has found it.
		observed.Verdict = record.VerdictSame
	}
	if observed.Verdict == record.VerdictNew && lease.HasStalled(o.responseTime, previous.responseTime) {
		// A provider that has stalled may have read the version long after the request arrived.
		observed.ServedAt = o.ServedAt
	}
	if current != nil && current.AsOf != 0 {
		observed.ClockOffset, observed.HasClock = p.display.EstimateClockOffset(f.AsDisplay())
	} else if current != nil && (current.PublishedAt != 0 || !o.input.hasAge) {
		observed.Phase = o.evidence.GetPhase(current)
	}
	return observed
}

// planAfterResponse is planRequest without a change of state.
func (p *Protocol) planAfterResponse(f *Feed, previous *Round, current *record.Record, o *Observation) schedule.Plan {
	copied := f.Election.Ledger
	next, _ := p.planRequest(f, &copied, previous, current, o)
	return next
}

// planAfterFailure returns the plan that follows previous and a failure that is the feed's. It changes no state.
func (p *Protocol) planAfterFailure(f *Feed, previous *Round, o *Observation) schedule.Plan {
	next, failures := previous.Plan, previous.Failures
	failures.Add(o.failure)
	failure := schedule.Failure{
		At: o.ServedAt, RetryAfter: failures.LimitRetryAfter(o.retryAfter), IsRejected: o.outcome == driver.OutcomeRejected, IsProviderWide: o.failure.IsProviderWide,
		RenewsResume: o.renewsResume(), Random: float64(o.ID%1024) / 1024, Phase: o.retryPhase, Share: p.getElectionShare(f),
	}
	if next.ObserveFailure(&f.Election.Ledger, failure); o.retryAfter == 0 && !o.failure.MayLackSigners {
		next.DelayRetryOfOutage(o.ServedAt)
	}
	if settled := f.Election.Ledger; !p.isFailureExempt(f, o) {
		p.settleFailure(f, &settled, o)
		if next.DelayRetry(&f.Descriptor.Contract, &settled, failure); o.otherVersion != 0 {
			next.SetDueTime(max(next.GetDueTime(), settled.GetRefusalRetryTime(o.ServedAt, o.otherVersion)))
		}
	}
	return next
}

// isFailureExempt reports whether the failed request of o counts toward no version of f. One that the provider refuses and has never served has none.
func (p *Protocol) isFailureExempt(f *Feed, o *Observation) bool {
	return f.IsGroup() || p.isExempt(f) || (o.outcome == driver.OutcomeRejected && !o.failure.IsUnauthorized && f.Election.Ledger.GetVersion() == 0)
}

// settleFailure enters a request of f that has failed or timed out in l.
func (p *Protocol) settleFailure(f *Feed, l *ledger.Ledger, o *Observation) {
	addRequest(l, o.RequestID, o.SentAt, p.getElectionShare(f), o.isOptional)
	switch l.AddExtraRequests(o.RequestID, o.extraCount); {
	case p.isFailureExempt(f, o):
		l.Settle(o.RequestID, o.ServedAt, ledger.Answer{Kind: ledger.AnswerExempt})
	case o.otherVersion != 0:
		l.SettleRefusal(o.RequestID, o.ServedAt, o.otherVersion)
	case o.hasTimedOut:
		l.MarkTimedOut(o.RequestID)
	case o.failure.IsUnauthorized:
		l.Settle(o.RequestID, o.ServedAt, ledger.Answer{Kind: ledger.AnswerDeviceFailed})
	default:
		l.Settle(o.RequestID, o.ServedAt, ledger.Answer{Kind: ledger.AnswerFailed})
	}
	if o.renewsResume() {
		l.RenewResume()
	}
}

// settleRequest enters a result in the ledger. previous is the round before it.
func (p *Protocol) settleRequest(f *Feed, previous *Round, current *record.Record, o *Observation) {
	p.recordResult(f, o, current)
	switch l := &f.Election.Ledger; {
	case o.hasFailed():
		p.settleFailure(f, l, o)
	case f.IsGroup():
		addRequest(l, o.RequestID, o.SentAt, p.getElectionShare(f), o.isOptional)
		if o.extraCount > 0 {
			l.AddGroupExtraRequests(f.listWatchedContracts(), o.RequestID, o.extraCount, o.batch.updateCount)
		}
		if l.SettleBatch(o.RequestID, o.ServedAt, o.batch.updateCount, f.Descriptor.Contract.MinInterval); o.verdict == record.VerdictHeld {
			l.ExpectConfirmation()
		}
	default:
		_, pooled := p.planRequest(f, l, previous, current, o)
		p.addToPool(f, pooled, o.input.terms)
	}
}

// settleResult is settleRequest for the result that ends f's round. A peer that has missed an update can
// learn of it from a heartbeat, a failure or a rejected response, none of which has found that version.
func (p *Protocol) settleResult(f *Feed, done *Result) {
	e, previous, current := f.Election, f.Election.Round, done.Round.Record
	isLater := current.Compare(e.Record) > 0 && f.computeKey(current) != e.Ledger.GetVersion() && f.computeKey(current) != 0
	if hasReturnedRecord := !done.isHeartbeat && !done.hasFailed() && done.verdict.IsAccepted(); isLater && !hasReturnedRecord {
		answeredAt := e.Ledger.GetLastAnswerTime()
		e.Ledger.Follow(f.computeKey(current), min(max(done.Ledger.GetFoundTime(), answeredAt), done.ServedAt), answeredAt)
		previous.Record = current
	}
	if p.settleRequest(f, &previous, current, &done.Observation); isLater {
		e.Ledger.AdoptPublishBound(&done.Ledger)
	}
}

// listWatchedContracts requires f to be a group. It omits the feeds that have stopped, unless all have: they have no updates to pay with.
func (f *Feed) listWatchedContracts() (contracts []*record.Contract) {
	items := f.GetTable().ListItems()
	hasUpdates := slices.ContainsFunc(items, (*batch.Item).IsPublishing)
	for _, item := range items {
		if item.IsPublishing() || (!hasUpdates && item.IsWatched()) {
			contracts = append(contracts, &item.Contract)
		}
	}
	return contracts
}
