package delivery_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/tree"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// newLeafNetwork returns a mesh in which watcherCount leaves have just subscribed to one feed.
func newLeafNetwork(t *testing.T, watcherCount, contentBytes int) (*coretest.Network, *core.Descriptor, []*coretest.Tab) {
	n, descriptor := coretest.NewNetwork(t, 450), coretest.NewDescriptor("eth")
	n.Run(20 * time.Second)
	n.Grow(2 * watcherCount)
	n.ContentBytes = contentBytes
	leaves := slices.DeleteFunc(n.ListRunning(), func(tab *coretest.Tab) bool { return tab.Peer.Network.Role != network.RoleLeaf })
	if len(leaves) < watcherCount {
		t.Fatalf("the mesh has %d leaves, expected at least %d", len(leaves), watcherCount)
	}
	for _, tab := range leaves[:watcherCount] {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(20 * time.Millisecond)
	}
	return n, descriptor, leaves[:watcherCount]
}

func countDataLinks(n *coretest.Network) (count int) {
	for _, tab := range n.ListRunning() {
		for _, l := range tab.Peer.Network.Links.All {
			if tab.Peer.Env.Now < l.UsedUntil {
				count++
			}
		}
	}
	return count
}

func omitStopped(tabs []*coretest.Tab) []*coretest.Tab {
	return slices.DeleteFunc(slices.Clone(tabs), func(tab *coretest.Tab) bool { return tab.IsStopped })
}

func TestLeavesBypassIdleRelaysAndFallBackToTheOverlay(t *testing.T) {
	t.Parallel()
	n, descriptor, watchers := newLeafNetwork(t, 12, 300)
	id := descriptor.ComputeID("test")
	n.Run(time.Second)
	initialCount := len(n.ListTabsWithFeed(id, (*fetch.Feed).IsCarried))
	n.Run(30 * time.Second)
	if count := len(n.ListTabsWithFeed(id, (*fetch.Feed).IsCarried)); count >= initialCount || count > len(watchers)+driver.HolderCount || countDataLinks(n) == 0 {
		t.Fatalf("%d tabs carry the feed after %d at first, with %d data links, expected only watchers and holders", count, initialCount, countDataLinks(n))
	}
	n.ListRoots(id)[0].IsStopped = true
	n.Run(6 * time.Second)
	n.RequireLive(omitStopped(watchers), descriptor)
	for _, tab := range watchers {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
	}
	n.Run(5 * time.Second)
	if count := len(n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Placed != nil })); count != 0 {
		t.Errorf("%d tabs keep a placed parent for a feed without watchers", count)
	}
	if n.Run(8 * time.Second); countDataLinks(n) != 0 {
		t.Errorf("%d data links remain for a feed without watchers", countDataLinks(n))
	}
}

func TestWatchersStayLiveWhenAllFirstHopRelaysCrash(t *testing.T) {
	t.Parallel()
	n, descriptor, watchers := newLeafNetwork(t, 100, 300)
	id := descriptor.ComputeID("test")
	n.Run(40 * time.Second)
	firstHopRelays := n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsFirstHopRelay })
	if deep := n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsWatched && f.Depth > 2 }); len(firstHopRelays) < 2 || len(deep) > 5 {
		t.Fatalf("the tree has %d first-hop relays and %d watchers over 2 hops below them, expected at least 2 and at most 5", len(firstHopRelays), len(deep))
	}
	for _, tab := range firstHopRelays {
		tab.IsStopped = true
	}
	for range 30 {
		n.Run(time.Second)
		for _, tab := range omitStopped(watchers) {
			if value := tab.Values[id]; value.Status != driver.StatusLive {
				t.Fatalf("tab %d has status %v at %v, expected live", tab.Index, value.Status, n.Now)
			}
		}
	}
	n.RequireLive(omitStopped(watchers), descriptor)
	if count := len(n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsFirstHopRelay })); count == 0 {
		t.Error("the tree has no first-hop relay 30 s after the crash")
	}
}

