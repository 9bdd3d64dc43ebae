package delivery_test

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const routePeriod = 8 * time.Second

// routeMesh is a mesh without loss in which only the root fetches, and leaf gets the feed on its route.
// Neither of the leaf's two routers is on the other's route.
type routeMesh struct {
	*coretest.Network
	descriptor                *core.Descriptor
	id                        core.FeedID
	root, leaf, parent, other *coretest.Tab
}

// newRouteMesh returns the mesh 2 s after a version. Both of the leaf's routes have three hops.
func newRouteMesh(t *testing.T) *routeMesh {
	m := &routeMesh{Network: coretest.NewNetwork(t, 64)}
	m.Loss, m.leaf = 0, m.AddTab(driver.Options{IsReceiveOnly: true})
	m.Run(10 * time.Second)
	for index := 0; m.root == nil; index++ {
		if index == 10_000 {
			t.Fatal("no feed has the expected routes from the leaf")
		}
		m.descriptor = coretest.NewDescriptor(strconv.Itoa(index))
		m.descriptor.Contract.Period = routePeriod
		m.id = m.descriptor.ComputeID("test")
		routers := m.leaf.Peer.Network.Table.ListClosest(uint64(m.id), 2)
		m.parent, m.other = m.FindTab(routers[0].Peer), m.FindTab(routers[1].Peer)
		route, otherRoute := listRoute(m.Network, m.parent, m.id), listRoute(m.Network, m.other, m.id)
		if len(route) == 3 && len(otherRoute) == 3 && !slices.Contains(otherRoute, m.parent) && !slices.Contains(route, m.other) {
			m.root = route[len(route)-1]
		}
	}
	m.root.Subscribe(m.descriptor, driver.SubscribeOptions{})
	m.Run(routePeriod)
	// No slot replaces the route.
	m.ForbidLinks(m.leaf, m.root)
	m.leaf.Subscribe(m.descriptor, driver.SubscribeOptions{})
	m.Run(4*routePeriod + 2*time.Second - m.Now%routePeriod)
	if parent := getFeed(m.leaf, m.id).Parent; parent.Peer != m.parent.Peer.ID() {
		t.Fatalf("the leaf's parent is tab %d, expected its router %d", m.FindTab(parent.Peer).Index, m.parent.Index)
	}
	return m
}

// measureNextDelay returns the time from the next version's arrival at the root to that at the leaf.
func (m *routeMesh) measureNextDelay() time.Duration {
	version := m.root.Values[m.id].Record.Version + 1
	start := m.awaitVersion(m.root, version)
	return m.awaitVersion(m.leaf, version) - start
}

// awaitVersion runs until tab displays version, or for one period, and returns the time.
func (m *routeMesh) awaitVersion(tab *coretest.Tab, version uint64) core.Time {
	for end := m.Now + routePeriod; tab.Values[m.id].Record.Version < version && m.Now < end; {
		m.Run(10 * time.Millisecond)
	}
	return m.Now
}

// maxRouteDelay allows one hop more than a routeMesh's route has. A repair takes over a second.
const maxRouteDelay = 4*coretest.Latency + 60*time.Millisecond

func closeTab(tab *coretest.Tab) {
	tab.Call(tab.Peer.Close)
	tab.IsStopped = true
}

func TestRelaysReleaseTheRouteOfACrashedWatcher(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	route := listRoute(m.Network, m.parent, m.id)
	m.leaf.IsStopped = true
	m.Run(routePeriod + 2*time.Second)
	for _, relay := range route[:2] {
		if f := getFeed(relay, m.id); f != nil && f.Parent != nil {
			t.Errorf("relay %d has a parent 4s after the first update that its watcher has missed, expected none", relay.Index)
		}
	}
}

func TestRelayResubscribesWhenItsSilentChildAnswers(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	// The leaf has no reason to repeat its subscription before the next update is overdue.
	m.IsCut = func(from, to *coretest.Tab) bool { return to == m.leaf && (from == m.parent || from == m.root) }
	m.parent.RunAction(func(p *core.Internals) { p.Network.ProbeLink(p.Network.Links.GetByPeer(m.leaf.Peer.ID())) })
	if m.Run(2200 * time.Millisecond); getFeed(m.parent, m.id).Parent != nil {
		t.Fatal("the relay has a parent while its only child is unresponsive, expected none")
	}
	m.ForbidLinks(m.leaf, m.root)
	if delay := m.measureNextDelay(); delay > maxRouteDelay {
		t.Errorf("the next version took %v, expected at most %v", delay, maxRouteDelay)
	}
}

func TestFeedsLeaveAClosedLinkTogetherWithoutRepairTokens(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	ids := m.subscribeAtParent(30)
	m.Run(500 * time.Millisecond)
	closeTab(m.parent)
	m.Run(coretest.Latency / 2)
	m.leaf.RunAction(func(p *core.Internals) {
		for p.Network.Transport.TakeRepairTokens(1, transport.UrgencyHigh) {
		}
	})
	m.Run(coretest.Latency)
	for _, id := range ids {
		if getFeed(m.leaf, id).Parent.State == network.LinkClosed {
			t.Fatalf("feed %x has its closed parent, expected the leaf's other router", id)
		}
	}
}

