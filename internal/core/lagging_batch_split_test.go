package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
)

// lagHalfOfItems makes half of the items of s come from a replica that is 9 s behind while isLagging returns true.
// The feeds must have their initial period and numbering. The result has the number of answers for each feed and version.
func (s *batchedSource) lagHalfOfItems(isLagging func() bool) map[string]int {
	n, answerCounts := s.network, map[string]int{}
	s.hasClock = true
	n.respondToBatch = func(items []driver.FetchItem) driver.FetchResult {
		result := s.buildResponse(items)
		result.Date = testEpoch + n.now.Truncate(time.Second).Milliseconds()
		for index := range result.Items {
			item, dataAt, period := &result.Items[index], n.now-9*time.Second, s.feeds[0].period
			if isLagging() && n.random.IntN(2) == 0 {
				item.Version = min(item.Version, uint64(dataAt/period)+1)
				item.Content, item.AsOf = fmt.Append(nil, item.Version), testEpoch+dataAt.Milliseconds()
				item.PublishedAt = testEpoch + int64(item.Version-1)*period.Milliseconds()
			}
			answerCounts[fmt.Sprint("version ", item.Version, " of feed ", items[index].Parameter)]++
		}
		return result
	}
	return answerCounts
}

// A lagging replica returns a new version that is already overdue, while two paused peers lower the share.
func TestBatchContinuesAfterLaggingAnswersWithAPartialShare(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		n, isLagging := newSeededTestNetwork(t, seed, 7), false
		s := newBatchedSource(n, countedContracts["declared"], 5)
		s.lagHalfOfItems(func() bool { return isLagging })
		for _, tab := range n.tabs[:3] {
			s.subscribeFeeds(tab, s.feeds)
		}
		n.run(40 * time.Second)
		isLagging = true
		n.run(13 * time.Second)
		n.pauseTabs(18*time.Second, n.tabs[2:4]...)
		isLagging = false
		n.run(100 * time.Second)
		if count := countOutdatedFeeds(n.tabs[0], s.feeds, 3); count > 0 {
			t.Errorf("seed %d: %d feeds are over 3 versions behind, expected 0", seed, count)
		}
	}
}

func TestBatchThatStopsBehindLaggingReplicasInASplitKeepsTheVersionLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := newSeededTestNetwork(t, seed, 7)
		s := newBatchedSource(n, countedContracts["declared"], 5)
		answerCounts := s.lagHalfOfItems(func() bool { return n.now > time.Minute && n.now < 130*time.Second })
		for _, tab := range n.tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		for index, feed := range s.feeds {
			feed.stoppedAt = time.Duration(62+6*index) * time.Second
		}
		n.run(75*time.Second - n.now)
		n.partition(func(tab *testTab) int { return driver.CompareBools(tab.index < 2+int(seed%2), false) })
		n.run(time.Duration(20+10*seed) * time.Second)
		n.isCut = nil
		n.run(400 * time.Second)
		for name, count := range answerCounts {
			if count > 8 {
				t.Errorf("seed %d: %s was requested %d times, expected at most 8", seed, name, count)
			}
		}
	}
}
