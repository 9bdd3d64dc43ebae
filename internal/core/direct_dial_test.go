package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

func (n *testNetwork) countRelayedLinks() (count int) {
	for _, tab := range n.listRunning() {
		count += len(tab.peer.network.Links.All) - tab.peer.network.Links.DirectCount
	}
	return count
}

func TestAMeshHasOnlyDirectLinksAfterASplit(t *testing.T) {
	t.Parallel()
	peakCount := 0
	for seed := range uint64(12) {
		n := newSeededTestNetwork(t, seed, 6)
		descriptor := newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(10 * time.Second)
		n.partition(func(tab *testTab) int { return driver.CompareBools(tab.index <= int(seed%3), false) })
		n.run(50 * time.Second)
		n.isCut = nil
		for range 90 {
			n.run(time.Second)
			peakCount = max(peakCount, n.countRelayedLinks())
		}
		for _, tab := range n.tabs {
			if count := tab.peer.GetStats().LinkCount; count != 5 {
				t.Errorf("seed %d: tab %d has %d connections 90 s after the split, expected 5", seed, tab.index, count)
			}
		}
		n.requireLive(n.tabs, descriptor)
	}
	if peakCount == 0 {
		t.Error("no seed had a relayed link, expected at least one")
	}
}

func TestARelayedLinkStaysUsableWhileItBecomesDirect(t *testing.T) {
	t.Parallel()
	n, root, l := newRelayedReplica(t, 300)
	replica, dialCount := n.findTab(l.Peer), 0
	remote := replica.peer.network.Links.GetUsable(root.peer.env.ID)
	runChecked := func(duration time.Duration) {
		for end := n.now + duration; n.now < end; {
			hadDial := root.peer.network.HasDirectDial(l)
			if n.run(100 * time.Millisecond); !l.IsUsable() || !remote.IsUsable() {
				t.Fatalf("the link is not usable at %v", n.now)
			}
			dialCount += driver.CompareBools(!hadDial && root.peer.network.HasDirectDial(l), false)
		}
	}
	if runChecked(20 * time.Minute); dialCount < 3 || dialCount > 6 || l.Via == nil {
		t.Fatalf("got %d failed dials in 20 minutes (relayed: %t), expected 3 to 6 and a relayed link", dialCount, l.Via != nil)
	}
	n.isCut = nil
	runChecked(network.MaxDirectDialInterval + 20*time.Second)
	if count := n.countRelayedLinks(); count != 0 {
		t.Fatalf("got %d relayed links, expected 0", count)
	}
	root.events = nil
	runChecked(time.Minute)
	if count := len(slices.DeleteFunc(root.events, func(event driver.Event) bool { return event.Kind != driver.EventSaved })); count < 29 {
		t.Errorf("%d of 30 versions were saved, expected at least 29", count)
	}
}
