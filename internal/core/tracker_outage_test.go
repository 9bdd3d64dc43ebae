package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// cutFromTracker makes the tabs' connections time out. If isSilent, their open sockets do not close.
func cutFromTracker(tabs []*testTab, isSilent bool) {
	for _, tab := range tabs {
		if tab.isCutFromTracker, tab.isOnTracker, tab.hasDeadTrackerSocket = true, false, isSilent; !isSilent {
			tab.call(tab.peer.HandleTrackerClosed)
		}
	}
}

// requireOneBudget runs for duration, in which no side may pay beside one that has the whole share.
func (n *testNetwork) requireOneBudget(getSide func(*testTab) int, duration time.Duration) {
	n.t.Helper()
	for end := n.now + duration; n.now < end; n.run(time.Second) {
		if sum := n.sumShares(getSide); sum > 1 {
			n.t.Fatalf("the shares add up to %.2f at %v, expected at most 1", sum, n.now)
		}
	}
}

// trackerSplit describes a split in which only the first cutCount tabs lose the tracker.
type trackerSplit struct {
	tabCount, cutCount int
	isSilent           bool
	// splitDelay is the time from the loss of the tracker to the split.
	splitDelay time.Duration
}

func requireOneBudgetAfterSplit(t *testing.T, test trackerSplit) {
	n, descriptor := newTestNetwork(t, test.tabCount), newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	cut, getSide := n.tabs[:test.cutCount], func(tab *testTab) int { return min(tab.index/test.cutCount, 1) }
	cutFromTracker(cut, test.isSilent)
	n.run(test.splitDelay)
	n.requireLive(n.tabs, descriptor)
	n.partition(getSide)
	// No claim ends sooner.
	n.run(18 * time.Second)
	n.requireOneBudget(getSide, 2*time.Minute)
	n.requireLive(n.tabs[test.cutCount:], descriptor)
	for _, tab := range cut {
		if status := tab.values[id].Status; status != driver.StatusTrackerUnreachable {
			t.Fatalf("tab %d is %v, expected %v", tab.index, status, driver.StatusTrackerUnreachable)
		}
		tab.isCutFromTracker = false
	}
	n.isCut = nil
	n.run(time.Minute)
	n.requireShare(n.tabs, 1, 1)
	n.requireLive(n.tabs, descriptor)
}

func TestSideWithoutTheTrackerAndSideWithItShareOneBudget(t *testing.T) {
	for _, test := range []trackerSplit{
		{12, 6, false, 0}, {12, 6, true, 0}, {12, 3, true, 0}, {4, 2, false, 0}, {3, 1, false, 0},
		{12, 6, false, 41 * time.Second}, {12, 5, true, 43 * time.Second}, {150, 70, true, 0}, {150, 70, false, 30 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			requireOneBudgetAfterSplit(t, test)
		})
	}
}

func TestMajorityWithoutTheTrackerAndMinorityWithItShareOneBudget(t *testing.T) {
	for _, test := range []trackerSplit{
		{12, 10, false, 0}, {2, 1, false, 0}, {12, 9, true, 43 * time.Second}, {150, 100, true, 0}, {150, 100, false, 30 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "K16", "the shares add up to", func(t *testing.T) { requireOneBudgetAfterSplit(t, test) })
		})
	}
}

// requirePaying runs for duration, in which every running tab must be live and have a share.
func (n *testNetwork) requirePaying(descriptor *Descriptor, duration time.Duration) {
	n.t.Helper()
	for end := n.now + duration; n.now < end; n.run(time.Second) {
		n.requireShare(n.listRunning(), 0.25, 1)
		n.requireLive(n.listRunning(), descriptor)
	}
}

func TestOneCrashAtAnyTimeOfATrackerOutageLeavesFeedsLive(t *testing.T) {
	for _, tabCount := range []int{2, 3, 6, 12} {
		for _, isSilent := range []bool{false, true} {
			// crashDelay is the time from the start of the outage to the crash.
			for _, crashDelay := range []time.Duration{-10 * time.Second, 0, 3 * time.Second, 20 * time.Second} {
				t.Run(fmt.Sprintf("tabs=%d,silent=%t,delay=%v", tabCount, isSilent, crashDelay), func(t *testing.T) {
					t.Parallel()
					n, descriptor := newTestNetwork(t, tabCount), newTestDescriptor("eth")
					n.subscribeAll(descriptor)
					n.after(20*time.Second, func() { cutFromTracker(n.tabs, isSilent) })
					n.after(20*time.Second+crashDelay, func() { n.tabs[0].isStopped = true })
					n.run(50 * time.Second)
					n.requirePaying(descriptor, 40*time.Second)
				})
			}
		}
	}
}

