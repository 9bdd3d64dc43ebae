package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

func TestCopyCountsTheEpochsThatItHasMissedAfterAllPeersLostTheirStorage(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "upgrade-4", "shows epoch 0 after epoch 1", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		s := newTestSource(n, 2*time.Second, "times")
		id := n.subscribeAll(s.descriptor)
		n.run(time.Minute)
		backup := n.tabs[0].values[id]
		n.run(time.Minute)
		s.shift -= 20
		s.requireRecovery(time.Minute)
		shownEpoch := n.tabs[0].values[id].Epoch
		for _, tab := range n.tabs {
			tab.isStopped, tab.isOnTracker = true, false
		}
		if first := s.runUntilFirstValue(s.subscribeFromCopy(backup), time.Minute); first.Record != nil && first.Epoch < shownEpoch {
			t.Errorf("the peer shows epoch %d after epoch %d", first.Epoch, shownEpoch)
		}
	})
}

// The backup precedes the withdrawn versions, and no other peer is left to have counted their withdrawal.
func TestCopyStartsAnEpochBelowAVersionThatWasWithdrawnWhileItWasStopped(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "upgrade-4", `shows version \d+ after \d+ in epoch 0`, func(t *testing.T) {
		n := newTestNetwork(t, 3)
		s := newTestSource(n, 2*time.Second, "times")
		id := n.subscribeAll(s.descriptor)
		n.run(20 * time.Second)
		backup := n.tabs[0].values[id]
		n.run(4 * time.Minute)
		shown := n.tabs[0].values[id]
		for _, tab := range n.tabs {
			tab.isStopped, tab.isOnTracker = true, false
		}
		s.shift -= 60
		first := s.runUntilFirstValue(s.subscribeFromCopy(backup), time.Minute)
		if first.Record != nil && first.Record.Version < shown.Record.Version && first.Epoch == shown.Epoch {
			t.Errorf("the peer shows version %d after %d in epoch %d", first.Record.Version, shown.Record.Version, first.Epoch)
		}
	})
}

// This is TestCopyCountsTheEpochsThatItHasMissed with reorgs.
func TestCopyOfAFeedWithReorgsCountsTheEpochsThatItHasMissed(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "upgrade-4", "shows epoch 0 after epoch 1", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		s := newTestSource(n, 2*time.Second, "times")
		s.descriptor.Contract.HasReorgs = true
		id := n.subscribeAll(s.descriptor)
		n.run(20 * time.Second)
		backup := n.tabs[0].values[id]
		n.run(time.Minute)
		s.shift -= 20
		s.requireRecovery(time.Minute)
		shownEpoch := n.tabs[0].values[id].Epoch
		if first := s.runUntilFirstValue(s.subscribeFromCopy(backup), time.Minute); first.Record != nil && first.Epoch < shownEpoch {
			t.Errorf("the peer shows epoch %d after epoch %d", first.Epoch, shownEpoch)
		}
	})
}
