package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// splitAndStop divides the tabs of a new network into two equal sides for splitTime. The feed stops stopDelay into that.
func splitAndStop(t *testing.T, seed uint64, tabCount int, contract Contract, stopDelay, splitTime time.Duration) (*testNetwork, *stoppableSource) {
	n := newSeededTestNetwork(t, seed, tabCount)
	s := newStoppableSource(n, contract, 4*time.Second)
	n.subscribeAll(s.descriptor)
	n.run(time.Minute)
	n.isCut = func(from, to *testTab) bool { return from.index%2 != to.index%2 }
	s.stoppedAt = n.now + stopDelay
	n.run(splitTime)
	return n, s
}

func checkCountAfterSideLeaves(t *testing.T, seed uint64, tabCount int, contract Contract, stopDelay, splitTime time.Duration) {
	n, s := splitAndStop(t, seed, tabCount, contract, stopDelay, splitTime)
	for _, tab := range n.tabs {
		tab.isStopped = tab.index%2 == 1
	}
	n.run(9 * time.Minute)
	s.checkVersionLimit(t)
	s.stoppedAt = never
	n.run(6 * time.Minute)
	s.requireCurrentVersion(t)
}

// K14.
func TestRequestsOfASideThatNeverReturnsCountTowardTheirVersion(t *testing.T) {
	t.Parallel()
	for _, contract := range []Contract{countedContracts["declared"], countedContracts["blind"]} {
		checkCountAfterSideLeaves(t, 1, 20, contract, 40*time.Second, 90*time.Second)
		checkCountAfterSideLeaves(t, 2, 6, contract, 75*time.Second, 90*time.Second)
	}
}

// The remaining side has the same inputs as after a crash of the other.
func TestRequestsOfASideThatLeavesAfterAShortSplitCountTowardTheirVersion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K14", versionLimitFailure, func(t *testing.T) {
		for seed := range uint64(4) {
			checkCountAfterSideLeaves(t, seed, 6, countedContracts["declared"], 0, 10*time.Second)
		}
	})
}

func TestLedgersThatMergeAfterASplitAreNotChargedForUnseenRequests(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, s := splitAndStop(t, seed, 20, countedContracts["blind"], 70*time.Second, 90*time.Second)
		n.isCut = nil
		version := s.getVersion()
		// The last request is due within 6 minutes. One may be kept in reserve.
		if n.run(8 * time.Minute); len(s.requestTimes[version]) < schedule.MaxRequestsPerVersion-1 {
			t.Errorf("seed %d: the version was requested at %v, expected at least 7 requests", seed, s.requestTimes[version])
		}
	}
}

// checkCountAfterSplitWithDisks stops the feed 25 s into a split of 90 s, after which one side leaves.
// If hasRestarts is set, the other side's tabs then restart one at a time.
func checkCountAfterSplitWithDisks(t *testing.T, seed uint64, contract Contract, isBatched, hasRestarts bool) {
	n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(6)
	s := newStoppableSource(n, contract, 4*time.Second)
	if isBatched {
		s.makeBatched()
	}
	n.restartAll(disks, s.descriptor)
	n.run(time.Minute)
	n.isCut = func(from, to *testTab) bool { return from.index/3 != to.index/3 }
	s.stoppedAt = n.now + 25*time.Second
	n.run(90 * time.Second)
	for _, disk := range disks[3:] {
		disk.tab.isStopped = true
	}
	n.isCut = nil
	n.run(25 * time.Second)
	for index := 0; hasRestarts && index < 3; index++ {
		n.restartAll(disks[index:index+1], s.descriptor)
		n.run(15 * time.Second)
	}
	n.run(9 * time.Minute)
	s.checkVersionLimit(t)
	s.stoppedAt = never
	n.run(s.getResumeTimeout())
	s.requireCurrentVersion(t)
}

// quota-4.
func TestChargeForASideThatHasLeftOutlastsRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, contract := range []Contract{countedContracts["declared"], countedContracts["blind"]} {
			checkCountAfterSplitWithDisks(t, seed, contract, false, true)
		}
	}
}

// No answer has shown the stop when the share returns, and without a request none can.
func TestVersionThatIsNotChargedInALongSplitKeepsItsLimit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		contract  Contract
		isBatched bool
	}{"default": {Contract{}, false}, "batched default": {Contract{}, true}, "batched blind": {countedContracts["blind"], true}} {
		t.Run(name, func(t *testing.T) {
			knownbug.ExpectFailure(t, "quota-5", versionLimitFailure, func(t *testing.T) {
				for seed := uint64(0); seed < 300 && !t.Failed(); seed++ {
					checkCountAfterSplitWithDisks(t, seed, test.contract, test.isBatched, false)
				}
			})
		})
	}
}
