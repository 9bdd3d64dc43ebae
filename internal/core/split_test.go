package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// partition cuts all links between tabs for which getSide differs.
func (n *testNetwork) partition(getSide func(*testTab) int) {
	n.isCut = func(from, to *testTab) bool { return getSide(from) != getSide(to) }
}

// sumShares adds up the highest share of each side.
func (n *testNetwork) sumShares(getSide func(*testTab) int) (sum float64) {
	highest := make([]float64, len(n.tabs))
	for _, tab := range n.listRunning() {
		highest[getSide(tab)] = max(highest[getSide(tab)], tab.peer.GetStats().Share)
	}
	for _, value := range highest {
		sum += value
	}
	return sum
}

func (n *testNetwork) requireShare(tabs []*testTab, low, high float64) {
	n.t.Helper()
	for _, tab := range tabs {
		if value := tab.peer.GetStats().Share; value < low || value > high {
			n.t.Fatalf("tab %d has a share of %.3f at %v, expected %v to %v", tab.index, value, n.now, low, high)
		}
	}
}

func (n *testNetwork) stopTracker() {
	n.isTrackerDown = true
	for _, tab := range n.tabs {
		tab.isOnTracker = false
		tab.call(tab.peer.HandleTrackerClosed)
	}
}

func countPayers(tabs []*testTab) int {
	return len(slices.DeleteFunc(slices.Clone(tabs), func(tab *testTab) bool { return tab.peer.GetStats().PaidRequestCount == 0 }))
}

func getTabIndex(tab *testTab) int { return tab.index }

func TestNestedSplitsMultiplySharesAndMergingRestoresThem(t *testing.T) {
	n := newTestNetwork(t, 120)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	for _, bounds := range [][]int{{14}, {7, 14}} {
		getSide := func(tab *testTab) int {
			side, _ := slices.BinarySearch(bounds, tab.index%20+1)
			return side
		}
		n.partition(getSide)
		n.run(8 * time.Second)
		for second := range 40 {
			// The tracker has shown the sum 20 s after the split. The tolerance is then the rounding of a share on the wire.
			limit := 1.1
			if second >= 12 {
				limit = 1.01
			}
			if sum := n.sumShares(getSide); sum > limit {
				t.Fatalf("bounds %v: the shares add up to %.3f at %v, expected at most %v", bounds, sum, n.now, limit)
			}
			n.run(time.Second)
		}
		fraction := float64(bounds[0]) / 20
		n.requireShare(n.tabs[:bounds[0]], fraction-0.05, fraction+0.05)
	}
	n.isCut = nil
	n.run(30 * time.Second)
	n.requireShare(n.tabs, 1, 1)
}

func TestGroupUnderAnEighthStopsPayingBeforeItHasAShortlist(t *testing.T) {
	for _, isTrackerDown := range []bool{false, true} {
		n := newTestNetwork(t, 100)
		n.subscribeAll(newTestDescriptor("eth"))
		if n.run(10 * time.Second); isTrackerDown {
			n.stopTracker()
		}
		group := []*testTab{n.tabs[19], n.tabs[39], n.tabs[59], n.tabs[79], n.tabs[99]}
		n.partition(func(tab *testTab) int { return driver.CompareBools(slices.Contains(group, tab), false) })
		countGroupRequests := func() (count uint64) {
			for _, tab := range group {
				count += tab.peer.GetStats().PaidRequestCount
			}
			return count
		}
		previousCount := countGroupRequests()
		n.run(4 * time.Second)
		for range 60 {
			n.requireShare(group, 0, 0)
			n.run(time.Second)
		}
		if count := countGroupRequests() - previousCount; count > 1 {
			t.Errorf("the group sent %d requests, expected at most the one of a member from before the split", count)
		}
		n.requireShare(n.tabs[:19], 0.9, 1)
	}
}

