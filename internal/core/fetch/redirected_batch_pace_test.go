package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// Before the fix of quota-1, this batch cost 1.22 requests per update.
func TestRedirectedBatchWithinTheCostLimitIsNotSlowed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "calls-3", `0\.\d+ requests per update`, func(t *testing.T) {
		const activeCount, quietCount, hopCount = 2, 3, 2
		s := newSiblingFeeds(t, countedContracts["blind"], activeCount+quietCount, true)
		n := s.network
		for index, feed := range s.feeds {
			if index < activeCount {
				s.randomizeIntervals(feed)
			} else {
				feed.StoppedAt = n.Now
			}
		}
		for _, tab := range n.Tabs {
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				for _, q := range tab.Peer.Fetch.Fetcher.Requests {
					for range hopCount {
						tab.Peer.CountExtraRequest(q.ID)
					}
				}
				return result, 0
			}
		}
		n.Run(time.Minute)
		firstVersionSum := s.feeds[0].GetVersion() + s.feeds[1].GetVersion()
		n.RequestTimes = nil
		n.Run(10 * time.Minute)
		updateCount := s.feeds[0].GetVersion() + s.feeds[1].GetVersion() - firstVersionSum
		if cost := float64((1+hopCount)*len(n.RequestTimes)) / float64(updateCount); cost < 1 || cost > 1.5 {
			t.Errorf("%.2f requests per update, expected 1 to 1.5", cost)
		}
	})
}
