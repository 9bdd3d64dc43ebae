package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// addWatcherOfMemberWithFullUplink gives a feed one member whose short messages arrive, but none of its content. It returns a second watcher.
func addWatcherOfMemberWithFullUplink(t *testing.T, seed uint64) (watcher *coretest.Tab, id core.FeedID) {
	n := coretest.NewSeededNetwork(t, seed, 8)
	n.ContentBytes = 30_000
	descriptor, member := coretest.NewDescriptor("book"), n.Tabs[0]
	member.Peer.SetFaults(driver.Faults{RewriteRecord: func(_ core.FeedID, encoded []byte) []byte {
		if len(encoded) > n.ContentBytes {
			return nil
		}
		return encoded
	}})
	member.Subscribe(descriptor, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	return n.Tabs[1], n.Tabs[1].Subscribe(descriptor, driver.SubscribeOptions{})
}

// K23.
func TestWatcherJoinsAMemberWhoseContentDoesNotArrive(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		watcher, id := addWatcherOfMemberWithFullUplink(t, seed)
		n, hasJoined := watcher.Network, false
		for end := n.Now + 20*time.Second; n.Now < end && !hasJoined; n.Run(100 * time.Millisecond) {
			hasJoined = fetch.FeedOf(watcher.Peer.Feeds.GetPublic(id)).IsConfirmedMember()
		}
		if !hasJoined {
			t.Errorf("seed %d: the watcher is no member after 20s", seed)
		}
	}
}

// The member announces its next request, every 2 s, before the watcher's attempt.
func TestWatcherReplacesAFrequentFetcherWhoseContentDoesNotArrive(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K23", "has no value", func(t *testing.T) {
		for seed := range uint64(6) {
			watcher, id := addWatcherOfMemberWithFullUplink(t, seed)
			if watcher.Network.Run(20 * time.Second); watcher.Values[id].Record == nil {
				t.Errorf("seed %d: the watcher has no value after 20s", seed)
			}
		}
	})
}
