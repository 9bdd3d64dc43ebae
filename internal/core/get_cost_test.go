package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

func TestRepeatedGetOfALargeVersionIsAnsweredAtOnce(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	n.loss, n.contentBytes = 0, 255<<10
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = 10 * time.Minute
	n.subscribeAll(descriptor)
	requester := n.addTab(driver.Options{IsReceiveOnly: true})
	n.run(time.Minute)
	for range 6 {
		n.requireGet(requester, descriptor, 1, 3*time.Second)
	}
}

func TestConcurrentGetsVerifyEachAnswerOnce(t *testing.T) {
	t.Parallel()
	const callCount = 100
	n := newTestNetwork(t, 3)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	requester := n.addTab(driver.Options{IsReceiveOnly: true})
	n.run((callCount + 10) * descriptor.Contract.Period)
	// A retry would bring a second answer.
	n.loss = 0
	verifyRecord, verifiedCount := requester.peer.env.Options.VerifyRecord, 0
	requester.peer.env.Options.VerifyRecord = func(id FeedID, descriptor *Descriptor, encoded []byte) (*Record, error) {
		verifiedCount++
		return verifyRecord(id, descriptor, encoded)
	}
	for index := range uint64(callCount) {
		requester.call(func(now Time) { _, _ = requester.peer.Get(now, descriptor, n.getVersion(descriptor)-2-index) })
	}
	n.run(replication.GetTimeLimit)
	if len(requester.gets) != callCount || verifiedCount != callCount {
		t.Errorf("%d calls completed after %d verifications, expected %d of each", len(requester.gets), verifiedCount, callCount)
	}
}

func TestFirstAttemptReachesTheOtherSurvivorsOfAMassCrash(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 12)
	n.loss = 0
	descriptor := newTestDescriptor("eth")
	closest := n.listClosestTabs(descriptor.ComputeID("test"))
	requester := closest[len(closest)/2]
	holder := closest[slices.IndexFunc(closest, func(tab *testTab) bool {
		return slices.Index(closest, tab) > len(closest)/2 && requester.peer.network.Links.GetUsable(tab.peer.env.ID) != nil
	})]
	n.storeOnlyCopy(holder, descriptor)
	nextHop := n.findTab(requester.peer.network.SelectNextHop(uint64(descriptor.ComputeID("test")), 0).Peer)
	for _, tab := range n.tabs {
		tab.isStopped = tab != requester && tab != holder && tab != nextHop
	}
	n.runUntil("most links are silent", requester.peer.network.HasManySilentLinks)
	n.run(time.Second)
	// The route leads to a tab whose crash nobody has noticed yet.
	nextHop.isStopped = true
	requester.call(func(now Time) { _, _ = requester.peer.Get(now, descriptor, 1) })
	if n.run(replication.GetRetryInterval / 2); len(requester.peer.replication.Gets[0].Contents) == 0 {
		t.Error("the first attempt had no answer")
	}
}
