package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// requireOneBudget runs for duration, in which no side may pay beside one that has the whole share.
func requireOneBudget(n *coretest.Network, getSide func(*coretest.Tab) int, duration time.Duration) {
	n.T.Helper()
	for end := n.Now + duration; n.Now < end; n.Run(time.Second) {
		if sum := sumShares(n, getSide); sum > 1 {
			n.T.Fatalf("the shares add up to %.2f at %v, expected at most 1", sum, n.Now)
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
	n, descriptor := coretest.NewNetwork(t, test.tabCount), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	cut, getSide := n.Tabs[:test.cutCount], func(tab *coretest.Tab) int { return min(tab.Index/test.cutCount, 1) }
	coretest.CutFromTracker(cut, test.isSilent)
	n.Run(test.splitDelay)
	n.RequireLive(n.Tabs, descriptor)
	n.Partition(getSide)
	// No claim ends sooner.
	n.Run(18 * time.Second)
	requireOneBudget(n, getSide, 2*time.Minute)
	n.RequireLive(n.Tabs[test.cutCount:], descriptor)
	for _, tab := range cut {
		if status := tab.Values[id].Status; status != driver.StatusTrackerUnreachable {
			t.Fatalf("tab %d is %v, expected %v", tab.Index, status, driver.StatusTrackerUnreachable)
		}
		tab.IsCutFromTracker = false
	}
	n.IsCut = nil
	n.Run(time.Minute)
	n.RequireShare(n.Tabs, 1, 1)
	n.RequireLive(n.Tabs, descriptor)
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

// requireFetching runs for duration, in which every running tab must be live and have a share.
func requireFetching(n *coretest.Network, descriptor *core.Descriptor, duration time.Duration) {
	n.T.Helper()
	for end := n.Now + duration; n.Now < end; n.Run(time.Second) {
		n.RequireShare(n.ListRunning(), 0.25, 1)
		n.RequireLive(n.ListRunning(), descriptor)
	}
}

func TestOneCrashAtAnyTimeOfATrackerOutageLeavesFeedsLive(t *testing.T) {
	for _, tabCount := range []int{2, 3, 6, 12} {
		for _, isSilent := range []bool{false, true} {
			// crashDelay is the time from the start of the outage to the crash.
			for _, crashDelay := range []time.Duration{-10 * time.Second, 0, 3 * time.Second, 20 * time.Second} {
				t.Run(fmt.Sprintf("tabs=%d,silent=%t,delay=%v", tabCount, isSilent, crashDelay), func(t *testing.T) {
					t.Parallel()
					n, descriptor := coretest.NewNetwork(t, tabCount), coretest.NewDescriptor("eth")
					n.SubscribeAll(descriptor)
					n.After(20*time.Second, func() { coretest.CutFromTracker(n.Tabs, isSilent) })
					n.After(20*time.Second+crashDelay, func() { n.Tabs[0].IsStopped = true })
					n.Run(50 * time.Second)
					requireFetching(n, descriptor, 40*time.Second)
				})
			}
		}
	}
}

func TestSuccessiveCrashesLeaveFeedsLiveWhileTheTrackerIsSilentOrReturnsBriefly(t *testing.T) {
	for _, crashCount := range []int{1, 3} {
		t.Run(fmt.Sprint(crashCount), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewNetwork(t, 6), coretest.NewDescriptor("eth")
			n.SubscribeAll(descriptor)
			n.Run(10 * time.Second)
			coretest.CutFromTracker(n.Tabs, true)
			for _, tab := range n.Tabs[:crashCount] {
				tab.IsStopped = true
				n.Run(10 * time.Second)
				requireFetching(n, descriptor, 20*time.Second)
			}
			for _, tab := range n.Tabs {
				tab.IsCutFromTracker, tab.HasDeadTrackerSocket = false, false
			}
			for !slices.ContainsFunc(n.ListRunning(), func(tab *coretest.Tab) bool { return tab.IsOnTracker }) {
				requireFetching(n, descriptor, time.Second)
			}
			requireFetching(n, descriptor, 5*time.Second)
			n.StopTracker()
			requireFetching(n, descriptor, 30*time.Second)
		})
	}
}

func TestSideSuspendsItsShareInASplitAfterAnEarlierTrackerOutage(t *testing.T) {
	t.Parallel()
	n, getSide := coretest.NewNetwork(t, 12), func(tab *coretest.Tab) int { return min(tab.Index/4, 1) }
	n.StopTracker()
	n.Run(20 * time.Second)
	n.IsTrackerDown = false
	n.Run(15 * time.Second)
	coretest.CutFromTracker(n.Tabs[:4], false)
	n.Partition(getSide)
	n.Run(18 * time.Second)
	requireOneBudget(n, getSide, 30*time.Second)
}

func TestCrashesDuringATrackerOutageLeaveFeedsLive(t *testing.T) {
	for _, tabCount := range []int{4, 12, 100} {
		t.Run(fmt.Sprint(tabCount), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewNetwork(t, tabCount), coretest.NewDescriptor("eth")
			n.SubscribeAll(descriptor)
			n.Run(10 * time.Second)
			n.StopTracker()
			n.Run(10 * time.Second)
			for index := 0; index < tabCount; index += 4 {
				n.Tabs[index].IsStopped = true
			}
			n.Run(10 * time.Second)
			for range 60 {
				n.RequireLive(n.ListRunning(), descriptor)
				n.Run(time.Second)
			}
		})
	}
}

func TestSideKeepsItsShareWhileOneOfItsRoutersReachesTheTracker(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 20)
	coretest.CutFromTracker(n.Tabs[1:14], false)
	n.Partition(func(tab *coretest.Tab) int { return tab.Index / 14 })
	n.Run(10 * time.Second)
	for range 120 {
		n.RequireShare(n.Tabs[:14], 0.5, 0.8)
		n.Run(time.Second)
	}
}

func TestTrackerThatReturnsToOneSideLeavesOneBudget(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K16", "the shares add up to", func(t *testing.T) {
		n, getSide := coretest.NewNetwork(t, 12), func(tab *coretest.Tab) int { return tab.Index / 6 }
		n.StopTracker()
		n.Run(10 * time.Second)
		n.Partition(getSide)
		coretest.CutFromTracker(n.Tabs[:6], false)
		n.IsTrackerDown = false
		n.Run(time.Minute)
		requireOneBudget(n, getSide, time.Second)
	})
}

func TestOverlappingPausesLeaveALargeMeshTheWholeShareWithoutATracker(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewSeededNetwork(t, seed, 100), coretest.NewDescriptor("eth")
			n.SubscribeAll(descriptor)
			n.Run(90 * time.Second)
			n.StopTracker()
			n.Run(10 * time.Second)
			// A quarter of the tabs is paused at any time.
			for index := range 500 {
				tab := n.Tabs[index%len(n.Tabs)]
				tab.IsStopped = true
				n.After(7*time.Second, func() {
					tab.IsStopped = false
					tab.Call(tab.Peer.HandleTimer)
				})
				n.Run(280 * time.Millisecond)
			}
			n.Run(67 * time.Second)
			n.RequireShare(n.Tabs, 1, 1)
			n.RequireLive(n.Tabs, descriptor)
		})
	}
}
