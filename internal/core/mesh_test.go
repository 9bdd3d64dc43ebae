package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

func (n *testNetwork) countRequests(duration time.Duration) int {
	before := len(n.requestTimes)
	n.run(duration)
	return len(n.requestTimes) - before
}

func (n *testNetwork) listRoots(id FeedID) []*testTab {
	return slices.DeleteFunc(n.listRunning(), func(tab *testTab) bool {
		f := fetch.FeedOf(tab.peer.feeds.Get(id))
		return f == nil || f.Root == nil
	})
}

func TestEachUpdateIsBoughtOnce(t *testing.T) {
	for _, tabCount := range []int{1, 2, 3, 10, 200} {
		t.Run(fmt.Sprint(tabCount), func(t *testing.T) {
			n := newTestNetwork(t, tabCount)
			descriptor := newTestDescriptor("eth")
			n.subscribeAll(descriptor)
			n.run(6 * time.Second)
			n.requireLive(n.tabs, descriptor)
			if count := n.countRequests(60 * time.Second); count < 30 || count > 32 {
				t.Errorf("30 updates cost %d requests", count)
			}
			n.requireLive(n.tabs, descriptor)
		})
	}
}

func TestEveryDeliveryKeepsFeedsLive(t *testing.T) {
	for _, delivery := range []driver.Delivery{driver.DeliveryAnnouncePull, driver.DeliveryStandingPull} {
		for _, tabCount := range []int{1, 30} {
			t.Run(fmt.Sprint(delivery, tabCount), func(t *testing.T) {
				n := newTestNetwork(t, 0)
				n.config.Delivery = delivery
				n.grow(tabCount)
				descriptor := newTestDescriptor("eth")
				descriptor.Contract.Period = 10 * time.Second
				id := n.subscribeAll(descriptor)
				n.run(20 * time.Second)
				if count := n.countRequests(200*time.Second - n.now%(10*time.Second) + 9*time.Second); count > 60 {
					t.Errorf("21 updates cost %d requests", count)
				}
				for _, tab := range n.tabs {
					if value := tab.values[id]; value.Record == nil || value.Record.Version != n.getVersion(descriptor) {
						t.Fatalf("tab %d shows %+v, expected version %d", tab.index, value, n.getVersion(descriptor))
					}
				}
			})
		}
	}
}

func TestFeedSurvivesTheCrashOfItsRoot(t *testing.T) {
	n := newTestNetwork(t, 60)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	for range 5 {
		n.listRoots(id)[0].isStopped = true
		if count := n.countRequests(10 * time.Second); count > 7 {
			t.Errorf("5 updates cost %d requests", count)
		}
		n.requireLive(n.listRunning(), descriptor)
	}
}

func TestSplitMeshMergesAndSettles(t *testing.T) {
	n := newTestNetwork(t, 120)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	n.isCut = func(from, to *testTab) bool { return (from.index%5 < 2) != (to.index%5 < 2) }
	n.run(150 * time.Second)
	n.requireLive(n.tabs, descriptor)
	n.isCut = nil
	n.run(30 * time.Second)
	if roots := n.listRoots(id); len(roots) != 1 {
		t.Fatalf("the feed has %d roots after the partition, expected 1", len(roots))
	}
	if count := n.countRequests(40 * time.Second); count > 22 {
		t.Errorf("20 updates cost %d requests", count)
	}
	n.requireLive(n.tabs, descriptor)
}
