package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

func TestOneTabFoundsTheMeshAmongWaitingReceiveOnlyTabs(t *testing.T) {
	for _, receiveOnlyCount := range []int{4, 30} {
		for seed := range uint64(40) {
			n := newTestNetwork(t, 0)
			n.random = rand.New(rand.NewPCG(seed, 0))
			for range receiveOnlyCount {
				n.addTab(driver.Options{IsReceiveOnly: true})
			}
			n.run(time.Second)
			founder := n.addTab(driver.Options{})
			n.run(20 * time.Second)
			if !founder.peer.GetStats().IsRouter {
				t.Fatalf("seed %d: no mesh after 20 s with %d receive-only tabs", seed, receiveOnlyCount)
			}
			descriptor := newTestDescriptor("eth")
			n.subscribeAll(descriptor)
			n.run(time.Minute)
			n.requireLive(n.tabs, descriptor)
		}
	}
}

func TestTabsThatWaitedForTheTrackerDoNotBuyVersionsAgainWhileTheyMerge(t *testing.T) {
	const feedCount, waitingCount = 40, 400
	n := newTestNetwork(t, 200)
	var descriptors []*Descriptor
	for index := range feedCount {
		descriptor := newTestDescriptor(fmt.Sprint("feed", index))
		descriptor.Contract.Period = 10 * time.Minute
		descriptors = append(descriptors, descriptor)
		n.tabs[index].subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.run(20 * time.Second)
	n.isTrackerDown = true
	oldTabs := slices.Clone(n.tabs)
	for _, tab := range oldTabs {
		tab.isOnTracker = false
		tab.call(tab.peer.HandleTrackerClosed)
		// The mesh's routers are the last to return.
		tab.peer.network.Join.Tracker.SetRetryTime(never)
	}
	for index := range waitingCount {
		n.addTab(driver.Options{}).subscribe(descriptors[index%feedCount], driver.SubscribeOptions{})
	}
	n.run(24 * time.Second)
	n.isTrackerDown = false
	requestCount := len(n.requestTimes)
	// A tab that never saw the outage arrives first, and founds a mesh that the waiting tabs join.
	waitingTabs := slices.Clone(n.tabs[len(oldTabs):])
	n.addTab(driver.Options{})
	n.run(4 * testLatency)
	for _, tab := range waitingTabs {
		tab.peer.network.DisconnectTracker()
		tab.call(func(Time) { tab.peer.network.RunJoin() })
	}
	n.run(3 * time.Second)
	for _, tab := range oldTabs {
		tab.peer.network.Join.Tracker.SetRetryTime(0)
	}
	n.run(time.Minute)
	if count := len(n.requestTimes) - requestCount; count != 0 {
		t.Errorf("%d requests for versions that the mesh already had, expected none", count)
	}
	for index, tab := range waitingTabs {
		n.requireLive([]*testTab{tab}, descriptors[index%feedCount])
	}
}

func TestLeafThatLosesARouterAsksTheTrackerOnlyWhileAGetStalls(t *testing.T) {
	for _, hasGet := range []bool{false, true} {
		n := newTestNetwork(t, 40)
		leaf := n.addTab(driver.Options{IsMobile: true})
		n.run(20 * time.Second)
		// The leaf keeps one router, and can link to no other.
		kept, lost := n.findTab(leaf.peer.network.Table.ListRouters()[0].Peer), leaf.peer.network.Table.ListRouters()[1].Link
		n.isCut = func(from, to *testTab) bool { return (from == leaf || to == leaf) && from != kept && to != kept }
		leaf.call(func(now Time) {
			leaf.peer.beginCall(now)
			leaf.peer.network.ProbeLink(lost)
			leaf.peer.finishCall()
		})
		if hasGet {
			leaf.call(func(now Time) {
				if _, err := leaf.peer.Get(now, newTestDescriptor("eth"), 1); err != nil {
					t.Fatal(err)
				}
			})
		}
		if n.run(3 * time.Second); leaf.isOnTracker != hasGet {
			t.Errorf("with a Get %t: the leaf is on the tracker %t, expected %t", hasGet, leaf.isOnTracker, hasGet)
		}
		if n.run(replication.GetTimeout); leaf.isOnTracker {
			t.Errorf("with a Get %t: the leaf is on the tracker after the Get's timeout", hasGet)
		}
	}
}
