package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func countRelayedLinks(n *coretest.Network) (count int) {
	for _, tab := range n.ListRunning() {
		count += len(tab.Peer.Network.Links.All) - tab.Peer.Network.Links.DirectCount
	}
	return count
}

func TestAMeshHasOnlyDirectLinksAfterASplit(t *testing.T) {
	t.Parallel()
	peakCount := 0
	for seed := range uint64(12) {
		n := coretest.NewSeededNetwork(t, seed, 6)
		descriptor := coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(10 * time.Second)
		n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(tab.Index <= int(seed%3), false) })
		n.Run(50 * time.Second)
		n.IsCut = nil
		for range 90 {
			n.Run(time.Second)
			peakCount = max(peakCount, countRelayedLinks(n))
		}
		for _, tab := range n.Tabs {
			if count := tab.Peer.GetStats().LinkCount; count != 5 {
				t.Errorf("seed %d: tab %d has %d connections 90 s after the split, expected 5", seed, tab.Index, count)
			}
		}
		n.RequireLive(n.Tabs, descriptor)
	}
	if peakCount == 0 {
		t.Error("no seed had a relayed link, expected at least one")
	}
}

func TestARelayedLinkStaysUsableWhileItBecomesDirect(t *testing.T) {
	t.Parallel()
	n, root, l := newRelayedReplica(t, 300)
	replica, dialCount := n.FindTab(l.Peer), 0
	remote := replica.Peer.Network.Links.GetUsable(root.Peer.Env.ID)
	runChecked := func(duration time.Duration) {
		for end := n.Now + duration; n.Now < end; {
			hadDial := root.Peer.Network.HasDirectDial(l)
			if n.Run(100 * time.Millisecond); !l.IsUsable() || !remote.IsUsable() {
				t.Fatalf("the link is not usable at %v", n.Now)
			}
			dialCount += driver.CompareBools(!hadDial && root.Peer.Network.HasDirectDial(l), false)
		}
	}
	if runChecked(20 * time.Minute); dialCount < 3 || dialCount > 6 || l.Via == nil {
		t.Fatalf("got %d failed dials in 20 minutes (relayed: %t), expected 3 to 6 and a relayed link", dialCount, l.Via != nil)
	}
	n.IsCut = nil
	runChecked(network.MaxDirectDialInterval + 20*time.Second)
	if count := countRelayedLinks(n); count != 0 {
		t.Fatalf("got %d relayed links, expected 0", count)
	}
	root.Events = nil
	runChecked(time.Minute)
	if count := len(slices.DeleteFunc(root.Events, func(event driver.Event) bool { return event.Kind != driver.EventSaved })); count < 29 {
		t.Errorf("%d of 30 versions were saved, expected at least 29", count)
	}
}
