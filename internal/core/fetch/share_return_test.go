package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// One of three peers is replaced again and again, as the shared peer of a browser is when its leaders close or hang.
func TestMeshOfThreeStaysLiveWhileOnePeerIsReplacedRepeatedly(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{4 * time.Second, 7 * time.Second, 12 * time.Second} {
		for _, keepsSockets := range []bool{false, true} {
			t.Run(fmt.Sprint(interval, ", sockets stay open: ", keepsSockets), func(t *testing.T) {
				t.Parallel()
				n, descriptor := coretest.NewNetwork(t, 3), coretest.NewDescriptor("eth")
				n.KeepsStoppedTabs, descriptor.Contract.Period = keepsSockets, 500*time.Millisecond
				id := n.SubscribeAll(descriptor)
				n.Run(20 * time.Second)
				const lossCount = 12
				var liveTime time.Duration
				for range lossCount {
					n.Tabs[len(n.Tabs)-1].IsStopped = true
					n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
					liveTime += n.MeasureLiveTime(n.Tabs[0], id, interval)
				}
				if fraction := float64(liveTime) / float64(lossCount*interval); fraction < 0.95 {
					t.Errorf("the feed was live for %.3f of the time, expected at least 0.95", fraction)
				}
				n.Run(15 * time.Second)
				n.RequireShare(n.ListRunning(), 1, 1)
			})
		}
	}
}

func TestShareIsWholeSoonAfterASplitEnds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		// Most lost links are still open after the shorter split, and none after the longer one.
		for _, duration := range []time.Duration{13 * time.Second, 50 * time.Second} {
			t.Run(fmt.Sprint("seed ", seed, ", ", duration), func(t *testing.T) {
				t.Parallel()
				n := coretest.NewSeededNetwork(t, seed, 60)
				n.SubscribeAll(coretest.NewDescriptor("eth"))
				n.Run(10 * time.Second)
				n.Partition(func(tab *coretest.Tab) int { return min(tab.Index%5, 1) })
				n.Run(duration)
				n.IsCut = nil
				n.Run(15 * time.Second)
				// If the minority had no share and the majority has claimed it, the minority's routers wait until the overlays have merged.
				n.RequireShare(n.Tabs[1:5], 1, 1)
				n.Run(5 * time.Second)
				n.RequireShare(n.Tabs, 1, 1)
			})
		}
	}
}

func TestMajorityPresumesTheWholeShareOnlyUntilTheTrackerShowsTheOtherSide(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{6, 12, 60} {
		n := coretest.NewNetwork(t, tabCount)
		n.Partition(func(tab *coretest.Tab) int { return min(tab.Index%3, 1) })
		for n.Run(8 * time.Second); n.Now < 3*time.Minute; n.Run(time.Second) {
			if index := slices.IndexFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Peer.Network.IsPresumedWhole() }); index >= 0 {
				t.Fatalf("tab %d of %d presumes the whole share at %v", index, tabCount, n.Now)
			}
		}
	}
}

func TestVersionThatStopsWhileAMajorityPresumesTheWholeShareKeepsItsLimit(t *testing.T) {
	t.Parallel()
	for _, contract := range []core.Contract{countedContracts["declared"], countedContracts["blind"]} {
		for _, minorityCount := range []int{2, 3, 4} {
			for stopDelay := -4 * time.Second; stopDelay <= 4*time.Second; stopDelay += 2 * time.Second {
				t.Run(fmt.Sprint(contract.Timing, ", ", minorityCount, " of 10, ", stopDelay), func(t *testing.T) {
					t.Parallel()
					n := coretest.NewNetwork(t, 10)
					s := coretest.NewStoppableSource(n, contract, 4*time.Second)
					n.SubscribeAll(s.Descriptor)
					s.StoppedAt = n.Now + 40*time.Second + stopDelay
					n.Run(40 * time.Second)
					n.Partition(func(tab *coretest.Tab) int { return min(tab.Index/minorityCount, 1) })
					n.Run(9 * time.Minute)
					checkVersionLimit(s, t)
				})
			}
		}
	}
}

func TestPeersKnowWhetherTheOtherSidesOfASplitHaveReturned(t *testing.T) {
	t.Parallel()
	for _, sideCount := range []int{2, 3, 4} {
		for _, duration := range []time.Duration{3 * time.Second, 50 * time.Second} {
			for _, returns := range []bool{false, true} {
				t.Run(fmt.Sprint(sideCount, " sides, ", duration, ", they return: ", returns), func(t *testing.T) {
					t.Parallel()
					n, descriptor := coretest.NewNetwork(t, 24), coretest.NewDescriptor("eth")
					n.SubscribeAll(descriptor)
					n.Run(20 * time.Second)
					splitAt := n.Now
					n.Partition(func(tab *coretest.Tab) int { return tab.Index % sideCount })
					n.Run(duration)
					n.IsCut = nil
					for _, tab := range n.Tabs {
						tab.IsStopped = !returns && tab.Index%sideCount != 0
					}
					n.Run(15 * time.Second)
					n.AddTab(driver.Options{IsMobile: true})
					n.Run(30 * time.Second)
					for _, tab := range n.ListRunning() {
						if actual := tab.Peer.Network.HaveSidesReturned(tab.Peer.Env.Now - (n.Now - splitAt)); actual != returns {
							t.Errorf("HaveSidesReturned is %t on tab %d, expected %t", actual, tab.Index, returns)
						}
					}
				})
			}
		}
	}
}

func TestSidesDivideTheShareThatTheirEstimatesLeaveUnused(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		n := coretest.NewSeededNetwork(t, seed, 30)
		getSide := func(tab *coretest.Tab) int { return tab.Index % (2 + int(seed%2)) }
		n.Partition(getSide)
		n.Run(20 * time.Second)
		sum := 0.0
		for range 100 {
			n.Run(time.Second)
			var highest [3]float64
			for _, tab := range n.Tabs {
				highest[getSide(tab)] = max(highest[getSide(tab)], tab.Peer.GetStats().Share)
			}
			if sum = highest[0] + highest[1] + highest[2]; sum > 1.05 {
				t.Fatalf("seed %d: the shares add up to %.3f at %v, expected at most 1", seed, sum, n.Now)
			}
		}
		if sum < 0.9 || sum > 1.01 {
			t.Errorf("seed %d: the shares add up to %.3f after 2 minutes, expected 0.9 to 1", seed, sum)
		}
	}
}

func TestLimitOfOneRouterDoesNotPassToTheNewcomers(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 12)
	first := n.Tabs[0].Peer
	first.Network.Share.Account.Inherit(first.Env.Now, first.Network.Share.Account.GetState(), share.Limit{Until: first.Env.Now + 25*time.Second})
	for range 30 {
		n.AddTab(driver.Options{})
		n.Run(200 * time.Millisecond)
	}
	n.Run(6 * time.Second)
	n.RequireShare(n.Tabs, 1, 1)
}
