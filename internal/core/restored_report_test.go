package core

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// crashAndRestart stops the tabs of disks without a Close, and starts one on each. The first watcherCount of them watch descriptor.
func (n *testNetwork) crashAndRestart(disks []*testDisk, watcherCount int, descriptor *Descriptor) {
	for _, disk := range disks {
		if disk.tab != nil {
			disk.tab.isStopped = true
		}
	}
	n.run(time.Second)
	for _, index := range n.random.Perm(len(disks)) {
		if disks[index].start(n, driver.Options{}); index < watcherCount {
			disks[index].tab.subscribe(descriptor, buildSubscribeOptions(descriptor))
		}
		n.run(50 * time.Millisecond)
	}
}

// waitForOpenRequests runs until no tab waits for a response or for its delivery. If all peers crash before that, only the fetcher's disk has the request.
func (n *testNetwork) waitForOpenRequests() {
	isOpen := func(tab *testTab) bool { return len(tab.peer.fetch.Fetcher.Requests) > 0 }
	for slices.ContainsFunc(n.listRunning(), isOpen) || n.now-n.requestTimes[len(n.requestTimes)-1] < 3*testLatency {
		n.run(10 * time.Millisecond)
	}
}

// checkCountAfterLostDisks stops a feed that three of six peers watch, and restarts all four times.
// Each time the first watcher has an old disk, and the others up to lostCount an empty one.
func checkCountAfterLostDisks(t *testing.T, seed uint64, lostCount int, newSource func(*testNetwork) *stoppableSource) {
	const watcherCount = 3
	n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(6)
	s := newSource(n)
	n.crashAndRestart(disks, watcherCount, s.descriptor)
	n.run(time.Minute)
	s.stoppedAt = n.now
	n.run(10 * time.Second)
	oldEntries := maps.Clone(disks[0].entries)
	n.run(70 * time.Second)
	for range 4 {
		n.waitForOpenRequests()
		for _, disk := range disks[:lostCount] {
			disk.entries = map[store.Key][]byte{}
		}
		if lostCount < len(disks) {
			disks[0].entries = maps.Clone(oldEntries)
		}
		n.crashAndRestart(disks, watcherCount, s.descriptor)
		n.run(time.Minute)
	}
	n.run(4 * time.Minute)
	s.checkVersionLimit(t)
	s.stoppedAt = never
	n.run(s.getResumeTimeout())
	for _, disk := range disks[watcherCount:] {
		disk.tab.isStopped = true
	}
	s.requireCurrentVersion(t)
}

// audit-1.
func TestCountOfAStoppedFeedOutlivesRestartsWhileOneWatcherKeepsItsDisk(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for seed := range uint64(3) {
			checkCountAfterLostDisks(t, seed, 2, newSource)
		}
	})
}

func TestHoldersKeepTheCountOfAStoppedFeedWhoseWatcherLosesItsDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(6)
		s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
		n.crashAndRestart(disks, 1, s.descriptor)
		n.run(time.Minute)
		s.stoppedAt = n.now
		for range 4 {
			n.run(80 * time.Second)
			disks[0].entries = map[store.Key][]byte{}
			n.crashAndRestart(disks, 1, s.descriptor)
		}
		n.run(4 * time.Minute)
		s.checkVersionLimit(t)
	}
}

// One peer leaves during a pause, and returns after the feed has resumed and all others have restarted.
func TestCountOfAReplacedVersionFromAnOldDiskDoesNotDelayOtherPeers(t *testing.T) {
	t.Parallel()
	for name, contract := range countedContracts {
		for seed := range uint64(3) {
			n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(3)
			s := newStoppableSource(n, contract, 4*time.Second)
			n.crashAndRestart(disks, len(disks), s.descriptor)
			n.run(time.Minute)
			s.stoppedAt = n.now
			n.run(3 * time.Minute)
			oldEntries := maps.Clone(disks[0].entries)
			s.stoppedAt = never
			n.run(5 * time.Minute)
			disks[0].entries = oldEntries
			n.crashAndRestart(disks, len(disks), s.descriptor)
			if n.countRequests(20*time.Second) == 0 {
				t.Errorf("%s, seed %d: no request was made within 20s", name, seed)
			}
		}
	}
}

// No peer can tell such a feed from a new one.
func TestCountOfAStoppedFeedOutlivesTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "audit-1", versionLimitFailure, func(t *testing.T) {
		checkCountAfterLostDisks(t, 0, 6, func(n *testNetwork) *stoppableSource {
			return newStoppableSource(n, countedContracts["declared"], 4*time.Second)
		})
	})
}

func checkCountAfterRestart(t *testing.T, stopAge time.Duration, newSource func(*testNetwork) *stoppableSource) {
	n, disks := newTestNetwork(t, 0), newTestDisks(4)
	s := newSource(n)
	n.restartAll(disks, s.descriptor)
	n.run(time.Minute)
	s.stoppedAt = n.now
	n.run(stopAge)
	n.restartAll(disks, s.descriptor)
	n.run(9 * time.Minute)
	s.checkVersionLimit(t)
}

// The version's first requests have expired together, and those that replace them are not evenly spaced.
func TestCountOfAVersionThatIsOverTenMinutesOldOutlivesARestart(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for _, stopAge := range []time.Duration{700 * time.Second, 1000 * time.Second} {
			checkCountAfterRestart(t, stopAge, newSource)
		}
	})
}

func TestCountOfABatchedVersionThatIsNotOverdueOutlivesARestart(t *testing.T) {
	t.Parallel()
	for stopAge := 4 * time.Second; stopAge <= 10*time.Second; stopAge += 2 * time.Second {
		checkCountAfterRestart(t, stopAge, func(n *testNetwork) *stoppableSource {
			s := newStoppableSource(n, countedContracts["blind"], 4*time.Second)
			s.makeBatched()
			return s
		})
	}
}

// history-15. No run lasts until the version is overdue.
func TestCountOfAStoppedFeedOutlivesFrequentRestarts(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for seed := range uint64(4) {
			n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(3)
			s := newSource(n)
			n.restartAll(disks, s.descriptor)
			n.run(35*time.Second + time.Duration(seed)*time.Second)
			s.stoppedAt = n.now
			for range 16 {
				n.run(12 * time.Second)
				n.restartAll(disks, s.descriptor)
			}
			n.run(time.Minute)
			s.checkVersionLimit(t)
		}
	})
}
