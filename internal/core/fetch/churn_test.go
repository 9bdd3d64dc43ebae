package fetch_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestMemberOnASlowPathCausesNoSecondRequests(t *testing.T) {
	t.Parallel()
	n, descriptor, _, members := startPopularFeed(t, 1)
	members[0].PathDelay = 170 * time.Millisecond
	n.Run(5 * descriptor.Contract.Period)
	const roundCount = 40
	if count := n.CountRequests(roundCount * descriptor.Contract.Period); count > roundCount+1 {
		t.Errorf("%d versions cost %d requests, expected at most %d", roundCount, count, roundCount+1)
	}
}

func TestCountOfAPartialTreeDoesNotCallEveryWatcher(t *testing.T) {
	t.Parallel()
	n, descriptor, _, members := startPopularFeed(t, 1)
	id := descriptor.ComputeID("test")
	index := slices.IndexFunc(members, func(tab *coretest.Tab) bool { return fetch.FeedOf(tab.Peer.Feeds.Get(id)).SumWeights() == 1 })
	members[index].RunAction(func(p *core.Internals) {
		f := fetch.FeedOf(p.Feeds.Get(id))
		f.Election.Shortlist.Remove(members[(index+1)%len(members)].Peer.Env.ID, p.Env.Now, p.Env.Now)
		p.Fetch.SetReportedWatcherCount(f, 3)
		if threshold := p.Fetch.ComputeCallThreshold(f); threshold == 0 || threshold*45 > election.ShortlistSize {
			t.Errorf("the call for 1 vacancy brings %.1f of 45 watchers at %v, expected over 0 and at most %d", min(threshold, 1)*45, n.Now, election.ShortlistSize)
		}
	})
}

func TestUnconfirmedRootUnderLoadRefillsAnActiveShortlist(t *testing.T) {
	t.Parallel()
	n, descriptor, root, members := startPopularFeed(t, 1)
	id := descriptor.ComputeID("test")
	for _, holder := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Election != nil && f.Election.IsHolder }) {
		for _, tab := range members[2:] {
			fetch.FeedOf(holder.Peer.Feeds.Get(id)).Election.Shortlist.Remove(tab.Peer.Env.ID, 0, holder.Peer.Env.Now)
		}
	}
	root.RunAction(func(p *core.Internals) { p.Fetch.RunUnconfirmedLimitedCalls(fetch.FeedOf(p.Feeds.Get(id))) })
	// The next update, which would carry a call too, is 3 s away.
	n.Run(time.Second)
	if !slices.ContainsFunc(n.ListMembers(root, id), func(tab *coretest.Tab) bool { return !slices.Contains(members, tab) }) {
		t.Error("the root lists no new member 1s after its call, expected at least 1")
	}
}

func TestResignationArrivesWithTheByeThatOvertakesIt(t *testing.T) {
	t.Parallel()
	n, descriptor, root, members := startPopularFeed(t, 1)
	closed, id := members[2], descriptor.ComputeID("test")
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		if from == closed && wire.MessageType(packet[0]) != wire.MsgBye {
			packet[0] = byte(wire.MessageTypeCount)
		}
	}
	closed.Call(func(now core.Time) { closed.Peer.Close(now) })
	n.Run(4 * coretest.Latency)
	for _, tab := range []*coretest.Tab{root, members[0], members[4]} {
		if slices.Contains(n.ListMembers(tab, id), closed) {
			t.Errorf("tab %d lists the member that has closed, expected it to have its resignation", tab.Index)
		}
	}
}

func TestSilentFirstMemberRemovesAllThatHaveCrashed(t *testing.T) {
	t.Parallel()
	n, descriptor, _, members := startPopularFeed(t, 1)
	id := descriptor.ComputeID("test")
	for _, tab := range members {
		tab.RunAction(func(p *core.Internals) { p.Fetch.RecordReportedRelayFailure(fetch.FeedOf(p.Feeds.Get(id))) })
	}
	members[0].IsStopped, members[3].IsStopped = true, true
	if count := n.CountRequests(descriptor.Contract.Period*3/4 + 50*time.Millisecond); count != 1 {
		t.Errorf("%d requests were made until 50ms after the publication, expected 1", count)
	}
	n.Run(time.Second)
	if listed := n.ListMembers(members[1], id); slices.Contains(listed, members[3]) || !slices.Contains(listed, members[2]) || !slices.Contains(listed, members[4]) {
		t.Errorf("the fetcher lists %d members, expected the 3 that run and not the fourth, which has crashed", len(listed))
	}
}

