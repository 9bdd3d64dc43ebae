package batch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// pauseIntervalCount mean intervals are the age from which a version without a longest interval is charged for a split.
const pauseIntervalCount = 3

// isPaused reports whether the last accepted answer showed that the known version has paused, or left an overdue one no prompt retry.
func (i *Item) isPaused() bool {
	overdueAt, checkedAt := i.Plan.GetOverdueTime(), i.Evidence.CheckedAt
	if i.known == nil || overdueAt == 0 || i.hasFailed {
		return false
	}
	return i.isPausedAt(checkedAt) || (overdueAt <= checkedAt+mergeWindow && i.Plan.GetDueTime() > checkedAt+lease.FreshnessBound)
}

// isChargeable reports whether a version that isPaused is more overdue than a lagging replica or a missed slot explains, or has few requests left.
// The requests that have returned a lower version, as after a reorg, do not count.
func (i *Item) isChargeable(at wire.Time) bool {
	if i.getLongestInterval() == 0 {
		// The plan takes such a version for overdue once it has few requests left, which on a side of a split is after two polls.
		return i.Evidence.CheckedAt > i.Ledger.GetFoundTime()+pauseIntervalCount*i.Ledger.GetMeanInterval()
	}
	return i.Evidence.CheckedAt > i.Plan.GetOverdueTime()+i.getLongestInterval() ||
		i.getLedger().CountCurrentRequests(at, &i.Contract) >= schedule.MaxRequestsPerVersion-spareCount
}

// getPauseEnd returns the time from which a paused version may have another request, whatever has become of the earlier ones.
// It includes the requests that CountUnseenRequests will add after the next answer, which would otherwise leave none for 10 minutes.
func (i *Item) getPauseEnd() wire.Time {
	if !i.isPaused() || i.Plan.WasResumed() {
		return -wire.Never
	}
	ledger := *i.getLedger()
	if i.unseenCount > i.addedCount && i.isChargeable(i.answeredAt) {
		ledger.AddMissingRequests(int(i.CountRequests(i.answeredAt)+i.unseenCount-i.addedCount), i.answeredAt, 0)
	}
	return max(ledger.GetLastRequestTime(&i.Contract), i.Ledger.GetStoppedRetryTime(&i.Contract))
}

// getResumeTime is schedule.Ledger.GetResumeTime with the inherited requests.
func (i *Item) getResumeTime(other schedule.Pause, now wire.Time) wire.Time {
	if i.Ledger.IsSamePause(&i.Contract, other) {
		return now
	}
	return max(now, i.getLedger().GetLastRequestTime(&i.Contract))
}

// IsPublishing reports whether the feed is watched, and its last answer was neither an error nor a paused version.
func (i *Item) IsPublishing() bool { return i.IsWatched() && !i.hasFailed && !i.isPaused() }

// RecordShare precedes a request that would reach the provider at arrivesAt. It bounds the other sides' requests for the paused versions that are due.
func (t *Table) RecordShare(arrivesAt wire.Time, share float64) {
	if share >= 1 {
		return
	}
	for _, i := range t.items {
		if i.isPaused() && i.isChargeable(i.answeredAt) && i.getDueTime(share) <= arrivesAt+TimeTolerance {
			i.unseenCount = max(i.unseenCount, uint8(i.Ledger.CountOtherSidesRequests(arrivesAt, &i.Contract, share)))
		}
	}
}
