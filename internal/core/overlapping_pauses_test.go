package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// newSiblingFeeds returns feedCount feeds of one provider that 3 tabs watch.
func newSiblingFeeds(t *testing.T, contract Contract, feedCount int, isBatched bool) *batchedSource {
	n := newTestNetwork(t, 3)
	s := newBatchedSource(n, contract, feedCount)
	s.hasClock = true
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		return s.buildResponse([]driver.FetchItem{{Parameter: descriptor.Name}}).Items[0]
	}
	for _, feed := range s.feeds {
		if !isBatched {
			feed.descriptor.Batch.Limit = 0
		}
	}
	for _, tab := range n.tabs {
		s.subscribeFeeds(tab, s.feeds)
	}
	return s
}

// checkOverlappingPauses stops one feed for good, and another from startDelay later for pauseTime.
func checkOverlappingPauses(t *testing.T, contract Contract, isBatched bool, startDelay, pauseTime time.Duration) {
	s := newSiblingFeeds(t, contract, 2, isBatched)
	n, long, short := s.network, s.feeds[0], s.feeds[1]
	n.run(time.Minute)
	long.stoppedAt = n.now
	n.run(startDelay)
	short.stoppedAt = n.now
	n.run(pauseTime)
	short.stoppedAt = never
	n.run(9 * time.Minute)
	long.checkVersionLimit(t)
	// The ninth request of a batched feed can wait for one that its sibling needs.
	const maxGap = maxResumeDelay + driver.FreshnessBound
	times := append(long.requestTimes[long.getVersion()], n.now)
	for index := 1; index < len(times); index++ {
		if gap := times[index] - times[index-1]; gap > maxGap {
			t.Errorf("no request was made for %v, expected at most %v: the feed was requested at %v", gap, maxGap, times)
		}
	}
}

// quota-2.
func TestEndOfAnotherPauseLeavesTheReservedRequest(t *testing.T) {
	t.Parallel()
	for name, contract := range map[string]Contract{"declared": {Timing: record.TimingDeclared, Period: 4 * time.Second}, "blind": countedContracts["blind"], "default": {}} {
		for _, isBatched := range []bool{false, true} {
			for _, startDelay := range []time.Duration{30 * time.Second, time.Minute} {
				t.Run(fmt.Sprint(name, " batched ", isBatched, " ", startDelay), func(t *testing.T) {
					checkOverlappingPauses(t, contract, isBatched, startDelay, 100*time.Second)
				})
			}
		}
	}
}

// Until the request is made, this has the same inputs as a pause of the whole provider, whose end must wake the feed.
func TestFeedThatOutlastsACommonPauseIsRequestedEveryFiveMinutes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "quota-2", "no request was made for", func(t *testing.T) {
		for _, isBatched := range []bool{false, true} {
			checkOverlappingPauses(t, Contract{}, isBatched, 8*time.Second, 100*time.Second)
		}
	})
}
