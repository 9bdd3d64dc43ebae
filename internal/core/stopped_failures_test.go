package core

import (
	"testing"
	"time"
)

func TestFailuresCountTowardAVersionThatIsKnownToHaveStopped(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
	n.subscribeAll(s.descriptor)
	n.run(time.Minute + 2*time.Second)
	respond := n.respond
	s.stoppedAt = n.now
	n.respond = func(descriptor *Descriptor) FetchResult {
		result := respond(descriptor)
		if elapsed := n.now - s.stoppedAt; elapsed > 40*time.Second && elapsed < 3*time.Minute {
			return FetchResult{Outcome: OutcomeFailed}
		}
		return result
	}
	n.run(9 * time.Minute)
	s.checkVersionLimit(t)
	s.stoppedAt = never
	n.run(5 * time.Minute)
	s.requireCurrentVersion(t)
}
