package ledger

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// history-12. A stored count must not apply to the next block of a balance that rests.
func TestVersionKeyWithReorgsDependsOnVersionAndContent(t *testing.T) {
	contract := record.Contract{HasReorgs: true}
	stored := record.Record{Version: 100}
	nextBlock, fork, renumbered := stored, stored, stored
	nextBlock.Version, fork.Hash[0], renumbered.Revision = 101, 1, 7
	key := ComputeKey(&contract, &stored)
	if ComputeKey(&contract, &nextBlock) == key {
		t.Error("versions 100 and 101 with one content have the same key, expected different ones")
	}
	if ComputeKey(&contract, &fork) == key {
		t.Error("two contents of version 100 have the same key, expected different ones")
	}
	if ComputeKey(&contract, &renumbered) != key {
		t.Error("two revisions with one version and content have different keys, expected the same")
	}
}
