package core

import (
	"fmt"
	"testing"
	"time"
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
