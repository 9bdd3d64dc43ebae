package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

const versionLimitFailure = "was requested over 8 times"

func TestFeedThatNeverChangesKeepsTheAverageWithoutAnAllowance(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K17", "requests for one update", func(t *testing.T) {
		n := coretest.NewNetwork(t, 3)
		n.SubscribeAll(coretest.NewStoppableSource(n, countedContracts["blind"], time.Hour).Descriptor)
		if count := n.CountRequests(10 * time.Minute); count > 1 {
			t.Errorf("%d requests for one update, expected at most 1.5", count)
		}
	})
}

func TestFirstRequestsOfAnOutageAreFiveSecondsApart(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K18", "after a Retry-After of 10s", func(t *testing.T) {
		n := coretest.NewNetwork(t, 8)
		n.SubscribeAll(coretest.NewDescriptor("eth"))
		n.Run(20 * time.Second)
		n.Respond = func(*core.Descriptor) driver.FetchResult {
			return driver.FetchResult{Outcome: driver.OutcomeThrottled, RetryAfter: 10 * time.Second}
		}
		n.RequestTimes = nil
		n.Run(40 * time.Second)
		for index, at := range n.RequestTimes[1:] {
			if gap := at - n.RequestTimes[index]; gap < 5*time.Second {
				t.Errorf("a request came %v after a Retry-After of 10s, expected at least 5s", gap)
			}
		}
	})
}

func TestFeedThatResumesIsFoundWithinTheFreshnessBound(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K25", "no request followed", func(t *testing.T) {
		n := coretest.NewNetwork(t, 3)
		s := coretest.NewStoppableSource(n, countedContracts["declared"], 4*time.Second)
		n.SubscribeAll(s.Descriptor)
		n.Run(time.Minute)
		s.StoppedAt = n.Now
		n.Run(200 * time.Second)
		s.StoppedAt = wire.Never
		if n.CountRequests(driver.FreshnessBound) == 0 {
			t.Errorf("no request followed the end of the pause within %v", driver.FreshnessBound)
		}
	})
}
