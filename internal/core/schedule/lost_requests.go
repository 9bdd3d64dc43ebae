package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// An unanswered request usually stops counting when the contract says that its version is replaced. If fetchers crash in a row,
// no answer shows whether that has happened, so the requests since the last new version are limited to 8 in any case.

const (
	// lastLostRequestDelay precedes the eighth of those requests, so that it is likely to outlast the cause of the crashes.
	lastLostRequestDelay = 30 * time.Second
	// minLostRequestCount lost requests in a row start that limit. Fewer occur in ordinary reloads, and would
	// stop a healthy feed for 10 minutes if its version has had many answers, as after early polls or a split.
	minLostRequestCount = MaxRequestsPerVersion - 2
)

// listLostRequests returns the expiries of the current version's answers and of the lostCount requests since the last
// result whose fetchers fell silent. It is empty without the latter. Slow requests and long polls have their own spacing.
func (l *Ledger) listLostRequests(now wire.Time, contract *record.Contract) (listed expiries, lostCount int) {
	if contract.Timing == record.TimingSampled || contract.Timing == record.TimingLongPoll {
		return listed, 0
	}
	// Any result clears the slow marks of the requests before it.
	settledAt := max(l.foundAt, l.removedAt)
	for _, e := range l.entries[:l.entryCount] {
		if e.kind != unsettled {
			settledAt = max(settledAt, e.at)
		}
	}
	for _, e := range l.entries[:l.entryCount] {
		// Settle moves slow requests to foundAt, which another peer's ledger can have slightly later.
		isLost := e.kind == unsettled && !e.isSlow && e.at > max(settledAt, l.foundAt+time.Second)
		if (isLost || e.isAnswerOfCurrentVersion()) && now-e.at < entryLifetime {
			if listed.add(e.at + entryLifetime); isLost {
				lostCount++
			}
		}
	}
	if lostCount == 0 {
		return expiries{}, 0
	}
	return listed, lostCount
}

// GetLostRequestsEnd returns the time from which the lost requests of a feed that is not batched allow another.
func (l *Ledger) GetLostRequestsEnd(now wire.Time, contract *record.Contract) wire.Time {
	listed, lostCount := l.listLostRequests(now, contract)
	switch {
	case lostCount < minLostRequestCount:
		return -wire.Never
	case listed.count == MaxRequestsPerVersion-1:
		return min(listed.times[0], listed.times[listed.count-1]-entryLifetime+lastLostRequestDelay)
	}
	return listed.getLimitEnd(MaxRequestsPerVersion)
}

// IsNearLostRequestLimit is IsNearVersionLimit for GetLostRequestsEnd.
func (l *Ledger) IsNearLostRequestLimit(now wire.Time, contract *record.Contract) bool {
	listed, _ := l.listLostRequests(now, contract)
	return listed.count >= MaxRequestsPerVersion-2
}
