package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// watchBlindFeedsWithoutAsOf makes all tabs watch feedCount unbatched feeds whose responses have only a publish time and Date.
func watchBlindFeedsWithoutAsOf(n *testNetwork, feedCount int) []*stoppableSource {
	s := newBatchedSource(n, countedContracts["blind"], feedCount)
	s.hasClock = true
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := s.buildResponse([]driver.FetchItem{{Parameter: descriptor.Name}}).Items[0]
		result.AsOf, result.Date = 0, testEpoch+n.now.Truncate(time.Second).Milliseconds()
		return result
	}
	for _, feed := range s.feeds {
		feed.descriptor.Batch.Limit = 0
		s.randomizeIntervals(feed)
	}
	for _, feed := range s.feeds {
		n.subscribeAll(feed.descriptor)
	}
	return s.feeds
}

// measureLongestStaleTime runs for duration, and returns the longest time for which tab has not shown one of feeds as live.
func (n *testNetwork) measureLongestStaleTime(tab *testTab, feeds []*stoppableSource, duration time.Duration) (longest time.Duration) {
	const step = 250 * time.Millisecond
	staleTimes := make([]time.Duration, len(feeds))
	for range duration / step {
		n.run(step)
		for index, feed := range feeds {
			if staleTimes[index] += step; tab.values[feed.descriptor.ComputeID("test")].Status == driver.StatusLive {
				staleTimes[index] = 0
			}
			longest = max(longest, staleTimes[index])
		}
	}
	return longest
}

// The limit is that of the audit's majority_side. It stops at the first seed that fails.
func TestBlindFeedWithoutAsOfStaysLiveOnTheLargerSideOfASplit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "audit-1 (majority_side)", "was not live for", func(t *testing.T) {
		const limit = 25 * time.Second
		for seed := uint64(0); seed < 20 && !t.Failed(); seed++ {
			n := newSeededTestNetwork(t, seed, 10)
			feeds := watchBlindFeedsWithoutAsOf(n, 10)
			n.run(40 * time.Second)
			n.isCut = func(from, to *testTab) bool { return (from.index < 7) != (to.index < 7) }
			if staleTime := n.measureLongestStaleTime(n.tabs[0], feeds, 3*time.Minute); staleTime > limit {
				t.Errorf("seed %d: a feed was not live for %v, expected at most %v", seed, staleTime, limit)
			}
		}
	})
}
