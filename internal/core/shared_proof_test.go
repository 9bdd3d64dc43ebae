package core

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// serveOracleBatches makes the provider sign all feeds of a request together. It returns the declaration of a source
// with the highest batch limit, and the most feeds that a request has named so far.
func (n *testNetwork) serveOracleBatches() (resolveItem func(parameter string) *Descriptor, maxFeedCount *int) {
	first, maxFeedCount := n.serveOracle(0), new(int)
	n.respondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		*maxFeedCount = max(*maxFeedCount, len(items))
		var ids []uint32
		for _, item := range items {
			id, _ := strconv.Atoi(item.Parameter)
			ids = append(ids, uint32(id))
		}
		properties, at := []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}, time.UnixMilli(testEpoch).Add(n.now).Truncate(time.Second)
		update, _ := mockoracle.Generation(0).BuildProUpdate("solana", ids, properties, at)
		for _, item := range items {
			s, _ := first.Proof.Scheme.Parse(update, item.Parameter)
			result.Items = append(result.Items, driver.FetchResult{Version: s.Version, PublishedAt: s.SignedAt, AsOf: s.SignedAt, Content: s.Content, Signature: update})
		}
		return result
	}
	return func(parameter string) *Descriptor {
		descriptor := *first
		descriptor.Name, descriptor.Batch.Limit = parameter, record.MaxBatchLimit
		return &descriptor
	}, maxFeedCount
}

// countSavedOfFetched returns how many versions were fetched with a signed time from start to end, and how many of those were saved.
func (n *testNetwork) countSavedOfFetched(start, end Time) (savedCount, fetchedCount int) {
	type update struct {
		feed    FeedID
		version uint64
	}
	updates := map[driver.EventKind]map[update]bool{driver.EventFetched: {}, driver.EventSaved: {}}
	for _, tab := range n.tabs {
		for _, event := range tab.events {
			if at := time.Duration(int64(event.Version)-testEpoch*1000) * time.Microsecond; updates[event.Kind] != nil && start <= at && at < end {
				updates[event.Kind][update{event.Feed, event.Version}] = true
			}
		}
	}
	return len(updates[driver.EventSaved]), len(updates[driver.EventFetched])
}

func TestOracleBatchOfAnySizeIsSavedAndLiveOnSlowUplinks(t *testing.T) {
	t.Parallel()
	const tabCount, duration = 8, 40 * time.Second
	for _, feedCount := range []int{100, 255} {
		t.Run(fmt.Sprint(feedCount, " feeds"), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, tabCount)
			n.limitUplinks(125_000)
			resolveItem, _ := n.serveOracleBatches()
			for _, tab := range n.tabs {
				for offset := range feedCount / 5 {
					tab.subscribe(resolveItem(strconv.Itoa(1+(tab.index*feedCount/tabCount+offset)%feedCount)), driver.SubscribeOptions{ResolveItem: resolveItem})
				}
			}
			n.run(30 * time.Second)
			sumSent := func() (byteCount, fragmentCount int) {
				for _, tab := range n.tabs {
					stats := &tab.peer.env.Stats
					byteCount, fragmentCount = byteCount+int(stats.SentBytes), fragmentCount+int(stats.SentPacketsByMessage[wire.MsgFragment])
				}
				return byteCount, fragmentCount
			}
			start, liveCount, sampleCount := n.now, 0, 0
			firstByteCount, firstFragmentCount := sumSent()
			for ; n.now < start+duration; n.run(100 * time.Millisecond) {
				for _, tab := range n.tabs {
					for id := range tab.descriptors {
						liveCount, sampleCount = liveCount+driver.CompareBools(tab.peer.GetStaleTime(id) != 0, false), sampleCount+1
					}
				}
			}
			byteCount, fragmentCount := sumSent()
			n.run(10 * time.Second)
			savedCount, fetchedCount := n.countSavedOfFetched(start, start+duration)
			if savedCount < fetchedCount*99/100 || liveCount < sampleCount*99/100 {
				t.Fatalf("%d of %d versions were saved and %d of %d readings live, expected 99%% of both", savedCount, fetchedCount, liveCount, sampleCount)
			}
			// It takes 5.2 KB if each copy of a record carries the proof.
			if bytesPerVersion := (byteCount - firstByteCount) / fetchedCount; bytesPerVersion > 4400 {
				t.Errorf("the mesh sent %d bytes per version, expected at most 4,400", bytesPerVersion)
			}
			if fragmentCount -= firstFragmentCount; fragmentCount > fetchedCount/20 {
				t.Errorf("the mesh sent %d fragments for %d versions, expected each record in one packet", fragmentCount, fetchedCount)
			}
		})
	}
}

func TestOwnRequestNamesAsManyFeedsAsAnUpdateCanHave(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 1)
	resolveItem, maxFeedCount := n.serveOracleBatches()
	tab := n.tabs[0]
	for index := range 300 {
		tab.subscribe(resolveItem(strconv.Itoa(1+index)), driver.SubscribeOptions{IsPrivate: true, ResolveItem: resolveItem})
	}
	n.run(10 * time.Second)
	if *maxFeedCount != proof.MaxUpdateFeedCount {
		t.Errorf("a request named %d feeds, expected %d", *maxFeedCount, proof.MaxUpdateFeedCount)
	}
	for id, descriptor := range tab.descriptors {
		if value := tab.values[id]; value.Record == nil || value.Status != driver.StatusLive {
			t.Fatalf("feed %s shows %+v, expected a live value", descriptor.Name, value)
		}
	}
}

func TestGroupPassesOnAFeedThatNoLongerFitsIntoItsRequest(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 8)
	resolveItem, _ := n.serveOracleBatches()
	tab, limit := n.tabs[0], batch.GetRequestLimit(batch.DescribeGroup(resolveItem("1"), 0, batch.TopLevel))
	subscribeFeed := func(number int) FeedID {
		return tab.subscribe(resolveItem(strconv.Itoa(number)), driver.SubscribeOptions{ResolveItem: resolveItem})
	}
	for index := range limit {
		subscribeFeed(1 + index)
	}
	n.run(20 * time.Second)
	// A feed that returns while the table still lists it is enrolled although another has taken its slot.
	tab.call(func(now Time) { tab.peer.Unsubscribe(now, resolveItem("1").ComputeID("test")) })
	n.runUntil("the withdrawal", func() bool { return n.getLargestGroupSize() < limit })
	subscribeFeed(1 + limit)
	n.run(2 * time.Second)
	subscribeFeed(1)
	n.runUntil("the enrollment", func() bool { return n.getLargestGroupSize() > limit })
	n.run(20 * time.Second)
	if size := n.getLargestGroupSize(); size > limit {
		t.Errorf("a group has %d feeds, expected at most the %d of a request", size, limit)
	}
	for id, descriptor := range tab.descriptors {
		if tab.peer.GetStaleTime(id) == 0 {
			t.Errorf("feed %s is stale", descriptor.Name)
		}
	}
}

// getLargestGroupSize returns the most watched feeds in any member's table.
func (n *testNetwork) getLargestGroupSize() (size int) {
	for _, tab := range n.tabs {
		for _, entry := range tab.peer.feeds.Entries {
			if group := fetch.FeedOf(entry.Feed); group.Membership != nil && group.GetTable() != nil {
				size = max(size, group.GetTable().CountWatched())
			}
		}
	}
	return size
}
