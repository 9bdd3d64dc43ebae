package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

func TestGetDoesNotWaitForANewRootToCatchUp(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("crash/seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, seed%2 == 0, 300)
			version := n.waitUntilSaved()
			n.run(20 * time.Second)
			n.listClosestTabs(n.id)[0].isStopped = true
			for _, tab := range n.listRunning() {
				n.checkGet(tab, version, replication.SettleTime-time.Second)
			}
			n.run(replication.SettleTime)
		})
		t.Run(fmt.Sprint("join/seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, seed%2 == 0, 300)
			version := n.waitUntilSaved()
			n.run(20 * time.Second)
			root := n.addCloserTab(n.listClosestTabs(n.id)[0])
			n.runUntil("the new tab is the root", func() bool { return slices.Contains(n.listRoots(n.id), root) })
			for _, disk := range n.disks {
				n.checkGet(disk.tab, version, replication.SettleTime/2)
			}
			n.run(replication.SettleTime)
		})
	}
}

// addCloserTab starts a tab with an empty disk that is closer to the feed than other.
func (n *savedNetwork) addCloserTab(other *testTab) *testTab {
	for {
		disk := &testDisk{entries: map[store.Key][]byte{}}
		if disk.start(n.testNetwork, driver.Options{}); disk.tab.peer.env.ID^PeerID(n.id) < other.peer.env.ID^PeerID(n.id) {
			disk.tab.peer.env.Host = savedHost{disk.tab, n}
			return disk.tab
		}
		disk.tab.isStopped = true
	}
}

// The replica returns as the root of two new tabs, so the only holder of the replacement is not on the way of a confirmation.
func TestReplicaThatMissedAReplacementIsNoWitness(t *testing.T) {
	for index := range uint64(8) {
		isPaused := index%2 == 0
		t.Run(fmt.Sprint("seed ", index, "/paused ", isPaused), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, index, 10, false, 300)
			n.run(20 * time.Second)
			version, closest := n.waitUntilSaved(), n.listClosestTabs(n.id)
			replica := closest[1]
			if replica.isStopped = isPaused; !isPaused {
				n.isCut = func(from, to *testTab) bool { return from == replica || to == replica }
				replica.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, time.Hour }
			}
			n.nextVersion = version
			n.run(n.descriptor.Contract.Period)
			n.isHalted = true
			n.runUntil("the replacement is saved", func() bool { return n.isSaved[len(n.publications)-1] })
			n.isHalted = false
			n.run(2 * time.Second)
			closest[0].isStopped, closest[2].isStopped = true, true
			n.addCloserTab(closest[3])
			n.addCloserTab(closest[3])
			n.isCut, replica.isStopped, replica.alterResponse = nil, false, nil
			replica.call(replica.peer.HandleTimer)
			for range 60 {
				n.checkGet(replica, version, replication.GetTimeout)
				n.checkGet(closest[5], version, replication.GetTimeout)
				n.run(200 * time.Millisecond)
			}
			n.run(replication.GetTimeout)
		})
	}
}

// The cut is too short for the replica to notice, and the next routers do not get the replacement.
func TestWitnessDoesNotConfirmThroughPeersThatWereNoSpares(t *testing.T) {
	for index := range uint64(6) {
		t.Run(fmt.Sprint("seed ", index), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, index, 12, false, 300)
			closest := n.listClosestTabs(n.id)
			for _, tab := range closest[3:9] {
				tab.runAction(func(p *Peer) {
					p.env.IsVolatile = true
					for _, r := range p.network.Table.ListRouters() {
						p.network.SendHello(r.Link)
					}
				})
			}
			for _, tab := range closest[1:] {
				tab.call(func(now Time) { tab.peer.Unsubscribe(now, n.id) })
			}
			n.run(20 * time.Second)
			version, witness := n.waitUntilSaved(), closest[2]
			n.nextVersion = version
			n.runUntil("the provider has replaced the version", func() bool { return n.nextVersion == 0 })
			n.isHalted, n.isCut = true, func(from, to *testTab) bool { return to == witness && slices.Contains(closest[:2], from) }
			n.runUntil("the replacement is saved", func() bool { return n.isSaved[len(n.publications)-1] })
			closest[0].isStopped, closest[1].isStopped = true, true
			for _, disk := range n.disks {
				if n.hasPublication(disk, len(n.publications)-1) {
					// Its answer arrives after a confirmation would.
					disk.tab.sendDelay = 500 * time.Millisecond
				}
			}
			for range 60 {
				n.checkGet(witness, version, replication.GetTimeout)
				n.checkGet(closest[7], version, replication.GetTimeout)
				n.run(200 * time.Millisecond)
			}
			n.run(replication.GetTimeout)
		})
	}
}

// The root cannot know what a replica has stored since its acknowledgement.
func TestSavedContentIsStillOnEveryHolderThatAcknowledgedIt(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 5, false, 300)
	closest := n.listClosestTabs(n.id)
	root, fast := closest[0], closest[1]
	f, version := fetch.FeedOf(root.peer.feeds.Get(n.id)), n.waitUntilSaved()+1
	getDisk(closest[2]).writeDelay = 800 * time.Millisecond
	n.runUntil("a replica has acknowledged the next version", func() bool {
		held := findHeldVersion(f.Holding, version)
		return held != nil && slices.Contains(f.Holding.History.Get(store.GetID(held)).Holders, fast.peer.env.ID)
	})
	n.isHalted, n.isCut = true, func(from, _ *testTab) bool { return from == fast }
	acknowledged := findHeldVersion(f.Holding, version)
	replacement := *acknowledged
	replacement.Revision, replacement.AsOf, replacement.PublishedAt = replacement.Revision+1, replacement.AsOf+1, replacement.PublishedAt+1
	replacement.Hash[0]++
	fast.call(func(Time) {
		fast.peer.replication.StoreRecord(replication.FeedOf(fast.peer.feeds.Get(n.id)), &replacement, store.Times{StoredAt: fast.peer.env.Now})
	})
	n.run(time.Second)
	if !slices.ContainsFunc(root.events, func(event driver.Event) bool {
		return event.Kind == driver.EventSaved && event.Hash == acknowledged.Hash && slices.Contains(event.Holders[:], fast.peer.env.ID)
	}) {
		t.Fatalf("version %d was not reported saved on the replica", version)
	}
	if history := fetch.FeedOf(fast.peer.feeds.Get(n.id)).Holding.History; history.Get(store.GetID(acknowledged)) == nil || history.Get(store.GetID(&replacement)) == nil {
		t.Errorf("the replica lacks a content of version %d, expected the saved one and its replacement", version)
	}
}
