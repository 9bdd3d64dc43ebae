package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// checkCountAfterOutage stops a feed, and fails every request until failureCount have failed.
func checkCountAfterOutage(t *testing.T, failureCount int) {
	n := newTestNetwork(t, 6)
	s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
	n.subscribeAll(s.descriptor)
	n.run(time.Minute + 2*time.Second)
	respond, failedCount := n.respond, 0
	s.stoppedAt = n.now
	n.respond = func(descriptor *Descriptor) FetchResult {
		result := respond(descriptor)
		if failedCount < failureCount {
			failedCount++
			return FetchResult{Outcome: OutcomeThrottled, RetryAfter: time.Second}
		}
		return result
	}
	n.run(9 * time.Minute)
	s.checkVersionLimit(t)
	s.stoppedAt = never
	n.run(10 * time.Minute)
	s.requireCurrentVersion(t)
}

func TestFailuresOfAShortOutageCountTowardAStoppedVersion(t *testing.T) {
	t.Parallel()
	checkCountAfterOutage(t, schedule.MaxRequestsPerVersion/2)
}

func TestFailuresOfALongOutageCountTowardAStoppedVersion(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K15", versionLimitFailure, func(t *testing.T) { checkCountAfterOutage(t, schedule.MaxRequestsPerVersion) })
}
