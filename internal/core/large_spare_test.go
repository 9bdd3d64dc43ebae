package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// measureSavesOnSpares has three tabs with storage and three without, whose uplinks take 2 s for one copy.
func measureSavesOnSpares(t *testing.T, seed uint64) (savedCount, versionCount int) {
	n, descriptor := newSeededTestNetwork(t, seed, 0), newTestDescriptor("eth")
	n.hasVolatileTabs, n.contentBytes, descriptor.Contract.Period = true, 250_000, 10*time.Second
	for range driver.HolderCount {
		(&testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond}).start(n, driver.Options{})
	}
	n.grow(3)
	n.limitUplinks(125_000)
	n.subscribeAll(descriptor)
	n.run(25 * time.Second)
	return n.countSavedVersions(descriptor, 150*time.Second)
}

func TestLargestContentIsSavedOnSparesOverSlowUplinks(t *testing.T) {
	t.Parallel()
	for seed := uint64(0); seed < 16; seed += 2 {
		if savedCount, versionCount := measureSavesOnSpares(t, seed); 3*savedCount < 2*versionCount {
			t.Errorf("seed %d: %d of %d versions were saved, expected at least two thirds", seed, savedCount, versionCount)
		}
	}
}

// About one seed in 14 has an unsaved version.
func TestEveryVersionOfTheLargestContentIsSavedOnSparesOverSlowUplinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "durable-10", "versions were saved", func(t *testing.T) {
		for seed := range uint64(160) {
			if savedCount, versionCount := measureSavesOnSpares(t, seed); savedCount < versionCount {
				t.Fatalf("seed %d: %d of %d versions were saved, expected all", seed, savedCount, versionCount)
			}
		}
	})
}

// A queue of background messages that never empties stands for an uplink that the updates fill.
func TestUnsavedLargeVersionGoesAheadOfTheBackgroundUntilItIsSaved(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, driver.HolderCount+1), newTestDescriptor("eth")
	n.contentBytes, descriptor.Contract.Period = 100_000, 10*time.Minute
	id := descriptor.ComputeID("test")
	closest := n.listClosestTabs(id)
	root := closest[0]
	root.peer.env.Faults.RewriteRecord = func(FeedID, []byte) []byte { return nil }
	root.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(replication.SavedReportWindow + 3*time.Second)
	if root.values[id].Record == nil || len(n.listSaved()) > 0 {
		t.Fatalf("the root shows %+v and has %d saved versions, expected an unsaved value", root.values[id], len(n.listSaved()))
	}
	root.peer.env.Faults.RewriteRecord = nil
	for range 600 {
		root.runAction(func(p *Peer) {
			for p.network.Transport.GetUsage().TransferCount < 4 {
				p.network.Transport.Send(&p.network.Links.GetByPeer(closest[driver.HolderCount].peer.env.ID).Link, transport.Message{Type: wire.MsgCopy, Body: make([]byte, 250_000)}, transport.ClassBackground)
			}
		})
		n.run(100 * time.Millisecond)
	}
	if len(n.listSaved()) == 0 {
		t.Error("the version is not saved")
	}
}
