package delivery_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestReportIsReroutedPastAReplayingRelay(t *testing.T) {
	n := coretest.NewNetwork(t, 100)
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	root, watcher := closest[0], closest[len(closest)-1]
	n.ForbidLinks(watcher, closest[:driver.HolderCount]...)
	watcher.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(20 * time.Second)
	replayed := watcher.Values[id].Record.Encoded
	n.Run(4 * time.Second)
	relay := n.FindTab(watcher.Peer.Network.SelectNextHop(uint64(id), 0).Peer)
	relay.Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return replayed }})
	for range 60 {
		n.Run(time.Second)
		if held := fetch.FeedOf(root.Peer.Feeds.Get(id)).Holding.GetLatest().Version; held+10 < n.GetVersion(descriptor) {
			t.Fatalf("the root holds version %d at %v, expected at least %d", held, n.Now, n.GetVersion(descriptor)-10)
		}
	}
}

// listRoute returns the tabs that a message from tab to the feed's root passes, tab included.
func listRoute(n *coretest.Network, tab *coretest.Tab, id core.FeedID) []*coretest.Tab {
	if next := tab.Peer.Network.SelectNextHop(uint64(id), 0); next != nil {
		return append([]*coretest.Tab{tab}, listRoute(n, n.FindTab(next.Peer), id)...)
	}
	return []*coretest.Tab{tab}
}

// findConvergingBackup returns a feed and the route of a tab whose backup reaches the tab's parent in two hops.
func findConvergingBackup(n *coretest.Network) (*core.Descriptor, []*coretest.Tab) {
	for index := range 1000 {
		descriptor := coretest.NewDescriptor(strconv.Itoa(index))
		id := descriptor.ComputeID("test")
		for _, tab := range n.Tabs {
			route, backup := listRoute(n, tab, id), n.FindTab(tab.Peer.Network.Table.ListClosest(uint64(id), 2)[1].Peer)
			if len(route) > 2 && slices.Index(listRoute(n, backup, id), route[1]) == 2 {
				return descriptor, route
			}
		}
	}
	n.T.Fatal("no backup's route converges on the parent")
	return nil, nil
}

func TestBackupBypassesAWithholdingParentTwoHopsAway(t *testing.T) {
	n := coretest.NewNetwork(t, 400)
	n.Run(time.Minute)
	descriptor, route := findConvergingBackup(n)
	watcher, parent, root := route[0], route[1], route[len(route)-1]
	root.Subscribe(descriptor, driver.SubscribeOptions{})
	for _, tab := range []*coretest.Tab{watcher, parent} {
		// Only the root fetches.
		fetch.FeedOf(tab.Peer.Feeds.Get(tab.Subscribe(descriptor, driver.SubscribeOptions{}))).VolunteerAt = wire.Never
	}
	n.Run(6 * time.Second)
	parent.Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return nil }})
	n.Run(7 * time.Second)
	n.RequireLive([]*coretest.Tab{watcher}, descriptor)
}

func TestFeedResumesWhileRegisteringTakesOverASecond(t *testing.T) {
	n := coretest.NewNetwork(t, 10)
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	first, second := closest[len(closest)-1], closest[len(closest)-2]
	first.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	first.Call(func(now core.Time) { first.Peer.Unsubscribe(now, id) })
	for ; n.ExtraDelay < 500*time.Millisecond; n.Run(5 * time.Second) {
		n.ExtraDelay += 100 * time.Millisecond
	}
	second.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(15 * time.Second)
	n.RequireLive([]*coretest.Tab{second}, descriptor)
}
