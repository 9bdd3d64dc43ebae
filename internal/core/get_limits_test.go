package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestJoinedCallerRetrievesAfterAPartitionThatEndsWithoutTheTracker(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K10", "Get returned <nil>", func(t *testing.T) {
		n := newTestNetwork(t, 12)
		descriptor := newTestDescriptor("eth")
		id := descriptor.ComputeID("test")
		for _, tab := range n.tabs[4:] {
			tab.subscribe(descriptor, SubscribeOptions{})
		}
		n.run(20 * time.Second)
		n.stopTracker()
		n.partition(func(tab *testTab) int { return compareBools(tab.index < 4, false) })
		n.run(45 * time.Second)
		version := n.tabs[4].values[id].Record.Version - 2
		n.isCut = nil
		// The driver fails a link that has been silent for that long.
		for _, tab := range n.tabs {
			for link, remote := range tab.remotes {
				if (tab.index < 4) != (remote.tab.index < 4) {
					delete(tab.remotes, link)
				}
			}
		}
		if n.run(35 * time.Second); n.tabs[0].peer.GetStats().IsJoined {
			n.requireGet(n.tabs[0], descriptor, version, GetTimeout)
		}
	})
}

func TestGetIsOnTimeOverSlowLinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K12", "Get returned <nil>", func(t *testing.T) {
		n := newTestNetwork(t, 100)
		descriptor := newTestDescriptor("eth")
		n.tabs[0].subscribe(descriptor, SubscribeOptions{})
		n.run(20 * time.Second)
		version := n.getVersion(descriptor) - 3
		n.loss, n.extraDelay = 0.1, 1500*time.Millisecond
		for _, tab := range n.tabs[:12] {
			if tab.peer.GetStats().IsJoined {
				n.requireGet(tab, descriptor, version, getTimeLimit)
			}
		}
	})
}
