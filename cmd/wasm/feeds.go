//go:build wasip1

package main

import (
	"crypto/sha256"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

// leaseTolerance is subtracted from a lease reported to the page, so that a
// small correction of the clock estimate does not cost a message per feed.
const leaseTolerance = 20 * time.Millisecond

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
			source, err = provider.ParseMaskedSource(document)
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

// Get takes the arguments source document, parameters and hash, which is empty in a call by version alone.
// elapsedMs is the age of a call that an earlier Worker has not completed, or zero.
//
//go:wasmexport get
func Get(nowMs float64, handle uint32, version uint64, elapsedMs uint32) {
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
	d.peer.BackdateGet(id, time.Duration(elapsedMs)*time.Millisecond)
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

func deliverRecord(handle uint32, epoch uint64, record *core.Record, origin driver.Origin) {
	hostDeliverRecord(handle, float64(epoch), record.Version, record.Revision, float64(record.PublishedAt), float64(record.AsOf), uint32(origin),
		viewBytes(record.Content), viewBytes(record.Encoded))
}

// reportFreshness gives each tab each changed status and lease. With the lease,
// a tab marks a feed stale on time even if this thread stops.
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
		for _, w := range s.watchers {
			hostReportFreshness(w.handle, s.status.String(), reason, toMilliseconds(s.reportedStaleTime), s.value == nil)
		}
	}
}

// hostDeliverRecord passes a version to the subscription or the Get with handle.
//
//go:wasmimport fetchmesh deliverRecord
func hostDeliverRecord(handle uint32, epoch float64, version, revision uint64, publishedAt, asOf float64, origin uint32, content, encoded string)

//go:wasmimport fetchmesh reportFreshness
func hostReportFreshness(handle uint32, status, itemError string, staleTimeMs float64, isCatchingUp bool)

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