func TestLargeContentIsSentAboutOncePerWatcher(t *testing.T) {
	t.Parallel()
	const contentBytes, updateCount = 15_000, 10
	n, descriptor, watchers := newLeafNetwork(t, 40, contentBytes)
	n.Run(40 * time.Second)
	sentBytes := 0
	n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
		if wire.MessageType(packet[0]) == wire.MsgFragment {
			sentBytes += len(packet)
		}
	}
	n.Run(updateCount * descriptor.Contract.Period)
	n.RequireLive(watchers, descriptor)
	if ratio := float64(sentBytes) / float64(contentBytes*updateCount*(len(watchers)+driver.HolderCount)); ratio < 0.9 || ratio > 1.25 {
		t.Errorf("each watcher and holder was sent %.2f copies of an update, expected 0.9 to 1.25", ratio)
	}
}

func TestLeafMembersDoNotDependOnTheRootToHearEachOther(t *testing.T) {
	t.Parallel()
	n, descriptor, watchers := newLeafNetwork(t, 12, 300)
	id := descriptor.ComputeID("test")
	n.Run(time.Minute)
	root, rootGatewayCount := n.ListRoots(id)[0], 0
	members := fetch.FeedOf(root.Peer.Feeds.Get(id)).Election.Shortlist.ListMembers()
	for _, m := range members {
		rootGatewayCount += driver.CompareBools(m.Gateway == root.Peer.Env.ID, false)
	}
	if len(members) < 3 || rootGatewayCount > 1 {
		t.Errorf("%d of %d members have the root as their gateway, expected at most 1 of at least 3", rootGatewayCount, len(members))
	}
	root.IsStopped, n.RequestTimes = true, nil
	n.Run(15 * descriptor.Contract.Period)
	if n.RequireLive(omitStopped(watchers), descriptor); len(n.RequestTimes) > 17 {
		t.Errorf("15 versions took %d requests, expected at most 17", len(n.RequestTimes))
	}
}

func TestReplicaGetsFragmentedContentOneHopAfterTheRoot(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := newLeafNetwork(t, 60, 2000)
	id := descriptor.ComputeID("test")
	n.Run(40 * time.Second)
	n.Loss = 0
	root := fetch.FeedOf(n.ListRoots(id)[0].Peer.Feeds.Get(id))
	replicas := n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Root == nil && f.Holding != nil && f.HoldingUntil != 0 })
	if len(root.Root.ReachedFirstHopRelays) == 0 || len(replicas) != replication.ReplicaCount {
		t.Fatalf("the fetcher reached %d first-hop relays and %d tabs are replicas, expected at least 1 and %d", len(root.Root.ReachedFirstHopRelays), len(replicas), replication.ReplicaCount)
	}
	for range 5 {
		for previous := root.Record; root.Record == previous; {
			n.Run(time.Millisecond)
		}
		n.Run(coretest.Latency * 3 / 2)
		for _, tab := range replicas {
			if stored := fetch.FeedOf(tab.Peer.Feeds.Get(id)).Holding.GetLatest(); stored.Compare(root.Record) != 0 {
				t.Fatalf("replica %d holds version %d, expected %d", tab.Index, stored.Version, root.Record.Version)
			}
		}
	}
}

func TestSubtreesReplaceACrashedParentBeforeTheNextUpdate(t *testing.T) {
	t.Parallel()
	n, _, watchers := newLeafNetwork(t, 100, 300)
	descriptor := coretest.NewDescriptor("blocks")
	descriptor.Contract.Period = 30 * time.Second
	var id core.FeedID
	for _, tab := range watchers {
		id = tab.Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(20 * time.Millisecond)
	}
	period := descriptor.Contract.Period
	n.Run(3*period - n.Now%period + 2*time.Second)
	n.Loss = 0
	var orphans []*coretest.Tab
	for _, parent := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsFirstHopRelay && f.Membership == nil }) {
		parent.IsStopped = true
		orphans = append(orphans, n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsPlaced() && f.Parent.Peer == parent.Peer.Env.ID })...)
	}
	if len(orphans) < 10 {
		t.Fatalf("%d tabs have lost their parent, expected at least 10", len(orphans))
	}
	n.Run(period - 2*time.Second + 900*time.Millisecond)
	for _, tab := range omitStopped(orphans) {
		if version := tab.Values[id].Record.Version; version != n.GetVersion(descriptor) {
			t.Errorf("tab %d shows version %d 900 ms after a publication, expected %d", tab.Index, version, n.GetVersion(descriptor))
		}
	}
}

