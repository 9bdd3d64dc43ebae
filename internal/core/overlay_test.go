package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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
	var dialed *link
	tab.call(func(now Time) {
		p.beginCall(now)
		p.dialRegion(p.selectRandomRouter(), key, 3)
		dialed = p.links.all[len(p.links.all)-1]
		dialed.pinnedUntil = never
		p.finishCall()
	})
	n.run(3 * time.Second)
	if dialed.state != linkReady || !overlay.IsInRegion(dialed.peer, key, 3) || n.findTab(dialed.peer).peer.links.getUsable(p.env.ID) == nil {
		t.Errorf("the link has state %d and peer %x, expected a ready link with the first 3 bits of %x", dialed.state, dialed.peer, key)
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
	if !root.table.ExpectsRouterNear(uint64(id)) {
		t.Fatal("ExpectsRouterNear is false for the feed's id, expected true")
	}
	if !root.isDestination(root.newRouted(wire.MsgPublish, id, nil)) {
		t.Error("the closest router forwards messages for the feed, expected it to be their destination")
	}
}
