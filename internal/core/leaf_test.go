package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/overlay"
)

func (n *testNetwork) listLeaves() []*testTab {
	return slices.DeleteFunc(n.listRunning(), func(tab *testTab) bool { return tab.peer.network.Role != network.RoleLeaf })
}

func TestMostTabsOfALargeMeshAreLeavesThatSurviveTheLossOfTheirRouters(t *testing.T) {
	n := newTestNetwork(t, 1200)
	n.run(20 * time.Second)
	leaves := n.listLeaves()
	if routerCount := len(n.tabs) - len(leaves); routerCount < overlay.MinRouterCount || routerCount > len(n.tabs)/2 {
		t.Fatalf("%d of %d tabs are routers, expected %d to half", routerCount, len(n.tabs), overlay.MinRouterCount)
	}
	// A router may just have stepped down.
	hasTwoRouters := func(tab *testTab) bool { return len(tab.peer.network.Table.ListRouters()) == overlay.AttachmentCount }
	unsettled := slices.DeleteFunc(slices.Clone(leaves), hasTwoRouters)
	n.run(5 * time.Second)
	if unsettled = slices.DeleteFunc(unsettled, hasTwoRouters); len(unsettled) > 0 {
		t.Errorf("%d idle leaves have gone 5s without exactly %d routers", len(unsettled), overlay.AttachmentCount)
	}
	descriptor := newTestDescriptor("eth")
	for _, tab := range leaves[:200] {
		tab.subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.run(20 * time.Second)
	index := slices.IndexFunc(leaves, func(tab *testTab) bool { return tab.peer.network.SelectRandomBridge() != nil })
	if index < 0 {
		t.Fatal("no leaf has a link to another leaf")
	}
	leaf := leaves[index]
	n.stopTracker()
	for _, r := range leaf.peer.network.Table.ListRouters() {
		n.findTab(r.Peer).isStopped = true
	}
	other := newTestDescriptor("btc")
	leaf.subscribe(other, driver.SubscribeOptions{})
	n.run(15 * time.Second)
	n.requireLive([]*testTab{leaf}, descriptor)
	n.requireLive([]*testTab{leaf}, other)
	if count := len(leaf.peer.network.Table.ListRouters()); count < overlay.AttachmentCount {
		t.Errorf("the leaf has %d routers without the tracker, expected at least %d", count, overlay.AttachmentCount)
	}
}

func TestMembersOfTheTrackerWithoutRoomPassOffersOn(t *testing.T) {
	n := newTestNetwork(t, 80)
	n.run(3 * time.Minute)
	var members []PeerID
	for _, tab := range n.tabs {
		if tab.isOnTracker {
			tab.peer.network.Roles.AdmissionDebtUntil, members = tab.peer.env.Now+time.Hour, append(members, tab.peer.env.ID)
		}
	}
	n.loss = 0
	phone := n.addTab(driver.Options{IsMobile: true})
	n.run(3 * time.Second)
	// The newcomer may also have answered a bootstrap peer's offer.
	routers := slices.DeleteFunc(slices.Clone(phone.peer.network.Table.ListRouters()), func(r network.Router) bool { return !r.Link.IsOfferer })
	if len(routers) == 0 || slices.ContainsFunc(routers, func(r network.Router) bool { return slices.Contains(members, r.Peer) }) {
		t.Errorf("the newcomer has routers %v, expected at least one and none of the tracker's %v", routers, members)
	}
}

func TestALeafThatIsAskedToMoveClosesItsLinkOnlyOnceItHasAnother(t *testing.T) {
	n := newTestNetwork(t, 40)
	phone := n.addTab(driver.Options{IsMobile: true})
	n.run(10 * time.Second)
	former := n.findTab(phone.peer.network.Table.ListRouters()[0].Peer)
	former.call(func(now Time) {
		p := former.peer
		p.beginCall(now)
		l := p.network.Links.GetByPeer(phone.peer.env.ID)
		l.IsEvicting = true
		p.network.SendHello(l)
		p.finishCall()
	})
	for range 100 {
		n.run(100 * time.Millisecond)
		if count := len(phone.peer.network.Table.ListRouters()); count < overlay.AttachmentCount {
			t.Fatalf("the leaf has %d routers at %v, expected at least %d", count, n.now, overlay.AttachmentCount)
		}
	}
	if phone.peer.network.Links.GetByPeer(former.peer.env.ID) != nil {
		t.Error("the leaf still has its link after 10s")
	}
}

func TestLeavesOnAShortlistDoNotAllPayWhenTheirCommonGatewayCrashes(t *testing.T) {
	const seedCount = 10
	requestCount := 0
	for seed := range uint64(seedCount) {
		n := newSeededTestNetwork(t, seed, 40)
		descriptor := newTestDescriptor("eth")
		descriptor.Contract.Period = 10 * time.Second
		for range 6 {
			n.addTab(driver.Options{IsMobile: true}).subscribe(descriptor, driver.SubscribeOptions{})
			n.run(time.Second)
		}
		n.run(45 * time.Second)
		// The root crashes a second before the next version.
		n.run(descriptor.Contract.Period - (n.now+time.Second)%descriptor.Contract.Period)
		n.listRoots(descriptor.ComputeID("test"))[0].isStopped, n.requestTimes = true, nil
		n.run(descriptor.Contract.Period)
		requestCount += len(n.requestTimes)
		for _, tab := range n.tabs[40:] {
			if version := tab.values[descriptor.ComputeID("test")].Record.Version; version != n.getVersion(descriptor) {
				t.Errorf("seed %d: tab %d shows version %d, expected %d", seed, tab.index, version, n.getVersion(descriptor))
			}
		}
	}
	if mean := float64(requestCount) / seedCount; mean > 2.7 {
		t.Errorf("the version after the crash cost %.1f requests on average, expected at most 2.7", mean)
	}
}
