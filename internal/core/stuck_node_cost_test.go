package core

import "testing"

func TestChainWithAStuckNodeCostsAtMostOneAndAHalfRequestsPerBlock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		if cost := (chainCase{hasStuckNode: true}).run(t, seed).requestsPerBlock; cost > 1.5 {
			t.Fatalf("seed %d: %.3f requests per block, expected at most 1.5", seed, cost)
		}
	}
}
