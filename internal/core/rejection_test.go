package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func TestARejectedFeedIsRetriedRarelyAndRecovers(t *testing.T) {
	for seed := range uint64(16) {
		n := newSeededTestNetwork(t, seed, 4)
		descriptor := newTestDescriptor("eth")
		n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeRejected} }
		id := n.subscribeAll(descriptor)
		n.run(3 * time.Minute)
		if len(n.requestTimes) > 12 {
			t.Errorf("seed %d: got %d requests in 3 minutes, expected at most 12", seed, len(n.requestTimes))
		}
		for _, tab := range n.tabs {
			if status := tab.values[id].Status; status != driver.StatusProviderRejected {
				t.Errorf("seed %d: tab %d has the status %v", seed, tab.index, status)
			}
		}
		n.respond = n.buildResponse
		n.run(2 * time.Minute)
		n.requireLive(n.tabs, descriptor)
	}
}
