//go:build wasip1

package main

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// leaseTolerance is subtracted from a lease reported to the page, so that a
// small correction of the clock estimate does not cost a message per feed.
const leaseTolerance = 20 * time.Millisecond

// subscription is one feed that the page watches, under the page's handle for it.
type subscription struct {
	handle uint32
	id     core.FeedID
	feed   *provider.Feed
	status driver.Status
	// isReported is false if the page does not know status, or has a new version with no lease.
	isReported        bool
	reportedStaleTime core.Time
}

// parseFeedArguments reads the arguments source document and parameters.
func parseFeedArguments() (*provider.Feed, error) {
	feeds, err := parseFeeds(arguments[:2])
	if err != nil {
		return nil, err
	}
	return feeds[0], nil
}

// parseFeeds returns a feed for each pair of a source document and parameters. An empty document after the first stands for the previous one.
func parseFeeds(pairs [][]byte) ([]*provider.Feed, error) {
	var source *provider.Source
	var err error
	feeds := make([]*provider.Feed, len(pairs)/2)
	for index := 0; index < len(feeds) && err == nil; index++ {
		var parameters map[string]string
		if document := pairs[2*index]; index == 0 || len(document) > 0 {
			source, err = provider.ParseSource(document)
		}
		if err == nil {
			parameters, err = provider.ParseParameters(pairs[2*index+1])
		}
		if err == nil {
			feeds[index], err = source.NewFeed(parameters)
		}
	}
	return feeds, err
}

func (d *wasmDriver) findSubscription(id core.FeedID) *subscription {
	for _, s := range d.subscriptions {
		if s.id == id {
			return s
		}
	}
	return nil
}

// Subscribe takes the arguments source document, parameters and restored record, which may be empty.
// For a handle that has the same feed, it only replaces the headers and secrets of later requests.
//
//go:wasmexport subscribe
func Subscribe(nowMs float64, handle uint32, restoredEpoch, restoredAgeMs float64) {
	if err := beginCall(nowMs).addSubscription(handle, uint64(restoredEpoch), time.Duration(restoredAgeMs)*time.Millisecond); err != nil {
		hostFailSubscription(handle, err.Error())
	}
}

func (d *wasmDriver) addSubscription(handle uint32, restoredEpoch uint64, restoredAge time.Duration) error {
	feed, err := parseFeedArguments()
	if err != nil || deferUntilVerifiable(feed) {
		return err
	}
	s := &subscription{handle: handle, id: feed.Descriptor.ComputeID(d.namespace), feed: feed, status: driver.StatusUnconfirmed}
	if existing := d.findSubscription(s.id); existing != nil && existing.handle == handle {
		existing.feed = feed
		return nil
	} else if existing != nil {
		return errors.New(`two different sources have the key "` + feed.Source.Key + `"`)
	}
	options := feed.BuildSubscribeOptions(arguments[2])
	options.RestoredEpoch, options.RestoredAge = restoredEpoch, restoredAge
	d.subscriptions = append(d.subscriptions, s)
	if _, err = d.peer.Subscribe(d.now, feed.Descriptor, options); err != nil {
		d.subscriptions = d.subscriptions[:len(d.subscriptions)-1]
	}
	return err
}

//go:wasmexport unsubscribe
func Unsubscribe(nowMs float64, handle uint32) {
	d := beginCall(nowMs)
	if index := slices.IndexFunc(d.subscriptions, func(s *subscription) bool { return s.handle == handle }); index >= 0 {
		d.peer.Unsubscribe(d.now, d.subscriptions[index].id)
		d.subscriptions = slices.Delete(d.subscriptions, index, index+1)
	}
}

// Get takes the arguments source document, parameters and hash, which is empty in a call by version alone.
//
//go:wasmexport get
func Get(nowMs float64, handle uint32, version uint64) {
	d := beginCall(nowMs)
	feed, err := parseFeedArguments()
	var id driver.RequestID
	if err == nil {
		if deferUntilVerifiable(feed) {
			return
		}
		if hash := arguments[2]; len(hash) == sha256.Size {
			id, err = d.peer.GetByHash(d.now, feed.Descriptor, version, [sha256.Size]byte(hash))
		} else {
			id, err = d.peer.Get(d.now, feed.Descriptor, version)
		}
	}
	if err != nil {
		hostFailGet(handle, err.Error())
		return
	}
	d.gets[id] = handle
}

// CompleteGet implements driver.Host.
func (d *wasmDriver) CompleteGet(id driver.RequestID, result driver.GetResult) {
	handle := d.gets[id]
	delete(d.gets, id)
	records := result.Unconfirmed
	switch {
	case result.Record != nil:
		records = []*core.Record{result.Record}
	case len(records) > 0:
		hostReportUnconfirmed(handle, uint32(len(records)))
	default:
		hostFailGet(handle, "")
	}
	for _, record := range records {
		deliverRecord(handle, record.Epoch, record, driver.OriginPeer)
	}
}

// Display implements driver.Host. The page stores the record before it shows it.
func (d *wasmDriver) Display(value driver.Value) {
	if s := d.findSubscription(value.Feed); s != nil {
		s.status, s.isReported = value.Status, false
		deliverRecord(s.handle, value.Epoch, value.Record, value.Origin)
	}
}

func deliverRecord(handle uint32, epoch uint64, record *core.Record, origin driver.Origin) {
	hostDeliverRecord(handle, float64(epoch), record.Version, record.Revision, float64(record.PublishedAt), float64(record.AsOf), uint32(origin),
		viewBytes(record.Content), viewBytes(record.Encoded))
}

// SetStatus implements driver.Host.
func (d *wasmDriver) SetStatus(feed core.FeedID, status driver.Status) {
	if s := d.findSubscription(feed); s != nil {
		s.status, s.isReported = status, false
	}
}

// reportFreshness gives the page each changed status and lease. With the lease,
// the page marks a feed stale on time even if this thread stops.
func (d *wasmDriver) reportFreshness() {
	for _, s := range d.subscriptions {
		var staleTime core.Time
		if s.status == driver.StatusLive {
			staleTime = d.peer.GetStaleTime(s.id)
		}
		if s.isReported && staleTime >= s.reportedStaleTime && staleTime <= s.reportedStaleTime+2*leaseTolerance {
			continue
		}
		s.isReported, s.reportedStaleTime = true, staleTime-leaseTolerance
		var reason string
		if err := provider.DescribeItemError(d.peer.GetItemError(s.id)); err != nil {
			reason = err.Error()
		}
		hostReportFreshness(s.handle, s.status.String(), reason, toMilliseconds(s.reportedStaleTime))
	}
}

// hostDeliverRecord passes a version to the subscription or the Get with handle.
//
//go:wasmimport fetchmesh deliverRecord
func hostDeliverRecord(handle uint32, epoch float64, version, revision uint64, publishedAt, asOf float64, origin uint32, content, encoded string)

//go:wasmimport fetchmesh reportFreshness
func hostReportFreshness(handle uint32, status, itemError string, staleTimeMs float64)

//go:wasmimport fetchmesh failSubscription
func hostFailSubscription(handle uint32, message string)

// hostReportUnconfirmed precedes the count records that end a Get by version without a confirmed single content.
//
//go:wasmimport fetchmesh reportUnconfirmed
func hostReportUnconfirmed(handle, count uint32)

// hostFailGet ends a Get. An empty message means that the version was not found.
//
//go:wasmimport fetchmesh failGet
func hostFailGet(handle uint32, message string)
