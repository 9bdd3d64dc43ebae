package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestStoppedClockOfOnePeerMakesNoLeaseOfAnotherLate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			requireLiveThird(t, checkLeasesAfterClockStop(t, seed, 1, false))
		})
	}
}

// The peers of one virtual machine are paused together.
func TestStoppedClocksOfMostPeersMakeNoLeaseOfAnotherLate(t *testing.T) {
	t.Parallel()
	for _, hasLocalLinks := range []bool{false, true} {
		t.Run(fmt.Sprint("hasLocalLinks=", hasLocalLinks), func(t *testing.T) {
			t.Parallel()
			const seedCount = 24
			liveFraction := 0.0
			for seed := range uint64(seedCount) {
				liveFraction += checkLeasesAfterClockStop(t, seed, 3, hasLocalLinks) / seedCount
			}
			// A mesh of which most peers were paused can take as long as one of which all were, so a single run has no limit.
			requireLiveThird(t, liveFraction)
		})
	}
}

// requireLiveThird allows for the fetchers to find the phase again, as for a new feed.
func requireLiveThird(t *testing.T, liveFraction float64) {
	if liveFraction < 1.0/3 {
		t.Errorf("%.2f of the samples are live, expected at least a third", liveFraction)
	}
}

// checkLeasesAfterClockStop stops the clocks of stoppedCount of four tabs for some seconds. One of them watches feeds without times, to which another tab then subscribes.
// With hasLocalLinks, the latency between the stopped tabs is that within a machine, and they take no samples on request, like browsers.
func checkLeasesAfterClockStop(t *testing.T, seed uint64, stoppedCount int, hasLocalLinks bool) (liveFraction float64) {
	const period = 12 * time.Second
	n := coretest.NewSeededNetwork(t, seed, 4)
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return driver.FetchResult{Version: uint64(n.Now/period) + 1, Content: fmt.Append(nil, n.Now/period)}
	}
	subscribeAll := func(tab *coretest.Tab) (ids []core.FeedID) {
		for index := range 6 {
			descriptor := &core.Descriptor{Source: "prices", Name: fmt.Sprint(index), Contract: core.Contract{Timing: record.TimingDeclared, Period: period}}
			ids = append(ids, tab.Subscribe(descriptor, driver.SubscribeOptions{}))
		}
		return ids
	}
	paused, observer, duration := n.Tabs[0], n.Tabs[1], time.Duration(3+seed%6)*time.Second
	stopped := append([]*coretest.Tab{paused}, n.Tabs[2:1+stoppedCount]...)
	for _, tab := range stopped {
		if hasLocalLinks {
			tab.Machine, tab.Peer.Env.Options.SampleReferenceClock = 1, nil
		}
	}
	subscribeAll(paused)
	n.Run(time.Minute + time.Duration(seed)*period/24)
	for _, tab := range stopped {
		tab.Origin += duration
	}
	n.PauseTabs(duration, stopped...)
	n.Run(time.Duration(seed%4) * 300 * time.Millisecond)
	ids, liveCount, sampleCount := subscribeAll(observer), 0, 0
	for end := n.Now + 40*time.Second; n.Now < end; n.Run(50 * time.Millisecond) {
		liveCount, sampleCount = liveCount+countStatuses([]*coretest.Tab{paused, observer}, ids, driver.StatusLive), sampleCount+2*len(ids)
		for _, id := range ids {
			if value := observer.Values[id]; value.Record != nil && value.Status == driver.StatusLive {
				if excess := observer.Peer.GetStaleTime(id) + observer.Origin - time.Duration(value.Record.Version)*period; excess > lease.FreshnessBound {
					t.Fatalf("at %v a version is live until %v after its successor", n.Now, excess)
				}
			}
		}
	}
	return float64(liveCount) / float64(sampleCount)
}

func TestOneNeighborWhoseClockJumpsAheadMakesNoPeerForgetItsTimes(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 4), coretest.NewDescriptor("coin")
	visitor := n.AddVisitor()
	watchers := n.Tabs[:4]
	for _, tab := range watchers {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	n.Run(20 * time.Second)
	ids := []core.FeedID{descriptor.ComputeID("test")}
	for range 200 {
		visitor.Origin -= 400 * time.Millisecond
		if n.Run(100 * time.Millisecond); countStatuses(watchers, ids, driver.StatusLive) < len(watchers) {
			t.Fatalf("a watcher is not live at %v", n.Now)
		}
	}
}
