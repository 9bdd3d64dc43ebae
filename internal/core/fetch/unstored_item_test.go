package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestBatchedVersionIsSavedAlthoughItsRootCrashesDuringTheRequest(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 8)
	n.ContentBytes = 2000
	descriptor := coretest.NewBatchedDescriptor("coin")
	closest := n.ListClosestTabs(descriptor.ComputeID("test"))
	fetchingPeer := closest[len(closest)-1]
	id := fetchingPeer.SubscribeItem(descriptor.Name, false)
	n.Run(30 * time.Second)
	if fetch.FeedOf(fetchingPeer.Peer.Feeds.Get(id)).Holding != nil {
		t.Fatal("the fetcher is a holder although every version was confirmed")
	}
	// The provider serves one more version, and then only later ones.
	var version uint64
	n.RespondToItem = func(string) driver.FetchResult {
		if version == 0 {
			version, closest[0].IsStopped = n.GetVersion(descriptor), true
			return n.BuildResponse(descriptor)
		}
		return n.SignResponse(descriptor, max(n.GetVersion(descriptor), version+1), n.Now)
	}
	n.Run(20 * time.Second)
	if !slices.ContainsFunc(n.ListSaved(), func(event driver.Event) bool { return event.Version == version }) {
		t.Errorf("version %d is not saved", version)
	}
	fetchingPeer.IsStopped = true
	n.RequireGet(closest[4], descriptor, version, replication.GetTimeLimit)
}
