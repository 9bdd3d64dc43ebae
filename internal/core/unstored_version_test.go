package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// requireFetchedHeld fails unless HolderCount tabs have held each version that a running tab has fetched up to lastVersion.
func (n *testNetwork) requireFetchedHeld(lastVersion uint64) {
	n.t.Helper()
	type feedVersion struct {
		feed    FeedID
		version uint64
	}
	holders, fetchers := map[feedVersion]map[*testTab]bool{}, map[feedVersion]*testTab{}
	for _, tab := range n.tabs {
		for _, event := range tab.events {
			key := feedVersion{event.Feed, event.Version}
			if holders[key] == nil {
				holders[key] = map[*testTab]bool{}
			}
			if event.Kind == driver.EventHeld {
				holders[key][tab] = true
			} else if event.Kind == driver.EventFetched && !tab.isStopped && event.Version <= lastVersion {
				fetchers[key] = tab
			}
		}
	}
	for key, fetcher := range fetchers {
		if len(holders[key]) < driver.HolderCount {
			n.t.Errorf("version %d of tab %d has had %d holders, expected %d", key.version, fetcher.index, len(holders[key]), driver.HolderCount)
		}
	}
}

func TestVersionWhosePublicationIsLostGetsThreeHolders(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 8), newTestDescriptor("eth")
	watcher := n.listClosestTabs(descriptor.ComputeID("test"))[7]
	watcher.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(20 * time.Second)
	// The watcher's links work, but its publications reach no holder.
	watcher.peer.env.Faults.RewriteRecord = func(FeedID, []byte) []byte { return nil }
	n.run(10 * time.Second)
	watcher.peer.env.Faults.RewriteRecord = nil
	n.run(10 * time.Second)
	lastVersion := n.getVersion(descriptor)
	n.run(time.Minute)
	n.requireFetchedHeld(lastVersion)
}
