package core

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestGetIsOnTimeAfterACommonPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "calls-6", "has no result after 10s", func(t *testing.T) {
		for seed := uint64(0); seed < 20 && !t.Failed(); seed++ {
			n := newSavedNetwork(t, seed, 5, false, 300)
			version := n.waitUntilSaved()
			n.pauseTabs(7*time.Second, n.tabs...)
			for _, tab := range n.tabs {
				n.checkGet(tab, version, replication.GetTimeLimit)
			}
			n.run(replication.GetTimeLimit + time.Second)
		}
	})
}

func TestBusyCallerReturnsAVersionThatItHoldsIfNoRootAnswers(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 12, false, 300)
	version, caller := n.waitUntilSaved(), n.listClosestTabs(n.id)[1]
	if n.run(20 * time.Second); findVersion(fetch.FeedOf(caller.peer.feeds.Get(n.id)), version) == nil {
		t.Fatal("the caller is no holder")
	}
	// The test network drops only whole packets, so each query is changed to one for another version.
	query := binary.AppendUvarint(replication.GetQuery{Requester: caller.peer.env.ID}.Encode()[:8], version)
	n.onPacket = func(from, _ *testTab, packet []byte) {
		for index := bytes.Index(packet, query); from == caller && index >= 0; index = bytes.Index(packet, query) {
			packet[index+8] ^= 0x40
		}
	}
	for index := range uint64(100) {
		caller.call(func(now Time) { _, _ = caller.peer.Get(now, n.descriptor, 1000+index) })
	}
	n.checkGet(caller, version, replication.GetTimeLimit)
	n.run(replication.GetTimeLimit + time.Second)
}

func TestLostHolderIsReplacedAlthoughTheRootLacksTheSigners(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "operations-1", "is on 2 running tabs", func(t *testing.T) {
		n, descriptor, watchers := startOutdatedRoot(t, 0, false)
		n.run(time.Minute)
		id, saved := descriptor.ComputeID("test"), n.listSaved()[0]
		n.findTab(saved.Holders[0]).isStopped = true
		n.run(2 * time.Minute)
		holderCount := 0
		for _, tab := range watchers {
			if h := fetch.FeedOf(tab.peer.feeds.Get(id)).Holding; !tab.isStopped && h != nil && findHeldVersion(h, saved.Version) != nil {
				holderCount++
			}
		}
		if holderCount < driver.HolderCount {
			t.Errorf("version %d is on %d running tabs, expected %d", saved.Version, holderCount, driver.HolderCount)
		}
	})
}
