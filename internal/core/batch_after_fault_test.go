package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// resume-2. The feeds have no longest interval, and never pause.
func TestHealthyDefaultBatchContinuesAfterShortSplits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := newSeededTestNetwork(t, seed, 4)
		s := newBatchedSource(n, Contract{}, 4)
		s.hasClock = seed%2 == 0
		for _, feed := range s.feeds {
			s.randomizeIntervals(feed)
		}
		for _, tab := range n.tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		n.run(45 * time.Second)
		for range 3 {
			n.isCut = func(from, to *testTab) bool { return (from.index < 2) != (to.index < 2) }
			n.run(15 * time.Second)
			n.isCut = nil
			n.run(20 * time.Second)
		}
		n.run(140 * time.Second)
		if count := countOutdatedFeeds(n.tabs[0], s.feeds, 10); count > 0 {
			t.Errorf("seed %d: %d feeds are over 10 versions behind, expected 0", seed, count)
		}
		s.checkVersionLimits(t)
	}
}

// resume-3. Each request finds more updates than it costs with its hops.
func TestRedirectedBatchOfSeveralFeedsIsNotPaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		contract            Contract
		feedCount, hopCount int
		maxGap              time.Duration
	}{
		"default":  {Contract{}, 20, 2, 20 * time.Second},
		"declared": {Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}, 5, 3, 9 * time.Second},
	} {
		n := newTestNetwork(t, 3)
		s := newBatchedSource(n, test.contract, test.feedCount)
		s.hasClock = true
		for _, tab := range n.tabs {
			tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				for _, q := range tab.peer.fetch.Fetcher.Requests {
					for range test.hopCount {
						tab.peer.CountExtraRequest(q.ID)
					}
				}
				return result, 0
			}
			s.subscribeFeeds(tab, s.feeds)
		}
		n.run(4 * time.Minute)
		times := append(n.requestTimes, n.now)
		for index := 1; index < len(times); index++ {
			if gap := times[index] - times[index-1]; gap > test.maxGap {
				t.Fatalf("%s: no request for %v before %v, expected a gap of at most %v", name, gap, times[index], test.maxGap)
			}
		}
	}
}
