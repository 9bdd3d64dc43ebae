package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestHealthyFeedOfAReceiveOnlyWatcherLoadsBesideQuietOnes(t *testing.T) {
	t.Parallel()
	// The only tab that can pay has spent its own ledger on the quiet feeds.
	n := coretest.NewNetwork(t, 1)
	watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
	s := newBatchedSource(n, batchedContracts["declared"], 6)
	for feeds := range slices.Chunk(s.feeds[:5], 1) {
		feeds[0].StoppedAt = n.Now
		s.subscribeFeeds(n.Tabs[0], feeds)
		n.Run(10 * time.Second)
	}
	n.Run(100 * time.Second)
	s.subscribeFeeds(watcher, s.feeds[5:])
	subscribedAt, id := n.Now, s.feeds[5].Descriptor.ComputeID("test")
	for ; watcher.Values[id].Record == nil; n.Run(coretest.SampleInterval) {
		if n.Now-subscribedAt > 10*time.Minute {
			t.Fatal("the healthy feed has no value after 10 minutes")
		}
	}
	if delay := n.Now - subscribedAt; delay > driver.FreshnessBound {
		t.Errorf("the first value took %v, expected at most %v", delay, driver.FreshnessBound)
	}
}

func TestOtherTabsNewFeedsPassATabsOwnLedgerAtABoundedRate(t *testing.T) {
	t.Parallel()
	const feedCount, duration = 30, 10 * time.Minute
	n := coretest.NewNetwork(t, 1)
	watcher := n.AddTab(driver.Options{IsReceiveOnly: true})
	s := newBatchedSource(n, batchedContracts["declared"], 1+feedCount)
	s.isMissing = func(int) bool { return true }
	s.subscribeFeeds(n.Tabs[0], s.feeds[:1])
	for feeds := range slices.Chunk(s.feeds[1:], 1) {
		s.subscribeFeeds(watcher, feeds)
		n.Run(duration / feedCount)
	}
	// The own ledger allows 23 by itself. Without the bound there are 44.
	if count, limit := len(n.RequestTimes), 23+fetch.MaxForeignRequestCount+int(duration/fetch.ForeignRequestInterval); count > limit {
		t.Errorf("%d requests were made for unknown feeds, expected at most %d", count, limit)
	}
}
