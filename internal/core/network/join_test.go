package network_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestOneTabFoundsTheMeshAmongWaitingReceiveOnlyTabs(t *testing.T) {
	for _, receiveOnlyCount := range []int{4, 30} {
		for seed := range uint64(40) {
			n := coretest.NewNetwork(t, 0)
			n.Random = rand.New(rand.NewPCG(seed, 0))
			for range receiveOnlyCount {
				n.AddTab(driver.Options{IsReceiveOnly: true})
			}
			n.Run(time.Second)
			founder := n.AddTab(driver.Options{})
			n.Run(20 * time.Second)
			if !founder.Peer.GetStats().IsRouter {
				t.Fatalf("seed %d: no mesh after 20 s with %d receive-only tabs", seed, receiveOnlyCount)
			}
			descriptor := coretest.NewDescriptor("eth")
			n.SubscribeAll(descriptor)
			n.Run(time.Minute)
			n.RequireLive(n.Tabs, descriptor)
		}
	}
}

func TestTabsThatWaitedForTheTrackerDoNotFetchVersionsAgainWhileTheyMerge(t *testing.T) {
	const feedCount, waitingCount = 40, 400
	n := coretest.NewNetwork(t, 200)
	var descriptors []*core.Descriptor
	for index := range feedCount {
		descriptor := coretest.NewDescriptor(fmt.Sprint("feed", index))
		descriptor.Contract.Period = 10 * time.Minute
		descriptors = append(descriptors, descriptor)
		n.Tabs[index].Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(20 * time.Second)
	n.IsTrackerDown = true
	oldTabs := slices.Clone(n.Tabs)
	for _, tab := range oldTabs {
		tab.IsOnTracker = false
		tab.Call(tab.Peer.HandleTrackerClosed)
		// The mesh's routers are the last to return.
		tab.Peer.Network.Join.Tracker.SetRetryTime(wire.Never)
	}
	for index := range waitingCount {
		n.AddTab(driver.Options{}).Subscribe(descriptors[index%feedCount], driver.SubscribeOptions{})
	}
	n.Run(24 * time.Second)
	n.IsTrackerDown = false
	requestCount := len(n.RequestTimes)
	// A tab that never saw the outage arrives first, and founds a mesh that the waiting tabs join.
	waitingTabs := slices.Clone(n.Tabs[len(oldTabs):])
	n.AddTab(driver.Options{})
	n.Run(4 * coretest.Latency)
	for _, tab := range waitingTabs {
		tab.Peer.Network.DisconnectTracker()
		tab.Call(func(core.Time) { tab.Peer.Network.RunJoin() })
	}
	n.Run(3 * time.Second)
	for _, tab := range oldTabs {
		tab.Peer.Network.Join.Tracker.SetRetryTime(0)
	}
	n.Run(time.Minute)
	if count := len(n.RequestTimes) - requestCount; count != 0 {
		t.Errorf("%d requests for versions that the mesh already had, expected none", count)
	}
	for index, tab := range waitingTabs {
		n.RequireLive([]*coretest.Tab{tab}, descriptors[index%feedCount])
	}
}

func TestLeafThatLosesARouterAsksTheTrackerOnlyWhileAGetStalls(t *testing.T) {
	for _, hasGet := range []bool{false, true} {
		n := coretest.NewNetwork(t, 40)
		leaf := n.AddTab(driver.Options{IsMobile: true})
		n.Run(20 * time.Second)
		// The leaf keeps one router, and can link to no other.
		kept, lost := n.FindTab(leaf.Peer.Network.Table.ListRouters()[0].Peer), leaf.Peer.Network.Table.ListRouters()[1].Link
		n.IsCut = func(from, to *coretest.Tab) bool { return (from == leaf || to == leaf) && from != kept && to != kept }
		leaf.Call(func(now core.Time) {
			leaf.Peer.BeginCall(now)
			leaf.Peer.Network.ProbeLink(lost)
			leaf.Peer.FinishCall()
		})
		if hasGet {
			leaf.Call(func(now core.Time) {
				if _, err := leaf.Peer.Get(now, coretest.NewDescriptor("eth"), 1); err != nil {
					t.Fatal(err)
				}
			})
		}
		if n.Run(3 * time.Second); leaf.IsOnTracker != hasGet {
			t.Errorf("with a Get %t: the leaf is on the tracker %t, expected %t", hasGet, leaf.IsOnTracker, hasGet)
		}
		if n.Run(replication.GetTimeout); leaf.IsOnTracker {
			t.Errorf("with a Get %t: the leaf is on the tracker after the Get's timeout", hasGet)
		}
	}
}

func TestNewcomerOnASlowPathSendsMoreFirstOffers(t *testing.T) {
	for connectTime, expectedCount := range map[time.Duration]int{
		500 * time.Millisecond:  bootstrap.FirstOfferCount,
		2500 * time.Millisecond: bootstrap.FirstOfferCount + bootstrap.SlowPathOfferCount,
	} {
		n := coretest.NewNetwork(t, 12)
		n.IsTrackerDown = true
		tab := n.AddTab(driver.Options{})
		n.Run(time.Millisecond)
		n.IsTrackerDown = false
		n.Run(connectTime)
		tab.Call(tab.Peer.HandleTrackerOpen)
		if count := len(tab.Peer.Network.Links.All); count != expectedCount {
			t.Errorf("after %v of connecting the newcomer has %d offers, expected %d", connectTime, count, expectedCount)
		}
		if n.Run(1500 * time.Millisecond); !tab.Peer.GetStats().IsJoined {
			t.Errorf("after %v of connecting the newcomer has not joined within 1.5s", connectTime)
		}
	}
}
