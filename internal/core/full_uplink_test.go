package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// addWatcherOfMemberWithFullUplink gives a feed one member whose short messages arrive, but none of its content. It returns a second watcher.
func addWatcherOfMemberWithFullUplink(t *testing.T, seed uint64) (watcher *testTab, id FeedID) {
	n := newSeededTestNetwork(t, seed, 8)
	n.contentBytes = 30_000
	descriptor, member := newTestDescriptor("book"), n.tabs[0]
	member.peer.SetFaults(driver.Faults{RewriteRecord: func(_ FeedID, encoded []byte) []byte {
		if len(encoded) > n.contentBytes {
			return nil
		}
		return encoded
	}})
	member.subscribe(descriptor, driver.SubscribeOptions{})
	n.run(10 * time.Second)
	return n.tabs[1], n.tabs[1].subscribe(descriptor, driver.SubscribeOptions{})
}

// K23.
func TestWatcherJoinsAMemberWhoseContentDoesNotArrive(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		watcher, id := addWatcherOfMemberWithFullUplink(t, seed)
		n, hasJoined := watcher.network, false
		for end := n.now + 20*time.Second; n.now < end && !hasJoined; n.run(100 * time.Millisecond) {
			hasJoined = fetch.FeedOf(watcher.peer.feeds.GetPublic(id)).IsConfirmedMember()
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
			if watcher.network.run(20 * time.Second); watcher.values[id].Record == nil {
				t.Errorf("seed %d: the watcher has no value after 20s", seed)
			}
		}
	})
}
