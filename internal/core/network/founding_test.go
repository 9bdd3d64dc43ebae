package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const coldTabCount = 160

// startColdCrowd opens coldTabCount tabs at once, where there is no mesh.
func startColdCrowd(t *testing.T) (*coretest.Network, *core.Descriptor) {
	n, descriptor := coretest.NewNetwork(t, 0), coretest.NewDescriptor("eth")
	for range coldTabCount {
		n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
	}
	return n, descriptor
}

func countRouters(tabs []*coretest.Tab) (count int) {
	for _, tab := range tabs {
		count += driver.CompareBools(!tab.IsStopped && tab.Peer.Network.Role == network.RoleRouter, false)
	}
	return count
}

// runUntilFoundersDial returns when half of the tabs are building their tables.
func runUntilFoundersDial(n *coretest.Network) {
	n.RunUntil("half of the tabs dial", func() bool {
		return len(slices.DeleteFunc(slices.Clone(n.Tabs), func(tab *coretest.Tab) bool { return tab.Peer.Network.Role != network.RoleJoining })) >= len(n.Tabs)/2
	})
}

func TestCrowdWithoutAMeshFoundsOneTogether(t *testing.T) {
	t.Parallel()
	n, descriptor := startColdCrowd(t)
	if n.Run(7 * time.Second); countRouters(n.Tabs) < coldTabCount/2 {
		t.Errorf("%d of %d tabs are routers after 7 s, expected at least half", countRouters(n.Tabs), coldTabCount)
	}
	n.Run(6 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	if count := n.CountRequests(10 * descriptor.Contract.Period); count > 15 {
		t.Errorf("%d requests for 10 versions, expected at most 15", count)
	}
}

func TestCrowdFoundsWithATinyMeshAndKeepsItsShare(t *testing.T) {
	t.Parallel()
	n, crowd, requireLive := startCrowd(t, 8)
	if n.Run(9 * time.Second); countRouters(crowd) < len(crowd)/3 {
		t.Errorf("%d of %d tabs are routers after 10 s, expected at least a third", countRouters(crowd), len(crowd))
	}
	n.Run(5 * time.Second)
	requireLive(crowd)
}

func TestFoundingRecoversFromFaultsOfItsMembers(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(n *coretest.Network){
		"crash": func(n *coretest.Network) {
			for _, tab := range n.Tabs[:coldTabCount/3] {
				tab.IsStopped = true
			}
		},
		"pause": func(n *coretest.Network) { n.PauseTabs(8*time.Second, n.Tabs[:coldTabCount/3]...) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, descriptor := startColdCrowd(t)
			runUntilFoundersDial(n)
			applyFault(n)
			n.Run(time.Minute)
			n.RequireLive(n.ListRunning(), descriptor)
		})
	}
}

func TestSidesOfASplitFoundMeshesThatShareOneBudget(t *testing.T) {
	t.Parallel()
	n, descriptor := startColdCrowd(t)
	getSide := func(tab *coretest.Tab) int { return tab.Index % 2 }
	n.Partition(getSide)
	requireOneBudget(n, getSide, 40*time.Second)
	n.IsCut = nil
	n.Run(80 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

func TestInventedRosterChangesNoRoleInAWorkingMesh(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 60), coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	liar := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.RunUntil("the liar has joined", func() bool { return liar.Peer.GetStats().IsJoined })
	routerCount := countRouters(n.Tabs)
	for range 10 {
		liar.RunAction(func(p *core.Internals) {
			w := network.NewWriter()
			w.PutUint32(driver.ToStamp(p.Env.Now))
			peers := make([]wire.PeerID, 100)
			for index := range peers {
				peers[index] = wire.PeerID(n.Random.Uint64())
			}
			w.PutPeers(peers)
			for _, l := range p.Network.Links.All {
				if l.IsUsable() {
					p.Network.Send(l, network.Message{Kind: wire.MsgRoster, Head: w.Bytes})
				}
			}
		})
		n.Run(time.Second)
		n.RequireLive(n.Tabs[:60], descriptor)
	}
	if count := countRouters(n.Tabs); count < routerCount || slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Peer.Network.IsMeshStarting() }) {
		t.Errorf("%d of %d routers remain, expected all and none in a founding", count, routerCount)
	}
}
