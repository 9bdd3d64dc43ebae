package core

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// storeOnlyCopy makes holder the only tab with version 1. It sends no inventory afterwards.
func (n *testNetwork) storeOnlyCopy(holder *testTab, descriptor *Descriptor) {
	var encoded wire.Writer
	feed.PutDescriptor(&encoded, descriptor)
	f := fetch.FeedOf(holder.peer.feeds.Open(descriptor.ComputeID("test"), (&wire.Reader{Bytes: encoded.Bytes}).GetBytes(), false))
	result := n.signResponse(descriptor, 1, 0)
	record := Record{
		Version: 1, PublishedAt: result.PublishedAt, AsOf: result.AsOf, Signature: result.Signature,
		Hash: sha256.Sum256(result.Content), HasContent: true, Content: result.Content,
	}
	holder.peer.replication.OpenHolding(f.AsReplication()).MaintainAt = never
	holder.peer.replication.StoreRecord(f.AsReplication(), holder.peer.feeds.VerifyRecord(f.AsFeed(), record.Encode(), 0), store.Times{StoredAt: holder.peer.env.Now})
}

func (n *testNetwork) requireGet(requester *testTab, descriptor *Descriptor, version uint64, timeout time.Duration) {
	n.t.Helper()
	var request driver.RequestID
	requester.call(func(now Time) { request, _ = requester.peer.Get(now, descriptor, version) })
	n.run(timeout)
	found := listContentTexts(requester.listFound(request))
	if !slices.Contains(found, string(n.signResponse(descriptor, version, 0).Content)) || (len(found) == 1) != (requester.gets[request] != nil) {
		n.t.Errorf("Get returned %v after %v and found %d contents, expected version %d, confirmed or among several", requester.gets[request], timeout, len(found), version)
	}
}

// requireGetByHash is requireGet where no root can confirm the content. Given the time limit, a Get beside it must find the content too.
func (n *testNetwork) requireGetByHash(requester *testTab, descriptor *Descriptor, version uint64, timeout time.Duration) {
	n.t.Helper()
	content := n.signResponse(descriptor, version, 0).Content
	byVersion, byHash := requester.startGets(descriptor, version, content)
	if n.run(timeout); requester.gets[byHash] == nil || requester.gets[byHash].Hash != sha256.Sum256(content) {
		n.t.Errorf("GetByHash returned %v after %v, expected version %d", requester.gets[byHash], timeout, version)
	}
	n.run(max(replication.GetTimeLimit-timeout, 0))
	if found := requester.listFound(byVersion); len(found) != 1 || found[0].Hash != sha256.Sum256(content) {
		n.t.Errorf("Get found %d contents, expected that of version %d", len(found), version)
	}
}

func TestGetFindsAFormerHolderThatTheRootDoesNotKnow(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	routers := n.listRoots(id)[0].peer.network.Table.ListClosest(uint64(id), len(n.tabs))
	n.storeOnlyCopy(n.findTab(routers[len(routers)-1].Peer), descriptor)
	n.requireGetByHash(n.findTab(routers[0].Peer), descriptor, 1, 10*time.Second)
}

func TestGetFindsAFormerHolderThatIsALeaf(t *testing.T) {
	n := newTestNetwork(t, 20)
	phone := n.addTab(driver.Options{IsMobile: true})
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	if n.run(20 * time.Second); phone.peer.network.Role != network.RoleLeaf {
		t.Fatalf("the phone has role %d, expected a leaf", phone.peer.network.Role)
	}
	n.storeOnlyCopy(phone, descriptor)
	n.requireGetByHash(n.findTab(phone.peer.network.Table.ListRouters()[0].Peer), descriptor, 1, 10*time.Second)
}

func TestGetPassesARouterThatTakesItselfForTheRoot(t *testing.T) {
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
	n.run(20 * time.Second)
	closest := n.listClosestTabs(id)
	requester, closer := closest[driver.HolderCount+1], closest[:driver.HolderCount+1]
	n.forbidLinks(requester, closer...)
	if key := uint64(id); requester.peer.network.SelectNextHop(key, 0) != nil || requester.peer.network.LacksRouteTo(key) {
		t.Fatal("the requester does not take itself for the root")
	}
	// A relayed link would take longer than this.
	n.requireGet(requester, descriptor, n.getVersion(descriptor)-3, 4*time.Second)
}

