package schedule

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The plan spreads the requests of a paused version only while each has an answer. The ledger
// therefore keeps retries and further members from using them up, which would stop the feed for 10 minutes.

const (
	// maxPauseGap is the longest time between two requests of a paused version.
	maxPauseGap = costWindow / 2
	// rankSettleTime after an unanswered request, the members have dropped those that are silent, and agree on their ranks again.
	rankSettleTime = 90 * time.Second
	// minSplitCost is that of a request with three quarters of the share.
	minSplitCost = requestCost * 4 / 3
)

// hasOverdueAnswer reports whether the current version was returned after it should have been replaced.
// If contract gives no such time, only the number of answers shows that.
func (l *Ledger) hasOverdueAnswer(contract *record.Contract) bool {
	answeredAt := l.GetLastAnswerTime()
	if contract.Timing == record.TimingNone && contract.MaxInterval == 0 && l.CountAnswers(answeredAt) >= MaxRequestsPerVersion-1 {
		return true
	}
	return l.hasStopped(contract) || (contract.Timing != record.TimingSampled && l.sampleCount > 0 && IsOverdue(contract, answeredAt-l.foundAt))
}

// GetLastRequestTime returns the time from which a request that uses up the current version's limit leaves at most maxPauseGap until the next.
func (l *Ledger) GetLastRequestTime(contract *record.Contract) wire.Time {
	current, _ := l.listExpiries(contract, MaxRequestsPerVersion)
	return current.getLastRequestTime()
}

func (e *expiries) getLastRequestTime() wire.Time {
	if e.count < MaxRequestsPerVersion-1 {
		return -wire.Never
	}
	return e.getLimitEnd(MaxRequestsPerVersion-1) - maxPauseGap
}

// getReservedRequestTime is GetLastRequestTime if the current version has paused, and otherwise -wire.Never.
func (l *Ledger) getReservedRequestTime(contract *record.Contract) wire.Time {
	if l.entryCount < MaxRequestsPerVersion-1 || !l.hasOverdueAnswer(contract) || l.needsConfirmation() {
		return -wire.Never
	}
	if slices.ContainsFunc(l.entries[:l.entryCount], func(e entry) bool { return e.cost > minSplitCost }) {
		// The sides of a split have used the other requests within seconds, so only this one can find a short pause.
		return -wire.Never
	}
	return l.GetLastRequestTime(contract)
}

// GetStoppedRetryTime returns the earliest time for a request after those for a stopped version that have failed or have no answer.
// The gaps are about those of the plan's backoff. They do not depend on the count, so a merge cannot shorten them.
func (l *Ledger) GetStoppedRetryTime(contract *record.Contract) wire.Time {
	retryAt := -wire.Never
	if contract.Timing == record.TimingLongPoll || !l.hasStopped(contract) {
		return retryAt
	}
	for _, e := range l.entries[:l.entryCount] {
		if age := e.at - l.foundAt - getLongestInterval(contract); age > 0 && (e.kind == unsettled || e.hasFailed) {
			retryAt = max(retryAt, e.at+min(age*5/2, costWindow/(MaxRequestsPerVersion-1)))
		}
	}
	return retryAt
}

// getPauseEnd returns the time from which a paused version may have another request.
func (l *Ledger) getPauseEnd(contract *record.Contract) wire.Time {
	if l.isResumed {
		return -wire.Never
	}
	return max(l.getReservedRequestTime(contract), l.GetStoppedRetryTime(contract))
}

// getDuplicateReserveEnd returns the time from which the request of current that is kept for a duplicate may be used.
func (l *Ledger) getDuplicateReserveEnd(current *expiries) wire.Time {
	end := max(current.getLimitEnd(MaxRequestsPerVersion), current.getLastRequestTime())
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == unsettled {
			end = max(end, e.at+rankSettleTime)
		}
	}
	return end
}
