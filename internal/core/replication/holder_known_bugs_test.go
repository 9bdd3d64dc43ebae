package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// TestHolderDoesNotReturnItsOwnRecordOfRemovedSigners requires the opposite, for a key that has leaked. A fix must tell the two removals apart.
func TestSavedVersionIsRetrievedAfterItsSignersAreRemoved(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "operations-4", "returned no record after the removal", func(t *testing.T) {
		n := coretest.NewNetwork(t, 3)
		descriptor := n.ServeOracle(0)
		n.SubscribeAll(descriptor)
		n.Run(20 * time.Second)
		tab, version := n.Tabs[0], n.ListSaved()[0].Version
		requireRecord := func(phase string) {
			var request driver.RequestID
			tab.Call(func(now core.Time) { request, _ = tab.Peer.Get(now, descriptor, version) })
			if n.Run(replication.GetTimeout); tab.Gets[request] == nil {
				t.Fatalf("Get of the saved version %d returned no record %s", version, phase)
			}
		}
		requireRecord("before the removal")
		tab.Peer.Env.Options.Proofs.SetRotations([]proof.Rotation{{Source: descriptor.Source, Sets: []proof.SignerSet{{Threshold: 1, Keys: []string{string(make([]byte, 32))}}}}})
		requireRecord("after the removal")
	})
}

// TestOneRestartedHolderServesEverySavedVersion requires the opposite of the last holder. Here the other holders keep running.
func TestReceiveOnlyPeerWithStoredVersionsHoldsNone(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "operations-12", "the receive-only peer reports that it holds", func(t *testing.T) {
		n, _, id := coretest.NewDiskNetwork(t, 1, 6)
		holder := n.ListClosestTabs(id)[1]
		holder.IsStopped = true
		disk := coretest.GetDisk(holder)
		disk.Start(n, driver.Options{IsReceiveOnly: true})
		n.Run(time.Minute)
		if index := slices.IndexFunc(disk.Tab.Events, func(event driver.Event) bool { return event.Kind == driver.EventHeld }); index >= 0 {
			t.Errorf("the receive-only peer reports that it holds version %d, expected none", disk.Tab.Events[index].Version)
		}
	})
}
