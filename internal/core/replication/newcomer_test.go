package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestNewHolderCopiesOldVersionsAfterItsFirstValuesOrATimeout(t *testing.T) {
	t.Parallel()
	n, descriptor, id := coretest.NewDiskNetwork(t, 1, 2)
	oldVersion, unavailable := n.GetVersion(descriptor)-2, coretest.NewDescriptor("unavailable")
	n.Respond = func(requested *core.Descriptor) driver.FetchResult {
		if requested.Name == unavailable.Name {
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		return n.BuildResponse(requested)
	}
	newcomer := n.AddTab(driver.Options{})
	newcomer.Subscribe(unavailable, driver.SubscribeOptions{})
	n.RunUntil("the newcomer has joined", func() bool { return newcomer.Peer.Network.Join.JoinedAt != 0 })
	joinedAt := n.Now
	n.RunUntil("the newcomer holds an old version", func() bool {
		f := fetch.FeedOf(newcomer.Peer.Feeds.Get(id))
		return f != nil && f.Holding != nil && coretest.FindHeldVersion(f.Holding, oldVersion) != nil
	})
	if delay := n.Now - joinedAt; delay < 4*time.Second || delay > 25*time.Second {
		t.Errorf("a newcomer without its first value copied old versions after %v, expected 4 to 25 s", delay)
	}
}

// A retry for a lost version is passed to each holder that has lately reported it, and looks for a route to those.
func TestGetForAVersionOfDepartedHoldersCostsASmallMeshLittle(t *testing.T) {
	t.Parallel()
	n, descriptor, _ := coretest.NewDiskNetwork(t, 1, 3)
	version := n.GetVersion(descriptor) - 2
	for _, tab := range n.Tabs {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, descriptor.ComputeID("test")) })
	}
	n.Loss = 0
	n.Grow(2)
	n.Run(20 * time.Second)
	caller := n.ListClosestTabs(descriptor.ComputeID("test"))[0]
	for _, tab := range n.ListClosestTabs(descriptor.ComputeID("test"))[1:3] {
		tab.Call(tab.Peer.Close)
		tab.IsStopped = true
	}
	countGets := func() (count uint32) {
		for _, tab := range n.Tabs {
			count += tab.Peer.Env.Stats.SentPacketsByMessage[wire.MsgGet]
		}
		return count
	}
	caller.Call(func(now core.Time) { _, _ = caller.Peer.GetByHash(now, descriptor, version, [32]byte{1}) })
	const attemptCount, maxPacketsPerAttempt = 10, 20
	if n.Run(attemptCount * time.Second); countGets() > attemptCount*maxPacketsPerAttempt {
		t.Errorf("%d attempts among three tabs took %d packets, expected at most %d each", attemptCount, countGets(), maxPacketsPerAttempt)
	}
}
