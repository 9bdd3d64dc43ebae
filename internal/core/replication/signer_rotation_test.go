package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// countSavedSince returns the number of versions of the feed with id, after version, that have been reported saved.
func countSavedSince(n *coretest.Network, id core.FeedID, version uint64) int {
	versions := map[uint64]bool{}
	for _, tab := range n.Tabs {
		for _, event := range tab.Events {
			if event.Kind == driver.EventSaved && event.Feed == id && event.Version > version {
				versions[event.Version] = true
			}
		}
	}
	return len(versions)
}

func TestRecordWithRetiredSignersDoesNotKeepItsSenderFromHoldingOtherFeeds(t *testing.T) {
	t.Parallel()
	n, unrelated := coretest.NewNetwork(t, 3), coretest.NewDescriptor("eth")
	oracle := n.ServeOracle(0)
	id := n.SubscribeAll(oracle)
	n.Run(10 * time.Second)
	// The provider is down, so the retired record stays the latest.
	n.RotateOracle(oracle, n.Tabs)
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		if descriptor == oracle {
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		return n.BuildResponse(descriptor)
	}
	for _, tab := range n.Tabs {
		for _, l := range tab.Peer.Network.Links.All {
			tab.RunAction(func(p *core.Internals) { p.Delivery.DistrustLink(delivery.FeedOf(p.Feeds.Get(id)), l) })
		}
	}
	version, unrelatedID := n.GetVersion(unrelated), n.SubscribeAll(unrelated)
	if n.Run(30 * time.Second); countSavedSince(n, unrelatedID, version) < 12 {
		t.Errorf("%d of 15 versions of an unrelated feed were saved, expected at least 12", countSavedSince(n, unrelatedID, version))
	}
}

func TestOracleIsSavedAtItsUsualCostAlthoughItsClosestRoutersLackTheSigners(t *testing.T) {
	n := coretest.NewNetwork(t, 4+driver.HolderCount)
	descriptor := n.ServeOracle(0)
	id, _, watchers := n.StartWatchers(descriptor, 4)
	n.RotateOracle(descriptor, watchers)
	n.Run(20 * time.Second)
	version := watchers[0].Values[id].Record.Version
	if requestCount, savedCount := n.CountRequests(2*time.Minute), countSavedSince(n, id, version); requestCount > 90 || savedCount < 55 {
		t.Errorf("60 periods had %d requests and %d saved versions, expected at most 90 and at least 55", requestCount, savedCount)
	}
}

func TestMajorityWithOutdatedSignersDoesNotKeepABatchedOracleStale(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 10)
			descriptor := n.ServeOracle(0)
			descriptor.Batch.Limit = 10
			n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
				return driver.FetchResult{Items: []driver.FetchResult{n.Respond(descriptor)}}
			}
			for _, tab := range n.Tabs {
				tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
			}
			n.Run(30 * time.Second)
			id := descriptor.ComputeID("test")
			tabs := n.ListClosestTabs(id)
			// The holders are among the outdated tabs.
			slices.Reverse(tabs)
			n.RotateOracle(descriptor, tabs[:4])
			for _, tab := range tabs[4:] {
				// The drivers report unknown signers as a failure of the request.
				tab.AlterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
				}
			}
			n.Run(time.Minute)
			const duration = 4 * time.Minute
			if liveTime := n.MeasureLiveTime(tabs[1], id, duration); liveTime < duration*97/100 {
				t.Errorf("an updated tab was live for %v of %v, expected at least 97%%", liveTime, duration)
			}
		})
	}
}

// measureLiveTimeAfterRotation returns for how much of the 100 s from 20 s after a rotation an updated tab is live. Six of ten tabs are outdated, among them the holders.
func measureLiveTimeAfterRotation(t *testing.T, seed uint64, batchLimit int) time.Duration {
	n := coretest.NewSeededNetwork(t, seed, 10)
	descriptor := n.ServeOracle(0)
	descriptor.Batch.Limit = batchLimit
	n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{n.Respond(descriptor)}}
	}
	for _, tab := range n.Tabs {
		tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
	}
	n.Run(30 * time.Second)
	id := descriptor.ComputeID("test")
	tabs := n.ListClosestTabs(id)
	n.RotateOracle(descriptor, tabs[6:])
	for _, tab := range tabs[:6] {
		// This is the result of provider.BatchResult.FailIfUnsigned, which both drivers call.
		tab.AlterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
			return driver.FetchResult{Outcome: driver.OutcomeFailed, HasUnknownSigners: batchLimit > 0}, 0
		}
	}
	n.Run(20 * time.Second)
	return n.MeasureLiveTime(tabs[8], id, 100*time.Second)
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
			countFailures := func(seed uint64, hasUnknownSigners bool) int {
				n := coretest.NewSeededNetwork(t, seed, tabCount)
				descriptor := n.ServeOracle(0)
				descriptor.Batch.Limit = 10
				n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
					return driver.FetchResult{Items: []driver.FetchResult{n.Respond(descriptor)}}
				}
				for _, tab := range n.Tabs {
					tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
				}
				n.Run(30 * time.Second)
				n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
					return driver.FetchResult{Outcome: driver.OutcomeFailed, HasUnknownSigners: hasUnknownSigners}
				}
				return n.CountRequests(10 * time.Minute)
			}
			// The retry delays are random, so only a mean can be compared. A further tab tries its signers at once, and the first retries come sooner.
			const seedCount = 4
			maxExcess, count, outageCount := min(tabCount, 2)*seedCount, 0, 0
			for seed := range uint64(seedCount) {
				count, outageCount = count+countFailures(1+seed, true), outageCount+countFailures(1+seed, false)
			}
			if t.Logf("%d requests in %d runs of 10 minutes, and %d in outages", count, seedCount, outageCount); count > outageCount+maxExcess {
				t.Errorf("expected at most %d more", maxExcess)
			}
		})
	}
}

func TestRemovedSignersTimeInTheFutureDoesNotStopTheFeed(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "oracle", func(t *testing.T, batchLimit int) {
		n := coretest.NewNetwork(t, 5)
		descriptor := n.ServeOracle(0)
		descriptor.Batch.Limit = batchLimit
		n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
			return driver.FetchResult{Items: []driver.FetchResult{n.Respond(descriptor)}}
		}
		for _, tab := range n.Tabs {
			tab.Subscribe(descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return descriptor }})
		}
		id := descriptor.ComputeID("test")
		n.AllowsNewEpochs = true
		n.Run(20 * time.Second)
		n.ServeOracle(-24 * time.Hour)
		if n.Run(20 * time.Second); n.Tabs[0].Values[id].Record.PublishedAt < coretest.Epoch+time.Hour.Milliseconds() {
			t.Fatal("the time in the future was not accepted")
		}
		// The operator updates one peer after another.
		for _, tab := range n.Tabs {
			n.RotateOracle(descriptor, []*coretest.Tab{tab})
			n.Run(3 * time.Second)
		}
		n.Run(30 * time.Second)
		version := n.Tabs[0].Values[id].Record.Version
		for _, tab := range n.Tabs {
			if liveTime := n.MeasureLiveTime(tab, id, 4*time.Second); liveTime < 3*time.Second || tab.Values[id].Record.PublishedAt > coretest.Epoch+n.Now.Milliseconds() {
				t.Errorf("tab %d was live for %v of 4 s, and shows the publish time %d", tab.Index, liveTime, tab.Values[id].Record.PublishedAt)
			}
		}
		if savedCount := countSavedSince(n, id, version); savedCount < 8 {
			t.Errorf("%d of 10 versions were saved, expected at least 8", savedCount)
		}
	})
}
