package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// rejoin-4. Half of the answers lag by 9 s from 10 s before a split of 5 and 2 tabs until its end.
func TestBatchContinuesAfterLaggingAnswersDuringASplit(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rejoin-4", "are over 3 versions behind", func(t *testing.T) {
		const lag, lagStart, splitStart, splitEnd = 9 * time.Second, 40 * time.Second, 50 * time.Second, 80 * time.Second
		for seed := uint64(0); seed < 100 && !t.Failed(); seed++ {
			n := newSeededTestNetwork(t, seed, 7)
			s := newBatchedSource(n, countedContracts["declared"], 5)
			s.hasClock = true
			n.respondToBatch = func(items []driver.FetchItem) driver.FetchResult {
				result := s.buildResponse(items)
				result.Date = testEpoch + n.now.Truncate(time.Second).Milliseconds()
				for index := range result.Items {
					item, dataAt, period := &result.Items[index], n.now-lag, s.feeds[0].period
					if n.now > lagStart && n.now < splitEnd && n.random.Float64() < 0.5 {
						item.Version = uint64(dataAt/period) + 1
						item.Content, item.AsOf = fmt.Append(nil, item.Version), testEpoch+dataAt.Milliseconds()
						item.PublishedAt = testEpoch + int64(item.Version-1)*period.Milliseconds()
					}
				}
				return result
			}
			for _, index := range []int{0, 1, 6} {
				s.subscribeFeeds(n.tabs[index], s.feeds)
			}
			n.run(splitStart - n.now)
			n.isCut = func(from, to *testTab) bool { return (from.index < 5) != (to.index < 5) }
			n.run(splitEnd - n.now)
			n.isCut = nil
			n.run(150 * time.Second)
			if count := countOutdatedFeeds(n.tabs[0], s.feeds, 3); count > 0 {
				t.Errorf("seed %d: %d feeds are over 3 versions behind, expected 0", seed, count)
			}
		}
	})
}

// rejoin-5. The first tab that founds a mesh after the pause claims the share, whichever side it is on.
func TestLargerSideRejoinsAfterASplitDuringACommonPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rejoin-5", "only the smaller side is joined", func(t *testing.T) {
		isJoined := func(tab *testTab) bool { return tab.peer.GetStats().IsJoined }
		for seed := range uint64(300) {
			n := newSeededTestNetwork(t, seed, 7)
			n.loss = 0.02
			n.run(40 * time.Second)
			n.isCut = func(from, to *testTab) bool { return (from.index < 2) != (to.index < 2) }
			n.pauseTabs(time.Duration(8+seed%5)*time.Second, n.tabs...)
			n.run(70 * time.Second)
			if !slices.ContainsFunc(n.tabs[2:], isJoined) && slices.ContainsFunc(n.tabs[:2], isJoined) {
				t.Fatalf("seed %d: only the smaller side is joined 70 s after the pause", seed)
			}
		}
	})
}
