package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// newMixedNATNetwork starts one tab a second for each letter of kinds: p has a public address,
// n is behind an ordinary NAT, and s is behind a symmetric NAT and can link only to p.
func newMixedNATNetwork(t *testing.T, seed uint64, kinds string, descriptor *Descriptor) *testNetwork {
	n := newSeededTestNetwork(t, seed, 0)
	n.isCut = func(from, to *testTab) bool {
		pair := string(kinds[from.index]) + string(kinds[to.index])
		return pair == "ss" || pair == "sn" || pair == "ns"
	}
	for range kinds {
		n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
		if n.run(time.Second); len(n.tabs) == 1 {
			n.run(3 * time.Second)
		}
	}
	return n
}

func TestTabsBehindMixedNATsAreLiveAtOneRequestPerUpdate(t *testing.T) {
	for _, kinds := range []string{"pnnsnnpsnnsnnsnn", "psnsnsnpsnsnsnsn"} {
		for seed := range uint64(20) {
			t.Run(fmt.Sprint(kinds, seed), func(t *testing.T) {
				t.Parallel()
				descriptor := newTestDescriptor("eth")
				n := newMixedNATNetwork(t, seed, kinds, descriptor)
				n.run(45 * time.Second)
				n.requestTimes = nil
				for range 30 {
					n.run(time.Second)
					n.requireLive(n.tabs, descriptor)
				}
				if rootCount := len(n.listRoots(descriptor.ComputeID("test"))); rootCount != 1 || len(n.requestTimes) > 22 {
					t.Errorf("got %d roots and %d requests for 15 updates", rootCount, len(n.requestTimes))
				}
			})
		}
	}
}

func TestATabWithOneReachableRouterStaysLiveAndLinksToItsNearest(t *testing.T) {
	for seed := range uint64(5) {
		n := newSeededTestNetwork(t, seed, 40)
		// The tab can reach only the router farthest from it, which its nearest routers have little reason to link to.
		tab := n.addTab(driver.Options{})
		descriptors := []*Descriptor{newTestDescriptor("eth"), newTestDescriptor("btc"), newTestDescriptor("sol")}
		for _, descriptor := range descriptors {
			n.subscribeAll(descriptor)
		}
		byDistance := n.listClosestTabs(FeedID(tab.peer.env.ID))
		byDistance = slices.DeleteFunc(byDistance, func(other *testTab) bool { return other == tab })
		reachable := slices.DeleteFunc(slices.Clone(byDistance), func(other *testTab) bool { return !other.isOnTracker })
		relay := reachable[len(reachable)-1]
		n.isCut = func(from, to *testTab) bool { return (from == tab || to == tab) && from != relay && to != relay }
		for deadline := n.now + 10*time.Minute; tab.peer.network.Join.JoinedAt == 0 && n.now < deadline; {
			n.run(time.Second)
		}
		n.run(10 * time.Second)
		for range 90 {
			n.run(time.Second)
			for _, descriptor := range descriptors {
				n.requireLive([]*testTab{tab}, descriptor)
			}
		}
		for _, near := range byDistance[:driver.HolderCount] {
			if near.peer.network.Links.GetUsable(tab.peer.env.ID) == nil {
				t.Errorf("seed %d: tab %d has no link to the tab, of which it is one of the nearest routers", seed, near.index)
			}
		}
	}
}

func TestATabOnAnotherNetworkReplacesItsTrackerSocket(t *testing.T) {
	n := newTestNetwork(t, 5)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	// Its sockets stay open, and carry nothing.
	tab := n.tabs[4]
	for link, remote := range tab.remotes {
		delete(remote.tab.remotes, remote.link)
		delete(tab.remotes, link)
	}
	tab.isOnTracker, tab.hasDeadTrackerSocket = false, true
	n.run(15 * time.Second)
	n.requireLive(n.tabs, descriptor)
}
