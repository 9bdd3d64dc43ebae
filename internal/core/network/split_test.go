package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// sumShares adds up the highest share of each side.
func sumShares(n *coretest.Network, getSide func(*coretest.Tab) int) (sum float64) {
	highest := make([]float64, len(n.Tabs))
	for _, tab := range n.ListRunning() {
		highest[getSide(tab)] = max(highest[getSide(tab)], tab.Peer.GetStats().Share)
	}
	for _, value := range highest {
		sum += value
	}
	return sum
}

func countFetchers(tabs []*coretest.Tab) int {
	return len(slices.DeleteFunc(slices.Clone(tabs), func(tab *coretest.Tab) bool { return tab.Peer.GetStats().PaidRequestCount == 0 }))
}

func getTabIndex(tab *coretest.Tab) int { return tab.Index }

func TestNestedSplitsMultiplySharesAndMergingRestoresThem(t *testing.T) {
	n := coretest.NewNetwork(t, 120)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	for _, bounds := range [][]int{{14}, {7, 14}} {
		getSide := func(tab *coretest.Tab) int {
			side, _ := slices.BinarySearch(bounds, tab.Index%20+1)
			return side
		}
		n.Partition(getSide)
		n.Run(8 * time.Second)
		for second := range 40 {
			// The tracker has shown the sum 20 s after the split. The tolerance is then the rounding of a share on the wire.
			limit := 1.1
			if second >= 12 {
				limit = 1.01
			}
			if sum := sumShares(n, getSide); sum > limit {
				t.Fatalf("bounds %v: the shares add up to %.3f at %v, expected at most %v", bounds, sum, n.Now, limit)
			}
			n.Run(time.Second)
		}
		fraction := float64(bounds[0]) / 20
		n.RequireShare(n.Tabs[:bounds[0]], fraction-0.05, fraction+0.05)
	}
	n.IsCut = nil
	n.Run(30 * time.Second)
	n.RequireShare(n.Tabs, 1, 1)
}

func TestGroupUnderAnEighthStopsPayingBeforeItHasAShortlist(t *testing.T) {
	for _, isTrackerDown := range []bool{false, true} {
		n := coretest.NewNetwork(t, 100)
		n.SubscribeAll(coretest.NewDescriptor("eth"))
		if n.Run(10 * time.Second); isTrackerDown {
			n.StopTracker()
		}
		group := []*coretest.Tab{n.Tabs[19], n.Tabs[39], n.Tabs[59], n.Tabs[79], n.Tabs[99]}
		n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(slices.Contains(group, tab), false) })
		countGroupRequests := func() (count uint64) {
			for _, tab := range group {
				count += tab.Peer.GetStats().PaidRequestCount
			}
			return count
		}
		previousCount := countGroupRequests()
		n.Run(4 * time.Second)
		for range 60 {
			n.RequireShare(group, 0, 0)
			n.Run(time.Second)
		}
		if count := countGroupRequests() - previousCount; count > 1 {
			t.Errorf("the group sent %d requests, expected at most the one of a member from before the split", count)
		}
		n.RequireShare(n.Tabs[:19], 0.9, 1)
	}
}

func TestSideWhoseShareDoesNotPayForAFeedShowsIsolated(t *testing.T) {
	// Of 50 tabs, 10 have a share for one request per version, and 15 stay live until the ledger's surplus is spent.
	for sideCount, liveSeconds := range map[int]int{10: 0, 15: 30} {
		n := coretest.NewNetwork(t, 50)
		descriptor := coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(10 * time.Second)
		side := n.Tabs[:sideCount]
		n.Partition(func(tab *coretest.Tab) int { return min(tab.Index/sideCount, 1) })
		n.Run(15 * time.Second)
		n.RequireShare(side, 0.125, 0.35)
		isolatedCount := 0
		for second := range 200 {
			if second < liveSeconds {
				n.RequireLive(side, descriptor)
			}
			for _, tab := range side {
				if status := tab.Values[descriptor.ComputeID("test")].Status; status == driver.StatusIsolated {
					isolatedCount++
				} else if status != driver.StatusLive {
					t.Fatalf("tab %d of %d is %v at %v, expected live or isolated", tab.Index, sideCount, status, n.Now)
				}
			}
			n.Run(time.Second)
		}
		if isolatedCount == 0 {
			t.Errorf("the side of %d was live throughout, expected it to spend its share", sideCount)
		}
		n.RequireLive(n.Tabs[sideCount:], descriptor)
	}
}

