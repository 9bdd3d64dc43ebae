package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestGetDoesNotWaitForANewRootToCatchUp(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("crash/seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, seed%2 == 0, 300)
			version := n.waitUntilSaved()
			n.Run(20 * time.Second)
			n.ListClosestTabs(n.id)[0].IsStopped = true
			for _, tab := range n.ListRunning() {
				n.checkGet(tab, version, replication.SettleTime-time.Second)
			}
			n.Run(replication.SettleTime)
		})
		t.Run(fmt.Sprint("join/seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, seed%2 == 0, 300)
			version := n.waitUntilSaved()
			n.Run(20 * time.Second)
			root := n.addCloserTab(n.ListClosestTabs(n.id)[0])
			n.RunUntil("the new tab is the root", func() bool { return slices.Contains(n.ListRoots(n.id), root) })
			for _, disk := range n.disks {
				n.checkGet(disk.Tab, version, replication.SettleTime/2)
			}
			n.Run(replication.SettleTime)
		})
	}
}

// addCloserTab starts a tab with an empty disk that is closer to the feed than other.
func (n *savedNetwork) addCloserTab(other *coretest.Tab) *coretest.Tab {
	for {
		disk := &coretest.Disk{Entries: map[store.Key][]byte{}}
		if disk.Start(n.Network, driver.Options{}); disk.Tab.Peer.Env.ID^core.PeerID(n.id) < other.Peer.Env.ID^core.PeerID(n.id) {
			disk.Tab.Peer.Env.Host = savedHost{disk.Tab, n}
			return disk.Tab
		}
		disk.Tab.IsStopped = true
	}
}

// The replica returns as the root of two new tabs, so the only holder of the replacement is not on the way of a confirmation.
func TestReplicaThatMissedAReplacementIsNoWitness(t *testing.T) {
	for index := range uint64(8) {
		isPaused := index%2 == 0
		t.Run(fmt.Sprint("seed ", index, "/paused ", isPaused), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, index, 10, false, 300)
			n.Run(20 * time.Second)
			version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
			replica := closest[1]
			if replica.IsStopped = isPaused; !isPaused {
				n.IsCut = func(from, to *coretest.Tab) bool { return from == replica || to == replica }
				replica.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, time.Hour }
			}
			n.nextVersion = version
			n.Run(n.descriptor.Contract.Period)
			n.isHalted = true
			n.RunUntil("the replacement is saved", func() bool { return n.isSaved[len(n.publications)-1] })
			n.isHalted = false
			n.Run(2 * time.Second)
			closest[0].IsStopped, closest[2].IsStopped = true, true
			n.addCloserTab(closest[3])
			n.addCloserTab(closest[3])
			n.IsCut, replica.IsStopped, replica.AlterResponse = nil, false, nil
			replica.Call(replica.Peer.HandleTimer)
			for range 60 {
				n.checkGet(replica, version, replication.GetTimeout)
				n.checkGet(closest[5], version, replication.GetTimeout)
				n.Run(200 * time.Millisecond)
			}
			n.Run(replication.GetTimeout)
		})
	}
}

// The cut is too short for the replica to notice, and the next routers do not get the replacement.
func TestWitnessDoesNotConfirmThroughPeersThatWereNoSpares(t *testing.T) {
	for index := range uint64(6) {
		t.Run(fmt.Sprint("seed ", index), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, index, 12, false, 300)
			closest := n.ListClosestTabs(n.id)
			for _, tab := range closest[3:9] {
				tab.RunAction(func(p *core.Internals) {
					p.Env.IsVolatile = true
					for _, r := range p.Network.Table.ListRouters() {
						p.Network.SendHello(r.Link)
					}
				})
			}
			for _, tab := range closest[1:] {
				tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, n.id) })
			}
			n.Run(20 * time.Second)
			version, witness := n.waitUntilSaved(), closest[2]
			n.nextVersion = version
			n.RunUntil("the provider has replaced the version", func() bool { return n.nextVersion == 0 })
			n.isHalted, n.IsCut = true, func(from, to *coretest.Tab) bool { return to == witness && slices.Contains(closest[:2], from) }
			n.RunUntil("the replacement is saved", func() bool { return n.isSaved[len(n.publications)-1] })
			closest[0].IsStopped, closest[1].IsStopped = true, true
			for _, disk := range n.disks {
				if n.hasPublication(disk, len(n.publications)-1) {
					// Its answer arrives after a confirmation would.
					disk.Tab.SendDelay = 500 * time.Millisecond
				}
			}
			for range 60 {
				n.checkGet(witness, version, replication.GetTimeout)
				n.checkGet(closest[7], version, replication.GetTimeout)
				n.Run(200 * time.Millisecond)
			}
			n.Run(replication.GetTimeout)
		})
	}
}

// The root cannot know what a replica has stored since its acknowledgement.
func TestSavedContentIsStillOnEveryHolderThatAcknowledgedIt(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 5, false, 300)
	closest := n.ListClosestTabs(n.id)
	root, fast := closest[0], closest[1]
	f, version := fetch.FeedOf(root.Peer.Feeds.Get(n.id)), n.waitUntilSaved()+1
	// A retransmission would delay the slow replica until the root has found the other one silent.
	n.Loss, coretest.GetDisk(closest[2]).WriteDelay = 0, 300*time.Millisecond
	n.RunUntil("a replica has acknowledged the next version", func() bool {
		held := coretest.FindHeldVersion(f.Holding, version)
		return held != nil && slices.Contains(f.Holding.History.Get(store.GetID(held)).Holders, fast.Peer.Env.ID)
	})
	n.isHalted, n.IsCut = true, func(from, _ *coretest.Tab) bool { return from == fast }
	acknowledged := coretest.FindHeldVersion(f.Holding, version)
	replacement := *acknowledged
	replacement.Revision, replacement.AsOf, replacement.PublishedAt = replacement.Revision+1, replacement.AsOf+1, replacement.PublishedAt+1
	replacement.Hash[0]++
	fast.Call(func(core.Time) {
		fast.Peer.Replication.StoreRecord(replication.FeedOf(fast.Peer.Feeds.Get(n.id)), &replacement, store.Times{StoredAt: fast.Peer.Env.Now})
	})
	n.Run(time.Second)
	if !slices.ContainsFunc(root.Events, func(event driver.Event) bool {
		return event.Kind == driver.EventSaved && event.Hash == acknowledged.Hash && slices.Contains(event.Holders[:], fast.Peer.Env.ID)
	}) {
		t.Fatalf("version %d was not reported saved on the replica", version)
	}
	if history := fetch.FeedOf(fast.Peer.Feeds.Get(n.id)).Holding.History; history.Get(store.GetID(acknowledged)) == nil || history.Get(store.GetID(&replacement)) == nil {
		t.Errorf("the replica lacks a content of version %d, expected the saved one and its replacement", version)
	}
}
