package replication_test

import (
	"fmt"
	"slices"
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

func countSentPackets(tabs []*coretest.Tab, kinds ...wire.MessageType) (count int) {
	for _, tab := range tabs {
		for _, kind := range kinds {
			count += int(tab.Peer.Env.Stats.SentPacketsByMessage[kind])
		}
	}
	return count
}

func TestRootThatHasLostOneReplicaConfirms(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, seed, 48, false, 300)
			version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
			// No witness outlasts these losses.
			for _, replica := range closest[1:7] {
				n.Run(5 * time.Second)
				replica.IsStopped = true
			}
			n.Run(2 * time.Second)
			request, _ := closest[0].StartGets(n.descriptor, version, nil)
			if n.Run(2 * replication.GetRetryInterval); len(closest[0].ListFound(request)) == 0 {
				t.Errorf("Get has not ended with a content after %v", 2*replication.GetRetryInterval)
			}
		})
	}
}

func TestUnconfirmedCallFloodsADamagedMeshOnceAndEndsPromptly(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 30, false, 300)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	// Without a tracker the share stays reduced, so no root confirms.
	n.StopTracker()
	caller := closest[14]
	for index, tab := range closest {
		tab.IsStopped = index > driver.HolderCount && index%2 == 1
	}
	n.RunUntil("the caller and the root know of the loss", func() bool {
		return closest[0].Peer.Network.GetRecordedShare() < 0.75 && caller.Peer.Network.GetRecordedShare() < 0.75
	})
	n.Run(5 * time.Second)
	var request driver.RequestID
	caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, n.descriptor, version) })
	// A flood has up to 128 messages, and reaches the 17 running tabs with fewer. The routed attempts take about 35.
	const maxPacketCount = 128
	floodCount, routedCount, floodedAttempts := 0, 0, map[int]bool{}
	n.OnPacket = func(_, to *coretest.Tab, packet []byte) {
		info, _ := transport.InspectPacket(packet)
		info.ForEachMessage(func(kind wire.MessageType, body []byte) {
			if kind != wire.MsgGet {
				return
			}
			if attempt, isInFlood := replication.InspectGet(to.Peer.Network.DecodeRouted(kind, &wire.Reader{Bytes: body}, nil)); isInFlood {
				floodCount, floodedAttempts[attempt] = floodCount+1, true
			} else {
				routedCount++
			}
		})
	}
	n.Run(4 * time.Second)
	if len(caller.Unconfirmed[request]) != 1 || len(floodedAttempts) != 1 || floodCount < 16 || max(floodCount, 2*routedCount) > maxPacketCount {
		t.Errorf("Get listed %d contents after %d floods with %d packets and %d other packets, expected 1 after 1 with 16 to %d, and at most half as many others",
			len(caller.Unconfirmed[request]), len(floodedAttempts), floodCount, routedCount, maxPacketCount)
	}
}

func TestNewHoldersGetSeveralSmallVersionsPerPacket(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 100)
	n.Run(4 * time.Minute)
	n.isHalted = true
	n.Run(10 * time.Second)
	closest := n.ListClosestTabs(n.id)
	before := countSentPackets(n.Tabs, wire.MsgFragment, wire.MsgStore, wire.MsgCopy)
	closest[1].IsStopped = true
	root := n.addCloserTab(closest[0])
	n.disks = append(n.disks, coretest.GetDisk(root))
	n.Run(30 * time.Second)
	n.requireHolders()
	if !slices.Contains(n.ListRoots(n.id), root) || !n.hasPublication(coretest.GetDisk(root), len(n.publications)/2) {
		t.Fatal("the new tab is not a root with the old versions")
	}
	// The root can get each version from both survivors, and the first successor of the lost replica may get it too.
	if count := countSentPackets(n.Tabs, wire.MsgFragment, wire.MsgStore, wire.MsgCopy) - before; count > len(n.isSaved) {
		t.Errorf("%d versions were copied in %d packets, expected at most one packet per version", len(n.isSaved), count)
	}
}

