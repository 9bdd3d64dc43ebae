package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// subscribeFromCopy adds a tab whose state directory is a copy with backup.
func (s *testSource) subscribeFromCopy(backup driver.Value) *testTab {
	tab := s.network.addTab(driver.Options{})
	tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: backup.Record.Encoded, RestoredEpoch: backup.Epoch, RestoredAge: time.Minute, IsRestoredFromCopy: true})
	return tab
}

// runUntilFirstValue returns the first value that tab shows within timeout, which has no Record if there is none.
func (s *testSource) runUntilFirstValue(tab *testTab, timeout time.Duration) driver.Value {
	n, id := s.network, s.descriptor.ComputeID("test")
	for end := n.now + timeout; n.now < end && tab.values[id].Record == nil; {
		n.run(10 * time.Millisecond)
	}
	return tab.values[id]
}

// upgrade-1. Without publish times, only a numbering that advances can overrule the copy's.
func TestCopyDoesNotShowAWithdrawnValueWhileTheFeedRests(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	s := newTestSource(n, 2*time.Second, "no times")
	s.descriptor.Contract.Timing = record.TimingSampled
	id := n.subscribeAll(s.descriptor)
	n.run(20 * time.Second)
	backup := n.tabs[0].values[id]
	s.shift -= 500
	s.requireRecovery(time.Minute)
	resting := s.build()
	n.respond = func(*Descriptor) driver.FetchResult { return resting }
	tab := s.subscribeFromCopy(backup)
	first := s.runUntilFirstValue(tab, time.Minute)
	if n.respond = func(*Descriptor) driver.FetchResult { return s.build() }; first.Record == nil {
		first = s.runUntilFirstValue(tab, time.Minute)
	}
	if first.Record == nil || first.Epoch != 1 || first.Record.Version > s.getVersion() {
		t.Errorf("the first value is %+v, expected one of the new numbering in epoch 1", first)
	}
}

// upgrade-3.
func TestCopyDoesNotShowTheResponseOfALaggingReplica(t *testing.T) {
	for _, kind := range []string{"signed", "times"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 3)
			s := newTestSource(n, 2*time.Second, kind)
			id := n.subscribeAll(s.descriptor)
			n.run(20 * time.Second)
			backup := n.tabs[0].values[id]
			n.run(30 * time.Second)
			shownVersion := n.tabs[0].values[id].Record.Version
			for _, tab := range n.tabs {
				tab.isStopped, tab.isOnTracker = true, false
			}
			n.respond = func(*Descriptor) driver.FetchResult {
				result := n.buildEarlier(20*time.Second, s.build)
				result.Date = testEpoch + n.now.Truncate(time.Second).Milliseconds()
				return result
			}
			tab := s.subscribeFromCopy(backup)
			if first := s.runUntilFirstValue(tab, 2*time.Minute); first.Record == nil || first.Record.Version < shownVersion {
				t.Errorf("the first value is %+v, expected at least version %d", first.Record, shownVersion)
			}
		})
	}
}

// requireEpochAfterRestore restores a backup after the provider has withdrawn versions twice, and its numbering has passed the backup's.
func requireEpochAfterRestore(t *testing.T, kind string) {
	n := newTestNetwork(t, 3)
	s := newTestSource(n, 2*time.Second, kind)
	id := n.subscribeAll(s.descriptor)
	n.run(20 * time.Second)
	backup := n.tabs[0].values[id]
	for range 2 {
		n.run(time.Minute)
		s.shift -= 20
		s.requireRecovery(time.Minute)
	}
	shownEpoch := n.tabs[0].values[id].Epoch
	if first := s.runUntilFirstValue(s.subscribeFromCopy(backup), time.Minute); shownEpoch != 2 || first.Epoch != shownEpoch {
		t.Errorf("the peer shows epoch %d after epoch %d, expected 2 for both", first.Epoch, shownEpoch)
	}
}

