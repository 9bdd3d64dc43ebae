package replication_test

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// storeOnlyCopy makes holder the only tab with version 1. It sends no inventory afterwards.
func storeOnlyCopy(n *coretest.Network, holder *coretest.Tab, descriptor *core.Descriptor) {
	var encoded wire.Writer
	feed.PutDescriptor(&encoded, descriptor)
	f := fetch.FeedOf(holder.Peer.Feeds.Open(descriptor.ComputeID("test"), (&wire.Reader{Bytes: encoded.Bytes}).GetBytes(), false))
	result := n.SignResponse(descriptor, 1, 0)
	record := core.Record{
		Version: 1, PublishedAt: result.PublishedAt, AsOf: result.AsOf, Signature: result.Signature,
		Hash: sha256.Sum256(result.Content), HasContent: true, Content: result.Content,
	}
	holder.Peer.Replication.OpenHolding(f.AsReplication()).MaintainAt = wire.Never
	holder.Peer.Replication.StoreRecord(f.AsReplication(), holder.Peer.Feeds.VerifyRecord(f.AsFeed(), record.Encode(), 0), store.Times{StoredAt: holder.Peer.Env.Now})
}

// requireGetByHash is RequireGet where no root can confirm the content. Given the time limit, a Get beside it must find the content too.
func requireGetByHash(n *coretest.Network, requester *coretest.Tab, descriptor *core.Descriptor, version uint64, timeout time.Duration) {
	n.T.Helper()
	content := n.SignResponse(descriptor, version, 0).Content
	byVersion, byHash := requester.StartGets(descriptor, version, content)
	if n.Run(timeout); requester.Gets[byHash] == nil || requester.Gets[byHash].Hash != sha256.Sum256(content) {
		n.T.Errorf("GetByHash returned %v after %v, expected version %d", requester.Gets[byHash], timeout, version)
	}
	n.Run(max(replication.GetTimeLimit-timeout, 0))
	if found := requester.ListFound(byVersion); len(found) != 1 || found[0].Hash != sha256.Sum256(content) {
		n.T.Errorf("Get found %d contents, expected that of version %d", len(found), version)
	}
}

func TestGetFindsAFormerHolderThatTheRootDoesNotKnow(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	routers := n.ListRoots(id)[0].Peer.Network.Table.ListClosest(uint64(id), len(n.Tabs))
	storeOnlyCopy(n, n.FindTab(routers[len(routers)-1].Peer), descriptor)
	requireGetByHash(n, n.FindTab(routers[0].Peer), descriptor, 1, 10*time.Second)
}

func TestGetFindsAFormerHolderThatIsALeaf(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	phone := n.AddTab(driver.Options{IsMobile: true})
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	if n.Run(20 * time.Second); phone.Peer.Network.Role != network.RoleLeaf {
		t.Fatalf("the phone has role %d, expected a leaf", phone.Peer.Network.Role)
	}
	storeOnlyCopy(n, phone, descriptor)
	requireGetByHash(n, n.FindTab(phone.Peer.Network.Table.ListRouters()[0].Peer), descriptor, 1, 10*time.Second)
}

func TestGetPassesARouterThatTakesItselfForTheRoot(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(20 * time.Second)
	closest := n.ListClosestTabs(id)
	requester, closer := closest[driver.HolderCount+1], closest[:driver.HolderCount+1]
	n.ForbidLinks(requester, closer...)
	if key := uint64(id); requester.Peer.Network.SelectNextHop(key, 0) != nil || requester.Peer.Network.LacksRouteTo(key) {
		t.Fatal("the requester does not take itself for the root")
	}
	// A relayed link would take longer than this.
	n.RequireGet(requester, descriptor, n.GetVersion(descriptor)-3, 4*time.Second)
}