func TestRootPassesAnUnansweredAttemptToAHolderThatReportsLater(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 30)
	n.Loss = 0
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	caller, holder := closest[1], closest[len(closest)-1]
	storeOnlyCopy(n, holder, descriptor)
	_, request := caller.StartGets(descriptor, 1, n.SignResponse(descriptor, 1, 0).Content)
	n.Run(replication.GetRetryInterval / 5)
	holder.RunAction(func(p *core.Internals) {
		replication.FeedOf(p.Feeds.Get(id)).Holding.RequestInventory(p.Env.Now)
		p.Feeds.Schedule(p.Feeds.Get(id))
	})
	if n.Run(3 * replication.GetRetryInterval / 4); caller.Gets[request] == nil {
		t.Error("GetByHash has no result before its first retry")
	}
}

func TestNewRootWithoutTheDescriptorGetsTheVersionsOfAFormerHolder(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 30)
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	holder := closest[len(closest)-1]
	storeOnlyCopy(n, holder, descriptor)
	h := replication.FeedOf(holder.Peer.Feeds.Get(id)).Holding
	h.RequestInventory(holder.Peer.Env.Now)
	holder.Peer.Feeds.Schedule(holder.Peer.Feeds.Get(id))
	if n.Run(20 * time.Second); h.ConfirmedRoot == 0 {
		t.Fatal("no root has confirmed the inventory")
	}
	for _, tab := range closest[:driver.HolderCount] {
		tab.IsStopped = true
	}
	n.Run(2 * replication.SettleTime)
	if f := replication.FeedOf(closest[driver.HolderCount].Peer.Feeds.Get(id)); f == nil || f.Holding.GetLatest() == nil {
		t.Error("the new root lacks the version")
	}
}

func TestNoConfirmationWhileAHolderLinksToACloserRouter(t *testing.T) {
	for holderIndex := range driver.HolderCount {
		t.Run(fmt.Sprint("holder ", holderIndex), func(t *testing.T) {
			t.Parallel()
			n := newSavedNetwork(t, 1, 8, false, 300)
			version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
			closest[5].Call(func(now core.Time) { closest[5].Peer.Unsubscribe(now, n.id) })
			var pending *network.Link
			closest[holderIndex].RunAction(func(p *core.Internals) { pending = p.Network.AddLink(core.PeerID(n.id), nil) })
			request, _ := closest[5].StartGets(n.descriptor, version, nil)
			if n.Run(2 * replication.GetRetryInterval); len(closest[5].ListFound(request)) > 0 {
				t.Fatal("Get has ended without a search while the link was being set up")
			}
			closest[holderIndex].RunAction(func(p *core.Internals) { p.Network.RemoveLink(pending) })
			request, _ = closest[5].StartGets(n.descriptor, version, nil)
			if n.Run(2 * replication.GetRetryInterval); len(closest[5].ListFound(request)) == 0 {
				t.Error("Get is not confirmed after the link has failed")
			}
		})
	}
}

func TestBackdatedCallEndsWithinTheLimitOfTheCallThatItContinues(t *testing.T) {
	t.Parallel()
	const elapsed = 7 * time.Second
	n := newSavedNetwork(t, 1, 30, false, 300)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	// Without a tracker the share stays reduced, so no root confirms.
	n.StopTracker()
	caller := closest[14]
	for index, tab := range closest {
		tab.IsStopped = index > driver.HolderCount && index%2 == 1
	}
	n.Run(30 * time.Second)
	var request driver.RequestID
	caller.Call(func(now core.Time) {
		request, _ = caller.Peer.Get(now, n.descriptor, version)
		caller.Peer.BackdateGet(request, elapsed)
	})
	if n.Run(replication.GetTimeLimit - elapsed); caller.Gets[request] != nil || len(caller.ListFound(request)) != 1 {
		t.Errorf("Get has ended with %d contents, expected one unconfirmed content", len(caller.ListFound(request)))
	}
}
