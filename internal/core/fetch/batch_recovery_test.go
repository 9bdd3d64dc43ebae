package fetch_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

var batchedContracts = map[string]core.Contract{
	"declared": countedContracts["declared"],
	"blind":    countedContracts["blind"],
	"default":  {},
}

// batchedSource is one batched source, each of whose feeds is a StoppableSource.
type batchedSource struct {
	network *coretest.Network
	feeds   []*coretest.StoppableSource
	// isRefused makes the provider refuse a whole request, and isMissing one of its items. Both may be nil.
	isRefused func(items []driver.FetchItem) bool
	isMissing func(index int) bool
	// hasClock adds the provider's times to each item.
	hasClock bool
}

func newBatchedSource(n *coretest.Network, contract core.Contract, feedCount int) *batchedSource {
	s := &batchedSource{network: n}
	for index := range feedCount {
		feed := coretest.NewStoppableSource(n, contract, 4*time.Second)
		feed.Descriptor.Name, feed.Descriptor.Batch.Limit = strconv.Itoa(index), 100
		s.feeds = append(s.feeds, feed)
	}
	n.RespondToBatch = s.buildResponse
	return s
}

func (s *batchedSource) buildResponse(items []driver.FetchItem) (result driver.FetchResult) {
	if s.isRefused != nil && s.isRefused(items) {
		return driver.FetchResult{Outcome: driver.OutcomeRejected, ItemError: driver.ItemErrorUnknown}
	}
	for _, item := range items {
		index, _ := strconv.Atoi(item.Parameter)
		feed, part := s.feeds[index], driver.FetchResult{Outcome: driver.OutcomeRejected, ItemError: driver.ItemErrorUnknown}
		if version := feed.GetVersion(); s.isMissing == nil || !s.isMissing(index) {
			feed.RequestTimes[version] = append(feed.RequestTimes[version], s.network.Now)
			if part = (driver.FetchResult{Version: version, Content: fmt.Append(nil, version)}); s.hasClock {
				publishedAt := feed.StartedAt + time.Duration(version-feed.FirstVersion)*feed.Period
				part.PublishedAt, part.AsOf = coretest.Epoch+publishedAt.Milliseconds(), coretest.Epoch+s.network.Now.Milliseconds()
			}
		}
		result.Items = append(result.Items, part)
	}
	return result
}

func (s *batchedSource) subscribeFeeds(tab *coretest.Tab, feeds []*coretest.StoppableSource) {
	for _, feed := range feeds {
		tab.Subscribe(feed.Descriptor, driver.SubscribeOptions{ResolveItem: func(parameter string) *core.Descriptor {
			index, _ := strconv.Atoi(parameter)
			return s.feeds[index].Descriptor
		}})
	}
}

// randomizeIntervals makes feed publish every 2 to 12 s. A fifth of the intervals are the longest.
func (s *batchedSource) randomizeIntervals(feed *coretest.StoppableSource) {
	n := s.network
	if n.Now < feed.StoppedAt {
		feed.FirstVersion, feed.StartedAt = feed.GetVersion()+1, n.Now
	}
	feed.Period = time.Hour
	n.After(min(2*time.Second+time.Duration(n.Random.Int64N(int64(12500*time.Millisecond))), 12*time.Second), func() { s.randomizeIntervals(feed) })
}

// reloadWatcher replaces the only watcher of all feeds count times, about every 6 s, and returns the last one.
func (s *batchedSource) reloadWatcher(count int) (tab *coretest.Tab) {
	n := s.network
	for range count {
		if tab != nil {
			tab.Call(tab.Peer.Close)
			tab.IsStopped = true
		}
		tab = n.AddTab(driver.Options{})
		s.subscribeFeeds(tab, s.feeds)
		n.Run(3*time.Second + time.Duration(n.Random.Int64N(int64(6*time.Second))))
	}
	return tab
}

// countOutdatedFeeds returns the number of feeds for which tab shows no version, or one that is over maxLag versions behind.
func countOutdatedFeeds(tab *coretest.Tab, feeds []*coretest.StoppableSource, maxLag uint64) (count int) {
	for _, feed := range feeds {
		if shown := tab.Values[feed.Descriptor.ComputeID("test")].Record; shown == nil || shown.Version+maxLag < feed.GetVersion() {
			count++
		}
	}
	return count
}

func (s *batchedSource) checkVersionLimits(t *testing.T) {
	t.Helper()
	for _, feed := range s.feeds {
		checkVersionLimit(feed, t)
	}
}

// runBatchedCases runs check for each of batchedContracts and seedCount seeds.
func runBatchedCases(t *testing.T, seedCount uint64, check func(t *testing.T, contract core.Contract, seed uint64)) {
	for name, contract := range batchedContracts {
		for seed := range seedCount {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) { check(t, contract, seed) })
		}
	}
}

