package core

import (
	"fmt"
	"testing"
	"time"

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

func TestSideWithoutTheTrackerAndSideWithItShareOneBudget(t *testing.T) {
	for _, test := range []struct {
		tabCount, cutCount int
		isSilent           bool
		// splitDelay is the time from the loss of the tracker to the split.
		splitDelay time.Duration
	}{
		{12, 6, false, 0}, {12, 6, true, 0}, {12, 10, false, 0}, {12, 3, true, 0}, {2, 1, false, 0},
		{12, 6, false, 41 * time.Second}, {12, 9, true, 43 * time.Second}, {150, 100, true, 0}, {150, 100, false, 30 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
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
			n.requireOneBudget(getSide, time.Minute)
			n.requireLive(n.tabs[test.cutCount:], descriptor)
			for _, tab := range cut {
				if status := tab.values[id].Status; status != StatusTrackerUnreachable {
					t.Fatalf("tab %d is %v, expected %v", tab.index, status, StatusTrackerUnreachable)
				}
				tab.isCutFromTracker = false
			}
			n.isCut = nil
			n.run(time.Minute)
			n.requireShare(n.tabs, 1, 1)
			n.requireLive(n.tabs, descriptor)
		})
	}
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
