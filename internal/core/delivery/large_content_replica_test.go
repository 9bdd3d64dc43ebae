package delivery_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// checkLargeFeedIsLive starts four watchers of 120 KB on a network without loss, and requires them to be live for duration after warmup.
func checkLargeFeedIsLive(t *testing.T, warmup, duration time.Duration) {
	descriptor := &core.Descriptor{Source: "tickers", Name: "all", Contract: core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true}}
	for seed := range uint64(12) {
		n := coretest.NewSeededNetwork(t, seed, 0)
		n.Loss, n.ExtraDelay, n.ContentBytes = 0, 2*time.Millisecond-coretest.Latency, 120_000
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: n.BuildContent("", uint64(n.Now))}
		}
		for range 4 {
			n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(400 * time.Millisecond)
		}
		n.Run(warmup)
		staleCount := 0
		for range duration / (250 * time.Millisecond) {
			n.Run(250 * time.Millisecond)
			for _, tab := range n.Tabs {
				staleCount += driver.CompareBools(tab.Values[descriptor.ComputeID("test")].Status != driver.StatusLive, false)
			}
		}
		if staleCount > 0 {
			t.Errorf("seed %d: %d samples are not live on a network without loss, expected 0", seed, staleCount)
		}
	}
}

func TestReplicasThatFetchLargeContentStayLive(t *testing.T) {
	t.Parallel()
	checkLargeFeedIsLive(t, 10*time.Second, 30*time.Second)
}

func TestReplicasOfANewLargeFeedAreLiveAtOnce(t *testing.T) {
	t.Parallel()
	checkLargeFeedIsLive(t, 5*time.Second, 5*time.Second)
}
