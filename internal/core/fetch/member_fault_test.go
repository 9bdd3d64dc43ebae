package fetch_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// refuseItems makes the tab's own checks refuse every item of its responses from firstIndex on.
func refuseItems(tab *coretest.Tab, firstIndex int) {
	tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
		for index := firstIndex; index < len(result.Items); index++ {
			result.Items[index] = driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}
		}
		return result, 0
	}
}

func TestMembersWithStricterChecksDoNotStopABatch(t *testing.T) {
	for _, c := range []struct{ tabCount, strictCount, firstIndex int }{{2, 1, 0}, {4, 2, 0}, {4, 3, 1}, {12, 6, 0}} {
		t.Run(strconv.Itoa(c.strictCount)+" of "+strconv.Itoa(c.tabCount), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewBatchNetwork(t, c.tabCount)
			for _, tab := range n.Tabs {
				tab.SubscribeItem("coin0", false)
				tab.SubscribeItem("coin1", false)
			}
			n.Run(time.Minute)
			for _, tab := range n.Tabs[:c.strictCount] {
				refuseItems(tab, c.firstIndex)
			}
			n.Run(30 * time.Second)
			for _, name := range []string{"coin0", "coin1"} {
				const duration = 4 * time.Minute
				if liveTime := n.MeasureLiveTime(n.Tabs[c.strictCount], coretest.NewBatchedDescriptor(name).ComputeID("test"), duration); liveTime < duration*95/100 {
					t.Errorf("%s was live for %v of %v on a tab that accepts it, expected at least 95%%", name, liveTime, duration)
				}
			}
		})
	}
}

func TestItemThatEveryMemberRefusesFailsOnlyItsFeed(t *testing.T) {
	for _, tabCount := range []int{1, 2, 8} {
		t.Run(strconv.Itoa(tabCount), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewBatchNetwork(t, tabCount)
			subscribeLists(n, 2, false)
			n.Run(time.Minute)
			respond := n.RespondToItem
			n.RespondToItem = func(parameter string) driver.FetchResult {
				if parameter == "coin1" {
					return driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}
				}
				return respond(parameter)
			}
			const duration = 5 * time.Minute
			if liveTime := n.MeasureLiveTime(n.Tabs[0], coretest.NewBatchedDescriptor("coin0").ComputeID("test"), duration); liveTime < duration {
				t.Errorf("another feed of the batch was live for %v of %v", liveTime, duration)
			}
		})
	}
}

func TestFeedWhoseLastRoundHasRetiredSignersStartsAgain(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 5)
	descriptor := n.ServeOracle(0)
	id := n.SubscribeAll(descriptor)
	n.Run(15 * time.Second)
	for _, tab := range n.Tabs {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
	}
	n.Run(10 * time.Second)
	watcher := n.AddTab(driver.Options{IsMobile: true})
	n.RotateOracle(descriptor, n.Tabs)
	n.Run(5 * time.Second)
	watcher.Subscribe(descriptor, driver.SubscribeOptions{})
	if n.Run(10 * time.Second); watcher.Values[id].Record == nil || watcher.Values[id].Status != driver.StatusLive {
		t.Errorf("the watcher shows %+v 10 s after its subscription, expected a live record", watcher.Values[id])
	}
}

func TestOftenInvalidItemLeavesItsGroupSeveralMembers(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewBatchNetwork(t, 5)
			subscribeLists(n, 2, false)
			respond, count := n.RespondToItem, seed
			n.RespondToItem = func(parameter string) driver.FetchResult {
				if count++; parameter != "coin0" && parameter <= "coin2" && count%3 == 0 {
					return driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}
				}
				return respond(parameter)
			}
			n.Run(time.Minute + time.Duration(seed)*17*time.Second)
			group := batch.DescribeGroup(coretest.NewBatchedDescriptor("coin0"), 0, batch.TopLevel).ComputeID("test")
			for range 120 {
				memberCount := 0
				for _, tab := range n.Tabs {
					if f := fetch.FeedOf(tab.Peer.Feeds.GetPublic(group)); f != nil && f.IsConfirmedMember() {
						memberCount++
					}
				}
				if liveTime := n.MeasureLiveTime(n.Tabs[0], coretest.NewBatchedDescriptor("coin0").ComputeID("test"), time.Second); memberCount < 4 || liveTime < time.Second {
					t.Fatalf("the group has %d members at %v, and a healthy feed was live for %v of 1s; expected at least 4, and all", memberCount, n.Now, liveTime)
				}
			}
		})
	}
}