func TestSideWhoseShareDoesNotPayForAFeedShowsIsolated(t *testing.T) {
	// Of 50 tabs, 10 have a share for one request per version, and 15 stay live until the ledger's surplus is spent.
	for sideCount, liveSeconds := range map[int]int{10: 0, 15: 30} {
		n := newTestNetwork(t, 50)
		descriptor := newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(10 * time.Second)
		side := n.tabs[:sideCount]
		n.partition(func(tab *testTab) int { return min(tab.index/sideCount, 1) })
		n.run(15 * time.Second)
		n.requireShare(side, 0.125, 0.35)
		isolatedCount := 0
		for second := range 200 {
			if second < liveSeconds {
				n.requireLive(side, descriptor)
			}
			for _, tab := range side {
				if status := tab.values[descriptor.ComputeID("test")].Status; status == driver.StatusIsolated {
					isolatedCount++
				} else if status != driver.StatusLive {
					t.Fatalf("tab %d of %d is %v at %v, expected live or isolated", tab.index, sideCount, status, n.now)
				}
			}
			n.run(time.Second)
		}
		if isolatedCount == 0 {
			t.Errorf("the side of %d was live throughout, expected it to spend its share", sideCount)
		}
		n.requireLive(n.tabs[sideCount:], descriptor)
	}
}

func TestLinksThatAnswerAgainRestoreTheShareWithoutATracker(t *testing.T) {
	n := newTestNetwork(t, 60)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	n.stopTracker()
	n.partition(func(tab *testTab) int { return tab.index % 12 })
	n.run(10 * time.Second)
	n.isCut = nil
	n.run(20 * time.Second)
	n.requireShare(n.tabs, 1, 1)
	n.requireLive(n.tabs, descriptor)
}

func TestNewcomersAndLeavesTakeTheShareOfTheirSide(t *testing.T) {
	n := newTestNetwork(t, 40)
	leaf := n.addTab(driver.Options{IsMobile: true})
	n.subscribeAll(newTestDescriptor("eth"))
	n.run(10 * time.Second)
	n.partition(func(tab *testTab) int { return tab.index % 2 })
	n.run(10 * time.Second)
	late := []*testTab{leaf, n.addTab(driver.Options{}), n.addTab(driver.Options{IsMobile: true})}
	n.run(40 * time.Second)
	n.requireShare(late, 0.4, 0.6)
}

func TestCrashesInASmallMeshLeaveFeedsLive(t *testing.T) {
	for _, tabCount := range []int{3, 4, 6, 10} {
		t.Run(fmt.Sprint(tabCount), func(t *testing.T) {
			n := newTestNetwork(t, tabCount)
			descriptor := newTestDescriptor("eth")
			n.subscribeAll(descriptor)
			n.run(10 * time.Second)
			n.tabs[0].isStopped, n.tabs[1].isStopped = true, true
			n.run(10 * time.Second)
			for range 30 {
				n.requireLive(n.listRunning(), descriptor)
				n.run(time.Second)
			}
			n.requireShare(n.listRunning(), 1, 1)
		})
	}
}

func TestFeedsAreLiveSoonAfterNineTabsInTenCrash(t *testing.T) {
	for _, tabCount := range []int{10, 100} {
		n := newTestNetwork(t, tabCount)
		n.keepsStoppedTabs = true
		descriptor := newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(10 * time.Second)
		for _, tab := range n.tabs[tabCount/10:] {
			tab.isStopped = true
		}
		n.run(40 * time.Second)
		n.requireLive(n.listRunning(), descriptor)
	}
}

func TestAtMostOneOfTheTabsThatCannotLinkPays(t *testing.T) {
	for seed := range uint64(20) {
		n := newSeededTestNetwork(t, seed, 0)
		n.partition(getTabIndex)
		descriptor := newTestDescriptor("eth")
		for range 12 {
			n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
			n.run(time.Duration(seed%4) * 400 * time.Millisecond)
		}
		n.run(time.Minute)
		for range 180 {
			n.run(time.Second)
			for _, tab := range n.tabs {
				if status := tab.values[descriptor.ComputeID("test")].Status; tab.peer.GetStats().Share == 0 && status != driver.StatusIsolated {
					t.Fatalf("seed %d: tab %d is %v at %v, expected isolated", seed, tab.index, status, n.now)
				}
			}
		}
		if count := countPayers(n.tabs); count > 1 {
			t.Errorf("seed %d: %d tabs paid, expected at most 1", seed, count)
		}
	}
}

func TestFirstTabYieldsItsShareIfNobodyCanLinkToIt(t *testing.T) {
	for seed := range uint64(10) {
		n := newSeededTestNetwork(t, seed, 1)
		descriptor := newTestDescriptor("eth")
		n.partition(func(tab *testTab) int { return min(tab.index, 1) })
		n.grow(5)
		n.subscribeAll(descriptor)
		n.run(time.Minute)
		n.requireShare(n.tabs[:1], 0, 0)
		n.requireLive(n.tabs[1:], descriptor)
	}
}

