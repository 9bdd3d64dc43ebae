package replication_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// startOutdatedRoot has 10 tabs with disks. Only the watchers, the five that are furthest from the feed, have the oracle's new signers.
func startOutdatedRoot(t *testing.T, seed uint64, isBatched bool) (n *coretest.Network, descriptor *core.Descriptor, watchers []*coretest.Tab) {
	n = coretest.NewSeededNetwork(t, seed, 0)
	for range 10 {
		(&coretest.Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond}).Start(n, driver.Options{})
		n.Run(time.Second)
	}
	n.Run(15 * time.Second)
	descriptor = n.ServeOracle(0)
	var options driver.SubscribeOptions
	if isBatched {
		descriptor.Batch.Limit, options.ResolveItem = 10, func(string) *core.Descriptor { return descriptor }
		n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
			return driver.FetchResult{Items: []driver.FetchResult{n.Respond(descriptor)}}
		}
	}
	watchers = n.ListClosestTabs(descriptor.ComputeID("test"))[5:]
	for _, tab := range watchers {
		tab.Subscribe(descriptor, options)
	}
	n.Run(30 * time.Second)
	n.RotateOracle(descriptor, watchers)
	n.Run(30 * time.Second)
	for _, tab := range n.Tabs {
		tab.Events = nil
	}
	return n, descriptor, watchers
}

func TestVersionsOfAnOutdatedRootAreSavedOnThreeDisksAndRetrieved(t *testing.T) {
	for index := range uint64(8) {
		t.Run(fmt.Sprint("seed ", index/2, "/batched ", index%2 == 1), func(t *testing.T) {
			t.Parallel()
			n, descriptor, watchers := startOutdatedRoot(t, index/2, index%2 == 1)
			n.Run(time.Minute)
			id, saved := descriptor.ComputeID("test"), n.ListSaved()
			if count := countSavedSince(n, id, 0); count < 25 {
				t.Fatalf("%d of 30 versions were saved, expected at least 25", count)
			}
			for _, event := range saved {
				for _, holder := range event.Holders {
					tab := n.FindTab(holder)
					held := coretest.FindHeldVersion(fetch.FeedOf(tab.Peer.Feeds.Get(id)).Holding, event.Version)
					if held == nil || !slices.ContainsFunc(slices.Collect(maps.Values(coretest.GetDisk(tab).Entries)), func(value []byte) bool { return bytes.HasSuffix(value, held.Encoded) }) {
						t.Errorf("version %d was reported saved, but is not on the disk of tab %d", event.Version, tab.Index)
					}
				}
			}
			// The fetcher and one more holder crash.
			event := saved[len(saved)/2]
			n.FindTab(event.Holders[0]).IsStopped, n.FindTab(event.Holders[1]).IsStopped = true, true
			requests := map[*coretest.Tab]driver.RequestID{}
			for _, tab := range watchers {
				tab.Call(func(now core.Time) { requests[tab], _ = tab.Peer.Get(now, descriptor, event.Version) })
			}
			n.Run(replication.GetTimeLimit)
			for tab, request := range requests {
				if got := tab.Gets[request]; got == nil || got.Version != event.Version {
					t.Errorf("Get of version %d by tab %d returned %v", event.Version, tab.Index, got)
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
			n := coretest.NewSeededNetwork(t, seed, 10)
			n.Run(30 * time.Second)
			descriptor := n.ServeOracle(0)
			id := descriptor.ComputeID("test")
			tabs := n.ListClosestTabs(id)
			updated := []*coretest.Tab{tabs[0], tabs[8], tabs[9]}
			for _, tab := range updated {
				tab.Subscribe(descriptor, driver.SubscribeOptions{})
			}
			n.Run(30 * time.Second)
			n.RotateOracle(descriptor, updated)
			n.Run(40 * time.Second)
			for _, tab := range n.Tabs {
				tab.Events = nil
			}
			n.Run(time.Minute)
			if count := countSavedSince(n, id, 0); count < 28 {
				t.Errorf("%d of 30 versions were saved, expected at least 28", count)
			}
		})
	}
}

func TestOutdatedRootReportsNothingSavedWhileOnlyTwoDisksWork(t *testing.T) {
	t.Parallel()
	n, _, watchers := startOutdatedRoot(t, 1, false)
	for _, tab := range watchers[2:] {
		coretest.GetDisk(tab).IsBroken = true
	}
	n.Run(replication.SavedReportWindow)
	savedCount := len(n.ListSaved())
	if n.Run(time.Minute); len(n.ListSaved()) > savedCount {
		t.Errorf("%d versions were reported saved, expected none", len(n.ListSaved())-savedCount)
	}
}

func TestOutdatedRootIsNotSentTheSameCopiesAgain(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := startOutdatedRoot(t, 1, false)
	n.Run(4 * time.Minute)
	root := n.ListRoots(descriptor.ComputeID("test"))[0]
	root.Events = nil
	n.Run(time.Minute)
	if count := len(slices.DeleteFunc(root.Events, func(event driver.Event) bool { return event.Kind != driver.EventRejected })); count > 400 {
		t.Errorf("the root refused %d records in a minute, expected at most 400", count)
	}
}

func TestRootThatGetsTheNewSignersCopiesWhatTheFetchersSaved(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := startOutdatedRoot(t, 1, false)
	n.Run(time.Minute)
	id, saved := descriptor.ComputeID("test"), n.ListSaved()
	n.RotateOracle(descriptor, n.Tabs)
	n.Run(40 * time.Second)
	for _, event := range saved {
		if coretest.FindHeldVersion(fetch.FeedOf(n.ListRoots(id)[0].Peer.Feeds.Get(id)).Holding, event.Version) == nil {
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
		n := coretest.NewNetwork(t, 2*overlay.NearCount)
		descriptor := n.ServeOracle(0)
		var watchers []*coretest.Tab
		for range 4 {
			watchers = append(watchers, n.AddTab(driver.Options{IsMobile: true}))
		}
		n.Run(10 * time.Second)
		n.RotateOracle(descriptor, watchers)
		for _, tab := range watchers {
			tab.Subscribe(descriptor, driver.SubscribeOptions{})
		}
		n.Run(time.Minute)
		if watchers[0].Values[descriptor.ComputeID("test")].Record == nil {
			t.Fatal("the watcher has no value")
		}
		if len(n.ListSaved()) == 0 {
			t.Error("0 versions were saved")
		}
	})
}
