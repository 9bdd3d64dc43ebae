package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// newRelayedReplica returns a mesh whose root fetches contentBytes every 2 s, and its relayed link to a replica.
func newRelayedReplica(t *testing.T, contentBytes int) (*coretest.Network, *coretest.Tab, *network.Link) {
	n := coretest.NewNetwork(t, 6)
	n.ContentBytes = contentBytes
	descriptor := coretest.NewDescriptor("eth")
	closest := n.ListClosestTabs(descriptor.ComputeID("test"))
	root, replica := closest[0], closest[1]
	n.ForbidLinks(root, replica)
	root.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(90 * time.Second)
	l := root.Peer.Network.Links.GetUsable(replica.Peer.Env.ID)
	if l == nil || l.Via == nil {
		t.Fatal("the root has no relayed link to the replica")
	}
	return n, root, l
}

func TestLargeVersionsAreSavedOverARelayedLink(t *testing.T) {
	for _, loss := range []float64{0.02, 0.05} {
		n, root, _ := newRelayedReplica(t, 100_000)
		root.Events, n.Loss = nil, loss
		n.Run(5 * time.Minute)
		savedCount := 0
		for _, event := range root.Events {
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
	relay, isForbidden := n.FindTab(l.Via.Peer), n.IsCut
	n.IsCut = func(from, to *coretest.Tab) bool {
		return isForbidden(from, to) || (from == relay && to != root && n.Random.Float64() < 0.4)
	}
	n.Run(10 * time.Second)
	peakBytes := 0
	for range 200 {
		// Packets that were sent before the link was limited cannot be recalled, so only increases count.
		previousBytes := l.GetInFlightBytes()
		if n.Run(100 * time.Millisecond); l.GetInFlightBytes() > previousBytes {
			peakBytes = max(peakBytes, l.GetInFlightBytes())
		}
	}
	if !l.IsUsable() || peakBytes < 8000 || peakBytes > 20_000 {
		t.Errorf("the relayed link (usable: %t) rose to %d bytes in flight, expected 8,000 to 20,000", l.IsUsable(), peakBytes)
	}
}
