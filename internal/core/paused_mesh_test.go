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
