package delivery_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const routePeriod = 8 * time.Second

// routeMesh is a mesh without loss in which only the root fetches, and leaf gets the feed on its route.
// Neither of the leaf's two routers is a holder or on the other's route.
type routeMesh struct {
	*coretest.Network
	descriptor                *core.Descriptor
	id                        core.FeedID
	root, leaf, parent, other *coretest.Tab
}

// newRouteMesh returns the mesh 2 s after a version.
func newRouteMesh(t *testing.T) *routeMesh {
	m := &routeMesh{Network: coretest.NewNetwork(t, 40)}
	m.Loss, m.leaf = 0, m.AddTab(driver.Options{IsReceiveOnly: true})
	m.Run(10 * time.Second)
	for index := 0; m.root == nil; index++ {
		m.descriptor = coretest.NewDescriptor(strconv.Itoa(index))
		m.descriptor.Contract.Period = routePeriod
		m.id = m.descriptor.ComputeID("test")
		routers := m.leaf.Peer.Network.Table.ListClosest(uint64(m.id), 2)
		m.parent, m.other = m.FindTab(routers[0].Peer), m.FindTab(routers[1].Peer)
		route, otherRoute := listRoute(m.Network, m.parent, m.id), listRoute(m.Network, m.other, m.id)
		if len(route) == 3 && len(otherRoute) == 3 && route[1] != otherRoute[1] && !slices.Contains(otherRoute, m.parent) && !slices.Contains(route, m.other) {
			m.root = route[2]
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
	awaitVersion := func(tab *coretest.Tab) core.Time {
		for end := m.Now + routePeriod; tab.Values[m.id].Record.Version < version && m.Now < end; {
			m.Run(10 * time.Millisecond)
		}
		return m.Now
	}
	start := awaitVersion(m.root)
	return awaitVersion(m.leaf) - start
}

// maxRouteDelay is the three hops of a routeMesh's route.
const maxRouteDelay = 3*coretest.Latency + 60*time.Millisecond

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

// crashNeighbors stops some neighbors of the parent that the leaf does not depend on, and runs until the parent has sent the next version.
func (m *routeMesh) crashNeighbors() {
	needed := slices.Concat(listRoute(m.Network, m.parent, m.id), listRoute(m.Network, m.other, m.id), []*coretest.Tab{m.leaf})
	m.parent.RunAction(func(p *core.Internals) {
		links := slices.DeleteFunc(slices.Clone(p.Network.Links.All), func(l *network.Link) bool { return slices.Contains(needed, m.FindTab(l.Peer)) })
		for _, l := range links[:4] {
			m.FindTab(l.Peer).IsStopped = true
			p.Network.ProbeLink(l)
		}
	})
	m.Run(routePeriod)
}

func TestLeafReplacesACrashedParentAheadOfTheUpdateWhileCrashesAreFrequent(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	m.crashNeighbors()
	m.parent.IsStopped = true
	if delay := m.measureNextDelay(); delay > maxRouteDelay+2*coretest.Latency {
		t.Errorf("the next version took %v, expected at most %v", delay, maxRouteDelay+2*coretest.Latency)
	}
}

func TestOneTimeoutBringsABackupForAnOverdueUpdateWhileCrashesAreFrequent(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t)
	m.crashNeighbors()
	// The parent answers the ping ahead of the update.
	m.Run(routePeriod - m.Now%routePeriod)
	m.parent.IsStopped = true
	f := getFeed(m.leaf, m.id)
	for l := f.Parent; f.Backup == nil && !l.IsSilent(); {
		m.Run(10 * time.Millisecond)
	}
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
	if ids = slices.DeleteFunc(ids, func(id core.FeedID) bool { return getFeed(m.leaf, id).Backup == nil }); len(ids) > 1 {
		t.Errorf("%d of 20 feeds that nobody fetches have a backup, expected at most 1", len(ids))
	}
}
