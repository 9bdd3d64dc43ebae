package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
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
	knownbug.ExpectFailure(t, "calls-2", "saved 0 versions", func(t *testing.T) { requireSavesBesideFailingDisks(t, 0, 28) })
}

// requireSavesBesideFailingDisks breaks the disks of all but HolderCount of tabCount tabs.
func requireSavesBesideFailingDisks(t *testing.T, seed uint64, tabCount int) {
	n, _, _ := newDiskNetwork(t, seed, tabCount)
	savedCounts := map[FeedID]int{}
	for index := range 12 {
		savedCounts[n.tabs[0].subscribe(newTestDescriptor(fmt.Sprint("coin", index)), driver.SubscribeOptions{})] = 0
	}
	n.run(20 * time.Second)
	for _, tab := range n.tabs[driver.HolderCount:] {
		getDisk(tab).isBroken = true
	}
	n.run(2 * time.Minute)
	for _, tab := range n.tabs {
		tab.events = nil
	}
	n.run(time.Minute)
	for _, tab := range n.tabs {
		for _, event := range tab.events {
			savedCounts[event.Feed] += driver.CompareBools(event.Kind == driver.EventSaved, false)
		}
	}
	for id, count := range savedCounts {
		if count < 29 {
			t.Errorf("feed %x saved %d versions in a minute, expected at least 29", id, count)
		}
	}
}
