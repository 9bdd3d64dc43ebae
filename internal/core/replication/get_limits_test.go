package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// requireGetAfterAPartitionWithoutTracker cuts callerCount of 16 tabs from the holders. The partition ends while the tracker is down.
// The outage begins outageAge before the partition.
func requireGetAfterAPartitionWithoutTracker(t *testing.T, seed uint64, callerCount int, outageAge time.Duration) {
	n := coretest.NewSeededNetwork(t, seed, 16)
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	others, callers := closest[:len(closest)-callerCount], closest[len(closest)-callerCount:]
	for _, tab := range others {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(20 * time.Second)
	version := n.ListSaved()[0].Version
	n.StopTracker()
	n.Run(outageAge)
	n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(slices.Contains(callers, tab), false) })
	n.Run(45 * time.Second)
	n.IsCut = nil
	// The driver fails a link that has been silent for that long.
	for _, tab := range n.Tabs {
		for link, remote := range tab.Remotes {
			if slices.Contains(callers, tab) != slices.Contains(callers, remote.Tab) {
				delete(tab.Remotes, link)
			}
		}
	}
	n.Run(35 * time.Second)
	for _, tab := range callers {
		if tab.Peer.GetStats().IsJoined {
			requireGetByHash(n, tab, descriptor, version, replication.GetTimeout)
		}
	}
	n.IsTrackerDown = false
	n.Run(30 * time.Second)
	for _, tab := range callers {
		if !tab.Peer.GetStats().IsJoined {
			t.Errorf("tab %d is not joined 30 s after the tracker has returned", tab.Index)
		}
		n.RequireGet(tab, descriptor, version, replication.GetTimeLimit)
	}
}

func TestJoinedCallerRetrievesAfterAPartitionThatEndsWithoutTheTracker(t *testing.T) {
	t.Parallel()
	for _, callerCount := range []int{5, 8} {
		requireGetAfterAPartitionWithoutTracker(t, 1, callerCount, 0)
		requireGetAfterAPartitionWithoutTracker(t, 1, callerCount, 10*time.Second)
	}
}

func TestJoinedCallerOfALargeMajorityRetrievesAfterAPartitionThatEndsWithoutTheTracker(t *testing.T) {
	t.Parallel()
	for _, outageAge := range []time.Duration{0, 10 * time.Second} {
		t.Run(outageAge.String(), func(t *testing.T) {
			knownbug.ExpectFailure(t, "K10", "GetByHash returned <nil>", func(t *testing.T) { requireGetAfterAPartitionWithoutTracker(t, 1, 13, outageAge) })
		})
	}
}

// late-confirmation. The share can take 36 s to return, and the root then waits for SettleTime.
func TestGetFindsItsContentFortySecondsAfterTheTrackerEndsAPartition(t *testing.T) {
	t.Parallel()
	for seed := uint64(2); seed < 100; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			requireGetAfterAPartitionWithoutTracker(t, seed, 5, 10*time.Second)
		})
	}
}

func TestGetIsOnTimeOverSlowLinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K12", "GetByHash returned <nil>", func(t *testing.T) {
		// Most seeds have no late call. The first that has one ends the loop.
		for seed := uint64(0); seed < 40 && !t.Failed(); seed++ {
			n := coretest.NewSeededNetwork(t, seed+1, 100)
			descriptor := coretest.NewDescriptor("eth")
			n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(20 * time.Second)
			version := n.GetVersion(descriptor) - 3
			n.Loss, n.ExtraDelay = 0.1, 1500*time.Millisecond
			for _, tab := range n.Tabs[:12] {
				if tab.Peer.GetStats().IsJoined {
					requireGetByHash(n, tab, descriptor, version, replication.GetTimeLimit)
				}
			}
		}
	})
}
