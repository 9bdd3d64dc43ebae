package core

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOneTabFoundsTheMeshAmongWaitingReceiveOnlyTabs(t *testing.T) {
	for _, receiveOnlyCount := range []int{4, 30} {
		for seed := range uint64(40) {
			n := newTestNetwork(t, 0)
			n.random = rand.New(rand.NewPCG(seed, 0))
			for range receiveOnlyCount {
				n.addTab(Options{IsReceiveOnly: true})
			}
			n.run(time.Second)
			founder := n.addTab(Options{})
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

func TestSmallGroupDoesNotPayWhileManyTabsAreAtTheTracker(t *testing.T) {
	n := newTestNetwork(t, 4)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	n.isTrackerDown = true
	n.run(time.Second)
	for _, tab := range n.tabs {
		tab.call(func(now Time) { tab.peer.HandleTrackerCount(now, 10*minRushSize) })
	}
	n.run(2 * descriptor.Contract.Period)
	if count := n.countRequests(20 * time.Second); count != 0 {
		t.Errorf("the group sent %d requests, expected none", count)
	}
	n.isTrackerDown = false
	n.run(20 * time.Second)
	n.requireLive(n.tabs, descriptor)
}
