package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func TestTabsOfTwoDevicesBackOffTogetherInAnOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		n, descriptor := newSeededTestNetwork(t, seed, 0), newTestDescriptor("eth")
		n.loss, n.extraDelay = 0, time.Millisecond-testLatency
		for index := range uint32(4) {
			tab := n.addTab(driver.Options{Device: index%2 + 1})
			tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				return result, time.Millisecond - testLatency
			}
			tab.subscribe(descriptor, driver.SubscribeOptions{})
			n.run(time.Duration(200+n.random.IntN(800)) * time.Millisecond)
		}
		n.run((n.now + 3*time.Second).Truncate(2*time.Second) + 300*time.Millisecond - n.now)
		if len(n.tabs[3].values) == 0 {
			// The failures of two devices are the feed's only if the provider has served one of them.
			n.run(4 * time.Second)
		}
		n.requestTimes, n.respond = nil, func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
		if n.run(12 * time.Second); len(n.requestTimes) > 9 {
			t.Errorf("seed %d: got requests at %v, expected at most 9 in 6 periods", seed, n.requestTimes)
		}
	}
}
