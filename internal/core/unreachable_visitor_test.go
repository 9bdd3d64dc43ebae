package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestVisitorsAfterAnUnreachableFirstOneHaveAValueWithinTwentySeconds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "earlier-1", "has no value after 20 s", func(t *testing.T) {
		n, descriptor := newTestNetwork(t, 0), newTestDescriptor("eth")
		n.partition(func(tab *testTab) int { return min(tab.index, 1) })
		id := n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
		n.run(8 * time.Second)
		for range 3 {
			n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
		}
		if n.run(20 * time.Second); n.tabs[1].values[id].Record == nil {
			t.Error("the second visitor has no value after 20 s")
		}
	})
}