// newSleepingNetwork returns a mesh whose tabs, except the first awakeCount, sleep with their tracker sockets open.
func newSleepingNetwork(t *testing.T, seed uint64, awakeCount, sleeperCount int) *testNetwork {
	n := newSeededTestNetwork(t, seed, awakeCount)
	n.keepsStoppedTabs = true
	for range sleeperCount {
		sleeper := n.addTab(driver.Options{})
		sleeper.isStopped, sleeper.isOnTracker = true, true
	}
	return n
}

func TestNewcomerGoesLiveAmongSleepingTabs(t *testing.T) {
	for sleeperCount, timeout := range map[int]time.Duration{1: 12 * time.Second, 4: 16 * time.Second, 40: 70 * time.Second} {
		for seed := range uint64(10) {
			n := newSleepingNetwork(t, seed, 0, sleeperCount)
			descriptor := newTestDescriptor("eth")
			n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
			n.run(timeout)
			n.requireLive(n.listRunning(), descriptor)
		}
	}
}

func TestNewcomerFindsTheOneAwakeTabAmongSleepingOnes(t *testing.T) {
	for seed := range uint64(40) {
		n := newSleepingNetwork(t, seed, 1, 40)
		if seed%2 == 0 {
			n.partition(getTabIndex)
		}
		newcomer := n.addTab(driver.Options{})
		for range 120 {
			n.run(time.Second)
			if stats := newcomer.peer.GetStats(); stats.Share > 0 && stats.LinkCount == 0 {
				t.Fatalf("seed %d: the newcomer has a share of its own at %v", seed, n.now)
			}
		}
		if seed%2 == 1 {
			n.requireShare(n.listRunning(), 1, 1)
		}
	}
}

func TestTabsThatResumeTogetherHaveNoShareOfTheirOwn(t *testing.T) {
	n := newTestNetwork(t, 20)
	n.subscribeAll(newTestDescriptor("eth"))
	n.run(10 * time.Second)
	paused := n.tabs[:8]
	n.partition(func(tab *testTab) int { return min(tab.index/len(paused), 1) })
	n.pauseTabs(40*time.Second, paused...)
	for range 60 {
		n.requireShare(paused, 0, 0)
		n.run(time.Second)
	}
	n.requireShare(n.tabs[len(paused):], 1, 1)
}

func TestFeedThatStalledOnASmallSideResumesWithTheShare(t *testing.T) {
	n := newTestNetwork(t, 30)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	n.partition(func(tab *testTab) int { return tab.index % 3 })
	n.run(15 * time.Second)
	version, publishedAt := n.getVersion(descriptor), n.now.Truncate(descriptor.Contract.Period)
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		return n.signResponse(descriptor, version, publishedAt)
	}
	n.run(15 * time.Second)
	n.respond, n.isCut = n.buildResponse, nil
	n.run(45 * time.Second)
	n.requireLive(n.tabs, descriptor)
}

func TestRoundThatIsRebuiltFromAnOldNoticeIsDueAtOnce(t *testing.T) {
	n := newTestNetwork(t, 3)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	p := n.tabs[0].peer
	f := fetch.FeedOf(p.feeds.Get(descriptor.ComputeID("test")))
	// A minute ago, a fetcher with a small share postponed the next request by 10 minutes.
	p.fetch.OpenElection(f)
	f.Notice.CheckedAt, f.Notice.LeaseAt, f.Notice.DueAt = p.env.Now-time.Minute, p.env.Now-time.Minute, p.env.Now+9*time.Minute
	if rebuilt := p.fetch.RebuildRound(f); rebuilt.GetDueTime() > p.env.Now {
		t.Errorf("the round is due in %v, expected it to be overdue", rebuilt.GetDueTime()-p.env.Now)
	}
}

func TestNewcomerThatASplitLeavesAloneHasNoShare(t *testing.T) {
	n := newTestNetwork(t, 60)
	tab := n.addTab(driver.Options{})
	for !tab.peer.network.Table.HasFoundSelf {
		n.run(10 * time.Millisecond)
	}
	n.stopTracker()
	n.partition(func(other *testTab) int { return other.index / 60 })
	n.run(15 * time.Second)
	for range 60 {
		n.requireShare(n.tabs[60:], 0, 0)
		n.run(time.Second)
	}
}

