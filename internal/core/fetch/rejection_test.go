package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestARejectedFeedIsRetriedRarelyAndRecovers(t *testing.T) {
	for seed := range uint64(16) {
		n := coretest.NewSeededNetwork(t, seed, 4)
		descriptor := coretest.NewDescriptor("eth")
		n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeRejected} }
		id := n.SubscribeAll(descriptor)
		n.Run(3 * time.Minute)
		if len(n.RequestTimes) > 12 {
			t.Errorf("seed %d: got %d requests in 3 minutes, expected at most 12", seed, len(n.RequestTimes))
		}
		for _, tab := range n.Tabs {
			if status := tab.Values[id].Status; status != driver.StatusProviderRejected {
				t.Errorf("seed %d: tab %d has the status %v", seed, tab.Index, status)
			}
		}
		n.Respond = n.BuildResponse
		n.Run(2 * time.Minute)
		n.RequireLive(n.Tabs, descriptor)
	}
}
