package core

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/display"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
)

// subscribeTabs subscribes tabs to the feed of s, which is batched unless batchLimit is zero.
func (s *testSource) subscribeTabs(batchLimit int, tabs ...*testTab) (id FeedID) {
	s.descriptor.Batch.Limit = batchLimit
	s.network.respondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{s.build()}}
	}
	for _, tab := range tabs {
		id = tab.subscribe(s.descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return s.descriptor }})
	}
	return id
}

// The watcher comes from a side of a split that has counted one more epoch.
func TestWatcherWithAHigherEpochGetsLaterVersions(t *testing.T) {
	t.Parallel()
	for _, batchLimit := range []int{0, 6} {
		n := newTestNetwork(t, 30)
		s := newTestSource(n, 3*time.Second, "times")
		tab := n.addTab(driver.Options{IsReceiveOnly: true})
		id := s.subscribeTabs(batchLimit, n.tabs...)
		n.run(time.Minute)
		p, f := tab.peer, fetch.FeedOf(tab.peer.feeds.Get(id))
		higher := &Record{Epoch: 1, Version: f.Record.Version, PublishedAt: f.Record.PublishedAt, HasContent: true, Content: f.Record.Content, Hash: sha256.Sum256(f.Record.Content)}
		p.feeds.SignRecord(f.AsFeed(), higher)
		tab.call(func(now Time) {
			p.HandleTimer(now)
			p.delivery.AcceptUpdate(f.AsDelivery(), p.feeds.VerifyRecord(f.AsFeed(), higher.Encode(), p.env.ID), f.Notice, nil, driver.OriginPeer, p.env.Now)
		})
		n.run(2 * time.Second)
		s.requireRecovery(deliveryLimit)
	}
}

func TestNewcomerGetsTheVersionThatOnlyWatchersHave(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 30)
	s := newTestSource(n, 2*time.Minute, "times")
	id := s.subscribeTabs(6, n.tabs[:3]...)
	n.run(20 * time.Second)
	n.respondToBatch = func([]driver.FetchItem) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
	for _, tab := range n.tabs[3:] {
		tab.isStopped = fetch.FeedOf(tab.peer.feeds.Get(id)) != nil
	}
	n.run(25 * time.Second)
	tab := n.addTab(driver.Options{IsReceiveOnly: true})
	tab.subscribe(s.descriptor, driver.SubscribeOptions{ResolveItem: func(string) *Descriptor { return s.descriptor }})
	if n.run(display.CatchUpTimeout); tab.values[id].Record == nil {
		t.Errorf("the newcomer has no value after %v", display.CatchUpTimeout)
	}
}

// A former relay still has the previous version. The restarted tab may have displayed the current one.
func TestFirstValueIsNotFromBeforeARequestThatPrecededTheStart(t *testing.T) {
	t.Parallel()
	for _, period := range []time.Duration{2 * time.Second, 12 * time.Second} {
		t.Run(fmt.Sprint(period), func(t *testing.T) {
			n := newTestNetwork(t, 8)
			s := newTestSource(n, period, "times")
			id := n.subscribeAll(s.descriptor)
			n.run(time.Minute - n.now%period - period/4)
			previous := n.tabs[0].values[id].Record
			n.run(period/4 + time.Second)
			tab := n.addTab(driver.Options{})
			tab.subscribe(s.descriptor, driver.SubscribeOptions{})
			p, dueAt := tab.peer, tab.peer.env.Now-time.Second
			p.delivery.AcceptUpdate(delivery.FeedOf(p.feeds.Get(id)), previous, feed.Notice{CheckedAt: dueAt - period, LeaseAt: dueAt, DueAt: dueAt}, nil, driver.OriginPeer, p.env.Now)
			if first := tab.values[id].Record; first != nil {
				t.Errorf("the first value is version %d, expected %d", first.Version, s.getVersion())
			}
			s.requireRecovery(display.CatchUpTimeout)
		})
	}
}

func TestCountOfAPausedVersionOutlastsItsMembersAndHolders(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 120)
	s := newTestSource(n, 2*time.Second, "times")
	id := n.subscribeAll(s.descriptor)
	n.run(time.Minute - n.now%(2*time.Second))
	paused, previousCount := s.build(), len(n.requestTimes)
	n.respond = func(*Descriptor) driver.FetchResult { return paused }
	n.run(40 * time.Second)
	for _, tab := range n.tabs {
		tab.isStopped = fetch.FeedOf(tab.peer.feeds.Get(id)).Election.HasRound()
	}
	n.run(9 * time.Minute)
	if count := len(n.requestTimes) - previousCount; count < 7 || count > 8 {
		t.Errorf("the version was requested %d times, expected 7 or 8", count)
	}
}
