package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// checkGetsBesideASecondRoot cuts the root's first replica off from the root and the next three routers, and saves a replacement of the latest version.
func checkGetsBesideASecondRoot(t *testing.T, seed uint64) {
	n := newSavedNetwork(t, seed, 14, false, 300)
	n.Run(20 * time.Second)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	replica, others := closest[1], []*coretest.Tab{closest[0], closest[2], closest[3], closest[4]}
	for _, tab := range others {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) { return result, time.Hour }
	}
	n.IsCut = func(a, b *coretest.Tab) bool {
		return (a == replica && slices.Contains(others, b)) || (b == replica && slices.Contains(others, a))
	}
	n.nextVersion = version
	n.Run(n.descriptor.Contract.Period)
	n.isHalted = true
	for end := n.Now + 20*time.Second; !n.isSaved[len(n.publications)-1]; n.Run(20 * time.Millisecond) {
		if n.Now >= end {
			return
		}
	}
	for index := range 50 {
		if index == 35 {
			n.IsCut = nil
		}
		n.checkGet(closest[0], version, replication.GetTimeout)
		n.checkGet(closest[2], version, replication.GetTimeout)
		n.Run(200 * time.Millisecond)
	}
	n.Run(replication.GetTimeout)
}

// Without root checks about 1 seed in 250 failed, among them these two.
func TestGetConfirmsNoWithdrawnContentBesideASecondRoot(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{74, 381} {
		checkGetsBesideASecondRoot(t, seed)
	}
}
