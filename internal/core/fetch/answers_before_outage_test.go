package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// No answer shows the pause before the failures, which with the first answer after them leave fewer than two requests.
func TestAnswersBeforeAShortOutageCountWithItsFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, delay := range []time.Duration{6 * time.Second, 10 * time.Second} {
			n := coretest.NewSeededNetwork(t, seed, 3)
			s := coretest.NewStoppableSource(n, countedContracts["blind"], 4*time.Second)
			n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute)
			outageInPause{delay, 12 * time.Second, false}.start(s)
			n.Run(9 * time.Minute)
			checkVersionLimit(s, t)
			s.StoppedAt = wire.Never
			n.Run(5 * time.Minute)
			requireCurrentVersion(s, t)
		}
	}
}

// budget-1. One missed slot gives a timed feed three answers before the outage.
func TestTimedFeedResumesSoonAfterAStallAndAShortOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n := coretest.NewSeededNetwork(t, seed, 3)
		s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		id := n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute)
		n.Run(outageInPause{5 * time.Second, 10 * time.Second, false}.start(s) - n.Now + 8*time.Second)
		version := s.GetVersion()
		s.StoppedAt = wire.Never
		if n.Run(100 * time.Second); n.Tabs[0].Values[id].Record.Version <= version {
			t.Errorf("seed %d: no version after %d shows within 100 s", seed, version)
		}
	}
}

func TestAnswersOfATimedFeedBeforeAShortOutageCountWithItsFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, delay := range []time.Duration{5 * time.Second, 6 * time.Second, 8 * time.Second} {
			n := coretest.NewSeededNetwork(t, seed, 3)
			s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
			n.SubscribeAll(s.Descriptor)
			n.Run(time.Minute)
			outageInPause{delay, 12 * time.Second, false}.start(s)
			n.Run(9 * time.Minute)
			checkVersionLimit(s, t)
		}
	}
}
