package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// limit-4. The burst needs about three uplinks.
func TestBurstOfGetsDoesNotStopSavingOrOutlastItself(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 8, true, 12_000)
	callers := n.ListClosestTabs(n.id)[driver.HolderCount:]
	for _, tab := range callers[1:] {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, n.id) })
	}
	n.LimitUplinks(125_000)
	n.Run(time.Minute)
	last, first := n.waitUntilSaved(), len(n.publications)
	for index := range uint64(150) {
		version := last - index%25
		callers[index%4+1].StartGets(n.descriptor, version, n.publications[n.savedIndexes[version]].Content)
		n.Run(time.Second / 15)
	}
	n.Run(10 * time.Second)
	for index := range uint64(20) {
		n.checkGet(callers[index%4+1], last-index, replication.GetTimeLimit)
		n.Run(2 * time.Second)
	}
	end := len(n.publications)
	n.Run(replication.GetTimeLimit)
	for index := first; index < end; index++ {
		if !n.isSaved[index] {
			t.Errorf("publication %d is not saved; the burst began at %d", index, first)
		}
	}
}

// state-6.
func TestHolderCompressesAVersionOnce(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	n.ContentBytes, n.HasSimilarVersions = 20_000, true
	descriptor := coretest.NewDescriptor("eth")
	id := descriptor.ComputeID("test")
	root, caller := n.ListClosestTabs(id)[0], n.AddTab(driver.Options{IsReceiveOnly: true})
	root.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(time.Minute)
	// The replicas have received the versions as deltas.
	version := n.GetVersion(descriptor) - 5
	root.IsStopped = true
	countUncompressed := func() (count int) {
		for _, tab := range n.ListRunning() {
			if f := replication.FeedOf(tab.Peer.Feeds.Get(id)); f != nil && f.Holding != nil {
				count += driver.CompareBools(coretest.FindHeldVersion(f.Holding, version).NeedsCompression(), false)
			}
		}
		return count
	}
	before := countUncompressed()
	if n.RequireGet(caller, descriptor, version, replication.GetTimeLimit); countUncompressed() >= before {
		t.Errorf("%d holders lack the compressed form after an answer, expected fewer than %d", countUncompressed(), before)
	}
	for _, tab := range n.ListRunning() {
		if err := tab.Peer.Replication.CheckInvariants(); err != nil {
			t.Error(err)
		}
	}
}

// sweep-3.
func TestOverdueCallsForLostVersionsLeaveRoomForNewCalls(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 3, true, 300)
	version, caller := n.waitUntilSaved(), n.Tabs[0]
	for index := range uint64(replication.MaxPendingGets + 1) {
		caller.Call(func(now core.Time) {
			if _, err := caller.Peer.Get(now, n.descriptor, 1000+index); (err != nil) != (index == replication.MaxPendingGets) {
				t.Errorf("call %d returned the error %v", index, err)
			}
		})
	}
	n.Run(replication.GetTimeLimit + time.Second)
	n.checkGet(caller, version, replication.GetTimeLimit)
	n.Run(replication.GetTimeLimit)
}

// core-7.
func TestLoneHolderOfManyFeedsSendsCopiesBesideItsInventories(t *testing.T) {
	t.Parallel()
	const feedCount = 2500
	n := coretest.NewNetwork(t, 12)
	holder := n.Tabs[0]
	n.LimitUplinks(100_000)
	holder.RunAction(func(p *core.Internals) {
		for index := range feedCount {
			descriptor := coretest.NewDescriptor(fmt.Sprint("a feed with a name of ordinary length ", index))
			storeOnlyCopy(n, holder, descriptor)
			f := p.Feeds.Get(descriptor.ComputeID("test"))
			replication.FeedOf(f).Holding.RequestInventory(p.Env.Now)
			p.Feeds.Schedule(f)
		}
	})
	n.Run(time.Minute)
	copied := map[core.FeedID]bool{}
	for _, tab := range n.Tabs[1:] {
		for _, event := range tab.Events {
			if event.Kind == driver.EventHeld {
				copied[event.Feed] = true
			}
		}
	}
	if len(copied) < feedCount*9/10 {
		t.Errorf("%d of %d feeds have a second holder after a minute, expected 90%%", len(copied), feedCount)
	}
}