func TestListOfAFormerHolderBringsNoMemberBack(t *testing.T) {
	t.Parallel()
	n, descriptor, root, members := startPopularFeed(t, 1)
	id, departed := descriptor.ComputeID("test"), members[0].Peer.Env.ID+2
	f := fetch.FeedOf(root.Peer.Feeds.Get(id))
	outdated := f.Election.Round
	n.Run(3 * descriptor.Contract.Period)
	root.RunAction(func(p *core.Internals) {
		current := f.Election.Round
		if p.Fetch.MergeListedRound(f, outdated, departed); f.Election.Shortlist.Contains(departed) {
			t.Error("the root lists a member of a round that ended 3 periods ago, expected it to ignore that list")
		}
		p.Fetch.StartRound(f, outdated)
		p.Fetch.MergeListedRound(f, outdated, departed)
		if p.Fetch.MergeListedRound(f, current, members[0].Peer.Env.ID); f.Election.Shortlist.Contains(departed) {
			t.Error("a root that has missed 3 results keeps a member that the current list omits, expected it to remove that member")
		}
	})
}

func TestCrashedMemberIsReplacedBeforeItsTurn(t *testing.T) {
	t.Parallel()
	// These members have no links to each other, and no readiness reports.
	n, descriptor := coretest.NewNetwork(t, 50), coretest.NewDescriptor("eth")
	n.Loss, descriptor.Contract.Period = 0, 4*time.Second
	id, holders, _ := n.StartWatchers(descriptor, 20)
	members := n.ListMembers(holders[0], id)
	crashed, version := members[4], n.GetVersion(descriptor)
	// An unchanged answer keeps the ranking.
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return n.SignResponse(descriptor, version, time.Duration(version)*descriptor.Contract.Period)
	}
	crashed.IsStopped = true
	n.Run(15 * time.Second)
	for _, tab := range append(members[:3:3], holders...) {
		if f := fetch.FeedOf(tab.Peer.Feeds.Get(id)); f.Election.Shortlist.Contains(crashed.Peer.Env.ID) {
			t.Errorf("tab %d lists the last member 15s after its crash, expected it to have removed that member", tab.Index)
		}
	}
}

func TestVolunteerThatNeverJoinsLosesItsEntry(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 20), coretest.NewDescriptor("eth")
	descriptor.Contract.Period = 9 * time.Second
	id, holders, _ := n.StartWatchers(descriptor, 3)
	n.Run(descriptor.Contract.Period / 2)
	root, volunteer := holders[0], wire.Address{Peer: 3, Gateway: 3}
	f := fetch.FeedOf(root.Peer.Feeds.Get(id))
	root.RunAction(func(p *core.Internals) {
		if !p.Fetch.Register(f, &network.Routed{Origin: volunteer, Stamp: p.Env.Now}) {
			t.Fatal("Register returned false for a shortlist with vacancies, expected true")
		}
	})
	// The next result is over 6 s away.
	n.Run(6 * time.Second)
	root.RunAction(func(p *core.Internals) { p.Fetch.ReconcileElection(f) })
	if f.Election.Shortlist.Contains(volunteer.Peer) {
		t.Error("the root lists a volunteer 6s after its only registration, expected it to have removed that volunteer")
	}
}

func TestRootRefillsADepletedShortlistBeforeTheNextUpdate(t *testing.T) {
	t.Parallel()
	n, descriptor, root, members := startPopularFeed(t, 1)
	id := descriptor.ComputeID("test")
	for _, tab := range members[2:] {
		tab.RunAction(func(p *core.Internals) { p.Fetch.Resign(fetch.FeedOf(p.Feeds.Get(id))) })
	}
	// The next update is 3 s away.
	if n.Run(2500 * time.Millisecond); len(n.ListMembers(root, id)) <= 2 {
		t.Errorf("the root lists %d members 2.5s after 3 of 5 have resigned, expected more than 2", len(n.ListMembers(root, id)))
	}
}

func TestMemberWhosePathBecomesSlowResigns(t *testing.T) {
	t.Parallel()
	n, descriptor, root, members := startPopularFeed(t, 1)
	slow := members[0]
	slow.PathDelay = 170 * time.Millisecond
	if n.Run(15 * descriptor.Contract.Period); slices.Contains(n.ListMembers(root, descriptor.ComputeID("test")), slow) {
		t.Errorf("a tab whose path is %v longer is still a member after 15 rounds, expected it to have resigned", slow.PathDelay)
	}
}

