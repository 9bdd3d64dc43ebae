package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// countSavedSince returns the number of versions of the feed with id, after version, that have been reported saved.
func (n *testNetwork) countSavedSince(id FeedID, version uint64) int {
	versions := map[uint64]bool{}
	for _, tab := range n.tabs {
		for _, event := range tab.events {
			if event.Kind == driver.EventSaved && event.Feed == id && event.Version > version {
				versions[event.Version] = true
			}
		}
	}
	return len(versions)
}

func TestRecordWithRetiredSignersDoesNotKeepItsSenderFromHoldingOtherFeeds(t *testing.T) {
	t.Parallel()
	n, unrelated := newTestNetwork(t, 3), newTestDescriptor("eth")
	oracle := n.serveOracle(0)
	id := n.subscribeAll(oracle)
	n.run(10 * time.Second)
	// The provider is down, so the retired record stays the latest.
	n.rotateOracle(oracle, n.tabs)
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		if descriptor == oracle {
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		return n.buildResponse(descriptor)
	}
	for _, tab := range n.tabs {
		for _, l := range tab.peer.network.Links.All {
			tab.runAction(func(p *Peer) { p.delivery.DistrustLink(delivery.FeedOf(p.feeds.Get(id)), l) })
		}
	}
	version, unrelatedID := n.getVersion(unrelated), n.subscribeAll(unrelated)
	if n.run(30 * time.Second); n.countSavedSince(unrelatedID, version) < 12 {
		t.Errorf("%d of 15 versions of an unrelated feed were saved, expected at least 12", n.countSavedSince(unrelatedID, version))
	}
}

func TestOracleIsSavedAtItsUsualCostAlthoughItsClosestRoutersLackTheSigners(t *testing.T) {
	n := newTestNetwork(t, 4+driver.HolderCount)
	descriptor := n.serveOracle(0)
	id, _, watchers := n.startWatchers(descriptor, 4)
	n.rotateOracle(descriptor, watchers)
	n.run(20 * time.Second)
	version := watchers[0].values[id].Record.Version
	if requestCount, savedCount := n.countRequests(2*time.Minute), n.countSavedSince(id, version); requestCount > 90 || savedCount < 55 {
		t.Errorf("60 periods had %d requests and %d saved versions, expected at most 90 and at least 55", requestCount, savedCount)
	}
}

func TestMajorityWithOutdatedSignersDoesNotKeepABatchedOracleStale(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeededTestNetwork(t, seed, 10)
			descriptor := n.serveOracle(0)
			descriptor.Batch.Limit = 10
			n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
				return driver.FetchResult{Items: []driver.FetchResult{n.respond(descriptor)}}
			}
			for _, tab := range n.tabs {
				tab.subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }})
			}
			n.run(30 * time.Second)
			id := descriptor.ComputeID("test")
			tabs := n.listClosestTabs(id)
			// The holders are among the outdated tabs.
			slices.Reverse(tabs)
			n.rotateOracle(descriptor, tabs[:4])
			for _, tab := range tabs[4:] {
				// The drivers report unknown signers as a failure of the request.
				tab.alterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
				}
			}
			n.run(time.Minute)
			const duration = 4 * time.Minute
			if liveTime := n.measureLiveTime(tabs[1], id, duration); liveTime < duration*97/100 {
				t.Errorf("an updated tab was live for %v of %v, expected at least 97%%", liveTime, duration)
			}
		})
	}
}

// measureLiveTimeAfterRotation returns for how much of the 100 s from 20 s after a rotation an updated tab is live. Six of ten tabs are outdated, among them the holders.
func measureLiveTimeAfterRotation(t *testing.T, seed uint64, batchLimit int) time.Duration {
	n := newSeededTestNetwork(t, seed, 10)
	descriptor := n.serveOracle(0)
	descriptor.Batch.Limit = batchLimit
	n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{n.respond(descriptor)}}
	}
	for _, tab := range n.tabs {
		tab.subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }})
	}
	n.run(30 * time.Second)
	id := descriptor.ComputeID("test")
	tabs := n.listClosestTabs(id)
	n.rotateOracle(descriptor, tabs[6:])
	for _, tab := range tabs[:6] {
		// This is the result of provider.BatchResult.FailIfUnsigned, which both drivers call.
		tab.alterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
			return driver.FetchResult{Outcome: driver.OutcomeFailed, HasUnknownSigners: batchLimit > 0}, 0
		}
	}
	n.run(20 * time.Second)
	return n.measureLiveTime(tabs[8], id, 100*time.Second)
}

