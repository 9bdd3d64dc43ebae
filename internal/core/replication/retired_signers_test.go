package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestHolderDoesNotReturnItsOwnRecordOfRemovedSigners(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	descriptor := n.ServeOracle(0)
	n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	version := n.ListSaved()[0].Version
	for _, isRemoved := range []bool{false, true} {
		tab := n.Tabs[0]
		if isRemoved {
			tab.Peer.Env.Options.Proofs.SetRotations([]proof.Rotation{{Source: descriptor.Source, Sets: []proof.SignerSet{{Threshold: 1, Keys: []string{string(make([]byte, 32))}}}}})
		}
		var request driver.RequestID
		tab.Call(func(now core.Time) { request, _ = tab.Peer.Get(now, descriptor, version) })
		if n.Run(replication.GetTimeout); (tab.Gets[request] == nil) != isRemoved {
			t.Errorf("with the signers removed: %t, Get returned %v", isRemoved, tab.Gets[request])
		}
	}
}