func TestBatchedFeedsContinueAfterTheirOnlyWatcherReloads(t *testing.T) {
	t.Parallel()
	runBatchedCases(t, 12, func(t *testing.T, contract core.Contract, seed uint64) {
		n := coretest.NewSeededNetwork(t, seed, 1+int(seed%3))
		s := newBatchedSource(n, contract, 4)
		tab := s.reloadWatcher(20)
		n.Run(time.Minute)
		if count := countOutdatedFeeds(tab, s.feeds, 7); count > 0 {
			t.Errorf("%d feeds are outdated a minute after the last reload, expected 0", count)
		}
		s.checkVersionLimits(t)
	})
}

func TestStoppedBatchedFeedsKeepTheirCountsWhileTheirOnlyWatcherReloads(t *testing.T) {
	t.Parallel()
	runBatchedCases(t, 12, func(t *testing.T, contract core.Contract, seed uint64) {
		n := coretest.NewSeededNetwork(t, seed, 1+int(seed%3))
		s := newBatchedSource(n, contract, 4)
		for _, feed := range s.feeds {
			feed.StoppedAt = n.Now + 10*time.Second
		}
		s.reloadWatcher(30)
		s.checkVersionLimits(t)
	})
}

func TestBatchedFeedsResumeAfterAPause(t *testing.T) {
	t.Parallel()
	runBatchedCases(t, 4, func(t *testing.T, contract core.Contract, seed uint64) {
		n := coretest.NewSeededNetwork(t, seed, 5)
		s := newBatchedSource(n, contract, 8)
		s.hasClock = seed%2 == 0
		for _, feed := range s.feeds {
			if contract.Timing == record.TimingNone {
				s.randomizeIntervals(feed)
			}
		}
		for _, tab := range n.Tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		n.Run(10*time.Second + time.Duration(seed/2)*time.Minute)
		for _, feed := range s.feeds[:4] {
			feed.StoppedAt = n.Now
		}
		n.Run(100 * time.Second)
		var pausedVersions []uint64
		for _, feed := range s.feeds[:4] {
			pausedVersions, feed.StoppedAt = append(pausedVersions, feed.GetVersion()), wire.Never
		}
		n.Run(4 * time.Minute)
		for index, version := range pausedVersions {
			if n.Tabs[0].Values[s.feeds[index].Descriptor.ComputeID("test")].Record.Version <= version {
				t.Errorf("feed %d has not resumed 4 minutes after a pause of 100 s", index)
			}
		}
		s.checkVersionLimits(t)
	})
}

var sampledBatchContract = core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}

// measureLiveFraction runs for duration, and returns the fraction of it for which tab shows its feeds live.
func measureLiveFraction(n *coretest.Network, tab *coretest.Tab, duration time.Duration) float64 {
	liveCount, sampleCount := 0, 0
	for range duration / (250 * time.Millisecond) {
		n.Run(250 * time.Millisecond)
		for id := range tab.Descriptors {
			liveCount, sampleCount = liveCount+driver.CompareBools(tab.Values[id].Status == driver.StatusLive, false), sampleCount+1
		}
	}
	return float64(liveCount) / float64(sampleCount)
}

func TestRefusalOfEveryBatchIsAnOutage(t *testing.T) {
	t.Parallel()
	for seed, outage := range []time.Duration{time.Second, 3 * time.Second, 10 * time.Second, 30 * time.Second, 2 * time.Minute} {
		n := coretest.NewSeededNetwork(t, uint64(seed), 3)
		s := newBatchedSource(n, sampledBatchContract, 30)
		for _, tab := range n.Tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		n.Run(45 * time.Second)
		s.isRefused = func([]driver.FetchItem) bool { return true }
		if count, limit := n.CountRequests(outage), 14+int(outage/(2*time.Second)); count > limit {
			t.Errorf("%d requests were made in an outage of %v, expected at most %d", count, outage, limit)
		}
		s.isRefused = nil
		n.Run(15*time.Second + outage/4)
		if fraction := measureLiveFraction(n, n.Tabs[0], time.Minute); fraction < 0.95 {
			t.Errorf("the feeds are live for %.2f of the time after an outage of %v, expected at least 0.95", fraction, outage)
		}
	}
}

func TestFeedsThatFitOnlyInTwoRequestsStayLive(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 3)
	s := newBatchedSource(n, countedContracts["declared"], 3)
	s.isRefused = func(items []driver.FetchItem) bool { return len(items) > 2 }
	s.subscribeFeeds(n.Tabs[0], s.feeds)
	n.Run(10 * time.Minute)
	if fraction := measureLiveFraction(n, n.Tabs[0], 5*time.Minute); fraction < 0.95 {
		t.Errorf("the feeds are live for %.2f of the time, expected at least 0.95", fraction)
	}
}

