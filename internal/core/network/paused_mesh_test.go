package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// soak-1
func TestMeshRejoinsAfterAllPeersArePausedTogether(t *testing.T) {
	for _, tabCount := range []int{2, 3, 6, 12} {
		for _, pause := range []time.Duration{6 * time.Second, 15 * time.Second} {
			t.Run(fmt.Sprint(tabCount, " tabs for ", pause), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					n := coretest.NewSeededNetwork(t, seed, tabCount)
					n.Run(time.Minute)
					n.PauseTabs(pause, n.Tabs...)
					n.Run(30 * time.Second)
					for _, tab := range n.Tabs {
						if !tab.Peer.GetStats().IsJoined {
							t.Fatalf("seed %d: tab %d is not joined 30 s after the pause", seed, tab.Index)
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
		n := coretest.NewSeededNetwork(t, seed, 6)
		n.Loss = 0.02
		n.Run(time.Minute)
		n.PauseTabs(15*time.Second, n.Tabs...)
		n.Run(20 * time.Second)
		if !slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Peer.GetStats().IsJoined }) {
			t.Fatalf("seed %d: no tab is joined 20 s after the pause", seed)
		}
	}
}

// A second tab founds a mesh while the first one's links open. After their merge, the share has to be claimed again.
func TestEveryTabRejoinsWithinTwentySecondsOfACommonPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "soak-1", "is not joined", func(t *testing.T) {
		for seed := range uint64(300) {
			n := coretest.NewSeededNetwork(t, seed, 12)
			n.Run(time.Minute)
			n.PauseTabs(15*time.Second, n.Tabs...)
			n.Run(20 * time.Second)
			if index := slices.IndexFunc(n.Tabs, func(tab *coretest.Tab) bool { return !tab.Peer.GetStats().IsJoined }); index >= 0 {
				t.Fatalf("seed %d: tab %d is not joined 20 s after the pause", seed, index)
			}
		}
	})
}

// newNetworkInTrackerOutage returns tabCount tabs that have watched descriptor for 50 s with a tracker, and for 40 s without one.
func newNetworkInTrackerOutage(t *testing.T, seed uint64, tabCount int, descriptor *core.Descriptor) *coretest.Network {
	n := coretest.NewSeededNetwork(t, seed, tabCount)
	n.SubscribeAll(descriptor)
	n.Run(50 * time.Second)
	n.StopTracker()
	n.Run(40 * time.Second)
	return n
}

func checkCommonPauseWithoutTracker(t *testing.T, tabCount int) {
	for seed := range uint64(5) {
		descriptor := coretest.NewDescriptor("eth")
		n := newNetworkInTrackerOutage(t, seed, tabCount, descriptor)
		n.PauseTabs(time.Duration(6+4*seed)*time.Second, n.Tabs...)
		n.Run(20 * time.Second)
		n.RequireLive(n.Tabs, descriptor)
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
		n := newNetworkInTrackerOutage(t, 1, tabCount, coretest.NewDescriptor("eth"))
		n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
		// PauseTabs would deliver the packets of the pause across the split.
		for _, tab := range n.Tabs {
			tab.IsStopped = true
		}
		n.Run(7 * time.Second)
		for _, tab := range n.Tabs {
			tab.IsStopped = false
			tab.Call(tab.Peer.HandleTimer)
		}
		for range 400 {
			n.Run(100 * time.Millisecond)
			if sum := n.Tabs[0].Peer.Network.GetShare() + n.Tabs[1].Peer.Network.GetShare(); sum > 1 {
				t.Fatalf("%d tabs: the shares add up to %.2f, expected at most 1", tabCount, sum)
			}
		}
	}
}

// rejoin-1
func TestSplitJustAfterACommonPauseWithoutATrackerLeavesOneBudget(t *testing.T) {
	t.Parallel()
	for delay := 100 * time.Millisecond; delay <= time.Second; delay += 100 * time.Millisecond {
		n := newNetworkInTrackerOutage(t, 1, 4, coretest.NewDescriptor("eth"))
		n.PauseTabs(8*time.Second, n.Tabs...)
		n.Run(delay)
		n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
		n.Run(time.Minute)
		if sum := n.Tabs[0].Peer.Network.GetShare() + n.Tabs[1].Peer.Network.GetShare(); sum > 1 {
			t.Errorf("split after %v: the shares add up to %.2f, expected at most 1", delay, sum)
		}
	}
}
