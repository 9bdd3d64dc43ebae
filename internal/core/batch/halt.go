package batch

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// minProbingCount feeds make a group so cheap per update that it can probe from the start of a halt without paying for it.
const minProbingCount = 8

// IsProbe reports whether a request for items is within what quiet feeds may cost, so that the group, which earns nothing meanwhile, need not pay for it.
func (t *Table) IsProbe(items []*Item) bool {
	isCheap := t.CountWatched() >= minProbingCount
	return !slices.ContainsFunc(items, func(i *Item) bool {
		return i.hasFailed || (!i.Plan.IsQuiet() && (!isCheap || i.Plan.GetOverdueTime() > i.answeredAt))
	})
}

// HasStopped reports whether t has enough feeds to probe without paying, and the last answer for each was an overdue version.
func (t *Table) HasStopped() bool {
	return t.CountWatched() >= minProbingCount && !slices.ContainsFunc(t.items, func(i *Item) bool { return i.IsWatched() && (i.hasFailed || i.IsPublishing()) })
}

// FollowHalt times the next request of a feed that has stopped in h. It reports whether that request is for the end of h.
func (i *Item) FollowHalt(h *schedule.Halt, now wire.Time) (isResumed bool) {
	if i.hasFailed || !i.Plan.IsHalted(&i.Contract, h.NoticedAt) {
		return false
	}
	before := i.Plan.GetDueTime()
	if isResumed = i.Plan.FollowHalt(&i.Contract, &i.Ledger, h, now); isResumed {
		i.Ledger.ResumeAfterHalt()
		// Like a new feed, it has no live value, and does not wait for the group's whole spacing.
		i.answerCount = min(i.answerCount, settledAnswerCount-1)
	}
	if dueAt := i.Plan.GetDueTime(); dueAt != before {
		i.readyAt, i.dueAt = dueAt, dueAt
	}
	return isResumed
}