func TestAnnouncementReachesAnUnlinkedMemberThroughAnother(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewSeededNetwork(t, 1, 50), coretest.NewDescriptor("eth")
	n.Loss, descriptor.Contract.Timing = 0, record.TimingSampled
	id := n.SubscribeAll(descriptor)
	n.Run(40 * time.Second)
	members := n.ListMembers(n.ListRoots(id)[0], id)
	fetcher, unlinked := members[0], members[4]
	fetcher.RunAction(func(p *core.Internals) { p.Network.CloseLink(p.Network.Links.GetByPeer(unlinked.Peer.Env.ID)) })
	// No route leads to it, and only the second member can reach it.
	list := &fetch.FeedOf(fetcher.Peer.Feeds.Get(id)).Election.Shortlist
	list.Hear(wire.Address{Peer: unlinked.Peer.Env.ID, Gateway: members[3].Peer.Env.ID}, fetcher.Peer.Env.Now, fetcher.Peer.Env.Now)
	n.IsCut = func(from, to *coretest.Tab) bool { return to == unlinked && from != members[1] }
	fetcher.RunAction(func(p *core.Internals) { p.Fetch.AnnounceRequest(fetch.FeedOf(p.Feeds.Get(id))) })
	n.Run(5 * coretest.Latency / 2)
	if fetch.FeedOf(unlinked.Peer.Feeds.Get(id)).Election.Shortlist.CountAnnounced() == 0 {
		t.Errorf("the unlinked member has not heard of the request after %v, expected another member to pass it on", 5*coretest.Latency/2)
	}
}

func TestReservationEndsWithItsMembersResignation(t *testing.T) {
	t.Parallel()
	n, descriptor, root, members := startPopularFeed(t, 1)
	id := descriptor.ComputeID("test")
	list, now := &fetch.FeedOf(root.Peer.Feeds.Get(id)).Election.Shortlist, root.Peer.Env.Now
	list.Reserve(members[4].Peer.Env.ID, now, now+2*time.Second)
	n.Run(coretest.Latency)
	members[4].RunAction(func(p *core.Internals) { p.Fetch.Resign(fetch.FeedOf(p.Feeds.Get(id))) })
	if n.Run(4 * coretest.Latency); !list.Reserve(members[3].Peer.Env.ID, root.Peer.Env.Now, now+2*time.Second) {
		t.Error("Reserve returned false after the member with the reservation has resigned, expected true")
	}
}

func TestReplyWithAReservationKeepsTheMembersPosition(t *testing.T) {
	t.Parallel()
	_, descriptor, _, members := startPopularFeed(t, 1)
	members[0].RunAction(func(p *core.Internals) {
		f := fetch.FeedOf(p.Feeds.Get(descriptor.ComputeID("test")))
		own, other := election.Member{Address: members[0].GetAddress()}, election.Member{Address: members[1].GetAddress()}
		f.Election.Shortlist = election.Shortlist{}
		p.Fetch.StartRound(f, f.Election.Round)
		f.Election.Shortlist.Merge([]election.Member{own, other}, false, p.Env.Now)
		if p.Fetch.MergeGrantedReservation(f, other, own); !f.Election.Shortlist.IsFirst(p.Env.ID) {
			t.Error("the member with the reservation has moved behind another, expected it to stay first")
		}
	})
}

func TestRootInAReloadCallsForEachNewVacancyAtOnce(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 80), coretest.NewDescriptor("eth")
	n.Loss = 0
	id, holders, _ := n.StartWatchers(descriptor, 72)
	root, members, callCount := holders[0], n.ListMembers(holders[0], id), 0
	var call wire.Writer
	call.PutUint64(uint64(id))
	call.PutRaw([]byte{1, byte(driver.StatusLive)})
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		callCount += driver.CompareBools(from == root && bytes.Contains(packet, call.Bytes), false)
	}
	// The closes of neighboring routers show the reload.
	for _, tab := range n.ListClosestTabs(id)[3:8] {
		tab.Call(func(now core.Time) { tab.Peer.Close(now) })
	}
	n.Run(2 * coretest.Latency)
	for index, tab := range members[3:] {
		callCount = 0
		root.RunAction(func(p *core.Internals) {
			f := fetch.FeedOf(p.Feeds.Get(id))
			f.Election.Shortlist.Remove(tab.Peer.Env.ID, p.Env.Now, p.Env.Now)
			p.Fetch.RunUnconfirmedLimitedCalls(f)
		})
		if callCount == 0 {
			t.Errorf("the root has sent no call for vacancy %d, expected at least 1", index+1)
		}
	}
}
