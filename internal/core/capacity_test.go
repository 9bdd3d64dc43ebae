package core

import (
	"crypto/sha256"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// uncheckedOptions skip the signatures, so that a test can invent thousands of records.
var uncheckedOptions = driver.Options{VerifyRecord: func(_ FeedID, _ *Descriptor, encoded []byte) (*Record, error) { return record.Decode(encoded) }}

func describeInvented(index int) *Descriptor {
	return &Descriptor{Source: "invented", Name: strconv.Itoa(index), Provider: strconv.Itoa(index)}
}

func encodeInvented(contentBytes int) []byte {
	content := make([]byte, contentBytes)
	return (&Record{Version: 1, Hash: sha256.Sum256(content), HasContent: true, Content: content}).Encode()
}

func newCapacityNetwork(t *testing.T, tabCount int) *testNetwork {
	n := newTestNetwork(t, 0)
	for range tabCount {
		n.addTab(uncheckedOptions)
		n.run(time.Second)
	}
	n.run(15 * time.Second)
	return n
}

// floodTab passes target count messages from its link to sender, a thousand a second.
func floodTab(sender, target *testTab, count int, build func(index int) network.Message) {
	for index := range count {
		target.runAction(func(p *Peer) {
			m := build(index)
			p.dispatchMessage(p.network.Links.GetByPeer(sender.peer.env.ID), m.Kind, append(m.Head, m.Record...))
		})
		sender.network.run(time.Millisecond)
	}
}

func buildStore(descriptor *Descriptor, encoded []byte) network.Message {
	var w wire.Writer
	w.PutUint64(uint64(descriptor.ComputeID("test")))
	feed.PutDescriptor(&w, descriptor)
	w.PutUint32(0)
	store.EncodeTimes(&w, store.Times{StoredAt: 1}, 1)
	return network.Message{Kind: wire.MsgStore, Head: w.Bytes, Record: encoded}
}

// requireNewFeedsSaved subscribes every tab to new feeds, which must be live, and be saved within 10 s.
func (n *testNetwork) requireNewFeedsSaved(tabs []*testTab) {
	n.t.Helper()
	names := []string{"btc", "sol", "ada", "dot"}
	for _, name := range names {
		for _, tab := range tabs {
			tab.subscribe(newTestDescriptor(name), driver.SubscribeOptions{})
		}
	}
	n.run(15 * time.Second)
	for _, name := range names {
		descriptor, lastSaved := newTestDescriptor(name), uint64(0)
		n.requireLive(tabs, descriptor)
		for _, tab := range tabs {
			for _, event := range tab.events {
				if event.Kind == driver.EventSaved && event.Feed == descriptor.ComputeID("test") {
					lastSaved = max(lastSaved, event.Version)
				}
			}
		}
		if lastSaved+3 < n.getVersion(descriptor) {
			n.t.Errorf("%s is saved up to version %d, expected about %d", name, lastSaved, n.getVersion(descriptor))
		}
	}
}

func TestInventedFeedsNeitherBlockNorEvictRealOnes(t *testing.T) {
	t.Parallel()
	n, descriptor := newCapacityNetwork(t, 3), newTestDescriptor("eth")
	routers, id := n.listRunning(), n.subscribeAll(descriptor)
	n.run(10 * time.Second)
	saved, target := n.listSaved(), routers[0]
	for _, tab := range routers {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, id) })
	}
	encoded := encodeInvented(1)
	floodTab(routers[1], target, store.MaxFeedCount+100, func(index int) network.Message { return buildStore(describeInvented(index), encoded) })
	n.requireNewFeedsSaved(routers)
	for _, event := range saved {
		if findHeldVersion(fetch.FeedOf(target.peer.feeds.GetPublic(id)).Holding, event.Version) == nil {
			t.Errorf("saved version %d was evicted", event.Version)
		}
	}
	if count := target.peer.GetStats().HeldVersionCount; len(saved) == 0 || count > store.MaxFeedCount {
		t.Errorf("%d versions were saved and the target holds %d, expected some and at most %d", len(saved), count, store.MaxFeedCount)
	}
}

func TestFullStorageOpensWholeAndWorks(t *testing.T) {
	t.Parallel()
	n, disk := newCapacityNetwork(t, 2), &testDisk{entries: map[store.Key][]byte{}}
	held, _ := record.Decode(encodeInvented(1))
	previous := store.New(store.Options{HasStorage: true, Retention: time.Hour})
	for index := range store.MaxIdleFeedCount {
		addCurrentRecord(previous.Open(describeInvented(index).ComputeID("test"), describeInvented(index)), held, time.Hour)
	}
	for batch := previous.StartWrite(0); batch != nil; batch = previous.StartWrite(0) {
		for _, entry := range batch.Puts {
			disk.entries[entry.Key] = entry.Value
		}
		previous.FinishWrite(0, true)
	}
	disk.start(n, uncheckedOptions)
	if count := disk.tab.peer.GetStats().HeldVersionCount; count != store.MaxIdleFeedCount {
		t.Fatalf("the peer has restored %d versions, expected %d", count, store.MaxIdleFeedCount)
	}
	disk.tab.subscribe(newTestDescriptor("account"), driver.SubscribeOptions{IsPrivate: true})
	n.run(5 * time.Second)
	n.requireNewFeedsSaved(n.tabs)
}

