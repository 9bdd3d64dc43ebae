package replication_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestGetIsOnTimeAfterACommonPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "calls-6", "has no result after 10s", func(t *testing.T) {
		// About one run in 150 fails.
		for seed := uint64(0); seed < 2000 && !t.Failed(); seed++ {
			n := newSavedNetwork(t, seed, 5, false, 300)
			version := n.waitUntilSaved()
			n.PauseTabs(7*time.Second, n.Tabs...)
			for _, tab := range n.Tabs {
				n.checkGet(tab, version, replication.GetTimeLimit)
			}
			n.Run(replication.GetTimeLimit + time.Second)
		}
	})
}

func TestBusyCallerReturnsAVersionThatItHoldsIfNoRootAnswers(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 12, false, 300)
	version, caller := n.waitUntilSaved(), n.ListClosestTabs(n.id)[1]
	if n.Run(20 * time.Second); coretest.FindVersion(fetch.FeedOf(caller.Peer.Feeds.Get(n.id)), version) == nil {
		t.Fatal("the caller is no holder")
	}
	// The test network drops only whole packets, so each query is changed to one for another version.
	query := binary.AppendUvarint(replication.GetQuery{Requester: caller.Peer.Env.ID}.Encode()[:8], version)
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		for index := bytes.Index(packet, query); from == caller && index >= 0; index = bytes.Index(packet, query) {
			packet[index+8] ^= 0x40
		}
	}
	for index := range uint64(100) {
		caller.Call(func(now core.Time) { _, _ = caller.Peer.Get(now, n.descriptor, 1000+index) })
	}
	n.checkGet(caller, version, replication.GetTimeLimit)
	n.Run(replication.GetTimeLimit + time.Second)
}

func TestLostHolderIsReplacedAlthoughTheRootLacksTheSigners(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "operations-1", "is on 2 running tabs", func(t *testing.T) {
		n, descriptor, watchers := startOutdatedRoot(t, 0, false)
		n.Run(time.Minute)
		id, saved := descriptor.ComputeID("test"), n.ListSaved()[0]
		n.FindTab(saved.Holders[0]).IsStopped = true
		n.Run(2 * time.Minute)
		holderCount := 0
		for _, tab := range watchers {
			if h := fetch.FeedOf(tab.Peer.Feeds.Get(id)).Holding; !tab.IsStopped && h != nil && coretest.FindHeldVersion(h, saved.Version) != nil {
				holderCount++
			}
		}
		if holderCount < driver.HolderCount {
			t.Errorf("version %d is on %d running tabs, expected %d", saved.Version, holderCount, driver.HolderCount)
		}
	})
}

func TestShownVersionOutlivesItsFetcher(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "shown-before-saved", "GetByHash returned <nil>", func(t *testing.T) {
		n, descriptor := coretest.NewNetwork(t, 6), coretest.NewDescriptor("eth")
		id := descriptor.ComputeID("test")
		closest := n.ListClosestTabs(id)
		fetcher := closest[5]
		fetcher.Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(20 * time.Second)
		// No record leaves the fetcher between its response and its crash.
		version := n.GetVersion(descriptor) + 1
		fetcher.Peer.Env.Faults.RewriteRecord = func(core.FeedID, []byte) []byte { return nil }
		n.RunUntil("the fetcher shows the next version", func() bool { return fetcher.Values[id].Record.Version == version })
		fetcher.IsStopped = true
		requireGetByHash(n, closest[4], descriptor, version, replication.GetTimeLimit)
	})
}
