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
	// hangTolerance is how far from foundAt another peer's ledger can date the requests of a hang.
	hangTolerance = time.Second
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
		isLost := e.kind == unsettled && !e.isSlow && e.at > max(settledAt, l.foundAt+hangTolerance)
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

// FollowsHang reports whether the current version has ended a hang, whose unanswered requests Settle has moved to foundAt.
func (l *Ledger) FollowsHang() bool {
	count := 0
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == unsettled && !e.isSlow && (e.at-l.foundAt).Abs() < hangTolerance {
			count++
		}
	}
	return l.sampleCount > 0 && count >= hedgedCount
}

// getEarliestCountedTime returns the time before which an unanswered request does not count toward the new version of answer.
// The requests of a hang count only toward the version that ended it. Without publish times they would
// pass for those of the next one too, whose first unchanged answer would then reach the limit.
func (l *Ledger) getEarliestCountedTime(at wire.Time, answer *Answer) wire.Time {
	earliestAt := answer.PublishedAfter - timeTolerance - time.Second
	if hangEnd := l.foundAt + hangTolerance; at >= hangEnd && l.FollowsHang() {
		return max(earliestAt, hangEnd)
	}
	return earliestAt
}

// RemoveEarlierHang follows Merge for a group or a sampled feed, whose ledgers may be about different answers. If a later
// answer than the one that ended a hang is listed, it would pass for a late one, and the hang's requests would count for 10 minutes.
func (l *Ledger) RemoveEarlierHang() {
	end, count := -wire.Never, 0
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == AnswerNew {
			end = max(end, e.at-hangTolerance)
		}
	}
	for _, e := range l.entries[:l.entryCount] {
		if e.kind == unsettled && e.at < end {
			count++
		}
	}
	if count >= hedgedCount {
		l.removeEntries(func(e entry) bool { return e.at < end })
	}
}
