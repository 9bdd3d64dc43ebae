package doctor

import (
	"cmp"
	"math"
	"math/bits"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/provider"
)

const (
	month = 30 * 24 * time.Hour
	// maxRequestsPerUpdate and quietRequestInterval are the limits of the cost promise.
	maxRequestsPerUpdate = 1.5
	quietRequestInterval = 10 * time.Minute / 8
	// presumedMinInterval applies to the feeds that were not observed, if their source declares no shortest interval.
	presumedMinInterval = 2 * time.Second
	// The bounds of the default of pollIntervalMs.
	minDefaultPollInterval, maxDefaultPollInterval = time.Second, 4 * time.Second
)

// Bill estimates one source's requests in 30 days. The figures after are the ceiling of
// the cost promise, applied to each group of a batched source, or, for a private source, the tabs' polling.
type Bill struct {
	Source         string  `json:"source"`
	FeedCount      int     `json:"feedCount"`
	RequestsBefore float64 `json:"requestsBefore"`
	RequestsAfter  float64 `json:"requestsAfter"`
	CostBefore     float64 `json:"costBefore"`
	CostAfter      float64 `json:"costAfter"`
}

// getShortestGap returns the lowest mean time between versions that a feed of contract may have, or 0 if that is unknown.
// One observed feed says nothing about the others of feedCount, and sampling misses fast versions, so meanGap can only lower a declared or presumed value.
func getShortestGap(contract *record.Contract, feedCount int, meanGap time.Duration) time.Duration {
	declared := cmp.Or(contract.Period, contract.MinInterval)
	if declared == 0 && feedCount > 1 && cmp.Or(meanGap, contract.MaxInterval) != 0 {
		return min(cmp.Or(meanGap, contract.MaxInterval/2), presumedMinInterval)
	}
	if declared == 0 || meanGap == 0 {
		return cmp.Or(declared, meanGap, contract.MaxInterval/2)
	}
	return min(declared, meanGap)
}

// estimateBill reports false if a public source has neither a declared cadence nor the observed one, meanGap.
// feed is one of feedCount feeds that have the same source and, if it is batched, can share requests.
func estimateBill(feed *provider.Feed, feedCount int, meanGap time.Duration, options *Options) (Bill, bool) {
	source, tabs := feed.Source, float64(options.TabCount)
	// A tab that polls by itself, today or for a private source, can fill each of its requests.
	contract, pollRequestCount := source.Contract, math.Ceil(float64(feedCount)/float64(max(feed.Descriptor.GetRequestLimit(), 1)))
	var requestsPerSecond float64
	if gap := cmp.Or(meanGap, getShortestGap(&contract, feedCount, 0)); source.IsStream() && gap > 0 {
		// Every version on a connection is a request, also one that a declared period leaves out.
		requestsPerSecond = float64(feedCount) * max(maxRequestsPerUpdate/min(gap, cmp.Or(contract.MinInterval, gap)).Seconds(), 1/quietRequestInterval.Seconds())
		if source.IsPrivate {
			requestsPerSecond *= tabs / maxRequestsPerUpdate
		}
	} else if source.IsPrivate {
		// Each tab polls, however often the feed changes.
		requestsPerSecond = tabs * min(pollRequestCount/getPollInterval(source).Seconds(), cmp.Or(source.MaxRequestsPerMinute, math.Inf(1))/60)
	} else if meanGap = getShortestGap(&contract, feedCount, meanGap); meanGap > 0 {
		requestsPerSecond = estimateMeshRate(feed, feedCount, options.TabCount, meanGap)
	} else {
		return Bill{}, false
	}
	bill := Bill{
		Source: source.Key, FeedCount: feedCount,
		RequestsBefore: math.Round(month.Seconds() * pollRequestCount * tabs / options.PollInterval.Seconds()),
		RequestsAfter:  math.Round(month.Seconds() * requestsPerSecond),
	}
	bill.CostBefore, bill.CostAfter = bill.RequestsBefore*options.PricePerMillion/1e6, bill.RequestsAfter*options.PricePerMillion/1e6
	return bill, true
}

// estimateMeshRate returns the requests per second of the whole mesh.
func estimateMeshRate(feed *provider.Feed, feedCount, watcherCount int, meanGap time.Duration) float64 {
	feedRate := max(maxRequestsPerUpdate/meanGap.Seconds(), 1/quietRequestInterval.Seconds())
	if !feed.Descriptor.IsBatched() {
		return float64(feedCount) * feedRate
	}
	group := batch.DescribeGroup(feed.Descriptor, 0, batch.TopLevel)
	// Feeds that do not fit into the full levels spread by hash over the next, which has twice as many groups as the last.
	limits, load := batch.GetCapacity(group), batch.ComputeLoad(&feed.Descriptor.Contract, uint8(bits.Len(uint(watcherCount))))
	groupCount, capacity := 0, min(limits.FeedCount, limits.Load/load)
	for levelSize, remaining := 1, feedCount; remaining > 0; levelSize, remaining = 2*levelSize, remaining-levelSize*capacity {
		groupCount += min(levelSize, remaining)
	}
	groupRate := feedRate
	if !feed.Source.HasAlignedUpdates() {
		groupRate = max(feedRate, 1/batch.GetSpacing(group).Seconds())
	}
	return min(float64(groupCount)*groupRate, float64(feedCount)*feedRate)
}

// getPollInterval returns the time between a tab's own requests, as js/src/sources/feed-definition.ts computes it.
func getPollInterval(source *provider.Source) time.Duration {
	contract := source.Contract
	switch {
	case source.PollInterval != 0:
		return source.PollInterval
	case contract.Timing == record.TimingSampled:
		return contract.Period
	}
	return min(max(cmp.Or(contract.Period, contract.MinInterval, maxDefaultPollInterval), minDefaultPollInterval), maxDefaultPollInterval)
}
