package schedule

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// An unanswered request usually stops counting when the contract says that its version is replaced. If fetchers crash in a row,
// no answer shows whether that has happened, so the requests since the last new version are limited to 8 in any case.

// lastLostRequestDelay precedes the eighth of those requests, so that it is likely to outlast the cause of the crashes.
const lastLostRequestDelay = 30 * time.Second

// listLostRequests returns the expiries of the requests up to the current version's last answer, and of those since the
// last result whose fetchers fell silent. It is empty without the latter. Slow requests and long polls have their own spacing.
func (l *Ledger) listLostRequests(now wire.Time, contract *record.Contract) (listed expiries) {
	// Any result clears the slow marks of the requests before it.
	settledAt := max(l.foundAt, l.removedAt)
	for _, e := range l.entries[:l.entryCount] {
		if e.kind != unsettled {
			settledAt = max(settledAt, e.at)
		}
	}
	isLost := func(e entry) bool { return e.kind == unsettled && !e.isSlow && e.at > settledAt }
	if contract.Timing == record.TimingSampled || contract.Timing == record.TimingLongPoll || !slices.ContainsFunc(l.entries[:l.entryCount], isLost) {
		return listed
	}
	answeredAt := l.GetLastAnswerTime()
	for _, e := range l.entries[:l.entryCount] {
		if (isLost(e) || e.isAnswerOfCurrentVersion() || (e.kind == unsettled && e.at <= answeredAt)) && now-e.at < entryLifetime {
			listed.add(e.at + entryLifetime)
		}
	}
	return listed
}

// GetLostRequestsEnd returns the time from which the lost requests of a feed that is not batched allow another.
func (l *Ledger) GetLostRequestsEnd(now wire.Time, contract *record.Contract) wire.Time {
	listed := l.listLostRequests(now, contract)
	if listed.count == MaxRequestsPerVersion-1 {
		return min(listed.times[0], listed.times[listed.count-1]-entryLifetime+lastLostRequestDelay)
	}
	return listed.getLimitEnd(MaxRequestsPerVersion)
}

// IsNearLostRequestLimit is IsNearVersionLimit for GetLostRequestsEnd.
func (l *Ledger) IsNearLostRequestLimit(now wire.Time, contract *record.Contract) bool {
	return l.listLostRequests(now, contract).count >= MaxRequestsPerVersion-2
}
