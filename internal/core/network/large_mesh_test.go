package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// newLargeMesh returns routers that estimate their number at about estimate, and so follow the rules of a large mesh, with leaves.
func newLargeMesh(t *testing.T, routerCount, leafCount int, estimate float64) (n *coretest.Network, routers, leaves []*coretest.Tab) {
	n = coretest.NewNetwork(t, routerCount)
	for _, tab := range n.Tabs {
		tab.Peer.Env.Faults.EstimateFactor = estimate / float64(routerCount)
	}
	for range leafCount {
		n.AddTab(driver.Options{}).Peer.Env.Faults.EstimateFactor = estimate / float64(routerCount)
		n.Run(200 * time.Millisecond)
	}
	n.Run(10 * time.Second)
	if leaves = listLeaves(n); len(leaves) < leafCount*3/4 {
		t.Fatalf("%d of %d newcomers are leaves, expected at least three quarters", len(leaves), leafCount)
	}
	return n, slices.Clone(n.Tabs[:routerCount]), leaves
}

func countTabs(tabs []*coretest.Tab, isMatch func(*network.Protocol) bool) (count int) {
	for _, tab := range tabs {
		count += driver.CompareBools(!tab.IsStopped && isMatch(tab.Peer.Network), false)
	}
	return count
}

// countRoutesThrough returns how many of a fixed set of keys the other tabs route through hop.
func countRoutesThrough(n *coretest.Network, hop *coretest.Tab) (count int) {
	for index := range uint64(256) {
		count += countTabs(n.Tabs, func(p *network.Protocol) bool {
			next := p.SelectNextHop(index<<56, 0)
			return next != nil && next.Peer == hop.Peer.Env.ID
		})
	}
	return count
}

func TestRoutesAndLeavesAvoidARouterWhileItsPathIsLong(t *testing.T) {
	t.Parallel()
	n, routers, _ := newLargeMesh(t, 40, 0, 250)
	far := routers[7]
	routeCount := countRoutesThrough(n, far)
	far.PathDelay = 200 * time.Millisecond
	n.Run(time.Minute)
	if count := countTabs(routers, (*network.Protocol).IsUnfit); count != 1 || !far.Peer.Network.IsUnfit() {
		t.Fatalf("%d routers are unfit, expected only the one with the long path", count)
	}
	if count := countRoutesThrough(n, far); count > routeCount/2 {
		t.Errorf("%d routes lead through the long path, expected at most half of %d", count, routeCount)
	}
	if p := far.Peer.Network; p.AcceptsLeaf(false) || !p.AcceptsLeaf(true) {
		t.Errorf("AcceptsLeaf is %t, and %t if urgent, expected only the latter", p.AcceptsLeaf(false), p.AcceptsLeaf(true))
	}
	descriptor := coretest.NewDescriptor("btc")
	for index := 0; n.ListClosestTabs(descriptor.ComputeID("test"))[0] != far; index++ {
		descriptor = coretest.NewDescriptor(fmt.Sprint("feed", index))
	}
	id := n.SubscribeAll(descriptor)
	n.Run(15 * time.Second)
	if roots := n.ListRoots(id); len(roots) != 1 || roots[0] != far {
		t.Errorf("a feed that is closest to the unfit router has %d roots, expected only that one", len(roots))
	}
	n.RequireLive(n.Tabs, descriptor)
	far.PathDelay = 0
	if n.Run(time.Minute); far.Peer.Network.IsUnfit() {
		t.Error("the router is unfit a minute after its path has become short, expected it to be fit")
	}
}

func TestOnlyRoutersWithAWeakUplinkAreUnfit(t *testing.T) {
	t.Parallel()
	const weakCount = 10
	n := coretest.NewNetwork(t, 40)
	n.LimitUplinks(100_000)
	limitUplink := n.OnPacket
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		if from.Index < weakCount {
			limitUplink(from, to, packet)
		}
	}
	for _, tab := range n.Tabs {
		tab.Peer.Env.Faults.EstimateFactor = 6
	}
	n.Run(time.Minute)
	if weak, fast := countTabs(n.Tabs[:weakCount], (*network.Protocol).IsUnfit), countTabs(n.Tabs[weakCount:], (*network.Protocol).IsUnfit); weak != weakCount || fast != 0 {
		t.Errorf("%d weak and %d fast routers are unfit, expected %d and 0", weak, fast, weakCount)
	}
}