func TestOnlyWatchedFeedsCountTowardTheLimitOfSubscriptions(t *testing.T) {
	t.Parallel()
	tab := newTestNetwork(t, 0).addTab(driver.Options{})
	for index := range feed.MaxFeedCount + 1 {
		if _, err := tab.peer.Subscribe(0, describeInvented(index), driver.SubscribeOptions{}); (err != nil) != (index == feed.MaxFeedCount) {
			t.Fatalf("subscription %d returned %v", index, err)
		}
	}
	tab.peer.Unsubscribe(0, describeInvented(0).ComputeID("test"))
	if _, err := tab.peer.Subscribe(0, describeInvented(feed.MaxFeedCount), driver.SubscribeOptions{}); err != nil {
		t.Error(err)
	}
}

func TestFullHoldersAreSilentAndSaveWatchedFeeds(t *testing.T) {
	t.Parallel()
	n := newCapacityNetwork(t, 3)
	large, _ := record.Decode(encodeInvented(record.MaxContentBytes))
	// The three are offered different feeds, so each lacks versions that the others list.
	for _, tab := range n.tabs {
		tab.runAction(func(p *Peer) {
			for index := range 2 * store.MaxBytes / record.MaxContentBytes {
				descriptor := describeInvented(tab.index*1000 + index)
				p.replication.HoldRecord(replication.FeedOf(p.feeds.Add(descriptor.ComputeID("test"), descriptor, false)), large, p.env.Now, address{})
			}
		})
	}
	n.run(time.Minute)
	copiedBytes := 0
	n.onPacket = func(_, _ *testTab, packet []byte) {
		if wire.MessageType(packet[0]) == wire.MsgFragment {
			copiedBytes += len(packet)
		}
	}
	if n.run(40 * time.Second); copiedBytes > 0 {
		t.Errorf("full holders sent each other %d bytes of versions in 40 s, expected 0", copiedBytes)
	}
	n.contentBytes = 4000
	n.requireNewFeedsSaved(n.tabs)
}

func TestRecordsOfInventedFeedsTakeBoundedMemory(t *testing.T) {
	t.Parallel()
	n := newCapacityNetwork(t, 1)
	target, visitor, encoded := n.tabs[0], n.addVisitor(), encodeInvented(record.MaxContentBytes)
	floodTab(visitor, target, 900, func(index int) network.Message {
		var w wire.Writer
		w.PutUint32(driver.ToStamp(visitor.peer.env.Now))
		feed.PutNotice(&w, &feed.Notice{CheckedAt: visitor.peer.env.Now})
		w.PutPeers(nil)
		feed.PutDescriptor(&w, describeInvented(index))
		m := visitor.peer.network.NewRouted(wire.MsgPublish, describeInvented(index).ComputeID("test"), w.Bytes)
		m.Record = encoded
		return m.Encode()
	})
	n.run(time.Second)
	size := 0
	for _, entry := range target.peer.feeds.Entries {
		if entry.Feed.Record != nil {
			size += len(entry.Feed.Record.Encoded)
		}
	}
	if count := len(target.peer.fetch.Fetcher.Connections); size == 0 || size > store.MaxBytes+maxRelayBytes || count > fetch.MaxConnectionCount {
		t.Errorf("the peer keeps %d bytes of records and %d connections, expected at most %d and %d", size, count, store.MaxBytes+maxRelayBytes, fetch.MaxConnectionCount)
	}
}

func TestInventedSubscriptionsGiveWayToOtherNeighbors(t *testing.T) {
	t.Parallel()
	n, descriptor := newCapacityNetwork(t, 1), newTestDescriptor("eth")
	target, watcher, visitor := n.tabs[0], n.addTab(driver.Options{IsMobile: true}), n.addVisitor()
	id := watcher.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(10 * time.Second)
	relayed := fetch.FeedOf(target.peer.feeds.GetPublic(id))
	floodTab(visitor, target, maxRelayBytes/relayEntryBytes+2000, func(index int) network.Message {
		var w wire.Writer
		visitor.peer.delivery.EncodeChild(&w, newTestFeed(func(f *fetch.Feed) { f.ID = describeInvented(index).ComputeID("test") }).AsDelivery(), visitor.peer.network.Links.All[0])
		w.PutFlags()
		feed.PutDescriptor(&w, describeInvented(index))
		return network.Message{Kind: wire.MsgSubscribe, Head: w.Bytes}
	})
	late := newTestDescriptor("btc")
	watcher.subscribe(late, driver.SubscribeOptions{})
	target.subscribe(late, driver.SubscribeOptions{})
	n.run(7 * time.Second)
	n.requireLive([]*testTab{watcher}, descriptor)
	n.requireLive([]*testTab{watcher, target}, late)
	if count := len(target.peer.feeds.Entries); count < 8000 || count > 8200 || fetch.FeedOf(target.peer.feeds.GetPublic(id)) != relayed {
		t.Errorf("the peer has %d feeds, expected about 8,192 with the real one unchanged", count)
	}
}
