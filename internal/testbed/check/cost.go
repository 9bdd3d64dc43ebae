package check

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"sort"
)

// minFetcherRequestCount is the number of requests from which a feed counts in Fetchers.
const minFetcherRequestCount = 10

// listRequests returns the requests of f that arrived in span. f.requests must be sorted by time.
func (f *feed) listRequests(span interval) []request {
	findIndex := func(at int64) int {
		return sort.Search(len(f.requests), func(index int) bool { return f.requests[index].TimeMicroseconds >= at })
	}
	return f.requests[findIndex(span.from):findIndex(span.until)]
}

// prepareRequests sorts the requests of f by time, and assigns each that was not answered with a version to the
// version that was current when it arrived. One that has opened a stream has none: each version on it is a request of its own.
func (f *feed) prepareRequests() {
	slices.SortStableFunc(f.requests, func(a, b request) int { return cmp.Compare(a.TimeMicroseconds, b.TimeMicroseconds) })
	for index := range f.requests {
		r := &f.requests[index]
		if publishedCount := f.countPublished(r.TimeMicroseconds); r.version == 0 && publishedCount > 0 && r.Status != http.StatusSwitchingProtocols {
			r.version = f.versions[publishedCount-1].number
		}
	}
}

// computeWarmupExcess returns the requests before the measurement that exceed MaxFetchesPerUpdate per update.
// Every feed is new in the warmup, so each that was requested is allowed MaxFetchesPerVersion more.
func (o *Observer) computeWarmupExcess(feeds []int) float64 {
	var excess float64
	for _, index := range feeds {
		f := &o.feeds[index]
		requests := f.listRequests(interval{math.MinInt64, o.start})
		if len(requests) == 0 {
			continue
		}
		// The warmup has no pairs, so its updates are the versions that were published between the feed's first and last request.
		updateCount := f.countPublished(requests[len(requests)-1].TimeMicroseconds) - f.countPublished(requests[0].TimeMicroseconds)
		excess -= MaxFetchesPerVersion + MaxFetchesPerUpdate*float64(updateCount)
		for _, r := range requests {
			if !r.isBatchPart {
				excess++
			}
		}
	}
	return max(excess, 0)
}

// findMaxFetchesOfRun returns the most requests for one version of feeds in any costWindow, the warmup included.
// It adds the versions that were fetched too often to overfetched.
func (o *Observer) findMaxFetchesOfRun(feeds []int, overfetched *violationLog) (maxCount int) {
	for _, index := range feeds {
		maxCount = max(maxCount, findMaxFetches(index, o.feeds[index].listRequests(interval{math.MinInt64, o.end + 1}), overfetched))
	}
	return maxCount
}

// computeCost returns the cost of feeds in span.
func (o *Observer) computeCost(feeds []int, span interval) Cost {
	var cost Cost
	// The counts are by second and sparse, because a trace may span any time.
	requestCounts, updateCounts := map[int64]int64{}, map[int64]int64{}
	for _, index := range feeds {
		f := &o.feeds[index]
		for _, v := range f.versions[f.countPublished(span.from-1):f.countPublished(span.until-1)] {
			if v.isUpdate != 0 {
				cost.Updates++
				updateCounts[(v.publishedAt-span.from)/second]++
			}
		}
		requests := f.listRequests(span)
		for _, r := range requests {
			if !r.isBatchPart {
				cost.PaidRequests++
				requestCounts[(r.TimeMicroseconds-span.from)/second]++
			}
		}
		cost.MaxFetchesPerVersion = max(cost.MaxFetchesPerVersion, findMaxFetches(index, requests, nil))
	}
	var requestCount, updateCount int64
	const windowLength = costWindow / second
	lastSecond := max(span.until-span.from-2, 0) / second
	for current := int64(0); current <= lastSecond; current++ {
		cost.PeakRequestsPerSecond = max(cost.PeakRequestsPerSecond, requestCounts[current])
		requestCount += requestCounts[current] - requestCounts[current-windowLength]
		updateCount += updateCounts[current] - updateCounts[current-windowLength]
		if current >= windowLength-1 && lastSecond >= windowLength {
			cost.FetchesPerUpdate = max(cost.FetchesPerUpdate, divide(requestCount, max(updateCount, 1), 0))
		}
	}
	if lastSecond < windowLength {
		cost.FetchesPerUpdate = divide(cost.PaidRequests, max(cost.Updates, 1), 0)
	}
	return cost
}

// findMaxFetches returns the most requests for one version in any costWindow. It adds the
// versions that were fetched too often to overfetched, unless that is nil.
func findMaxFetches(feed int, requests []request, overfetched *violationLog) (maxCount int) {
	requests = slices.DeleteFunc(slices.Clone(requests), func(r request) bool { return r.version == 0 })
	slices.SortStableFunc(requests, func(a, b request) int { return cmp.Compare(a.version, b.version) })
	for len(requests) > 0 {
		var busiest []request
		first, end := 0, 0
		for ; end < len(requests) && requests[end].version == requests[0].version; end++ {
			for requests[end].TimeMicroseconds-requests[first].TimeMicroseconds >= costWindow {
				first++
			}
			if end+1-first > len(busiest) {
				busiest = requests[first : end+1]
			}
		}
		maxCount, requests = max(maxCount, len(busiest)), requests[end:]
		if len(busiest) > MaxFetchesPerVersion && overfetched != nil {
			excess := busiest[MaxFetchesPerVersion]
			sample := Sample{TimeMicroseconds: excess.TimeMicroseconds, Tab: excess.Tab, Feed: feed, Version: excess.version}
			for _, r := range busiest[:min(len(busiest), 3*MaxFetchesPerVersion)] {
				sample.Requests = append(sample.Requests, r.RequestSample)
			}
			overfetched.add(sample, "%d requests in 10 minutes", len(busiest))
		}
	}
	return maxCount
}

func (o *Observer) computeFetchers(feeds []int, span interval) Fetchers {
	const shareUnit = 1000
	var shares histogram
	var fetcherCount int64
	tabs := map[int]bool{}
	for _, index := range feeds {
		requests := o.feeds[index].listRequests(span)
		counts, maxCount := map[int]int{}, 0
		for _, r := range requests {
			tabs[r.Tab] = true
			counts[r.Tab]++
			maxCount = max(maxCount, counts[r.Tab])
		}
		if len(requests) >= minFetcherRequestCount {
			fetcherCount += int64(len(counts))
			shares.add(int64(maxCount*shareUnit/len(requests)), 1, fineDigits)
		}
	}
	return Fetchers{DistinctTabs: len(tabs), MeanPerFeed: divide(fetcherCount, shares.count, 0), LargestShare: shares.summarize().divide(shareUnit)}
}
