package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// deliveryRoundTrips is the time, in round trips of a link, in which a result reaches almost every watcher.
	deliveryRoundTrips = 6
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
	return planInput{freshGap: p.getFreshGap(f), age: result.Age, maxAge: result.MaxAge, hasAge: result.HasAge, terms: p.getTerms(f)}
}

// getFreshGap returns how far into a lease a request can be made if its result is to reach all watchers before the end.
func (p *Protocol) getFreshGap(f *Feed) time.Duration {
	return max(driver.FreshnessBound-deliveryMargin-f.Election.responseTime-deliveryRoundTrips*p.network.Transport.GetTypicalRoundTrip(), minFreshGap)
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

// planRequest settles the request of o in ledger, and returns the plan that follows previous and
// what the request adds to the provider's pool. current is the next round's record.
func (p *Protocol) planRequest(f *Feed, ledger *schedule.Ledger, previous *Round, current *record.Record, o *Observation) (schedule.Plan, schedule.Pool) {
	next, observed := previous.Plan, p.buildPlanObservation(f, previous, current, o)
	ledger.AddRequest(o.RequestID, o.SentAt, observed.Share)
	ledger.PaceExtraRequests(&f.Descriptor.Contract, o.RequestID, o.extraCount)
	pooled := next.Observe(&f.Descriptor.Contract, ledger, o.RequestID, &observed)
	return next, pooled
}

func (p *Protocol) buildPlanObservation(f *Feed, previous *Round, current *record.Record, o *Observation) schedule.Observation {
	contract := &f.Descriptor.Contract
	observed := schedule.Observation{
		Verdict: getVerdict(contract, previous.Record, current, o), IsHeartbeat: o.isHeartbeat, Lateness: o.evidence.GetLateness(),
		Previous: previous.evidence.GetCredibleRecord(contract, previous.Record), Current: o.evidence.GetCredibleRecord(contract, current),
		ServedAt: o.ReadAt, LeaseAt: o.evidence.LeaseAt, IsTimed: o.evidence.Basis.IsTimed, Age: o.input.age, MaxAge: o.input.maxAge, HasAge: o.input.hasAge,
		FreshGap: min(max(o.input.freshGap, minFreshGap), driver.FreshnessBound), Budget: p.getRequestBudget(), Share: p.getElectionShare(f), Terms: o.input.terms,
	}
	if observed.Verdict == record.VerdictNew && p.isRestoredVersion(f, current) {
		observed.Verdict = record.VerdictSame
	}
	if observed.Verdict == record.VerdictNew && lease.HasStalled(o.responseTime, previous.responseTime) {
		// A provider that has stalled may have read the version long after the request arrived.
		observed.ServedAt = o.ServedAt
	}
	if o.verdict == record.VerdictHeld && current != nil && !f.Descriptor.Contract.IsUnversioned {
		observed.HeldTag = schedule.ComputeVersionTag(o.evidence.History.GetHeldVersion())
	}
	if current != nil && current.AsOf != 0 {
		observed.ClockOffset, observed.HasClock = p.display.EstimateClockOffset(f.AsDisplay())
	} else if current != nil && (current.PublishedAt != 0 || !o.input.hasAge) {
		observed.Phase = o.evidence.GetPhase(current)
	}
	return observed
}

// planAfterResponse is planRequest without a change of state.
func (p *Protocol) planAfterResponse(f *Feed, previous *Round, current *record.Record, o *Observation) (schedule.Plan, schedule.Pool) {
	ledger := f.Election.Ledger
	return p.planRequest(f, &ledger, previous, current, o)
}

// planAfterFailure returns the plan that follows previous and a failure that is the feed's. It changes no state.
func (p *Protocol) planAfterFailure(f *Feed, previous *Round, o *Observation) schedule.Plan {
	next, failures := previous.Plan, previous.Failures
	failures.Add(o.failure)
	next.ObserveFailure(&f.Election.Ledger, schedule.Failure{
		At: o.ServedAt, RetryAfter: failures.LimitRetryAfter(o.retryAfter), IsRejected: o.outcome == driver.OutcomeRejected, IsProviderWide: o.failure.IsProviderWide,
		Random: float64(o.ID%1024) / 1024, Share: p.getElectionShare(f),
	})
	if o.retryAfter == 0 && !o.failure.MayLackSigners {
		next.DelayRetryOfOutage(o.ServedAt)
	}
	if !f.IsPrivate {
		next.DelayRetryOfStoppedFeed(&f.Descriptor.Contract, &f.Election.Ledger, o.ServedAt)
	}
	return next
}

// settleRequest enters a result in the ledger. previous is the round before it.
func (p *Protocol) settleRequest(f *Feed, previous *Round, current *record.Record, o *Observation) {
	switch ledger := &f.Election.Ledger; {
	case o.hasTimedOut:
		ledger.AddExtraRequests(o.RequestID, o.extraCount)
	case o.hasFailed():
		ledger.AddRequest(o.RequestID, o.SentAt, p.getElectionShare(f))
		ledger.AddExtraRequests(o.RequestID, o.extraCount)
		if f.IsGroup() || f.IsPrivate {
			ledger.Settle(o.RequestID, o.ServedAt, schedule.Answer{Kind: schedule.AnswerFailed})
		} else {
			ledger.SettleFailure(&f.Descriptor.Contract, o.RequestID, o.ServedAt)
		}
	case f.IsGroup():
		ledger.AddRequest(o.RequestID, o.SentAt, p.getElectionShare(f))
		if o.extraCount > 0 {
			ledger.AddGroupExtraRequests(f.listWatchedContracts(), o.RequestID, o.extraCount, o.batch.updateCount)
		}
		if ledger.SettleBatch(o.RequestID, o.ServedAt, o.batch.updateCount, f.Descriptor.Contract.MinInterval); o.verdict == record.VerdictHeld {
			ledger.ExpectConfirmation()
		}
	default:
		p.planRequest(f, ledger, previous, current, o)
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
