package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestTabsOfTwoDevicesBackOffTogetherInAnOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		n, descriptor := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDescriptor("eth")
		n.Loss, n.ExtraDelay = 0, time.Millisecond-coretest.Latency
		for index := range uint32(4) {
			tab := n.AddTab(driver.Options{Device: index%2 + 1})
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				return result, time.Millisecond - coretest.Latency
			}
			tab.Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(time.Duration(200+n.Random.IntN(800)) * time.Millisecond)
		}
		n.Run((n.Now + 3*time.Second).Truncate(2*time.Second) + 300*time.Millisecond - n.Now)
		if len(n.Tabs[3].Values) == 0 {
			// The failures of two devices are the feed's only if the provider has served one of them.
			n.Run(4 * time.Second)
		}
		n.RequestTimes, n.Respond = nil, func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
		if n.Run(12 * time.Second); len(n.RequestTimes) > 9 {
			t.Errorf("seed %d: got requests at %v, expected at most 9 in 6 periods", seed, n.RequestTimes)
		}
	}
}
