package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
				n.checkGet(tab, version, settleTime-time.Second)
			}
			n.run(settleTime)
		})
		t.Run(fmt.Sprint("join/seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, seed%2 == 0, 300)
			version := n.waitUntilSaved()
			n.run(20 * time.Second)
			root := n.addCloserTab(n.listClosestTabs(n.id)[0])
			n.runUntil("the new tab is the root", func() bool { return slices.Contains(n.listRoots(n.id), root) })
			for _, disk := range n.disks {
				n.checkGet(disk.tab, version, settleTime/2)
			}
			n.run(settleTime)
		})
	}
}

// addCloserTab starts a tab with an empty disk that is closer to the feed than other.
func (n *savedNetwork) addCloserTab(other *testTab) *testTab {
	for {
		disk := &testDisk{entries: map[store.Key][]byte{}}
		if disk.start(n.testNetwork, Options{}); disk.tab.peer.id^PeerID(n.id) < other.peer.id^PeerID(n.id) {
			disk.tab.peer.host = savedHost{disk.tab, n}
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
				replica.alterResponse = func(result FetchResult) (FetchResult, time.Duration) { return result, time.Hour }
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
				n.checkGet(replica, version, GetTimeout)
				n.checkGet(closest[5], version, GetTimeout)
				n.run(200 * time.Millisecond)
			}
			n.run(GetTimeout)
		})
	}
}
