package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// startHang makes the provider of s queue all requests for duration, and then answer them with the version of that time.
func startHang(s *coretest.StoppableSource, duration time.Duration) {
	n := s.Network
	recoveredAt := n.Now + duration
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		servedAt := max(n.Now, recoveredAt)
		version := s.FirstVersion + uint64((min(servedAt, s.StoppedAt)-s.StartedAt)/s.Period)
		s.RequestTimes[version] = append(s.RequestTimes[version], servedAt)
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), AsOf: coretest.Epoch + servedAt.Milliseconds()}
	}
	for _, tab := range n.ListRunning() {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			return result, max(recoveredAt-n.Now, 0)
		}
	}
}

// runRestartsAfterHang calls check after a hang and a restart of all tabs 2 s after it. If IsStopped, the version that ends the hang is the last.
func runRestartsAfterHang(t *testing.T, isStopped bool, check func(t *testing.T, s *coretest.StoppableSource, disks []*coretest.Disk)) {
	for _, hangTime := range []time.Duration{20 * time.Second, 30 * time.Second, 70 * time.Second} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(hangTime, " seed ", seed), func(t *testing.T) {
				n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(4)
				s := coretest.NewStoppableSource(n, core.Contract{MinInterval: 2 * time.Second, IsUnversioned: seed%2 == 0}, 2*time.Second)
				n.RestartAll(disks, s.Descriptor)
				n.Run(45 * time.Second)
				if isStopped {
					s.StoppedAt = n.Now + hangTime
				}
				startHang(s, hangTime)
				n.Run(hangTime + 2*time.Second)
				n.RestartAll(disks, s.Descriptor)
				check(t, s, disks)
				checkVersionLimit(s, t)
			})
		}
	}
}

// rejoin-3. Watchers dated the hang's requests at the start of the answered one, so they were counted again beside the fetcher's entries.
func TestFeedWithoutIntervalsContinuesWhenAllPeersRestartAfterAHang(t *testing.T) {
	t.Parallel()
	runRestartsAfterHang(t, false, func(t *testing.T, s *coretest.StoppableSource, _ []*coretest.Disk) {
		s.Network.Run(time.Minute)
		requireCurrentVersion(s, t)
	})
}

func TestVersionThatEndsAHangKeepsItsLimitAcrossRestarts(t *testing.T) {
	t.Parallel()
	runRestartsAfterHang(t, true, func(_ *testing.T, s *coretest.StoppableSource, disks []*coretest.Disk) {
		for range 12 {
			s.Network.Run(time.Minute)
			s.Network.RestartAll(disks, s.Descriptor)
		}
	})
}

func TestRequestsOfAShortHangCountAfterARestart(t *testing.T) {
	t.Parallel()
	const hangTime = 20 * time.Second
	for seed := uint64(0); seed < 300 && !t.Failed(); seed++ {
		n, disks := coretest.NewSeededNetwork(t, seed, 0), coretest.NewDisks(4)
		s := coretest.NewStoppableSource(n, core.Contract{MinInterval: 2 * time.Second, IsUnversioned: seed%2 == 0}, 2*time.Second)
		n.RestartAll(disks, s.Descriptor)
		n.Run(45 * time.Second)
		s.StoppedAt = n.Now + hangTime
		startHang(s, hangTime)
		n.Run(hangTime + 2*time.Second)
		for range 4 {
			n.RestartAll(disks, s.Descriptor)
			n.Run(time.Minute)
		}
		checkVersionLimit(s, t)
	}
}
