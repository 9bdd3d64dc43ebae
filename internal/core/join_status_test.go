package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func TestSmallSideIsIsolatedOnceTheTrackerHasReturned(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 44), newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	n.stopTracker()
	n.partition(func(tab *testTab) int { return driver.CompareBools(tab.index < 2, false) })
	requireStatus := func(expected driver.Status) {
		t.Helper()
		for _, tab := range n.tabs[:2] {
			if status := tab.values[id].Status; status != expected {
				t.Errorf("tab %d is %v, expected %v", tab.index, status, expected)
			}
		}
	}
	n.run(35 * time.Second)
	requireStatus(driver.StatusTrackerUnreachable)
	n.isTrackerDown = false
	n.run(20 * time.Second)
	requireStatus(driver.StatusIsolated)
}

// Most tabs of a large mesh never dial the tracker, and learn of its outage only from their neighbors.
func TestNoTabOfASideWithoutTheTrackerReportsThatItIsJoined(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 100)
	n.run(20 * time.Second)
	n.stopTracker()
	n.run(15 * time.Second)
	n.partition(func(tab *testTab) int { return tab.index % 2 })
	n.run(15 * time.Second)
	for _, tab := range n.tabs {
		if stats := tab.peer.GetStats(); stats.IsJoined {
			t.Errorf("tab %d is joined with a share of %.2f, expected it not to be", tab.index, stats.Share)
		}
	}
}

// A router whose term on the tracker ends during the outage never connects again, so its own last attempt remains a failure.
func TestFailureOfAnEndedTrackerOutageIsForgotten(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 100)
	n.run(20 * time.Second)
	n.stopTracker()
	n.run(3 * time.Minute)
	n.isTrackerDown = false
	n.run(time.Minute)
	n.partition(func(tab *testTab) int { return driver.CompareBools(tab.index%3 == 0, false) })
	n.run(15 * time.Second)
	for _, tab := range n.tabs {
		if stats := tab.peer.GetStats(); !stats.IsJoined {
			t.Errorf("tab %d with a share of %.2f is not joined, expected it to be", tab.index, stats.Share)
		}
	}
}