func TestRestartedGetIsAnsweredOnceByEachHolder(t *testing.T) {
	n := newTestNetwork(t, 20)
	n.loss = 0
	descriptor := newTestDescriptor("eth")
	id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
	n.run(30 * time.Second)
	closest := n.listClosestTabs(id)
	root, replica := closest[0], closest[1].peer
	requester := n.findTab(replica.network.Table.ListRouters()[len(replica.network.Table.ListRouters())-1].Peer).peer
	m := requester.network.NewRouted(wire.MsgGet, id, replication.GetQuery{Requester: requester.env.ID, Version: n.getVersion(descriptor) - 3, AttemptCount: 1}.Encode())
	m.IsScattered, m.IsLocal, m.Excluded = true, false, root.peer.env.ID
	closest[1].call(func(now Time) {
		replica.beginCall(now)
		replica.network.ReceiveRouted(m)
		replica.finishCall()
	})
	if count := replica.env.Stats.SentPacketsByMessage[wire.MsgGot]; count != 1 {
		t.Errorf("the replica sent %d replies, expected 1", count)
	}
}

func TestFormerHolderReportsToANewRootWithinTheTimeLimit(t *testing.T) {
	for seed := range uint64(4) {
		n := newSeededTestNetwork(t, seed, 100)
		descriptor := newTestDescriptor("eth")
		id := n.subscribeAll(descriptor)
		n.run(10 * time.Second)
		closest := n.listClosestTabs(id)
		former, requester := closest[len(closest)-1], closest[len(closest)/2]
		n.storeOnlyCopy(former, descriptor)
		fetch.FeedOf(former.peer.feeds.Get(id)).Holding.RequestInventory(former.peer.env.Now)
		former.peer.feeds.Schedule(former.peer.feeds.Get(id))
		n.run(30*time.Second + time.Duration(seed)*1500*time.Millisecond)
		for _, tab := range n.tabs {
			tab.isStopped = tab != former && findVersion(fetch.FeedOf(tab.peer.feeds.Get(id)), 1) != nil
		}
		n.requireGetByHash(requester, descriptor, 1, 10*time.Second)
	}
}

func TestGetOfAMissingVersionHasABoundedCost(t *testing.T) {
	const maxPacketCount = 200
	n := newTestNetwork(t, 60)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	requester := n.listClosestTabs(id)[40]
	var request driver.RequestID
	requester.call(func(now Time) { request, _ = requester.peer.Get(now, descriptor, 1) })
	n.run(replication.GetTimeout + time.Second)
	var packetCount uint32
	for _, tab := range n.tabs {
		packetCount += tab.peer.env.Stats.SentPacketsByMessage[wire.MsgGet]
	}
	if got, isComplete := requester.gets[request]; got != nil || !isComplete || packetCount > maxPacketCount {
		t.Errorf("Get returned %v (complete: %t) after %d packets, expected nil after at most %d", got, isComplete, packetCount, maxPacketCount)
	}
}

func TestGetRetriesWaitForRepairTokens(t *testing.T) {
	n := newTestNetwork(t, 20)
	requester, descriptor := n.tabs[0], newTestDescriptor("eth")
	for version := range uint64(replication.MaxPendingGets) {
		requester.call(func(now Time) { _, _ = requester.peer.Get(now, descriptor, version) })
	}
	const duration = 20 * time.Second
	n.run(duration)
	retryCount := 0
	for _, get := range requester.peer.replication.Gets {
		retryCount += int(get.AttemptCount) - 1
	}
	if limit := transport.MaxRepairTokens + int(duration/transport.RepairTokenInterval); retryCount == 0 || retryCount > limit {
		t.Errorf("the peer sent %d retries in %v, expected 1 to %d", retryCount, duration, limit)
	}
}

func TestGetDoesNotWaitForLinksThatHaveAllFallenSilent(t *testing.T) {
	n := newTestNetwork(t, 60)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	requester := n.addTab(driver.Options{IsReceiveOnly: true})
	n.run(20 * time.Second)
	// Every link of the requester stops working, as after a change of its address. New ones would work.
	for id, remote := range requester.remotes {
		delete(remote.tab.remotes, remote.link)
		delete(requester.remotes, id)
	}
	n.requireGet(requester, descriptor, n.getVersion(descriptor)-3, 10*time.Second)
}