func TestRestartedGetIsAnsweredOnceByEachHolder(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	n.Loss = 0
	descriptor := coretest.NewDescriptor("eth")
	id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(30 * time.Second)
	closest := n.ListClosestTabs(id)
	root, replica := closest[0], closest[1].Peer
	requester := n.FindTab(replica.Network.Table.ListRouters()[len(replica.Network.Table.ListRouters())-1].Peer).Peer
	m := requester.Network.NewRouted(wire.MsgGet, id, replication.GetQuery{Requester: requester.Env.ID, Version: n.GetVersion(descriptor) - 3, AttemptCount: 1}.Encode())
	m.IsScattered, m.IsLocal, m.Excluded = true, false, root.Peer.Env.ID
	closest[1].Call(func(now core.Time) {
		replica.BeginCall(now)
		replica.Network.ReceiveRouted(m)
		replica.FinishCall()
	})
	if count := replica.Env.Stats.SentPacketsByMessage[wire.MsgGot]; count != 1 {
		t.Errorf("the replica sent %d replies, expected 1", count)
	}
}

func TestFormerHolderReportsToANewRootWithinTheTimeLimit(t *testing.T) {
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 100)
		descriptor := coretest.NewDescriptor("eth")
		id := n.SubscribeAll(descriptor)
		n.Run(10 * time.Second)
		closest := n.ListClosestTabs(id)
		former, requester := closest[len(closest)-1], closest[len(closest)/2]
		storeOnlyCopy(n, former, descriptor)
		fetch.FeedOf(former.Peer.Feeds.Get(id)).Holding.RequestInventory(former.Peer.Env.Now)
		former.Peer.Feeds.Schedule(former.Peer.Feeds.Get(id))
		n.Run(30*time.Second + time.Duration(seed)*1500*time.Millisecond)
		for _, tab := range n.Tabs {
			tab.IsStopped = tab != former && coretest.FindVersion(fetch.FeedOf(tab.Peer.Feeds.Get(id)), 1) != nil
		}
		requireGetByHash(n, requester, descriptor, 1, 10*time.Second)
	}
}

func TestGetOfAMissingVersionHasABoundedCost(t *testing.T) {
	const maxPacketCount = 200
	n := coretest.NewNetwork(t, 60)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	requester := n.ListClosestTabs(id)[40]
	var request driver.RequestID
	requester.Call(func(now core.Time) { request, _ = requester.Peer.Get(now, descriptor, 1) })
	n.Run(replication.GetTimeout + time.Second)
	var packetCount uint32
	for _, tab := range n.Tabs {
		packetCount += tab.Peer.Env.Stats.SentPacketsByMessage[wire.MsgGet]
	}
	if got, isComplete := requester.Gets[request]; got != nil || !isComplete || packetCount > maxPacketCount {
		t.Errorf("Get returned %v (complete: %t) after %d packets, expected nil after at most %d", got, isComplete, packetCount, maxPacketCount)
	}
}

func TestGetRetriesWaitForRepairTokens(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	requester, descriptor := n.Tabs[0], coretest.NewDescriptor("eth")
	for version := range uint64(replication.MaxPendingGets) {
		requester.Call(func(now core.Time) { _, _ = requester.Peer.Get(now, descriptor, version) })
	}
	const duration = 20 * time.Second
	n.Run(duration)
	retryCount := 0
	for _, get := range requester.Peer.Replication.Gets {
		retryCount += int(get.AttemptCount) - 1
	}
	if limit := transport.MaxRepairTokens + int(duration/transport.RepairTokenInterval); retryCount == 0 || retryCount > limit {
		t.Errorf("the peer sent %d retries in %v, expected 1 to %d", retryCount, duration, limit)
	}
}

func TestGetDoesNotWaitForLinksThatHaveAllFallenSilent(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	requester := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run(20 * time.Second)
	// Every link of the requester stops working, as after a change of its address. New ones would work.
	for id, remote := range requester.Remotes {
		delete(remote.Tab.Remotes, remote.Link)
		delete(requester.Remotes, id)
	}
	n.RequireGet(requester, descriptor, n.GetVersion(descriptor)-3, 10*time.Second)
}

func TestGetIsOnTimeWhileMostTabsArePaused(t *testing.T) {
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 60)
		descriptor := coretest.NewDescriptor("eth")
		id := n.SubscribeAll(descriptor)
		n.Run(20 * time.Second)
		version, holder := n.GetVersion(descriptor)-3, n.ListClosestTabs(id)[1]
		for _, tab := range n.Tabs {
			tab.IsStopped = tab != holder && tab.Index%5 != 0
		}
		requester := n.ListRunning()[0]
		if requester == holder {
			requester = n.ListRunning()[1]
		}
		requireGetByHash(n, requester, descriptor, version, 10*time.Second)
	}
}

