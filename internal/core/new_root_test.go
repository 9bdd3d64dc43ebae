package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
)

func TestWaitOfNewRootsCountsFromEachSplit(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 120)
	n.run(20 * time.Second)
	requireWait := func(expected bool) {
		t.Helper()
		for _, tab := range n.tabs {
			p := tab.peer
			if isWaiting := p.fetch.MayHaveCompetingRoot(newTestFeed(func(f *fetch.Feed) { f.ID, f.Root = FeedID(p.env.ID), &replication.RootState{StartedAt: p.env.Now} })); isWaiting != expected {
				t.Fatalf("mayHaveCompetingRoot is %t for tab %d with a share of %.2f at %v, expected %t", isWaiting, tab.index, p.network.GetShare(), n.now, expected)
			}
		}
	}
	for _, sideCount := range []int{2, 4} {
		n.partition(func(tab *testTab) int { return tab.index % sideCount })
		for _, tab := range n.tabs {
			tab.call(func(now Time) {
				tab.peer.beginCall(now)
				tab.peer.network.OpenSample()
				tab.peer.finishCall()
			})
		}
		n.run(5 * time.Second)
		requireWait(true)
		n.run(20 * time.Second)
		requireWait(false)
	}
}

func TestExhaustedLedgerOfAReplacedVersionDoesNotStopAFeed(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 60), newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	root := n.listRoots(id)[0]
	outdated := fetch.FeedOf(root.peer.feeds.Get(id)).Election.Record
	n.run(20*time.Second - n.now%descriptor.Contract.Period + descriptor.Contract.Period*3/4)
	var names []election.Member
	for _, tab := range n.listTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Membership != nil }) {
		tab.isStopped = true
		// No holder has a link to these ids, so only a timeout removes them.
		names = append(names, election.Member{Address: address{Peer: tab.peer.env.ID + 2, Gateway: tab.peer.env.ID}, IsRanked: true})
	}
	for _, tab := range n.listTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil }) {
		p, e := tab.peer, fetch.FeedOf(tab.peer.feeds.Get(id)).Election
		e.Record, e.Ledger, e.Shortlist = outdated, schedule.Ledger{}, election.Shortlist{}
		p.fetch.StartRound(fetch.FeedOf(p.feeds.Get(id)), e.Round)
		e.Shortlist.Merge(names, false, p.env.Now)
		for index := range uint32(schedule.MaxRequestsPerVersion) {
			e.Ledger.Settle(index+1, p.env.Now-20*time.Second, schedule.Answer{Kind: min(schedule.AnswerNew+schedule.AnswerKind(index), schedule.AnswerSame), UpdateCount: 1})
		}
	}
	n.run(20 * time.Second)
	n.requireLive(n.listRunning(), descriptor)
}

func TestLeafLearnsOfASmallRiseThatAllowsAnotherRequest(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 12)
	leaf := n.addTab(driver.Options{IsMobile: true})
	n.run(20 * time.Second)
	n.stopTracker()
	n.loss = 0
	for _, deficit := range []float64{1.42, 1.35} {
		for _, tab := range slices.DeleteFunc(n.listRunning(), func(tab *testTab) bool { return tab == leaf }) {
			tab.call(func(now Time) {
				p := tab.peer
				p.beginCall(now)
				p.network.Share.Account.Inherit(p.env.Now, share.State{Grant: 1, Deficit: deficit}, share.Limit{})
				p.network.AnnounceShare()
				p.finishCall()
			})
		}
		n.run(2 * testLatency)
	}
	n.requireShare([]*testTab{leaf}, 0.25, 0.26)
}

func TestReplyPostponesADueRequestOnceForMissedFailures(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	id := n.subscribeAll(newTestDescriptor("eth"))
	n.run(20 * time.Second)
	p := n.listRoots(id)[0].peer
	f := fetch.FeedOf(p.feeds.Get(id))
	e := f.Election
	e.Failures.Add(election.Failure{Device: 1, IsProven: true})
	e.AnsweredAt = p.env.Now
	e.Plan.SetDueTime(p.env.Now)
	reply, expected := fetch.RoundReply{HasState: true, HasRound: true, Round: e.Round}, p.env.Now+5*time.Second
	reply.Round.Failure = driver.StatusProviderFailed
	for index := range 2 {
		reply.Round.Plan.SetDueTime(p.env.Now + 5*time.Second)
		if p.fetch.MergeReply(f, &reply); e.GetDueTime() != expected {
			t.Fatalf("the due time after reply %d differs by %v from that of the first, expected 0", index+1, e.GetDueTime()-expected)
		}
		p.env.Now = expected
	}
}

func TestCountOfAQuietVersionOutlastsAllItsLedgers(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 60), newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20*time.Second - n.now%descriptor.Contract.Period)
	version, publishedAt, requestCount := n.getVersion(descriptor), n.now, 0
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		requestCount++
		return n.signResponse(descriptor, version, publishedAt)
	}
	n.run(30 * time.Second)
	for _, tab := range n.listTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil && f.Election.Record.Compare(f.Record) == 0 }) {
		tab.isStopped = true
	}
	earlierCount := requestCount
	if n.run(8 * time.Minute); requestCount == earlierCount || requestCount > schedule.MaxRequestsPerVersion {
		t.Errorf("the version had %d requests, expected %d to %d", requestCount, earlierCount+1, schedule.MaxRequestsPerVersion)
	}
}
