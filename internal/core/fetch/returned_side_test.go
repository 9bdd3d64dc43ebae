package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// Only the smaller side watches the feed, so no ledger of the other shows that it has made no request.
func TestPausedFeedResumesAfterASideWithoutWatchersReturns(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed := range uint64(4) {
			n := coretest.NewSeededNetwork(t, seed, 12)
			s := newSource(n)
			for _, tab := range n.Tabs[:5] {
				tab.Subscribe(s.Descriptor, coretest.BuildSubscribeOptions(s.Descriptor))
			}
			n.Run(time.Minute)
			n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index < 5) != (to.Index < 5) }
			n.Run(30 * time.Second)
			s.StoppedAt = n.Now
			n.Run(45 * time.Second)
			n.IsCut, s.StoppedAt = nil, wire.Never
			if delay := measureLongestDelay(n, n.Tabs[0], []*coretest.StoppableSource{s}, 2*time.Minute); delay > 90*time.Second {
				t.Errorf("seed %d: an update took %v after the split, expected at most 90s", seed, delay)
			}
			checkVersionLimit(s, t)
		}
	})
}

// The charge for unseen requests ends with the split, so every side's requests must have reached the next fetcher by then.
func TestVersionThatStopsInASplitKeepsItsLimitAfterTheSidesReturn(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed := range uint64(6) {
			n := coretest.NewSeededNetwork(t, seed, 7+2*int(seed))
			s, sideCount := newSource(n), 2+int(seed%2)
			for _, tab := range n.Tabs {
				tab.Subscribe(s.Descriptor, coretest.BuildSubscribeOptions(s.Descriptor))
			}
			n.Run(time.Minute)
			splitTime := time.Duration(8+n.Random.IntN(100)) * time.Second
			s.StoppedAt = n.Now + time.Duration(n.Random.Int64N(int64(splitTime)))
			n.Partition(func(tab *coretest.Tab) int { return tab.Index % sideCount })
			n.Run(splitTime)
			n.IsCut = nil
			n.Run(9 * time.Minute)
			checkVersionLimit(s, t)
		}
	})
}
