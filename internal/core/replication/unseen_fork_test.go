package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestLaggingForkWithoutTimesDoesNotReplaceAStoredFork(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, 0)
	stored := s.StoreOnAllTabs(core.Record{Version: 100, Revision: uint64(coretest.Epoch + 3000)})
	// The new round's first responses come from a replica that still has the withdrawn fork.
	s.Subscribe(n.Tabs)
	n.Run(10 * time.Second)
	s.Publish(105)
	n.Run(20 * time.Second)
	s.RequireRetrievedContent(100, string(stored.Content))
	s.RequireStoredContent(100, string(stored.Content))
}

// TestGetFollowsAnUnseenReorgWithoutTimes gives every peer the inputs of the previous test, and needs the other content.
func TestGetFollowsAnUnseenReorgWithoutTimes(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, 0)
	// The stored fork is orphaned while no tab fetches the feed.
	s.StoreOnAllTabs(core.Record{Version: 100, Revision: uint64(coretest.Epoch + 3000)})
	canonical := string(s.BuildContent())
	s.Subscribe(n.Tabs)
	n.Run(10 * time.Second)
	s.Publish(105)
	n.Run(20 * time.Second)
	s.RequireRetrievedContent(100, canonical)
}

// setAsOf adds the result of getAsOf to every response.
func setAsOf(s *coretest.OrderedSource, getAsOf func() int64) {
	respond := s.Network.Respond
	s.Network.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.AsOf = getAsOf()
		return result
	}
}

// serveEarlierFork stores a fork that was published at 2 s on all tabs, and starts a round whose responses
// have one from 1 s for a minute. getAsOf may be nil. It returns both contents.
func serveEarlierFork(s *coretest.OrderedSource, stored core.Record, getAsOf func() int64) (storedContent, servedContent string) {
	if stored.Version, stored.PublishedAt = 100, coretest.Epoch+2000; getAsOf != nil {
		stored.AsOf = coretest.Epoch + 3000
		setAsOf(s, getAsOf)
	}
	storedContent, servedContent = string(s.StoreOnAllTabs(stored).Content), s.Publish(100)
	s.PublishedAt = coretest.Epoch + 1000
	s.Subscribe(s.Network.Tabs)
	s.Network.Run(time.Minute)
	return storedContent, servedContent
}

func TestGetFollowsAnUnseenReorgToAnEarlierPublishTime(t *testing.T) {
	for name, stored := range map[string]core.Record{"this release": {Revision: uint64(coretest.Epoch + 3000)}, "release 0.2.0": {Epoch: 1}} {
		coretest.RunWithAndWithoutBatches(t, "as_of/"+name, func(t *testing.T, batchLimit int) {
			n := coretest.NewNetwork(t, 6)
			s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, batchLimit)
			_, canonical := serveEarlierFork(s, stored, func() int64 { return coretest.Epoch + n.Now.Milliseconds() })
			s.RequireRetrievedContent(100, canonical)
		})
	}
}

func TestStuckNodeDoesNotReplaceAStoredFork(t *testing.T) {
	for name, getAsOf := range map[string]func() int64{"no as_of": nil, "earlier as_of": func() int64 { return coretest.Epoch + 1100 }} {
		coretest.RunWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			s := coretest.NewOrderedSource(coretest.NewNetwork(t, 6), core.Contract{HasReorgs: true}, batchLimit)
			canonical, _ := serveEarlierFork(s, core.Record{Revision: uint64(coretest.Epoch + 3000)}, getAsOf)
			s.RequireRetrievedContent(100, canonical)
		})
	}
}

// The case "no as_of" of the previous test has the same inputs, and needs the other content.
func TestGetFollowsAnUnseenReorgToAnEarlierPublishTimeWithoutAsOf(t *testing.T) {
	t.Parallel()
	s := coretest.NewOrderedSource(coretest.NewNetwork(t, 6), core.Contract{HasReorgs: true}, 0)
	_, canonical := serveEarlierFork(s, core.Record{Revision: uint64(coretest.Epoch + 3000)}, nil)
	s.RequireRetrievedContent(100, canonical)
	s.RequireStoredContent(100, canonical)
}

// awaitRequest runs the network until a tab has made a request.
func awaitRequest(s *coretest.OrderedSource) {
	for requestCount := 0; requestCount == 0; {
		requestCount = s.Network.CountRequests(coretest.SampleInterval)
	}
}

func TestNextResponseUndoesALaggingForkWithoutTimes(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		coretest.RunWithAndWithoutBatches(t, fmt.Sprint("restarted ", isRestarted), func(t *testing.T, batchLimit int) {
			s, _, fetchers, watcher := startReorg(t, batchLimit, 0)
			n, canonical := s.Network, s.Publish(101)
			n.Run(4 * time.Second)
			s.Rank++
			awaitRequest(s)
			n.Run(time.Second)
			if shown := string(watcher.Values[s.ID].Record.Content); shown == canonical {
				t.Fatal("the watcher does not show the lagging response")
			}
			if s.Rank--; isRestarted {
				restartRound(s, fetchers)
				s.Subscribe(fetchers)
			}
			awaitRequest(s)
			n.Run(time.Second)
			if shown := string(watcher.Values[s.ID].Record.Content); shown != canonical {
				t.Errorf("the watcher shows %q, expected %q", shown, canonical)
			}
			s.Publish(102)
			n.Run(20 * time.Second)
			s.RequireRetrievedContent(101, canonical)
		})
	}
}

