package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The feed stops during a split in which only the small side reaches the tracker.
func TestStoppedVersionKeepsItsLimitWhenASideWithoutTheTrackerReturns(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "bill-7", versionLimitFailure, func(t *testing.T) {
		for _, contract := range []Contract{countedContracts["declared"], countedContracts["blind"]} {
			for _, stopDelay := range []time.Duration{0, 20 * time.Second, 40 * time.Second} {
				n := newTestNetwork(t, 8)
				s := newStoppableSource(n, contract, 4*time.Second)
				n.subscribeAll(s.descriptor)
				n.run(time.Minute)
				cutFromTracker(n.tabs[:5], false)
				n.partition(func(tab *testTab) int { return tab.index / 5 })
				s.stoppedAt = n.now + stopDelay
				n.run(130 * time.Second)
				n.partition(func(*testTab) int { return 0 })
				for _, tab := range n.tabs {
					tab.isCutFromTracker = false
				}
				n.run(8 * time.Minute)
				s.checkVersionLimit(t)
			}
		}
	})
}