func TestNearRoutersThatCannotConnectGetARelayBeforeTheFullTimeout(t *testing.T) {
	t.Parallel()
	n, routers, _ := newLargeMesh(t, 60, 0, 250)
	n.Loss = 0
	tab := routers[len(routers)-1]
	nearest := tab.Peer.Network.Table.ListRouters()[0].Peer
	n.ForbidLinks(tab, n.FindTab(nearest))
	start := n.Now
	n.RunUntil("the nearest routers have a relayed link", func() bool { return tab.Peer.Network.Links.GetUsable(nearest) != nil })
	if delay := n.Now - start; delay > 4*time.Second {
		t.Errorf("the link took %v, expected at most 4s", delay)
	}
}

func TestPromotionsShowGrowthOnlyBeyondTheLostRouters(t *testing.T) {
	t.Parallel()
	const promotionCount = 16
	countGrowing := func(closedCount int) (peakCount int) {
		n, routers, leaves := newLargeMesh(t, 80, 2*promotionCount, 1000)
		for _, tab := range routers[:closedCount] {
			tab.Call(tab.Peer.Close)
			tab.IsStopped = true
		}
		n.Run(2 * time.Second)
		for _, tab := range leaves[:promotionCount] {
			tab.RunAction(func(p *core.Internals) { p.Network.StartPromotion() })
		}
		for range 8 {
			n.Run(time.Second)
			peakCount = max(peakCount, countTabs(routers, (*network.Protocol).IsMeshGrowing))
		}
		return peakCount
	}
	if added, replaced := countGrowing(0), countGrowing(promotionCount); added < 10 || replaced > added/2 {
		t.Errorf("%d routers see growth in added routers and %d in replaced ones, expected at least 10 and at most half of that", added, replaced)
	}
}

func TestAGrowingRouterKeepsLinksForTables(t *testing.T) {
	t.Parallel()
	_, routers, _ := newLargeMesh(t, 40, 0, 250)
	routers[0].RunAction(func(in *core.Internals) {
		p := in.Network
		for p.HasLinkCapacity(20) {
			p.AddLink(0, nil)
		}
		isAcceptedBefore := p.AcceptsLeaf(false)
		if p.ReportGrowth(); !isAcceptedBefore || p.AcceptsLeaf(true) {
			t.Errorf("with 20 free links AcceptsLeaf is %t, and %t during growth, expected true and false", isAcceptedBefore, p.AcceptsLeaf(true))
		}
	})
}

// countPromotions returns how many of leaves cease to be in 20 s, with action running on each of routers once a second.
func countPromotions(n *coretest.Network, routers, leaves []*coretest.Tab, action func(*network.Protocol)) int {
	for range 20 {
		for _, tab := range routers {
			tab.RunAction(func(p *core.Internals) { action(p.Network) })
		}
		n.Run(time.Second)
	}
	return countTabs(leaves, func(p *network.Protocol) bool { return p.Role != network.RoleLeaf })
}

func TestRoutersInviteLeavesOnlyIfMostUplinksStayLoadedOrRoutersAreLost(t *testing.T) {
	t.Parallel()
	n, routers, leaves := newLargeMesh(t, 20, 110, 1000)
	loadUplink := func(p *network.Protocol) { p.AddSentBytes(int(0.7 * p.Transport.GetUplinkRate())) }
	for range 3 {
		if count := countPromotions(n, routers[:3], leaves, loadUplink); count > 0 {
			t.Fatalf("3 loaded routers of 20 caused %d promotions, expected 0", count)
		}
	}
	countPromotions(n, nil, leaves, nil)
	for range 2 {
		if count := countPromotions(n, routers, leaves, loadUplink); count > 0 {
			t.Fatalf("20 routers that were loaded for up to 40s caused %d promotions, expected 0", count)
		}
	}
	if count := countPromotions(n, routers, leaves, loadUplink); count < 4 {
		t.Errorf("20 routers that were loaded for 60s caused %d promotions, expected at least 4", count)
	}
	n, routers, leaves = newLargeMesh(t, 20, 110, 1000)
	if count := countPromotions(n, routers, leaves, func(p *network.Protocol) {
		loadUplink(p)
		p.AddLostRouters(1, 0)
	}); count < 4 {
		t.Errorf("20 loaded routers that lose neighbors caused %d promotions in 20s, expected at least 4", count)
	}
}

func TestRootsOfManyFeedsInviteNobodyWhileTheMeshGrows(t *testing.T) {
	t.Parallel()
	n, routers, leaves := newLargeMesh(t, 12, 12, 1000)
	for _, tab := range routers {
		tab.RunAction(func(p *core.Internals) { p.Network.ReportGrowth() })
	}
	n.Run(time.Second)
	for index := range 40 {
		routers[index%len(routers)].Subscribe(coretest.NewDescriptor(fmt.Sprint("feed", index)), driver.SubscribeOptions{})
	}
	if count := countPromotions(n, routers, leaves, (*network.Protocol).ReportGrowth); count > 0 {
		t.Errorf("%d promotions during growth, expected 0", count)
	}
	if count := countPromotions(n, nil, leaves, nil); count < 2 {
		t.Errorf("%d promotions after the growth, expected at least 2", count)
	}
}

