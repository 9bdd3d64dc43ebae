package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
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
	root.RunAction(func(p *core.Internals) {
		f := fetch.FeedOf(p.Feeds.Get(id))
		f.Election.Shortlist.Remove(members[4].Peer.Env.ID, p.Env.Now, p.Env.Now)
		p.Fetch.RunUnconfirmedLimitedCalls(f)
	})
	members[4].IsStopped = true
	// The next update, which would carry a call too, is 3 s away.
	n.Run(time.Second)
	if count := len(n.ListMembers(root, id)); count != election.ShortlistSize {
		t.Errorf("the root lists %d members 1s after its call, expected %d", count, election.ShortlistSize)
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
