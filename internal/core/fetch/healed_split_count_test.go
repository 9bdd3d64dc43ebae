package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The feed stops during a split in which only the small side reaches the tracker.
func TestStoppedVersionKeepsItsLimitWhenASideWithoutTheTrackerReturns(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "bill-7", versionLimitFailure, func(t *testing.T) {
		for _, contract := range []core.Contract{countedContracts["declared"], countedContracts["blind"]} {
			for _, stopDelay := range []time.Duration{0, 20 * time.Second, 40 * time.Second} {
				n := coretest.NewNetwork(t, 8)
				s := coretest.NewStoppableSource(n, contract, 4*time.Second)
				n.SubscribeAll(s.Descriptor)
				n.Run(time.Minute)
				coretest.CutFromTracker(n.Tabs[:5], false)
				n.Partition(func(tab *coretest.Tab) int { return tab.Index / 5 })
				s.StoppedAt = n.Now + stopDelay
				n.Run(130 * time.Second)
				n.Partition(func(*coretest.Tab) int { return 0 })
				for _, tab := range n.Tabs {
					tab.IsCutFromTracker = false
				}
				n.Run(8 * time.Minute)
				checkVersionLimit(s, t)
			}
		}
	})
}
