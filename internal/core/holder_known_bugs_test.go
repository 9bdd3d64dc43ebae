package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// TestHolderDoesNotReturnItsOwnRecordOfRemovedSigners requires the opposite, for a key that has leaked. A fix must tell the two removals apart.
func TestSavedVersionIsRetrievedAfterItsSignersAreRemoved(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "operations-4", "returned no record after the removal", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		descriptor := n.serveOracle(0)
		n.subscribeAll(descriptor)
		n.run(20 * time.Second)
		tab, version := n.tabs[0], n.listSaved()[0].Version
		requireRecord := func(phase string) {
			var request driver.RequestID
			tab.call(func(now Time) { request, _ = tab.peer.Get(now, descriptor, version) })
			if n.run(replication.GetTimeout); tab.gets[request] == nil {
				t.Fatalf("Get of the saved version %d returned no record %s", version, phase)
			}
		}
		requireRecord("before the removal")
		tab.peer.env.Options.Proofs.SetRotations([]proof.Rotation{{Source: descriptor.Source, Sets: []proof.SignerSet{{Threshold: 1, Keys: []string{string(make([]byte, 32))}}}}})
		requireRecord("after the removal")
	})
}

// TestOneRestartedHolderServesEverySavedVersion requires the opposite of the last holder. Here the other holders keep running.
func TestReceiveOnlyPeerWithStoredVersionsHoldsNone(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "operations-12", "the receive-only peer reports that it holds", func(t *testing.T) {
		n, _, id := newDiskNetwork(t, 1, 6)
		holder := n.listClosestTabs(id)[1]
		holder.isStopped = true
		disk := getDisk(holder)
		disk.start(n, driver.Options{IsReceiveOnly: true})
		n.run(time.Minute)
		if index := slices.IndexFunc(disk.tab.events, func(event driver.Event) bool { return event.Kind == driver.EventHeld }); index >= 0 {
			t.Errorf("the receive-only peer reports that it holds version %d, expected none", disk.tab.events[index].Version)
		}
	})
}
