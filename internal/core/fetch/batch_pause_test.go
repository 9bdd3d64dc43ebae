package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// pauseBlindBatch runs 20 blind feeds of one source, which all publish nothing while duringPause runs.
func pauseBlindBatch(n *coretest.Network, duringPause func()) *batchedSource {
	s := newBatchedSource(n, countedContracts["blind"], 20)
	s.hasClock = true
	for _, feed := range s.feeds {
		s.randomizeIntervals(feed)
	}
	for _, tab := range n.Tabs {
		s.subscribeFeeds(tab, s.feeds)
	}
	n.Run(time.Minute)
	for _, feed := range s.feeds {
		feed.StoppedAt = n.Now
	}
	duringPause()
	for _, feed := range s.feeds {
		feed.StoppedAt = wire.Never
	}
	return s
}

// checkResumption fails unless each feed shows a new version within 5 minutes, and the time of one request, after its pause.
func (s *batchedSource) checkResumption(t *testing.T) {
	t.Helper()
	const limit = 5*time.Minute + driver.FreshnessBound
	if delay := measureLongestDelay(s.network, s.network.Tabs[0], s.feeds, limit+time.Minute); delay > limit {
		t.Errorf("an update took %v after the pause, expected at most %v", delay, limit)
	}
	s.checkVersionLimits(t)
}

func TestBlindBatchResumesWithinFiveMinutesAfterAPauseOfItsProvider(t *testing.T) {
	t.Parallel()
	for seed, pause := range []time.Duration{8 * time.Second, 100 * time.Second, 330 * time.Second} {
		n := coretest.NewSeededNetwork(t, uint64(seed), 3)
		pauseBlindBatch(n, func() { n.Run(pause) }).checkResumption(t)
	}
}

func TestBlindBatchResumesWithinAMinuteAfterAShortPause(t *testing.T) {
	t.Parallel()
	for seed, pause := range []time.Duration{8 * time.Second, 35 * time.Second} {
		n := coretest.NewSeededNetwork(t, uint64(seed), 3)
		s := pauseBlindBatch(n, func() { n.Run(pause) })
		if delay := measureLongestDelay(n, n.Tabs[0], s.feeds, 90*time.Second); delay > time.Minute {
			t.Errorf("an update took %v after a pause of %v, expected at most 1m", delay, pause)
		}
		s.checkVersionLimits(t)
	}
}

func TestCrashOfAnIdlePeerDoesNotLengthenAShortPauseOfABatch(t *testing.T) {
	t.Parallel()
	checkPauseAfterCrash(t, 35*time.Second)
}

func TestCrashOfAnIdlePeerDoesNotLengthenALongerPauseOfABatch(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "load-5", "after the pause", func(t *testing.T) { checkPauseAfterCrash(t, 130*time.Second) })
}

// checkPauseAfterCrash starts the pause 4 s after the crash. Without the crash, a request follows about 60 and 150 s after its start.
func checkPauseAfterCrash(t *testing.T, pause time.Duration) {
	for seed, period := range []time.Duration{2 * time.Second, 5 * time.Second} {
		n := coretest.NewSeededNetwork(t, uint64(seed), 6)
		s := newBatchedSource(n, core.Contract{Timing: record.TimingDeclared, Period: period, Jitter: 200 * time.Millisecond}, 4)
		for _, feed := range s.feeds {
			feed.Period, feed.StoppedAt = period, n.Now+64*time.Second
		}
		for _, tab := range n.Tabs[:5] {
			s.subscribeFeeds(tab, s.feeds)
		}
		n.Run(time.Minute)
		n.Tabs[5].IsStopped = true
		n.Run(4*time.Second + pause)
		for _, feed := range s.feeds {
			feed.StoppedAt = wire.Never
		}
		if delay := measureLongestDelay(n, n.Tabs[0], s.feeds, time.Minute); delay > 35*time.Second {
			t.Errorf("period %v: an update took %v after the pause, expected at most 35s", period, delay)
		}
		s.checkVersionLimits(t)
	}
}

// K19. The versions are overdue when the split starts, and their next requests are due during it.
func TestBlindBatchResumesWithinFiveMinutesAfterASplitInItsPause(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		n := coretest.NewSeededNetwork(t, seed, 6)
		pauseBlindBatch(n, func() {
			n.Run(25 * time.Second)
			n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index < 4) != (to.Index < 4) }
			n.Run(time.Minute)
			n.IsCut = nil
			n.Run(40 * time.Second)
		}).checkResumption(t)
	}
}

// The sides can use all 8 requests of a version before either knows that it has paused. It stops at the first seed that fails.
func TestBlindBatchResumesWithinFiveMinutesAfterAPauseInASplit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K19 (split)", "after the pause", func(t *testing.T) {
		for seed := uint64(1); seed <= 30 && !t.Failed(); seed++ {
			n := coretest.NewSeededNetwork(t, seed, 6)
			pauseBlindBatch(n, func() {
				n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index < 4) != (to.Index < 4) }
				n.Run(time.Minute)
				n.IsCut = nil
				n.Run(40 * time.Second)
			}).checkResumption(t)
		}
	})
}
