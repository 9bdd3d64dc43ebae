package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// Every 1.5 s one of a dozen peers is paused or killed, for 2 to 15 s. See journal/churn-is-not-a-split.md.
func TestSmallMeshKeepsItsShareAmidPausesAndCrashes(t *testing.T) {
	t.Parallel()
	const seedCount, faultCount, faultInterval = 16, 80, 1500 * time.Millisecond
	unjoinedCount := 0
	for seed := range uint64(seedCount) {
		n := coretest.NewSeededNetwork(t, seed+1, 12)
		n.Run(20 * time.Second)
		for range faultCount {
			running := n.ListRunning()
			tab, isPause := running[n.Random.IntN(len(running))], n.Random.IntN(2) == 0
			tab.IsStopped = true
			n.After(time.Duration(2000+n.Random.IntN(13000))*time.Millisecond, func() {
				if tab.IsStopped = !isPause; isPause {
					tab.Call(tab.Peer.HandleTimer)
				} else {
					n.AddTab(driver.Options{})
				}
			})
			n.Run(faultInterval)
			joinedCount := 0
			for _, other := range n.ListRunning() {
				joinedCount += driver.CompareBools(other.Peer.GetStats().IsJoined, false)
			}
			unjoinedCount += driver.CompareBools(2*joinedCount < len(n.ListRunning()), false)
		}
	}
	if fraction := float64(unjoinedCount) / (seedCount * faultCount); fraction > 0.15 {
		t.Errorf("most peers were not joined for %.3f of the time, expected at most 0.15", fraction)
	}
}
