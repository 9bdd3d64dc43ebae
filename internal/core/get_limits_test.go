package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// requireGetAfterAPartitionWithoutTracker cuts callerCount of 16 tabs from the holders. The partition ends while the tracker is down.
// The outage begins outageAge before the partition.
func requireGetAfterAPartitionWithoutTracker(t *testing.T, callerCount int, outageAge time.Duration) {
	n := newTestNetwork(t, 16)
	descriptor := newTestDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.listClosestTabs(id)
	others, callers := closest[:len(closest)-callerCount], closest[len(closest)-callerCount:]
	for _, tab := range others {
		tab.subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.run(20 * time.Second)
	version := n.listSaved()[0].Version
	n.stopTracker()
	n.run(outageAge)
	n.partition(func(tab *testTab) int { return driver.CompareBools(slices.Contains(callers, tab), false) })
	n.run(45 * time.Second)
	n.isCut = nil
	// The driver fails a link that has been silent for that long.
	for _, tab := range n.tabs {
		for link, remote := range tab.remotes {
			if slices.Contains(callers, tab) != slices.Contains(callers, remote.tab) {
				delete(tab.remotes, link)
			}
		}
	}
	n.run(35 * time.Second)
	for _, tab := range callers {
		if tab.peer.GetStats().IsJoined {
			n.requireGetByHash(tab, descriptor, version, replication.GetTimeout)
		}
	}
	n.isTrackerDown = false
	n.run(30 * time.Second)
	for _, tab := range callers {
		if !tab.peer.GetStats().IsJoined {
			t.Errorf("tab %d is not joined 30 s after the tracker has returned", tab.index)
		}
		n.requireGet(tab, descriptor, version, replication.GetTimeLimit)
	}
}

func TestJoinedCallerRetrievesAfterAPartitionThatEndsWithoutTheTracker(t *testing.T) {
	t.Parallel()
	for _, callerCount := range []int{5, 8} {
		requireGetAfterAPartitionWithoutTracker(t, callerCount, 0)
		requireGetAfterAPartitionWithoutTracker(t, callerCount, 10*time.Second)
	}
}

func TestJoinedCallerOfALargeMajorityRetrievesAfterAPartitionThatEndsWithoutTheTracker(t *testing.T) {
	t.Parallel()
	for _, outageAge := range []time.Duration{0, 10 * time.Second} {
		t.Run(outageAge.String(), func(t *testing.T) {
			knownbug.ExpectFailure(t, "K10", "GetByHash returned <nil>", func(t *testing.T) { requireGetAfterAPartitionWithoutTracker(t, 13, outageAge) })
		})
	}
}

func TestGetIsOnTimeOverSlowLinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K12", "GetByHash returned <nil>", func(t *testing.T) {
		// Some seeds have no late call.
		for seed := range uint64(10) {
			n := newSeededTestNetwork(t, seed+1, 100)
			descriptor := newTestDescriptor("eth")
			n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
			n.run(20 * time.Second)
			version := n.getVersion(descriptor) - 3
			n.loss, n.extraDelay = 0.1, 1500*time.Millisecond
			for _, tab := range n.tabs[:12] {
				if tab.peer.GetStats().IsJoined {
					n.requireGetByHash(tab, descriptor, version, replication.GetTimeLimit)
				}
			}
		}
	})
}
