package fetch_test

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

// Each expected failure in this file stops at the first seed that fails.

// staleTimer measures the longest time for which one tab has not shown a feed as live.
type staleTimer struct {
	tab              *coretest.Tab
	id               core.FeedID
	current, longest time.Duration
}

// runWithStaleTimers runs n for duration, and samples each of timers.
func runWithStaleTimers(n *coretest.Network, duration time.Duration, timers []staleTimer) {
	for end := n.Now + duration; n.Now < end; n.Run(coretest.SampleInterval) {
		for index := range timers {
			timer := &timers[index]
			if timer.current += coretest.SampleInterval; timer.tab.Values[timer.id].Status == driver.StatusLive {
				timer.current = 0
			}
			timer.longest = max(timer.longest, timer.current)
		}
	}
}

// measureLiveFractionAfterCutResult splits 60 tabs into five sides while a request is open.
// It returns the fraction of 24 s, from about 30 s into the split, in which some side shows the feed as live.
func measureLiveFractionAfterCutResult(t *testing.T, seed uint64) float64 {
	n := coretest.NewSeededNetwork(t, seed, 60)
	id := n.SubscribeAll(coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second).Descriptor)
	n.Run(30 * time.Second)
	// The announcement reaches all members before the split, and the result does not.
	n.DelayNextResponse(300*time.Millisecond, func(*coretest.Tab) {
		n.After(250*time.Millisecond, func() { n.Partition(func(tab *coretest.Tab) int { return tab.Index % 5 }) })
	})
	n.Run(30 * time.Second)
	const sampleCount = 24
	liveCount := 0
	for range sampleCount {
		if slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Values[id].Status == driver.StatusLive }) {
			liveCount++
		}
		n.Run(time.Second)
	}
	return float64(liveCount) / sampleCount
}

func TestSomeSmallSideFollowsAFeedWhoseResultTheSplitCutsOff(t *testing.T) {
	t.Parallel()
	for seed := uint64(8); seed < 12; seed++ {
		if fraction := measureLiveFractionAfterCutResult(t, seed); fraction < 0.4 {
			t.Errorf("seed %d: some side is live for %.2f of the time, expected at least 0.4", seed, fraction)
		}
	}
}

// About 3 seeds in 4 fail.
func TestSomeSmallSideIsAlwaysLiveAfterTheSplitCutsOffAResult(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "small-sides-cut-result", `is live for 0\.\d+ of the time`, func(t *testing.T) {
		for seed := uint64(0); seed < 12 && !t.Failed(); seed++ {
			if fraction := measureLiveFractionAfterCutResult(t, seed); fraction < 0.9 {
				t.Errorf("seed %d: some side is live for %.2f of the time, expected at least 0.9", seed, fraction)
			}
		}
	})
}

// Each split into random halves lasts for 3 to 8 s, and the next follows 1 to 3 s after its end.
func TestBatchedFeedsDoNotStayStaleAcrossRepeatedShortSplits(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "repeated-short-splits", "was not live for", func(t *testing.T) {
		// NewBatchNetwork has a fixed seed, so the number of tabs varies the run.
		for tabCount := 11; tabCount < 30 && !t.Failed(); tabCount++ {
			n := coretest.NewBatchNetwork(t, tabCount)
			n.Loss = 0.02
			var timers []staleTimer
			for _, tab := range n.Tabs {
				for item := range 4 {
					timers = append(timers, staleTimer{tab: tab, id: tab.SubscribeItem(fmt.Sprint("coin", item), false)})
				}
			}
			n.Run(30 * time.Second)
			for range 24 {
				sides := n.Random.Perm(len(n.Tabs))
				n.Partition(func(tab *coretest.Tab) int { return sides[tab.Index] % 2 })
				runWithStaleTimers(n.Network, time.Duration(3+n.Random.IntN(6))*time.Second, timers)
				n.IsCut = nil
				runWithStaleTimers(n.Network, time.Duration(1+n.Random.IntN(3))*time.Second, timers)
			}
			runWithStaleTimers(n.Network, time.Minute, timers)
			if index := slices.IndexFunc(timers, func(timer staleTimer) bool { return timer.longest > coretest.RecoveryLimit }); index >= 0 {
				t.Errorf("%d tabs: a feed was not live for %v on tab %d, expected at most %v", tabCount, timers[index].longest, timers[index].tab.Index, coretest.RecoveryLimit)
			}
		}
	})
}

// Every 1 to 2 s, one of 12 peers crashes or is cut off for 2 to 15 s. The observed peer and the tracker keep running.
func TestSmallMeshStaysLiveWhileAPeerFailsEverySecondOrTwo(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "small-mesh-churn", "was not live for", func(t *testing.T) {
		for seed := uint64(0); seed < 12 && !t.Failed(); seed++ {
			n, descriptor := coretest.NewSeededNetwork(t, seed, 12), coretest.NewDescriptor("eth")
			timers := []staleTimer{{tab: n.Tabs[0], id: n.SubscribeAll(descriptor)}}
			n.Run(20 * time.Second)
			isCutOff := map[*coretest.Tab]bool{}
			n.IsCut, n.KeepsStoppedTabs = func(from, to *coretest.Tab) bool { return isCutOff[from] || isCutOff[to] }, true
			for range 120 {
				others := slices.DeleteFunc(n.ListRunning()[1:], func(tab *coretest.Tab) bool { return isCutOff[tab] })
				victim, faultTime := others[n.Random.IntN(len(others))], time.Duration(2+n.Random.IntN(14))*time.Second
				if n.Random.IntN(2) == 0 {
					victim.IsStopped = true
					n.After(faultTime, func() { n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{}) })
				} else {
					isCutOff[victim] = true
					n.After(faultTime, func() { delete(isCutOff, victim) })
				}
				runWithStaleTimers(n, time.Duration(1000+n.Random.IntN(1000))*time.Millisecond, timers)
			}
			if longest := timers[0].longest; longest > coretest.RecoveryLimit {
				t.Errorf("seed %d: the feed was not live for %v, expected at most %v", seed, longest, coretest.RecoveryLimit)
			}
		}
	})
}
