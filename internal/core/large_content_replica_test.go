package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// checkLargeFeedIsLive starts four watchers of 120 KB on a network without loss, and requires them to be live for duration after warmup.
func checkLargeFeedIsLive(t *testing.T, warmup, duration time.Duration) {
	descriptor := &Descriptor{Source: "tickers", Name: "all", Contract: Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true}}
	for seed := range uint64(12) {
		n := newSeededTestNetwork(t, seed, 0)
		n.loss, n.extraDelay = 0, 2*time.Millisecond-testLatency
		n.respond = func(*Descriptor) driver.FetchResult {
			return driver.FetchResult{Content: fmt.Appendf(nil, "%0120000d", n.now)}
		}
		for range 4 {
			n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
			n.run(400 * time.Millisecond)
		}
		n.run(warmup)
		staleCount := 0
		for range duration / (250 * time.Millisecond) {
			n.run(250 * time.Millisecond)
			for _, tab := range n.tabs {
				staleCount += driver.CompareBools(tab.values[descriptor.ComputeID("test")].Status != driver.StatusLive, false)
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
	knownbug.ExpectFailure(t, "earlier-2", "samples are not live", func(t *testing.T) { checkLargeFeedIsLive(t, 5*time.Second, 5*time.Second) })
}