func TestLinksThatAnswerAgainRestoreTheShareWithoutATracker(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	n.StopTracker()
	n.Partition(func(tab *coretest.Tab) int { return tab.Index % 12 })
	n.Run(10 * time.Second)
	n.IsCut = nil
	n.Run(20 * time.Second)
	n.RequireShare(n.Tabs, 1, 1)
	n.RequireLive(n.Tabs, descriptor)
}

func TestNewcomersAndLeavesTakeTheShareOfTheirSide(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	leaf := n.AddTab(driver.Options{IsMobile: true})
	n.SubscribeAll(coretest.NewDescriptor("eth"))
	n.Run(10 * time.Second)
	n.Partition(func(tab *coretest.Tab) int { return tab.Index % 2 })
	n.Run(10 * time.Second)
	late := []*coretest.Tab{leaf, n.AddTab(driver.Options{}), n.AddTab(driver.Options{IsMobile: true})}
	n.Run(40 * time.Second)
	n.RequireShare(late, 0.4, 0.6)
}

func TestSidesOfAOneWaySplitShareOneBudget(t *testing.T) {
	t.Parallel()
	const smallSideCount = 3
	n := coretest.NewNetwork(t, 9)
	n.SubscribeAll(coretest.NewDescriptor("eth"))
	n.Run(20 * time.Second)
	n.IsCut = func(from, to *coretest.Tab) bool {
		return (from.Index < smallSideCount) != (to.Index < smallSideCount) && (from.Index < to.Index) == ((from.Index+to.Index)%2 == 0)
	}
	n.Run(time.Minute)
	n.RequireShare(n.Tabs[:smallSideCount], 0.2, 0.4)
	n.RequireShare(n.Tabs[smallSideCount:], 0.5, 0.72)
}

func TestCrashesInASmallMeshLeaveFeedsLive(t *testing.T) {
	for _, tabCount := range []int{3, 4, 6, 10} {
		t.Run(fmt.Sprint(tabCount), func(t *testing.T) {
			n := coretest.NewNetwork(t, tabCount)
			descriptor := coretest.NewDescriptor("eth")
			n.SubscribeAll(descriptor)
			n.Run(10 * time.Second)
			n.Tabs[0].IsStopped, n.Tabs[1].IsStopped = true, true
			n.Run(10 * time.Second)
			for range 30 {
				n.RequireLive(n.ListRunning(), descriptor)
				n.Run(time.Second)
			}
			n.RequireShare(n.ListRunning(), 1, 1)
		})
	}
}

func TestFeedsAreLiveSoonAfterNineTabsInTenCrash(t *testing.T) {
	for _, tabCount := range []int{10, 100} {
		n := coretest.NewNetwork(t, tabCount)
		n.KeepsStoppedTabs = true
		descriptor := coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(10 * time.Second)
		for _, tab := range n.Tabs[tabCount/10:] {
			tab.IsStopped = true
		}
		n.Run(40 * time.Second)
		n.RequireLive(n.ListRunning(), descriptor)
	}
}

func TestAtMostOneOfTheTabsThatCannotLinkPays(t *testing.T) {
	for seed := range uint64(20) {
		n := coretest.NewSeededNetwork(t, seed, 0)
		n.Partition(getTabIndex)
		descriptor := coretest.NewDescriptor("eth")
		for range 12 {
			n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(time.Duration(seed%4) * 400 * time.Millisecond)
		}
		n.Run(time.Minute)
		for range 180 {
			n.Run(time.Second)
			for _, tab := range n.Tabs {
				if status := tab.Values[descriptor.ComputeID("test")].Status; tab.Peer.GetStats().Share == 0 && status != driver.StatusIsolated {
					t.Fatalf("seed %d: tab %d is %v at %v, expected isolated", seed, tab.Index, status, n.Now)
				}
			}
		}
		if count := countFetchers(n.Tabs); count > 1 {
			t.Errorf("seed %d: %d tabs paid, expected at most 1", seed, count)
		}
	}
}

func TestFirstTabYieldsItsShareIfNobodyCanLinkToIt(t *testing.T) {
	for seed := range uint64(10) {
		n := coretest.NewSeededNetwork(t, seed, 1)
		descriptor := coretest.NewDescriptor("eth")
		n.Partition(func(tab *coretest.Tab) int { return min(tab.Index, 1) })
		n.Grow(5)
		n.SubscribeAll(descriptor)
		n.Run(time.Minute)
		n.RequireShare(n.Tabs[:1], 0, 0)
		n.RequireLive(n.Tabs[1:], descriptor)
	}
}

