package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// rejoin-4. Half of the answers lag by 9 s from 10 s before a split of 5 and 2 tabs until its end.
func TestBatchContinuesAfterLaggingAnswersDuringASplit(t *testing.T) {
	t.Parallel()
	const lag, lagStart, splitStart, splitEnd = 9 * time.Second, 40 * time.Second, 50 * time.Second, 80 * time.Second
	for seed := uint64(0); seed < 100 && !t.Failed(); seed++ {
		n := coretest.NewSeededNetwork(t, seed, 7)
		s := newBatchedSource(n, countedContracts["declared"], 5)
		s.hasClock = true
		n.RespondToBatch = func(items []driver.FetchItem) driver.FetchResult {
			result := s.buildResponse(items)
			result.Date = coretest.Epoch + n.Now.Truncate(time.Second).Milliseconds()
			for index := range result.Items {
				item, dataAt, period := &result.Items[index], n.Now-lag, s.feeds[0].Period
				if n.Now > lagStart && n.Now < splitEnd && n.Random.Float64() < 0.5 {
					item.Version = uint64(dataAt/period) + 1
					item.Content, item.AsOf = fmt.Append(nil, item.Version), coretest.Epoch+dataAt.Milliseconds()
					item.PublishedAt = coretest.Epoch + int64(item.Version-1)*period.Milliseconds()
				}
			}
			return result
		}
		for _, index := range []int{0, 1, 6} {
			s.subscribeFeeds(n.Tabs[index], s.feeds)
		}
		n.Run(splitStart - n.Now)
		n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index < 5) != (to.Index < 5) }
		n.Run(splitEnd - n.Now)
		n.IsCut = nil
		n.Run(150 * time.Second)
		if count := countOutdatedFeeds(n.Tabs[0], s.feeds, 3); count > 0 {
			t.Errorf("seed %d: %d feeds are over 3 versions behind, expected 0", seed, count)
		}
	}
}

// rejoin-5. The first tab that founds a mesh after the pause claims the share, whichever side it is on.
func TestLargerSideRejoinsAfterASplitDuringACommonPause(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "rejoin-5", "only the smaller side is joined", func(t *testing.T) {
		isJoined := func(tab *coretest.Tab) bool { return tab.Peer.GetStats().IsJoined }
		for seed := range uint64(300) {
			n := coretest.NewSeededNetwork(t, seed, 7)
			n.Loss = 0.02
			n.Run(40 * time.Second)
			n.IsCut = func(from, to *coretest.Tab) bool { return (from.Index < 2) != (to.Index < 2) }
			n.PauseTabs(time.Duration(8+seed%5)*time.Second, n.Tabs...)
			n.Run(70 * time.Second)
			if !slices.ContainsFunc(n.Tabs[2:], isJoined) && slices.ContainsFunc(n.Tabs[:2], isJoined) {
				t.Fatalf("seed %d: only the smaller side is joined 70 s after the pause", seed)
			}
		}
	})
}
