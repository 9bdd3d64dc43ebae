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
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// startOutdatedHolder returns a tab that is far from the feed, and has only the withdrawn content of version.
// It reports that to nobody, so no root sends it the replacement.
func startOutdatedHolder(t *testing.T, seed uint64) (n *savedNetwork, holder *coretest.Tab, version uint64) {
	n = newSavedNetwork(t, seed, 8, false, 300)
	version, holder = n.waitUntilSaved(), n.ListClosestTabs(n.id)[7]
	withdrawn := coretest.FindVersion(fetch.FeedOf(n.ListRoots(n.id)[0].Peer.Feeds.Get(n.id)), version)
	n.nextVersion = version
	n.waitUntilSaved()
	n.Run(20 * time.Second)
	holder.RunAction(func(p *core.Internals) {
		f := fetch.FeedOf(p.Feeds.Get(n.id))
		p.Replication.DropHolding(f.AsReplication())
		p.Replication.OpenHolding(f.AsReplication()).History.Add(withdrawn, store.Times{StoredAt: p.Env.Now}, p.Env.Now)
		f.Holding.MaintainAt = wire.Never
	})
	return n, holder, version
}

// dropAnswers makes tabs lose their answers for duration, as a full queue does.
func (n *savedNetwork) dropAnswers(tabs []*coretest.Tab, duration time.Duration) {
	for _, tab := range tabs {
		tab.Peer.Env.Faults.RewriteRecord = func(core.FeedID, []byte) []byte { return nil }
		n.After(duration, func() { tab.Peer.Env.Faults.RewriteRecord = nil })
	}
}

func checkGetWithLateAnswers(t *testing.T, seed uint64, otherCallCount int) {
	n, caller, version := startOutdatedHolder(t, seed)
	n.dropAnswers(n.Tabs, replication.SettleTime+time.Second)
	for index := range otherCallCount {
		caller.Call(func(now core.Time) { _, _ = caller.Peer.Get(now, n.descriptor, uint64(1000+index)) })
	}
	n.checkGet(caller, version, replication.GetTimeout)
	n.Run(replication.GetTimeout)
}

func TestBusyCallerDoesNotTakeItsLostAnswersForTheLackOfAReplacement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		checkGetWithLateAnswers(t, seed, 100)
	}
}

func TestCallerDoesNotTakeItsLostAnswersForTheLackOfAReplacement(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		checkGetWithLateAnswers(t, seed, 0)
	}
}

func TestCallerDoesNotTakeAnswersLostForTheWholeCallForTheLackOfAReplacement(t *testing.T) {
	t.Parallel()
	n, caller, version := startOutdatedHolder(t, 1)
	n.dropAnswers(n.Tabs, replication.GetTimeout)
	n.checkGet(caller, version, replication.GetTimeout)
	n.Run(replication.GetTimeout + time.Second)
}

func TestBusyCallerReturnsNoWithdrawnContentIfAllAnswersWithTheRootsContentAreLost(t *testing.T) {
	t.Parallel()
	n, caller, version := startOutdatedHolder(t, 1)
	n.dropAnswers(n.Tabs, replication.GetTimeout)
	for index := range uint64(16) {
		caller.Call(func(now core.Time) { _, _ = caller.Peer.Get(now, n.descriptor, 1000+index) })
	}
	n.checkGet(caller, version, replication.GetTimeout)
	n.Run(replication.GetTimeout + time.Second)
}

func TestCallThatHasOnlyAWithdrawnContentGetsTokensBesideNewerCalls(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		n, holder, version := startOutdatedHolder(t, seed)
		caller, withdrawn := n.ListClosestTabs(n.id)[6], coretest.FindVersion(fetch.FeedOf(holder.Peer.Feeds.Get(n.id)), version)
		// The first retries of these calls need more than all tokens.
		for index := range uint64(1000) {
			n.After(time.Duration(index)*time.Second/20, func() {
				var request driver.RequestID
				caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, n.descriptor, 1000+index) })
				n.After(5*time.Second, func() { caller.Peer.CancelGet(request) })
			})
		}
		n.Run(15 * time.Second)
		n.dropAnswers(n.Tabs, replication.SettleTime)
		otherGets := slices.Clone(caller.Peer.Replication.Gets)
		n.checkGet(caller, version, replication.GetTimeLimit)
		for _, get := range caller.Peer.Replication.Gets {
			if !slices.Contains(otherGets, get) {
				get.AddRecord(withdrawn)
			}
		}
		n.Run(replication.GetTimeout)
	}
}

func TestLateGetDoesNotReturnItsFirstAnswerAtOnce(t *testing.T) {
	t.Parallel()
	n, holder, version := startOutdatedHolder(t, 1)
	caller := n.ListClosestTabs(n.id)[6]
	n.dropAnswers(n.Tabs, replication.GetTimeLimit+time.Second)
	n.checkGet(caller, version, replication.GetTimeout)
	n.Run(replication.GetTimeLimit + time.Second)
	holder.RunAction(func(p *core.Internals) {
		answer := replication.GetQuery{Requester: caller.Peer.Env.ID, Version: version}
		p.Network.SendToPeer(caller.GetAddress(), wire.MsgGot, n.id, answer.Encode(), coretest.FindVersion(fetch.FeedOf(p.Feeds.Get(n.id)), version).Encoded)
	})
	n.Run(replication.GetTimeout)
}

// No root confirms in a mesh that has just lost half of its tabs.
func TestBusyCallerIsOnTimeWithoutAConfirmation(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, false, 300)
			n.Run(3 * time.Minute)
			last, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
			for _, tab := range closest[4:] {
				tab.IsStopped = true
			}
			n.Run(5 * time.Second)
			for version := last - 90; version <= last; version++ {
				n.checkGet(closest[version%2*3], version, replication.GetTimeLimit)
			}
			n.Run(replication.GetTimeLimit)
		})
	}
}

func TestAnsweredCallOfAHolderWithTwoRoutersEndsOnTime(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 3, false, 300)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	caller := closest[2]
	n.Loss = 0
	// The second mark is that of a cut which ends 4 s into the call.
	for _, delay := range []time.Duration{time.Second, 5 * time.Second} {
		n.After(delay, func() { caller.RunAction(func(p *core.Internals) { p.Replication.MarkEndedCutOff() }) })
	}
	n.After(time.Second, func() { n.checkGet(caller, version, replication.GetTimeLimit) })
	for end := n.Now + replication.GetTimeLimit + 2*time.Second; n.Now < end; n.Run(100 * time.Millisecond) {
		// A new root without a witness answers, and does not confirm.
		closest[0].RunAction(func(p *core.Internals) { replication.FeedOf(p.Feeds.Get(n.id)).Root.StartedAt = p.Env.Now })
		for _, tab := range closest {
			replication.FeedOf(tab.Peer.Feeds.Get(n.id)).EndWitness()
		}
	}
}
