package fetch_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// crashAndRestart stops the tabs of disks without a Close, and starts one on each. The first watcherCount of them watch descriptor.
func crashAndRestart(n *coretest.Network, disks []*coretest.Disk, watcherCount int, descriptor *core.Descriptor) {
	for _, disk := range disks {
		if disk.Tab != nil {
			disk.Tab.IsStopped = true
		}
	}
	n.Run(time.Second)
	for _, index := range n.Random.Perm(len(disks)) {
		if disks[index].Start(n, driver.Options{}); index < watcherCount {
			disks[index].Tab.Subscribe(descriptor, coretest.BuildSubscribeOptions(descriptor))
		}
		n.Run(50 * time.Millisecond)
	}
}

// omitOpenRequests removes from the count of s a request whose response had not reached the other peers at crashedAt.
// Only its fetcher's disk has that request, so the other disks are those of a run without it.
func omitOpenRequests(s *coretest.StoppableSource, crashedAt core.Time) {
	for version, times := range s.RequestTimes {
		s.RequestTimes[version] = slices.DeleteFunc(times, func(at core.Time) bool {
			return at > crashedAt-3*coretest.Latency && at <= crashedAt+coretest.Latency
		})
	}
}

// checkCountAfterLostDisks stops a feed that three of six peers watch, and restarts all four times.
// Each time the first watcher has an old disk, and the others up to lostCount an empty one.
func checkCountAfterLostDisks(t *testing.T, seed uint64, lostCount int, newSource func(*coretest.Network) *coretest.StoppableSource) {
	const watcherCount = 3
	n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(6)
	s := newSource(n)
	crashAndRestart(n, disks, watcherCount, s.Descriptor)
	n.Run(time.Minute)
	s.StoppedAt = n.Now
	n.Run(10 * time.Second)
	oldEntries := maps.Clone(disks[0].Entries)
	n.Run(70 * time.Second)
	for range 4 {
		for _, disk := range disks[:lostCount] {
			disk.Entries = map[store.Key][]byte{}
		}
		if lostCount < len(disks) {
			disks[0].Entries = maps.Clone(oldEntries)
		}
		crashedAt := n.Now
		crashAndRestart(n, disks, watcherCount, s.Descriptor)
		omitOpenRequests(s, crashedAt)
		n.Run(time.Minute)
	}
	n.Run(4 * time.Minute)
	checkVersionLimit(s, t)
	s.StoppedAt = wire.Never
	n.Run(getResumeTimeout(s))
	for _, disk := range disks[watcherCount:] {
		disk.Tab.IsStopped = true
	}
	requireCurrentVersion(s, t)
}

// audit-1.
func TestCountOfAStoppedFeedOutlivesRestartsWhileOneWatcherKeepsItsDisk(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed := range uint64(3) {
			checkCountAfterLostDisks(t, seed, 2, newSource)
		}
	})
}

func TestHoldersKeepTheCountOfAStoppedFeedWhoseWatcherLosesItsDisk(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(6)
		s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		crashAndRestart(n, disks, 1, s.Descriptor)
		n.Run(time.Minute)
		s.StoppedAt = n.Now
		for range 4 {
			n.Run(80 * time.Second)
			disks[0].Entries = map[store.Key][]byte{}
			crashAndRestart(n, disks, 1, s.Descriptor)
		}
		n.Run(4 * time.Minute)
		checkVersionLimit(s, t)
	}
}

// One peer leaves during a pause, and returns after the feed has resumed and all others have restarted.
func TestCountOfAReplacedVersionFromAnOldDiskDoesNotDelayOtherPeers(t *testing.T) {
	t.Parallel()
	for name, contract := range countedContracts {
		for seed := range uint64(3) {
			n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(3)
			s := coretest.NewStoppableSource(n, contract, 4*time.Second)
			crashAndRestart(n, disks, len(disks), s.Descriptor)
			n.Run(time.Minute)
			s.StoppedAt = n.Now
			n.Run(3 * time.Minute)
			oldEntries := maps.Clone(disks[0].Entries)
			s.StoppedAt = wire.Never
			n.Run(5 * time.Minute)
			disks[0].Entries = oldEntries
			crashAndRestart(n, disks, len(disks), s.Descriptor)
			if n.CountRequests(20*time.Second) == 0 {
				t.Errorf("%s, seed %d: no request was made within 20s", name, seed)
			}
		}
	}
}

// No peer can tell such a feed from a new one.
func TestCountOfAStoppedFeedOutlivesTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "audit-1", versionLimitFailure, func(t *testing.T) {
		checkCountAfterLostDisks(t, 0, 6, func(n *coretest.Network) *coretest.StoppableSource {
			return coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		})
	})
}

func checkCountAfterRestart(t *testing.T, stopAge time.Duration, newSource func(*coretest.Network) *coretest.StoppableSource) {
	n, disks := coretest.NewNetwork(t, 0), coretest.NewDisks(4)
	s := newSource(n)
	n.RestartAll(disks, s.Descriptor)
	n.Run(time.Minute)
	s.StoppedAt = n.Now
	n.Run(stopAge)
	n.RestartAll(disks, s.Descriptor)
	n.Run(9 * time.Minute)
	checkVersionLimit(s, t)
}

// The version's first requests have expired together, and those that replace them are not evenly spaced.
func TestCountOfAVersionThatIsOverTenMinutesOldOutlivesARestart(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for _, stopAge := range []time.Duration{700 * time.Second, 1000 * time.Second} {
			checkCountAfterRestart(t, stopAge, newSource)
		}
	})
}

func TestCountOfABatchedVersionThatIsNotOverdueOutlivesARestart(t *testing.T) {
	t.Parallel()
	for stopAge := 4 * time.Second; stopAge <= 10*time.Second; stopAge += 2 * time.Second {
		checkCountAfterRestart(t, stopAge, func(n *coretest.Network) *coretest.StoppableSource {
			s := coretest.NewStoppableSource(n, countedContracts["blind"], 4*time.Second)
			makeBatched(s)
			return s
		})
	}
}

// history-15. No run lasts until the version is overdue.
func TestCountOfAStoppedFeedOutlivesFrequentRestarts(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed := range uint64(4) {
			n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(3)
			s := newSource(n)
			n.RestartAll(disks, s.Descriptor)
			n.Run(35*time.Second + time.Duration(seed)*time.Second)
			s.StoppedAt = n.Now
			for range 16 {
				n.Run(12 * time.Second)
				n.RestartAll(disks, s.Descriptor)
			}
			n.Run(time.Minute)
			checkVersionLimit(s, t)
		}
	})
}
