package node

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// foreignFloorInterval is the time between two comparisons of a withheld value, whose result changes with the floor's age.
const foreignFloorInterval = time.Second

// foreignFloor is a stored value that was requested with other credentials: those of another user, or an earlier token of the same one.
// The core does not get it. It withholds the values that may be a lagging replica's, until the feed has shown one.
type foreignFloor struct {
	record   *core.Record
	storedAt time.Time
	timer    *time.Timer
}

// buildForeignFloor returns nil unless the role is roleOtherCredentials, and both the value and feed are private.
func (f *storedFloor) buildForeignFloor(feed *Feed) *foreignFloor {
	stored, err := record.Decode(record.CutAnnouncement(f.record))
	if f.role != roleOtherCredentials || !feed.Source.IsPrivate || f.isPublic() || err != nil {
		return nil
	}
	floor := &foreignFloor{record: stored, storedAt: time.Now()}
	if f.age != unknownAge {
		floor.storedAt = floor.storedAt.Add(-f.age)
	}
	return floor
}

// isWithheld reports whether w.pending must wait for w.foreignFloor.
func (n *Node) isWithheld(w *watch) bool {
	floor := w.foreignFloor
	if floor == nil {
		return false
	}
	fetched, utc := *w.pending.Record, n.estimateUTC()
	if fetched.AsOf != 0 && w.status == driver.StatusLive {
		// Later responses with the same content reach the driver only as a lease.
		fetched.AsOf = max(fetched.AsOf, utc.Add(-driver.FreshnessBound).UnixMilli())
	}
	if !record.MayBeEarlierState(&w.feed.Descriptor.Contract, floor.record, &fetched, n.readAt.Sub(floor.storedAt), utc.UnixMilli()) {
		w.foreignFloor = nil
		return false
	}
	if floor.timer == nil {
		floor.timer = time.AfterFunc(foreignFloorInterval, func() { n.callInTurn(&n.subscriberQueue, func(core.Time) { n.markChanged(w) }) })
	}
	floor.timer.Reset(foreignFloorInterval)
	return true
}
