package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// maxResumeDelay is the promised time from the end of a pause to the next request, with the time of one request.
const maxResumeDelay = 5*time.Minute + driver.FreshnessBound

// checkRequestGaps fails if the provider could have resumed, at any time from recoveredAt on, without a request for over maxResumeDelay.
func checkRequestGaps(s *coretest.StoppableSource, t *testing.T, recoveredAt core.Time) {
	t.Helper()
	times, previousAt := s.RequestTimes[s.GetVersion()], recoveredAt
	for _, at := range append(times, s.Network.Now) {
		if at-previousAt > maxResumeDelay {
			t.Errorf("no request was made for %v, expected at most %v: the feed stopped at %v, and was requested at %v", at-previousAt, maxResumeDelay, s.StoppedAt, times)
		}
		previousAt = max(previousAt, at)
	}
}

// outageInPause is an outage that starts delay after its feed has stopped.
type outageInPause struct {
	delay, duration time.Duration
	isHang          bool
}

// start stops s, and returns the time at which its provider recovers.
func (o outageInPause) start(s *coretest.StoppableSource) (recoveredAt core.Time) {
	n := s.Network
	s.StoppedAt, recoveredAt = n.Now, n.Now+o.delay+o.duration
	failedAt := n.Now + o.delay
	for _, tab := range n.Tabs {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			switch {
			case n.Now < failedAt || n.Now >= recoveredAt:
				return result, 0
			case o.isHang:
				return result, time.Hour
			}
			return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
		}
	}
	return recoveredAt
}

func startWatchedSource(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) *coretest.StoppableSource {
	n := coretest.NewNetwork(t, 3)
	s := newSource(n)
	for _, tab := range n.Tabs {
		tab.Subscribe(s.Descriptor, coretest.BuildSubscribeOptions(s.Descriptor))
	}
	n.Run(time.Minute)
	return s
}

func newFastDeclaredSource(n *coretest.Network) *coretest.StoppableSource {
	return coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}, 2*time.Second)
}

// final-6.
func TestPausedFeedIsRequestedEveryFiveMinutesAfterAnOutage(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for _, outage := range []outageInPause{
			{}, {0, 15 * time.Second, false}, {70 * time.Second, 90 * time.Second, false},
			{0, 15 * time.Second, true}, {25 * time.Second, 40 * time.Second, true}, {25 * time.Second, 90 * time.Second, true},
		} {
			t.Run(fmt.Sprint(outage), func(t *testing.T) {
				s := startWatchedSource(t, newSource)
				recoveredAt := outage.start(s)
				s.Network.Run(11 * time.Minute)
				if checkRequestGaps(s, t, recoveredAt); outage.isHang {
					checkVersionLimit(s, t)
				}
			})
		}
	})
}

// final-6. Without an outage the requests follow about 5, 20, 60, 150 and 315 s after the last version.
func TestOutageDoesNotUseUpTheRequestsOfAStoppedVersion(t *testing.T) {
	t.Parallel()
	for _, isHang := range []bool{false, true} {
		s := startWatchedSource(t, newFastDeclaredSource)
		recoveredAt := outageInPause{25 * time.Second, 90 * time.Second, isHang}.start(s)
		s.Network.Run(recoveredAt - s.Network.Now)
		s.StoppedAt = wire.Never
		s.Network.Run(time.Minute)
		requireCurrentVersion(s, t)
		checkVersionLimit(s, t)
	}
}

// The requests of a stopped version are minutes apart, so a device that fails each time must not make them all.
func TestStoppedFeedResumesBesideAFailingDevice(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		for _, delay := range []time.Duration{0, time.Hour} {
			s := startWatchedSource(t, newFastDeclaredSource)
			n := s.Network
			s.StoppedAt = n.Now
			n.Run(10 * time.Second)
			n.Tabs[index].AlterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
				return driver.FetchResult{Outcome: driver.OutcomeFailed}, delay
			}
			s.StoppedAt = wire.Never
			n.Run(75 * time.Second)
			requireCurrentVersion(s, t)
		}
	}
}

// checkPauseAfterOutage requires a new version within a minute after a pause that follows 15 s of failures.
func checkPauseAfterOutage(t *testing.T, pause time.Duration) {
	s := startWatchedSource(t, newFastDeclaredSource)
	n := s.Network
	n.Run(outageInPause{duration: 15 * time.Second}.start(s) + pause - n.Now)
	s.StoppedAt = wire.Never
	n.Run(time.Minute)
	requireCurrentVersion(s, t)
}

// final-5.
func TestFeedResumesSoonAfterAShortPauseThatFollowsAnOutage(t *testing.T) {
	t.Parallel()
	checkPauseAfterOutage(t, 25*time.Second)
}

func TestFeedResumesSoonAfterALongerPauseThatFollowsAnOutage(t *testing.T) {
	t.Parallel()
	checkPauseAfterOutage(t, 45*time.Second)
}

func TestFeedThatStopsDuringALongHangIsRequestedEveryFiveMinutes(t *testing.T) {
	t.Parallel()
	s := startWatchedSource(t, newFastDeclaredSource)
	recoveredAt := outageInPause{duration: 90 * time.Second, isHang: true}.start(s)
	s.Network.Run(11 * time.Minute)
	checkRequestGaps(s, t, recoveredAt)
}

// K19.
func TestPausedFeedIsRequestedEveryFiveMinutesAcrossARestartOfAllPeers(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*coretest.Network) *coretest.StoppableSource) {
		for seed, delay := range []time.Duration{30 * time.Second, 80 * time.Second, 200 * time.Second, 400 * time.Second, 1000 * time.Second} {
			n, disks := coretest.NewSeededNetwork(t, uint64(seed), 0), coretest.NewDisks(4)
			s := newSource(n)
			n.RestartAll(disks, s.Descriptor)
			n.Run(time.Minute)
			s.StoppedAt = n.Now
			n.Run(delay)
			n.RestartAll(disks, s.Descriptor)
			n.Run(11 * time.Minute)
			checkRequestGaps(s, t, s.StoppedAt)
			checkVersionLimit(s, t)
		}
	})
}

// K19. The sides of the split use seven requests within its minute, and the eighth follows its end.
func TestPausedFeedIsRequestedEveryFiveMinutesAfterASplit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K19 (split)", "no request was made for", func(t *testing.T) {
		for seed := uint64(0); seed < 30 && !t.Failed(); seed++ {
			n := coretest.NewSeededNetwork(t, seed, 6)
			s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
			n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute)
			n.IsCut = func(from, to *coretest.Tab) bool { return from.Index%2 != to.Index%2 }
			n.Run(30 * time.Second)
			s.StoppedAt = n.Now
			n.Run(time.Minute)
			n.IsCut = nil
			n.Run(10 * time.Minute)
			checkRequestGaps(s, t, s.StoppedAt)
		}
	})
}
