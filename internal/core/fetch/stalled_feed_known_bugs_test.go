package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

type partialShareCase struct {
	lag time.Duration
	// laggingFraction of the answers lag for lagDuration, of which the last 18 s have pausedCount of 7 tabs paused.
	laggingFraction float64
	lagDuration     time.Duration
	pausedCount     int
	hasAsOf         bool
}

func (c partialShareCase) run(t *testing.T, seed uint64) {
	n := coretest.NewSeededNetwork(t, seed, 7)
	s := newBatchedSource(n, countedContracts["declared"], 5)
	const lagStart, pauseDuration = time.Minute, 18 * time.Second
	pauseStart := lagStart + c.lagDuration - pauseDuration
	s.hasClock = true
	n.RespondToBatch = func(items []driver.FetchItem) driver.FetchResult {
		result := s.buildResponse(items)
		result.Date = coretest.Epoch + n.Now.Truncate(time.Second).Milliseconds()
		for index := range result.Items {
			item, dataAt, period := &result.Items[index], n.Now-c.lag, s.feeds[0].Period
			if n.Now > lagStart && n.Now < pauseStart+pauseDuration && n.Random.Float64() < c.laggingFraction {
				item.Version = uint64(dataAt/period) + 1
				item.Content, item.AsOf = fmt.Append(nil, item.Version), coretest.Epoch+dataAt.Milliseconds()
				item.PublishedAt = coretest.Epoch + int64(item.Version-1)*period.Milliseconds()
			}
			if !c.hasAsOf {
				item.AsOf = 0
			}
		}
		return result
	}
	for _, tab := range n.Tabs[:3] {
		s.subscribeFeeds(tab, s.feeds)
	}
	n.Run(pauseStart - n.Now)
	n.PauseTabs(pauseDuration, n.Tabs[2:2+c.pausedCount]...)
	n.Run(100 * time.Second)
	if count := countOutdatedFeeds(n.Tabs[0], s.feeds, 3); count > 0 {
		t.Errorf("seed %d: %d feeds are over 3 versions behind, expected 0", seed, count)
	}
}

func TestBatchContinuesAfterALongLagWithAPartialShare(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		partialShareCase{40 * time.Second, 1, 2 * time.Minute, 2, true}.run(t, seed)
	}
}

func TestBatchContinuesAfterLaggingAnswersWithoutAsOfWithAPartialShare(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		partialShareCase{9 * time.Second, 0.5, 31 * time.Second, 2, false}.run(t, seed)
	}
}

// It stops at the first seed with an outdated feed.
func TestBatchContinuesAfterLaggingAnswersWithHalfTheShare(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "queue-3", "are over 3 versions behind", func(t *testing.T) {
		for seed := uint64(0); seed < 300 && !t.Failed(); seed++ {
			partialShareCase{9 * time.Second, 0.5, 31 * time.Second, 4, true}.run(t, seed)
		}
	})
}

// The feed publishes for 13 s of every 183 s for 10 minutes, and then keeps its contract.
func TestBlindFeedIsPromptSoonAfterRepeatedPauses(t *testing.T) {
	t.Parallel()
	for _, isBatched := range []bool{false, true} {
		t.Run(fmt.Sprint("batched ", isBatched), func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "quota-cycles", "requests were .* apart", func(t *testing.T) {
				for seed := uint64(0); seed < 10 && !t.Failed(); seed++ {
					n := coretest.NewSeededNetwork(t, seed, 3)
					s := newBatchedSource(n, countedContracts["blind"], 1)
					feed := s.feeds[0]
					if s.randomizeIntervals(feed); !isBatched {
						feed.Descriptor.Batch.Limit = 0
					}
					for _, tab := range n.Tabs {
						tab.Subscribe(feed.Descriptor, coretest.BuildSubscribeOptions(feed.Descriptor))
					}
					for second := range 600 {
						if feed.StoppedAt = wire.Never; second%183 > 13 {
							feed.StoppedAt = n.Now
						}
						n.Run(time.Second)
					}
					feed.StoppedAt = wire.Never
					resumedAt := n.Now
					// The end of a pause may take 5 minutes to find.
					n.Run(5 * time.Minute)
					firstIndex := len(n.RequestTimes)
					n.Run(5 * time.Minute)
					times := append(n.RequestTimes[firstIndex:len(n.RequestTimes):len(n.RequestTimes)], n.Now)
					for index, at := range times[1:] {
						if gap := at - times[index]; gap > 30*time.Second {
							t.Errorf("seed %d: requests were %v apart %v after the last pause, expected at most 30s", seed, gap, at-resumedAt)
						}
					}
				}
			})
		})
	}
}

// Each case stops at the first seed in which a watcher lacks a version for over DeliveryLimit. The first has the audit's feed.
func TestWatchersFollowARestartedNumberingOfABatchInTime(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]coretest.UnreliableSource{
		"with splits":           {Timing: record.TimingDeclared, Period: 3 * time.Second, IsBatched: true, HasRestarts: true},
		"without publish times": {Timing: record.TimingDeclared, Period: 10 * time.Second, IsBatched: true, HasRestarts: true, HasNoTimes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.ExpectFailure(t, "audit-1 (wrong_version)", "lacked a version for", func(t *testing.T) {
				for seed := uint64(0); seed < 100 && !t.Failed(); seed++ {
					n := coretest.NewUnreliableNetwork(t, seed, source)
					if source.HasNoTimes {
						n.SampleValues(310 * time.Second)
					} else {
						n.RunFaults()
					}
					for index, f := range n.Feeds {
						if f.MaxDelay > coretest.DeliveryLimit {
							t.Errorf("seed %d: a watcher of feed %d lacked a version for %v, expected at most %v", seed, index, f.MaxDelay, coretest.DeliveryLimit)
						}
					}
				}
			})
		})
	}
}
