package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// startOutdatedHolder returns a tab that is far from the feed, and has only the withdrawn content of version.
// It reports that to nobody, so no root sends it the replacement.
func startOutdatedHolder(t *testing.T, seed uint64) (n *savedNetwork, holder *testTab, version uint64) {
	n = newSavedNetwork(t, seed, 8, false, 300)
	version, holder = n.waitUntilSaved(), n.listClosestTabs(n.id)[7]
	withdrawn := findVersion(fetch.FeedOf(n.listRoots(n.id)[0].peer.feeds.Get(n.id)), version)
	n.nextVersion = version
	n.waitUntilSaved()
	n.run(20 * time.Second)
	holder.runAction(func(p *Peer) {
		f := fetch.FeedOf(p.feeds.Get(n.id))
		p.replication.DropHolding(f.AsReplication())
		p.replication.OpenHolding(f.AsReplication()).History.Add(withdrawn, store.Times{StoredAt: p.env.Now}, p.env.Now)
		f.Holding.MaintainAt = never
	})
	return n, holder, version
}

// dropAnswers makes tabs lose their answers for duration, as a full queue does.
func (n *savedNetwork) dropAnswers(tabs []*testTab, duration time.Duration) {
	for _, tab := range tabs {
		tab.peer.env.Faults.RewriteRecord = func(FeedID, []byte) []byte { return nil }
		n.after(duration, func() { tab.peer.env.Faults.RewriteRecord = nil })
	}
}

func checkGetWithLateAnswers(t *testing.T, seed uint64, otherCallCount int) {
	n, caller, version := startOutdatedHolder(t, seed)
	n.dropAnswers(n.tabs, replication.SettleTime+time.Second)
	for index := range otherCallCount {
		caller.call(func(now Time) { _, _ = caller.peer.Get(now, n.descriptor, uint64(1000+index)) })
	}
	n.checkGet(caller, version, replication.GetTimeout)
	n.run(replication.GetTimeout)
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
	n.dropAnswers(n.tabs, replication.GetTimeout)
	n.checkGet(caller, version, replication.GetTimeout)
	n.run(replication.GetTimeout + time.Second)
}

func TestBusyCallerReturnsNoWithdrawnContentIfAllAnswersWithTheRootsContentAreLost(t *testing.T) {
	t.Parallel()
	n, caller, version := startOutdatedHolder(t, 1)
	n.dropAnswers(n.tabs, replication.GetTimeout)
	for index := range uint64(16) {
		caller.call(func(now Time) { _, _ = caller.peer.Get(now, n.descriptor, 1000+index) })
	}
	n.checkGet(caller, version, replication.GetTimeout)
	n.run(replication.GetTimeout + time.Second)
}

func TestCallerWithAWithdrawnContentDoesNotReturnItBesideNewerCalls(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		n, holder, version := startOutdatedHolder(t, seed)
		caller, withdrawn := n.listClosestTabs(n.id)[6], findVersion(fetch.FeedOf(holder.peer.feeds.Get(n.id)), version)
		// The first retries of these calls need more than all tokens.
		for index := range uint64(1000) {
			n.after(time.Duration(index)*time.Second/20, func() {
				var request driver.RequestID
				caller.call(func(now Time) { request, _ = caller.peer.Get(now, n.descriptor, 1000+index) })
				n.after(5*time.Second, func() { caller.peer.CancelGet(request) })
			})
		}
		n.run(15 * time.Second)
		n.dropAnswers(n.tabs, replication.SettleTime)
		n.checkGet(caller, version, replication.GetTimeout)
		caller.peer.replication.Gets[len(caller.peer.replication.Gets)-2].AddRecord(withdrawn)
		n.run(replication.GetTimeout + time.Second)
	}
}

func TestLateGetDoesNotReturnItsFirstAnswerAtOnce(t *testing.T) {
	t.Parallel()
	n, holder, version := startOutdatedHolder(t, 1)
	caller := n.listClosestTabs(n.id)[6]
	n.dropAnswers(n.tabs, replication.GetTimeLimit+time.Second)
	n.checkGet(caller, version, replication.GetTimeout)
	n.run(replication.GetTimeLimit + time.Second)
	holder.runAction(func(p *Peer) {
		answer := replication.GetQuery{Requester: caller.peer.env.ID, Version: version}
		p.network.SendToPeer(caller.getAddress(), wire.MsgGot, n.id, answer.Encode(), findVersion(fetch.FeedOf(p.feeds.Get(n.id)), version).Encoded)
	})
	n.run(replication.GetTimeout)
}

// No root confirms in a mesh that has just lost half of its tabs.
func TestBusyCallerIsOnTimeWithoutAConfirmation(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 8, false, 300)
			n.run(3 * time.Minute)
			last, closest := n.waitUntilSaved(), n.listClosestTabs(n.id)
			for _, tab := range closest[4:] {
				tab.isStopped = true
			}
			n.run(5 * time.Second)
			for version := last - 90; version <= last; version++ {
				n.checkGet(closest[version%2*3], version, replication.GetTimeLimit)
			}
			n.run(replication.GetTimeLimit)
		})
	}
}