// upgrade-4.
func TestCopyCountsTheEpochsThatItHasMissed(t *testing.T) {
	t.Parallel()
	requireEpochAfterRestore(t, "times")
}

// The provider's signature leaves no room for the mesh's count of epochs.
func TestCopyOfASignedFeedCountsTheEpochsThatItHasMissed(t *testing.T) {
	knownbug.ExpectFailure(t, "upgrade-4", "shows epoch 0 after epoch 2", func(t *testing.T) { requireEpochAfterRestore(t, "signed") })
}

// disks-3. A run of another release or container has not updated the driver's evidence.
func TestOldValueThatSeemsIntactWaitsForTheMesh(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	s := newTestSource(n, 2*time.Second, "times")
	id := n.subscribeAll(s.descriptor)
	n.run(20 * time.Second)
	snapshot := n.tabs[0].values[id]
	n.run(20 * time.Second)
	shownVersion, tab := n.tabs[0].values[id].Record.Version, n.addTab(driver.Options{})
	tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: snapshot.Record.Encoded, RestoredAge: 20 * time.Second, IsRestoredIntact: true})
	if first := s.runUntilFirstValue(tab, time.Minute); first.Record == nil || first.Record.Version < shownVersion {
		t.Errorf("the first value is %+v, expected at least version %d", first.Record, shownVersion)
	}
}

func TestIntactValueOfTheLastFiveSecondsOrOfThisRunIsShownAtOnce(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 1)
	s := newTestSource(n, 2*time.Second, "times")
	id := n.subscribeAll(s.descriptor)
	n.run(20 * time.Second)
	stored, running := n.tabs[0].values[id].Record, n.addTab(driver.Options{})
	n.run(time.Minute)
	for age, tab := range map[time.Duration]*testTab{driver.FreshnessBound: n.addTab(driver.Options{}), 50 * time.Second: running} {
		tab.subscribe(s.descriptor, driver.SubscribeOptions{IsPrivate: true, Restored: stored.Encoded, RestoredAge: age, IsRestoredIntact: true})
		if value := tab.values[id]; value.Record == nil || value.Origin != driver.OriginStorage {
			t.Errorf("age %v: got %+v, expected the stored value", age, value)
		}
	}
}

func TestSnapshotThatSeemsIntactIsNotShownWithoutTheMesh(t *testing.T) {
	knownbug.ExpectFailure(t, "disks-3", "shows the snapshot's version", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		s := newTestSource(n, 2*time.Second, "times")
		id := n.subscribeAll(s.descriptor)
		n.run(20 * time.Second)
		snapshot := n.tabs[0].values[id]
		n.run(20 * time.Second)
		n.respond = func(*Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
		for _, tab := range n.tabs {
			tab.isStopped, tab.isOnTracker = true, false
		}
		tab := n.addTab(driver.Options{})
		tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: snapshot.Record.Encoded, RestoredAge: 20 * time.Second, IsRestoredIntact: true})
		if first := s.runUntilFirstValue(tab, 10*time.Second); first.Record != nil {
			t.Errorf("the peer shows the snapshot's version %d", first.Record.Version)
		}
	})
}

// respondWithLag makes the provider's data and times lag behind its Date header.
func (s *testSource) respondWithLag(lag time.Duration) {
	n := s.network
	n.respond = func(*Descriptor) driver.FetchResult {
		result := n.buildEarlier(lag, s.build)
		result.Date = testEpoch + n.now.Truncate(time.Second).Milliseconds()
		return result
	}
}

// disks-1.
func TestCopyShowsADelayedOrRestingFeed(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"delayed": 30 * time.Second, "resting": 70 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 3)
			s := newTestSource(n, 2*time.Second, "times")
			n.run(6 * time.Minute)
			if s.respondWithLag(5 * time.Minute); name == "resting" {
				resting := n.respond(s.descriptor)
				resting.AsOf, resting.Date = 0, 0
				n.respond = func(*Descriptor) driver.FetchResult { return resting }
			}
			id := n.subscribeAll(s.descriptor)
			n.run(30 * time.Second)
			backup := n.tabs[0].values[id]
			n.run(time.Minute)
			shownVersion := n.tabs[0].values[id].Record.Version
			if first := s.runUntilFirstValue(s.subscribeFromCopy(backup), timeout); first.Record == nil || first.Record.Version < shownVersion {
				t.Errorf("the first value within %v is %+v, expected at least version %d", timeout, first.Record, shownVersion)
			}
		})
	}
}

