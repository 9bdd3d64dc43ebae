package fetch_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

var unauthorizedResult = driver.FetchResult{Outcome: driver.OutcomeRejected, IsUnauthorized: true}

func revokeKey(tabs []*coretest.Tab) {
	for _, tab := range tabs {
		tab.AlterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) { return unauthorizedResult, 0 }
	}
}

// subscribeCoins makes tabs watch count feeds, which are batched unless batchLimit is zero.
func subscribeCoins(tabs []*coretest.Tab, count, batchLimit int) (ids []core.FeedID) {
	ids = make([]core.FeedID, count)
	for _, tab := range tabs {
		for index := range ids {
			if name := "coin" + strconv.Itoa(index); batchLimit > 0 {
				ids[index] = tab.SubscribeItem(name, false)
			} else {
				ids[index] = tab.Subscribe(coretest.NewDescriptor(name), driver.SubscribeOptions{})
			}
		}
	}
	return ids
}

// countStatuses returns how many of the subscriptions of tabs to ids have status.
func countStatuses(tabs []*coretest.Tab, ids []core.FeedID, status driver.Status) (count int) {
	for _, tab := range tabs {
		for _, id := range ids {
			if value := tab.Values[id]; value.Status == status && (status != driver.StatusLive || value.Record != nil) {
				count++
			}
		}
	}
	return count
}

// measureSharedLiveFraction runs for duration, and fails the test if a tab of valid shows a rejection.
func measureSharedLiveFraction(n *coretest.Network, valid []*coretest.Tab, ids []core.FeedID, duration time.Duration) float64 {
	n.T.Helper()
	liveCount, totalCount := 0, 0
	for end := n.Now + duration; n.Now < end; n.Run(200 * time.Millisecond) {
		if countStatuses(valid, ids, driver.StatusProviderRejected) > 0 {
			n.T.Fatalf("a tab with a valid key shows a rejection at %v", n.Now)
		}
		liveCount, totalCount = liveCount+countStatuses(n.Tabs, ids, driver.StatusLive), totalCount+len(n.Tabs)*len(ids)
	}
	return float64(liveCount) / float64(totalCount)
}

func TestValidTabsServeFeedsThatOnlyRevokedTabsHaveWatched(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Second, 4 * time.Minute} {
		coretest.RunWithAndWithoutBatches(t, delay.String(), func(t *testing.T, batchLimit int) {
			n := coretest.NewBatchNetwork(t, 5)
			revoked, valid := n.Tabs[:3], n.Tabs[3:]
			revokeKey(revoked)
			ids := subscribeCoins(revoked, 5, batchLimit)
			n.Run(delay)
			if count := countStatuses(revoked, ids, driver.StatusProviderRejected); count != 15 {
				t.Errorf("%d of 15 subscriptions that no tab can serve show the rejection", count)
			}
			subscribeCoins(valid, 5, batchLimit)
			measureSharedLiveFraction(n.Network, valid, ids, 10*time.Second)
			if fraction := measureSharedLiveFraction(n.Network, valid, ids, time.Minute); fraction < 0.99 {
				t.Errorf("the feeds were live for %.3f of the time, expected at least 0.99", fraction)
			}
		})
	}
}

func TestOneValidTabKeepsFeedsLiveWhenTheOthersKeyIsRevoked(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "12 tabs", func(t *testing.T, batchLimit int) {
		n := coretest.NewBatchNetwork(t, 12)
		ids := subscribeCoins(n.Tabs, 5, batchLimit)
		n.Run(time.Minute)
		revokeKey(n.Tabs[1:])
		measureSharedLiveFraction(n.Network, n.Tabs[:1], ids, 30*time.Second)
		if fraction := measureSharedLiveFraction(n.Network, n.Tabs[:1], ids, 2*time.Minute); fraction < 0.99 {
			t.Errorf("the feeds were live for %.3f of the time, expected at least 0.99", fraction)
		}
	})
}

func TestFeedsRecoverWhenARejectionOfAllTabsEnds(t *testing.T) {
	n := coretest.NewNetwork(t, 5)
	ids := subscribeCoins(n.Tabs, 3, 0)
	n.Run(time.Minute)
	revokeKey(n.Tabs)
	n.Run(15 * time.Second)
	for _, tab := range n.Tabs {
		tab.AlterResponse = nil
	}
	n.Run(time.Minute)
	if fraction := measureSharedLiveFraction(n, n.Tabs, ids, time.Minute); fraction < 0.99 {
		t.Errorf("the feeds were live for %.3f of the time, expected at least 0.99", fraction)
	}
}

func TestFeedOutsideTheKeysPlanDoesNotStopTheOthers(t *testing.T) {
	n := coretest.NewNetwork(t, 3)
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		if descriptor.Name == "coin0" || descriptor.Name == "coin1" {
			return unauthorizedResult
		}
		return n.BuildResponse(descriptor)
	}
	ids := subscribeCoins(n.Tabs, 5, 0)
	n.Run(20 * time.Second)
	if fraction := measureSharedLiveFraction(n, n.Tabs, ids[2:], 5*time.Minute); fraction < 0.99 {
		t.Errorf("the other feeds were live for %.3f of the time, expected at least 0.99", fraction)
	}
	if count := countStatuses(n.Tabs, ids[:2], driver.StatusProviderRejected); count != 6 {
		t.Errorf("%d of 6 subscriptions to the rejected feeds show the rejection", count)
	}
}

func TestRenewedCredentialsDoNotWaitForTheBackoffOfTheRejectedOnes(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{1, 4} {
		for _, delay := range []time.Duration{35 * time.Second, 4 * time.Minute, 7 * time.Minute, 12 * time.Minute} {
			for _, wasServed := range []bool{false, true} {
				coretest.RunWithAndWithoutBatches(t, fmt.Sprint(tabCount, " tabs after ", delay, " served ", wasServed), func(t *testing.T, batchLimit int) {
					n := coretest.NewBatchNetwork(t, tabCount)
					tabs := n.Tabs[:1]
					ids := subscribeCoins(tabs, 3, batchLimit)
					if wasServed {
						n.Run(30 * time.Second)
					}
					revokeKey(tabs)
					n.Run(delay)
					tabs[0].AlterResponse = nil
					for _, id := range ids {
						tabs[0].Call(func(now core.Time) { tabs[0].Peer.RenewCredentials(now, id) })
					}
					startedAt := n.Now
					for countStatuses(tabs, ids, driver.StatusLive) < len(ids) && n.Now < startedAt+10*time.Minute {
						measureSharedLiveFraction(n.Network, tabs, ids, time.Second)
					}
					if elapsed := n.Now - startedAt; elapsed > 20*time.Second {
						t.Errorf("the feeds are live after %v, expected at most 20s", elapsed)
					}
				})
			}
		}
	}
}

func TestCredentialsThatAreRenewedAndRejectedAgainLeaveTheVersionARequest(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 1)
	tab, id := n.Tabs[0], subscribeCoins(n.Tabs, 1, 0)[0]
	n.Run(30 * time.Second)
	revokeKey(n.Tabs)
	requestCount := len(n.RequestTimes)
	for range 60 {
		n.Run(2 * time.Second)
		tab.Call(func(now core.Time) { tab.Peer.RenewCredentials(now, id) })
	}
	if count := len(n.RequestTimes) - requestCount; count < 4 || count > 6 {
		t.Errorf("60 rejected keys have had %d requests in 2 minutes, expected 4 to 6 beside the one that found the version", count)
	}
}
