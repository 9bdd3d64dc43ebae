package core

import (
	"testing"
	"time"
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
