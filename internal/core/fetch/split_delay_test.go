package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The audit's failure is not traced, so this may have another cause. About 1 seed in 25 fails.
// It stops at the first seed with a late version, or with a feed that is not live.
func TestBatchedFeedsReachTheLargestSideOfASplitInTime(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K21", "has not been live for|lacked a version for", func(t *testing.T) {
		for seed := uint64(50); seed < 250; seed++ {
			n := coretest.NewUnreliableNetwork(t, seed, coretest.UnreliableSource{Timing: record.TimingHint, IsBatched: true, IsLagging: true, HasGlitches: true})
			n.RunFaults()
			// A seed that breaks the order, a lease or the limit of 8 must not count as K21.
			if n.RequireLimits(0); t.Failed() {
				return
			}
			if n.RequireLimits(coretest.DeliveryLimit); t.Failed() {
				return
			}
		}
	})
}

// A blind batched feed behind lagging replicas has had no request for over 4 minutes after a split.
func TestBlindBatchedFeedsContinueAfterSplits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewUnreliableNetwork(t, seed, coretest.UnreliableSource{Timing: record.TimingNone, IsBatched: true, IsLagging: true})
			n.RunFaults()
			for index, f := range n.Feeds {
				if f.MaxDelay > 4*time.Minute {
					t.Errorf("a watcher of feed %d lacked a version for %v, expected at most 4m", index, f.MaxDelay)
				}
			}
		})
	}
}
