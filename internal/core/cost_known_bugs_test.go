package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

const versionLimitFailure = "was requested over 8 times"

func TestFeedThatNeverChangesKeepsTheAverageWithoutAnAllowance(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K17", "requests for one update", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		n.subscribeAll(newStoppableSource(n, countedContracts["blind"], time.Hour).descriptor)
		if count := n.countRequests(10 * time.Minute); count > 1 {
			t.Errorf("%d requests for one update, expected at most 1.5", count)
		}
	})
}

func TestFirstRequestsOfAnOutageAreFiveSecondsApart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K18", "after a Retry-After of 10s", func(t *testing.T) {
		n := newTestNetwork(t, 8)
		n.subscribeAll(newTestDescriptor("eth"))
		n.run(20 * time.Second)
		n.respond = func(*Descriptor) driver.FetchResult {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 10 * time.Second}
		}
		n.requestTimes = nil
		n.run(40 * time.Second)
		for index, at := range n.requestTimes[1:] {
			if gap := at - n.requestTimes[index]; gap < 5*time.Second {
				t.Errorf("a request came %v after a Retry-After of 10s, expected at least 5s", gap)
			}
		}
	})
}

func TestFeedThatResumesIsFoundWithinTheFreshnessBound(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K25", "no request followed", func(t *testing.T) {
		n := newTestNetwork(t, 3)
		s := newStoppableSource(n, countedContracts["declared"], 4*time.Second)
		n.subscribeAll(s.descriptor)
		n.run(time.Minute)
		s.stoppedAt = n.now
		n.run(200 * time.Second)
		s.stoppedAt = never
		if n.countRequests(driver.FreshnessBound) == 0 {
			t.Errorf("no request followed the end of the pause within %v", driver.FreshnessBound)
		}
	})
}
