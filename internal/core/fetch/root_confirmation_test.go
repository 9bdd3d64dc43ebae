package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func subscribeToFeeds(tab *coretest.Tab, count int) (descriptors []*core.Descriptor) {
	for index := range count {
		descriptors = append(descriptors, coretest.NewDescriptor(fmt.Sprint("feed", index)))
		tab.Subscribe(descriptors[index], driver.SubscribeOptions{})
	}
	return descriptors
}

// addTabWhere starts tabs until one has an id that isSuitable accepts, and stops the others.
func addTabWhere(n *coretest.Network, isSuitable func(core.PeerID) bool) *coretest.Tab {
	for {
		tab := n.AddTab(driver.Options{})
		if tab.IsStopped = !isSuitable(tab.Peer.Env.ID); !tab.IsStopped {
			return tab
		}
	}
}

func TestEveryFeedOfAHealthyMeshStarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(90) {
		n := coretest.NewSeededNetwork(t, seed, 2+int(seed%15))
		descriptors := subscribeToFeeds(n.Tabs[0], 8)
		n.Run(8 * time.Second)
		for _, descriptor := range descriptors {
			n.RequireLive(n.Tabs[:1], descriptor)
		}
	}
}

// Each other router expects more routers in that half, and passes the root's lookups on at random.
func TestRouterAloneInItsHalfOfTheIDSpaceIsConfirmed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 0)
		for index := range 12 {
			addTabWhere(n, func(id core.PeerID) bool { return (index == 0 && id>>63 == 1) || (index > 0 && id>>60 == 0) })
			n.Run(2 * time.Second)
		}
		n.Run(20 * time.Second)
		watcher := n.ListRunning()[1]
		descriptors := subscribeToFeeds(watcher, 8)
		n.Run(10 * time.Second)
		for _, descriptor := range descriptors {
			n.RequireLive([]*coretest.Tab{watcher}, descriptor)
		}
	}
}

func TestLookupsOfARootDoNotGrowWithItsFeeds(t *testing.T) {
	t.Parallel()
	countLookups := func(feedCount int) (count int) {
		n := coretest.NewNetwork(t, 6)
		n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
			count += driver.CompareBools(wire.MessageType(packet[0]) == wire.MsgFind, false)
		}
		subscribeToFeeds(n.Tabs[0], feedCount)
		n.Run(45 * time.Second)
		return count
	}
	if few, many := countLookups(12), countLookups(60); many > 2*few {
		t.Errorf("the lookups for 60 feeds took %d packets, expected at most twice the %d for 12", many, few)
	}
}

func TestNewRootGetsTheShortlistAndTheLedgerFromTheFormerOne(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 30), coretest.NewDescriptor("eth")
	n.Loss, descriptor.Contract.Period = 0, 20*time.Second
	id, holders, watchers := n.StartWatchers(descriptor, 10)
	n.Run(descriptor.Contract.Period * 3 / 10)
	before := len(n.RequestTimes)
	closer := addTabWhere(n, func(peer core.PeerID) bool { return peer^core.PeerID(id) < holders[0].Peer.Env.ID^core.PeerID(id) })
	n.RunUntil("the former root has ended its role", func() bool { return fetch.FeedOf(holders[0].Peer.Feeds.Get(id)).Root == nil })
	// That allows for one retransmission, and not for a lookup and a read.
	n.Run(5 * coretest.Latency)
	f := fetch.FeedOf(closer.Peer.Feeds.Get(id))
	if f == nil || !f.Election.HasRound() || f.Election.Ledger.IsEmpty() || len(n.ListMembers(closer, id)) < len(n.ListMembers(holders[0], id)) {
		t.Fatal("the new root lacks the round, the ledger or a member after the hand-over")
	}
	n.Run(2 * descriptor.Contract.Period)
	if n.RequireLive(watchers, descriptor); len(n.RequestTimes)-before != 2 {
		t.Errorf("2 updates cost %d requests, expected 2", len(n.RequestTimes)-before)
	}
}

// A watcher count that is far too low makes the threshold admit every watcher.
func TestRootUnderLoadGetsFewVolunteersWhateverItsWatcherCount(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 40), coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	root := n.ListClosestTabs(id)[0]
	root.Peer.SetFaults(driver.Faults{EstimateFactor: 0.01})
	volunteers := map[*coretest.Tab]bool{}
	for step := range 500 {
		root.RunAction(func(p *core.Internals) {
			p.Network.Send(p.Network.SelectRandomRouter(), network.Message{Kind: wire.MsgUnsubscribe, Head: make([]byte, 1000)})
		})
		if step == 200 {
			n.SubscribeAll(descriptor)
		}
		n.Run(15 * time.Millisecond)
		for _, tab := range n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.Membership != nil }) {
			volunteers[tab] = true
		}
	}
	if n.RequireLive(n.Tabs, descriptor); len(volunteers) > 2*election.ShortlistSize {
		t.Errorf("%d of 40 watchers volunteered, expected at most %d", len(volunteers), 2*election.ShortlistSize)
	}
}