func TestGetIsOnTimeWhileMostTabsArePaused(t *testing.T) {
	for seed := range uint64(4) {
		n := newSeededTestNetwork(t, seed, 60)
		descriptor := newTestDescriptor("eth")
		id := n.subscribeAll(descriptor)
		n.run(20 * time.Second)
		version, holder := n.getVersion(descriptor)-3, n.listClosestTabs(id)[1]
		for _, tab := range n.tabs {
			tab.isStopped = tab != holder && tab.index%5 != 0
		}
		requester := n.listRunning()[0]
		if requester == holder {
			requester = n.listRunning()[1]
		}
		n.requireGetByHash(requester, descriptor, version, 10*time.Second)
	}
}

func TestGetIsRetriedWhileOtherRepairsKeepTheBucketEmpty(t *testing.T) {
	for getCount, minAttemptCount := range map[uint64]uint8{1: 8, 10: 4} {
		n := newTestNetwork(t, 20)
		requester := n.tabs[0]
		for version := range getCount {
			requester.call(func(now Time) { _, _ = requester.peer.Get(now, newTestDescriptor("eth"), version) })
		}
		for range replication.GetTimeLimit / time.Millisecond {
			requester.call(func(now Time) {
				requester.peer.beginCall(now)
				for requester.peer.network.TakeRepairToken() {
					continue
				}
			})
			n.run(time.Millisecond)
		}
		for _, get := range requester.peer.replication.Gets {
			if get.AttemptCount < minAttemptCount {
				t.Errorf("one of %d calls had %d attempts in %v, expected at least %d", getCount, get.AttemptCount, replication.GetTimeLimit, minAttemptCount)
			}
		}
	}
}

func TestGetIsOnTimeWhileAllNeighborsOfALeafWithholdRecords(t *testing.T) {
	for _, isLeafTheHolder := range []bool{false, true} {
		n := newTestNetwork(t, 40)
		leaf, descriptor := n.addTab(driver.Options{IsMobile: true}), newTestDescriptor("eth")
		id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
		n.run(40 * time.Second)
		if leaf.peer.network.Role != network.RoleLeaf || len(leaf.peer.network.Links.All) > 3 {
			t.Fatalf("the tab has role %d and %d links, expected a leaf with at most 3", leaf.peer.network.Role, len(leaf.peer.network.Links.All))
		}
		requester, version := leaf, n.getVersion(descriptor)-3
		for _, l := range leaf.peer.network.Links.All {
			n.findTab(l.Peer).peer.SetFaults(driver.Faults{RewriteRecord: func(FeedID, []byte) []byte { return nil }})
		}
		if isLeafTheHolder {
			n.storeOnlyCopy(leaf, descriptor)
			fetch.FeedOf(leaf.peer.feeds.Get(id)).Holding.RequestInventory(leaf.peer.env.Now)
			leaf.peer.feeds.Schedule(leaf.peer.feeds.Get(id))
			requester, version = n.listClosestTabs(id)[20], 1
		}
		n.requireGetByHash(requester, descriptor, version, 8*time.Second)
		if n.run(time.Minute); len(leaf.peer.network.Table.ListRouters()) > 3 {
			t.Errorf("the leaf has %d routers a minute later, expected at most 3", len(leaf.peer.network.Table.ListRouters()))
		}
	}
}

func TestGetFindsAFormerHolderThatOnlyTheHopsBeforeACrashedRootKnow(t *testing.T) {
	t.Parallel()
	checkedCount := 0
	for seed := range uint64(12) {
		checkedCount += driver.CompareBools(checkGetThroughLastHop(newSeededTestNetwork(t, seed+1, 100)), false)
	}
	if checkedCount < 3 {
		t.Errorf("a last hop has survived in %d seeds, expected at least 3", checkedCount)
	}
}

