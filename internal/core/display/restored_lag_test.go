package display_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func subscribeWithRestored(tab *coretest.Tab, s *coretest.OrderedSource, restored core.Record) {
	restored.HasContent, restored.Hash = true, sha256.Sum256(restored.Content)
	tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: restored.Encode(), ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
}

// lag-10.
func TestRestoredPublishTimeThatWasAheadDoesNotKeepAFeedStale(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		n := coretest.NewNetwork(t, 4)
		s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
		s.PublishedAt = coretest.Epoch
		watcher := n.Tabs[0]
		subscribeWithRestored(watcher, s, core.Record{Version: 100, PublishedAt: coretest.Epoch + n.Now.Milliseconds() + 50_000, Content: []byte("0 restored")})
		for range 10 {
			s.Publish(s.Version + 1)
			n.Run(2 * time.Second)
		}
		if status := watcher.Values[s.ID].Status; status != driver.StatusLive {
			t.Errorf("the status is %v after 10 higher versions, expected live", status)
		}
	})
}

func TestWithdrawnNumberingThatAdvancesDoesNotReplaceARestoredVersion(t *testing.T) {
	for _, restored := range []core.Record{{Version: 508}, {Epoch: 1, Version: 1000}} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("epoch ", restored.Epoch), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 4)
			s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
			watcher, restored := n.Tabs[0], restored
			restored.PublishedAt, restored.Content = coretest.Epoch+n.Now.Milliseconds(), []byte("0 restored")
			subscribeWithRestored(watcher, s, restored)
			// The replica is 50 s behind.
			for s.Version = 1005; s.Version < 1025; s.Version++ {
				s.PublishedAt = coretest.Epoch + n.Now.Milliseconds() - 50_000
				if n.Run(2 * time.Second); watcher.Values[s.ID].Record != nil {
					t.Fatalf("the watcher shows the withdrawn version %d", watcher.Values[s.ID].Record.Version)
				}
			}
		})
	}
}

// lag-4.
func TestLaggingReplicaIsNotLiveAtTheRestoredVersion(t *testing.T) {
	for _, tabCount := range []int{1, 4} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint(tabCount, " tabs"), func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, tabCount)
			s := coretest.NewOrderedSource(n, core.Contract{}, batchLimit)
			n.Run(time.Minute)
			// The replica is 20 s behind a feed with a version every 10 s, which rests from version 102 on.
			startedAt := n.Now
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				index := min(int64((n.Now-startedAt)/(10*time.Second)), 2)
				return driver.FetchResult{Version: uint64(100 + index), Content: fmt.Append(nil, index), PublishedAt: coretest.Epoch + startedAt.Milliseconds() + (index-2)*10_000}
			}
			watcher := n.Tabs[0]
			s.Subscribe(n.Tabs[1:])
			subscribeWithRestored(watcher, s, core.Record{Version: 102, PublishedAt: coretest.Epoch + startedAt.Milliseconds(), Content: []byte("2")})
			if liveTime := n.MeasureLiveTime(watcher, s.ID, 70*time.Second); liveTime > 0 {
				t.Errorf("the watcher was live for %v, expected stale", liveTime)
			}
			if liveTime := n.MeasureLiveTime(watcher, s.ID, 2*time.Minute); liveTime == 0 {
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
			n := coretest.NewNetwork(t, tabCount)
			s := coretest.NewOrderedSource(n, core.Contract{}, 0)
			n.Run(time.Minute)
			startedAt, lag := n.Now, time.Duration(0)
			n.Respond = func(*core.Descriptor) driver.FetchResult {
				index := int64((n.Now - lag - startedAt) / (10 * time.Second))
				return driver.FetchResult{Version: uint64(100 + index), Content: fmt.Append(nil, index), PublishedAt: coretest.Epoch + startedAt.Milliseconds() + index*10_000 + 1}
			}
			s.Subscribe(n.Tabs)
			n.Run(65 * time.Second)
			lag = 20 * time.Second
			n.Run(8 * time.Second)
			if liveTime := n.MeasureLiveTime(n.Tabs[0], s.ID, 50*time.Second); liveTime > 0 {
				t.Errorf("the watcher was live for %v, expected stale", liveTime)
			}
			lag = 0
			if n.Run(40 * time.Second); n.Tabs[0].Values[s.ID].Status != driver.StatusLive {
				t.Errorf("the status is %v after the lag has ended, expected live", n.Tabs[0].Values[s.ID].Status)
			}
		})
	}
}
