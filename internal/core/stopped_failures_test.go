package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestFailuresCountTowardAVersionThatIsKnownToHaveStopped(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 6)
	s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
	n.subscribeAll(s.descriptor)
	n.run(time.Minute + 2*time.Second)
	respond := n.respond
	s.stoppedAt = n.now
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := respond(descriptor)
		if elapsed := n.now - s.stoppedAt; elapsed > 40*time.Second && elapsed < 3*time.Minute {
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		return result
	}
	n.run(9 * time.Minute)
	s.checkVersionLimit(t)
	s.stoppedAt = never
	n.run(5 * time.Minute)
	s.requireCurrentVersion(t)
}

// The last answer before the outage can be overdue, but younger than twice the longest interval.
func TestFailuresCountTowardAVersionThatWasOverdueBeforeThem(t *testing.T) {
	t.Parallel()
	for period := 2 * time.Second; period <= 12*time.Second; period += 2 * time.Second {
		for _, outageDelay := range []time.Duration{35 * time.Second, 50 * time.Second} {
			n := newTestNetwork(t, 6)
			s := newStoppableSource(n, Contract{Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}, period)
			respond := n.respond
			n.respond = func(descriptor *Descriptor) driver.FetchResult {
				result := respond(descriptor)
				if elapsed := n.now - s.stoppedAt - outageDelay; s.stoppedAt != never && elapsed > 0 && elapsed < 40*time.Second {
					return driver.FetchResult{Outcome: driver.OutcomeFailed}
				}
				result.PublishedAt = testEpoch + min(n.now, s.stoppedAt).Truncate(period).Milliseconds()
				result.NextAt = result.PublishedAt + period.Milliseconds()
				return result
			}
			n.subscribeAll(s.descriptor)
			n.run(2 * time.Minute)
			s.stoppedAt = n.now
			n.run(9 * time.Minute)
			s.checkVersionLimit(t)
			s.stoppedAt = never
			n.run(5 * time.Minute)
			s.requireCurrentVersion(t)
		}
	}
}
