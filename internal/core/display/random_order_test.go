package display_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// A fifth of the responses take up to 9 s, the devices' clocks disagree, and the mesh keeps splitting.
func TestContentKeepsTheProvidersOrderUnderRandomFaults(t *testing.T) {
	for name, contract := range map[string]core.Contract{"unversioned": {IsUnversioned: true}, "reorgs": {HasReorgs: true}} {
		for seed := range uint64(4) {
			coretest.RunWithAndWithoutBatches(t, fmt.Sprint(name, "/seed ", seed), func(t *testing.T, batchLimit int) {
				n := coretest.NewSeededNetwork(t, seed, 10)
				n.SkewWallClocks()
				s, shown := coretest.NewOrderedSource(n, contract, batchLimit), make([]int, len(n.Tabs))
				s.Subscribe(n.Tabs)
				// Only wall clocks can order the records of fetchers that have never shared one.
				n.Run(10 * time.Second)
				for _, tab := range n.Tabs {
					tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
						if n.Random.IntN(5) == 0 {
							return result, time.Duration(n.Random.Int64N(int64(9 * time.Second)))
						}
						return result, 0
					}
				}
				displayed := map[*core.Record]bool{}
				for step := range 200 {
					if s.Publish(s.Version + uint64(n.Random.IntN(4)/3)); step%15 == 5 {
						sides := [...]uint64{n.Random.Uint64(), 1 << n.Random.IntN(len(n.Tabs))}[n.Random.IntN(2)]
						n.Partition(func(tab *coretest.Tab) int { return int(sides >> tab.Index & 1) })
						n.After(time.Duration(n.Random.Int64N(int64(20*time.Second))), func() { n.IsCut = nil })
					}
					requireAscendingRanks(s, shown, time.Duration(n.Random.Int64N(int64(3*time.Second))))
					for _, tab := range n.Tabs {
						if current := tab.Values[s.ID].Record; current != nil {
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
func requireLatestForksWin(t *testing.T, displayed map[*core.Record]bool) {
	t.Helper()
	forks := map[uint64][]*core.Record{}
	for r := range displayed {
		for _, other := range forks[r.Version] {
			if r.Hash != other.Hash && r.IsServedAfter(other) != (parseRank(r) > parseRank(other)) {
				t.Fatalf("%q and %q have the revisions %d and %d", r.Content, other.Content, r.Revision, other.Revision)
			}
		}
		forks[r.Version] = append(forks[r.Version], r)
	}
}
