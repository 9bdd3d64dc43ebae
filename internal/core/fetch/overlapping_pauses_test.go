package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// newSiblingFeeds returns feedCount feeds of one provider that 3 tabs watch.
func newSiblingFeeds(t *testing.T, contract core.Contract, feedCount int, isBatched bool) *batchedSource {
	n := coretest.NewNetwork(t, 3)
	s := newBatchedSource(n, contract, feedCount)
	s.hasClock = true
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		return s.buildResponse([]driver.FetchItem{{Parameter: descriptor.Name}}).Items[0]
	}
	for _, feed := range s.feeds {
		if !isBatched {
			feed.Descriptor.Batch.Limit = 0
		}
	}
	for _, tab := range n.Tabs {
		s.subscribeFeeds(tab, s.feeds)
	}
	return s
}

// checkOverlappingPauses stops one feed for good, and another from startDelay later for pauseTime.
func checkOverlappingPauses(t *testing.T, contract core.Contract, isBatched bool, startDelay, pauseTime time.Duration) {
	s := newSiblingFeeds(t, contract, 2, isBatched)
	n, long, short := s.network, s.feeds[0], s.feeds[1]
	n.Run(time.Minute)
	long.StoppedAt = n.Now
	n.Run(startDelay)
	short.StoppedAt = n.Now
	n.Run(pauseTime)
	short.StoppedAt = wire.Never
	n.Run(9 * time.Minute)
	checkVersionLimit(long, t)
	// The ninth request of a batched feed can wait for one that its sibling needs.
	const maxGap = maxResumeDelay + driver.FreshnessBound
	times := append(long.RequestTimes[long.GetVersion()], n.Now)
	for index := 1; index < len(times); index++ {
		if gap := times[index] - times[index-1]; gap > maxGap {
			t.Errorf("no request was made for %v, expected at most %v: the feed was requested at %v", gap, maxGap, times)
		}
	}
}

// quota-2.
func TestEndOfAnotherPauseLeavesTheReservedRequest(t *testing.T) {
	t.Parallel()
	for name, contract := range map[string]core.Contract{"declared": {Timing: record.TimingDeclared, Period: 4 * time.Second}, "blind": countedContracts["blind"], "default": {}} {
		for _, isBatched := range []bool{false, true} {
			for _, startDelay := range []time.Duration{30 * time.Second, time.Minute} {
				t.Run(fmt.Sprint(name, " batched ", isBatched, " ", startDelay), func(t *testing.T) {
					checkOverlappingPauses(t, contract, isBatched, startDelay, 100*time.Second)
				})
			}
		}
	}
}

// Until the request is made, this has the same inputs as a pause of the whole provider, whose end must resume the feed.
func TestFeedThatOutlastsACommonPauseIsRequestedEveryFiveMinutes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "quota-2", "no request was made for", func(t *testing.T) {
		for _, isBatched := range []bool{false, true} {
			checkOverlappingPauses(t, core.Contract{}, isBatched, 8*time.Second, 100*time.Second)
		}
	})
}
