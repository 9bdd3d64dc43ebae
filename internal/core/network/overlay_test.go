package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestOpenDialLinksToARouterOfTheRegion(t *testing.T) {
	n := coretest.NewNetwork(t, 200)
	n.Loss = 0
	tab := n.Tabs[150]
	p, key := tab.Peer, ^uint64(tab.Peer.Env.ID)
	var dialed *network.Link
	tab.Call(func(now core.Time) {
		p.BeginCall(now)
		p.Network.DialRegion(p.Network.SelectRandomRouter(), key, 3)
		dialed = p.Network.Links.All[len(p.Network.Links.All)-1]
		dialed.PinnedUntil = wire.Never
		p.FinishCall()
	})
	n.Run(3 * time.Second)
	if dialed.State != network.LinkReady || !overlay.IsInRegion(dialed.Peer, key, 3) || n.FindTab(dialed.Peer).Peer.Network.Links.GetUsable(p.Env.ID) == nil {
		t.Errorf("the link has state %d and peer %x, expected a ready link with the first 3 bits of %x", dialed.State, dialed.Peer, key)
	}
}

func TestARootWithCloseNeighborsAndAnEmptyBucketAcceptsMessagesForItsFeed(t *testing.T) {
	n := coretest.NewNetwork(t, 0)
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	for range 8 {
		// All ids share four bits, of which the first differs from the feed's.
		peer := n.AddTab(driver.Options{}).Peer
		peer.Env.ID = core.PeerID(^uint64(id)>>60<<60) | peer.Env.ID>>4
		n.Run(2 * time.Second)
	}
	n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	root := n.ListClosestTabs(id)[0].Peer
	if !root.Network.Table.ExpectsRouterNear(uint64(id)) {
		t.Fatal("ExpectsRouterNear is false for the feed's id, expected true")
	}
	if !root.Network.IsDestination(root.Network.NewRouted(wire.MsgPublish, id, nil)) {
		t.Error("the closest router forwards messages for the feed, expected it to be their destination")
	}
}