func TestCopyShowsARestingFeedWithAConstantAsOf(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "retest-1", "has no value", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		s := newTestSource(n, 2*time.Second, "times")
		n.run(time.Minute)
		resting := n.respond(s.descriptor)
		resting.AsOf, resting.Date = resting.PublishedAt, 0
		n.respond = func(*Descriptor) driver.FetchResult { return resting }
		id := n.subscribeAll(s.descriptor)
		n.run(30 * time.Second)
		backup := n.tabs[0].values[id]
		if backup.Record == nil {
			t.Fatal("the backup is empty")
		}
		n.run(time.Minute)
		if s.runUntilFirstValue(s.subscribeFromCopy(backup), 2*time.Minute).Record == nil {
			t.Error("the restored peer has no value after 2 minutes")
		}
	})
}

// The copy's record is from a rest, so its delay is not the feed's usual one.
func TestCopyShowsDelayedDataAfterARest(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "retest-1", "has no value", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		s := newTestSource(n, 2*time.Second, "times")
		n.run(11 * time.Minute)
		s.respondWithLag(10 * time.Minute)
		id := n.subscribeAll(s.descriptor)
		n.run(30 * time.Second)
		backup := n.tabs[0].values[id]
		s.respondWithLag(5 * time.Minute)
		n.run(time.Minute)
		if s.runUntilFirstValue(s.subscribeFromCopy(backup), 2*time.Minute).Record == nil {
			t.Error("the restored peer has no value after 2 minutes")
		}
	})
}

// requireNoLaggingValueFromCopy restores the result of buildBackup after 4 more minutes of current responses. startLag makes the provider lag from then on.
func requireNoLaggingValueFromCopy(t *testing.T, buildBackup func(s *testSource) driver.SubscribeOptions, startLag func(s *testSource)) {
	n := newTestNetwork(t, 3)
	s := newTestSource(n, 2*time.Second, "times")
	n.run(4 * time.Minute)
	id := n.subscribeAll(s.descriptor)
	options := buildBackup(s)
	n.respond = func(*Descriptor) driver.FetchResult { return s.build() }
	n.run(4 * time.Minute)
	shownVersion := n.tabs[0].values[id].Record.Version
	for _, tab := range n.tabs {
		tab.isStopped, tab.isOnTracker = true, false
	}
	startLag(s)
	tab := n.addTab(driver.Options{})
	tab.subscribe(s.descriptor, options)
	if first := s.runUntilFirstValue(tab, 2*time.Minute); first.Record != nil && first.Record.Version < shownVersion {
		t.Errorf("the peer shows version %d after %d", first.Record.Version, shownVersion)
	}
}

// takeBackup returns the options that restore a copy of the first tab's value, 4 minutes after its write.
func (s *testSource) takeBackup() driver.SubscribeOptions {
	s.network.run(30 * time.Second)
	return driver.SubscribeOptions{Restored: s.network.tabs[0].values[s.descriptor.ComputeID("test")].Record.Encoded, RestoredAge: 4 * time.Minute, IsRestoredFromCopy: true}
}

// respondWithOldResult makes the provider repeat its response of 3 minutes ago, with or without its AsOf.
func (s *testSource) respondWithOldResult(hasAsOf bool) {
	result := s.network.buildEarlier(3*time.Minute, s.build)
	if result.Date = 0; !hasAsOf {
		result.AsOf = 0
	}
	s.network.respond = func(*Descriptor) driver.FetchResult { return result }
}