// startReorg has four fetchers and a receive-only watcher see two forks of version 100. It returns the second, and the watcher.
// No fetcher is among the three holders.
func startReorg(t *testing.T, batchLimit int, publishedAt int64) (s *coretest.OrderedSource, successor string, fetchers []*coretest.Tab, watcher *coretest.Tab) {
	n := coretest.NewNetwork(t, 4+driver.HolderCount)
	n.SkewWallClocks()
	s = coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, batchLimit)
	s.PublishedAt = publishedAt
	fetchers, watcher = n.ListClosestTabs(s.ID)[driver.HolderCount:], n.AddTab(driver.Options{IsReceiveOnly: true})
	s.Subscribe(append([]*coretest.Tab{watcher}, fetchers...))
	n.Run(20 * time.Second)
	s.Rank++
	n.Run(10 * time.Second)
	return s, string(s.BuildContent()), fetchers, watcher
}

// restartRound stops the fetchers, and leaves the holders with nothing but their stored versions.
func restartRound(s *coretest.OrderedSource, fetchers []*coretest.Tab) {
	for _, tab := range fetchers {
		tab.Call(func(now core.Time) { tab.Peer.Unsubscribe(now, s.ID) })
	}
	s.Network.Run(10 * time.Second)
	for _, tab := range s.Network.Tabs {
		tab.RunAction(func(p *core.Internals) {
			for _, entry := range slices.Clone(p.Feeds.Entries) {
				p.Fetch.ForgetTimes(fetch.FeedOf(entry.Feed))
				p.Delivery.ReconcileFeed(delivery.FeedOf(entry.Feed))
			}
		})
	}
}

func TestReplacedForkReturnsOnlyIfItLasts(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		for _, duration := range []time.Duration{4 * time.Second, 16 * time.Second, time.Minute} {
			name := fmt.Sprintf("restarted %t/for %v", isRestarted, duration)
			coretest.RunWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
				s, expected, fetchers, watcher := startReorg(t, batchLimit, 0)
				n := s.Network
				if isRestarted {
					restartRound(s, fetchers)
				}
				s.Rank--
				if s.Subscribe(fetchers); duration > 4*time.Second {
					expected = string(s.BuildContent())
					n.Run(duration)
				} else {
					for requestCount := 0; requestCount == 0; {
						requestCount = n.CountRequests(coretest.SampleInterval)
					}
					for end := n.Now + duration; n.Now < end; n.Run(coretest.SampleInterval) {
						if shown := string(watcher.Values[s.ID].Record.Content); shown != expected {
							t.Fatalf("the watcher shows %q, expected %q", shown, expected)
						}
					}
				}
				if shown := string(watcher.Values[s.ID].Record.Content); shown != expected {
					t.Errorf("the watcher shows %q, expected %q", shown, expected)
				}
				s.Publish(101)
				n.Run(20 * time.Second)
				s.RequireRetrievedContent(100, expected)
				s.RequireStoredContent(100, expected)
			})
		}
	}
}

// A reorg back to the first fork has the same inputs, and needs the other content: see testdata/lease/cases.json.
func TestStuckNodeWithoutAsOfDoesNotReplaceARunningRoundsFork(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, 0)
	s.PublishedAt = coretest.Epoch
	s.Subscribe(n.Tabs)
	n.Run(10 * time.Second)
	s.Publish(101)
	orphan := *s
	n.Run(6 * time.Second)
	canonical := s.Publish(101)
	n.Run(6 * time.Second)
	*s = orphan
	n.Run(20 * time.Second)
	s.Publish(102)
	n.Run(10 * time.Second)
	s.RequireRetrievedContent(101, canonical)
}

// The second content has the first one's publish time, so it is a wrong response and no reorg.
func TestContentWithTheSamePublishTimeReturnsAtOnce(t *testing.T) {
	coretest.RunWithAndWithoutBatches(t, "reorgs", func(t *testing.T, batchLimit int) {
		s, _, _, _ := startReorg(t, batchLimit, coretest.Epoch)
		s.Rank--
		expected := string(s.BuildContent())
		s.Network.Run(3 * time.Second)
		s.Publish(101)
		s.Network.Run(20 * time.Second)
		s.RequireRetrievedContent(100, expected)
	})
}

// The new round's clock is behind the stored revision, so the fork shows only once the root has rebased it.
func TestRootRebasesAReplacedForkOnlyIfItLasts(t *testing.T) {
	s, successor, fetchers, watcher := startReorg(t, 0, 0)
	n := s.Network
	restartRound(s, fetchers)
	for _, tab := range fetchers {
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(-time.Hour)
	}
	s.Rank--
	s.Subscribe(fetchers)
	for requestCount := 0; requestCount == 0; {
		requestCount = n.CountRequests(coretest.SampleInterval)
	}
	n.Run(4 * time.Second)
	if shown := string(watcher.Values[s.ID].Record.Content); shown != successor {
		t.Errorf("the watcher shows %q after 4 s, expected %q", shown, successor)
	}
	n.Run(12 * time.Second)
	if shown, fork := string(watcher.Values[s.ID].Record.Content), string(s.BuildContent()); shown != fork {
		t.Errorf("the watcher shows %q after 16 s, expected %q", shown, fork)
	}
}
