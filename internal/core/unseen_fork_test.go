package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

// requireRetrievedContent fails unless, on every tab and within the time limit, GetByHash returns the expected content of version,
// and Get returns it too or lists it among several.
func (s *orderedSource) requireRetrievedContent(version uint64, expected string) {
	n := s.network
	n.t.Helper()
	for _, tab := range n.listRunning() {
		byVersion, byHash := tab.startGets(s.descriptor, version, []byte(expected))
		if n.run(replication.GetTimeLimit); tab.gets[byHash] == nil || string(tab.gets[byHash].Content) != expected {
			n.t.Fatalf("GetByHash of version %d returned %q on tab %d, expected %q", version, listContentTexts(tab.listFound(byHash)), tab.index, expected)
		}
		if found := listContentTexts(tab.listFound(byVersion)); !slices.Contains(found, expected) || (len(found) == 1) != (tab.gets[byVersion] != nil) {
			n.t.Fatalf("Get of version %d found %q on tab %d, expected %q alone and confirmed, or among several", version, found, tab.index, expected)
		}
	}
}

func TestLaggingForkWithoutTimesDoesNotReplaceAStoredFork(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	s := newOrderedSource(n, Contract{HasReorgs: true}, 0)
	stored := s.storeOnAllTabs(Record{Version: 100, Revision: uint64(testEpoch + 3000)})
	// The new round's first responses come from a replica that still has the withdrawn fork.
	s.subscribe(n.tabs)
	n.run(10 * time.Second)
	s.publish(105)
	n.run(20 * time.Second)
	s.requireRetrievedContent(100, string(stored.Content))
	s.requireStoredContent(100, string(stored.Content))
}

// TestGetFollowsAnUnseenReorgWithoutTimes gives every peer the inputs of the previous test, and needs the other content.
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

// setAsOf adds the result of getAsOf to every response.
func (s *orderedSource) setAsOf(getAsOf func() int64) {
	respond := s.network.respond
	s.network.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := respond(descriptor)
		result.AsOf = getAsOf()
		return result
	}
}

// serveEarlierFork stores a fork that was published at 2 s on all tabs, and starts a round whose responses
// have one from 1 s for a minute. getAsOf may be nil. It returns both contents.
func serveEarlierFork(s *orderedSource, stored Record, getAsOf func() int64) (storedContent, servedContent string) {
	if stored.Version, stored.PublishedAt = 100, testEpoch+2000; getAsOf != nil {
		stored.AsOf = testEpoch + 3000
		s.setAsOf(getAsOf)
	}
	storedContent, servedContent = string(s.storeOnAllTabs(stored).Content), s.publish(100)
	s.publishedAt = testEpoch + 1000
	s.subscribe(s.network.tabs)
	s.network.run(time.Minute)
	return storedContent, servedContent
}

func TestGetFollowsAnUnseenReorgToAnEarlierPublishTime(t *testing.T) {
	for name, stored := range map[string]Record{"this release": {Revision: uint64(testEpoch + 3000)}, "release 0.2.0": {Epoch: 1}} {
		runWithAndWithoutBatches(t, "as_of/"+name, func(t *testing.T, batchLimit int) {
			n := newTestNetwork(t, 6)
			s := newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
			_, canonical := serveEarlierFork(s, stored, func() int64 { return testEpoch + n.now.Milliseconds() })
			s.requireRetrievedContent(100, canonical)
		})
	}
}

func TestStuckNodeDoesNotReplaceAStoredFork(t *testing.T) {
	for name, getAsOf := range map[string]func() int64{"no as_of": nil, "earlier as_of": func() int64 { return testEpoch + 1100 }} {
		runWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
			s := newOrderedSource(newTestNetwork(t, 6), Contract{HasReorgs: true}, batchLimit)
			canonical, _ := serveEarlierFork(s, Record{Revision: uint64(testEpoch + 3000)}, getAsOf)
			s.requireRetrievedContent(100, canonical)
		})
	}
}

