package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// noteFloor makes Display compare the feed's next value with the restored one in options.
func (tab *testTab) noteFloor(id FeedID, options *driver.SubscribeOptions) {
	if restored, err := record.Decode(options.Restored); err == nil {
		if tab.floors == nil {
			tab.floors = map[FeedID]driver.Value{}
		}
		tab.floors[id] = driver.Value{Record: restored, Epoch: options.RestoredEpoch}
		// A new subscription has this status without a call of SetStatus.
		value := tab.values[id]
		value.Status = driver.StatusUnconfirmed
		tab.values[id] = value
	}
}

// getValueOrFloor returns the feed's value or, until it has one, the restored record with the feed's status.
func (tab *testTab) getValueOrFloor(id FeedID) driver.Value {
	floor, isLoading := tab.floors[id]
	if floor.Status = tab.values[id].Status; isLoading {
		return floor
	}
	return tab.values[id]
}

// checkFirstValue compares version numbers across a restart. Only a test whose provider withdraws versions may have a lower one, in the next epoch.
func (tab *testTab) checkFirstValue(floor, first driver.Value) {
	expectedEpoch := floor.Epoch
	if first.Record.Version < floor.Record.Version {
		expectedEpoch++
	}
	if first.Epoch != expectedEpoch || (first.Epoch != floor.Epoch && !tab.network.allowsNewEpochs) || first.Origin == driver.OriginStorage {
		tab.network.t.Errorf("tab %d displayed version %d in epoch %d from origin %d, after the stored version %d in epoch %d",
			tab.index, first.Record.Version, first.Epoch, first.Origin, floor.Record.Version, floor.Epoch)
	}
}

// subscribeFromCopy adds a tab whose state directory is a copy with backup.
func (s *testSource) subscribeFromCopy(backup driver.Value) *testTab {
	tab := s.network.addTab(driver.Options{})
	tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: backup.Record.Encoded, RestoredEpoch: backup.Epoch, RestoredAge: time.Minute})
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

// Without publish times, only a numbering that advances can overrule the copy's.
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

func TestSnapshotWaitsForTheMesh(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 3)
	s := newTestSource(n, 2*time.Second, "times")
	id := n.subscribeAll(s.descriptor)
	n.run(20 * time.Second)
	snapshot := n.tabs[0].values[id]
	n.run(20 * time.Second)
	shownVersion, tab := n.tabs[0].values[id].Record.Version, n.addTab(driver.Options{})
	tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: snapshot.Record.Encoded, RestoredAge: 20 * time.Second})
	if first := s.runUntilFirstValue(tab, time.Minute); first.Record == nil || first.Record.Version < shownVersion {
		t.Errorf("the first value is %+v, expected at least version %d", first.Record, shownVersion)
	}
}

func TestSnapshotIsNotShownWithoutTheMesh(t *testing.T) {
	for name, age := range map[string]time.Duration{"unknown age": 0, "recent": time.Second, "old": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
			tab.subscribe(s.descriptor, driver.SubscribeOptions{Restored: snapshot.Record.Encoded, RestoredAge: age})
			if first := s.runUntilFirstValue(tab, 2*time.Minute); first.Record != nil {
				t.Errorf("the peer shows the snapshot's version %d", first.Record.Version)
			}
		})
	}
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

// respondWithOldResult makes the provider repeat its response of 3 minutes ago, with or without its AsOf.
func (s *testSource) respondWithOldResult(hasAsOf bool) {
	result := s.network.buildEarlier(3*time.Minute, s.build)
	if result.Date = 0; !hasAsOf {
		result.AsOf = 0
	}
	s.network.respond = func(*Descriptor) driver.FetchResult { return result }
}

// Each provider is both a feed that rests or is delayed, and a replica that is stuck or lags.
func TestStoredVersionOnlyVetoesTheResponsesOfAProviderThatIsNotCurrent(t *testing.T) {
	for name, startLag := range map[string]func(s *testSource){
		"constant with as_of":    func(s *testSource) { s.respondWithOldResult(true) },
		"constant without as_of": func(s *testSource) { s.respondWithOldResult(false) },
		"3 minutes behind":       func(s *testSource) { s.respondWithLag(3 * time.Minute) },
	} {
		// runRestart returns the first value of a lone peer whose disk is from backupAge before its start, or empty for zero, and the time until that value.
		runRestart := func(t *testing.T, backupAge time.Duration) (driver.Value, time.Duration) {
			n := newTestNetwork(t, 1)
			s := newTestSource(n, 2*time.Second, "times")
			id := n.subscribeAll(s.descriptor)
			n.run(5*time.Minute - backupAge)
			var options driver.SubscribeOptions
			if backupAge != 0 {
				options.Restored, options.RestoredAge = n.tabs[0].values[id].Record.Encoded, backupAge
			}
			n.run(backupAge)
			n.tabs[0].isStopped, n.tabs[0].isOnTracker = true, false
			startLag(s)
			tab, startedAt := n.addTab(driver.Options{}), n.now
			tab.subscribe(s.descriptor, options)
			return s.runUntilFirstValue(tab, time.Minute), n.now - startedAt
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expected, expectedDelay := runRestart(t, 0)
			if first, delay := runRestart(t, 4*time.Minute); first.Record == nil || first.Record.Compare(expected.Record) != 0 || first.Status == driver.StatusLive || delay != expectedDelay {
				t.Errorf("an old disk gives %+v after %v, expected the stale value of an empty disk, %+v after %v", first, delay, expected, expectedDelay)
			}
			if first, _ := runRestart(t, time.Minute); first.Record != nil {
				t.Errorf("a disk with a later version gives version %d, expected no value", first.Record.Version)
			}
		})
	}
}
