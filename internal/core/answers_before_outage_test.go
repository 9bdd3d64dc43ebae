package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// No answer shows the pause before the failures, which with the first answer after them leave fewer than two requests.
func TestAnswersBeforeAShortOutageCountWithItsFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		for _, delay := range []time.Duration{6 * time.Second, 10 * time.Second} {
			n := newSeededTestNetwork(t, seed, 3)
			s := newStoppableSource(n, countedContracts["blind"], 4*time.Second)
			n.subscribeAll(s.descriptor)
			n.run(time.Minute)
			outageInPause{delay, 12 * time.Second, false}.start(s)
			n.run(9 * time.Minute)
			s.checkVersionLimit(t)
			s.stoppedAt = never
			n.run(5 * time.Minute)
			s.requireCurrentVersion(t)
		}
	}
}

// budget-1. One missed slot gives a timed feed three answers before the outage.
func TestTimedFeedResumesSoonAfterAStallAndAShortOutage(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		n := newSeededTestNetwork(t, seed, 3)
		s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
		id := n.subscribeAll(s.descriptor)
		n.run(time.Minute)
		n.run(outageInPause{5 * time.Second, 10 * time.Second, false}.start(s) - n.now + 8*time.Second)
		version := s.getVersion()
		s.stoppedAt = never
		if n.run(100 * time.Second); n.tabs[0].values[id].Record.Version <= version {
			t.Errorf("seed %d: no version after %d shows within 100 s", seed, version)
		}
	}
}

func TestAnswersOfATimedFeedBeforeAShortOutageCountWithItsFailures(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15 (short outage)", versionLimitFailure, func(t *testing.T) {
		for seed := range uint64(4) {
			for _, delay := range []time.Duration{5 * time.Second, 6 * time.Second, 8 * time.Second} {
				n := newSeededTestNetwork(t, seed, 3)
				s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
				n.subscribeAll(s.descriptor)
				n.run(time.Minute)
				outageInPause{delay, 12 * time.Second, false}.start(s)
				n.run(9 * time.Minute)
				s.checkVersionLimit(t)
			}
		}
	})
}
