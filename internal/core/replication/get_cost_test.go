package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRepeatedGetOfALargeVersionIsAnsweredAtOnce(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	n.Loss, n.ContentBytes = 0, 255<<10
	descriptor := coretest.NewDescriptor("eth")
	descriptor.Contract.Period = 10 * time.Minute
	n.SubscribeAll(descriptor)
	requester := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run(time.Minute)
	for range 6 {
		n.RequireGet(requester, descriptor, 1, 3*time.Second)
	}
}

func TestConcurrentGetsVerifyEachAnswerOnce(t *testing.T) {
	t.Parallel()
	const callCount = 100
	n := coretest.NewNetwork(t, 3)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	requester := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run((callCount + 10) * descriptor.Contract.Period)
	// A retry would bring a second answer.
	n.Loss = 0
	verifyRecord, verifiedCount := requester.Peer.Env.Options.VerifyRecord, 0
	requester.Peer.Env.Options.VerifyRecord = func(id core.FeedID, descriptor *core.Descriptor, encoded []byte) (*core.Record, error) {
		verifiedCount++
		return verifyRecord(id, descriptor, encoded)
	}
	for index := range uint64(callCount) {
		requester.Call(func(now core.Time) { _, _ = requester.Peer.Get(now, descriptor, n.GetVersion(descriptor)-2-index) })
	}
	n.Run(replication.GetTimeLimit)
	if len(requester.Gets) != callCount || verifiedCount != callCount {
		t.Errorf("%d calls completed after %d verifications, expected %d of each", len(requester.Gets), verifiedCount, callCount)
	}
}

func TestFirstAttemptReachesTheOtherSurvivorsOfAMassCrash(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 12)
	n.Loss = 0
	descriptor := coretest.NewDescriptor("eth")
	closest := n.ListClosestTabs(descriptor.ComputeID("test"))
	requester := closest[len(closest)/2]
	holder := closest[slices.IndexFunc(closest, func(tab *coretest.Tab) bool {
		return slices.Index(closest, tab) > len(closest)/2 && requester.Peer.Network.Links.GetUsable(tab.Peer.Env.ID) != nil
	})]
	storeOnlyCopy(n, holder, descriptor)
	nextHop := n.FindTab(requester.Peer.Network.SelectNextHop(uint64(descriptor.ComputeID("test")), 0).Peer)
	for _, tab := range n.Tabs {
		tab.IsStopped = tab != requester && tab != holder && tab != nextHop
	}
	n.RunUntil("most links are silent", requester.Peer.Network.HasManySilentLinks)
	n.Run(time.Second)
	// The route leads to a tab whose crash nobody has noticed yet.
	nextHop.IsStopped = true
	requester.Call(func(now core.Time) { _, _ = requester.Peer.Get(now, descriptor, 1) })
	if n.Run(replication.GetRetryInterval / 2); len(requester.Peer.Replication.Gets[0].Contents) == 0 {
		t.Error("the first attempt had no answer")
	}
}
