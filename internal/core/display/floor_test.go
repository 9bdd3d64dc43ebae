package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// getValueOrFloor returns the feed's value or, until it has one, the restored record with the feed's status.
func getValueOrFloor(tab *coretest.Tab, id core.FeedID) driver.Value {
	floor, isLoading := tab.Floors[id]
	if floor.Status = tab.Values[id].Status; isLoading {
		return floor
	}
	return tab.Values[id]
}

// subscribeFromCopy adds a tab whose state directory is a copy with backup.
func subscribeFromCopy(s *coretest.Source, backup driver.Value) *coretest.Tab {
	tab := s.Network.AddTab(driver.Options{})
	tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: backup.Record.Encoded, RestoredEpoch: backup.Epoch, RestoredAge: time.Minute})
	return tab
}

// runUntilFirstValue returns the first value that tab shows within timeout, which has no Record if there is none.
func runUntilFirstValue(s *coretest.Source, tab *coretest.Tab, timeout time.Duration) driver.Value {
	n, id := s.Network, s.Descriptor.ComputeID("test")
	for end := n.Now + timeout; n.Now < end && tab.Values[id].Record == nil; {
		n.Run(10 * time.Millisecond)
	}
	return tab.Values[id]
}

// Without publish times, only a numbering that advances can overrule the copy's.
func TestCopyDoesNotShowAWithdrawnValueWhileTheFeedRests(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewSource(n, 2*time.Second, "no times")
	s.Descriptor.Contract.Timing = record.TimingSampled
	id := n.SubscribeAll(s.Descriptor)
	n.Run(20 * time.Second)
	backup := n.Tabs[0].Values[id]
	s.Shift -= 500
	s.RequireRecovery(time.Minute)
	resting := s.Build()
	n.Respond = func(*core.Descriptor) driver.FetchResult { return resting }
	tab := subscribeFromCopy(s, backup)
	first := runUntilFirstValue(s, tab, time.Minute)
	if n.Respond = func(*core.Descriptor) driver.FetchResult { return s.Build() }; first.Record == nil {
		first = runUntilFirstValue(s, tab, time.Minute)
	}
	if first.Record == nil || first.Epoch != 1 || first.Record.Version > s.GetVersion() {
		t.Errorf("the first value is %+v, expected one of the new numbering in epoch 1", first)
	}
}

func TestSnapshotWaitsForTheMesh(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewSource(n, 2*time.Second, "times")
	id := n.SubscribeAll(s.Descriptor)
	n.Run(20 * time.Second)
	snapshot := n.Tabs[0].Values[id]
	n.Run(20 * time.Second)
	shownVersion, tab := n.Tabs[0].Values[id].Record.Version, n.AddTab(driver.Options{})
	tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: snapshot.Record.Encoded, RestoredAge: 20 * time.Second})
	if first := runUntilFirstValue(s, tab, time.Minute); first.Record == nil || first.Record.Version < shownVersion {
		t.Errorf("the first value is %+v, expected at least version %d", first.Record, shownVersion)
	}
}

func TestSnapshotIsNotShownWithoutTheMesh(t *testing.T) {
	for name, age := range map[string]time.Duration{"unknown age": 0, "recent": time.Second, "old": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 3)
			s := coretest.NewSource(n, 2*time.Second, "times")
			id := n.SubscribeAll(s.Descriptor)
			n.Run(20 * time.Second)
			snapshot := n.Tabs[0].Values[id]
			n.Run(20 * time.Second)
			n.Respond = func(*core.Descriptor) driver.FetchResult { return driver.FetchResult{Outcome: driver.OutcomeFailed} }
			for _, tab := range n.Tabs {
				tab.IsStopped, tab.IsOnTracker = true, false
			}
			tab := n.AddTab(driver.Options{})
			tab.Subscribe(s.Descriptor, driver.SubscribeOptions{Restored: snapshot.Record.Encoded, RestoredAge: age})
			if first := runUntilFirstValue(s, tab, 2*time.Minute); first.Record != nil {
				t.Errorf("the peer shows the snapshot's version %d", first.Record.Version)
			}
		})
	}
}

// respondWithLag makes the provider's data and times lag behind its Date header.
func respondWithLag(s *coretest.Source, lag time.Duration) {
	n := s.Network
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		result := buildEarlier(n, lag, s.Build)
		result.Date = coretest.Epoch + n.Now.Truncate(time.Second).Milliseconds()
		return result
	}
}

// respondWithOldResult makes the provider repeat its response of 3 minutes ago, with or without its AsOf.
func respondWithOldResult(s *coretest.Source, hasAsOf bool) {
	result := buildEarlier(s.Network, 3*time.Minute, s.Build)
	if result.Date = 0; !hasAsOf {
		result.AsOf = 0
	}
	s.Network.Respond = func(*core.Descriptor) driver.FetchResult { return result }
}

// Each provider is both a feed that rests or is delayed, and a replica that is stuck or lags.
func TestStoredVersionOnlyVetoesTheResponsesOfAProviderThatIsNotCurrent(t *testing.T) {
	for name, startLag := range map[string]func(s *coretest.Source){
		"constant with as_of":    func(s *coretest.Source) { respondWithOldResult(s, true) },
		"constant without as_of": func(s *coretest.Source) { respondWithOldResult(s, false) },
		"3 minutes behind":       func(s *coretest.Source) { respondWithLag(s, 3*time.Minute) },
	} {
		// runRestart returns the first value of a lone peer whose disk is from backupAge before its start, or empty for zero, and the time until that value.
		runRestart := func(t *testing.T, backupAge time.Duration) (driver.Value, time.Duration) {
			n := coretest.NewNetwork(t, 1)
			s := coretest.NewSource(n, 2*time.Second, "times")
			id := n.SubscribeAll(s.Descriptor)
			n.Run(5*time.Minute - backupAge)
			var options driver.SubscribeOptions
			if backupAge != 0 {
				options.Restored, options.RestoredAge = n.Tabs[0].Values[id].Record.Encoded, backupAge
			}
			n.Run(backupAge)
			n.Tabs[0].IsStopped, n.Tabs[0].IsOnTracker = true, false
			startLag(s)
			tab, startedAt := n.AddTab(driver.Options{}), n.Now
			tab.Subscribe(s.Descriptor, options)
			return runUntilFirstValue(s, tab, time.Minute), n.Now - startedAt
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
