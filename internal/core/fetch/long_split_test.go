package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// splitAndStop divides the tabs of a new network into two equal sides for splitTime. The feed stops stopDelay into that.
func splitAndStop(t *testing.T, seed uint64, tabCount int, contract core.Contract, stopDelay, splitTime time.Duration) (*coretest.Network, *coretest.StoppableSource) {
	n := coretest.NewSeededNetwork(t, seed, tabCount)
	s := coretest.NewStoppableSource(n, contract, 4*time.Second)
	n.SubscribeAll(s.Descriptor)
	n.Run(time.Minute)
	n.IsCut = func(from, to *coretest.Tab) bool { return from.Index%2 != to.Index%2 }
	s.StoppedAt = n.Now + stopDelay
	n.Run(splitTime)
	return n, s
}

func checkCountAfterSideLeaves(t *testing.T, seed uint64, tabCount int, contract core.Contract, stopDelay, splitTime time.Duration) {
	n, s := splitAndStop(t, seed, tabCount, contract, stopDelay, splitTime)
	for _, tab := range n.Tabs {
		tab.IsStopped = tab.Index%2 == 1
	}
	n.Run(9 * time.Minute)
	checkVersionLimit(s, t)
	s.StoppedAt = wire.Never
	n.Run(6 * time.Minute)
	requireCurrentVersion(s, t)
}

// K14.
func TestRequestsOfASideThatNeverReturnsCountTowardTheirVersion(t *testing.T) {
	t.Parallel()
	for _, contract := range []core.Contract{countedContracts["declared"], countedContracts["blind"]} {
		checkCountAfterSideLeaves(t, 1, 20, contract, 40*time.Second, 90*time.Second)
		checkCountAfterSideLeaves(t, 2, 6, contract, 75*time.Second, 90*time.Second)
	}
}

func TestRequestsOfASideThatLeavesAfterAShortSplitCountTowardTheirVersion(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		checkCountAfterSideLeaves(t, seed, 6, countedContracts["declared"], 0, 10*time.Second)
	}
}

func TestLedgersThatMergeAfterASplitAreNotChargedForUnseenRequests(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, s := splitAndStop(t, seed, 20, countedContracts["blind"], 70*time.Second, 90*time.Second)
		n.IsCut = nil
		version := s.GetVersion()
		// The last request is due within 6 minutes. One may be kept in reserve.
		if n.Run(8 * time.Minute); len(s.RequestTimes[version]) < ledger.MaxRequestsPerVersion-1 {
			t.Errorf("seed %d: the version was requested at %v, expected at least 7 requests", seed, s.RequestTimes[version])
		}
	}
}

// checkCountAfterSplitWithDisks stops the feed 25 s into a split of 90 s, after which one side leaves.
// If HasRestarts is set, the other side's tabs then restart one at a time.
func checkCountAfterSplitWithDisks(t *testing.T, seed uint64, contract core.Contract, isBatched, hasRestarts bool) {
	n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(6)
	s := coretest.NewStoppableSource(n, contract, 4*time.Second)
	if isBatched {
		makeBatched(s)
	}
	n.RestartAll(disks, s.Descriptor)
	n.Run(time.Minute)
	n.IsCut = func(from, to *coretest.Tab) bool { return from.Index/3 != to.Index/3 }
	s.StoppedAt = n.Now + 25*time.Second
	n.Run(90 * time.Second)
	for _, disk := range disks[3:] {
		disk.Tab.IsStopped = true
	}
	n.IsCut = nil
	n.Run(25 * time.Second)
	for index := 0; hasRestarts && index < 3; index++ {
		n.RestartAll(disks[index:index+1], s.Descriptor)
		n.Run(15 * time.Second)
	}
	n.Run(9 * time.Minute)
	checkVersionLimit(s, t)
	s.StoppedAt = wire.Never
	n.Run(getResumeTimeout(s))
	requireCurrentVersion(s, t)
}

// quota-4.
func TestChargeForASideThatHasLeftOutlastsRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, contract := range []core.Contract{countedContracts["declared"], countedContracts["blind"]} {
			checkCountAfterSplitWithDisks(t, seed, contract, false, true)
		}
	}
}

// quota-5.
func TestBatchedBlindVersionKeepsItsLimitInALongSplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		checkCountAfterSplitWithDisks(t, seed, countedContracts["blind"], true, false)
	}
}

// quota-5. Without a longest interval, no answer has shown the stop when the share returns.
func TestVersionWithoutALongestIntervalKeepsItsLimitInALongSplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		checkCountAfterSplitWithDisks(t, seed, core.Contract{}, false, false)
		checkCountAfterSplitWithDisks(t, seed, core.Contract{}, true, false)
	}
}
