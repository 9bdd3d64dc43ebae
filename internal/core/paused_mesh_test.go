package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// soak-1
func TestMeshRejoinsAfterAllPeersArePausedTogether(t *testing.T) {
	for _, tabCount := range []int{2, 3, 6, 12} {
		for _, pause := range []time.Duration{6 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprint(tabCount, " tabs for ", pause), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					n := newSeededTestNetwork(t, seed, tabCount)
					n.run(time.Minute)
					n.pauseTabs(pause, n.tabs...)
					n.run(30 * time.Second)
					for _, tab := range n.tabs {
						if !tab.peer.GetStats().IsJoined {
							t.Fatalf("seed %d: tab %d is not joined 30 s after the pause", seed, tab.index)
						}
					}
				}
			})
		}
	}
}

func TestMeshRejoinsWithinTwentySecondsOfACommonPause(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		n := newSeededTestNetwork(t, seed, 6)
		n.loss = 0.02
		n.run(time.Minute)
		n.pauseTabs(15*time.Second, n.tabs...)
		n.run(20 * time.Second)
		if !slices.ContainsFunc(n.tabs, func(tab *testTab) bool { return tab.peer.GetStats().IsJoined }) {
			t.Fatalf("seed %d: no tab is joined 20 s after the pause", seed)
		}
	}
}

// A second tab founds a mesh while the first one's links open. After their merge, the share has to be claimed again.
func TestEveryTabRejoinsWithinTwentySecondsOfACommonPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "soak-1", "is not joined", func(t *testing.T) {
		for seed := range uint64(300) {
			n := newSeededTestNetwork(t, seed, 12)
			n.run(time.Minute)
			n.pauseTabs(15*time.Second, n.tabs...)
			n.run(20 * time.Second)
			if index := slices.IndexFunc(n.tabs, func(tab *testTab) bool { return !tab.peer.GetStats().IsJoined }); index >= 0 {
				t.Fatalf("seed %d: tab %d is not joined 20 s after the pause", seed, index)
			}
		}
	})
}

// newNetworkInTrackerOutage returns tabCount tabs that have watched descriptor for 50 s with a tracker, and for 40 s without one.
func newNetworkInTrackerOutage(t *testing.T, seed uint64, tabCount int, descriptor *Descriptor) *testNetwork {
	n := newSeededTestNetwork(t, seed, tabCount)
	n.subscribeAll(descriptor)
	n.run(50 * time.Second)
	n.stopTracker()
	n.run(40 * time.Second)
	return n
}

func checkCommonPauseWithoutTracker(t *testing.T, tabCount int) {
	for seed := range uint64(5) {
		descriptor := newTestDescriptor("eth")
		n := newNetworkInTrackerOutage(t, seed, tabCount, descriptor)
		n.pauseTabs(time.Duration(6+4*seed)*time.Second, n.tabs...)
		n.run(20 * time.Second)
		n.requireLive(n.tabs, descriptor)
	}
}

// quota-3
func TestSmallMeshResumesAfterACommonPauseWithoutATracker(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "quota-3", "expected live version", func(t *testing.T) {
		for _, tabCount := range []int{1, 2, 3, 5} {
			checkCommonPauseWithoutTracker(t, tabCount)
		}
	})
}

func TestLargerMeshResumesAfterACommonPauseWithoutATracker(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "quota-3", "expected live version", func(t *testing.T) { checkCommonPauseWithoutTracker(t, 24) })
}

func TestSplitDuringACommonPauseWithoutATrackerLeavesOneBudget(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{2, 3, 5, 12} {
		n := newNetworkInTrackerOutage(t, 1, tabCount, newTestDescriptor("eth"))
		n.partition(func(tab *testTab) int { return tab.index % 2 })
		// pauseTabs would deliver the packets of the pause across the split.
		for _, tab := range n.tabs {
			tab.isStopped = true
		}
		n.run(7 * time.Second)
		for _, tab := range n.tabs {
			tab.isStopped = false
			tab.call(tab.peer.HandleTimer)
		}
		for range 400 {
			n.run(100 * time.Millisecond)
			if sum := n.tabs[0].peer.network.GetShare() + n.tabs[1].peer.network.GetShare(); sum > 1 {
				t.Fatalf("%d tabs: the shares add up to %.2f, expected at most 1", tabCount, sum)
			}
		}
	}
}

// rejoin-1
func TestSplitJustAfterACommonPauseWithoutATrackerLeavesOneBudget(t *testing.T) {
	t.Parallel()
	for delay := 100 * time.Millisecond; delay <= time.Second; delay += 100 * time.Millisecond {
		n := newNetworkInTrackerOutage(t, 1, 4, newTestDescriptor("eth"))
		n.pauseTabs(8*time.Second, n.tabs...)
		n.run(delay)
		n.partition(func(tab *testTab) int { return tab.index % 2 })
		n.run(time.Minute)
		if sum := n.tabs[0].peer.network.GetShare() + n.tabs[1].peer.network.GetShare(); sum > 1 {
			t.Errorf("split after %v: the shares add up to %.2f, expected at most 1", delay, sum)
		}
	}
}
