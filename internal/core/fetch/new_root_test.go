package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestWaitOfNewRootsCountsFromEachSplit(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 120)
	n.Run(20 * time.Second)
	requireWait := func(expected bool) {
		t.Helper()
		for _, tab := range n.Tabs {
			p := tab.Peer
			if isWaiting := p.Fetch.MayHaveCompetingRoot(coretest.NewFeed(func(f *fetch.Feed) {
				f.ID, f.Root = core.FeedID(p.Env.ID), &replication.RootState{StartedAt: p.Env.Now}
			})); isWaiting != expected {
				t.Fatalf("mayHaveCompetingRoot is %t for tab %d with a share of %.2f at %v, expected %t", isWaiting, tab.Index, p.Network.GetShare(), n.Now, expected)
			}
		}
	}
	for _, sideCount := range []int{2, 4} {
		n.Partition(func(tab *coretest.Tab) int { return tab.Index % sideCount })
		for _, tab := range n.Tabs {
			tab.Call(func(now core.Time) {
				tab.Peer.BeginCall(now)
				tab.Peer.Network.OpenSample()
				tab.Peer.FinishCall()
			})
		}
		n.Run(5 * time.Second)
		requireWait(true)
		n.Run(20 * time.Second)
		requireWait(false)
	}
}

func TestExhaustedLedgerOfAReplacedVersionDoesNotStopAFeed(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 60), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	root := n.ListRoots(id)[0]
	outdated := fetch.FeedOf(root.Peer.Feeds.Get(id)).Election.Record
	n.Run(20*time.Second - n.Now%descriptor.Contract.Period + descriptor.Contract.Period*3/4)
	var names []election.Member
	for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Membership != nil }) {
		tab.IsStopped = true
		// No holder has a link to these ids, so only a timeout removes them.
		names = append(names, election.Member{Address: wire.Address{Peer: tab.Peer.Env.ID + 2, Gateway: tab.Peer.Env.ID}, IsRanked: true})
	}
	for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil }) {
		p, e := tab.Peer, fetch.FeedOf(tab.Peer.Feeds.Get(id)).Election
		e.Record, e.Ledger, e.Shortlist = outdated, ledger.Ledger{}, election.Shortlist{}
		p.Fetch.StartRound(fetch.FeedOf(p.Feeds.Get(id)), e.Round)
		e.Shortlist.Merge(names, false, p.Env.Now)
		for index := range uint32(ledger.MaxRequestsPerVersion) {
			e.Ledger.Settle(index+1, p.Env.Now-20*time.Second, ledger.Answer{Kind: ledger.AnswerNew, Version: ledger.ComputeKey(&descriptor.Contract, outdated), UpdateCount: 1})
		}
	}
	n.Run(20 * time.Second)
	n.RequireLive(n.ListRunning(), descriptor)
}

func TestLeafLearnsOfASmallRiseThatAllowsAnotherRequest(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 12)
	leaf := n.AddTab(driver.Options{IsMobile: true})
	n.Run(20 * time.Second)
	n.StopTracker()
	n.Loss = 0
	for _, deficit := range []float64{1.42, 1.35} {
		for _, tab := range slices.DeleteFunc(n.ListRunning(), func(tab *coretest.Tab) bool { return tab == leaf }) {
			tab.Call(func(now core.Time) {
				p := tab.Peer
				p.BeginCall(now)
				p.Network.Share.Account.Inherit(p.Env.Now, share.State{Grant: 1, Deficit: deficit}, share.Limit{})
				p.Network.AnnounceShare()
				p.FinishCall()
			})
		}
		n.Run(2 * coretest.Latency)
	}
	n.RequireShare([]*coretest.Tab{leaf}, 0.25, 0.26)
}

func TestReplyPostponesADueRequestOnceForMissedFailures(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	id := n.SubscribeAll(coretest.NewDescriptor("eth"))
	n.Run(20 * time.Second)
	p := n.ListRoots(id)[0].Peer
	f := fetch.FeedOf(p.Feeds.Get(id))
	e := f.Election
	e.Failures.Add(election.Failure{Device: 1, IsProven: true})
	e.AnsweredAt = p.Env.Now
	e.Plan.SetDueTime(p.Env.Now)
	reply, expected := fetch.RoundReply{HasState: true, HasRound: true, Round: e.Round}, p.Env.Now+5*time.Second
	reply.Round.Failure = driver.StatusProviderFailed
	for index := range 2 {
		reply.Round.Plan.SetDueTime(p.Env.Now + 5*time.Second)
		if p.Fetch.MergeReply(f, &reply); e.GetDueTime() != expected {
			t.Fatalf("the due time after reply %d differs by %v from that of the first, expected 0", index+1, e.GetDueTime()-expected)
		}
		p.Env.Now = expected
	}
}

func TestCountOfAQuietVersionOutlastsAllItsLedgers(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 60), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20*time.Second - n.Now%descriptor.Contract.Period)
	version, publishedAt, requestCount := n.GetVersion(descriptor), n.Now, 0
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		requestCount++
		return n.SignResponse(descriptor, version, publishedAt)
	}
	n.Run(30 * time.Second)
	for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil && f.Election.Record.Compare(f.Record) == 0 }) {
		tab.IsStopped = true
	}
	earlierCount := requestCount
	if n.Run(8 * time.Minute); requestCount == earlierCount || requestCount > ledger.MaxRequestsPerVersion {
		t.Errorf("the version had %d requests, expected %d to %d", requestCount, earlierCount+1, ledger.MaxRequestsPerVersion)
	}
}