func TestRouterWhoseOnlyNeighborLeavesHasNoShare(t *testing.T) {
	n := newTestNetwork(t, 40)
	tab, neighbor := n.tabs[20], n.findTab(n.tabs[20].peer.network.Table.ListRouters()[0].Peer)
	n.isCut = func(from, to *testTab) bool { return (from == tab || to == tab) && from != neighbor && to != neighbor }
	n.run(time.Minute)
	n.requireShare(n.tabs, 1, 1)
	n.stopTracker()
	n.loss = 0
	neighbor.call(neighbor.peer.Close)
	n.run(3 * time.Second)
	n.requireShare([]*testTab{tab}, 0, 0)
}

func TestRouterWhoseLinksAreAllSilentAdvertisesOnlyItself(t *testing.T) {
	n := newTestNetwork(t, 60)
	n.subscribeAll(newTestDescriptor("eth"))
	n.run(10 * time.Second)
	n.partition(getTabIndex)
	n.run(8 * time.Second)
	for _, tab := range n.tabs {
		if size := tab.peer.network.GetComponentSize(); size != 1 {
			t.Fatalf("tab %d advertises %.0f tabs, expected 1", tab.index, size)
		}
	}
}

func TestLeafWithAnUplinkIsJoinedOnlyWhileItsComponentHasAShare(t *testing.T) {
	n := newTestNetwork(t, 60)
	leaf, neighbor := n.addTab(driver.Options{IsMobile: true}), n.addTab(driver.Options{IsMobile: true})
	n.run(10 * time.Second)
	n.subscribeAll(newTestDescriptor("eth"))
	// Both start as phones so that they stay leaves, but only a desktop tab accepts a leaf's link.
	neighbor.peer.env.Options.IsMobile = false
	leaf.call(func(now Time) {
		p := leaf.peer
		p.beginCall(now)
		offer := p.network.NewRouted(wire.MsgOffer, 0, nil).AddressTo(neighbor.peer.network.GetAddress(0))
		p.network.Dial(neighbor.peer.env.ID, offer, network.OfferTerms{Reserve: 1, Purpose: network.PurposeSlot}).PinnedUntil = never
		p.finishCall()
	})
	n.run(3 * time.Second)
	// A phone would become a router on a side that has few.
	neighbor.peer.env.Options.IsMobile, neighbor.peer.env.Options.IsReceiveOnly = true, true
	n.stopTracker()
	isLeafCut := func(from, to *testTab) bool {
		return (from == leaf || to == leaf) && from != neighbor && to != neighbor
	}
	n.isCut = isLeafCut
	if n.run(30 * time.Second); leaf.peer.network.Table.Uplink == nil || !leaf.peer.GetStats().IsJoined {
		t.Fatalf("the leaf has uplink %p and %+v, expected it to be joined through an uplink", leaf.peer.network.Table.Uplink, leaf.peer.GetStats())
	}
	// Each of the side's two routers keeps one link, which is too few for a share.
	gateway := n.findTab(neighbor.peer.network.Table.ListRouters()[0].Peer)
	side := []*testTab{leaf, neighbor, gateway, n.findTab(gateway.peer.network.Table.ListRouters()[0].Peer)}
	n.isCut = func(from, to *testTab) bool {
		return isLeafCut(from, to) || slices.Contains(side, from) != slices.Contains(side, to)
	}
	if n.run(15 * time.Second); leaf.peer.network.Table.Uplink == nil || leaf.peer.GetStats().IsJoined {
		t.Errorf("the leaf has uplink %p and %+v, expected an uplink and not to be joined", leaf.peer.network.Table.Uplink, leaf.peer.GetStats())
	}
}

func TestShareReturnsWhileRoutersKeepCrashing(t *testing.T) {
	n := newTestNetwork(t, 150)
	descriptor := newTestDescriptor("eth")
	n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	// A sixth of the mesh is replaced every 10 s, which leaves 0.11 of it after 2 minutes.
	for range 12 {
		running := n.listRunning()
		for _, tab := range running[:len(running)/6] {
			tab.isStopped = true
			n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
		}
		n.run(10 * time.Second)
		n.requireShare(running[len(running)/6:], 0.25, 1)
	}
	n.run(35 * time.Second)
	n.requireShare(n.listRunning(), 1, 1)
	n.requireLive(n.listRunning(), descriptor)
}
