package batch

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// FollowPlan makes the feed due when its plan is, after that has been resumed. i may be nil.
func (i *Item) FollowPlan() {
	if i != nil {
		i.readyAt, i.dueAt = i.Plan.GetDueTime(), i.Plan.GetDueTime()
	}
}

// Postpone keeps the feed out of all requests before at.
func (i *Item) Postpone(at wire.Time) { i.readyAt, i.dueAt = max(i.readyAt, at), max(i.dueAt, at) }
