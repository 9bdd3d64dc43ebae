package node

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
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
	// isUserUnknown means that nothing shows other credentials. A version just below the floor is then a stuck replica's at any age.
	isUserUnknown bool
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

// limitUnknownFloor makes floor a foreignFloor of w once it is older than any replica's lag, if it may be another user's and w still has no value.
// That user's credentials are in a Fetch function, or the floor was stored before the source named an owner or by a release without owner tags.
func (n *Node) limitUnknownFloor(w *watch, floor storedFloor) {
	isUserUnknown := floor.isInherited || (w.feed.Source.Owner == "" && (w.feed.Fetch != nil || floor.ownerTag == nil))
	if floor.role != roleFloor || !isUserUnknown {
		return
	}
	floor.role = roleOtherCredentials
	foreign := floor.buildForeignFloor(&w.feed)
	if foreign == nil {
		return
	}
	foreign.isUserUnknown = true
	options := floor.buildSubscribeOptions(&w.feed)
	options.CredentialsID = w.credentialsID
	w.floorTimer = time.AfterFunc(max(time.Until(foreign.storedAt.Add(record.MaxReplicaLag)), display.CatchUpTimeout), func() {
		n.callInTurn(&n.subscriberQueue, func(now core.Time) {
			if n.watches[w.id] == w && w.pending == nil && w.shown.Record == nil {
				n.peer.Unsubscribe(now, w.id)
				w.foreignFloor = foreign
				_, w.storeErr = n.peer.Subscribe(now, w.feed.Descriptor, options)
				n.markChanged(w)
			}
		})
	})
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
	age := n.readAt.Sub(floor.storedAt)
	if floor.isUserUnknown {
		age = 0
	}
	if !record.MayBeEarlierState(&w.feed.Descriptor.Contract, floor.record, &fetched, age, utc.UnixMilli()) {
		w.foreignFloor = nil
		return false
	}
	if floor.timer == nil {
		floor.timer = time.AfterFunc(foreignFloorInterval, func() { n.callInTurn(&n.subscriberQueue, func(core.Time) { n.markChanged(w) }) })
	}
	floor.timer.Reset(foreignFloorInterval)
	return true
}
