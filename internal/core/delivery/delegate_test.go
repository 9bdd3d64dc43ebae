package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestWatcherWithoutFreeLinksLeavesItsRouteThroughADelegate(t *testing.T) {
	t.Parallel()
	// The first feed gives the leaves their neighbors.
	n, _, leaves := newLeafNetwork(t, 80, 300)
	descriptor := coretest.NewDescriptor("btc")
	id := descriptor.ComputeID("test")
	for _, tab := range n.ListRunning() {
		if tab.Peer.Network.Role == network.RoleLeaf && !slices.Contains(leaves, tab) {
			tab.Subscribe(descriptor, driver.SubscribeOptions{})
		}
	}
	n.Run(25 * time.Second)
	full := slices.DeleteFunc(slices.Clone(leaves), func(tab *coretest.Tab) bool { return len(tab.Peer.Network.Links.All) > 3 })
	for _, tab := range full {
		tab.Peer.Env.Options.Config.MaxLinkCount = len(tab.Peer.Network.Links.All)
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(15 * time.Second)
	var delegates []*coretest.Tab
	for _, tab := range full {
		if f := getFeed(tab, id); f.IsPlaced() {
			if parent := n.FindTab(f.Parent.Peer); !getFeed(parent, id).IsWatched && getFeed(parent, id).IsPlaced() && !slices.Contains(delegates, parent) {
				delegates = append(delegates, parent)
			}
		}
	}
	if len(delegates) < 3 {
		t.Fatalf("%d tabs without a free link have %d placed delegates, expected at least 3", len(full), len(delegates))
	}
	delegates[0].IsStopped = true
	withholdRecords(delegates[1])
	n.PauseTabs(8*time.Second, delegates[2])
	n.Run(4 * time.Second)
	n.RequireLive(full, descriptor)
	for _, tab := range full {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
	}
	n.Run(5 * time.Second)
	for _, tab := range omitStopped(delegates) {
		if f := getFeed(tab, id); f != nil && f.Parent != nil && !f.HasChildren() {
			t.Errorf("delegate %d carries the feed without a child, expected it to unsubscribe", tab.Index)
		}
	}
}
