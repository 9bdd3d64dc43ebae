package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// newMixedNATNetwork starts one tab a second for each letter of kinds: p has a public address,
// n is behind an ordinary NAT, and s is behind a symmetric NAT and can link only to p.
func newMixedNATNetwork(t *testing.T, seed uint64, kinds string, descriptor *core.Descriptor) *coretest.Network {
	n := coretest.NewSeededNetwork(t, seed, 0)
	n.IsCut = func(from, to *coretest.Tab) bool {
		pair := string(kinds[from.Index]) + string(kinds[to.Index])
		return pair == "ss" || pair == "sn" || pair == "ns"
	}
	for range kinds {
		n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
		if n.Run(time.Second); len(n.Tabs) == 1 {
			n.Run(3 * time.Second)
		}
	}
	return n
}

func TestTabsBehindMixedNATsAreLiveAtOneRequestPerUpdate(t *testing.T) {
	for _, kinds := range []string{"pnnsnnpsnnsnnsnn", "psnsnsnpsnsnsnsn"} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprint(kinds, seed), func(t *testing.T) {
				t.Parallel()
				descriptor := coretest.NewDescriptor("eth")
				n := newMixedNATNetwork(t, seed, kinds, descriptor)
				n.Run(45 * time.Second)
				n.RequestTimes = nil
				for range 30 {
					n.Run(time.Second)
					n.RequireLive(n.Tabs, descriptor)
				}
				if rootCount := len(n.ListRoots(descriptor.ComputeID("test"))); rootCount != 1 || len(n.RequestTimes) > 22 {
					t.Errorf("got %d roots and %d requests for 15 updates", rootCount, len(n.RequestTimes))
				}
			})
		}
	}
}

func TestATabWithOneReachableRouterStaysLiveAndLinksToItsNearest(t *testing.T) {
	for seed := range uint64(5) {
		n := coretest.NewSeededNetwork(t, seed, 40)
		// The tab can reach only the router farthest from it, which its nearest routers have little reason to link to.
		tab := n.AddTab(driver.Options{})
		descriptors := []*core.Descriptor{coretest.NewDescriptor("eth"), coretest.NewDescriptor("btc"), coretest.NewDescriptor("sol")}
		for _, descriptor := range descriptors {
			n.SubscribeAll(descriptor)
		}
		byDistance := n.ListClosestTabs(core.FeedID(tab.Peer.Env.ID))
		byDistance = slices.DeleteFunc(byDistance, func(other *coretest.Tab) bool { return other == tab })
		reachable := slices.DeleteFunc(slices.Clone(byDistance), func(other *coretest.Tab) bool { return !other.IsOnTracker })
		relay := reachable[len(reachable)-1]
		n.IsCut = func(from, to *coretest.Tab) bool { return (from == tab || to == tab) && from != relay && to != relay }
		for deadline := n.Now + 10*time.Minute; tab.Peer.Network.Join.JoinedAt == 0 && n.Now < deadline; {
			n.Run(time.Second)
		}
		n.Run(10 * time.Second)
		for range 90 {
			n.Run(time.Second)
			for _, descriptor := range descriptors {
				n.RequireLive([]*coretest.Tab{tab}, descriptor)
			}
		}
		for _, near := range byDistance[:driver.HolderCount] {
			if near.Peer.Network.Links.GetUsable(tab.Peer.Env.ID) == nil {
				t.Errorf("seed %d: tab %d has no link to the tab, of which it is one of the nearest routers", seed, near.Index)
			}
		}
	}
}

func TestATabOnAnotherNetworkReplacesItsTrackerSocket(t *testing.T) {
	n := coretest.NewNetwork(t, 5)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	// Its sockets stay open, and carry nothing.
	tab := n.Tabs[4]
	for link, remote := range tab.Remotes {
		delete(remote.Tab.Remotes, remote.Link)
		delete(tab.Remotes, link)
	}
	tab.IsOnTracker, tab.HasDeadTrackerSocket = false, true
	n.Run(15 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}