// The case "no as_of" of the previous test has the same inputs, and needs the other content.
func TestGetFollowsAnUnseenReorgToAnEarlierPublishTimeWithoutAsOf(t *testing.T) {
	t.Parallel()
	s := newOrderedSource(newTestNetwork(t, 6), Contract{HasReorgs: true}, 0)
	_, canonical := serveEarlierFork(s, Record{Revision: uint64(testEpoch + 3000)}, nil)
	s.requireRetrievedContent(100, canonical)
	s.requireStoredContent(100, canonical)
}

// awaitRequest runs the network until a tab has made a request.
func (s *orderedSource) awaitRequest() {
	for requestCount := 0; requestCount == 0; {
		requestCount = s.network.countRequests(sampleInterval)
	}
}

func TestNextResponseUndoesALaggingForkWithoutTimes(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runWithAndWithoutBatches(t, fmt.Sprint("restarted ", isRestarted), func(t *testing.T, batchLimit int) {
			s, _, fetchers, watcher := startReorg(t, batchLimit, 0)
			n, canonical := s.network, s.publish(101)
			n.run(4 * time.Second)
			s.rank++
			s.awaitRequest()
			n.run(time.Second)
			if shown := string(watcher.values[s.id].Record.Content); shown == canonical {
				t.Fatal("the watcher does not show the lagging response")
			}
			if s.rank--; isRestarted {
				s.restartRound(fetchers)
				s.subscribe(fetchers)
			}
			s.awaitRequest()
			n.run(time.Second)
			if shown := string(watcher.values[s.id].Record.Content); shown != canonical {
				t.Errorf("the watcher shows %q, expected %q", shown, canonical)
			}
			s.publish(102)
			n.run(20 * time.Second)
			s.requireRetrievedContent(101, canonical)
		})
	}
}

// startReorg has four fetchers and a receive-only watcher see two forks of version 100. It returns the second, and the watcher.
// No fetcher is among the three holders.
func startReorg(t *testing.T, batchLimit int, publishedAt int64) (s *orderedSource, successor string, fetchers []*testTab, watcher *testTab) {
	n := newTestNetwork(t, 4+driver.HolderCount)
	n.skewWallClocks()
	s = newOrderedSource(n, Contract{HasReorgs: true}, batchLimit)
	s.publishedAt = publishedAt
	fetchers, watcher = n.listClosestTabs(s.id)[driver.HolderCount:], n.addTab(driver.Options{IsReceiveOnly: true})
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
			for _, entry := range slices.Clone(p.feeds.Entries) {
				p.fetch.ForgetTimes(fetch.FeedOf(entry.Feed))
				p.delivery.ReviewFeed(delivery.FeedOf(entry.Feed))
			}
		})
	}
}

func TestReplacedForkReturnsOnlyIfItLasts(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		for _, duration := range []time.Duration{4 * time.Second, 16 * time.Second, time.Minute} {
			name := fmt.Sprintf("restarted %t/for %v", isRestarted, duration)
			runWithAndWithoutBatches(t, name, func(t *testing.T, batchLimit int) {
				s, expected, fetchers, watcher := startReorg(t, batchLimit, 0)
				n := s.network
				if isRestarted {
					s.restartRound(fetchers)
				}
				s.rank--
				if s.subscribe(fetchers); duration > 4*time.Second {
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

// A reorg back to the first fork has the same inputs, and needs the other content: see testdata/lease/cases.json.
func TestStuckNodeWithoutAsOfDoesNotReplaceARunningRoundsFork(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	s := newOrderedSource(n, Contract{HasReorgs: true}, 0)
	s.publishedAt = testEpoch
	s.subscribe(n.tabs)
	n.run(10 * time.Second)
	s.publish(101)
	orphan := *s
	n.run(6 * time.Second)
	canonical := s.publish(101)
	n.run(6 * time.Second)
	*s = orphan
	n.run(20 * time.Second)
	s.publish(102)
	n.run(10 * time.Second)
	s.requireRetrievedContent(101, canonical)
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
