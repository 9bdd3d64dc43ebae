package schedule

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A failure usually cannot be assigned to a version. Once an answer has shown that the feed has stopped, it is presumed to be that version's.

// hasStopped reports whether the current version was returned long after it should have been replaced.
func (l *Ledger) hasStopped(contract *record.Contract) bool {
	return contract.Timing != record.TimingSampled && l.sampleCount > 0 && slices.ContainsFunc(l.entries[:l.entryCount], func(e entry) bool {
		return e.kind == AnswerSame && e.heldTag == 0 && HasStopped(contract, e.at-l.foundAt, l.getMeanInterval())
	})
}

// hasStoppedBefore is hasStopped for a failure at at that follows an answer which was only overdue. That can also be a skipped
// slot or a lagging replica, so the version must have had over half of its requests.
func (l *Ledger) hasStoppedBefore(contract *record.Contract, at wire.Time) bool {
	return contract.Timing != record.TimingSampled && l.sampleCount > 0 && l.CountAnswers(at) > MaxRequestsPerVersion/2 &&
		IsOverdue(contract, l.GetLastAnswerTime()-l.foundAt) && HasStopped(contract, at-l.foundAt, l.getMeanInterval())
}

// SettleFailure is Settle for a failed request of a feed that is not batched.
func (l *Ledger) SettleFailure(contract *record.Contract, id uint32, at wire.Time) {
	answer := Answer{Kind: AnswerFailed}
	if l.hasStopped(contract) || l.hasStoppedBefore(contract, at) {
		answer.Kind = AnswerSame
	}
	l.Settle(id, at, answer)
	if e := l.findEntry(id); e != nil && e.kind == AnswerSame {
		e.hasFailed = true
	}
}

// DelayRetryOfStoppedFeed follows ObserveFailure. It spaces the retries of a stopped feed like its other requests, which they count with.
func (p *Plan) DelayRetryOfStoppedFeed(contract *record.Contract, ledger *Ledger, at wire.Time) {
	if ledger.hasStopped(contract) {
		q := ledger.getQuota(at, contract, 1)
		p.dueAt = max(p.dueAt, at+spreadRequests(at-ledger.foundAt, q.renewedAt-ledger.foundAt, q.remainingCount))
		// The recovery of the provider's other feeds can still advance it, once.
		p.dueAt = max(p.dueAt, ledger.getReservedRequestTime(contract))
	}
}
