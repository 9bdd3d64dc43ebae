// Package polling counts the requests of tabs that each poll the mock provider
// for themselves. They never retry, so the counts are lower bounds.
package polling

import (
	"net/http"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// Policy says when a tab polls.
type Policy string

// The policies.
const (
	// PolicyOncePerUpdate knows every publish time, even of feeds that reveal none.
	PolicyOncePerUpdate Policy = "once per update"
	// PolicyMinInterval polls at the feed's shortest interval, the slowest fixed rate that skips no version.
	PolicyMinInterval Policy = "at the shortest interval"
)

// spreadTime is the time after a publish over which PolicyOncePerUpdate spreads its requests.
// Spreading avoids throttling, and this much leaves 1 s of the 5 s freshness bound for the request.
const spreadTime = 4 * time.Second

// Result is the load on the provider during the measurement.
type Result struct {
	Policy   Policy
	TabCount int

	RequestsPerSecond, RequestsPerUpdate, ThrottledFraction float64
}

// Run sends the requests of the workload's initial tabs through the provider's rate limit.
func Run(source *workload.Workload, policy Policy) Result {
	provider, random := mockprovider.NewModel(source, mockprovider.Options{}), source.NewRandom("polling", 0, 0)
	start, end, tabCount := source.MeasureStart, source.MeasureEnd, source.Scenario.Tabs.Count
	watcherCounts := make([]int, len(source.Feeds))
	for slot := range tabCount {
		for _, feed := range source.DrawTabFeeds(slot, 0) {
			watcherCounts[feed]++
		}
	}
	requestsByMillisecond := make([]int, end.Milliseconds()+1)
	// addRound adds one request of each watcher of feed, at a random time of an interval.
	addRound := func(feed int, from, length time.Duration) {
		for range watcherCounts[feed] {
			if at := from + time.Duration(random.Int64N(int64(length))); at >= 0 && at < end {
				requestsByMillisecond[at.Milliseconds()]++
			}
		}
	}
	var updateCount uint64
	for feed, watcherCount := range watcherCounts {
		if watcherCount == 0 {
			continue
		}
		lastVersion := provider.GetVersion(feed, end)
		updateCount += lastVersion - provider.GetVersion(feed, start)
		if policy == PolicyOncePerUpdate {
			for version := uint64(1); version <= lastVersion; version++ {
				addRound(feed, provider.GetPublishTime(feed, version), spreadTime)
			}
			continue
		}
		interval := source.Feeds[feed].Group.Interval.Min
		for from := time.Duration(0); from < end; from += interval {
			addRound(feed, from, interval)
		}
	}
	var requestCount, throttledCount float64
	for millisecond, count := range requestsByMillisecond {
		now := time.Duration(millisecond) * time.Millisecond
		for range count {
			if status := provider.Admit(now); now >= start {
				requestCount++
				if status == http.StatusTooManyRequests {
					throttledCount++
				}
			}
		}
	}
	return Result{
		Policy: policy, TabCount: tabCount, RequestsPerSecond: requestCount / (end - start).Seconds(),
		RequestsPerUpdate: requestCount / float64(max(updateCount, 1)), ThrottledFraction: throttledCount / max(requestCount, 1),
	}
}
