package display_test

import (
	"maps"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// The peer restarts with the value of a minute before its last one, while it cannot reach the mesh and then while the provider is down.
func TestOldDiskOfAnOfflinePeerShowsNoEarlierVersion(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 4)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	old := n.Tabs[0].Values[id].Record
	n.Run(time.Minute)
	shown := n.Tabs[0].Values[id].Record
	n.Tabs[0].IsStopped, n.IsTrackerDown = true, true
	restarted := n.AddTab(driver.Options{})
	restarted.Subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
	runPhase := func() {
		if n.Run(time.Minute); restarted.Values[id].Record != nil && restarted.Values[id].Record.Version < shown.Version {
			t.Fatalf("the peer shows version %d after %d", restarted.Values[id].Record.Version, shown.Version)
		}
	}
	runPhase()
	for _, tab := range n.Tabs {
		tab.IsStopped = tab != restarted
	}
	n.IsTrackerDown, n.Respond = false, func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	runPhase()
	runPhase()
	n.Respond = n.BuildResponse
	if runPhase(); restarted.Values[id].Status != driver.StatusLive {
		t.Errorf("the status is %v a minute after the provider's recovery, expected live", restarted.Values[id].Status)
	}
}

// A copy from before a restart of the provider's numbering has a higher version than the mesh, and an earlier publish time.
func TestRestoredCopyOfASignedFeedWaitsForTheMeshsRecord(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 4), coretest.NewDescriptor("eth")
	n.AllowsNewEpochs = true
	id := n.SubscribeAll(descriptor)
	n.Run(time.Minute)
	old, restartedAt := n.Tabs[0].Values[id].Record, n.Now.Truncate(descriptor.Contract.Period)
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return n.SignResponse(descriptor, uint64((n.Now-restartedAt)/descriptor.Contract.Period)+1, n.Now.Truncate(descriptor.Contract.Period))
	}
	n.Run(30 * time.Second)
	// The subscription has to begin while the next version is on its way.
	for _, tab := range n.Tabs {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			return result, 800 * time.Millisecond
		}
	}
	for range 8 {
		restarted := n.AddTab(driver.Options{})
		n.Run(2 * time.Second)
		restarted.Subscribe(descriptor, driver.SubscribeOptions{Restored: old.Encoded, RestoredAge: time.Minute})
		for end := n.Now + 3300*time.Millisecond; n.Now < end; n.Run(10 * time.Millisecond) {
			if shown := restarted.Values[id].Record; shown != nil && shown.PublishedAt <= old.PublishedAt {
				t.Fatalf("the peer shows version %d of its copy while the mesh has a later one", shown.Version)
			}
		}
	}
}

// The disk also has the versions that the peer held for the mesh, of which it is then the only holder.
func TestHeldVersionOfAnOldDiskIsNotShownWhileTheProviderFails(t *testing.T) {
	t.Parallel()
	n, descriptor, id := coretest.NewDiskNetwork(t, 1, 1)
	lost := n.Tabs[0]
	snapshot, stored := &coretest.Disk{Entries: maps.Clone(coretest.GetDisk(lost).Entries), WriteDelay: 20 * time.Millisecond}, lost.Values[id].Record
	n.Run(time.Minute)
	lost.IsStopped, lost.IsOnTracker = true, false
	n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	snapshot.Start(n, driver.Options{})
	snapshot.Tab.Subscribe(descriptor, driver.SubscribeOptions{Restored: stored.Encoded, RestoredAge: time.Minute})
	if n.Run(2 * time.Minute); snapshot.Tab.Peer.GetStats().HeldVersionCount == 0 || snapshot.Tab.Values[id].Record != nil {
		t.Errorf("the peer holds %d versions and shows %+v, expected some and no value", snapshot.Tab.Peer.GetStats().HeldVersionCount, snapshot.Tab.Values[id])
	}
}
