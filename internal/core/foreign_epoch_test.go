package core

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// Release 0.2.0 wrote the records whose revision is a count.
func TestPublishTimesOrderForksOfDifferentReleases(t *testing.T) {
	t.Parallel()
	for _, count := range []uint64{0, 1} {
		for name, forks := range map[string][2]Record{
			"upgrade":  {{Epoch: 1, Revision: count}, {Revision: uint64(testEpoch)}},
			"rollback": {{Epoch: 2, Revision: uint64(testEpoch)}, {Revision: count}},
		} {
			orphan, replacement := &forks[0], &forks[1]
			orphan.PublishedAt, replacement.PublishedAt, replacement.Hash[0] = testEpoch, testEpoch+1000, 1
			if orphan.IsServedAfter(replacement) || !replacement.IsServedAfter(orphan) {
				t.Errorf("%s with the count %d: the orphan outranks its replacement", name, count)
			}
		}
	}
}

func TestAsOfOrdersForksOfDifferentReleases(t *testing.T) {
	t.Parallel()
	counted := &Record{Epoch: 1, PublishedAt: testEpoch + 1000, AsOf: testEpoch + 2000, Hash: [sha256.Size]byte{1}}
	for asOf, expected := range map[int64]bool{0: false, testEpoch + 500: false, testEpoch + 3000: true} {
		timed := &Record{Epoch: 2, Revision: uint64(testEpoch), PublishedAt: testEpoch, AsOf: asOf}
		if timed.IsServedAfter(counted) != expected || counted.IsServedAfter(timed) == expected {
			t.Errorf("as_of %d: IsServedAfter is %t, expected %t", asOf, !expected, expected)
		}
	}
}

// requireReorgOfCountedRevision stores a record of release 0.2.0 that was published at 2 s, and replaces it by a fork with the given delay.
func requireReorgOfCountedRevision(t *testing.T, batchLimit int, publishDelay int64) {
	n := newTestNetwork(t, 6)
	s := newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
	s.storeOnAllTabs(Record{Epoch: 1, Version: 100, PublishedAt: testEpoch + 2000})
	canonical := s.publish(100)
	s.publishedAt = testEpoch + 2000 + publishDelay
	s.subscribe(n.tabs)
	n.run(time.Minute)
	s.requireRetrievedContent(100, canonical)
	s.requireStoredContent(100, canonical)
}

func TestGetFollowsAReorgOfAnEarlierReleasesRecord(t *testing.T) {
	runWithAndWithoutBatches(t, "later publish time", func(t *testing.T, batchLimit int) { requireReorgOfCountedRevision(t, batchLimit, 1000) })
}

// The case "rollback" of TestPublishTimesOrderForksOfDifferentReleases has the same two records, and needs the opposite order.
func TestGetFollowsAReorgOfAnEarlierReleasesRecordToAnEarlierTime(t *testing.T) {
	t.Parallel()
	requireReorgOfCountedRevision(t, 0, -1000)
}

func TestEpochOfAnotherRoundDoesNotLowerARestoredVersion(t *testing.T) {
	for _, publishedAt := range []int64{0, testEpoch} {
		runWithAndWithoutBatches(t, fmt.Sprint("published at ", publishedAt), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 4)
			s := newOrderedSource(n, Contract{}, batchLimit)
			s.publishedAt = publishedAt
			s.storeOnAllTabs(Record{Epoch: 1, Version: 500, PublishedAt: publishedAt})
			// The responses are from a replica that is 13 versions behind.
			s.publish(513)
			restored := Record{Version: 526, PublishedAt: min(2*publishedAt, s.publishedAt+26_000), HasContent: true, Content: []byte("0 restored")}
			restored.Hash = sha256.Sum256(restored.Content)
			watcher := n.tabs[0]
			watcher.subscribe(s.descriptor, driver.SubscribeOptions{Restored: restored.Encode(), ResolveItem: func(string) *Descriptor { return s.descriptor }})
			for range 20 {
				if n.run(2 * time.Second); watcher.getValueOrFloor(s.id).Record.Version < restored.Version {
					t.Fatalf("the watcher shows version %d after %d", watcher.values[s.id].Record.Version, restored.Version)
				}
				s.publish(s.version + 1)
			}
			if n.run(3 * time.Second); watcher.values[s.id].Status != driver.StatusLive {
				t.Errorf("the status is %v after the replica has caught up, expected live", watcher.values[s.id].Status)
			}
		})
	}
}

func TestRecordFromBeforeAClockCorrectionDoesNotLowerTheVersion(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted ", isRestarted), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 3)
			descriptor := newTestDescriptor("eth")
			id := n.subscribeAll(descriptor)
			n.run(30 * time.Second)
			watcher := n.tabs[0]
			earlier, earlierNotice := *watcher.values[id].Record, watcher.peer.feeds.Get(id).Notice
			n.run(10 * time.Second)
			shown := watcher.values[id].Record
			if isRestarted {
				watcher.call(func(now Time) { watcher.peer.Unsubscribe(now, id) })
				watcher.subscribe(descriptor, driver.SubscribeOptions{Restored: shown.Encoded})
			}
			// The other side of a split has the last record from before the provider set its clock back by 55 s.
			earlier.PublishedAt, earlier.AsOf = earlier.PublishedAt+55_000, earlier.AsOf+55_000
			watcher.runAction(func(p *Peer) {
				p.delivery.AcceptUpdate(delivery.FeedOf(p.feeds.Get(id)), &earlier, earlierNotice, nil, driver.OriginPeer, p.env.Now)
			})
			if version := watcher.values[id].Record.Version; version < shown.Version {
				t.Errorf("the watcher shows version %d after %d", version, shown.Version)
			}
		})
	}
}

func TestWithdrawnNumberingDoesNotReplaceARestoredVersion(t *testing.T) {
	runWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		n := newTestNetwork(t, 4)
		s := newOrderedSource(n, Contract{}, batchLimit)
		// The first responses are from a replica that still has the withdrawn numbering.
		s.publishedAt = testEpoch
		s.publish(1005)
		n.run(6 * time.Second)
		restored := Record{Epoch: 1, Version: 508, PublishedAt: testEpoch + n.now.Milliseconds(), HasContent: true, Content: []byte("0 restored")}
		restored.Hash = sha256.Sum256(restored.Content)
		watcher := n.tabs[0]
		watcher.subscribe(s.descriptor, driver.SubscribeOptions{Restored: restored.Encode(), ResolveItem: func(string) *Descriptor { return s.descriptor }})
		n.run(4 * time.Second)
		for version := restored.Version + 1; version < restored.Version+10; version++ {
			if shown := watcher.getValueOrFloor(s.id).Record; shown.Version > version {
				t.Fatalf("the watcher shows the withdrawn version %d", shown.Version)
			}
			s.publish(version)
			n.run(2 * time.Second)
		}
		if shown := watcher.values[s.id]; shown.Status != driver.StatusLive || shown.Epoch != 0 {
			t.Errorf("the watcher is %v in epoch %d, expected live in epoch 0", shown.Status, shown.Epoch)
		}
	})
}
