package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// resume-2. The feeds have no longest interval, and never pause.
func TestHealthyDefaultBatchContinuesAfterShortSplits(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := coretest.NewSeededNetwork(t, seed, 4)
		s := newBatchedSource(n, core.Contract{}, 4)
		s.hasClock = seed%2 == 0
		for _, feed := range s.feeds {
			s.randomizeIntervals(feed)
		}
		for _, tab := range n.Tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		n.Run(45 * time.Second)
		for range 3 {
			n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index < 2) != (to.Index < 2) }
			n.Run(15 * time.Second)
			n.IsCut = nil
			n.Run(20 * time.Second)
		}
		n.Run(140 * time.Second)
		if count := countOutdatedFeeds(n.Tabs[0], s.feeds, 10); count > 0 {
			t.Errorf("seed %d: %d feeds are over 10 versions behind, expected 0", seed, count)
		}
		s.checkVersionLimits(t)
	}
}

// resume-3. Each request finds more updates than it costs with its hops.
func TestRedirectedBatchOfSeveralFeedsIsNotPaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		contract            core.Contract
		feedCount, hopCount int
		maxGap              time.Duration
	}{
		"default":  {core.Contract{}, 20, 2, 20 * time.Second},
		"declared": {core.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}, 5, 3, 9 * time.Second},
	} {
		n := coretest.NewNetwork(t, 3)
		s := newBatchedSource(n, test.contract, test.feedCount)
		s.hasClock = true
		for _, tab := range n.Tabs {
			tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
				for _, q := range tab.Peer.Fetch.Fetcher.Requests {
					for range test.hopCount {
						tab.Peer.CountExtraRequest(q.ID)
					}
				}
				return result, 0
			}
			s.subscribeFeeds(tab, s.feeds)
		}
		n.Run(4 * time.Minute)
		times := append(n.RequestTimes, n.Now)
		for index := 1; index < len(times); index++ {
			if gap := times[index] - times[index-1]; gap > test.maxGap {
				t.Fatalf("%s: no request for %v before %v, expected a gap of at most %v", name, gap, times[index], test.maxGap)
			}
		}
	}
}
