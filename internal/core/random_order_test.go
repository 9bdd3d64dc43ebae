package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// A fifth of the responses take up to 9 s, the devices' clocks disagree, and the mesh keeps splitting.
func TestContentKeepsTheProvidersOrderUnderRandomFaults(t *testing.T) {
	for name, contract := range map[string]Contract{"unversioned": {IsUnversioned: true}, "reorgs": {HasReorgs: true}} {
		for seed := range uint64(4) {
			runWithAndWithoutBatches(t, fmt.Sprint(name, "/seed ", seed), func(t *testing.T, batchLimit int) {
				n := newSeededTestNetwork(t, seed, 10)
				n.skewWallClocks()
				s, shown := newOrderedSource(n, contract, batchLimit), make([]int, len(n.tabs))
				s.subscribe(n.tabs)
				// Only wall clocks can order the records of fetchers that have never shared one.
				n.run(10 * time.Second)
				for _, tab := range n.tabs {
					tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
						if n.random.IntN(5) == 0 {
							return result, time.Duration(n.random.Int64N(int64(9 * time.Second)))
						}
						return result, 0
					}
				}
				displayed := map[*Record]bool{}
				for step := range 200 {
					if s.publish(s.version + uint64(n.random.IntN(4)/3)); step%15 == 5 {
						sides := [...]uint64{n.random.Uint64(), 1 << n.random.IntN(len(n.tabs))}[n.random.IntN(2)]
						n.partition(func(tab *testTab) int { return int(sides >> tab.index & 1) })
						n.after(time.Duration(n.random.Int64N(int64(20*time.Second))), func() { n.isCut = nil })
					}
					s.requireAscendingRanks(shown, time.Duration(n.random.Int64N(int64(3*time.Second))))
					for _, tab := range n.tabs {
						if current := tab.values[s.id].Record; current != nil {
							displayed[current] = true
						}
					}
				}
				if contract.HasReorgs {
					requireLatestForksWin(t, displayed)
				}
			})
		}
	}
}

// requireLatestForksWin fails if, of two displayed contents of one version, the one that the provider had first outranks the other.
func requireLatestForksWin(t *testing.T, displayed map[*Record]bool) {
	t.Helper()
	forks := map[uint64][]*Record{}
	for r := range displayed {
		for _, other := range forks[r.Version] {
			if r.Hash != other.Hash && r.IsServedAfter(other) != (parseRank(r) > parseRank(other)) {
				t.Fatalf("%q and %q have the revisions %d and %d", r.Content, other.Content, r.Revision, other.Revision)
			}
		}
		forks[r.Version] = append(forks[r.Version], r)
	}
}
