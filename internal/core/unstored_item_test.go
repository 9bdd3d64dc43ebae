package core

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

func TestBatchedVersionIsSavedAlthoughItsRootCrashesDuringTheRequest(t *testing.T) {
	t.Parallel()
	n := newBatchNetwork(t, 8)
	n.contentBytes = 2000
	descriptor := newBatchedDescriptor("coin")
	closest := n.listClosestTabs(descriptor.ComputeID("test"))
	buyer := closest[len(closest)-1]
	id := buyer.subscribeItem(descriptor.Name, false)
	n.run(30 * time.Second)
	if fetch.FeedOf(buyer.peer.feeds.Get(id)).Holding != nil {
		t.Fatal("the buyer is a holder although every version was confirmed")
	}
	// The provider serves one more version, and then only later ones.
	var version uint64
	n.respondToItem = func(string) driver.FetchResult {
		if version == 0 {
			version, closest[0].isStopped = n.getVersion(descriptor), true
			return n.buildResponse(descriptor)
		}
		return n.signResponse(descriptor, max(n.getVersion(descriptor), version+1), n.now)
	}
	n.run(20 * time.Second)
	if !slices.ContainsFunc(n.listSaved(), func(event driver.Event) bool { return event.Version == version }) {
		t.Errorf("version %d is not saved", version)
	}
	buyer.isStopped = true
	n.requireGet(closest[4], descriptor, version, replication.GetTimeLimit)
}
