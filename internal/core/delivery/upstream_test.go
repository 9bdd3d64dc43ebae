package delivery_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// subscribeTabs subscribes tabs to the feed of s, which is batched unless batchLimit is zero.
func subscribeTabs(s *coretest.Source, batchLimit int, tabs ...*coretest.Tab) (id core.FeedID) {
	s.Descriptor.Batch.Limit = batchLimit
	s.Network.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{s.Build()}}
	}
	for _, tab := range tabs {
		id = tab.Subscribe(s.Descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
	}
	return id
}

// The watcher comes from a side of a split that has counted one more epoch.
func TestWatcherWithAHigherEpochGetsLaterVersions(t *testing.T) {
	t.Parallel()
	for _, batchLimit := range []int{0, 6} {
		n := coretest.NewNetwork(t, 30)
		s := coretest.NewSource(n, 3*time.Second, "times")
		tab := n.AddTab(driver.Options{IsReceiveOnly: true})
		id := subscribeTabs(s, batchLimit, n.Tabs...)
		n.Run(time.Minute)
		p, f := tab.Peer, fetch.FeedOf(tab.Peer.Feeds.Get(id))
		higher := &core.Record{Epoch: 1, Version: f.Record.Version, PublishedAt: f.Record.PublishedAt, HasContent: true, Content: f.Record.Content, Hash: sha256.Sum256(f.Record.Content)}
		p.Feeds.SignRecord(f.AsFeed(), higher)
		tab.Call(func(now core.Time) {
			p.HandleTimer(now)
			p.Delivery.AcceptUpdate(f.AsDelivery(), p.Feeds.VerifyRecord(f.AsFeed(), higher.Encode(), p.Env.ID), f.Notice, nil, driver.OriginPeer, p.Env.Now)
		})
		n.Run(2 * time.Second)
		s.RequireRecovery(coretest.DeliveryLimit)
	}
}

func TestNewcomerGetsTheVersionThatOnlyWatchersHave(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 30)
	s := coretest.NewSource(n, 2*time.Minute, "times")
	id := subscribeTabs(s, 6, n.Tabs[:3]...)
	n.Run(20 * time.Second)
	n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	for _, tab := range n.Tabs[3:] {
		tab.IsStopped = fetch.FeedOf(tab.Peer.Feeds.Get(id)) != nil
	}
	n.Run(25 * time.Second)
	tab := n.AddTab(driver.Options{IsReceiveOnly: true})
	tab.Subscribe(s.Descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
	if n.Run(display.CatchUpTimeout); tab.Values[id].Record == nil {
		t.Errorf("the newcomer has no value after %v", display.CatchUpTimeout)
	}
}

// A former relay still has the previous version. The restarted tab may have displayed the current one.
func TestFirstValueIsNotFromBeforeARequestThatPrecededTheStart(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{2 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			n := coretest.NewNetwork(t, 8)
			s := coretest.NewSource(n, period, "times")
			id := n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute - n.Now%period - period/4)
			previous := n.Tabs[0].Values[id].Record
			n.Run(period/4 + time.Second)
			tab := n.AddTab(driver.Options{})
			tab.Subscribe(s.Descriptor, driver.SubscribeOptions{})
			p, dueAt := tab.Peer, tab.Peer.Env.Now-time.Second
			p.Delivery.AcceptUpdate(delivery.FeedOf(p.Feeds.Get(id)), previous, feed.Notice{CheckedAt: dueAt - period, LeaseAt: dueAt, DueAt: dueAt}, nil, driver.OriginPeer, p.Env.Now)
			if first := tab.Values[id].Record; first != nil {
				t.Errorf("the first value is version %d, expected %d", first.Version, s.GetVersion())
			}
			s.RequireRecovery(display.CatchUpTimeout)
		})
	}
}

func TestCountOfAPausedVersionOutlastsItsMembersAndHolders(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 120)
	s := coretest.NewSource(n, 2*time.Second, "times")
	id := n.SubscribeAll(s.Descriptor)
	n.Run(time.Minute - n.Now%(2*time.Second))
	paused, previousCount := s.Build(), len(n.RequestTimes)
	n.Respond = func(*core.Descriptor) driver.FetchResult { return paused }
	n.Run(40 * time.Second)
	for _, tab := range n.Tabs {
		tab.IsStopped = fetch.FeedOf(tab.Peer.Feeds.Get(id)).Election.HasRound()
	}
	n.Run(9 * time.Minute)
	if count := len(n.RequestTimes) - previousCount; count < 7 || count > 8 {
		t.Errorf("the version was requested %d times, expected 7 or 8", count)
	}
}
