package batch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// maxStreamRate is the number of versions a second for which a streamed group of the mesh has room. A further group costs only a connection,
// and a smaller one loads its holder's uplink less, and delays fewer versions when that fails. journal/streams.md has the effect of other values.
const maxStreamRate = 10

// getStreamCapacity returns the capacity of a streamed group of the mesh.
func getStreamCapacity(group *record.Descriptor) Capacity {
	feedCount := min(GetRequestLimit(group), max(int(maxStreamRate*group.Contract.MinInterval/time.Second), 1))
	return Capacity{FeedCount: feedCount, Load: GroupSize}
}

// RecordStreamed takes in a record that a connection has delivered and this peer has published at now.
func (i *Item) RecordStreamed(published *record.Record, now wire.Time) {
	i.SetKnown(published)
	// A table replaces another's state only if their requests differ, and a connection has many results.
	i.requestID, i.answeredAt, i.readyAt, i.dueAt, i.NeedsContent = wire.ToStamp(now), now, now, now, false
}