func TestSuccessiveCrashesLeaveFeedsLiveWhileTheTrackerIsSilentOrReturnsBriefly(t *testing.T) {
	for _, crashCount := range []int{1, 3} {
		t.Run(fmt.Sprint(crashCount), func(t *testing.T) {
			t.Parallel()
			n, descriptor := newTestNetwork(t, 6), newTestDescriptor("eth")
			n.subscribeAll(descriptor)
			n.run(10 * time.Second)
			cutFromTracker(n.tabs, true)
			for _, tab := range n.tabs[:crashCount] {
				tab.isStopped = true
				n.run(10 * time.Second)
				n.requirePaying(descriptor, 20*time.Second)
			}
			for _, tab := range n.tabs {
				tab.isCutFromTracker, tab.hasDeadTrackerSocket = false, false
			}
			for !slices.ContainsFunc(n.listRunning(), func(tab *testTab) bool { return tab.isOnTracker }) {
				n.requirePaying(descriptor, time.Second)
			}
			n.requirePaying(descriptor, 5*time.Second)
			n.stopTracker()
			n.requirePaying(descriptor, 30*time.Second)
		})
	}
}

func TestSideSuspendsItsShareInASplitAfterAnEarlierTrackerOutage(t *testing.T) {
	t.Parallel()
	n, getSide := newTestNetwork(t, 12), func(tab *testTab) int { return min(tab.index/4, 1) }
	n.stopTracker()
	n.run(20 * time.Second)
	n.isTrackerDown = false
	n.run(15 * time.Second)
	cutFromTracker(n.tabs[:4], false)
	n.partition(getSide)
	n.run(18 * time.Second)
	n.requireOneBudget(getSide, 30*time.Second)
}

func TestCrashesDuringATrackerOutageLeaveFeedsLive(t *testing.T) {
	for _, tabCount := range []int{4, 12, 100} {
		t.Run(fmt.Sprint(tabCount), func(t *testing.T) {
			t.Parallel()
			n, descriptor := newTestNetwork(t, tabCount), newTestDescriptor("eth")
			n.subscribeAll(descriptor)
			n.run(10 * time.Second)
			n.stopTracker()
			n.run(10 * time.Second)
			for index := 0; index < tabCount; index += 4 {
				n.tabs[index].isStopped = true
			}
			n.run(10 * time.Second)
			for range 60 {
				n.requireLive(n.listRunning(), descriptor)
				n.run(time.Second)
			}
		})
	}
}

func TestSideKeepsItsShareWhileOneOfItsRoutersReachesTheTracker(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 20)
	cutFromTracker(n.tabs[1:14], false)
	n.partition(func(tab *testTab) int { return tab.index / 14 })
	n.run(10 * time.Second)
	for range 120 {
		n.requireShare(n.tabs[:14], 0.5, 0.8)
		n.run(time.Second)
	}
}

func TestTrackerThatReturnsToOneSideLeavesOneBudget(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K16", "the shares add up to", func(t *testing.T) {
		n, getSide := newTestNetwork(t, 12), func(tab *testTab) int { return tab.index / 6 }
		n.stopTracker()
		n.run(10 * time.Second)
		n.partition(getSide)
		cutFromTracker(n.tabs[:6], false)
		n.isTrackerDown = false
		n.run(time.Minute)
		n.requireOneBudget(getSide, time.Second)
	})
}

func TestOverlappingPausesLeaveALargeMeshTheWholeShareWithoutATracker(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, descriptor := newSeededTestNetwork(t, seed, 100), newTestDescriptor("eth")
			n.subscribeAll(descriptor)
			n.run(90 * time.Second)
			n.stopTracker()
			n.run(10 * time.Second)
			// A quarter of the tabs is paused at any time.
			for index := range 500 {
				tab := n.tabs[index%len(n.tabs)]
				tab.isStopped = true
				n.after(7*time.Second, func() {
					tab.isStopped = false
					tab.call(tab.peer.HandleTimer)
				})
				n.run(280 * time.Millisecond)
			}
			n.run(67 * time.Second)
			n.requireShare(n.tabs, 1, 1)
			n.requireLive(n.tabs, descriptor)
		})
	}
}
