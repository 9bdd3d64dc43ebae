package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// measureSavesOnSpares has three tabs with storage and three without, whose uplinks take 2 s for one copy.
func measureSavesOnSpares(t *testing.T, seed uint64) (savedCount, versionCount int) {
	n, descriptor := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDescriptor("eth")
	n.HasVolatileTabs, n.ContentBytes, descriptor.Contract.Period = true, 250_000, 10*time.Second
	for range driver.HolderCount {
		(&coretest.Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond}).Start(n, driver.Options{})
	}
	n.Grow(3)
	n.LimitUplinks(125_000)
	n.SubscribeAll(descriptor)
	n.Run(25 * time.Second)
	return countSavedVersions(n, descriptor, 150*time.Second)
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
	n, descriptor := coretest.NewNetwork(t, driver.HolderCount+1), coretest.NewDescriptor("eth")
	n.ContentBytes, descriptor.Contract.Period = 100_000, 10*time.Minute
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	root := closest[0]
	root.Peer.Env.Faults.RewriteRecord = func(core.FeedID, []byte) []byte { return nil }
	root.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(replication.SavedReportWindow + 3*time.Second)
	if root.Values[id].Record == nil || len(n.ListSaved()) > 0 {
		t.Fatalf("the root shows %+v and has %d saved versions, expected an unsaved value", root.Values[id], len(n.ListSaved()))
	}
	root.Peer.Env.Faults.RewriteRecord = nil
	for range 600 {
		root.RunAction(func(p *core.Internals) {
			for p.Network.Transport.GetUsage().TransferCount < 4 {
				p.Network.Transport.Send(&p.Network.Links.GetByPeer(closest[driver.HolderCount].Peer.Env.ID).Link, transport.Message{Type: wire.MsgCopy, Body: make([]byte, 250_000)}, transport.ClassBackground)
			}
		})
		n.Run(100 * time.Millisecond)
	}
	if len(n.ListSaved()) == 0 {
		t.Error("the version is not saved")
	}
}
