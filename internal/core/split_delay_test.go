package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The audit's failure is not traced, so this may have another cause. About 1 seed in 10 fails. It stops at the first seed with a late version.
func TestBatchedFeedsReachTheLargestSideOfASplitInTime(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K21", "lacked a version for", func(t *testing.T) {
		for seed := uint64(50); seed < 250; seed++ {
			n := newUnreliableNetwork(t, seed, unreliableSource{timing: record.TimingHint, isBatched: true, isLagging: true, hasGlitches: true})
			n.runFaults()
			// A seed that breaks the order, a lease or the limit of 8 must not count as K21.
			if n.requireLimits(0); t.Failed() {
				return
			}
			for _, f := range n.feeds {
				if f.maxDelay > deliveryLimit {
					n.requireLimits(deliveryLimit)
					return
				}
			}
		}
	})
}

// It stops at the first seed that misses deliveryLimit in either way. Seed 51 has every version in time, and is not live.
func TestBatchedFeedsAreLiveOnTheLargestSideOfASplit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K21", "has not been live for|lacked a version for", func(t *testing.T) {
		for seed := uint64(50); seed < 250 && !t.Failed(); seed++ {
			n := newUnreliableNetwork(t, seed, unreliableSource{timing: record.TimingHint, isBatched: true, isLagging: true, hasGlitches: true})
			n.runFaults()
			n.requireLimits(deliveryLimit)
		}
	})
}

// The audit had a blind batched feed without a request for 6 minutes after a split. It stops at the first seed with such a feed.
func TestBlindBatchedFeedsContinueAfterSplits(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K21 (blind)", "lacked a version for", func(t *testing.T) {
		for seed := range uint64(100) {
			n := newUnreliableNetwork(t, seed, unreliableSource{timing: record.TimingNone, isBatched: true, isLagging: true})
			n.runFaults()
			// About 1 seed in 8 has a lease that is too long (K2), which must not end the search.
			if n.requireLimits(4 * time.Minute); slices.ContainsFunc(n.feeds, func(f *unreliableFeed) bool { return f.maxDelay > 4*time.Minute }) {
				return
			}
		}
	})
}