func TestGetIsRetriedWhileOtherRepairsKeepTheBucketEmpty(t *testing.T) {
	for getCount, minAttemptCount := range map[uint64]uint8{1: 8, 10: 4} {
		n := coretest.NewNetwork(t, 20)
		requester := n.Tabs[0]
		for version := range getCount {
			requester.Call(func(now core.Time) { _, _ = requester.Peer.Get(now, coretest.NewDescriptor("eth"), version) })
		}
		for range replication.GetTimeLimit / time.Millisecond {
			requester.Call(func(now core.Time) {
				requester.Peer.BeginCall(now)
				for requester.Peer.Network.TakeRepairToken() {
					continue
				}
			})
			n.Run(time.Millisecond)
		}
		for _, get := range requester.Peer.Replication.Gets {
			if get.AttemptCount < minAttemptCount {
				t.Errorf("one of %d calls had %d attempts in %v, expected at least %d", getCount, get.AttemptCount, replication.GetTimeLimit, minAttemptCount)
			}
		}
	}
}

func TestGetIsOnTimeWhileAllNeighborsOfALeafWithholdRecords(t *testing.T) {
	for _, isLeafTheHolder := range []bool{false, true} {
		n := coretest.NewNetwork(t, 40)
		leaf, descriptor := n.AddTab(driver.Options{IsMobile: true}), coretest.NewDescriptor("eth")
		id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(40 * time.Second)
		if leaf.Peer.Network.Role != network.RoleLeaf || len(leaf.Peer.Network.Links.All) > 3 {
			t.Fatalf("the tab has role %d and %d links, expected a leaf with at most 3", leaf.Peer.Network.Role, len(leaf.Peer.Network.Links.All))
		}
		requester, version := leaf, n.GetVersion(descriptor)-3
		for _, l := range leaf.Peer.Network.Links.All {
			n.FindTab(l.Peer).Peer.SetFaults(driver.Faults{RewriteRecord: func(core.FeedID, []byte) []byte { return nil }})
		}
		if isLeafTheHolder {
			storeOnlyCopy(n, leaf, descriptor)
			fetch.FeedOf(leaf.Peer.Feeds.Get(id)).Holding.RequestInventory(leaf.Peer.Env.Now)
			leaf.Peer.Feeds.Schedule(leaf.Peer.Feeds.Get(id))
			requester, version = n.ListClosestTabs(id)[20], 1
		}
		requireGetByHash(n, requester, descriptor, version, 8*time.Second)
		if n.Run(time.Minute); len(leaf.Peer.Network.Table.ListRouters()) > 3 {
			t.Errorf("the leaf has %d routers a minute later, expected at most 3", len(leaf.Peer.Network.Table.ListRouters()))
		}
	}
}

func TestGetFindsAFormerHolderThatOnlyTheHopsBeforeACrashedRootKnow(t *testing.T) {
	t.Parallel()
	checkedCount := 0
	// About a third of the meshes have such a hop.
	for seed := uint64(0); seed < 12 || (checkedCount < 3 && seed < 40); seed++ {
		checkedCount += driver.CompareBools(checkGetThroughLastHop(coretest.NewSeededNetwork(t, seed+1, 100)), false)
	}
	if checkedCount < 3 {
		t.Errorf("a last hop has survived in %d seeds, expected at least 3", checkedCount)
	}
}

// checkGetThroughLastHop reports false unless the inventory has passed a router near the feed that is no holder. Otherwise
// only the holder's next inventory would reveal it, which the test suppresses.
func checkGetThroughLastHop(n *coretest.Network) bool {
	descriptor := coretest.NewDescriptor("eth")
	id := n.Tabs[0].Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	closest := n.ListClosestTabs(id)
	former, requester := closest[len(closest)-1], closest[len(closest)/2]
	storeOnlyCopy(n, former, descriptor)
	h := fetch.FeedOf(former.Peer.Feeds.Get(id)).Holding
	h.RequestInventory(former.Peer.Env.Now)
	former.Peer.Feeds.Schedule(former.Peer.Feeds.Get(id))
	n.Run(5 * time.Second)
	h.MaintainAt = wire.Never
	for _, tab := range n.Tabs {
		tab.IsStopped = tab != former && coretest.FindVersion(fetch.FeedOf(tab.Peer.Feeds.Get(id)), 1) != nil
	}
	if !slices.ContainsFunc(closest[:8], func(tab *coretest.Tab) bool {
		return !tab.IsStopped && slices.ContainsFunc(tab.Peer.Replication.KnownHolders, func(k replication.KnownHolder) bool { return k.Peer == former.Peer.Env.ID })
	}) {
		return false
	}
	requireGetByHash(n, requester, descriptor, 1, 8*time.Second)
	return true
}

