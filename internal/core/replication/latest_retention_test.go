package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// newSpareNetwork returns a watched feed whose root and replicas are volatile, and the disks of its three spares.
func newSpareNetwork(t *testing.T, seed uint64) (*coretest.Network, *core.Descriptor, []*coretest.Disk) {
	n := coretest.NewSeededNetwork(t, seed, 0)
	n.HasVolatileTabs, n.Loss = true, 0
	n.Grow(driver.HolderCount)
	var disks []*coretest.Disk
	for index := range driver.HolderCount {
		disks = append(disks, &coretest.Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond})
		disks[index].Start(n, driver.Options{})
	}
	n.Run(20 * time.Second)
	for index := 1; ; index++ {
		if index%1000 == 0 {
			// With some ids, no feed has the volatile tabs as its closest three.
			disk := disks[index/1000%len(disks)]
			disk.Tab.Call(disk.Tab.Peer.Close)
			disk.Tab.IsStopped = true
			disk.Start(n, driver.Options{})
			n.Run(20 * time.Second)
		}
		descriptor := coretest.NewDescriptor(fmt.Sprint("feed", index))
		closest := n.ListClosestTabs(descriptor.ComputeID("test"))
		if !slices.ContainsFunc(closest[:driver.HolderCount], func(tab *coretest.Tab) bool { return !tab.Peer.Env.IsVolatile }) {
			closest[0].Subscribe(descriptor, driver.SubscribeOptions{})
			n.Run(30 * time.Second)
			return n, descriptor, disks
		}
	}
}

// stopProviderAt makes version the provider's last.
func stopProviderAt(n *coretest.Network, version uint64) {
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		served := min(n.GetVersion(descriptor), version)
		return n.SignResponse(descriptor, served, time.Duration(served-1)*descriptor.Contract.Period)
	}
}

func requireOnDisksAfterRetention(n *coretest.Network, descriptor *core.Descriptor, disks []*coretest.Disk, version uint64) {
	n.T.Helper()
	n.Run(n.Config.Retention + 2*replication.RetentionSlack)
	for index, disk := range disks {
		if !hasVersion(disk, descriptor, version) {
			n.T.Errorf("disk %d lacks the latest saved version %d", index, version)
		}
	}
}

func TestInventoryThatCrossesTheLatestVersionDoesNotExpireIt(t *testing.T) {
	t.Parallel()
	n, descriptor, disks := newSpareNetwork(t, 1)
	id, last, spare := descriptor.ComputeID("test"), n.GetVersion(descriptor)+1, disks[0].Tab
	stopProviderAt(n, last)
	n.Run(time.Duration(last-1)*descriptor.Contract.Period - n.Now)
	spare.SendDelay = 700 * time.Millisecond
	spare.Call(func(now core.Time) {
		spare.Peer.Replication.ResendInventories()
		fetch.FeedOf(spare.Peer.Feeds.GetPublic(id)).Holding.InventoryAt = 0
		spare.Peer.HandleTimer(now)
	})
	n.Run(5 * time.Second)
	spare.SendDelay = 0
	if saved := n.ListSaved(); saved[len(saved)-1].Version != last || fetch.FeedOf(spare.Peer.Feeds.GetPublic(id)).Holding.History.IsSuperseded() {
		t.Errorf("version %d is the last saved, expected %d and not superseded on the spare", saved[len(saved)-1].Version, last)
	}
	requireOnDisksAfterRetention(n, descriptor, disks, last)
}

func TestSparesKeepTheLatestSavedVersionWhenItsSuccessorIsLost(t *testing.T) {
	t.Parallel()
	n, descriptor, disks := newSpareNetwork(t, 1)
	id, last := descriptor.ComputeID("test"), n.GetVersion(descriptor)
	stopProviderAt(n, last)
	n.Run(5 * time.Second)
	// The root has answered that a later version exists, and crashes with its replicas before it has copied that.
	for _, disk := range disks {
		disk.Tab.Call(func(now core.Time) {
			fetch.FeedOf(disk.Tab.Peer.Feeds.GetPublic(id)).Holding.History.MarkSuperseded(now)
		})
	}
	for _, tab := range n.Tabs {
		tab.IsStopped = tab.Peer.Env.IsVolatile
	}
	requireOnDisksAfterRetention(n, descriptor, disks, last)
}

func TestRecordOfRemovedSignersDoesNotExpireTheLatestVersion(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	descriptor := n.ServeOracle(0)
	id := n.SubscribeAll(descriptor)
	n.AllowsNewEpochs = true
	n.Run(20 * time.Second)
	n.ServeOracle(-24 * time.Hour)
	n.Run(20 * time.Second)
	n.RotateOracle(descriptor, n.Tabs)
	n.Run(30 * time.Second)
	lastResponse := n.Respond(descriptor)
	n.Respond = func(*core.Descriptor) driver.FetchResult { return lastResponse }
	n.Run(10 * time.Second)
	latest := n.Tabs[0].Values[id].Record
	for _, tab := range n.Tabs {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
	}
	n.Run(n.Config.Retention + 2*replication.RetentionSlack)
	for _, tab := range n.Tabs {
		history := fetch.FeedOf(tab.Peer.Feeds.GetPublic(id)).Holding.History
		if history.Get(store.GetID(latest)) == nil || len(history.Versions()) > 3 {
			t.Errorf("tab %d holds %d versions, expected version %d among at most 3", tab.Index, len(history.Versions()), latest.Version)
		}
	}
}