// subscribeAtParent makes the leaf watch count more feeds whose routes start at its parent. Nobody fetches them.
func (m *routeMesh) subscribeAtParent(count int) (ids []core.FeedID) {
	for index := 0; len(ids) < count; index++ {
		descriptor := coretest.NewDescriptor("more" + strconv.Itoa(index))
		descriptor.Contract.Period = time.Minute
		if m.leaf.Peer.Network.SelectNextHop(uint64(descriptor.ComputeID("test")), 0).Peer == m.parent.Peer.ID() {
			ids = append(ids, m.leaf.Subscribe(descriptor, driver.SubscribeOptions{}))
		}
	}
	return ids
}

func TestNewRouteCarriesOnlyTheVersionsThatItsWatcherLacks(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	closeTab(m.parent)
	m.Run(4 * time.Second)
	if f := getFeed(m.other, m.id); f.Parent == nil || f.Record != nil {
		t.Fatalf("the new relay has the parent %v and the record %v, expected a parent and no record", f.Parent, f.Record)
	}
	if delay := m.measureNextDelay(); delay > maxRouteDelay {
		t.Errorf("the next version took %v, expected at most %v", delay, maxRouteDelay)
	}
}

func TestRelayWithoutARecordObtainsAFirstValue(t *testing.T) {
	t.Parallel()
	for name, getWatcher := range map[string]func(m *routeMesh) *coretest.Tab{
		"own": func(m *routeMesh) *coretest.Tab { return m.other },
		"child": func(m *routeMesh) *coretest.Tab {
			m.leaf.RunAction(func(p *core.Internals) {
				f := getFeed(m.leaf, m.id)
				f.DropRecord()
				p.Delivery.SendSubscribe(f, f.Parent)
			})
			return m.leaf
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newRouteMesh(t)
			closeTab(m.parent)
			m.Run(time.Second)
			watcher := getWatcher(m)
			fetch.FeedOf(watcher.Peer.Feeds.Get(watcher.Subscribe(m.descriptor, driver.SubscribeOptions{}))).VolunteerAt = wire.Never
			if m.Run(2 * maxRouteDelay); getFeed(watcher, m.id).Record == nil {
				t.Errorf("the watcher has no record after %v", 2*maxRouteDelay)
			}
		})
	}
}

// crashNeighbors stops some neighbors of router that neither the leaf nor the router's children depend on, and runs for one period.
func (m *routeMesh) crashNeighbors(router *coretest.Tab) {
	needed := slices.Concat(listRoute(m.Network, m.parent, m.id), listRoute(m.Network, m.other, m.id), []*coretest.Tab{m.leaf})
	router.RunAction(func(p *core.Internals) {
		links := slices.DeleteFunc(slices.Clone(p.Network.Links.All), func(l *network.Link) bool {
			return !l.IsUsable() || slices.Contains(needed, m.FindTab(l.Peer)) || getFeed(router, m.id).HasChild(l)
		})
		for _, l := range links[:4] {
			m.FindTab(l.Peer).IsStopped = true
			p.Network.ProbeLink(l)
		}
	})
	m.Run(routePeriod)
}

// suppressSearches keeps the leaf's repair budget too low for searches, whose packets would find a crashed parent by chance.
func (m *routeMesh) suppressSearches() {
	m.leaf.RunAction(func(p *core.Internals) {
		for p.Network.Transport.TakeRepairTokens(1, transport.UrgencyLow/2) {
		}
	})
	m.After(100*time.Millisecond, m.suppressSearches)
}

func TestLeafReplacesACrashedParentAheadOfTheUpdateWhileCrashesAreFrequent(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	m.suppressSearches()
	m.crashNeighbors(m.parent)
	m.parent.IsStopped = true
	if delay := m.measureNextDelay(); delay > maxRouteDelay+2*coretest.Latency {
		t.Errorf("the next version took %v, expected at most %v", delay, maxRouteDelay+2*coretest.Latency)
	}
}

func TestOneTimeoutBringsABackupForAnOverdueUpdateWhileCrashesAreFrequent(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	m.crashNeighbors(m.parent)
	withholdRecords(m.parent)
	m.awaitVersion(m.root, m.root.Values[m.id].Record.Version+1)
	// The parent has answered the ping ahead of the update, and crashes at the next.
	m.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		to.IsStopped = to.IsStopped || (from == m.leaf && to == m.parent && wire.MessageType(packet[0]) == wire.MsgPing)
	}
	for end := m.Now + 2*time.Second; !m.parent.IsStopped && m.Now < end; {
		m.Run(10 * time.Millisecond)
	}
	f := getFeed(m.leaf, m.id)
	m.Run(f.Parent.GetRetryTimeout() * 5 / 4)
	if f.Backup == nil || f.Parent.Peer != m.parent.Peer.ID() || f.Parent.IsSilent() {
		t.Error("the leaf has no backup before its second timeout, expected one after the first")
	}
}

