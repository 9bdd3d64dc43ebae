package core

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// startOutdatedRoot has 10 tabs with disks. Only the watchers, the five that are furthest from the feed, have the oracle's new signers.
func startOutdatedRoot(t *testing.T, seed uint64, isBatched bool) (n *testNetwork, descriptor *Descriptor, watchers []*testTab) {
	n = newSeededTestNetwork(t, seed, 0)
	for range 10 {
		(&testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond}).start(n, driver.Options{})
		n.run(time.Second)
	}
	n.run(15 * time.Second)
	descriptor = n.serveOracle(0)
	var options driver.SubscribeOptions
	if isBatched {
		descriptor.Batch.Limit, options.ResolveItem = 10, func(string) *Descriptor { return descriptor }
		n.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
			return driver.FetchResult{Items: []driver.FetchResult{n.respond(descriptor)}}
		}
	}
	watchers = n.listClosestTabs(descriptor.ComputeID("test"))[5:]
	for _, tab := range watchers {
		tab.subscribe(descriptor, options)
	}
	n.run(30 * time.Second)
	n.rotateOracle(descriptor, watchers)
	n.run(30 * time.Second)
	for _, tab := range n.tabs {
		tab.events = nil
	}
	return n, descriptor, watchers
}

func TestVersionsOfAnOutdatedRootAreSavedOnThreeDisksAndRetrieved(t *testing.T) {
	for index := range uint64(8) {
		t.Run(fmt.Sprint("seed ", index/2, "/batched ", index%2 == 1), func(t *testing.T) {
			t.Parallel()
			n, descriptor, watchers := startOutdatedRoot(t, index/2, index%2 == 1)
			n.run(time.Minute)
			id, saved := descriptor.ComputeID("test"), n.listSaved()
			if count := n.countSavedSince(id, 0); count < 25 {
				t.Fatalf("%d of 30 versions were saved, expected at least 25", count)
			}
			for _, event := range saved {
				for _, holder := range event.Holders {
					tab := n.findTab(holder)
					held := findHeldVersion(fetch.FeedOf(tab.peer.feeds.Get(id)).Holding, event.Version)
					if held == nil || !slices.ContainsFunc(slices.Collect(maps.Values(getDisk(tab).entries)), func(value []byte) bool { return bytes.HasSuffix(value, held.Encoded) }) {
						t.Errorf("version %d was reported saved, but is not on the disk of tab %d", event.Version, tab.index)
					}
				}
			}
			// The fetcher and one more holder crash.
			event := saved[len(saved)/2]
			n.findTab(event.Holders[0]).isStopped, n.findTab(event.Holders[1]).isStopped = true, true
			requests := map[*testTab]driver.RequestID{}
			for _, tab := range watchers {
				tab.call(func(now Time) { requests[tab], _ = tab.peer.Get(now, descriptor, event.Version) })
			}
			n.run(replication.GetTimeLimit)
			for tab, request := range requests {
				if got := tab.gets[request]; got == nil || got.Version != event.Version {
					t.Errorf("Get of version %d by tab %d returned %v", event.Version, tab.index, got)
				}
			}
		})
	}
}

// disks-9. Only the root and the two tabs that are furthest from the feed have the new signers.
func TestOracleIsSavedAlthoughTheRootsClosestNeighborsLackTheSigners(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeededTestNetwork(t, seed, 10)
			n.run(30 * time.Second)
			descriptor := n.serveOracle(0)
			id := descriptor.ComputeID("test")
			tabs := n.listClosestTabs(id)
			updated := []*testTab{tabs[0], tabs[8], tabs[9]}
			for _, tab := range updated {
				tab.subscribe(descriptor, driver.SubscribeOptions{})
			}
			n.run(30 * time.Second)
			n.rotateOracle(descriptor, updated)
			n.run(40 * time.Second)
			for _, tab := range n.tabs {
				tab.events = nil
			}
			n.run(time.Minute)
			if count := n.countSavedSince(id, 0); count < 28 {
				t.Errorf("%d of 30 versions were saved, expected at least 28", count)
			}
		})
	}
}

func TestOutdatedRootReportsNothingSavedWhileOnlyTwoDisksWork(t *testing.T) {
	t.Parallel()
	n, _, watchers := startOutdatedRoot(t, 1, false)
	for _, tab := range watchers[2:] {
		getDisk(tab).isBroken = true
	}
	n.run(replication.SavedReportWindow)
	savedCount := len(n.listSaved())
	if n.run(time.Minute); len(n.listSaved()) > savedCount {
		t.Errorf("%d versions were reported saved, expected none", len(n.listSaved())-savedCount)
	}
}

func TestOutdatedRootIsNotSentTheSameCopiesAgain(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := startOutdatedRoot(t, 1, false)
	n.run(4 * time.Minute)
	root := n.listRoots(descriptor.ComputeID("test"))[0]
	root.events = nil
	n.run(time.Minute)
	if count := len(slices.DeleteFunc(root.events, func(event driver.Event) bool { return event.Kind != driver.EventRejected })); count > 400 {
		t.Errorf("the root refused %d records in a minute, expected at most 400", count)
	}
}

func TestRootThatGetsTheNewSignersCopiesWhatTheFetchersSaved(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := startOutdatedRoot(t, 1, false)
	n.run(time.Minute)
	id, saved := descriptor.ComputeID("test"), n.listSaved()
	n.rotateOracle(descriptor, n.tabs)
	n.run(40 * time.Second)
	for _, event := range saved {
		if findHeldVersion(fetch.FeedOf(n.listRoots(id)[0].peer.feeds.Get(id)).Holding, event.Version) == nil {
			t.Errorf("the root lacks version %d", event.Version)
		}
	}
	if len(saved) == 0 {
		t.Error("no version was saved before the root had the signers")
	}
}

// No tab that has the new signers is a router, so the fetcher has no neighbor that can hold a version.
func TestOracleIsSavedAlthoughAllRoutersLackTheSigners(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "operations-1", "0 versions were saved", func(t *testing.T) {
		n := newTestNetwork(t, 2*overlay.NearCount)
		descriptor := n.serveOracle(0)
		var watchers []*testTab
		for range 4 {
			watchers = append(watchers, n.addTab(driver.Options{IsMobile: true}))
		}
		n.run(10 * time.Second)
		n.rotateOracle(descriptor, watchers)
		for _, tab := range watchers {
			tab.subscribe(descriptor, driver.SubscribeOptions{})
		}
		n.run(time.Minute)
		if watchers[0].values[descriptor.ComputeID("test")].Record == nil {
			t.Fatal("the watcher has no value")
		}
		if len(n.listSaved()) == 0 {
			t.Error("0 versions were saved")
		}
	})
}
