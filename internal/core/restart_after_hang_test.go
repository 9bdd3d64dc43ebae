package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// startHang makes the provider of s queue all requests for duration, and then answer them with the version of that time.
func (s *stoppableSource) startHang(duration time.Duration) {
	n := s.network
	recoveredAt := n.now + duration
	n.respond = func(*Descriptor) driver.FetchResult {
		servedAt := max(n.now, recoveredAt)
		version := s.firstVersion + uint64((min(servedAt, s.stoppedAt)-s.startedAt)/s.period)
		s.requestTimes[version] = append(s.requestTimes[version], servedAt)
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), AsOf: testEpoch + servedAt.Milliseconds()}
	}
	for _, tab := range n.listRunning() {
		tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			return result, max(recoveredAt-n.now, 0)
		}
	}
}

// runRestartsAfterHang calls check after a hang and a restart of all tabs 2 s after it. If isStopped, the version that ends the hang is the last.
func runRestartsAfterHang(t *testing.T, isStopped bool, check func(t *testing.T, s *stoppableSource, disks []*testDisk)) {
	for _, hangTime := range []time.Duration{20 * time.Second, 30 * time.Second, 70 * time.Second} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(hangTime, " seed ", seed), func(t *testing.T) {
				n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(4)
				s := newStoppableSource(n, Contract{MinInterval: 2 * time.Second, IsUnversioned: seed%2 == 0}, 2*time.Second)
				n.restartAll(disks, s.descriptor)
				n.run(45 * time.Second)
				if isStopped {
					s.stoppedAt = n.now + hangTime
				}
				s.startHang(hangTime)
				n.run(hangTime + 2*time.Second)
				n.restartAll(disks, s.descriptor)
				check(t, s, disks)
				s.checkVersionLimit(t)
			})
		}
	}
}

// rejoin-3. Watchers dated the hang's requests at the start of the answered one, so they were counted again beside the fetcher's entries.
func TestFeedWithoutIntervalsContinuesWhenAllPeersRestartAfterAHang(t *testing.T) {
	t.Parallel()
	runRestartsAfterHang(t, false, func(t *testing.T, s *stoppableSource, _ []*testDisk) {
		s.network.run(time.Minute)
		s.requireCurrentVersion(t)
	})
}

func TestVersionThatEndsAHangKeepsItsLimitAcrossRestarts(t *testing.T) {
	t.Parallel()
	runRestartsAfterHang(t, true, func(_ *testing.T, s *stoppableSource, disks []*testDisk) {
		for range 12 {
			s.network.run(time.Minute)
			s.network.restartAll(disks, s.descriptor)
		}
	})
}

// In a few schedules, the three requests of a short hang are not counted after the restart.
func TestRequestsOfAShortHangCountAfterARestart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rejoin-3 (limit)", versionLimitFailure, func(t *testing.T) {
		const hangTime = 20 * time.Second
		for seed := uint64(0); seed < 300 && !t.Failed(); seed++ {
			n, disks := newSeededTestNetwork(t, seed, 0), newTestDisks(4)
			s := newStoppableSource(n, Contract{MinInterval: 2 * time.Second, IsUnversioned: seed%2 == 0}, 2*time.Second)
			n.restartAll(disks, s.descriptor)
			n.run(45 * time.Second)
			s.stoppedAt = n.now + hangTime
			s.startHang(hangTime)
			n.run(hangTime + 2*time.Second)
			for range 4 {
				n.restartAll(disks, s.descriptor)
				n.run(time.Minute)
			}
			s.checkVersionLimit(t)
		}
	})
}
