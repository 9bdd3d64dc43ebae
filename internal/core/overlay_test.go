package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func (n *testNetwork) findTab(peer PeerID) *testTab {
	return n.tabs[slices.IndexFunc(n.tabs, func(tab *testTab) bool { return tab.peer.env.ID == peer })]
}

func TestOpenDialLinksToARouterOfTheRegion(t *testing.T) {
	n := newTestNetwork(t, 200)
	n.loss = 0
	tab := n.tabs[150]
	p, key := tab.peer, ^uint64(tab.peer.env.ID)
	var dialed *network.Link
	tab.call(func(now Time) {
		p.beginCall(now)
		p.network.DialRegion(p.network.SelectRandomRouter(), key, 3)
		dialed = p.network.Links.All[len(p.network.Links.All)-1]
		dialed.PinnedUntil = never
		p.finishCall()
	})
	n.run(3 * time.Second)
	if dialed.State != network.LinkReady || !overlay.IsInRegion(dialed.Peer, key, 3) || n.findTab(dialed.Peer).peer.network.Links.GetUsable(p.env.ID) == nil {
		t.Errorf("the link has state %d and peer %x, expected a ready link with the first 3 bits of %x", dialed.State, dialed.Peer, key)
	}
}

func TestARootWithCloseNeighborsAndAnEmptyBucketAcceptsMessagesForItsFeed(t *testing.T) {
	n := newTestNetwork(t, 0)
	descriptor := newTestDescriptor("eth")
	id := descriptor.ComputeID("test")
	for range 8 {
		// All ids share four bits, of which the first differs from the feed's.
		peer := n.addTab(driver.Options{}).peer
		peer.env.ID = PeerID(^uint64(id)>>60<<60) | peer.env.ID>>4
		n.run(2 * time.Second)
	}
	n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	n.requireLive(n.tabs, descriptor)
	root := n.listClosestTabs(id)[0].peer
	if !root.network.Table.ExpectsRouterNear(uint64(id)) {
		t.Fatal("ExpectsRouterNear is false for the feed's id, expected true")
	}
	if !root.network.IsDestination(root.network.NewRouted(wire.MsgPublish, id, nil)) {
		t.Error("the closest router forwards messages for the feed, expected it to be their destination")
	}
}