func TestHealthyFeedLoadsBesideQuietOrUnknownOnes(t *testing.T) {
	t.Parallel()
	runBatchedCases(t, 6, func(t *testing.T, contract core.Contract, seed uint64) {
		n := coretest.NewSeededNetwork(t, seed, 3)
		s := newBatchedSource(n, contract, 6)
		s.isMissing = func(index int) bool { return seed%2 == 1 && index < 5 }
		for feeds := range slices.Chunk(s.feeds[:5], 1) {
			feeds[0].StoppedAt = n.Now
			s.subscribeFeeds(n.Tabs[0], feeds)
			n.Run(10 * time.Second)
		}
		n.Run(100 * time.Second)
		s.subscribeFeeds(n.Tabs[2], s.feeds[5:])
		if n.Run(driver.FreshnessBound); countOutdatedFeeds(n.Tabs[2], s.feeds[5:], 1000) > 0 {
			t.Errorf("the healthy feed has no value %v after its subscription", driver.FreshnessBound)
		}
		if delay := measureLongestDelay(n, n.Tabs[2], s.feeds[5:], 3*time.Minute); delay > 15*time.Second {
			t.Errorf("an update of the healthy feed took %v, expected at most 15s", delay)
		}
		s.checkVersionLimits(t)
	})
}

// measureLongestDelay runs for duration, and returns the longest time for which tab lacked a published version of one of feeds.
func measureLongestDelay(n *coretest.Network, tab *coretest.Tab, feeds []*coretest.StoppableSource, duration time.Duration) (longest time.Duration) {
	const step = 250 * time.Millisecond
	delays, shownVersions := make([]time.Duration, len(feeds)), make([]uint64, len(feeds))
	for range duration / step {
		n.Run(step)
		for index, feed := range feeds {
			if shown := tab.Values[feed.Descriptor.ComputeID("test")].Record; shown != nil && shown.Version != shownVersions[index] {
				delays[index], shownVersions[index] = 0, shown.Version
			} else if shownVersions[index] < feed.GetVersion() {
				delays[index] += step
			}
			longest = max(longest, delays[index])
		}
	}
	return longest
}

func TestBlindBatchedFeedsHaveNoLongGapWithoutAFault(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		n := coretest.NewSeededNetwork(t, seed, 4)
		s := newBatchedSource(n, countedContracts["blind"], 17)
		s.hasClock = seed > 0
		for _, feed := range s.feeds {
			s.randomizeIntervals(feed)
		}
		for _, tab := range n.Tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		if delay := measureLongestDelay(n, n.Tabs[0], s.feeds, 3*time.Minute); delay > 10*time.Second {
			t.Errorf("seed %d: an update took %v, expected at most 10s", seed, delay)
		}
	}
}

func TestUpdatesFollowSoonAfterTheOnlyWatcherReloads(t *testing.T) {
	t.Parallel()
	runBatchedCases(t, 12, func(t *testing.T, contract core.Contract, seed uint64) {
		n := coretest.NewSeededNetwork(t, seed, 1+int(seed%3))
		s := newBatchedSource(n, contract, 4)
		s.reloadWatcher(1)
		n.Run(time.Minute)
		tab := n.Tabs[len(n.Tabs)-1]
		tab.Call(tab.Peer.Close)
		tab.IsStopped = true
		if delay := measureLongestDelay(n, s.reloadWatcher(1), s.feeds, 2*time.Minute); delay > 20*time.Second {
			t.Errorf("an update took %v, expected at most 20s", delay)
		}
	})
}

func TestHealthyFeedsStayLiveBesideSeveralRefusedOnes(t *testing.T) {
	t.Parallel()
	for seed, refusedCount := range []int{2, 5, 10} {
		n := coretest.NewSeededNetwork(t, uint64(seed), 3)
		s := newBatchedSource(n, countedContracts["declared"], 20)
		s.hasClock = true
		s.subscribeFeeds(n.Tabs[0], s.feeds[:refusedCount])
		s.subscribeFeeds(n.Tabs[1], s.feeds[refusedCount:])
		n.Run(time.Minute)
		s.isRefused = func(items []driver.FetchItem) bool {
			return slices.ContainsFunc(items, func(item driver.FetchItem) bool {
				index, _ := strconv.Atoi(item.Parameter)
				return index < refusedCount
			})
		}
		n.Run(2 * time.Minute)
		if fraction := measureLiveFraction(n, n.Tabs[1], time.Minute); fraction < 0.95 {
			t.Errorf("%d refused feeds: the others are live for %.2f of the time, expected at least 0.95", refusedCount, fraction)
		}
	}
}

func TestBatchedFeedsWithTheDefaultTimingHaveNoLongGap(t *testing.T) {
	t.Parallel()
	for seed, feedCount := range []int{3, 17, 17} {
		n := coretest.NewSeededNetwork(t, uint64(seed+1), 3)
		s := newBatchedSource(n, core.Contract{}, feedCount)
		s.hasClock = seed < 2
		for _, feed := range s.feeds {
			s.randomizeIntervals(feed)
		}
		for _, tab := range n.Tabs {
			s.subscribeFeeds(tab, s.feeds)
		}
		if delay := measureLongestDelay(n, n.Tabs[0], s.feeds, 5*time.Minute); delay > 12*time.Second {
			t.Errorf("%d feeds, seed %d: an update took %v, expected at most 12s", feedCount, seed+1, delay)
		}
		s.checkVersionLimits(t)
	}
}
