package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// lagHalfOfItems makes half of the items of s come from a replica that is 9 s behind while isLagging returns true.
// The feeds must have their initial period and numbering. The result has the number of answers for each feed and version.
func (s *batchedSource) lagHalfOfItems(isLagging func() bool) map[string]int {
	n, answerCounts := s.network, map[string]int{}
	s.hasClock = true
	n.RespondToBatch = func(items []driver.FetchItem) driver.FetchResult {
		result := s.buildResponse(items)
		result.Date = coretest.Epoch + n.Now.Truncate(time.Second).Milliseconds()
		for index := range result.Items {
			item, dataAt, period := &result.Items[index], n.Now-9*time.Second, s.feeds[0].Period
			if isLagging() && n.Random.IntN(2) == 0 {
				item.Version = min(item.Version, uint64(dataAt/period)+1)
				item.Content, item.AsOf = fmt.Append(nil, item.Version), coretest.Epoch+dataAt.Milliseconds()
				item.PublishedAt = coretest.Epoch + int64(item.Version-1)*period.Milliseconds()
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
		n, isLagging := coretest.NewSeededNetwork(t, seed, 7), false
		s := newBatchedSource(n, countedContracts["declared"], 5)
		s.lagHalfOfItems(func() bool { return isLagging })
		for _, tab := range n.Tabs[:3] {
			s.subscribeFeeds(tab, s.feeds)
		}
		n.Run(40 * time.Second)
		isLagging = true
		n.Run(13 * time.Second)
		n.PauseTabs(18*time.Second, n.Tabs[2:4]...)
		isLagging = false
		n.Run(100 * time.Second)
		if count := countOutdatedFeeds(n.Tabs[0], s.feeds, 3); count > 0 {
			t.Errorf("seed %d: %d feeds are over 3 versions behind, expected 0", seed, count)
		}
	}
}

func TestBatchThatStopsBehindLaggingReplicasInASplitKeepsTheVersionLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		n := coretest.NewSeededNetwork(t, seed, 7)
		s := newBatchedSource(n, countedContracts["declared"], 5)
		answerCounts := s.lagHalfOfItems(func() bool { return n.Now > time.Minute && n.Now < 130*time.Second })
		for _, tab := range n.Tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		for index, feed := range s.feeds {
			feed.StoppedAt = time.Duration(62+6*index) * time.Second
		}
		n.Run(75*time.Second - n.Now)
		n.Partition(func(tab *coretest.Tab) int { return driver.CompareBools(tab.Index < 2+int(seed%2), false) })
		n.Run(time.Duration(20+10*seed) * time.Second)
		n.IsCut = nil
		n.Run(400 * time.Second)
		for name, count := range answerCounts {
			if count > 8 {
				t.Errorf("seed %d: %s was requested %d times, expected at most 8", seed, name, count)
			}
		}
	}
}
