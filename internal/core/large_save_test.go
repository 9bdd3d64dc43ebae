package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// limitUplinks makes the packets of each tab queue for an uplink of bytesPerSecond.
func (n *testNetwork) limitUplinks(bytesPerSecond int) {
	freeTimes := map[*testTab]Time{}
	n.onPacket = func(from, _ *testTab, packet []byte) {
		freeTimes[from] = max(freeTimes[from], n.now) + time.Duration(len(packet))*time.Second/time.Duration(bytesPerSecond)
		from.sendDelay = freeTimes[from] - n.now
	}
}

// countSavedVersions runs for duration and a minute more, and returns how many of the versions of that duration were saved.
func (n *testNetwork) countSavedVersions(descriptor *Descriptor, duration time.Duration) (savedCount, versionCount int) {
	first := n.getVersion(descriptor) + 1
	n.run(duration)
	last := n.getVersion(descriptor)
	n.run(time.Minute)
	for _, event := range n.listSaved() {
		savedCount += driver.CompareBools(first <= event.Version && event.Version <= last, false)
	}
	return savedCount, int(last - first + 1)
}

func TestReplicaThatWatchesALargeFeedGetsOneCopy(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	n.loss, n.contentBytes = 0, 100_000
	descriptor := newTestDescriptor("eth")
	descriptor.Contract.Period = 6 * time.Second
	root := n.listClosestTabs(n.subscribeAll(descriptor))[0]
	n.run(30 * time.Second)
	sentBytes := root.peer.env.Stats.SentBytes
	savedCount, versionCount := n.countSavedVersions(descriptor, time.Minute)
	copyCount := float64(root.peer.env.Stats.SentBytes-sentBytes) / float64(2*versionCount*n.contentBytes)
	if savedCount < versionCount || copyCount > 2.2 {
		t.Errorf("%d of %d versions were saved with %.1f copies from the root, expected all with at most 2.2", savedCount, versionCount, copyCount)
	}
}

func TestLargestContentIsSavedAndBoughtOnceOnSlowUplinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		n := newSeededTestNetwork(t, seed, 8)
		n.contentBytes = 262_000
		n.limitUplinks(125_000)
		descriptor := newTestDescriptor("eth")
		descriptor.Contract.Period = 12 * time.Second
		n.subscribeAll(descriptor)
		n.run(20 * time.Second)
		n.requestTimes = nil
		savedCount, versionCount := n.countSavedVersions(descriptor, 4*time.Minute)
		if updateCount := versionCount + 5; savedCount < versionCount || 2*len(n.requestTimes) > 3*updateCount {
			t.Errorf("%d of %d versions were saved for %d requests, expected all for at most %d", savedCount, versionCount, len(n.requestTimes), 3*updateCount/2)
		}
	}
}

// measureRelayedSaves has three tabs, so no spare can take the part of the replica whose link is relayed.
func measureRelayedSaves(t *testing.T, seed uint64) (savedCount, versionCount int) {
	n := newSeededTestNetwork(t, seed, 3)
	n.contentBytes = 150_000
	descriptor := newTestDescriptor("eth")
	closest := n.listClosestTabs(descriptor.ComputeID("test"))
	n.forbidLinks(closest[0], closest[1])
	closest[0].subscribe(descriptor, driver.SubscribeOptions{})
	n.run(90 * time.Second)
	n.loss = 0.05
	return n.countSavedVersions(descriptor, 3*time.Minute)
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
