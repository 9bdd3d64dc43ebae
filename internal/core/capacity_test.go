package core_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestInventedFeedsNeitherBlockNorEvictRealOnes(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewCapacityNetwork(t, 3), coretest.NewDescriptor("eth")
	routers, id := n.ListRunning(), n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	saved, target := n.ListSaved(), routers[0]
	for _, tab := range routers {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, id) })
	}
	encoded := coretest.EncodeInvented(1)
	coretest.FloodTab(routers[1], target, store.MaxFeedCount+100, func(index int) network.Message { return coretest.BuildStore(coretest.DescribeInvented(index), encoded) })
	n.RequireNewFeedsSaved(routers)
	for _, event := range saved {
		if coretest.FindHeldVersion(fetch.FeedOf(target.Peer.Feeds.GetPublic(id)).Holding, event.Version) == nil {
			t.Errorf("saved version %d was evicted", event.Version)
		}
	}
	if count := target.Peer.GetStats().HeldVersionCount; len(saved) == 0 || count > store.MaxFeedCount {
		t.Errorf("%d versions were saved and the target holds %d, expected some and at most %d", len(saved), count, store.MaxFeedCount)
	}
}

func TestFullStorageOpensWholeAndWorks(t *testing.T) {
	t.Parallel()
	n, disk := coretest.NewCapacityNetwork(t, 2), &coretest.Disk{Entries: map[store.Key][]byte{}}
	held, _ := record.Decode(coretest.EncodeInvented(1))
	previous := store.New(store.Options{HasStorage: true, Retention: time.Hour})
	for index := range store.MaxIdleFeedCount {
		coretest.AddCurrentRecord(previous.Open(coretest.DescribeInvented(index).ComputeID("test"), coretest.DescribeInvented(index)), held, time.Hour)
	}
	for batch := previous.StartWrite(0); batch != nil; batch = previous.StartWrite(0) {
		for _, entry := range batch.Puts {
			disk.Entries[entry.Key] = entry.Value
		}
		previous.FinishWrite(0, true)
	}
	disk.Start(n, coretest.UncheckedOptions)
	if count := disk.Tab.Peer.GetStats().HeldVersionCount; count != store.MaxIdleFeedCount {
		t.Fatalf("the peer has restored %d versions, expected %d", count, store.MaxIdleFeedCount)
	}
	disk.Tab.Subscribe(coretest.NewDescriptor("account"), driver.SubscribeOptions{IsPrivate: true})
	n.Run(5 * time.Second)
	n.RequireNewFeedsSaved(n.Tabs)
}

func TestOnlyWatchedFeedsCountTowardTheLimitOfSubscriptions(t *testing.T) {
	t.Parallel()
	tab := coretest.NewNetwork(t, 0).AddTab(driver.Options{})
	for index := range feed.MaxFeedCount + 1 {
		if _, err := tab.Peer.Subscribe(0, coretest.DescribeInvented(index), driver.SubscribeOptions{}); (err != nil) != (index == feed.MaxFeedCount) {
			t.Fatalf("subscription %d returned %v", index, err)
		}
	}
	tab.Peer.Unsubscribe(0, coretest.DescribeInvented(0).ComputeID("test"))
	if _, err := tab.Peer.Subscribe(0, coretest.DescribeInvented(feed.MaxFeedCount), driver.SubscribeOptions{}); err != nil {
		t.Error(err)
	}
}

