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
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// runOverlappingPauses stops the tabs in turn for 7 s, one every 2.5 s.
func (n *testNetwork) runOverlappingPauses(tabs []*testTab, pauseCount int) {
	for index := range pauseCount {
		tab := tabs[index%len(tabs)]
		tab.isStopped = true
		n.after(7*time.Second, func() {
			tab.isStopped = false
			tab.call(tab.peer.HandleTimer)
		})
		n.run(2500 * time.Millisecond)
	}
}

func TestOverlappingPausesLeaveTheWholeShareWithoutATracker(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n, descriptor := newSeededTestNetwork(t, seed, 12), newTestDescriptor("eth")
			n.subscribeAll(descriptor)
			n.run(15 * time.Second)
			n.stopTracker()
			n.runOverlappingPauses(n.tabs, 60)
			n.run(67 * time.Second)
			n.requireShare(n.tabs, 1, 1)
			n.requireLive(n.tabs, descriptor)
		})
	}
}

func TestPausesDoNotRaiseTheShareOfASide(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeededTestNetwork(t, seed, 24)
			n.stopTracker()
			n.runOverlappingPauses(n.tabs[:12], int(seed))
			n.partition(func(tab *testTab) int { return tab.index / 12 })
			n.runOverlappingPauses(slices.Concat(n.tabs[seed:12], n.tabs[:seed]), 60)
			n.run(30 * time.Second)
			n.requireShare(n.tabs[:12], 0, 0.6)
		})
	}
}

func TestCongestedTabRepeatsALostSubscription(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 5), newUnsignedDescriptor("eth")
	watcher := n.addVisitor()
	id := n.subscribeAll(descriptor)
	n.run(15 * time.Second)
	for _, tab := range n.tabs[:5] {
		fetch.FeedOf(tab.peer.feeds.Get(id)).Node.RemoveChild(tab.peer.network.Links.GetByPeer(watcher.peer.env.ID))
	}
	// The network has no bandwidth limit, so long round trips keep the window full.
	watcher.pathDelay = 250 * time.Millisecond
	f := fetch.FeedOf(watcher.peer.feeds.Get(id))
	f.RepairAt = watcher.peer.env.Now + 5*time.Second
	watcher.peer.feeds.Schedule(f.AsFeed())
	version := f.Record.Version
	for second := range 30 {
		watcher.runAction(func(p *Peer) {
			for index := range 3000 {
				p.network.Send(p.network.Links.All[index%len(p.network.Links.All)], network.Message{Kind: wire.MessageTypeCount - 1, Head: make([]byte, network.MaxBodyBytes)})
			}
		})
		if n.run(time.Second); second >= 3 && !watcher.peer.network.IsCongested() {
			t.Fatalf("the watcher is not congested after %d s", second+1)
		}
	}
	if f.Record.Version < version+5 {
		t.Errorf("the watcher has version %d after 30 s, expected about %d", f.Record.Version, n.getVersion(descriptor))
	}
}

func TestSharesOfSmallSidesAddUpToAtMostOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		n := newSeededTestNetwork(t, seed, 30)
		getSide := func(tab *testTab) int { return tab.index % 3 }
		n.partition(getSide)
		// The tolerance is the rounding of a share on the wire.
		if n.run(20 * time.Second); n.sumShares(getSide) > 1.01 {
			t.Fatalf("seed %d: the shares add up to %.2f, expected at most 1", seed, n.sumShares(getSide))
		}
	}
}

func TestNewcomerAtARestartedTrackerTakesNoSecondShare(t *testing.T) {
	knownbug.ExpectFailure(t, "record-8", "the shares add up to", func(t *testing.T) {
		for seed := range uint64(10) {
			n := newSeededTestNetwork(t, seed, 4)
			n.stopTracker()
			n.run(time.Duration(20+seed) * time.Second)
			n.isTrackerDown = false
			newcomer := n.addTab(driver.Options{})
			for range 100 {
				n.run(100 * time.Millisecond)
				hasOwnGrant := newcomer.peer.network.Share.Account.GetState().Grant != n.tabs[0].peer.network.Share.Account.GetState().Grant
				if hasOwnGrant && newcomer.peer.network.GetShare()+n.tabs[0].peer.network.GetShare() > 1 {
					t.Fatalf("seed %d: the shares add up to %.2f, expected at most 1", seed, newcomer.peer.network.GetShare()+n.tabs[0].peer.network.GetShare())
				}
			}
		}
	})
}

func TestSurvivorsOfMostTabsStayLiveWithoutATracker(t *testing.T) {
	knownbug.ExpectFailure(t, "K26", "expected live version", func(t *testing.T) {
		n, descriptor := newTestNetwork(t, 24), newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(10 * time.Second)
		n.stopTracker()
		for _, tab := range n.tabs[2:] {
			tab.isStopped = true
		}
		n.run(75 * time.Second)
		n.requireLive(n.listRunning(), descriptor)
	})
}

func TestVisitorsAfterAnUnreachableFirstOneAreLiveWithin30Seconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		n, descriptor := newSeededTestNetwork(t, seed, 0), newTestDescriptor("eth")
		n.partition(func(tab *testTab) int { return min(tab.index, 1) })
		id := n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
		n.run(8 * time.Second)
		startedAt := n.now
		for range 3 {
			n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
			n.run(3 * time.Second)
		}
		for n.now < startedAt+2*time.Minute && slices.ContainsFunc(n.tabs[1:], func(tab *testTab) bool { return tab.values[id].Record == nil }) {
			n.run(100 * time.Millisecond)
			if sum := n.sumShares(func(tab *testTab) int { return min(tab.index, 1) }); sum > 1 {
				t.Fatalf("seed %d: the shares add up to %.2f, expected at most 1", seed, sum)
			}
		}
		if wait := n.now - startedAt; wait >= 30*time.Second {
			t.Errorf("seed %d: the second visitor waited %v, expected under 30 s", seed, wait)
		}
	}
}
