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