func TestFullHoldersAreSilentAndSaveWatchedFeeds(t *testing.T) {
	t.Parallel()
	n := coretest.NewCapacityNetwork(t, 3)
	large, _ := record.Decode(coretest.EncodeInvented(record.MaxContentBytes))
	// The three are offered different feeds, so each lacks versions that the others list.
	for _, tab := range n.Tabs {
		tab.RunAction(func(p *core.Internals) {
			for index := range 2 * store.MaxBytes / record.MaxContentBytes {
				descriptor := coretest.DescribeInvented(tab.Index*1000 + index)
				p.Replication.HoldRecord(replication.FeedOf(p.Feeds.Add(descriptor.ComputeID("test"), descriptor, false)), large, p.Env.Now, wire.Address{})
			}
		})
	}
	n.Run(time.Minute)
	copiedBytes := 0
	n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
		if wire.MessageType(packet[0]) == wire.MsgFragment {
			copiedBytes += len(packet)
		}
	}
	if n.Run(40 * time.Second); copiedBytes > 0 {
		t.Errorf("full holders sent each other %d bytes of versions in 40 s, expected 0", copiedBytes)
	}
	n.ContentBytes = 4000
	n.RequireNewFeedsSaved(n.Tabs)
}

func TestRecordsOfInventedFeedsTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	n := coretest.NewCapacityNetwork(t, 1)
	target, visitor, encoded := n.Tabs[0], n.AddVisitor(), coretest.EncodeInvented(record.MaxContentBytes)
	coretest.FloodTab(visitor, target, 900, func(index int) network.Message {
		var w wire.Writer
		w.PutUint32(driver.ToStamp(visitor.Peer.Env.Now))
		feed.PutNotice(&w, &feed.Notice{CheckedAt: visitor.Peer.Env.Now})
		w.PutPeers(nil)
		feed.PutDescriptor(&w, coretest.DescribeInvented(index))
		m := visitor.Peer.Network.NewRouted(wire.MsgPublish, coretest.DescribeInvented(index).ComputeID("test"), w.Bytes)
		m.Record = encoded
		return m.Encode()
	})
	n.Run(time.Second)
	size := 0
	for _, entry := range target.Peer.Feeds.Entries {
		if entry.Feed.Record != nil {
			size += len(entry.Feed.Record.Encoded)
		}
	}
	if count := len(target.Peer.Fetch.Fetcher.Connections); size == 0 || size > store.MaxBytes+core.MaxRelayBytes || count > fetch.MaxConnectionCount {
		t.Errorf("the peer keeps %d bytes of records and %d connections, expected at most %d and %d", size, count, store.MaxBytes+core.MaxRelayBytes, fetch.MaxConnectionCount)
	}
}

func TestInventedSubscriptionsGiveWayToOtherNeighbors(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewCapacityNetwork(t, 1), coretest.NewDescriptor("eth")
	target, watcher, visitor := n.Tabs[0], n.AddTab(driver.Options{IsMobile: true}), n.AddVisitor()
	id := watcher.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	relayed := fetch.FeedOf(target.Peer.Feeds.GetPublic(id))
	coretest.FloodTab(visitor, target, core.MaxRelayBytes/core.RelayEntryBytes+2000, func(index int) network.Message {
		var w wire.Writer
		visitor.Peer.Delivery.EncodeChild(&w, coretest.NewFeed(func(f *fetch.Feed) { f.ID = coretest.DescribeInvented(index).ComputeID("test") }).AsDelivery(), visitor.Peer.Network.Links.All[0])
		w.PutFlags()
		feed.PutDescriptor(&w, coretest.DescribeInvented(index))
		return network.Message{Kind: wire.MsgSubscribe, Head: w.Bytes}
	})
	late := coretest.NewDescriptor("btc")
	watcher.Subscribe(late, driver.SubscribeOptions{})
	target.Subscribe(late, driver.SubscribeOptions{})
	n.Run(7 * time.Second)
	n.RequireLive([]*coretest.Tab{watcher}, descriptor)
	n.RequireLive([]*coretest.Tab{watcher, target}, late)
	if count := len(target.Peer.Feeds.Entries); count < 8000 || count > 8200 || fetch.FeedOf(target.Peer.Feeds.GetPublic(id)) != relayed {
		t.Errorf("the peer has %d feeds, expected about 8,192 with the real one unchanged", count)
	}
}
