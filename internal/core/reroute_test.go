package core

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// listClosestTabs returns the running tabs, closest to the feed first.
func (n *testNetwork) listClosestTabs(id FeedID) []*testTab {
	return slices.SortedFunc(slices.Values(n.listRunning()), func(a, b *testTab) int {
		return cmp.Compare(uint64(a.peer.env.ID)^uint64(id), uint64(b.peer.env.ID)^uint64(id))
	})
}

// forbidLinks removes the links between tab and others, and fails all later direct ones.
func (n *testNetwork) forbidLinks(tab *testTab, others ...*testTab) {
	n.isCut = func(from, to *testTab) bool {
		return (from == tab && slices.Contains(others, to)) || (to == tab && slices.Contains(others, from))
	}
	for _, other := range others {
		for _, pair := range [][2]*Peer{{tab.peer, other.peer}, {other.peer, tab.peer}} {
			if l := pair[0].network.Links.GetByPeer(pair[1].env.ID); l != nil {
				pair[0].network.CloseLink(l)
			}
		}
	}
}

func TestReportIsReroutedPastAReplayingRelay(t *testing.T) {
	n := newTestNetwork(t, 100)
	descriptor := newTestDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.listClosestTabs(id)
	root, watcher := closest[0], closest[len(closest)-1]
	n.forbidLinks(watcher, closest[:driver.HolderCount]...)
	watcher.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(20 * time.Second)
	replayed := watcher.values[id].Record.Encoded
	n.run(4 * time.Second)
	relay := n.findTab(watcher.peer.network.SelectNextHop(uint64(id), 0).Peer)
	relay.peer.SetFaults(driver.Faults{RewriteRecord: func(FeedID, []byte) []byte { return replayed }})
	for range 60 {
		n.run(time.Second)
		if held := fetch.FeedOf(root.peer.feeds.Get(id)).Holding.GetLatest().Version; held+10 < n.getVersion(descriptor) {
			t.Fatalf("the root holds version %d at %v, expected at least %d", held, n.now, n.getVersion(descriptor)-10)
		}
	}
}

// listRoute returns the tabs that a message from tab to the feed's root passes, tab included.
func (n *testNetwork) listRoute(tab *testTab, id FeedID) []*testTab {
	if next := tab.peer.network.SelectNextHop(uint64(id), 0); next != nil {
		return append([]*testTab{tab}, n.listRoute(n.findTab(next.Peer), id)...)
	}
	return []*testTab{tab}
}

// findConvergingBackup returns a feed and the route of a tab whose backup reaches the tab's parent in two hops.
func (n *testNetwork) findConvergingBackup() (*Descriptor, []*testTab) {
	for index := range 1000 {
		descriptor := newTestDescriptor(strconv.Itoa(index))
		id := descriptor.ComputeID("test")
		for _, tab := range n.tabs {
			route, backup := n.listRoute(tab, id), n.findTab(tab.peer.network.Table.ListClosest(uint64(id), 2)[1].Peer)
			if len(route) > 2 && slices.Index(n.listRoute(backup, id), route[1]) == 2 {
				return descriptor, route
			}
		}
	}
	n.t.Fatal("no backup's route converges on the parent")
	return nil, nil
}

func TestBackupBypassesAWithholdingParentTwoHopsAway(t *testing.T) {
	n := newTestNetwork(t, 400)
	n.run(time.Minute)
	descriptor, route := n.findConvergingBackup()
	watcher, parent, root := route[0], route[1], route[len(route)-1]
	root.subscribe(descriptor, driver.SubscribeOptions{})
	for _, tab := range []*testTab{watcher, parent} {
		// Only the root fetches.
		fetch.FeedOf(tab.peer.feeds.Get(tab.subscribe(descriptor, driver.SubscribeOptions{}))).VolunteerAt = never
	}
	n.run(6 * time.Second)
	parent.peer.SetFaults(driver.Faults{RewriteRecord: func(FeedID, []byte) []byte { return nil }})
	n.run(7 * time.Second)
	n.requireLive([]*testTab{watcher}, descriptor)
}

func TestFeedResumesWhileRegisteringTakesOverASecond(t *testing.T) {
	n := newTestNetwork(t, 10)
	descriptor := newTestDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.listClosestTabs(id)
	first, second := closest[len(closest)-1], closest[len(closest)-2]
	first.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(10 * time.Second)
	first.call(func(now Time) { first.peer.Unsubscribe(now, id) })
	for ; n.extraDelay < 500*time.Millisecond; n.run(5 * time.Second) {
		n.extraDelay += 100 * time.Millisecond
	}
	second.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(15 * time.Second)
	n.requireLive([]*testTab{second}, descriptor)
}
