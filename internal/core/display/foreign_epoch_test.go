package display_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// Release 0.2.0 wrote the records whose revision is a count.
func TestPublishTimesOrderForksOfDifferentReleases(t *testing.T) {
	t.Parallel()
	for _, count := range []uint64{0, 1} {
		orphan := &core.Record{Epoch: 1, Revision: count, PublishedAt: coretest.Epoch}
		replacement := &core.Record{Revision: uint64(coretest.Epoch), PublishedAt: coretest.Epoch + 1000, Hash: [sha256.Size]byte{1}}
		if orphan.IsServedAfter(replacement) || !replacement.IsServedAfter(orphan) {
			t.Errorf("the orphan with the count %d outranks its replacement", count)
		}
	}
}

func TestAsOfOrdersForksOfDifferentReleases(t *testing.T) {
	t.Parallel()
	counted := &core.Record{Epoch: 1, PublishedAt: coretest.Epoch + 1000, AsOf: coretest.Epoch + 2000, Hash: [sha256.Size]byte{1}}
	for asOf, expected := range map[int64]bool{0: false, coretest.Epoch + 500: false, coretest.Epoch + 3000: true} {
		timed := &core.Record{Epoch: 2, Revision: uint64(coretest.Epoch), PublishedAt: coretest.Epoch, AsOf: asOf}
		if timed.IsServedAfter(counted) != expected || counted.IsServedAfter(timed) == expected {
			t.Errorf("as_of %d: IsServedAfter is %t, expected %t", asOf, !expected, expected)
		}
	}
}

// requireReorgOfCountedRevision stores a record of release 0.2.0 that was published at 2 s, and replaces it by a fork with the given delay.
func requireReorgOfCountedRevision(t *testing.T, batchLimit int, publishDelay int64) {
	n := coretest.NewNetwork(t, 6)
	s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, batchLimit)
	s.StoreOnAllTabs(core.Record{Epoch: 1, Version: 100, PublishedAt: coretest.Epoch + 2000})
	canonical := s.Publish(100)
	s.PublishedAt = coretest.Epoch + 2000 + publishDelay
	s.Subscribe(n.Tabs)
	n.Run(time.Minute)
	s.RequireRetrievedContent(100, canonical)
	s.RequireStoredContent(100, canonical)
}

func TestGetFollowsAReorgOfAnEarlierReleasesRecord(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "later publish time", func(t *testing.T, batchLimit int) { requireReorgOfCountedRevision(t, batchLimit, 1000) })
}

func TestGetFollowsAReorgOfAnEarlierReleasesRecordToAnEarlierTime(t *testing.T) {
	t.Parallel()
	requireReorgOfCountedRevision(t, 0, -1000)
}

func TestEpochOfAnotherRoundDoesNotLowerARestoredVersion(t *testing.T) {
	for _, publishedAt := range []int64{0, coretest.Epoch} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("published at ", publishedAt), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 4)
			s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
			s.PublishedAt = publishedAt
			s.StoreOnAllTabs(core.Record{Epoch: 1, Version: 500, PublishedAt: publishedAt})
			// The responses are from a replica that is 13 versions behind.
			s.Publish(513)
			restored := core.Record{Version: 526, PublishedAt: min(2*publishedAt, s.PublishedAt+26_000), HasContent: true, Content: []byte("0 restored")}
			restored.Hash = sha256.Sum256(restored.Content)
			watcher := n.Tabs[0]
			watcher.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: restored.Encode(), ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
			for range 20 {
				if n.Run(2 * time.Second); getValueOrFloor(watcher, s.ID).Record.Version < restored.Version {
					t.Fatalf("the watcher shows version %d after %d", watcher.Values[s.ID].Record.Version, restored.Version)
				}
				s.Publish(s.Version + 1)
			}
			if n.Run(3 * time.Second); watcher.Values[s.ID].Status != driver.StatusLive {
				t.Errorf("the status is %v after the replica has caught up, expected live", watcher.Values[s.ID].Status)
			}
		})
	}
}

func TestRecordFromBeforeAClockCorrectionDoesNotLowerTheVersion(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 3)
			descriptor := coretest.NewDescriptor("eth")
			id := n.SubscribeAll(descriptor)
			n.Run(30 * time.Second)
			watcher := n.Tabs[0]
			earlier, earlierNotice := *watcher.Values[id].Record, watcher.Peer.Feeds.Get(id).Notice
			n.Run(10 * time.Second)
			shown := watcher.Values[id].Record
			if isRestarted {
				watcher.Call(func(now core.Time) { watcher.Peer.Unsubscribe(now, id) })
				watcher.Subscribe(descriptor, driver.SubscribeOptions{Restored: shown.Encoded})
			}
			// The other side of a split has the last record from before the provider set its clock back by 55 s.
			earlier.PublishedAt, earlier.AsOf = earlier.PublishedAt+55_000, earlier.AsOf+55_000
			watcher.RunAction(func(p *core.Internals) {
				p.Delivery.AcceptUpdate(delivery.FeedOf(p.Feeds.Get(id)), &earlier, earlierNotice, nil, driver.OriginPeer, p.Env.Now)
			})
			if version := watcher.Values[id].Record.Version; version < shown.Version {
				t.Errorf("the watcher shows version %d after %d", version, shown.Version)
			}
		})
	}
}

func TestWithdrawnNumberingDoesNotReplaceARestoredVersion(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		n := coretest.NewNetwork(t, 4)
		s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
		// The first responses are from a replica that still has the withdrawn numbering.
		s.PublishedAt = coretest.Epoch
		s.Publish(1005)
		n.Run(6 * time.Second)
		restored := core.Record{Epoch: 1, Version: 508, PublishedAt: coretest.Epoch + n.Now.Milliseconds(), HasContent: true, Content: []byte("0 restored")}
		restored.Hash = sha256.Sum256(restored.Content)
		watcher := n.Tabs[0]
		watcher.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: restored.Encode(), ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
		n.Run(4 * time.Second)
		for version := restored.Version + 1; version < restored.Version+10; version++ {
			if shown := getValueOrFloor(watcher, s.ID).Record; shown.Version > version {
				t.Fatalf("the watcher shows the withdrawn version %d", shown.Version)
			}
			s.Publish(version)
			n.Run(2 * time.Second)
		}
		if shown := watcher.Values[s.ID]; shown.Status != driver.StatusLive || shown.Epoch != 0 {
			t.Errorf("the watcher is %v in epoch %d, expected live in epoch 0", shown.Status, shown.Epoch)
		}
	})
}
