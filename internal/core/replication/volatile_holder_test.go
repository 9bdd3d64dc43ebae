package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestPeersWithoutStorageDeliverAndServeButSaveNothing(t *testing.T) {
	t.Parallel()
	for _, delivery := range []driver.Delivery{driver.DeliveryAnnouncePull, driver.DeliveryStandingPull} {
		n, descriptor := coretest.NewNetwork(t, 0), coretest.NewDescriptor("eth")
		n.HasVolatileTabs, n.Config.Delivery = true, delivery
		n.Grow(6)
		n.SubscribeAll(descriptor)
		n.Run(20 * time.Second)
		n.RequestTimes = nil
		n.Run(time.Minute)
		n.RequireLive(n.Tabs, descriptor)
		if saved := n.ListSaved(); len(saved) > 0 || len(n.RequestTimes) > 45 {
			t.Errorf("%d versions were saved for %d requests, expected none for at most 45", len(saved), len(n.RequestTimes))
		}
		n.RequireGet(n.Tabs[0], descriptor, n.GetVersion(descriptor)-10, time.Second)
	}
}

func TestVersionsSavedAmongPeersWithoutStorageSurviveTheirRestart(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDescriptor("eth")
			n.HasVolatileTabs = true
			n.Grow(8)
			var disks []*coretest.Disk
			for index := range driver.HolderCount {
				disks = append(disks, &coretest.Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond})
				disks[index].Start(n, driver.Options{})
			}
			n.Run(20 * time.Second)
			n.SubscribeAll(descriptor)
			n.Run(10 * time.Second)
			if savedCount, versionCount := countSavedVersions(n, descriptor, 20*time.Second); savedCount < versionCount {
				t.Errorf("%d of %d versions were saved, expected all", savedCount, versionCount)
			}
			for _, event := range n.ListSaved() {
				if slices.ContainsFunc(disks, func(disk *coretest.Disk) bool { return !hasVersion(disk, descriptor, event.Version) }) {
					t.Fatalf("version %d was reported saved, but is not on all %d disks", event.Version, driver.HolderCount)
				}
			}
			for _, tab := range n.Tabs {
				tab.IsStopped = true
			}
			n.Grow(3)
			disks[0].Start(n, driver.Options{})
			n.Run(10 * time.Second)
			requireAllSaved(n, n.ListRunning()[0], descriptor)
		})
	}
}

func TestRootDialsPeersWithStorageThatAreNotItsNeighbors(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 0)
			n.HasVolatileTabs = true
			for range driver.HolderCount {
				(&coretest.Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond}).Start(n, driver.Options{})
			}
			n.Grow(9 + 4*int(seed))
			var ids []core.FeedID
			for index := range 12 {
				ids = append(ids, n.Tabs[driver.HolderCount].Subscribe(coretest.NewDescriptor(fmt.Sprint("coin", index)), driver.SubscribeOptions{}))
			}
			n.Run(time.Minute)
			for _, tab := range n.Tabs {
				tab.Events = nil
			}
			n.Run(20 * time.Second)
			savedCounts := map[core.FeedID]int{}
			for _, tab := range n.Tabs {
				for _, event := range tab.Events {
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