func TestGetCrossesAChainOfLinksThatNoRouteFollows(t *testing.T) {
	n := coretest.NewNetwork(t, 30)
	descriptor := coretest.NewDescriptor("eth")
	// The chain starts next to the feed's id and ends far from it, with local minima of the distance in between.
	others := n.ListClosestTabs(descriptor.ComputeID("test"))
	chain := others[:1:1]
	for len(chain) < 8 {
		slices.Reverse(others[1:])
		chain = append(chain, others[slices.IndexFunc(others, func(tab *coretest.Tab) bool {
			return !slices.Contains(chain, tab) && tab.Peer.Network.Links.GetUsable(chain[len(chain)-1].Peer.Env.ID) != nil
		})])
	}
	n.IsTrackerDown = true
	n.IsCut = func(from, to *coretest.Tab) bool {
		fromIndex, toIndex := slices.Index(chain, from), slices.Index(chain, to)
		return min(fromIndex, toIndex) < 0 || max(fromIndex-toIndex, toIndex-fromIndex) > 1
	}
	storeOnlyCopy(n, chain[len(chain)-1], descriptor)
	requireGetByHash(n, chain[0], descriptor, 1, replication.GetTimeout-time.Second)
}

func TestRoutersPassALargeAnswerOnBeforeItIsComplete(t *testing.T) {
	t.Run("settled root", func(t *testing.T) { checkLargeAnswerIsPassedOn(t, true) })
	t.Run("new holder", func(t *testing.T) { checkLargeAnswerIsPassedOn(t, false) })
}

func checkLargeAnswerIsPassedOn(t *testing.T, isHolderSettled bool) {
	n := coretest.NewNetwork(t, 100)
	n.Loss, n.ContentBytes = 0, 64<<10
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	holder := closest[0]
	storeOnlyCopy(n, holder, descriptor)
	if isHolderSettled {
		fetch.FeedOf(holder.Peer.Feeds.Get(id)).Holding.RequestInventory(holder.Peer.Env.Now)
		holder.Peer.Feeds.Schedule(holder.Peer.Feeds.Get(id))
		// By then the holder is a root that is caught up, and its replicas leave the answer to it.
		n.Run(2 * replication.CurrentHolderInterval)
	}
	// The answer to a neighbor of a holder needs no relay.
	holders := slices.Clone(closest[:driver.HolderCount])
	closest = slices.DeleteFunc(closest, func(tab *coretest.Tab) bool {
		return slices.ContainsFunc(holders, func(other *coretest.Tab) bool { return tab.Peer.Network.Links.GetByPeer(other.Peer.Env.ID) != nil })
	})
	requester := closest[len(closest)-1]
	// The answer comes from the root, or from a replica on the route.
	var source *coretest.Tab
	var holderEndAt, relayStartAt core.Time
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		if len(packet) > network.MaxBodyBytes/2 && wire.MessageType(packet[0]) == wire.MsgFragment {
			if source = cmp.Or(source, from); from == source {
				holderEndAt = n.Now
			} else if relayStartAt == 0 {
				relayStartAt = n.Now
			}
		}
	}
	if isHolderSettled {
		n.RequireGet(requester, descriptor, 1, 3*time.Second)
	} else {
		requireGetByHash(n, requester, descriptor, 1, 3*time.Second)
	}
	if relayStartAt == 0 || relayStartAt >= holderEndAt {
		t.Errorf("the first relay started at %v, expected before the holder's last fragment at %v", relayStartAt, holderEndAt)
	}
}
