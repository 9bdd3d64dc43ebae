package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func requestInventory(holder *coretest.Tab, id core.FeedID) {
	holder.RunAction(func(p *core.Internals) {
		replication.FeedOf(p.Feeds.Get(id)).Holding.RequestInventory(p.Env.Now)
		p.Feeds.Schedule(p.Feeds.Get(id))
	})
}

// countOriginated counts the messages of kind that each tab originates from now on.
func countOriginated(n *coretest.Network, kind wire.MessageType) map[*coretest.Tab]int {
	counts := map[*coretest.Tab]int{}
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		info, _ := transport.InspectPacket(packet)
		info.ForEachMessage(func(sent wire.MessageType, body []byte) {
			if sent == kind && info.Type != wire.MsgFragment && from.Peer.Network.DecodeRouted(kind, &wire.Reader{Bytes: body}, nil).Origin.Peer == from.Peer.Env.ID {
				counts[from]++
			} else if sent == kind && info.Type == wire.MsgFragment {
				counts[from]++
			}
		})
	}
	return counts
}

func TestRootWaitsForARequestedVersionAndThenAsksAnotherHolder(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 8), coretest.NewDescriptor("eth")
	n.Loss = 0
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	first, second := closest[6], closest[7]
	storeOnlyCopy(n, first, descriptor)
	storeOnlyCopy(n, second, descriptor)
	counts := countOriginated(n, wire.MsgCopy)
	requestInventory(first, id)
	n.Run(coretest.Latency / 2)
	first.IsStopped = true
	n.Run(1500 * time.Millisecond)
	requestInventory(second, id)
	if n.Run(time.Second); counts[second] > 0 {
		t.Errorf("the second holder has sent %d copies while the first one's may be queued, expected 0", counts[second])
	}
	if n.Run(2 * time.Second); replication.FeedOf(closest[0].Peer.Feeds.Get(id)).Holding.GetLatest() == nil {
		t.Error("the root lacks the version 4.5 s after the first holder has crashed")
	}
}

func TestFormerHolderReportsOftenOnlyToARootThatLackedItsVersions(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 60), coretest.NewDescriptor("eth")
	n.Loss = 0
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	var holders []*coretest.Tab
	for _, tab := range closest[driver.HolderCount:] {
		if tab.Peer.Network.Links.GetByPeer(closest[0].Peer.Env.ID) == nil && len(holders) < 2 {
			holders = append(holders, tab)
		}
	}
	counts := countOriginated(n, wire.MsgInventory)
	var reportCounts []int
	for _, holder := range holders {
		storeOnlyCopy(n, holder, descriptor)
		requestInventory(holder, id)
		n.Run(13 * time.Second)
		reportCounts = append(reportCounts, counts[holder])
	}
	if reportCounts[0] < 5 || reportCounts[1] > 3 {
		t.Errorf("the only holder and a later one sent %v inventories in 13 s, expected at least 5 and at most 3", reportCounts)
	}
}

func TestCopiesDoNotMakeAPeerBusy(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 2)
	n.LimitUplinks(transport.AssumedUplinkRate)
	sender := n.Tabs[0]
	sentBytes := sender.Peer.Env.Stats.SentBytes
	for range 30 {
		sender.RunAction(func(p *core.Internals) {
			p.Network.Send(p.Network.Links.GetUsable(n.Tabs[1].Peer.Env.ID), network.Message{Kind: wire.MsgCopy, Head: make([]byte, 10_000)})
		})
		n.Run(100 * time.Millisecond)
	}
	if sentBytes = sender.Peer.Env.Stats.SentBytes - sentBytes; sentBytes < 200_000 || sender.Peer.Network.IsBusy() {
		t.Errorf("IsBusy is %t after %d bytes of copies in 3 s, expected false after at least 200,000", sender.Peer.Network.IsBusy(), sentBytes)
	}
}

func TestSparesOfANewRootGetNoOldVersions(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 100)
	n.Run(2 * time.Minute)
	n.Loss, n.isHalted = 0, true
	n.Run(10 * time.Second)
	closest := n.ListClosestTabs(n.id)
	// The root knows as little as a new one, and its replicas answer later than a spare.
	closest[1].PathDelay, closest[2].PathDelay = 100*time.Millisecond, 100*time.Millisecond
	versions := replication.FeedOf(closest[0].Peer.Feeds.Get(n.id)).Holding.History.Versions()
	for index := range versions {
		versions[index].Holders, versions[index].IsSaved = nil, false
	}
	n.Run(10 * time.Second)
	if spare := coretest.GetDisk(closest[driver.HolderCount]); !n.hasPublication(spare, len(n.publications)-1) || n.hasPublication(spare, len(n.publications)/2) {
		t.Errorf("the spare has %d entries, expected only the last versions of %d", len(spare.Entries), len(n.publications))
	}
}