func TestBusyPeerTriesFewBackupsWhenAllItsFeedsAreLate(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	ids := m.subscribeAtParent(20)
	for range 200 {
		m.leaf.RunAction(func(p *core.Internals) {
			for range 8 {
				p.Network.SendNow(getFeed(m.leaf, m.id).Parent, network.Message{Kind: wire.MsgPing, Head: make([]byte, network.MaxBodyBytes)})
			}
		})
		m.Run(100 * time.Millisecond)
	}
	if ids = slices.DeleteFunc(ids, func(id core.FeedID) bool { return getFeed(m.leaf, id).Backup == nil }); len(ids) > 3 {
		t.Errorf("%d of 20 feeds that nobody fetches have a backup, expected at most 3", len(ids))
	}
}

func TestRelayWithSeveralChildrenIsAStandbyWhileCrashesAreFrequent(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	m.other.Subscribe(m.descriptor, driver.SubscribeOptions{})
	f := getFeed(m.other, m.id)
	for _, r := range slices.DeleteFunc(slices.Clone(m.other.Peer.Network.Table.ListRouters()), func(r network.Router) bool { return r.Link == f.Parent })[:2] {
		// The serial outlasts the unsubscriptions with which these neighbors answer the updates.
		f.Node.SetChild(tree.Child[*network.Link]{Link: r.Link, Peer: r.Peer, Report: tree.Report{Weight: 1, BestSlot: tree.NoSlot}, Serial: math.MaxUint64})
	}
	m.other.Call(func(now core.Time) { m.other.Peer.Unsubscribe(now, m.id) })
	if m.Run(2 * routePeriod); getFeed(m.leaf, m.id).Standby != nil {
		t.Fatal("the leaf has a standby in a mesh without crashes, expected none")
	}
	m.crashNeighbors(m.other)
	withholdRecords(m.parent)
	if delay := m.measureNextDelay(); delay > maxRouteDelay {
		t.Errorf("the next version took %v, expected at most %v", delay, maxRouteDelay)
	}
}

func TestRootThatLacksLinksToCloserRoutersTakesABackup(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	closest := slices.DeleteFunc(m.ListClosestTabs(m.id), func(tab *coretest.Tab) bool { return tab == m.leaf })
	index := slices.IndexFunc(closest, func(tab *coretest.Tab) bool { return getFeed(tab, m.id) == nil })
	watcher := closest[index]
	// The watcher takes the mesh for a large one.
	watcher.Peer.SetFaults(driver.Faults{EstimateFactor: 1000})
	m.ForbidLinks(watcher, closest[:index]...)
	if watcher.Subscribe(m.descriptor, driver.SubscribeOptions{}); getFeed(watcher, m.id).Root == nil {
		t.Fatal("the watcher has a parent, expected it to act as the root")
	}
	if m.Run(4*coretest.Latency + 40*time.Millisecond); watcher.Values[m.id].Record == nil {
		t.Error("the watcher has no value after two round trips")
	}
}

func TestSearchInAVeryLargeMeshIsRepeatedLater(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	m.leaf.Peer.SetFaults(driver.Faults{EstimateFactor: 1 << 20})
	var times []core.Time
	m.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		info, _ := transport.InspectPacket(packet)
		info.ForEachMessage(func(kind wire.MessageType, _ []byte) {
			if from == m.leaf && kind == wire.MsgSearch {
				times = append(times, m.Now)
			}
		})
	}
	m.leaf.Call(func(now core.Time) { m.leaf.Peer.Unsubscribe(now, m.id) })
	m.leaf.Subscribe(m.descriptor, driver.SubscribeOptions{})
	// Only the first search gets a grant, from the root that the leaf cannot link to.
	if m.Run(25 * time.Second); len(times) < 3 || times[2]-times[1] < 5*time.Second {
		t.Errorf("the leaf searched at %v, expected at least 5s between the second and the third time", times)
	}
}

func TestLeafOnALongPathIsNoFirstHopRelay(t *testing.T) {
	t.Parallel()
	n, _, watchers := newLeafNetwork(t, 40, 300)
	for _, tab := range watchers {
		tab.PathDelay = 200 * time.Millisecond
	}
	n.Run(30 * time.Second)
	descriptor, unfitCount := coretest.NewDescriptor("btc"), 0
	watchers = slices.DeleteFunc(watchers, func(tab *coretest.Tab) bool { return !tab.Peer.Network.IsUnfit() })
	for _, tab := range watchers {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(15 * time.Second)
	for _, tab := range watchers {
		unfitCount += driver.CompareBools(tab.Peer.Network.IsUnfit() && getFeed(tab, descriptor.ComputeID("test")).IsFirstHopRelay, false)
	}
	if len(watchers) < 16 || unfitCount > 0 {
		t.Errorf("%d of %d watchers on a long path are first-hop relays, expected none of at least 16", unfitCount, len(watchers))
	}
}
