package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// requireFastColdStart starts 44 tabs within 4 s, the first receiveOnlyCount of them receive-only.
func requireFastColdStart(t *testing.T, receiveOnlyCount int) {
	for seed := range uint64(10) {
		n := newSeededTestNetwork(t, seed, 0)
		n.loss, n.extraDelay = 0, 10*time.Millisecond-testLatency
		for index := range 44 {
			n.addTab(driver.Options{IsReceiveOnly: index < receiveOnlyCount})
			n.run(90 * time.Millisecond)
		}
		if n.run(3 * time.Second); slices.ContainsFunc(n.tabs, func(tab *testTab) bool { return tab.peer.network.Join.JoinedAt == 0 }) {
			t.Errorf("seed %d, %d receive-only tabs: a tab has no link to a mesh 3 s after the last one started", seed, receiveOnlyCount)
		}
	}
}

func TestColdStartIsFastIfTheFirstTabIsReceiveOnly(t *testing.T) {
	t.Parallel()
	requireFastColdStart(t, 1)
}

func TestColdStartIsFastIfSeveralFirstTabsAreReceiveOnly(t *testing.T) {
	t.Parallel()
	for count := 2; count <= bootstrap.FirstOfferCount; count++ {
		requireFastColdStart(t, count)
	}
}

func TestColdStartIsFastIfMoreFirstTabsAreReceiveOnlyThanAnAttemptHasOffers(t *testing.T) {
	t.Parallel()
	for count := bootstrap.FirstOfferCount + 1; count <= 5; count++ {
		requireFastColdStart(t, count)
	}
}

// A receive-only tab refuses no offer if it has counted more members than that.
func TestColdStartIsFastIfManyFirstTabsAreReceiveOnly(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K11", "has no link to a mesh", func(t *testing.T) { requireFastColdStart(t, 2*bootstrap.MaxOfferCount) })
}
