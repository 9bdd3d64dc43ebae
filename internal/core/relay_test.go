package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// newRelayedReplica returns a mesh whose root fetches contentBytes every 2 s, and its relayed link to a replica.
func newRelayedReplica(t *testing.T, contentBytes int) (*testNetwork, *testTab, *network.Link) {
	n := newTestNetwork(t, 6)
	n.contentBytes = contentBytes
	descriptor := newTestDescriptor("eth")
	closest := n.listClosestTabs(descriptor.ComputeID("test"))
	root, replica := closest[0], closest[1]
	n.forbidLinks(root, replica)
	root.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(90 * time.Second)
	l := root.peer.network.Links.GetUsable(replica.peer.env.ID)
	if l == nil || l.Via == nil {
		t.Fatal("the root has no relayed link to the replica")
	}
	return n, root, l
}

func TestLargeVersionsAreSavedOverARelayedLink(t *testing.T) {
	for _, loss := range []float64{0.02, 0.05} {
		n, root, _ := newRelayedReplica(t, 100_000)
		root.events, n.loss = nil, loss
		n.run(5 * time.Minute)
		savedCount := 0
		for _, event := range root.events {
			if event.Kind == driver.EventSaved {
				savedCount++
			}
		}
		if savedCount < 145 {
			t.Errorf("loss %v: %d of 150 versions were saved, expected at least 145", loss, savedCount)
		}
	}
}

func TestLossyRelayLeavesTheWindowToOtherLinks(t *testing.T) {
	n, root, l := newRelayedReplica(t, 60_000)
	relay, isForbidden := n.findTab(l.Via.Peer), n.isCut
	n.isCut = func(from, to *testTab) bool {
		return isForbidden(from, to) || (from == relay && to != root && n.random.Float64() < 0.4)
	}
	n.run(10 * time.Second)
	peakBytes := 0
	for range 200 {
		// Packets that were sent before the link was limited cannot be recalled, so only increases count.
		previousBytes := l.GetInFlightBytes()
		if n.run(100 * time.Millisecond); l.GetInFlightBytes() > previousBytes {
			peakBytes = max(peakBytes, l.GetInFlightBytes())
		}
	}
	if !l.IsUsable() || peakBytes < 8000 || peakBytes > 20_000 {
		t.Errorf("the relayed link (usable: %t) rose to %d bytes in flight, expected 8,000 to 20,000", l.IsUsable(), peakBytes)
	}
}
