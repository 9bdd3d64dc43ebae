package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// newSpareNetwork returns a watched feed whose root and replicas are volatile, and the disks of its three spares.
func newSpareNetwork(t *testing.T, seed uint64) (*testNetwork, *Descriptor, []*testDisk) {
	n := newSeededTestNetwork(t, seed, 0)
	n.hasVolatileTabs, n.loss = true, 0
	n.grow(driver.HolderCount)
	var disks []*testDisk
	for index := range driver.HolderCount {
		disks = append(disks, &testDisk{entries: map[store.Key][]byte{}, writeDelay: 20 * time.Millisecond})
		disks[index].start(n, driver.Options{})
	}
	n.run(20 * time.Second)
	for index := 0; ; index++ {
		descriptor := newTestDescriptor(fmt.Sprint("feed", index))
		closest := n.listClosestTabs(descriptor.ComputeID("test"))
		if !slices.ContainsFunc(closest[:driver.HolderCount], func(tab *testTab) bool { return !tab.peer.env.IsVolatile }) {
			closest[0].subscribe(descriptor, driver.SubscribeOptions{})
			n.run(30 * time.Second)
			return n, descriptor, disks
		}
	}
}

// stopProviderAt makes version the provider's last.
func (n *testNetwork) stopProviderAt(version uint64) {
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		served := min(n.getVersion(descriptor), version)
		return n.signResponse(descriptor, served, time.Duration(served-1)*descriptor.Contract.Period)
	}
}

func requireOnDisksAfterRetention(n *testNetwork, descriptor *Descriptor, disks []*testDisk, version uint64) {
	n.t.Helper()
	n.run(n.config.Retention + 2*replication.RetentionSlack)
	for index, disk := range disks {
		if !disk.hasVersion(descriptor, version) {
			n.t.Errorf("disk %d lacks the latest saved version %d", index, version)
		}
	}
}

func TestInventoryThatCrossesTheLatestVersionDoesNotExpireIt(t *testing.T) {
	t.Parallel()
	n, descriptor, disks := newSpareNetwork(t, 1)
	id, last, spare := descriptor.ComputeID("test"), n.getVersion(descriptor)+1, disks[0].tab
	n.stopProviderAt(last)
	n.run(time.Duration(last-1)*descriptor.Contract.Period - n.now)
	spare.sendDelay = 700 * time.Millisecond
	spare.call(func(now Time) {
		spare.peer.replication.ResendInventories()
		fetch.FeedOf(spare.peer.feeds.GetPublic(id)).Holding.InventoryAt = 0
		spare.peer.HandleTimer(now)
	})
	n.run(5 * time.Second)
	spare.sendDelay = 0
	if saved := n.listSaved(); saved[len(saved)-1].Version != last || fetch.FeedOf(spare.peer.feeds.GetPublic(id)).Holding.History.IsSuperseded() {
		t.Errorf("version %d is the last saved, expected %d and not superseded on the spare", saved[len(saved)-1].Version, last)
	}
	requireOnDisksAfterRetention(n, descriptor, disks, last)
}

func TestSparesKeepTheLatestSavedVersionWhenItsSuccessorIsLost(t *testing.T) {
	t.Parallel()
	n, descriptor, disks := newSpareNetwork(t, 1)
	id, last := descriptor.ComputeID("test"), n.getVersion(descriptor)
	n.stopProviderAt(last)
	n.run(5 * time.Second)
	// The root has answered that a later version exists, and crashes with its replicas before it has copied that.
	for _, disk := range disks {
		disk.tab.call(func(now Time) { fetch.FeedOf(disk.tab.peer.feeds.GetPublic(id)).Holding.History.MarkSuperseded(now) })
	}
	for _, tab := range n.tabs {
		tab.isStopped = tab.peer.env.IsVolatile
	}
	requireOnDisksAfterRetention(n, descriptor, disks, last)
}

func TestRecordOfRemovedSignersDoesNotExpireTheLatestVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	descriptor := n.serveOracle(0)
	id := n.subscribeAll(descriptor)
	n.allowsNewEpochs = true
	n.run(20 * time.Second)
	n.serveOracle(-24 * time.Hour)
	n.run(20 * time.Second)
	n.rotateOracle(descriptor, n.tabs)
	n.run(30 * time.Second)
	lastResponse := n.respond(descriptor)
	n.respond = func(*Descriptor) driver.FetchResult { return lastResponse }
	n.run(10 * time.Second)
	latest := n.tabs[0].values[id].Record
	for _, tab := range n.tabs {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
	}
	n.run(n.config.Retention + 2*replication.RetentionSlack)
	for _, tab := range n.tabs {
		history := fetch.FeedOf(tab.peer.feeds.GetPublic(id)).Holding.History
		if history.Get(store.GetID(latest)) == nil || len(history.Versions()) > 3 {
			t.Errorf("tab %d holds %d versions, expected version %d among at most 3", tab.index, len(history.Versions()), latest.Version)
		}
	}
}
