package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// maxResumeDelay is the promised time from the end of a pause to the next request, with the time of one request.
const maxResumeDelay = 5*time.Minute + driver.FreshnessBound

// checkRequestGaps fails if the provider could have resumed, at any time from recoveredAt on, without a request for over maxResumeDelay.
func (s *stoppableSource) checkRequestGaps(t *testing.T, recoveredAt Time) {
	t.Helper()
	times, previousAt := s.requestTimes[s.getVersion()], recoveredAt
	for _, at := range append(times, s.network.now) {
		if at-previousAt > maxResumeDelay {
			t.Errorf("no request was made for %v, expected at most %v: the feed stopped at %v, and was requested at %v", at-previousAt, maxResumeDelay, s.stoppedAt, times)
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
func (o outageInPause) start(s *stoppableSource) (recoveredAt Time) {
	n := s.network
	s.stoppedAt, recoveredAt = n.now, n.now+o.delay+o.duration
	failedAt := n.now + o.delay
	for _, tab := range n.tabs {
		tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			switch {
			case n.now < failedAt || n.now >= recoveredAt:
				return result, 0
			case o.isHang:
				return result, time.Hour
			}
			return driver.FetchResult{Outcome: driver.OutcomeFailed}, 0
		}
	}
	return recoveredAt
}

func startWatchedSource(t *testing.T, newSource func(*testNetwork) *stoppableSource) *stoppableSource {
	n := newTestNetwork(t, 3)
	s := newSource(n)
	for _, tab := range n.tabs {
		tab.subscribe(s.descriptor, buildSubscribeOptions(s.descriptor))
	}
	n.run(time.Minute)
	return s
}

func newFastDeclaredSource(n *testNetwork) *stoppableSource {
	return newStoppableSource(n, Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}, 2*time.Second)
}

// final-6.
func TestPausedFeedIsRequestedEveryFiveMinutesAfterAnOutage(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for _, outage := range []outageInPause{
			{}, {0, 15 * time.Second, false}, {70 * time.Second, 90 * time.Second, false},
			{0, 15 * time.Second, true}, {25 * time.Second, 40 * time.Second, true}, {25 * time.Second, 90 * time.Second, true},
		} {
			t.Run(fmt.Sprint(outage), func(t *testing.T) {
				s := startWatchedSource(t, newSource)
				recoveredAt := outage.start(s)
				s.network.run(11 * time.Minute)
				if s.checkRequestGaps(t, recoveredAt); outage.isHang {
					s.checkVersionLimit(t)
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
		s.network.run(recoveredAt - s.network.now)
		s.stoppedAt = never
		s.network.run(time.Minute)
		s.requireCurrentVersion(t)
		s.checkVersionLimit(t)
	}
}

// The requests of a stopped version are minutes apart, so a device that fails each time must not make them all.
func TestStoppedFeedResumesBesideAFailingDevice(t *testing.T) {
	t.Parallel()
	for index := range 3 {
		for _, delay := range []time.Duration{0, time.Hour} {
			s := startWatchedSource(t, newFastDeclaredSource)
			n := s.network
			s.stoppedAt = n.now
			n.run(10 * time.Second)
			n.tabs[index].alterResponse = func(driver.FetchResult) (driver.FetchResult, time.Duration) {
				return driver.FetchResult{Outcome: driver.OutcomeFailed}, delay
			}
			s.stoppedAt = never
			n.run(75 * time.Second)
			s.requireCurrentVersion(t)
		}
	}
}

// checkPauseAfterOutage requires a new version within a minute after a pause that follows 15 s of failures.
func checkPauseAfterOutage(t *testing.T, pause time.Duration) {
	s := startWatchedSource(t, newFastDeclaredSource)
	n := s.network
	n.run(outageInPause{duration: 15 * time.Second}.start(s) + pause - n.now)
	s.stoppedAt = never
	n.run(time.Minute)
	s.requireCurrentVersion(t)
}

// final-5.
func TestFeedResumesSoonAfterAShortPauseThatFollowsAnOutage(t *testing.T) {
	t.Parallel()
	checkPauseAfterOutage(t, 25*time.Second)
}

// The failures leave two requests for 10 minutes: one for a short pause, and one after 5 minutes.
func TestFeedResumesSoonAfterALongerPauseThatFollowsAnOutage(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "final-5", "does not show version", func(t *testing.T) { checkPauseAfterOutage(t, 45*time.Second) })
}

// Until an answer shows the pause, the requests are those for a provider that hangs and publishes.
func TestFeedThatStopsDuringALongHangIsRequestedEveryFiveMinutes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "final-6", "no request was made for", func(t *testing.T) {
		s := startWatchedSource(t, newFastDeclaredSource)
		recoveredAt := outageInPause{duration: 90 * time.Second, isHang: true}.start(s)
		s.network.run(11 * time.Minute)
		s.checkRequestGaps(t, recoveredAt)
	})
}

// K19.
func TestPausedFeedIsRequestedEveryFiveMinutesAcrossARestartOfAllPeers(t *testing.T) {
	runCountedCases(t, func(t *testing.T, newSource func(*testNetwork) *stoppableSource) {
		for seed, delay := range []time.Duration{30 * time.Second, 80 * time.Second, 200 * time.Second, 400 * time.Second, 1000 * time.Second} {
			n, disks := newSeededTestNetwork(t, uint64(seed), 0), newTestDisks(4)
			s := newSource(n)
			n.restartAll(disks, s.descriptor)
			n.run(time.Minute)
			s.stoppedAt = n.now
			n.run(delay)
			n.restartAll(disks, s.descriptor)
			n.run(11 * time.Minute)
			s.checkRequestGaps(t, s.stoppedAt)
			s.checkVersionLimit(t)
		}
	})
}

// K19. The sides of the split use seven requests within its minute, and the eighth follows its end.
func TestPausedFeedIsRequestedEveryFiveMinutesAfterASplit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K19 (split)", "no request was made for", func(t *testing.T) {
		for seed := uint64(0); seed < 30 && !t.Failed(); seed++ {
			n := newSeededTestNetwork(t, seed, 6)
			s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
			n.subscribeAll(s.descriptor)
			n.run(time.Minute)
			n.isCut = func(from, to *testTab) bool { return from.index%2 != to.index%2 }
			n.run(30 * time.Second)
			s.stoppedAt = n.now
			n.run(time.Minute)
			n.isCut = nil
			n.run(10 * time.Minute)
			s.checkRequestGaps(t, s.stoppedAt)
		}
	})
}
