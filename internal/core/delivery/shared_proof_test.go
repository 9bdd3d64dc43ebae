package delivery_test

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// serveOracleBatches makes the provider sign all feeds of a request together. It returns the declaration of a source
// with the highest batch limit, and the most feeds that a request has named so far.
func serveOracleBatches(n *coretest.Network) (resolveItem func(parameter string) *core.Descriptor, maxFeedCount *int) {
	first, maxFeedCount := n.ServeOracle(0), new(int)
	n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		*maxFeedCount = max(*maxFeedCount, len(items))
		var ids []uint32
		for _, item := range items {
			id, _ := strconv.Atoi(item.Parameter)
			ids = append(ids, uint32(id))
		}
		properties, at := []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}, time.UnixMilli(coretest.Epoch).Add(n.Now).Truncate(time.Second)
		update, _ := mockoracle.Generation(0).BuildProUpdate("solana", ids, properties, at)
		for _, item := range items {
			s, _ := first.Proof.Scheme.Parse(update, item.Parameter)
			result.Items = append(result.Items, driver.FetchResult{Version: s.Version, PublishedAt: s.SignedAt, AsOf: s.SignedAt, Content: s.Content, Signature: update})
		}
		return result
	}
	return func(parameter string) *core.Descriptor {
		descriptor := *first
		descriptor.Name, descriptor.Batch.Limit = parameter, record.MaxBatchLimit
		return &descriptor
	}, maxFeedCount
}

// countSavedOfFetched returns how many versions were fetched with a signed time from start to end, and how many of those were saved.
func countSavedOfFetched(n *coretest.Network, start, end core.Time) (savedCount, fetchedCount int) {
	type update struct {
		feed    core.FeedID
		version uint64
	}
	updates := map[driver.EventKind]map[update]bool{driver.EventFetched: {}, driver.EventSaved: {}}
	for _, tab := range n.Tabs {
		for _, event := range tab.Events {
			if at := time.Duration(int64(event.Version)-coretest.Epoch*1000) * time.Microsecond; updates[event.Kind] != nil && start <= at && at < end {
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
			n := coretest.NewNetwork(t, tabCount)
			n.LimitUplinks(125_000)
			resolveItem, _ := serveOracleBatches(n)
			for _, tab := range n.Tabs {
				for offset := range feedCount / 5 {
					tab.Subscribe(resolveItem(strconv.Itoa(1+(tab.Index*feedCount/tabCount+offset)%feedCount)), driver.SubscribeOptions{ResolveItem: resolveItem})
				}
			}
			n.Run(30 * time.Second)
			sumSent := func() (byteCount, fragmentCount int) {
				for _, tab := range n.Tabs {
					stats := &tab.Peer.Env.Stats
					byteCount, fragmentCount = byteCount+int(stats.SentBytes), fragmentCount+int(stats.SentPacketsByMessage[wire.MsgFragment])
				}
				return byteCount, fragmentCount
			}
			start, liveCount, sampleCount := n.Now, 0, 0
			firstByteCount, firstFragmentCount := sumSent()
			for ; n.Now < start+duration; n.Run(100 * time.Millisecond) {
				for _, tab := range n.Tabs {
					for id := range tab.Descriptors {
						liveCount, sampleCount = liveCount+driver.CompareBools(tab.Peer.GetStaleTime(id) != 0, false), sampleCount+1
					}
				}
			}
			byteCount, fragmentCount := sumSent()
			n.Run(10 * time.Second)
			savedCount, fetchedCount := countSavedOfFetched(n, start, start+duration)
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
	n := coretest.NewNetwork(t, 1)
	resolveItem, maxFeedCount := serveOracleBatches(n)
	tab := n.Tabs[0]
	for index := range 300 {
		tab.Subscribe(resolveItem(strconv.Itoa(1+index)), driver.SubscribeOptions{IsPrivate: true, ResolveItem: resolveItem})
	}
	n.Run(10 * time.Second)
	if *maxFeedCount != proof.MaxUpdateFeedCount {
		t.Errorf("a request named %d feeds, expected %d", *maxFeedCount, proof.MaxUpdateFeedCount)
	}
	for id, descriptor := range tab.Descriptors {
		if value := tab.Values[id]; value.Record == nil || value.Status != driver.StatusLive {
			t.Fatalf("feed %s shows %+v, expected a live value", descriptor.Name, value)
		}
	}
}

func TestGroupPassesOnAFeedThatNoLongerFitsIntoItsRequest(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 8)
	resolveItem, _ := serveOracleBatches(n)
	tab, limit := n.Tabs[0], batch.GetRequestLimit(batch.DescribeGroup(resolveItem("1"), 0, batch.TopLevel))
	subscribeFeed := func(number int) core.FeedID {
		return tab.Subscribe(resolveItem(strconv.Itoa(number)), driver.SubscribeOptions{ResolveItem: resolveItem})
	}
	for index := range limit {
		subscribeFeed(1 + index)
	}
	n.Run(20 * time.Second)
	// A feed that returns while the table still lists it is enrolled although another has taken its slot.
	tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, resolveItem("1").ComputeID("test")) })
	n.RunUntil("the withdrawal", func() bool { return getLargestGroupSize(n) < limit })
	subscribeFeed(1 + limit)
	n.Run(2 * time.Second)
	subscribeFeed(1)
	n.RunUntil("the enrollment", func() bool { return getLargestGroupSize(n) > limit })
	n.Run(20 * time.Second)
	if size := getLargestGroupSize(n); size > limit {
		t.Errorf("a group has %d feeds, expected at most the %d of a request", size, limit)
	}
	for id, descriptor := range tab.Descriptors {
		if tab.Peer.GetStaleTime(id) == 0 {
			t.Errorf("feed %s is stale", descriptor.Name)
		}
	}
}

// getLargestGroupSize returns the most watched feeds in any member's table.
func getLargestGroupSize(n *coretest.Network) (size int) {
	for _, tab := range n.Tabs {
		for _, entry := range tab.Peer.Feeds.Entries {
			if group := fetch.FeedOf(entry.Feed); group.Membership != nil && group.GetTable() != nil {
				size = max(size, group.GetTable().CountWatched())
			}
		}
	}
	return size
}
