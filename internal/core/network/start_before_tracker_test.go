package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestPeersThatStartBeforeTheTrackerAreLiveWithinTwentySeconds(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "admin-2", "expected live version", func(t *testing.T) {
		n, descriptor := coretest.NewNetwork(t, 0), coretest.NewDescriptor("eth")
		n.StopTracker()
		for range 3 {
			n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
		}
		n.Run(12 * time.Second)
		n.IsTrackerDown = false
		n.Run(20 * time.Second)
		n.RequireLive(n.Tabs, descriptor)
	})
}