func TestRoutersWithManyLeavesInviteMoreUnderChurn(t *testing.T) {
	t.Parallel()
	n, routers, leaves := newLargeMesh(t, 20, 180, 1000)
	if count := countPromotions(n, nil, leaves, nil); count > 1 {
		t.Fatalf("%d promotions without churn, expected at most 1", count)
	}
	if count := countPromotions(n, routers, leaves, func(p *network.Protocol) { p.AddLostRouters(0.5, 0) }); count < 3 {
		t.Errorf("%d promotions under churn, expected at least 3", count)
	}
}

func TestLoadedRoutersInviteNoOldTabDuringAReload(t *testing.T) {
	t.Parallel()
	n, routers, leaves := newLargeMesh(t, 20, 110, 1000)
	// A leaf tells each of its routers about twice a minute whether it is a newcomer.
	n.Run(time.Minute)
	if count := countPromotions(n, routers, leaves, func(p *network.Protocol) {
		p.AddSentBytes(int(0.7 * p.Transport.GetUplinkRate()))
		p.AddLostRouters(0, 2)
	}); count > 0 {
		t.Errorf("%d old tabs were promoted, expected 0", count)
	}
}

func TestAnUnfitLeafAbandonsOnlyThePromotionThatACrowdHasDrawn(t *testing.T) {
	t.Parallel()
	n, _, _ := newLargeMesh(t, 40, 0, 1000)
	drawn, invited := n.AddTab(driver.Options{}), n.AddTab(driver.Options{})
	for _, tab := range []*coretest.Tab{drawn, invited} {
		tab.PathDelay, tab.Peer.Env.Faults.EstimateFactor = 200*time.Millisecond, 25
	}
	n.Run(15 * time.Second)
	drawn.RunAction(func(p *core.Internals) { p.Network.StartCrowdPromotion() })
	invited.RunAction(func(p *core.Internals) { p.Network.StartPromotion() })
	n.Run(30 * time.Second)
	if drawn.Peer.Network.Role != network.RoleLeaf || invited.Peer.Network.Role != network.RoleRouter {
		t.Errorf("the drawn tab has role %d and the invited one %d, expected a leaf and a router", drawn.Peer.Network.Role, invited.Peer.Network.Role)
	}
}

func TestARouterWithAnAmpleUplinkAdmitsLeavesFaster(t *testing.T) {
	t.Parallel()
	n, routers, _ := newLargeMesh(t, 20, 0, 1000)
	for index := range 30 {
		routers[0].RunAction(func(p *core.Internals) {
			if !p.Network.AcceptsLeaf(false) {
				t.Fatalf("leaf %d is declined at 3 leaves a second, expected all to be accepted", index)
			}
			p.Network.RecordAdmission()
		})
		n.Run(time.Second / 3)
	}
}

func TestAnAnsweredOfferThatHasNotConnectedGivesWayToTheNext(t *testing.T) {
	t.Parallel()
	n, routers, _ := newLargeMesh(t, 20, 0, 1000)
	var l *network.Link
	routers[0].RunAction(func(p *core.Internals) {
		l = p.Network.AddLink(1, nil)
		p.Network.AnswerWithoutRecipient(l)
	})
	for _, expected := range []bool{false, true} {
		n.Run(1500 * time.Millisecond)
		routers[0].RunAction(func(p *core.Internals) {
			state := l.State
			if isReplaced := p.Network.ResolveGlare(l); state != network.LinkConnecting || isReplaced != expected {
				t.Errorf("a new offer replaces the link in state %d: %t, expected LinkConnecting and %t", state, isReplaced, expected)
			}
		})
	}
}

func TestALeafFollowsADenserSampleOnlyWhileItsRoutersGrow(t *testing.T) {
	t.Parallel()
	n, routers, leaves := newLargeMesh(t, 20, 1, 1000)
	p := leaves[0].Peer.Network
	estimate := p.EstimateRouterCount()
	if p.RecordSpacing(3); p.EstimateRouterCount() != estimate {
		t.Errorf("the estimate is %.0f after one sample, expected %.0f", p.EstimateRouterCount(), estimate)
	}
	countPromotions(n, routers, nil, (*network.Protocol).ReportGrowth)
	estimate = p.EstimateRouterCount()
	if p.RecordSpacing(3); p.EstimateRouterCount() < 1.5*estimate {
		t.Errorf("the estimate is %.0f after one sample during growth, expected at least 1.5 times %.0f", p.EstimateRouterCount(), estimate)
	}
}
