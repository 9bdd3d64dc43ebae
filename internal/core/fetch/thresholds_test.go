package fetch_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// startCappedMesh returns 8 tabs whose 12 feeds would need 360 requests a minute, and the tab that runs their controller.
func startCappedMesh(t *testing.T, perMinute float64) (*coretest.Network, *coretest.Tab) {
	n := coretest.NewNetwork(t, 0)
	n.Config.MaxTotalRequestsPerMinute = perMinute
	n.Grow(8)
	subscribeCoins(n.Tabs, 12, 0)
	n.Run(time.Minute)
	return n, slices.MinFunc(n.Tabs, func(a, b *coretest.Tab) int { return cmp.Compare(a.Peer.Env.ID, b.Peer.Env.ID) })
}

func TestTotalCapOutlastsFaultsOfTheRouterWithTheLowestID(t *testing.T) {
	t.Parallel()
	const perMinute = 120
	for name, inject := range map[string]func(*coretest.Network, *coretest.Tab){
		"none":  func(*coretest.Network, *coretest.Tab) {},
		"crash": func(_ *coretest.Network, tab *coretest.Tab) { tab.IsStopped = true },
		"pause": func(n *coretest.Network, tab *coretest.Tab) { n.PauseTabs(20*time.Second, tab) },
		"restart": func(n *coretest.Network, tab *coretest.Tab) {
			tab.IsStopped = true
			n.AddTab(driver.Options{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, lowest := startCappedMesh(t, perMinute)
			firstCount, end := len(n.RequestTimes), n.Now+3*time.Minute
			inject(n, lowest)
			n.Run(end - n.Now)
			if count := float64(len(n.RequestTimes) - firstCount); count < 0.9*3*perMinute || count > 1.1*3*perMinute {
				t.Errorf("%v requests in 3 minutes, expected %v to within 10%%", count, 3*perMinute)
			}
			for _, tab := range n.ListRunning() {
				if estimate := tab.Peer.GetStats().RequestsPerMinuteEstimate; estimate < 0.8*perMinute || estimate > 1.2*perMinute {
					t.Errorf("tab %d estimates %.0f requests a minute, expected %v to within 20%%", tab.Index, estimate, perMinute)
				}
			}
		})
	}
}

func TestCappedFeedsShowTheReasonAndAreLiveOnceTheCapIsRemoved(t *testing.T) {
	t.Parallel()
	n, _ := startCappedMesh(t, 30)
	ids := slices.Collect(maps.Keys(n.Tabs[0].Descriptors))
	if count := countStatuses(n.Tabs, ids, driver.StatusRequestCapped); count < 8*12/3 {
		t.Errorf("%d of 96 subscriptions show request_capped, expected at least a third", count)
	}
	for _, tab := range n.Tabs {
		if err := tab.Peer.SetRequestLimits(0, 1.25); err != nil {
			t.Fatal(err)
		}
	}
	n.Run(20 * time.Second)
	if fraction := measureSharedLiveFraction(n, n.Tabs, ids, time.Minute); fraction < 0.99 {
		t.Errorf("the feeds were live for %.3f of the time, expected at least 0.99", fraction)
	}
}
