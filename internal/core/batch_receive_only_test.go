package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

func TestHealthyFeedOfAReceiveOnlyWatcherLoadsBesideQuietOnes(t *testing.T) {
	t.Parallel()
	// The only tab that can pay has spent its own ledger on the quiet feeds.
	n := newTestNetwork(t, 1)
	watcher := n.addTab(driver.Options{IsReceiveOnly: true})
	s := newBatchedSource(n, batchedContracts["declared"], 6)
	for feeds := range slices.Chunk(s.feeds[:5], 1) {
		feeds[0].stoppedAt = n.now
		s.subscribeFeeds(n.tabs[0], feeds)
		n.run(10 * time.Second)
	}
	n.run(100 * time.Second)
	s.subscribeFeeds(watcher, s.feeds[5:])
	subscribedAt, id := n.now, s.feeds[5].descriptor.ComputeID("test")
	for ; watcher.values[id].Record == nil; n.run(sampleInterval) {
		if n.now-subscribedAt > 10*time.Minute {
			t.Fatal("the healthy feed has no value after 10 minutes")
		}
	}
	if delay := n.now - subscribedAt; delay > driver.FreshnessBound {
		t.Errorf("the first value took %v, expected at most %v", delay, driver.FreshnessBound)
	}
}

func TestOtherTabsNewFeedsPassATabsOwnLedgerAtABoundedRate(t *testing.T) {
	t.Parallel()
	const feedCount, duration = 30, 10 * time.Minute
	n := newTestNetwork(t, 1)
	watcher := n.addTab(driver.Options{IsReceiveOnly: true})
	s := newBatchedSource(n, batchedContracts["declared"], 1+feedCount)
	s.isMissing = func(int) bool { return true }
	s.subscribeFeeds(n.tabs[0], s.feeds[:1])
	for feeds := range slices.Chunk(s.feeds[1:], 1) {
		s.subscribeFeeds(watcher, feeds)
		n.run(duration / feedCount)
	}
	// The own ledger allows 23 by itself. Without the bound there are 44.
	if count, limit := len(n.requestTimes), 23+fetch.MaxForeignRequestCount+int(duration/fetch.ForeignRequestInterval); count > limit {
		t.Errorf("%d requests were made for unknown feeds, expected at most %d", count, limit)
	}
}
