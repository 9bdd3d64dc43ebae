package batch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// isPaused reports whether the last accepted answer showed that the known version has paused, or left an overdue one no prompt retry.
func (i *Item) isPaused() bool {
	overdueAt, checkedAt := i.Plan.GetOverdueTime(), i.Evidence.CheckedAt
	if i.known == nil || overdueAt == 0 || i.hasFailed {
		return false
	}
	return overdueAt <= checkedAt-min(i.getLongestInterval(), lease.FreshnessBound) || (overdueAt <= checkedAt+mergeWindow && i.Plan.GetDueTime() > checkedAt+lease.FreshnessBound)
}

// getPauseEnd returns the time from which a paused version may have another request, whatever has become of the earlier ones.
func (i *Item) getPauseEnd(share float64) wire.Time {
	if !i.isPaused() || i.Plan.WasResumed() {
		return -wire.Never
	}
	return max(i.Ledger.GetLastRequestTime(i.answeredAt, &i.Contract, share), i.Ledger.GetRetryTime(&i.Contract))
}

// updateSiblings tells each feed's ledger whether most feeds of t are publishing, and when the provider last answered for one.
func (t *Table) updateSiblings() {
	publishingCount, answeredAt := 0, -wire.Never
	for _, i := range t.items {
		if i.known != nil && i.IsPublishing() {
			publishingCount, answeredAt = publishingCount+1, max(answeredAt, i.Evidence.CheckedAt)
		}
	}
	areLive := publishingCount > 1 && 2*publishingCount >= t.CountWatched()
	for _, i := range t.items {
		if i.Ledger.SetLiveSiblings(areLive); !i.hasFailed {
			i.Ledger.ResumeAfterAnswer(answeredAt)
		}
	}
}

// IsPublishing reports whether the feed is watched, and its last answer was neither an error nor a paused version.
func (i *Item) IsPublishing() bool { return i.IsWatched() && !i.hasFailed && !i.isPaused() }
