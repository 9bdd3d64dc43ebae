package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// requireRetrievedContent fails unless Get of version returns the expected content on every tab.
func (s *orderedSource) requireRetrievedContent(version uint64, expected string) {
	n := s.network
	n.t.Helper()
	for _, tab := range n.listRunning() {
		var request RequestID
		tab.call(func(now Time) { request, _ = tab.peer.Get(now, s.descriptor, version) })
		if n.run(GetTimeout); tab.gets[request] == nil {
			n.t.Fatalf("Get of version %d returned no record on tab %d", version, tab.index)
		}
		if content := string(tab.gets[request].Content); content != expected {
			n.t.Fatalf("Get returned %q on tab %d, expected %q", content, tab.index, expected)
		}
	}
}

func TestLaggingForkWithoutTimesDoesNotReplaceAStoredFork(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "history-3", `Get returned "0 of version 100"`, func(t *testing.T) {
		n := newTestNetwork(t, 6)
		s := newOrderedSource(n, Contract{HasReorgs: true}, 0)
		stored := s.storeOnAllTabs(Record{Version: 100, Revision: uint64(testEpoch + 3000)})
		// The new round's first responses come from a replica that still has the withdrawn fork.
		s.subscribe(n.tabs)
		n.run(10 * time.Second)
		s.publish(105)
		n.run(20 * time.Second)
		s.requireRetrievedContent(100, string(stored.Content))
	})
}

// TestGetFollowsAnUnseenReorgWithoutTimes gives every peer the inputs of the previous test, and needs the opposite answer.
func TestGetFollowsAnUnseenReorgWithoutTimes(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	s := newOrderedSource(n, Contract{HasReorgs: true}, 0)
	// The stored fork is orphaned while no tab fetches the feed.
	s.storeOnAllTabs(Record{Version: 100, Revision: uint64(testEpoch + 3000)})
	canonical := string(s.buildContent())
	s.subscribe(n.tabs)
	n.run(10 * time.Second)
	s.publish(105)
	n.run(20 * time.Second)
	s.requireRetrievedContent(100, canonical)
}

func TestGetFollowsAnUnseenReorgToAnEarlierPublishTime(t *testing.T) {
	runWithAndWithoutBatches(t, "sampled", func(t *testing.T, batchLimit int) {
		n := newTestNetwork(t, 6)
		s := newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
		// The stored fork is orphaned while no tab fetches the feed.
		s.storeOnAllTabs(Record{Version: 100, Revision: uint64(testEpoch + 3000), PublishedAt: testEpoch + 2000})
		canonical := s.publish(100)
		s.publishedAt = testEpoch + 1000
		s.subscribe(n.tabs)
		n.run(time.Minute)
		s.requireRetrievedContent(100, canonical)
	})
}

// startReorg has four fetchers and a receive-only watcher see two forks of version 100. It returns the second, and the watcher.
// No fetcher is among the three holders.
func startReorg(t *testing.T, batchLimit int, publishedAt int64) (s *orderedSource, successor string, fetchers []*testTab, watcher *testTab) {
	n := newTestNetwork(t, 4+HolderCount)
	n.skewWallClocks()
	s = newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
	s.publishedAt = publishedAt
	fetchers, watcher = n.listClosestTabs(s.id)[HolderCount:], n.addTab(Options{IsReceiveOnly: true})
	s.subscribe(append([]*testTab{watcher}, fetchers...))
	n.run(20 * time.Second)
	s.rank++
	n.run(10 * time.Second)
	return s, string(s.buildContent()), fetchers, watcher
}

// restartRound stops the fetchers, and leaves the holders with nothing but their stored versions.
func (s *orderedSource) restartRound(fetchers []*testTab) {
	for _, tab := range fetchers {
		tab.call(func(now Time) { tab.peer.Unsubscribe(now, s.id) })
	}
	s.network.run(10 * time.Second)
	for _, tab := range s.network.tabs {
		tab.runAction(func(p *Peer) {
			for _, entry := range slices.Clone(p.feeds.entries) {
				p.forgetTimes(entry.feed)
				p.reviewFeed(entry.feed)
			}
		})
	}
}

func TestReplacedForkReturnsOnlyIfItLasts(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		for _, duration := range []time.Duration{4 * time.Second, time.Minute} {
			name := fmt.Sprintf("restarted %t/for %v", isRestarted, duration)
			runWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
				s, expected, fetchers, watcher := startReorg(t, batchLimit, 0)
				n := s.network
				if isRestarted {
					s.restartRound(fetchers)
				}
				s.rank--
				if s.subscribe(fetchers); duration == time.Minute {
					expected = string(s.buildContent())
					n.run(duration)
				} else {
					for requestCount := 0; requestCount == 0; {
						requestCount = n.countRequests(sampleInterval)
					}
					for end := n.now + duration; n.now < end; n.run(sampleInterval) {
						if shown := string(watcher.values[s.id].Record.Content); shown != expected {
							t.Fatalf("the watcher shows %q, expected %q", shown, expected)
						}
					}
				}
				if shown := string(watcher.values[s.id].Record.Content); shown != expected {
					t.Errorf("the watcher shows %q, expected %q", shown, expected)
				}
				s.publish(101)
				n.run(20 * time.Second)
				s.requireRetrievedContent(100, expected)
				s.requireStoredContent(100, expected)
			})
		}
	}
}

// The second content has the first one's publish time, so it is a wrong response and no reorg.
func TestContentWithTheSamePublishTimeReturnsAtOnce(t *testing.T) {
	runWithAndWithoutBatches(t, "reorgs", func(t *testing.T, batchLimit int) {
		s, _, _, _ := startReorg(t, batchLimit, testEpoch)
		s.rank--
		expected := string(s.buildContent())
		s.network.run(3 * time.Second)
		s.publish(101)
		s.network.run(20 * time.Second)
		s.requireRetrievedContent(100, expected)
	})
}
