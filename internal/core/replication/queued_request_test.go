package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// One content of a version goes to a slow request, and another to a request that is sent later, answered first, and
// whose fetcher then is offline until the next version.
func TestContentOfALaterRequestIsSavedBesideADelayedResponse(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 8)
	s := coretest.NewOrderedSource(n, core.Contract{HasReorgs: true}, 0)
	s.Subscribe(n.Tabs)
	n.Run(20 * time.Second)
	s.Publish(s.Version + 1)
	version, fastContent := s.Version, ""
	n.DelayNextResponse(3*time.Second, func(*coretest.Tab) {
		fastContent = s.Publish(version)
		n.DelayNextResponse(0, func(fetcher *coretest.Tab) {
			n.IsCut = func(from, to *coretest.Tab) bool { return from == fetcher || to == fetcher }
			s.Publish(version + 1)
			n.After(10*time.Second, func() { n.IsCut = nil })
		})
	})
	n.Run(time.Minute)
	s.RequireRetrievedContent(version, fastContent)
	s.RequireStoredContent(version, fastContent)
}

// Three holders have the replacement, whose request had waited at the provider. A fourth returns with the orphan, from a request that was sent later.
func TestOrphanOfALaterRequestDoesNotEraseASavedReplacement(t *testing.T) {
	t.Parallel()
	replacement := core.Record{Version: 520, Revision: uint64(laterMeshTime)}
	orphan := core.Record{Version: 520, Revision: replacement.Revision + 1700}
	requireLatestBesideOldDisk(t, 0, "lllo", orphan, replacement)
}
