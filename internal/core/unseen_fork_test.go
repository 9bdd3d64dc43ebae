package core

import (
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

func TestGetFollowsAnUnseenReorgToAnEarlierPublishTime(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "history-3", `Get returned "0 stored"`, func(t *testing.T) {
		n := newTestNetwork(t, 6)
		s := newOrderedSource(n, Contract{HasReorgs: true}, 0)
		// The stored fork is orphaned while no tab fetches the feed.
		s.storeOnAllTabs(Record{Version: 100, Revision: uint64(testEpoch + 3000), PublishedAt: testEpoch + 2000})
		canonical := s.publish(100)
		s.publishedAt = testEpoch + 1000
		s.subscribe(n.tabs)
		n.run(time.Minute)
		s.requireRetrievedContent(100, canonical)
	})
}
