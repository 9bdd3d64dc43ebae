package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// The uplinks have no limit, and without the deferral in admitSubscription all values arrive in about 4 s.
// It stops at the first seed that fails. See journal/timing-by-interface.md.
func TestNewcomersWithHundredsOfFeedsHaveAllValuesSoonOnFastUplinks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "deferral-on-fast-uplinks", "feeds have no value after", func(t *testing.T) {
		const feedCount, timeout = 500, 10 * time.Second
		subscribeAll := func(tab *coretest.Tab) {
			for index := range feedCount {
				descriptor := coretest.NewDescriptor(fmt.Sprint("f", index))
				descriptor.Contract.Period = 3 * time.Second
				tab.Subscribe(descriptor, driver.SubscribeOptions{})
			}
		}
		for seed := uint64(0); seed < 8 && !t.Failed(); seed++ {
			n := coretest.NewSeededNetwork(t, seed, 3)
			for _, tab := range n.Tabs {
				subscribeAll(tab)
			}
			n.Run(15 * time.Second)
			for range 3 {
				subscribeAll(n.AddTab(driver.Options{}))
				n.Run(300 * time.Millisecond)
			}
			n.Run(timeout)
			missingCount := 0
			for _, tab := range n.Tabs[3:] {
				for id := range tab.Descriptors {
					missingCount += driver.CompareBools(tab.Values[id].Record == nil, false)
				}
			}
			if missingCount > 0 {
				t.Errorf("seed %d: %d of the newcomers' %d feeds have no value after %v", seed, missingCount, 3*feedCount, timeout)
			}
		}
	})
}
