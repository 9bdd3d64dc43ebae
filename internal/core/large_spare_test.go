package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// measureSavesOnSpares has three tabs with storage and three without, whose uplinks take 2 s for one copy.
func measureSavesOnSpares(t *testing.T, seed uint64) (savedCount, versionCount int) {
	n, descriptor := newSeededTestNetwork(t, seed, 0), newTestDescriptor("eth")
	n.hasVolatileTabs, n.contentBytes, descriptor.Contract.Period = true, 250_000, 10*time.Second
	for range HolderCount {
		(&testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond}).start(n, Options{})
	}
	n.grow(3)
	n.limitUplinks(125_000)
	n.subscribeAll(descriptor)
	n.run(25 * time.Second)
	return n.countSavedVersions(descriptor, 150*time.Second)
}

func TestLargestContentIsSavedOnSparesOverSlowUplinks(t *testing.T) {
	t.Parallel()
	var savedCounts []int
	for seed := uint64(0); seed < 16; seed += 2 {
		savedCount, versionCount := measureSavesOnSpares(t, seed)
		if savedCounts = append(savedCounts, savedCount); 3*savedCount < 2*versionCount {
			t.Errorf("seed %d: %d of %d versions were saved, expected at least two thirds", seed, savedCount, versionCount)
		}
	}
	knownbug.ExpectFailure(t, "durable-10", "versions were saved", func(t *testing.T) {
		if slices.Min(savedCounts) < 15 {
			t.Errorf("%v versions were saved, expected 15 for each seed", savedCounts)
		}
	})
}
