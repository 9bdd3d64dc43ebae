package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// runOverlappingRequests gives one content of a version to a slow request, and another to a request that is sent later, answered first, and
// whose fetcher then is offline until the next version. The peers' inputs do not depend on which of the two the provider has served last.
func runOverlappingRequests(t *testing.T, isSlowRequestServedLast bool) {
	n := newTestNetwork(t, 8)
	s := newOrderedSource(n, Contract{HasReorgs: true}, 0)
	s.subscribe(n.tabs)
	n.run(20 * time.Second)
	slowContent := s.publish(s.version + 1)
	version, fastContent := s.version, ""
	n.delayNextResponse(3*time.Second, func(*testTab) {
		fastContent = s.publish(version)
		n.delayNextResponse(0, func(fetcher *testTab) {
			n.isCut = func(from, to *testTab) bool { return from == fetcher || to == fetcher }
			s.publish(version + 1)
			n.after(10*time.Second, func() { n.isCut = nil })
		})
	})
	n.run(time.Minute)
	expected := fastContent
	if isSlowRequestServedLast {
		expected = slowContent
	}
	var latest *Record
	for _, tab := range n.tabs {
		if f := fetch.FeedOf(tab.peer.feeds.Get(s.id)); f != nil && f.Holding != nil && f.Holding.History.Find(version).IsServedAfter(latest) {
			latest = f.Holding.History.Find(version)
		}
	}
	if latest == nil {
		t.Fatalf("no tab holds version %d", version)
	}
	if actual := string(latest.Content); actual != expected {
		t.Errorf("the holders keep %q, expected %q", actual, expected)
	}
}

func TestLaterRequestOutranksADelayedResponse(t *testing.T) {
	t.Parallel()
	runOverlappingRequests(t, false)
}

func TestQueuedRequestOutranksOneThatWasServedEarlier(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "queue-1", "the holders keep", func(t *testing.T) { runOverlappingRequests(t, true) })
}