// newSleepingNetwork returns a mesh whose tabs, except the first runningCount, sleep with their tracker sockets open.
func newSleepingNetwork(t *testing.T, seed uint64, runningCount, sleeperCount int) *coretest.Network {
	n := coretest.NewSeededNetwork(t, seed, runningCount)
	n.KeepsStoppedTabs = true
	for range sleeperCount {
		sleeper := n.AddTab(driver.Options{})
		sleeper.IsStopped, sleeper.IsOnTracker = true, true
	}
	return n
}

func TestNewcomerGoesLiveAmongSleepingTabs(t *testing.T) {
	for sleeperCount, timeout := range map[int]time.Duration{1: 12 * time.Second, 4: 16 * time.Second, 40: 70 * time.Second} {
		for seed := range uint64(10) {
			n := newSleepingNetwork(t, seed, 0, sleeperCount)
			descriptor := coretest.NewDescriptor("eth")
			n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(timeout)
			n.RequireLive(n.ListRunning(), descriptor)
		}
	}
}

func TestNewcomerFindsTheOneRunningTabAmongSleepingOnes(t *testing.T) {
	for seed := range uint64(40) {
		n := newSleepingNetwork(t, seed, 1, 40)
		if seed%2 == 0 {
			n.Partition(getTabIndex)
		}
		newcomer := n.AddTab(driver.Options{})
		for range 120 {
			n.Run(time.Second)
			if stats := newcomer.Peer.GetStats(); stats.Share > 0 && stats.LinkCount == 0 {
				t.Fatalf("seed %d: the newcomer has a share of its own at %v", seed, n.Now)
			}
		}
		if seed%2 == 1 {
			n.RequireShare(n.ListRunning(), 1, 1)
		}
	}
}

func TestTabsThatResumeTogetherHaveNoShareOfTheirOwn(t *testing.T) {
	n := coretest.NewNetwork(t, 20)
	n.SubscribeAll(coretest.NewDescriptor("eth"))
	n.Run(10 * time.Second)
	paused := n.Tabs[:8]
	n.Partition(func(tab *coretest.Tab) int { return min(tab.Index/len(paused), 1) })
	n.PauseTabs(40*time.Second, paused...)
	for range 60 {
		n.RequireShare(paused, 0, 0)
		n.Run(time.Second)
	}
	n.RequireShare(n.Tabs[len(paused):], 1, 1)
}

func TestFeedThatStalledOnASmallSideResumesWithTheShare(t *testing.T) {
	n := coretest.NewNetwork(t, 30)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	n.Partition(func(tab *coretest.Tab) int { return tab.Index % 3 })
	n.Run(15 * time.Second)
	version, publishedAt := n.GetVersion(descriptor), n.Now.Truncate(descriptor.Contract.Period)
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		return n.SignResponse(descriptor, version, publishedAt)
	}
	n.Run(15 * time.Second)
	n.Respond, n.IsCut = n.BuildResponse, nil
	n.Run(45 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
}

func TestRoundThatIsRebuiltFromAnOldNoticeIsDueAtOnce(t *testing.T) {
	n := coretest.NewNetwork(t, 3)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	p := n.Tabs[0].Peer
	f := fetch.FeedOf(p.Feeds.Get(descriptor.ComputeID("test")))
	// A minute ago, a fetcher with a small share postponed the next request by 10 minutes.
	p.Fetch.OpenElection(f)
	f.Notice.CheckedAt, f.Notice.LeaseAt, f.Notice.DueAt = p.Env.Now-time.Minute, p.Env.Now-time.Minute, p.Env.Now+9*time.Minute
	if rebuilt := p.Fetch.RebuildRound(f); rebuilt.GetDueTime() > p.Env.Now {
		t.Errorf("the round is due in %v, expected it to be overdue", rebuilt.GetDueTime()-p.Env.Now)
	}
}

func TestNewcomerThatASplitLeavesAloneHasNoShare(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	tab := n.AddTab(driver.Options{})
	for !tab.Peer.Network.Table.HasFoundSelf {
		n.Run(10 * time.Millisecond)
	}
	n.StopTracker()
	n.Partition(func(other *coretest.Tab) int { return other.Index / 60 })
	n.Run(15 * time.Second)
	for range 60 {
		n.RequireShare(n.Tabs[60:], 0, 0)
		n.Run(time.Second)
	}
}

