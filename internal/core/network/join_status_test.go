package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestSmallSideIsIsolatedOnceTheTrackerHasReturned(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 44), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	n.StopTracker()
	n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(tab.Index < 2, false) })
	requireStatus := func(expected driver.Status) {
		t.Helper()
		for _, tab := range n.Tabs[:2] {
			if status := tab.Values[id].Status; status != expected {
				t.Errorf("tab %d is %v, expected %v", tab.Index, status, expected)
			}
		}
	}
	n.Run(35 * time.Second)
	requireStatus(driver.StatusTrackerUnreachable)
	n.IsTrackerDown = false
	n.Run(20 * time.Second)
	requireStatus(driver.StatusIsolated)
}

// Most tabs of a large mesh never dial the tracker, and learn of its outage only from their neighbors.
func TestNoTabOfASideWithoutTheTrackerReportsThatItIsJoined(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 100)
	n.Run(20 * time.Second)
	n.StopTracker()
	n.Run(15 * time.Second)
	n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
	n.Run(15 * time.Second)
	for _, tab := range n.Tabs {
		if stats := tab.Peer.GetStats(); stats.IsJoined {
			t.Errorf("tab %d is joined with a share of %.2f, expected it not to be", tab.Index, stats.Share)
		}
	}
}

// A router whose term on the tracker ends during the outage never connects again, so its own last attempt remains a failure.
func TestFailureOfAnEndedTrackerOutageIsForgotten(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 100)
	n.Run(20 * time.Second)
	n.StopTracker()
	n.Run(3 * time.Minute)
	n.IsTrackerDown = false
	n.Run(time.Minute)
	n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(tab.Index%3 == 0, false) })
	n.Run(15 * time.Second)
	for _, tab := range n.Tabs {
		if stats := tab.Peer.GetStats(); !stats.IsJoined {
			t.Errorf("tab %d with a share of %.2f is not joined, expected it to be", tab.Index, stats.Share)
		}
	}
}
