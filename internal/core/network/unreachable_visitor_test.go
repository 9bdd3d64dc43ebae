package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestVisitorsAfterAnUnreachableFirstOneHaveAValueWithinTwentySeconds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "earlier-1", "has no value after 20 s", func(t *testing.T) {
		n, descriptor := coretest.NewNetwork(t, 0), coretest.NewDescriptor("eth")
		n.Partition(func(tab *coretest.Tab) int { return min(tab.Index, 1) })
		id := n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(8 * time.Second)
		for range 3 {
			n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
		}
		if n.Run(20 * time.Second); n.Tabs[1].Values[id].Record == nil {
			t.Error("the second visitor has no value after 20 s")
		}
	})
}