func TestRouterWhoseOnlyNeighborLeavesHasNoShare(t *testing.T) {
	n := coretest.NewNetwork(t, 40)
	tab, neighbor := n.Tabs[20], n.FindTab(n.Tabs[20].Peer.Network.Table.ListRouters()[0].Peer)
	n.IsCut = func(from, to *coretest.Tab) bool {
		return (from == tab || to == tab) && from != neighbor && to != neighbor
	}
	n.Run(time.Minute)
	n.RequireShare(n.Tabs, 1, 1)
	n.StopTracker()
	n.Loss = 0
	neighbor.Call(neighbor.Peer.Close)
	n.Run(3 * time.Second)
	n.RequireShare([]*coretest.Tab{tab}, 0, 0)
}

func TestRouterWhoseLinksAreAllSilentAdvertisesOnlyItself(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	n.SubscribeAll(coretest.NewDescriptor("eth"))
	n.Run(10 * time.Second)
	n.Partition(getTabIndex)
	n.Run(8 * time.Second)
	for _, tab := range n.Tabs {
		if size := tab.Peer.Network.GetComponentSize(); size != 1 {
			t.Fatalf("tab %d advertises %.0f tabs, expected 1", tab.Index, size)
		}
	}
}

func TestLeafWithAnUplinkIsJoinedOnlyWhileItsComponentHasAShare(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	leaf, neighbor := n.AddTab(driver.Options{IsMobile: true}), n.AddTab(driver.Options{IsMobile: true})
	n.Run(10 * time.Second)
	n.SubscribeAll(coretest.NewDescriptor("eth"))
	// Both start as phones so that they stay leaves, but only a desktop tab accepts a leaf's link.
	neighbor.Peer.Env.Options.IsMobile = false
	leaf.Call(func(now core.Time) {
		p := leaf.Peer
		p.BeginCall(now)
		offer := p.Network.NewRouted(wire.MsgOffer, 0, nil).AddressTo(neighbor.Peer.Network.GetAddress(0))
		p.Network.Dial(neighbor.Peer.Env.ID, offer, network.OfferTerms{Reserve: 1, Purpose: network.PurposeSlot}).PinnedUntil = wire.Never
		p.FinishCall()
	})
	n.RunUntil("the neighbor's answer", func() bool { return neighbor.Peer.Network.Links.GetByPeer(leaf.Peer.Env.ID) != nil })
	// A desktop tab can be invited to become a router at any time, and so would a phone on a side that has few.
	neighbor.Peer.Env.Options.IsMobile, neighbor.Peer.Env.Options.IsReceiveOnly = true, true
	n.Run(3 * time.Second)
	n.StopTracker()
	isLeafCut := func(from, to *coretest.Tab) bool {
		return (from == leaf || to == leaf) && from != neighbor && to != neighbor
	}
	n.IsCut = isLeafCut
	if n.Run(30 * time.Second); leaf.Peer.Network.Table.Uplink == nil || !leaf.Peer.GetStats().IsJoined {
		t.Fatalf("the leaf has uplink %p and %+v, expected it to be joined through an uplink", leaf.Peer.Network.Table.Uplink, leaf.Peer.GetStats())
	}
	// Each of the side's two routers keeps one link, which is too few for a share.
	gateway := n.FindTab(neighbor.Peer.Network.Table.ListRouters()[0].Peer)
	side := []*coretest.Tab{leaf, neighbor, gateway, n.FindTab(gateway.Peer.Network.Table.ListRouters()[0].Peer)}
	n.IsCut = func(from, to *coretest.Tab) bool {
		return isLeafCut(from, to) || slices.Contains(side, from) != slices.Contains(side, to)
	}
	if n.Run(15 * time.Second); leaf.Peer.Network.Table.Uplink == nil || leaf.Peer.GetStats().IsJoined {
		t.Errorf("the leaf has uplink %p and %+v, expected an uplink and not to be joined", leaf.Peer.Network.Table.Uplink, leaf.Peer.GetStats())
	}
}

func TestShareReturnsWhileRoutersKeepCrashing(t *testing.T) {
	n := coretest.NewNetwork(t, 150)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	// A sixth of the mesh is replaced every 10 s, which leaves 0.11 of it after 2 minutes.
	for range 12 {
		running := n.ListRunning()
		for _, tab := range running[:len(running)/6] {
			tab.IsStopped = true
			n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
		}
		n.Run(10 * time.Second)
		n.RequireShare(running[len(running)/6:], 0.25, 1)
	}
	n.Run(35 * time.Second)
	n.RequireShare(n.ListRunning(), 1, 1)
	n.RequireLive(n.ListRunning(), descriptor)
}
