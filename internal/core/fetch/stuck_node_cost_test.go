package fetch_test

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestChainWithAStuckNodeCostsAtMostOneAndAHalfRequestsPerBlock(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K17", `seed \d+: 1\.\d+ requests per block`, func(t *testing.T) {
		for seed := range uint64(100) {
			if cost := (coretest.ChainCase{HasStuckNode: true}).Run(t, seed).RequestsPerBlock; cost > 1.5 {
				t.Fatalf("seed %d: %.3f requests per block, expected at most 1.5", seed, cost)
			}
		}
	})
}
