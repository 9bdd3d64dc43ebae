package core

import (
	"maps"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// The peer restarts with the value of a minute before its last one, while it cannot reach the mesh and then while the provider is down.
func TestOldDiskOfAnOfflinePeerShowsNoEarlierVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 4)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	old := n.tabs[0].values[id].Record
	n.run(time.Minute)
	shown := n.tabs[0].values[id].Record
	n.tabs[0].isStopped, n.isTrackerDown = true, true
	restarted := n.addTab(driver.Options{})
	restarted.subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
	runPhase := func() {
		if n.run(time.Minute); restarted.values[id].Record != nil && restarted.values[id].Record.Version < shown.Version {
			t.Fatalf("the peer shows version %d after %d", restarted.values[id].Record.Version, shown.Version)
		}
	}
	runPhase()
	for _, tab := range n.tabs {
		tab.isStopped = tab != restarted
	}
	n.isTrackerDown, n.respond = false, func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	runPhase()
	runPhase()
	n.respond = n.buildResponse
	if runPhase(); restarted.values[id].Status != driver.StatusLive {
		t.Errorf("the status is %v a minute after the provider's recovery, expected live", restarted.values[id].Status)
	}
}

// A copy from before a restart of the provider's numbering has a higher version than the mesh, and an earlier publish time.
func TestRestoredCopyOfASignedFeedWaitsForTheMeshsRecord(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 4), newTestDescriptor("eth")
	n.allowsNewEpochs = true
	id := n.subscribeAll(descriptor)
	n.run(time.Minute)
	old, restartedAt := n.tabs[0].values[id].Record, n.now.Truncate(descriptor.Contract.Period)
	n.respond = func(*Descriptor) driver.FetchResult {
		return n.signResponse(descriptor, uint64((n.now-restartedAt)/descriptor.Contract.Period)+1, n.now.Truncate(descriptor.Contract.Period))
	}
	n.run(30 * time.Second)
	// The subscription has to begin while the next version is on its way.
	for _, tab := range n.tabs {
		tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			return result, 800 * time.Millisecond
		}
	}
	for range 8 {
		restarted := n.addTab(driver.Options{})
		n.run(2 * time.Second)
		restarted.subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
		for end := n.now + 3300*time.Millisecond; n.now < end; n.run(10 * time.Millisecond) {
			if shown := restarted.values[id].Record; shown != nil && shown.PublishedAt <= old.PublishedAt {
				t.Fatalf("the peer shows version %d of its copy while the mesh has a later one", shown.Version)
			}
		}
	}
}

// The disk also has the versions that the peer held for the mesh, of which it is then the only holder.
func TestHeldVersionOfAnOldDiskIsNotShownWhileTheProviderFails(t *testing.T) {
	t.Parallel()
	n, descriptor, id := newDiskNetwork(t, 1, 1)
	lost := n.tabs[0]
	snapshot, stored := &testDisk{entries: maps.Clone(getDisk(lost).entries), writeDelay: 20 * time.Millisecond}, lost.values[id].Record
	n.run(time.Minute)
	lost.isStopped, lost.isOnTracker = true, false
	n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	snapshot.start(n, driver.Options{})
	snapshot.tab.subscribe(descriptor, driver.SubscribeOptions{Restored: stored.Encoded, RestoredAge: time.Minute})
	if n.run(2 * time.Minute); snapshot.tab.peer.GetStats().HeldVersionCount == 0 || snapshot.tab.values[id].Record != nil {
		t.Errorf("the peer holds %d versions and shows %+v, expected some and no value", snapshot.tab.peer.GetStats().HeldVersionCount, snapshot.tab.values[id])
	}
}
