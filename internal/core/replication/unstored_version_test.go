package replication_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// requireFetchedHeld fails unless HolderCount tabs have held each version that a running tab has fetched up to lastVersion.
func requireFetchedHeld(n *coretest.Network, lastVersion uint64) {
	n.T.Helper()
	type feedVersion struct {
		feed    core.FeedID
		version uint64
	}
	holders, fetchers := map[feedVersion]map[*coretest.Tab]bool{}, map[feedVersion]*coretest.Tab{}
	for _, tab := range n.Tabs {
		for _, event := range tab.Events {
			key := feedVersion{event.Feed, event.Version}
			if holders[key] == nil {
				holders[key] = map[*coretest.Tab]bool{}
			}
			if event.Kind == driver.EventHeld {
				holders[key][tab] = true
			} else if event.Kind == driver.EventFetched && !tab.IsStopped && event.Version <= lastVersion {
				fetchers[key] = tab
			}
		}
	}
	for key, fetcher := range fetchers {
		if len(holders[key]) < driver.HolderCount {
			n.T.Errorf("version %d of tab %d has had %d holders, expected %d", key.version, fetcher.Index, len(holders[key]), driver.HolderCount)
		}
	}
}

func TestVersionWhosePublicationIsLostGetsThreeHolders(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 8), coretest.NewDescriptor("eth")
	watcher := n.ListClosestTabs(descriptor.ComputeID("test"))[7]
	watcher.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(20 * time.Second)
	// The watcher's links work, but its publications reach no holder.
	watcher.Peer.Env.Faults.RewriteRecord = func(core.FeedID, []byte) []byte { return nil }
	n.Run(10 * time.Second)
	watcher.Peer.Env.Faults.RewriteRecord = nil
	n.Run(10 * time.Second)
	lastVersion := n.GetVersion(descriptor)
	n.Run(time.Minute)
	requireFetchedHeld(n, lastVersion)
}
