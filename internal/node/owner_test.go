package node

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
)

func TestValueOfAnotherProcessWithFetchIsTheFloorAndHiddenUntilConfirmed(t *testing.T) {
	record := []byte("record")
	stored := storedValue{record: record, ownerTag: computeOwnerTag(&owner{fetchID: []byte("earlier process")}, record)}
	floor := separateForeignValue(&owner{fetchID: []byte(processID)}, &stored)
	if stored.record == nil {
		t.Fatal("the core does not get the stored record")
	}
	for index, step := range []struct {
		status             core.Status
		isPending, isShown bool
	}{{core.StatusUnconfirmed, false, false}, {core.StatusLive, true, false}, {core.StatusLive, false, true}, {core.StatusExpired, false, true}} {
		state := State{Record: &core.Record{}, Origin: core.OriginStorage, Status: step.status}
		if floor.hideRestored(&state, step.isPending); (state.Record != nil) != step.isShown {
			t.Errorf("step %d, %+v: got record %v", index, step, state.Record)
		}
	}
}
