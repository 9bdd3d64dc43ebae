package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func listLeaves(n *coretest.Network) []*coretest.Tab {
	return slices.DeleteFunc(n.ListRunning(), func(tab *coretest.Tab) bool { return tab.Peer.Network.Role != network.RoleLeaf })
}

func TestMostTabsOfALargeMeshAreLeavesThatSurviveTheLossOfTheirRouters(t *testing.T) {
	n := coretest.NewNetwork(t, 1200)
	n.Run(20 * time.Second)
	leaves := listLeaves(n)
	if routerCount := len(n.Tabs) - len(leaves); routerCount < overlay.MinRouterCount || routerCount > len(n.Tabs)/2 {
		t.Fatalf("%d of %d tabs are routers, expected %d to half", routerCount, len(n.Tabs), overlay.MinRouterCount)
	}
	// A router may just have stepped down.
	hasTwoRouters := func(tab *coretest.Tab) bool {
		return len(tab.Peer.Network.Table.ListRouters()) == overlay.AttachmentCount
	}
	unsettled := slices.DeleteFunc(slices.Clone(leaves), hasTwoRouters)
	n.Run(5 * time.Second)
	if unsettled = slices.DeleteFunc(unsettled, hasTwoRouters); len(unsettled) > 0 {
		t.Errorf("%d idle leaves have gone 5s without exactly %d routers", len(unsettled), overlay.AttachmentCount)
	}
	descriptor := coretest.NewDescriptor("eth")
	for _, tab := range leaves[:200] {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(20 * time.Second)
	index := slices.IndexFunc(leaves, func(tab *coretest.Tab) bool { return tab.Peer.Network.SelectRandomBridge() != nil })
	if index < 0 {
		t.Fatal("no leaf has a link to another leaf")
	}
	leaf := leaves[index]
	n.StopTracker()
	for _, r := range leaf.Peer.Network.Table.ListRouters() {
		n.FindTab(r.Peer).IsStopped = true
	}
	other := coretest.NewDescriptor("btc")
	leaf.Subscribe(other, driver.SubscribeOptions{})
	n.Run(15 * time.Second)
	n.RequireLive([]*coretest.Tab{leaf}, descriptor)
	n.RequireLive([]*coretest.Tab{leaf}, other)
	if count := len(leaf.Peer.Network.Table.ListRouters()); count < overlay.AttachmentCount {
		t.Errorf("the leaf has %d routers without the tracker, expected at least %d", count, overlay.AttachmentCount)
	}
}

func TestMembersOfTheTrackerWithoutRoomPassOffersOn(t *testing.T) {
	n := coretest.NewNetwork(t, 80)
	n.Run(3 * time.Minute)
	var members []core.PeerID
	for _, tab := range n.Tabs {
		if tab.IsOnTracker {
			tab.Peer.Network.Roles.AdmissionDeficitUntil, members = tab.Peer.Env.Now+time.Hour, append(members, tab.Peer.Env.ID)
		}
	}
	n.Loss = 0
	phone := n.AddTab(driver.Options{IsMobile: true})
	n.Run(3 * time.Second)
	// The newcomer may also have answered a bootstrap peer's offer.
	routers := slices.DeleteFunc(slices.Clone(phone.Peer.Network.Table.ListRouters()), func(r network.Router) bool { return !r.Link.IsOfferer })
	if len(routers) == 0 || slices.ContainsFunc(routers, func(r network.Router) bool { return slices.Contains(members, r.Peer) }) {
		t.Errorf("the newcomer has routers %v, expected at least one and none of the tracker's %v", routers, members)
	}
}

func TestALeafThatIsAskedToMoveClosesItsLinkOnlyOnceItHasAnother(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	phone := n.AddTab(driver.Options{IsMobile: true})
	n.Run(10 * time.Second)
	former := n.FindTab(phone.Peer.Network.Table.ListRouters()[0].Peer)
	former.Call(func(now core.Time) {
		p := former.Peer
		p.BeginCall(now)
		l := p.Network.Links.GetByPeer(phone.Peer.Env.ID)
		l.IsEvicting = true
		p.Network.SendHello(l)
		p.FinishCall()
	})
	for range 100 {
		n.Run(100 * time.Millisecond)
		if count := len(phone.Peer.Network.Table.ListRouters()); count < overlay.AttachmentCount {
			t.Fatalf("the leaf has %d routers at %v, expected at least %d", count, n.Now, overlay.AttachmentCount)
		}
	}
	if phone.Peer.Network.Links.GetByPeer(former.Peer.Env.ID) != nil {
		t.Error("the leaf still has its link after 10s")
	}
}

func TestLeavesOnAShortlistDoNotAllPayWhenTheirCommonGatewayCrashes(t *testing.T) {
	const seedCount = 10
	requestCount := 0
	for seed := range uint64(seedCount) {
		n := coretest.NewSeededNetwork(t, seed, 40)
		descriptor := coretest.NewDescriptor("eth")
		descriptor.Contract.Period = 10 * time.Second
		for range 6 {
			n.AddTab(driver.Options{IsMobile: true}).Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(time.Second)
		}
		n.Run(45 * time.Second)
		// The root crashes a second before the next version.
		n.Run(descriptor.Contract.Period - (n.Now+time.Second)%descriptor.Contract.Period)
		n.ListRoots(descriptor.ComputeID("test"))[0].IsStopped, n.RequestTimes = true, nil
		n.Run(descriptor.Contract.Period)
		requestCount += len(n.RequestTimes)
		for _, tab := range n.Tabs[40:] {
			if version := tab.Values[descriptor.ComputeID("test")].Record.Version; version != n.GetVersion(descriptor) {
				t.Errorf("seed %d: tab %d shows version %d, expected %d", seed, tab.Index, version, n.GetVersion(descriptor))
			}
		}
	}
	if mean := float64(requestCount) / seedCount; mean > 2.7 {
		t.Errorf("the version after the crash cost %.1f requests on average, expected at most 2.7", mean)
	}
}