// checkGetThroughLastHop reports false unless the inventory has passed a router near the feed that is no holder. Otherwise
// only the holder's next inventory would reveal it, which the test suppresses.
func checkGetThroughLastHop(n *testNetwork) bool {
	descriptor := newTestDescriptor("eth")
	id := n.tabs[0].subscribe(descriptor, driver.SubscribeOptions{})
	n.run(10 * time.Second)
	closest := n.listClosestTabs(id)
	former, requester := closest[len(closest)-1], closest[len(closest)/2]
	n.storeOnlyCopy(former, descriptor)
	h := fetch.FeedOf(former.peer.feeds.Get(id)).Holding
	h.RequestInventory(former.peer.env.Now)
	former.peer.feeds.Schedule(former.peer.feeds.Get(id))
	n.run(5 * time.Second)
	h.MaintainAt = never
	for _, tab := range n.tabs {
		tab.isStopped = tab != former && findVersion(fetch.FeedOf(tab.peer.feeds.Get(id)), 1) != nil
	}
	if !slices.ContainsFunc(closest[:8], func(tab *testTab) bool {
		return !tab.isStopped && slices.ContainsFunc(tab.peer.replication.KnownHolders, func(k replication.KnownHolder) bool { return k.Peer == former.peer.env.ID })
	}) {
		return false
	}
	n.requireGetByHash(requester, descriptor, 1, 8*time.Second)
	return true
}

func TestGetCrossesAChainOfLinksThatNoRouteFollows(t *testing.T) {
	n := newTestNetwork(t, 30)
	descriptor := newTestDescriptor("eth")
	// The chain starts next to the feed's id and ends far from it, with local minima of the distance in between.
	others := n.listClosestTabs(descriptor.ComputeID("test"))
	chain := others[:1:1]
	for len(chain) < 8 {
		slices.Reverse(others[1:])
		chain = append(chain, others[slices.IndexFunc(others, func(tab *testTab) bool {
			return !slices.Contains(chain, tab) && tab.peer.network.Links.GetUsable(chain[len(chain)-1].peer.env.ID) != nil
		})])
	}
	n.isTrackerDown = true
	n.isCut = func(from, to *testTab) bool {
		fromIndex, toIndex := slices.Index(chain, from), slices.Index(chain, to)
		return min(fromIndex, toIndex) < 0 || max(fromIndex-toIndex, toIndex-fromIndex) > 1
	}
	n.storeOnlyCopy(chain[len(chain)-1], descriptor)
	n.requireGetByHash(chain[0], descriptor, 1, replication.GetTimeout-time.Second)
}

func TestRoutersPassALargeAnswerOnBeforeItIsComplete(t *testing.T) {
	t.Run("settled root", func(t *testing.T) { checkLargeAnswerIsPassedOn(t, true) })
	t.Run("new holder", func(t *testing.T) { checkLargeAnswerIsPassedOn(t, false) })
}

func checkLargeAnswerIsPassedOn(t *testing.T, isHolderSettled bool) {
	n := newTestNetwork(t, 100)
	n.loss, n.contentBytes = 0, 64<<10
	descriptor := newTestDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.listClosestTabs(id)
	holder := closest[0]
	n.storeOnlyCopy(holder, descriptor)
	if isHolderSettled {
		fetch.FeedOf(holder.peer.feeds.Get(id)).Holding.RequestInventory(holder.peer.env.Now)
		holder.peer.feeds.Schedule(holder.peer.feeds.Get(id))
		// By then the holder is a root that is caught up, and its replicas leave the answer to it.
		n.run(2 * replication.CurrentHolderInterval)
	}
	// The answer to a neighbor of the holder needs no relay.
	closest = slices.DeleteFunc(closest, func(tab *testTab) bool { return tab.peer.network.Links.GetByPeer(holder.peer.env.ID) != nil })
	requester := closest[len(closest)-1]
	var holderEndAt, relayStartAt Time
	n.onPacket = func(from, _ *testTab, packet []byte) {
		if len(packet) > network.MaxBodyBytes/2 && wire.MessageType(packet[0]) == wire.MsgFragment {
			if from == holder {
				holderEndAt = n.now
			} else if relayStartAt == 0 {
				relayStartAt = n.now
			}
		}
	}
	if isHolderSettled {
		n.requireGet(requester, descriptor, 1, 3*time.Second)
	} else {
		n.requireGetByHash(requester, descriptor, 1, 3*time.Second)
	}
	if relayStartAt == 0 || relayStartAt >= holderEndAt {
		t.Errorf("the first relay started at %v, expected before the holder's last fragment at %v", relayStartAt, holderEndAt)
	}
}