// This is the execution that a copy cannot tell from that of TestCopyShowsARestingFeedWithAConstantAsOf.
func TestCopyDoesNotShowAStuckReplicaWithAsOf(t *testing.T) {
	t.Parallel()
	requireNoLaggingValueFromCopy(t, (*testSource).takeBackup, func(s *testSource) { s.respondWithOldResult(true) })
}

func TestCopyDoesNotShowAStuckReplicaWithoutAsOf(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "disks-1", `shows version \d+ after`, func(t *testing.T) {
		requireNoLaggingValueFromCopy(t, (*testSource).takeBackup, func(s *testSource) { s.respondWithOldResult(false) })
	})
}

func TestCopyDoesNotShowAReplicaThatLagsAsMuchAsAtTheBackup(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "disks-1", `shows version \d+ after`, func(t *testing.T) {
		startLag := func(s *testSource) { s.respondWithLag(3 * time.Minute) }
		requireNoLaggingValueFromCopy(t, func(s *testSource) driver.SubscribeOptions {
			startLag(s)
			return s.takeBackup()
		}, startLag)
	})
}

func TestCopyWithoutARecordDoesNotShowAReplicaThatLagsByMinutes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "disks-7", `shows version \d+ after`, func(t *testing.T) {
		requireNoLaggingValueFromCopy(t, func(*testSource) driver.SubscribeOptions { return driver.SubscribeOptions{IsRestoredFromCopy: true} },
			func(s *testSource) { s.respondWithLag(3 * time.Minute) })
	})
}

// disks-7, and the limit of the fix of disks-1.
func TestCopyWaitsForALaggingReplicaToPassTheStart(t *testing.T) {
	for name, lag := range map[string]time.Duration{"without a record": 20 * time.Second, "with a record": 3 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 3)
			s := newTestSource(n, 2*time.Second, "times")
			id := n.subscribeAll(s.descriptor)
			n.run(20 * time.Second)
			options := driver.SubscribeOptions{IsRestoredFromCopy: true}
			if name == "with a record" {
				options.Restored, options.RestoredAge = n.tabs[0].values[id].Record.Encoded, 4*time.Minute
			}
			n.run(4 * time.Minute)
			shownVersion := n.tabs[0].values[id].Record.Version
			for _, tab := range n.tabs {
				tab.isStopped, tab.isOnTracker = true, false
			}
			s.respondWithLag(lag)
			tab := n.addTab(driver.Options{})
			tab.subscribe(s.descriptor, options)
			if first := s.runUntilFirstValue(tab, lag+time.Minute); first.Record == nil || first.Record.Version < shownVersion {
				t.Errorf("the first value is %+v, expected at least version %d", first.Record, shownVersion)
			}
		})
	}
}

// A private feed's round starts at epoch 0, and no other peer has counted its epochs.
func TestCopyOfAPrivateFeedCountsTheEpochsThatItHasMissed(t *testing.T) {
	knownbug.ExpectFailure(t, "disks-11", "shows epoch 0 after epoch 1", func(t *testing.T) {
		n := newTestNetwork(t, 1)
		s := newTestSource(n, 2*time.Second, "times")
		id := s.descriptor.ComputeID("test")
		n.tabs[0].subscribe(s.descriptor, driver.SubscribeOptions{IsPrivate: true})
		n.run(time.Minute)
		backup := n.tabs[0].values[id]
		n.run(time.Minute)
		s.shift -= 20
		s.requireRecovery(time.Minute)
		tab := n.addTab(driver.Options{})
		tab.subscribe(s.descriptor, driver.SubscribeOptions{IsPrivate: true, Restored: backup.Record.Encoded, RestoredAge: time.Minute, IsRestoredFromCopy: true})
		if first, shownEpoch := s.runUntilFirstValue(tab, time.Minute), n.tabs[0].values[id].Epoch; first.Record != nil && first.Epoch < shownEpoch {
			t.Errorf("the peer shows epoch %d after epoch %d", first.Epoch, shownEpoch)
		}
	})
}
