package core

import (
	"encoding/hex"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// refuseItems makes the tab's own checks refuse every item of its responses from firstIndex on.
func (tab *testTab) refuseItems(firstIndex int) {
	tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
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
			n := newBatchNetwork(t, c.tabCount)
			for _, tab := range n.tabs {
				tab.subscribeItem("coin0", false)
				tab.subscribeItem("coin1", false)
			}
			n.run(time.Minute)
			for _, tab := range n.tabs[:c.strictCount] {
				tab.refuseItems(c.firstIndex)
			}
			n.run(30 * time.Second)
			for _, name := range []string{"coin0", "coin1"} {
				const duration = 4 * time.Minute
				if liveTime := n.measureLiveTime(n.tabs[c.strictCount], newBatchedDescriptor(name).ComputeID("test"), duration); liveTime < duration*95/100 {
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
			n := newBatchNetwork(t, tabCount)
			n.subscribeLists(2, false)
			n.run(time.Minute)
			respond := n.respondToItem
			n.respondToItem = func(parameter string) driver.FetchResult {
				if parameter == "coin1" {
					return driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}
				}
				return respond(parameter)
			}
			const duration = 5 * time.Minute
			if liveTime := n.measureLiveTime(n.tabs[0], newBatchedDescriptor("coin0").ComputeID("test"), duration); liveTime < duration {
				t.Errorf("another feed of the batch was live for %v of %v", liveTime, duration)
			}
		})
	}
}

func TestFeedWhoseLastRoundHasRetiredSignersStartsAgain(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 5)
	descriptor := n.serveOracle(0)
	id := n.subscribeAll(descriptor)
	n.run(15 * time.Second)
	for _, tab := range n.tabs {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
	}
	n.run(10 * time.Second)
	watcher := n.addTab(driver.Options{IsMobile: true})
	n.rotateOracle(descriptor, n.tabs)
	n.run(5 * time.Second)
	watcher.subscribe(descriptor, driver.SubscribeOptions{})
	if n.run(10 * time.Second); watcher.values[id].Record == nil || watcher.values[id].Status != driver.StatusLive {
		t.Errorf("the watcher shows %+v 10 s after its subscription, expected a live record", watcher.values[id])
	}
}

// rotateOracle makes the provider of serveOracle sign with its next key, and tabs accept only that one.
func (n *testNetwork) rotateOracle(descriptor *Descriptor, tabs []*testTab) {
	key, _ := hex.DecodeString(mockoracle.Generation(1).ListSigners()[descriptor.Proof.Scheme.Name].Keys[0])
	for _, tab := range tabs {
		tab.peer.env.Options.Proofs.SetRotations([]proof.Rotation{{Source: descriptor.Source, Sets: []proof.SignerSet{{Threshold: 1, Keys: []string{string(key)}}}}})
	}
	n.serveOracleOfGeneration(1, 0)
}

func TestOftenInvalidItemLeavesItsGroupSeveralMembers(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(strconv.Itoa(int(seed)), func(t *testing.T) {
			t.Parallel()
			n := newBatchNetwork(t, 5)
			n.subscribeLists(2, false)
			respond, count := n.respondToItem, seed
			n.respondToItem = func(parameter string) driver.FetchResult {
				if count++; parameter != "coin0" && parameter <= "coin2" && count%3 == 0 {
					return driver.FetchResult{Outcome: driver.OutcomeFailed, ItemError: driver.ItemErrorInvalid}
				}
				return respond(parameter)
			}
			n.run(time.Minute + time.Duration(seed)*17*time.Second)
			group := batch.DescribeGroup(newBatchedDescriptor("coin0"), 0, batch.TopLevel).ComputeID("test")
			for range 120 {
				memberCount := 0
				for _, tab := range n.tabs {
					if f := fetch.FeedOf(tab.peer.feeds.GetPublic(group)); f != nil && f.IsConfirmedMember() {
						memberCount++
					}
				}
				if liveTime := n.measureLiveTime(n.tabs[0], newBatchedDescriptor("coin0").ComputeID("test"), time.Second); memberCount < 4 || liveTime < time.Second {
					t.Fatalf("the group has %d members at %v, and a healthy feed was live for %v of 1s; expected at least 4, and all", memberCount, n.now, liveTime)
				}
			}
		})
	}
}
