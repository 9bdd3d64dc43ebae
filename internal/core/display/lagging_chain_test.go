package display_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestChainBehindLaggingReplicasIsNeverLiveWhenOutdated(t *testing.T) {
	const seedCount = 100
	for _, test := range []struct {
		coretest.ChainCase
		maxMeanRequests, minMeanLive float64
	}{
		{coretest.ChainCase{}, 1.25, 0.93},
		{coretest.ChainCase{HasStuckNode: true}, 1.55, 0.4},
		{coretest.ChainCase{BehindFraction: 0.02}, 1.25, 0.93},
		{coretest.ChainCase{BehindFraction: 0.1}, 1.3, 0.9},
		{coretest.ChainCase{BehindFraction: 0.5}, 1.3, 0.3},
		{coretest.ChainCase{BehindFraction: 0.1, IsPrivate: true}, 1.3, 0.9},
		{coretest.ChainCase{BehindFraction: 0.02, ClockError: 40 * time.Second}, 1.3, 0.85},
		{coretest.ChainCase{BehindFraction: 0.02, ClockError: 6 * time.Second}, 1.3, 0.85},
		{coretest.ChainCase{BehindFraction: 0.02, ClockError: -20 * time.Second}, 1.3, 0.85},
	} {
		t.Run(fmt.Sprintf("%+v", test.ChainCase), func(t *testing.T) {
			t.Parallel()
			var meanRequests, meanLive float64
			costlyCount := 0
			for seed := range uint64(seedCount) {
				result := test.Run(t, seed)
				if result.Excess > 0 {
					t.Errorf("seed %d: a replaced block was live for %v beyond the freshness bound", seed, result.Excess)
				}
				if result.RequestsPerBlock > 1.3 {
					costlyCount++
				}
				meanRequests, meanLive = meanRequests+result.RequestsPerBlock/seedCount, meanLive+result.LiveFraction/seedCount
			}
			t.Logf("%.3f requests per block, over 1.3 in %d of %d runs; live fraction %.3f", meanRequests, costlyCount, seedCount, meanLive)
			if meanRequests > test.maxMeanRequests || !isLiveEnough(t, meanLive, test.minMeanLive) {
				t.Errorf("expected at most %v requests per block and a live fraction of at least %v", test.maxMeanRequests, test.minMeanLive)
			}
		})
	}
}
