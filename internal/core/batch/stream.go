package batch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A streamed group of the mesh has room for maxStreamRate versions a second, or for maxStreamFeedCount feeds that have at most one. Providers limit the connections,
// but a smaller group loads its holder's uplink less, and delays fewer versions when that fails. journal/fixes/report-10-connections-of-a-source.md has the effect of other values.
const maxStreamRate, maxStreamFeedCount = 10, 20

// getStreamCapacity returns the capacity of a streamed group of the mesh.
func getStreamCapacity(group *record.Descriptor) Capacity {
	feedCount := maxStreamFeedCount
	if group.Contract.MinInterval < time.Second {
		feedCount = max(int(maxStreamRate*group.Contract.MinInterval/time.Second), 1)
	}
	feedCount = min(feedCount, GetRequestLimit(group))
	return Capacity{FeedCount: feedCount, Load: GroupSize}
}

// The first wait before a streamed feed is requested again: after an error that names it, and after a request that was in vain or has ended the connection.
// Each further wait is streamRetryFactor times as long, so a feed that never returns costs at most 8 requests in 10 minutes.
const (
	RefusalRetryDelay                      = 2 * time.Second
	StallRetryDelay                        = 8 * time.Second
	streamRetryFactor, maxStreamRetryDelay = 4, 5 * time.Minute
)

// A streamed feed waits for that from readyAt to dueAt, and its suspectLimit is the most suspects that one request may add.

// RecordStreamed takes in a record that a connection has delivered and this peer has published at now. isProgress ends the backoff of the feed.
func (i *Item) RecordStreamed(published *record.Record, isProgress bool, now wire.Time) {
	i.SetKnown(published)
	if i.NeedsContent = false; isProgress || i.dueAt <= i.readyAt {
		i.readyAt, i.dueAt = now, now
	}
	i.SetStreamSuspect(0, now)
}

// RecordStreamLag takes in the lag with which the feed's connection has ended.
func (i *Item) RecordStreamLag(lag lease.StreamLag, now wire.Time) {
	if i.Evidence.RecordStreamLag(lag) {
		i.requestID, i.answeredAt = wire.ToStamp(now), now
	}
}

// SetStreamSuspect sets suspectLimit. Zero means that the provider does not refuse the feed.
func (i *Item) SetStreamSuspect(limit int, now wire.Time) {
	// A table replaces another's state only if their requests differ, and a connection has many results.
	i.suspectLimit, i.requestID, i.answeredAt = uint16(limit), wire.ToStamp(now), now
}

// IsStreamSuspect reports whether the provider may refuse a connection that names the feed.
func (i *Item) IsStreamSuspect() bool { return i.suspectLimit > 0 }

// WasRefusedAlone reports whether an earlier refusal has singled out the feed. One connection can end by chance.
// If isExtensible, a refusal of several feeds gives each a limit of 1, so the feed also needs a backoff of its own.
func (i *Item) WasRefusedAlone(isExtensible bool) bool {
	return i.suspectLimit == 1 && (!isExtensible || i.dueAt-i.readyAt >= RefusalRetryDelay/2)
}

// IsStreamRetryDue reports whether the wait of the feed's backoff has ended.
func (i *Item) IsStreamRetryDue(now wire.Time) bool { return now >= i.dueAt }

// GetStalledRecord returns the known record if the feed was requested again and has had no progress since, or nil.
func (i *Item) GetStalledRecord() *record.Record {
	if i.dueAt-i.readyAt < StallRetryDelay/2 {
		return nil
	}
	return i.known
}

// DeferStreamRetry starts the next wait, of at least minDelay, and returns its length.
func (i *Item) DeferStreamRetry(minDelay time.Duration, now wire.Time) time.Duration {
	delay := min(max(streamRetryFactor*min(i.dueAt-i.readyAt, maxStreamRetryDelay), minDelay), maxStreamRetryDelay)
	i.readyAt, i.dueAt, i.requestID, i.answeredAt = now, now+delay, wire.ToStamp(now), now
	return delay
}

// SelectStreamSuspects returns those of suspects that the next request may add at now: the least suspected ones, up to their limit.
func SelectStreamSuspects(suspects []*Item, now wire.Time) (selected []*Item) {
	for _, i := range suspects {
		switch {
		case !i.IsStreamRetryDue(now):
		case len(selected) == 0 || i.suspectLimit > selected[0].suspectLimit:
			selected = []*Item{i}
		case i.suspectLimit == selected[0].suspectLimit && len(selected) < int(i.suspectLimit):
			selected = append(selected, i)
		}
	}
	return selected
}
