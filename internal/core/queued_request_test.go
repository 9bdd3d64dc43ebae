package core

import (
	"testing"
	"time"
)

// One content of a version goes to a slow request, and another to a request that is sent later, answered first, and
// whose fetcher then is offline until the next version.
func TestContentOfALaterRequestIsSavedBesideADelayedResponse(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 8)
	s := newOrderedSource(n, Contract{HasReorgs: true}, 0)
	s.subscribe(n.tabs)
	n.run(20 * time.Second)
	s.publish(s.version + 1)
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
	s.requireRetrievedContent(version, fastContent)
	s.requireStoredContent(version, fastContent)
}

// Three holders have the replacement, whose request had waited at the provider. A fourth returns with the orphan, from a request that was sent later.
func TestOrphanOfALaterRequestDoesNotEraseASavedReplacement(t *testing.T) {
	t.Parallel()
	replacement := Record{Version: 520, Revision: uint64(laterMeshTime)}
	orphan := Record{Version: 520, Revision: replacement.Revision + 1700}
	requireLatestBesideOldDisk(t, 0, "lllo", orphan, replacement)
}
