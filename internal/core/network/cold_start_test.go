package network_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/bootstrap"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// requireFastColdStart starts 44 tabs within 4 s, the first receiveOnlyCount of them receive-only.
func requireFastColdStart(t *testing.T, receiveOnlyCount int) {
	for seed := range uint64(10) {
		n := coretest.NewSeededNetwork(t, seed, 0)
		n.Loss, n.ExtraDelay = 0, 10*time.Millisecond-coretest.Latency
		for index := range 44 {
			n.AddTab(driver.Options{IsReceiveOnly: index < receiveOnlyCount})
			n.Run(90 * time.Millisecond)
		}
		if n.Run(3 * time.Second); slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Peer.Network.Join.JoinedAt == 0 }) {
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