func requireLiveAfterRotation(t *testing.T, seedCount uint64, batchLimit int) {
	for seed := range seedCount {
		if liveTime := measureLiveTimeAfterRotation(t, seed, batchLimit); liveTime < 80*time.Second {
			t.Fatalf("seed %d: an updated tab was live for %v of 100 s, expected at least 80 s", seed, liveTime)
		}
	}
}

func TestUpdatedTabsVolunteerAlthoughTheCallHasRetiredSigners(t *testing.T) {
	t.Parallel()
	requireLiveAfterRotation(t, 16, 0)
}

func TestBatchedOracleIsLiveSoonAfterARotationThatMostTabsLack(t *testing.T) {
	t.Parallel()
	requireLiveAfterRotation(t, 100, 10)
}

func TestRotationThatEveryTabLacksCostsNoMoreThanAnOutage(t *testing.T) {
	for _, tabCount := range []int{1, 2, 3, 30} {
		t.Run(fmt.Sprint(tabCount, " tabs"), func(t *testing.T) {
			t.Parallel()
			countFailures := func(hasUnknownSigners bool) int {
				n := newTestNetwork(t, tabCount)
				descriptor := n.serveOracle(0)
				descriptor.Batch.Limit = 10
				n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
					return driver.FetchResult{Items: []driver.FetchResult{n.respond(descriptor)}}
				}
				for _, tab := range n.tabs {
					tab.subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }})
				}
				n.run(30 * time.Second)
				n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
					return driver.FetchResult{Outcome: driver.OutcomeFailed, HasUnknownSigners: hasUnknownSigners}
				}
				return n.countRequests(10 * time.Minute)
			}
			if count, outageCount := countFailures(true), countFailures(false); count > outageCount+1 {
				t.Errorf("%d requests in 10 minutes, expected at most one more than the %d of an outage", count, outageCount)
			}
		})
	}
}

func TestRemovedSignersTimeInTheFutureDoesNotStopTheFeed(t *testing.T) {
	runWithAndWithoutBatches(t, "oracle", func(t *testing.T, batchLimit int) {
		n := newTestNetwork(t, 5)
		descriptor := n.serveOracle(0)
		descriptor.Batch.Limit = batchLimit
		n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
			return driver.FetchResult{Items: []driver.FetchResult{n.respond(descriptor)}}
		}
		for _, tab := range n.tabs {
			tab.subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return descriptor }})
		}
		id := descriptor.ComputeID("test")
		n.allowsNewEpochs = true
		n.run(20 * time.Second)
		n.serveOracle(-24 * time.Hour)
		if n.run(20 * time.Second); n.tabs[0].values[id].Record.PublishedAt < testEpoch+time.Hour.Milliseconds() {
			t.Fatal("the time in the future was not accepted")
		}
		// The operator updates one peer after another.
		for _, tab := range n.tabs {
			n.rotateOracle(descriptor, []*testTab{tab})
			n.run(3 * time.Second)
		}
		n.run(30 * time.Second)
		version := n.tabs[0].values[id].Record.Version
		for _, tab := range n.tabs {
			if liveTime := n.measureLiveTime(tab, id, 4*time.Second); liveTime < 3*time.Second || tab.values[id].Record.PublishedAt > testEpoch+n.now.Milliseconds() {
				t.Errorf("tab %d was live for %v of 4 s, and shows the publish time %d", tab.index, liveTime, tab.values[id].Record.PublishedAt)
			}
		}
		if savedCount := n.countSavedSince(id, version); savedCount < 8 {
			t.Errorf("%d of 10 versions were saved, expected at least 8", savedCount)
		}
	})
}
