package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestThrottledDevicesDoNotStopAFeedForTheirRetryAfter(t *testing.T) {
	t.Parallel()
	for throttledCount, maxDelay := range map[int]time.Duration{2: 15 * time.Second, 3: 75 * time.Second} {
		n := coretest.NewNetwork(t, 8)
		descriptor := coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(2 * time.Minute)
		// The provider throttles the next devices that it hears from.
		isThrottled := map[*coretest.Tab]bool{}
		for _, tab := range n.Tabs {
			tab.Peer.Fetch.GetConnection(fetch.FeedOf(tab.Peer.Feeds.Get(descriptor.ComputeID("test")))).HasSucceeded = true
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if isThrottled[tab] {
					t.Errorf("tab %d made a request within its own Retry-After", tab.Index)
				} else if len(isThrottled) == throttledCount {
					return result, 0
				}
				isThrottled[tab] = true
				return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 5 * time.Minute}, 0
			}
		}
		n.Run(maxDelay)
		n.RequireLive(n.Tabs, descriptor)
	}
}

func TestFeedsThatWaitForAnotherFeedsRetryAfterShowThrottled(t *testing.T) {
	t.Parallel()
	for tabCount := 1; tabCount <= 3; tabCount++ {
		n := coretest.NewNetwork(t, tabCount)
		var ids []core.FeedID
		for _, name := range []string{"a", "b", "c"} {
			ids = append(ids, n.SubscribeAll(coretest.NewDescriptor(name)))
		}
		n.Run(20 * time.Second)
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute}
		}
		n.Run(20 * time.Second)
		for _, tab := range n.Tabs {
			for _, id := range ids {
				if status := tab.Values[id].Status; status != driver.StatusProviderThrottled {
					t.Errorf("tab %d of %d shows %v, expected provider_throttled", tab.Index, tabCount, status)
				}
			}
		}
	}
}

func TestOneThrottledDeviceDoesNotStopAFeedAfterOtherDevicesHaveFailed(t *testing.T) {
	t.Parallel()
	for _, retryAfter := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		n := coretest.NewNetwork(t, 8)
		descriptor := coretest.NewDescriptor("eth")
		n.SubscribeAll(descriptor)
		n.Run(2 * time.Minute)
		// Three devices get errors, and then a fourth is throttled. The provider serves all later requests.
		hasFailed := map[*coretest.Tab]bool{}
		for _, tab := range n.Tabs {
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if len(hasFailed) == 4 {
					return result, 0
				}
				if hasFailed[tab] = true; len(hasFailed) == 4 {
					return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter}, 0
				}
				return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
			}
		}
		for deadline := n.Now + 2*time.Minute; len(hasFailed) < 4; n.Run(coretest.SampleInterval) {
			if n.Now > deadline {
				t.Fatalf("%d devices have failed, expected 4", len(hasFailed))
			}
		}
		// The fourth failure comes after 16 s, and the next request 2.75 times as late: see journal/what-the-limit-forces.md.
		n.Run(29 * time.Second)
		n.RequireLive(n.Tabs, descriptor)
	}
}