func TestFeedsWithTheSameWatchersComeToShareLinks(t *testing.T) {
	t.Parallel()
	n, first, watchers := newLeafNetwork(t, 100, 300)
	descriptors := []*core.Descriptor{first}
	for _, name := range []string{"btc", "sol", "ada", "dot", "xrp"} {
		descriptors = append(descriptors, coretest.NewDescriptor(name))
		for _, index := range n.Random.Perm(len(watchers)) {
			watchers[index].Subscribe(descriptors[len(descriptors)-1], driver.SubscribeOptions{})
		}
	}
	n.Run(80 * time.Second)
	for _, descriptor := range descriptors {
		n.RequireLive(watchers, descriptor)
	}
	if ratio := float64(countDataLinks(n)) / float64(2*len(descriptors)*len(watchers)); ratio > 0.85 {
		t.Errorf("a subscription takes %.2f links, expected at most 0.85", ratio)
	}
}

func TestFetcherSendsFragmentedContentBeforeItsResult(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := newLeafNetwork(t, 60, 2000)
	id := descriptor.ComputeID("test")
	n.Run(40 * time.Second)
	firstKinds := map[uint64]wire.MessageType{}
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		if f := fetch.FeedOf(from.Peer.Feeds.Get(id)); f != nil && f.Membership != nil && f.Membership.Outbox == nil && f.Election.Record.Compare(f.Record) > 0 && f.Election.Record.HasContent {
			firstKinds[f.Election.Record.Version] = cmp.Or(firstKinds[f.Election.Record.Version], wire.MessageType(packet[0]))
		}
	}
	n.Run(5 * descriptor.Contract.Period)
	if len(firstKinds) < 4 {
		t.Fatalf("the fetchers of %d versions sent a packet before they displayed it, expected at least 4", len(firstKinds))
	}
	for version, kind := range firstKinds {
		if kind != wire.MsgFragment {
			t.Errorf("the first packet after the response for version %d has type %d, expected a fragment", version, kind)
		}
	}
}

func TestFirstHopRelaysReportTheDelayOfTheirFirstHop(t *testing.T) {
	t.Parallel()
	const extraDelay = 150 * time.Millisecond
	n, descriptor, _ := newLeafNetwork(t, 100, 300)
	id := descriptor.ComputeID("test")
	n.Run(40 * time.Second)
	for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsFirstHopRelay }) {
		// A member would get some versions from its own requests.
		tab.RunAction(func(p *core.Internals) {
			f := fetch.FeedOf(p.Feeds.Get(id))
			p.Fetch.Resign(f)
			f.VolunteerAt = wire.Never
		})
	}
	n.Run(10 * time.Second)
	firstHopRelays := n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsFirstHopRelay && f.Membership == nil })
	if len(firstHopRelays) < 2 {
		t.Fatalf("%d first-hop relays are not members, expected at least 2", len(firstHopRelays))
	}
	for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Membership != nil }) {
		tab.SendDelay = extraDelay
	}
	n.Run(8 * descriptor.Contract.Period)
	for _, tab := range firstHopRelays {
		if arrival := fetch.FeedOf(tab.Peer.Feeds.Get(id)).Node.GetArrival(); arrival < extraDelay/3 {
			t.Errorf("first-hop relay %d reports an arrival of %v, expected at least %v", tab.Index, arrival, extraDelay/3)
		}
	}
}

func TestRouterLimitsTheSearchesOfSubtrees(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := newLeafNetwork(t, 12, 300)
	id := descriptor.ComputeID("test")
	n.Run(time.Second)
	relay := n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.HasChildren() && f.Root == nil })[0].Peer
	for _, weight := range []uint32{2, tree.HeavyWeight} {
		passedCount := 0
		for range 100 {
			if relay.Delivery.AdmitSearch(delivery.FeedOf(relay.Feeds.Get(id)), &network.Routed{}, &tree.Search{Weight: weight, HasChildren: true}) {
				passedCount++
			}
		}
		if passedCount == 0 || passedCount > 6 {
			t.Errorf("the router passed on %d of 100 simultaneous searches of weight %d, expected 1 to 6", passedCount, weight)
		}
	}
}
