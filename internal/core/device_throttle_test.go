package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

func TestThrottledDevicesDoNotStopAFeedForTheirRetryAfter(t *testing.T) {
	t.Parallel()
	for throttledCount, maxDelay := range map[int]time.Duration{2: 15 * time.Second, 3: 75 * time.Second} {
		n := newTestNetwork(t, 8)
		descriptor := newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(2 * time.Minute)
		// The provider throttles the next devices that it hears from.
		isThrottled := map[*testTab]bool{}
		for _, tab := range n.tabs {
			tab.peer.fetch.GetConnection(fetch.FeedOf(tab.peer.feeds.Get(descriptor.ComputeID("test")))).HasSucceeded = true
			tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if isThrottled[tab] {
					t.Errorf("tab %d made a request within its own Retry-After", tab.index)
				} else if len(isThrottled) == throttledCount {
					return result, 0
				}
				isThrottled[tab] = true
				return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 5 * time.Minute}, 0
			}
		}
		n.run(maxDelay)
		n.requireLive(n.tabs, descriptor)
	}
}

func TestFeedsThatWaitForAnotherFeedsRetryAfterShowThrottled(t *testing.T) {
	t.Parallel()
	for tabCount := 1; tabCount <= 3; tabCount++ {
		n := newTestNetwork(t, tabCount)
		var ids []FeedID
		for _, name := range []string{"a", "b", "c"} {
			ids = append(ids, n.subscribeAll(newTestDescriptor(name)))
		}
		n.run(20 * time.Second)
		n.respond = func(*Descriptor) driver.FetchResult {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: time.Minute}
		}
		n.run(20 * time.Second)
		for _, tab := range n.tabs {
			for _, id := range ids {
				if status := tab.values[id].Status; status != driver.StatusProviderThrottled {
					t.Errorf("tab %d of %d shows %v, expected provider_throttled", tab.index, tabCount, status)
				}
			}
		}
	}
}

func TestOneThrottledDeviceDoesNotStopAFeedAfterOtherDevicesHaveFailed(t *testing.T) {
	t.Parallel()
	for _, retryAfter := range []time.Duration{30 * time.Second, 10 * time.Minute} {
		n := newTestNetwork(t, 8)
		descriptor := newTestDescriptor("eth")
		n.subscribeAll(descriptor)
		n.run(2 * time.Minute)
		// Three devices get errors, and then a fourth is throttled. The provider serves all later requests.
		hasFailed := map[*testTab]bool{}
		for _, tab := range n.tabs {
			tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				if len(hasFailed) == 4 {
					return result, 0
				}
				if hasFailed[tab] = true; len(hasFailed) == 4 {
					return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: retryAfter}, 0
				}
				return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
			}
		}
		for deadline := n.now + 2*time.Minute; len(hasFailed) < 4; n.run(sampleInterval) {
			if n.now > deadline {
				t.Fatalf("%d devices have failed, expected 4", len(hasFailed))
			}
		}
		n.run(20 * time.Second)
		n.requireLive(n.tabs, descriptor)
	}
}
