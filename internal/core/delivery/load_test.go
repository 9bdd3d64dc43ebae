package delivery_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// denseMesh is a mesh of bandwidth-bound routers, each of which watches a third of the feeds.
type denseMesh struct {
	*coretest.Network
	descriptors []*core.Descriptor
}

func newDenseMesh(t *testing.T) *denseMesh {
	const feedCount = 60
	m := &denseMesh{Network: coretest.NewNetwork(t, 24)}
	m.ContentBytes = 900
	m.LimitUplinks(125_000)
	for index := range feedCount {
		descriptor := coretest.NewDescriptor(strconv.Itoa(index))
		m.descriptors = append(m.descriptors, descriptor)
		for _, tab := range m.listWatchers(index) {
			tab.Subscribe(descriptor, driver.SubscribeOptions{})
		}
	}
	m.Run(20 * time.Second)
	return m
}

func (m *denseMesh) listWatchers(feedIndex int) []*coretest.Tab {
	return slices.DeleteFunc(m.ListRunning(), func(tab *coretest.Tab) bool { return tab.Index%3 != feedIndex%3 })
}

// requireDelivery fails unless all watchers are live and have, within one period, the versions that their roots have now. The ledger may skip versions after a fault.
func (m *denseMesh) requireDelivery() {
	m.T.Helper()
	var versions []uint64
	for _, descriptor := range m.descriptors {
		id := descriptor.ComputeID("test")
		versions = append(versions, getFeed(m.ListRoots(id)[0], id).Record.Version)
	}
	m.Run(m.descriptors[0].Contract.Period)
	for index, descriptor := range m.descriptors {
		for _, tab := range m.listWatchers(index) {
			if value := tab.Values[descriptor.ComputeID("test")]; value.Record == nil || value.Record.Version < versions[index] || value.Status != driver.StatusLive {
				m.T.Fatalf("tab %d shows %+v of feed %d, expected live version %d or later", tab.Index, value, index, versions[index])
			}
		}
	}
}

func TestBandwidthBoundTabsTakeEachFeedOnceAndFromWatchers(t *testing.T) {
	t.Parallel()
	m := newDenseMesh(t)
	m.requireDelivery()
	// A tab that measures its uplink a quarter too high is not bandwidth-bound, and serves as a standby like any such tab.
	unbound := slices.DeleteFunc(m.ListRunning(), func(tab *coretest.Tab) bool { return tab.Peer.Delivery.IsBandwidthBound() })
	if len(unbound) > 2 {
		t.Fatalf("%d tabs are not bandwidth-bound, expected at most 2", len(unbound))
	}
	watchedCount, relayedCount, secondParentCount := 0, 0, 0
	for _, tab := range m.Tabs {
		for _, descriptor := range m.descriptors {
			if f := getFeed(tab, descriptor.ComputeID("test")); f != nil && f.Parent != nil {
				watchedCount += driver.CompareBools(f.IsWatched, false)
				relayedCount += driver.CompareBools(!f.IsWatched && f.HoldingUntil < tab.Peer.Env.Now, false)
				secondParentCount += driver.CompareBools((f.Standby != nil && !slices.Contains(unbound, m.FindTab(f.Standby.Peer))) || f.Backup != nil, false)
			}
		}
	}
	if relayedCount > watchedCount/20 || secondParentCount > watchedCount/20 {
		t.Errorf("%d subscriptions have %d relays and %d second parents, expected at most a twentieth as many of each", watchedCount, relayedCount, secondParentCount)
	}
}

