package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// meshTabCount routers are too many for a crowd to found a mesh with them.
const meshTabCount = 60

// startCrowd adds 300 tabs within a second to a mesh of tabCount. Every third is a phone, and each watches two of the feeds.
func startCrowd(t *testing.T, tabCount int) (n *coretest.Network, crowd []*coretest.Tab, requireLive func([]*coretest.Tab)) {
	n = coretest.NewNetwork(t, tabCount)
	var descriptors []*core.Descriptor
	for index := range 5 {
		descriptors = append(descriptors, coretest.NewDescriptor(fmt.Sprint("feed", index)))
		n.SubscribeAll(descriptors[index])
	}
	n.Run(30 * time.Second)
	listFeeds := func(tab *coretest.Tab) []*core.Descriptor {
		return []*core.Descriptor{descriptors[0], descriptors[1+tab.Index%4]}
	}
	for index := range 300 {
		tab := n.AddTab(driver.Options{IsMobile: index%3 == 0})
		for _, descriptor := range listFeeds(tab) {
			tab.Subscribe(descriptor, driver.SubscribeOptions{})
		}
		crowd = append(crowd, tab)
		n.Run(time.Second / 300)
	}
	return n, crowd, func(tabs []*coretest.Tab) {
		t.Helper()
		for _, tab := range tabs {
			for _, descriptor := range listFeeds(tab) {
				n.RequireLive([]*coretest.Tab{tab}, descriptor)
			}
		}
	}
}

func listIndirectLeaves(tabs []*coretest.Tab) []*coretest.Tab {
	return slices.DeleteFunc(slices.Clone(tabs), func(tab *coretest.Tab) bool { return tab.IsStopped || !tab.Peer.Network.IsIndirectLeaf() })
}

// runUntilIndirect returns the indirect leaves, once a tenth of crowd are.
func runUntilIndirect(n *coretest.Network, crowd []*coretest.Tab) []*coretest.Tab {
	n.RunUntil("a tenth of the crowd are indirect leaves", func() bool { return len(listIndirectLeaves(crowd)) >= len(crowd)/10 })
	return listIndirectLeaves(crowd)
}

func TestCrowdIsLiveBeforeItHasRoutersAndAttachesLater(t *testing.T) {
	t.Parallel()
	n, crowd, requireLive := startCrowd(t, meshTabCount)
	runUntilIndirect(n, crowd)
	n.Run(3 * time.Second)
	requireLive(crowd)
	for _, tab := range crowd {
		if tab.Peer.Env.Options.IsMobile && tab.Peer.Network.Role == network.RoleLeaf && tab.Peer.GetStats().RelayedFeedCount > 0 {
			t.Errorf("phone %d relays a feed, expected none", tab.Index)
		}
	}
	n.Run(time.Minute)
	if count := len(listIndirectLeaves(crowd)); count > 0 {
		t.Errorf("%d tabs have no router after a minute, expected 0", count)
	}
	requireLive(crowd)
}

func TestCrowdBringsItsOwnRouters(t *testing.T) {
	t.Parallel()
	const crowdTabCount = 400
	n := coretest.NewNetwork(t, meshTabCount)
	for _, tab := range n.Tabs {
		// Routers that take their mesh for a large one invite no newcomer unless they are full.
		tab.Peer.SetFaults(driver.Faults{EstimateFactor: 10})
	}
	for index := range crowdTabCount {
		n.AddTab(driver.Options{IsMobile: index%2 == 0}).Peer.SetFaults(driver.Faults{EstimateFactor: 10})
		n.Run(time.Second / crowdTabCount)
	}
	n.Run(10 * time.Second)
	crowd := n.Tabs[meshTabCount:]
	if count := countRouters(crowd); count < crowdTabCount/40 || count > crowdTabCount/8 {
		t.Errorf("%d of %d newcomers are routers, expected %d to %d", count, crowdTabCount, crowdTabCount/40, crowdTabCount/8)
	}
	for _, tab := range crowd {
		if tab.Peer.Env.Options.IsMobile && tab.Peer.Network.Role != network.RoleLeaf {
			t.Errorf("phone %d has role %d, expected a leaf", tab.Index, tab.Peer.Network.Role)
		}
	}
}

func TestIndirectLeafRetrievesAVersion(t *testing.T) {
	t.Parallel()
	n, crowd, _ := startCrowd(t, meshTabCount)
	descriptor := coretest.NewDescriptor("feed0")
	leaves := runUntilIndirect(n, crowd)
	farthest := slices.MaxFunc(leaves, func(a, b *coretest.Tab) int {
		return int(a.Peer.Network.GetRouterDistance()) - int(b.Peer.Network.GetRouterDistance())
	})
	n.RequireGet(farthest, descriptor, n.GetVersion(descriptor)-2, 5*time.Second)
}

func TestCrowdRecoversFromFaultsOfItsUplinks(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(n *coretest.Network, uplinks []*coretest.Tab){
		"crash": func(_ *coretest.Network, uplinks []*coretest.Tab) {
			for _, tab := range uplinks {
				tab.IsStopped = true
			}
		},
		"pause": func(n *coretest.Network, uplinks []*coretest.Tab) { n.PauseTabs(8*time.Second, uplinks...) },
		"split": func(n *coretest.Network, _ []*coretest.Tab) {
			n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
			n.Run(8 * time.Second)
			n.IsCut = nil
			n.Run(30 * time.Second)
		},
		// Such a tab still advertises its route and its feeds.
		"withholding": func(_ *coretest.Network, uplinks []*coretest.Tab) {
			for _, tab := range uplinks {
				tab.Peer.SetFaults(driver.Faults{RewriteRecord: func(wire.FeedID, []byte) []byte { return nil }})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, crowd, requireLive := startCrowd(t, meshTabCount)
			var uplinks []*coretest.Tab
			for _, leaf := range runUntilIndirect(n, crowd)[:20] {
				uplinks = append(uplinks, n.FindTab(leaf.Peer.Network.Table.Uplink.Peer))
			}
			applyFault(n, uplinks)
			n.Run(20 * time.Second)
			// An uplink can become a router, and faults of routers have their own tests.
			requireLive(slices.DeleteFunc(crowd, func(tab *coretest.Tab) bool {
				return slices.Contains(uplinks, tab) || slices.ContainsFunc(tab.Peer.Network.Table.ListRouters(), func(r network.Router) bool {
					return slices.Contains(uplinks, n.FindTab(r.Peer))
				})
			}))
		})
	}
}

func TestCrowdThatLosesAllRoutersReportsIsolation(t *testing.T) {
	t.Parallel()
	n, crowd, _ := startCrowd(t, meshTabCount)
	runUntilIndirect(n, crowd)
	n.StopTracker()
	for _, tab := range n.Tabs {
		if tab.Peer.Network.Role != network.RoleLeaf {
			tab.Call(tab.Peer.Close)
			tab.IsStopped = true
		}
	}
	n.Run(5 * time.Second)
	for _, tab := range n.ListRunning() {
		if tab.Peer.GetStats().IsJoined {
			t.Fatalf("tab %d is joined, expected no share without a tracker", tab.Index)
		}
		// The crowd may have founded a mesh, but no route may be left over from the former one.
		end := tab
		for hopCount := 0; hopCount < len(crowd) && end.Peer.Network.Table.Uplink != nil; hopCount++ {
			end = n.FindTab(end.Peer.Network.Table.Uplink.Peer)
		}
		if end != tab && (end.IsStopped || end.Peer.Network.GetRouterDistance() > 1) {
			t.Fatalf("the route of tab %d does not reach a router", tab.Index)
		}
	}
}
