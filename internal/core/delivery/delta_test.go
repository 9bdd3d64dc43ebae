package delivery_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const similarContentBytes = 30_000

// startSimilarFeed returns a mesh whose tabs all watch one feed with deltas, shortly after an update.
func startSimilarFeed(t *testing.T, seed uint64) (*coretest.Network, *core.Descriptor, core.FeedID) {
	n, descriptor := coretest.NewSeededNetwork(t, seed, 16), coretest.NewDescriptor("book")
	n.ContentBytes, n.HasSimilarVersions = similarContentBytes, true
	id := n.SubscribeAll(descriptor)
	period := descriptor.Contract.Period
	n.Run(20*period + period*3/4 - n.Now%period)
	requireCurrent(n, n.Tabs, descriptor)
	return n, descriptor, id
}

// requireCurrent fails unless each of tabs shows the provider's current content as live.
func requireCurrent(n *coretest.Network, tabs []*coretest.Tab, descriptor *core.Descriptor) {
	n.T.Helper()
	n.RequireLive(tabs, descriptor)
	for _, tab := range tabs {
		if shown := tab.Values[descriptor.ComputeID("test")].Record; !bytes.Equal(shown.Content, n.BuildResponse(descriptor).Content) {
			n.T.Fatalf("tab %d shows version %d at %v, expected the content of %d", tab.Index, shown.Version, n.Now, n.GetVersion(descriptor))
		}
	}
}

func countSentPackets(n *coretest.Network, kind wire.MessageType) (count uint32) {
	for _, tab := range n.Tabs {
		count += tab.Peer.Env.Stats.SentPacketsByMessage[kind]
	}
	return count
}

func TestSimilarVersionsTravelAsDeltasAndAreSavedWhole(t *testing.T) {
	t.Parallel()
	const versionCount = 20
	n, descriptor, _ := startSimilarFeed(t, 1)
	sumSentBytes := func() (size uint64) {
		for _, tab := range n.Tabs {
			size += tab.Peer.Env.Stats.SentBytes
		}
		return size
	}
	startBytes := sumSentBytes()
	n.Run(versionCount * descriptor.Contract.Period)
	requireCurrent(n, n.Tabs, descriptor)
	// The whole content deflates to about a fifth.
	if size := (sumSentBytes() - startBytes) / versionCount / uint64(len(n.Tabs)); size > similarContentBytes/12 {
		t.Errorf("all traffic is %d bytes per version and watcher, expected at most %d", size, similarContentBytes/12)
	}
	n.RequireGet(n.AddTab(driver.Options{}), descriptor, n.GetVersion(descriptor)-versionCount/2, 10*time.Second)
}

func TestMissingBaseCostsOneRequest(t *testing.T) {
	t.Parallel()
	n, descriptor, id := startSimilarFeed(t, 1)
	n.Loss = 0
	for _, tab := range n.Tabs {
		tab.RunAction(func(p *core.Internals) {
			f := fetch.FeedOf(p.Feeds.Get(id))
			p.Replication.DropHolding(f.AsReplication())
			other := *f.Record
			other.Hash[0]++
			f.SetRecord(&other, f.Notice)
		})
		requestCount := countSentPackets(n, wire.MsgPull) + countSentPackets(n, wire.MsgMissingBase)
		n.Run(descriptor.Contract.Period)
		requireCurrent(n, n.Tabs, descriptor)
		// A request to the fetcher can take two hops.
		if requestCount = countSentPackets(n, wire.MsgPull) + countSentPackets(n, wire.MsgMissingBase) - requestCount; requestCount > 2 {
			t.Errorf("the missing base of tab %d took %d packets with a request, expected at most 2", tab.Index, requestCount)
		}
	}
}

func TestFetcherThatLacksTheLastVersionSendsADeltaThatNeedsNoPull(t *testing.T) {
	t.Parallel()
	n, descriptor, id := startSimilarFeed(t, 1)
	n.Loss = 0
	older := getFeed(n.Tabs[0], id).Record
	n.Run(descriptor.Contract.Period)
	for _, tab := range n.Tabs {
		tab.RunAction(func(p *core.Internals) {
			if f := fetch.FeedOf(p.Feeds.Get(id)); f.IsConfirmedMember() && f.Election.Shortlist.IsFirst(tab.Peer.ID()) {
				f.SetRecord(older, f.Notice)
			}
		})
	}
	requestCount := countSentPackets(n, wire.MsgPull) + countSentPackets(n, wire.MsgMissingBase)
	n.Run(descriptor.Contract.Period)
	requireCurrent(n, n.Tabs, descriptor)
	for _, tab := range n.Tabs {
		if shown := getFeed(tab, id).Record; !shown.HasDelta() || shown.GetBaseDigest() != older.GetDigest() {
			t.Errorf("tab %d has not got version %d as a delta of version %d", tab.Index, shown.Version, older.Version)
		}
	}
	if requestCount = countSentPackets(n, wire.MsgPull) + countSentPackets(n, wire.MsgMissingBase) - requestCount; requestCount != 0 {
		t.Errorf("%d packets have requested the whole content, expected none", requestCount)
	}
}

func TestDeltasResumeAfterCrashesAndASplit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, descriptor, id := startSimilarFeed(t, seed)
		for _, holder := range n.ListClosestTabs(id)[:2] {
			holder.IsStopped = true
		}
		n.Run(5 * descriptor.Contract.Period)
		n.Partition(func(tab *coretest.Tab) int { return min(tab.Index%4, 1) })
		n.Run(5 * descriptor.Contract.Period)
		n.IsCut = nil
		n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(20 * descriptor.Contract.Period)
		requireCurrent(n, n.ListRunning(), descriptor)
		if !slices.ContainsFunc(n.ListRunning(), func(tab *coretest.Tab) bool { return tab.Values[id].Record.HasDelta() }) {
			t.Errorf("seed %d: no tab has got the last version as a delta", seed)
		}
	}
}

func TestCorruptedDeltasAreRefusedAndRoutedAround(t *testing.T) {
	t.Parallel()
	n, descriptor, id := startSimilarFeed(t, 1)
	liar := slices.MaxFunc(n.ListClosestTabs(id)[1:], func(a, b *coretest.Tab) int {
		return len(fetch.FeedOf(a.Peer.Feeds.Get(id)).Node.ListChildren()) - len(fetch.FeedOf(b.Peer.Feeds.Get(id)).Node.ListChildren())
	})
	corruptedCount := 0
	liar.Peer.SetFaults(driver.Faults{RewriteRecord: func(_ core.FeedID, packed []byte) []byte {
		if decoded, err := record.Decode(packed); err == nil && decoded.HasDelta() {
			packed, corruptedCount = slices.Clone(packed), corruptedCount+1
			packed[len(packed)-20] ^= 1
		}
		return packed
	}})
	if !getFeed(liar, id).HasChildren() {
		// Every tab is a child of the root. One takes the liar as its backup.
		child := n.ListClosestTabs(id)[slices.IndexFunc(n.ListClosestTabs(id)[1:], func(tab *coretest.Tab) bool {
			return tab.Peer.Network.Links.GetUsable(liar.Peer.ID()) != nil
		})+1]
		child.RunAction(func(p *core.Internals) {
			p.Delivery.SetBackup(getFeed(child, id), p.Network.Links.GetUsable(liar.Peer.ID()), p.Env.Now+time.Minute)
		})
	}
	// Network.Display fails the test for a content that does not match its hash.
	n.Run(10 * descriptor.Contract.Period)
	if n.RequireLive(n.Tabs, descriptor); corruptedCount == 0 {
		t.Error("the tab has sent no delta")
	}
}
