package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/proof"
)

func TestHolderDoesNotReturnItsOwnRecordOfRemovedSigners(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	descriptor := n.serveOracle(0)
	n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	version := n.listSaved()[0].Version
	for _, isRemoved := range []bool{false, true} {
		tab := n.tabs[0]
		if isRemoved {
			tab.peer.env.Options.Proofs.SetRotations([]proof.Rotation{{Source: descriptor.Source, Sets: []proof.SignerSet{{Threshold: 1, Keys: []string{string(make([]byte, 32))}}}}})
		}
		var request driver.RequestID
		tab.call(func(now Time) { request, _ = tab.peer.Get(now, descriptor, version) })
		if n.run(replication.GetTimeout); (tab.gets[request] == nil) != isRemoved {
			t.Errorf("with the signers removed: %t, Get returned %v", isRemoved, tab.gets[request])
		}
	}
}
