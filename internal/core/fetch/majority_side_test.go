package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// watchBlindFeedsWithoutAsOf makes all tabs watch feedCount unbatched feeds whose responses have only a publish time and Date.
func watchBlindFeedsWithoutAsOf(n *coretest.Network, feedCount int) []*coretest.StoppableSource {
	s := newBatchedSource(n, countedContracts["blind"], feedCount)
	s.hasClock = true
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := s.buildResponse([]driver.FetchItem{{Parameter: descriptor.Name}}).Items[0]
		result.AsOf, result.Date = 0, coretest.Epoch+n.Now.Truncate(time.Second).Milliseconds()
		return result
	}
	for _, feed := range s.feeds {
		feed.Descriptor.Batch.Limit = 0
		s.randomizeIntervals(feed)
	}
	for _, feed := range s.feeds {
		n.SubscribeAll(feed.Descriptor)
	}
	return s.feeds
}

// measureLongestStaleTime runs for duration, and returns the longest time for which tab has not shown one of feeds as live.
func measureLongestStaleTime(n *coretest.Network, tab *coretest.Tab, feeds []*coretest.StoppableSource, duration time.Duration) (longest time.Duration) {
	const step = 250 * time.Millisecond
	staleTimes := make([]time.Duration, len(feeds))
	for range duration / step {
		n.Run(step)
		for index, feed := range feeds {
			if staleTimes[index] += step; tab.Values[feed.Descriptor.ComputeID("test")].Status == driver.StatusLive {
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
			n := coretest.NewSeededNetwork(t, seed, 10)
			feeds := watchBlindFeedsWithoutAsOf(n, 10)
			n.Run(40 * time.Second)
			n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index < 7) != (to.Index < 7) }
			if staleTime := measureLongestStaleTime(n, n.Tabs[0], feeds, 3*time.Minute); staleTime > limit {
				t.Errorf("seed %d: a feed was not live for %v, expected at most %v", seed, staleTime, limit)
			}
		}
	})
}
