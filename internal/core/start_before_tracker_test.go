package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestPeersThatStartBeforeTheTrackerAreLiveWithinTwentySeconds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "admin-2", "expected live version", func(t *testing.T) {
		n, descriptor := newTestNetwork(t, 0), newTestDescriptor("eth")
		n.stopTracker()
		for range 3 {
			n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
		}
		n.run(12 * time.Second)
		n.isTrackerDown = false
		n.run(20 * time.Second)
		n.requireLive(n.tabs, descriptor)
	})
}
