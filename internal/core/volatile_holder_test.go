package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

func TestPeersWithoutStorageDeliverAndServeButSaveNothing(t *testing.T) {
	t.Parallel()
	for _, delivery := range []driver.Delivery{driver.DeliveryAnnouncePull, driver.DeliveryStandingPull} {
		n, descriptor := newTestNetwork(t, 0), newTestDescriptor("eth")
		n.hasVolatileTabs, n.config.Delivery = true, delivery
		n.grow(6)
		n.subscribeAll(descriptor)
		n.run(20 * time.Second)
		n.requestTimes = nil
		n.run(time.Minute)
		n.requireLive(n.tabs, descriptor)
		if saved := n.listSaved(); len(saved) > 0 || len(n.requestTimes) > 45 {
			t.Errorf("%d versions were saved for %d requests, expected none for at most 45", len(saved), len(n.requestTimes))
		}
		n.requireGet(n.tabs[0], descriptor, n.getVersion(descriptor)-10, time.Second)
	}
}

func TestVersionsSavedAmongPeersWithoutStorageSurviveTheirRestart(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, descriptor := newSeededTestNetwork(t, seed, 0), newTestDescriptor("eth")
			n.hasVolatileTabs = true
			n.grow(8)
			var disks []*testDisk
			for index := range driver.HolderCount {
				disks = append(disks, &testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond})
				disks[index].start(n, driver.Options{})
			}
			n.run(20 * time.Second)
			n.subscribeAll(descriptor)
			n.run(10 * time.Second)
			if savedCount, versionCount := n.countSavedVersions(descriptor, 20*time.Second); savedCount < versionCount {
				t.Errorf("%d of %d versions were saved, expected all", savedCount, versionCount)
			}
			for _, event := range n.listSaved() {
				if slices.ContainsFunc(disks, func(disk *testDisk) bool { return !disk.hasVersion(descriptor, event.Version) }) {
					t.Fatalf("version %d was reported saved, but is not on all %d disks", event.Version, driver.HolderCount)
				}
			}
			for _, tab := range n.tabs {
				tab.isStopped = true
			}
			n.grow(3)
			disks[0].start(n, driver.Options{})
			n.run(10 * time.Second)
			n.requireAllSaved(n.listRunning()[0], descriptor)
		})
	}
}

func TestRootDialsPeersWithStorageThatAreNotItsNeighbors(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeededTestNetwork(t, seed, 0)
			n.hasVolatileTabs = true
			for range driver.HolderCount {
				(&testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond}).start(n, driver.Options{})
			}
			n.grow(9 + 4*int(seed))
			var ids []FeedID
			for index := range 12 {
				ids = append(ids, n.tabs[driver.HolderCount].subscribe(newTestDescriptor(fmt.Sprint("coin", index)), driver.SubscribeOptions{}))
			}
			n.run(time.Minute)
			for _, tab := range n.tabs {
				tab.events = nil
			}
			n.run(20 * time.Second)
			savedCounts := map[FeedID]int{}
			for _, tab := range n.tabs {
				for _, event := range tab.events {
					savedCounts[event.Feed] += driver.CompareBools(event.Kind == driver.EventSaved, false)
				}
			}
			for index, id := range ids {
				if count := savedCounts[id]; count < 9 {
					t.Errorf("feed %d saved %d versions in 20 s, expected at least 9", index, count)
				}
			}
		})
	}
}
