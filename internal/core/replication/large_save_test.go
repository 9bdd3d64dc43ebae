package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// countSavedVersions runs for duration and a minute more, and returns how many of the versions of that duration were saved.
func countSavedVersions(n *coretest.Network, descriptor *core.Descriptor, duration time.Duration) (savedCount, versionCount int) {
	first := n.GetVersion(descriptor) + 1
	n.Run(duration)
	last := n.GetVersion(descriptor)
	n.Run(time.Minute)
	for _, event := range n.ListSaved() {
		savedCount += driver.CompareBools(first <= event.Version && event.Version <= last, false)
	}
	return savedCount, int(last - first + 1)
}

func TestReplicaThatWatchesALargeFeedGetsOneCopy(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	n.Loss, n.ContentBytes = 0, 100_000
	descriptor := coretest.NewDescriptor("eth")
	descriptor.Contract.Period = 6 * time.Second
	root := n.ListClosestTabs(n.SubscribeAll(descriptor))[0]
	n.Run(30 * time.Second)
	sentBytes := root.Peer.Env.Stats.SentBytes
	savedCount, versionCount := countSavedVersions(n, descriptor, time.Minute)
	copyCount := float64(root.Peer.Env.Stats.SentBytes-sentBytes) / float64(2*versionCount*n.ContentBytes)
	if savedCount < versionCount || copyCount > 2.2 {
		t.Errorf("%d of %d versions were saved with %.1f copies from the root, expected all with at most 2.2", savedCount, versionCount, copyCount)
	}
}

func TestLargestContentIsSavedAndFetchedOnceOnSlowUplinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		n := coretest.NewSeededNetwork(t, seed, 8)
		n.ContentBytes = 262_000
		n.LimitUplinks(125_000)
		descriptor := coretest.NewDescriptor("eth")
		descriptor.Contract.Period = 12 * time.Second
		n.SubscribeAll(descriptor)
		n.Run(20 * time.Second)
		n.RequestTimes = nil
		savedCount, versionCount := countSavedVersions(n, descriptor, 4*time.Minute)
		if updateCount := versionCount + 5; savedCount < versionCount || 2*len(n.RequestTimes) > 3*updateCount {
			t.Errorf("%d of %d versions were saved for %d requests, expected all for at most %d", savedCount, versionCount, len(n.RequestTimes), 3*updateCount/2)
		}
	}
}

// measureRelayedSaves has three tabs, so no spare can take the part of the replica whose link is relayed.
func measureRelayedSaves(t *testing.T, seed uint64) (savedCount, versionCount int) {
	n := coretest.NewSeededNetwork(t, seed, 3)
	n.ContentBytes = 150_000
	descriptor := coretest.NewDescriptor("eth")
	closest := n.ListClosestTabs(descriptor.ComputeID("test"))
	n.ForbidLinks(closest[0], closest[1])
	closest[0].Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(90 * time.Second)
	n.Loss = 0.05
	return countSavedVersions(n, descriptor, 3*time.Minute)
}

func TestOverloadedRelayedLinkSavesWhatItCanCarry(t *testing.T) {
	t.Parallel()
	if savedCount, versionCount := measureRelayedSaves(t, 1); savedCount < versionCount/3 {
		t.Errorf("%d of %d versions were saved, expected at least a third", savedCount, versionCount)
	}
}

func TestEveryVersionIsSavedOverAnOverloadedRelayedLink(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K13", "versions were saved", func(t *testing.T) {
		for seed := uint64(1); seed <= 10 && !t.Failed(); seed++ {
			if savedCount, versionCount := measureRelayedSaves(t, seed); savedCount < versionCount {
				t.Errorf("seed %d: %d of %d versions were saved, expected all", seed, savedCount, versionCount)
			}
		}
	})
}
