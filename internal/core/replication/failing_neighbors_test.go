package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// oracle-2.
func TestRootDialsPeersWithStorageWhenItsNeighborsDisksFail(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			requireSavesBesideFailingDisks(t, seed, 12)
		})
	}
}

// calls-2. A neighbor names its 8 closest routers with storage, and does not know whose storage fails.
func TestRootFindsThreeWorkingDisksAmongManyThatFail(t *testing.T) {
	t.Parallel()
	requireSavesBesideFailingDisks(t, 0, 28)
}

// requireSavesBesideFailingDisks breaks the disks of all but HolderCount of tabCount tabs.
func requireSavesBesideFailingDisks(t *testing.T, seed uint64, tabCount int) {
	n, _, _ := coretest.NewDiskNetwork(t, seed, tabCount)
	savedCounts := map[core.FeedID]int{}
	for index := range 12 {
		savedCounts[n.Tabs[0].Subscribe(coretest.NewDescriptor(fmt.Sprint("coin", index)), driver.SubscribeOptions{})] = 0
	}
	n.Run(20 * time.Second)
	for _, tab := range n.Tabs[driver.HolderCount:] {
		coretest.GetDisk(tab).IsBroken = true
	}
	n.Run(2 * time.Minute)
	for _, tab := range n.Tabs {
		tab.Events = nil
	}
	n.Run(time.Minute)
	for _, tab := range n.Tabs {
		for _, event := range tab.Events {
			savedCounts[event.Feed] += driver.CompareBools(event.Kind == driver.EventSaved, false)
		}
	}
	for id, count := range savedCounts {
		if count < 29 {
			t.Errorf("feed %x saved %d versions in a minute, expected at least 29", id, count)
		}
	}
}
