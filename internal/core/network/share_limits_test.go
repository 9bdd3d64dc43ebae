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
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// runOverlappingPauses stops the tabs in turn for 7 s, one every 2.5 s.
func runOverlappingPauses(n *coretest.Network, tabs []*coretest.Tab, pauseCount int) {
	for index := range pauseCount {
		tab := tabs[index%len(tabs)]
		tab.IsStopped = true
		n.After(7*time.Second, func() {
			tab.IsStopped = false
			tab.Call(tab.Peer.HandleTimer)
		})
		n.Run(2500 * time.Millisecond)
	}
}

func TestOverlappingPausesLeaveTheWholeShareWithoutATracker(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewSeededNetwork(t, seed, 12), coretest.NewDescriptor("eth")
			n.SubscribeAll(descriptor)
			n.Run(15 * time.Second)
			n.StopTracker()
			runOverlappingPauses(n, n.Tabs, 60)
			n.Run(67 * time.Second)
			n.RequireShare(n.Tabs, 1, 1)
			n.RequireLive(n.Tabs, descriptor)
		})
	}
}

func TestPausesDoNotRaiseTheShareOfASide(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 24)
			n.StopTracker()
			runOverlappingPauses(n, n.Tabs[:12], int(seed))
			n.Partition(func(tab *coretest.Tab) int { return tab.Index / 12 })
			runOverlappingPauses(n, slices.Concat(n.Tabs[seed:12], n.Tabs[:seed]), 60)
			n.Run(30 * time.Second)
			n.RequireShare(n.Tabs[:12], 0, 0.6)
		})
	}
}

func TestCongestedTabRepeatsALostSubscription(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 5), coretest.NewUnsignedDescriptor("eth")
	watcher := n.AddVisitor()
	id := n.SubscribeAll(descriptor)
	n.Run(15 * time.Second)
	for _, tab := range n.Tabs[:5] {
		fetch.FeedOf(tab.Peer.Feeds.Get(id)).Node.RemoveChild(tab.Peer.Network.Links.GetByPeer(watcher.Peer.Env.ID))
	}
	// The network has no bandwidth limit, so long round trips keep the window full.
	watcher.PathDelay = 250 * time.Millisecond
	f := fetch.FeedOf(watcher.Peer.Feeds.Get(id))
	f.RepairAt = watcher.Peer.Env.Now + 5*time.Second
	watcher.Peer.Feeds.Schedule(f.AsFeed())
	version := f.Record.Version
	for second := range 30 {
		watcher.RunAction(func(p *core.Internals) {
			for index := range 3000 {
				p.Network.Send(p.Network.Links.All[index%len(p.Network.Links.All)], network.Message{Kind: wire.MessageTypeCount - 1, Head: make([]byte, network.MaxBodyBytes)})
			}
		})
		if n.Run(time.Second); second >= 3 && !watcher.Peer.Network.IsCongested() {
			t.Fatalf("the watcher is not congested after %d s", second+1)
		}
	}
	if f.Record.Version < version+5 {
		t.Errorf("the watcher has version %d after 30 s, expected about %d", f.Record.Version, n.GetVersion(descriptor))
	}
}

func TestSharesOfSmallSidesAddUpToAtMostOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		n := coretest.NewSeededNetwork(t, seed, 30)
		getSide := func(tab *coretest.Tab) int { return tab.Index % 3 }
		n.Partition(getSide)
		// The tolerance is the rounding of a share on the wire.
		if n.Run(20 * time.Second); sumShares(n, getSide) > 1.01 {
			t.Fatalf("seed %d: the shares add up to %.2f, expected at most 1", seed, sumShares(n, getSide))
		}
	}
}

func TestNewcomerAtARestartedTrackerTakesNoSecondShare(t *testing.T) {
	knownbug.ExpectFailure(t, "record-8", "the shares add up to", func(t *testing.T) {
		for seed := range uint64(10) {
			n := coretest.NewSeededNetwork(t, seed, 4)
			n.StopTracker()
			n.Run(time.Duration(20+seed) * time.Second)
			n.IsTrackerDown = false
			newcomer := n.AddTab(driver.Options{})
			for range 100 {
				n.Run(100 * time.Millisecond)
				hasOwnGrant := newcomer.Peer.Network.Share.Account.GetState().Grant != n.Tabs[0].Peer.Network.Share.Account.GetState().Grant
				if hasOwnGrant && newcomer.Peer.Network.GetShare()+n.Tabs[0].Peer.Network.GetShare() > 1 {
					t.Fatalf("seed %d: the shares add up to %.2f, expected at most 1", seed, newcomer.Peer.Network.GetShare()+n.Tabs[0].Peer.Network.GetShare())
				}
			}
		}
	})
}

func TestSurvivorsOfMostTabsStayLiveWithoutATracker(t *testing.T) {
	knownbug.ExpectFailure(t, "K26", "expected live version", func(t *testing.T) {
		n, descriptor := coretest.NewNetwork(t, 24), coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(10 * time.Second)
		n.StopTracker()
		for _, tab := range n.Tabs[2:] {
			tab.IsStopped = true
		}
		n.Run(75 * time.Second)
		n.RequireLive(n.ListRunning(), descriptor)
	})
}

func TestVisitorsAfterAnUnreachableFirstOneAreLiveWithin30Seconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		n, descriptor := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDescriptor("eth")
		n.Partition(func(tab *coretest.Tab) int { return min(tab.Index, 1) })
		id := n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(8 * time.Second)
		startedAt := n.Now
		for range 3 {
			n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(3 * time.Second)
		}
		for n.Now < startedAt+2*time.Minute && slices.ContainsFunc(n.Tabs[1:], func(tab *coretest.Tab) bool { return tab.Values[id].Record == nil }) {
			n.Run(100 * time.Millisecond)
			if sum := sumShares(n, func(tab *coretest.Tab) int { return min(tab.Index, 1) }); sum > 1 {
				t.Fatalf("seed %d: the shares add up to %.2f, expected at most 1", seed, sum)
			}
		}
		if wait := n.Now - startedAt; wait >= 30*time.Second {
			t.Errorf("seed %d: the second visitor waited %v, expected under 30 s", seed, wait)
		}
	}
}