func TestBandwidthBoundTabsRecoverFromFaults(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(m *denseMesh, tabs []*coretest.Tab){
		"crash": func(_ *denseMesh, tabs []*coretest.Tab) {
			for _, tab := range tabs {
				tab.IsStopped = true
			}
		},
		"pause": func(m *denseMesh, tabs []*coretest.Tab) { m.PauseTabs(8*time.Second, tabs...) },
		"split": func(m *denseMesh, tabs []*coretest.Tab) {
			m.IsCut = func(from, to *coretest.Tab) bool { return slices.Contains(tabs, from) != slices.Contains(tabs, to) }
			m.Run(8 * time.Second)
			m.IsCut = nil
		},
		"withhold": func(_ *denseMesh, tabs []*coretest.Tab) { withholdRecords(tabs[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newDenseMesh(t)
			fail(m, m.Tabs[4:8])
			m.Run(20 * time.Second)
			m.requireDelivery()
		})
	}
}

func TestLoadedRouterDefersSubscriptionsOnlyForAWhile(t *testing.T) {
	t.Parallel()
	const feedCount, routerCount = 34, 5
	n := coretest.NewNetwork(t, routerCount)
	n.ContentBytes = 900
	// The routers measure their uplinks as 1 Mbit/s. The limit then ends, so that no queue delays an update.
	n.LimitUplinks(125_000)
	for _, router := range n.Tabs {
		router.RunAction(func(p *core.Internals) { p.Network.Transport.MeasureUplink() })
	}
	n.Run(2 * time.Second)
	n.OnPacket = func(from, _ *coretest.Tab, _ []byte) { from.SendDelay = 0 }
	var descriptors []*core.Descriptor
	for index := range 2 * feedCount {
		descriptors = append(descriptors, coretest.NewDescriptor(strconv.Itoa(index)))
		n.Tabs[index%routerCount].Subscribe(descriptors[index], driver.SubscribeOptions{})
		if index < feedCount {
			n.SubscribeAll(descriptors[index])
		}
	}
	addLeaf := func(watched []*core.Descriptor) *coretest.Tab {
		leaf := n.AddTab(driver.Options{IsReceiveOnly: true})
		for _, descriptor := range watched {
			leaf.Subscribe(descriptor, driver.SubscribeOptions{})
		}
		return leaf
	}
	for range 16 {
		addLeaf(descriptors[:feedCount])
	}
	n.Run(10 * time.Second)
	newcomer := addLeaf(descriptors[feedCount:])
	if n.Run(10 * time.Second); !slices.ContainsFunc(descriptors[feedCount:], func(d *core.Descriptor) bool { return newcomer.Values[d.ComputeID("test")].Record == nil }) {
		t.Error("the newcomer has all its feeds after 10s, expected loaded routers to defer some")
	}
	n.Run(35 * time.Second)
	for _, descriptor := range descriptors[:feedCount] {
		n.RequireLive(n.Tabs[:newcomer.Index], descriptor)
	}
	for _, descriptor := range descriptors[feedCount:] {
		n.RequireLive([]*coretest.Tab{newcomer}, descriptor)
	}
}

func TestOvertakenUnsubscriptionKeepsTheChild(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 4), coretest.NewDescriptor("eth")
	child := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Loss = 0
	id := child.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	// A first subscription goes to the router that answered the hello, and all later ones to one other.
	child.Call(func(now core.Time) { child.Peer.Unsubscribe(now, id) })
	child.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	parent, unsubscriptionCount := n.FindTab(getFeed(child, id).Parent.Peer), 0
	// The first attempt is lost, so its retransmission follows the new subscription.
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		unsubscriptionCount += driver.CompareBools(from == child && wire.MessageType(packet[0]) == wire.MsgUnsubscribe, false)
	}
	n.IsCut = func(from, _ *coretest.Tab) bool { return from == child }
	child.Call(func(now core.Time) { child.Peer.Unsubscribe(now, id) })
	n.Run(coretest.Latency + 30*time.Millisecond)
	n.IsCut = nil
	child.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(6 * coretest.Latency)
	if isChild := getFeed(parent, id).HasChild(parent.Peer.Network.Links.GetByPeer(child.Peer.ID())); unsubscriptionCount < 2 || !isChild {
		t.Errorf("after %d attempts of the unsubscription the tab is a child: %t, expected a retransmission and true", unsubscriptionCount, isChild)
	}
}
