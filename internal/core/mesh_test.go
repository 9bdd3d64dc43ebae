package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestEachUpdateIsFetchedOnce(t *testing.T) {
	for _, tabCount := range []int{1, 2, 3, 10, 200} {
		t.Run(fmt.Sprint(tabCount), func(t *testing.T) {
			n := coretest.NewNetwork(t, tabCount)
			descriptor := coretest.NewDescriptor("eth")
			n.SubscribeAll(descriptor)
			n.Run(6 * time.Second)
			n.RequireLive(n.Tabs, descriptor)
			if count := n.CountRequests(60 * time.Second); count < 30 || count > 32 {
				t.Errorf("30 updates cost %d requests", count)
			}
			n.RequireLive(n.Tabs, descriptor)
		})
	}
}

func TestEveryDeliveryKeepsFeedsLive(t *testing.T) {
	for _, delivery := range []driver.Delivery{driver.DeliveryAnnouncePull, driver.DeliveryStandingPull} {
		for _, tabCount := range []int{1, 30} {
			t.Run(fmt.Sprint(delivery, tabCount), func(t *testing.T) {
				n := coretest.NewNetwork(t, 0)
				n.Config.Delivery = delivery
				n.Grow(tabCount)
				descriptor := coretest.NewDescriptor("eth")
				descriptor.Contract.Period = 10 * time.Second
				id := n.SubscribeAll(descriptor)
				n.Run(20 * time.Second)
				if count := n.CountRequests(200*time.Second - n.Now%(10*time.Second) + 9*time.Second); count > 60 {
					t.Errorf("21 updates cost %d requests", count)
				}
				for _, tab := range n.Tabs {
					if value := tab.Values[id]; value.Record == nil || value.Record.Version != n.GetVersion(descriptor) {
						t.Fatalf("tab %d shows %+v, expected version %d", tab.Index, value, n.GetVersion(descriptor))
					}
				}
			})
		}
	}
}

func TestFeedSurvivesTheCrashOfItsRoot(t *testing.T) {
	n := coretest.NewNetwork(t, 60)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	for range 5 {
		n.ListRoots(id)[0].IsStopped = true
		if count := n.CountRequests(10 * time.Second); count > 7 {
			t.Errorf("5 updates cost %d requests", count)
		}
		n.RequireLive(n.ListRunning(), descriptor)
	}
}

func TestSplitMeshMergesAndSettles(t *testing.T) {
	n := coretest.NewNetwork(t, 120)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index%5 < 2) != (to.Index%5 < 2) }
	n.Run(150 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	n.IsCut = nil
	n.Run(30 * time.Second)
	if roots := n.ListRoots(id); len(roots) != 1 {
		t.Fatalf("the feed has %d roots after the partition, expected 1", len(roots))
	}
	if count := n.CountRequests(40 * time.Second); count > 22 {
		t.Errorf("20 updates cost %d requests", count)
	}
	n.RequireLive(n.Tabs, descriptor)
}
