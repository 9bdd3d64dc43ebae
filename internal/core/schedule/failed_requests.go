package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A failed request counts toward the version that was current, which only a later answer shows. If that version has
// outlasted its contract, the failures before the answer were probably its own, and it is left fewer requests.

const (
	maxChargedFailureCount = MaxRequestsPerVersion / 2
	// keptRequestCount requests are left for the end of the pause, because an outage of any length can precede it.
	// Fewer are left if the version had several answers before the outage.
	keptRequestCount = 2
	// recoveryDelay after the outage, the first of them finds a provider that was restarting. The other waits for minutes.
	recoveryDelay = 27 * time.Second
)

// hasOutlastedContract reports whether o, which is accepted, shows a version after it should have been replaced.
func hasOutlastedContract(contract *record.Contract, ledger *Ledger, o *Observation) bool {
	age := o.ServedAt - ledger.foundAt
	if o.HasClock && o.Current.PublishedAt != 0 {
		age = o.ServedAt - o.toLocal(o.Current.PublishedAt)
	}
	return contract.Timing != record.TimingSampled && IsOverdue(contract, age-time.Second)
}

// chargeFailures follows Settle. It lists failureCount requests for the version of o, under ids that are equal on all sides of a split.
func (l *Ledger) chargeFailures(contract *record.Contract, failureCount int, o *Observation) {
	firstID := ^uint32(o.Current.Version) * MaxRequestsPerVersion
	failureCount = min(failureCount, maxChargedFailureCount)
	countLimit := MaxRequestsPerVersion - keptRequestCount
	if o.Verdict == record.VerdictSame && contract.Timing == record.TimingNone {
		// The version was current before and after the failures, so they are certainly its own, and no request is kept.
		// A timed feed has three answers after one missed slot, so that would stop it after most restarts of its provider.
		countLimit = max(countLimit, min(l.CountAnswers(o.ServedAt)+max(failureCount-l.countSettledFailures(), l.CountUnsettled()), MaxRequestsPerVersion))
	}
	for index := range uint32(failureCount) {
		// A request that has timed out is among the failures, and is still listed.
		if !l.HasRequest(firstID+index) && l.CountAnswers(o.ServedAt)+l.CountUnsettled() < countLimit && l.entryCount < maxEntryCount {
			// The window already has its cost.
			l.addEntry(entry{at: o.ServedAt, id: firstID + index, cost: requestCost, kind: AnswerSame})
		}
	}
}

// countSettledFailures returns the number of failed requests that SettleFailure has counted as answers.
func (l *Ledger) countSettledFailures() (count int) {
	for _, e := range l.entries[:l.entryCount] {
		if e.hasFailed {
			count++
		}
	}
	return count
}

// computeRecoveryDueTime limits dueAt, the time of the request after chargeFailures. A provider that has restarted
// serves its last version first and soon publishes again, so the backoff for that request starts one interval after o.
func computeRecoveryDueTime(contract *record.Contract, o *Observation, q quota, dueAt wire.Time) wire.Time {
	if q.remainingCount < keptRequestCount {
		return dueAt
	}
	dueAt = min(dueAt, o.ServedAt+getLongestInterval(contract)+spreadRequests(0, q.renewedAt-o.ServedAt, q.remainingCount))
	if q.limit == MaxRequestsPerVersion && q.remainingCount == keptRequestCount {
		return max(dueAt, o.ServedAt+recoveryDelay)
	}
	return dueAt
}
