package core

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

func subscribeWithRestored(tab *testTab, s *orderedSource, restored Record) {
	restored.HasContent, restored.Hash = true, sha256.Sum256(restored.Content)
	tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: restored.Encode(), ResolveItem: func(string) *Descriptor { return s.descriptor }})
}

// lag-10.
func TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedStale(t *testing.T) {
	runWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		n := newTestNetwork(t, 4)
		s := newOrderedSource(n, Contract{}, batchLimit)
		s.publishedAt = testEpoch
		watcher := n.tabs[0]
		subscribeWithRestored(watcher, s, Record{Version: 100, PublishedAt: testEpoch + n.now.Milliseconds() + 50_000, Content: []byte("0 restored")})
		for range 10 {
			s.publish(s.version + 1)
			n.run(2 * time.Second)
		}
		if status := watcher.values[s.id].Status; status != driver.StatusLive {
			t.Errorf("the status is %v after 10 higher versions, expected live", status)
		}
	})
}

func TestWithdrawnNumberingThatAdvancesDoesNotReplaceARestoredVersion(t *testing.T) {
	for _, restored := range []Record{{Version: 508}, {Epoch: 1, Version: 1000}} {
		runWithAndWithoutBatches(t, fmt.Sprint("epoch ", restored.Epoch), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 4)
			s := newOrderedSource(n, Contract{}, batchLimit)
			watcher, restored := n.tabs[0], restored
			restored.PublishedAt, restored.Content = testEpoch+n.now.Milliseconds(), []byte("0 restored")
			subscribeWithRestored(watcher, s, restored)
			// The replica is 50 s behind.
			for s.version = 1005; s.version < 1025; s.version++ {
				s.publishedAt = testEpoch + n.now.Milliseconds() - 50_000
				if n.run(2 * time.Second); watcher.values[s.id].Record != nil {
					t.Fatalf("the watcher shows the withdrawn version %d", watcher.values[s.id].Record.Version)
				}
			}
		})
	}
}

// lag-4.
func TestLaggingReplicaIsNotLiveAtTheRestoredVersion(t *testing.T) {
	for _, tabCount := range []int{1, 4} {
		runWithAndWithoutBatches(t, fmt.Sprint(tabCount, " tabs"), func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, tabCount)
			s := newOrderedSource(n, Contract{}, batchLimit)
			n.run(time.Minute)
			// The replica is 20 s behind a feed with a version every 10 s, which rests from version 102 on.
			startedAt := n.now
			n.respond = func(*Descriptor) driver.FetchResult {
				index := min(int64((n.now-startedAt)/(10*time.Second)), 2)
				return driver.FetchResult{Version: uint64(100 + index), Content: fmt.Append(nil, index), PublishedAt: testEpoch + startedAt.Milliseconds() + (index-2)*10_000}
			}
			watcher := n.tabs[0]
			s.subscribe(n.tabs[1:])
			subscribeWithRestored(watcher, s, Record{Version: 102, PublishedAt: testEpoch + startedAt.Milliseconds(), Content: []byte("2")})
			if liveTime := n.measureLiveTime(watcher, s.id, 70*time.Second); liveTime > 0 {
				t.Errorf("the watcher was live for %v, expected stale", liveTime)
			}
			if liveTime := n.measureLiveTime(watcher, s.id, 2*time.Minute); liveTime == 0 {
				t.Error("the watcher is not live 3 minutes after the replica has caught up")
			}
		})
	}
}

// lag-4, without a restart.
func TestLaggingReplicaIsNotLiveAtTheKnownVersion(t *testing.T) {
	for _, tabCount := range []int{1, 4} {
		t.Run(fmt.Sprint(tabCount, " tabs"), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, tabCount)
			s := newOrderedSource(n, Contract{}, 0)
			n.run(time.Minute)
			startedAt, lag := n.now, time.Duration(0)
			n.respond = func(*Descriptor) driver.FetchResult {
				index := int64((n.now - lag - startedAt) / (10 * time.Second))
				return driver.FetchResult{Version: uint64(100 + index), Content: fmt.Append(nil, index), PublishedAt: testEpoch + startedAt.Milliseconds() + index*10_000 + 1}
			}
			s.subscribe(n.tabs)
			n.run(65 * time.Second)
			lag = 20 * time.Second
			n.run(8 * time.Second)
			if liveTime := n.measureLiveTime(n.tabs[0], s.id, 50*time.Second); liveTime > 0 {
				t.Errorf("the watcher was live for %v, expected stale", liveTime)
			}
			lag = 0
			if n.run(40 * time.Second); n.tabs[0].values[s.id].Status != driver.StatusLive {
				t.Errorf("the status is %v after the lag has ended, expected live", n.tabs[0].values[s.id].Status)
			}
		})
	}
}
