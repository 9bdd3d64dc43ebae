package display_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// buildEarlier returns what build returned lag ago.
func buildEarlier(n *coretest.Network, lag time.Duration, build func() driver.FetchResult) driver.FetchResult {
	n.Now -= lag
	defer func() { n.Now += lag }()
	return build()
}

// requireNoOutdatedLiveValue runs for duration. getReplacedAt returns when a version was superseded.
// It returns the fraction of the time for which the tabs were live.
func requireNoOutdatedLiveValue(n *coretest.Network, id core.FeedID, duration time.Duration, getReplacedAt func(version uint64) core.Time) float64 {
	n.T.Helper()
	liveCount, sampleCount := 0, 0
	for end := n.Now + duration; n.Now < end; n.Run(coretest.SampleInterval) {
		for _, tab := range n.ListRunning() {
			value := tab.Values[id]
			if sampleCount++; value.Record == nil || value.Status != driver.StatusLive {
				continue
			}
			liveCount++
			if age := n.Now - getReplacedAt(value.Record.Version); age > driver.FreshnessBound {
				n.T.Fatalf("tab %d shows version %d as live %v after it was replaced", tab.Index, value.Record.Version, age)
			}
		}
	}
	return float64(liveCount) / float64(sampleCount)
}

func getPeriodEnd(descriptor *core.Descriptor) func(uint64) core.Time {
	return func(version uint64) core.Time { return core.Time(version) * descriptor.Contract.Period }
}

func TestFrozenReplicaNeverBecomesLiveAgain(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(30 * time.Second)
	frozen := n.BuildResponse(descriptor)
	n.Respond = func(*core.Descriptor) driver.FetchResult { return frozen }
	requireNoOutdatedLiveValue(n, id, 8*time.Minute, getPeriodEnd(descriptor))
	n.AddTab(driver.Options{}).Subscribe(descriptor, driver.SubscribeOptions{})
	requireNoOutdatedLiveValue(n, id, 4*time.Minute, getPeriodEnd(descriptor))
}

func TestLaggingSiblingsDoNotExtendTheLeaseOfAFailingFeed(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 20)
	var isDown bool
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		switch {
		case descriptor.Name != "eth":
			return buildEarlier(n, 30*time.Second, func() driver.FetchResult { return n.BuildResponse(descriptor) })
		case isDown:
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		return n.BuildResponse(descriptor)
	}
	n.Run(30 * time.Second)
	var sibling core.FeedID
	for index := range 4 {
		sibling = n.SubscribeAll(coretest.NewDescriptor(fmt.Sprint("lagging", index)))
	}
	descriptor := coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(40 * time.Second)
	n.RequireLive(n.Tabs, descriptor)
	isDown = true
	requireNoOutdatedLiveValue(n, id, time.Minute, getPeriodEnd(descriptor))
	requireNoOutdatedLiveValue(n, sibling, 10*time.Second, getPeriodEnd(descriptor))
}

func TestCachesAndLaggingReplicasDoNotExtendLeases(t *testing.T) {
	for name, buildResult := range map[string]func(n *coretest.Network, descriptor *core.Descriptor) driver.FetchResult{
		"cache with Age": func(n *coretest.Network, descriptor *core.Descriptor) driver.FetchResult {
			age := time.Duration(n.Random.Int64N(int64(3 * time.Second)))
			result := buildEarlier(n, age, func() driver.FetchResult { return n.BuildResponse(descriptor) })
			result.AsOf, result.Age, result.HasAge = 0, age.Truncate(time.Second), true
			return result
		},
		"as_of with varying lag": func(n *coretest.Network, descriptor *core.Descriptor) driver.FetchResult {
			lag := time.Duration(n.Random.Int64N(int64(3*time.Second))) * time.Duration(n.Random.IntN(2))
			return buildEarlier(n, lag, func() driver.FetchResult { return n.BuildResponse(descriptor) })
		},
		"node one version behind": func(n *coretest.Network, descriptor *core.Descriptor) driver.FetchResult {
			var lag time.Duration
			if n.Now > 2*time.Minute && n.Random.IntN(3) == 0 {
				lag = descriptor.Contract.Period
			}
			result := buildEarlier(n, lag, func() driver.FetchResult { return n.BuildResponse(descriptor) })
			result.AsOf = 0
			return result
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectedLive, expectedWorst, seedCount := 0.75, 0.75, uint64(1)
			if name == "node one version behind" {
				// A third of the responses lag, which takes all of the 1.5 requests per update. In a seed with more, the bill wins.
				expectedLive, expectedWorst, seedCount = 0.8, 0.45, 10
			}
			if name == "cache with Age" {
				// A miss is dated back by its Age and 1 s, so a lease ends before the next version has left the cache.
				expectedLive, expectedWorst = 0.6, 0.6
			}
			live, meanLive := 1.0, 0.0
			for seed := range seedCount {
				n := coretest.NewSeededNetwork(t, seed+1, 12)
				descriptor := coretest.NewDescriptor("eth")
				descriptor.PublicKey, descriptor.Contract.Period = nil, 12*time.Second
				n.Respond = func(descriptor *core.Descriptor) driver.FetchResult { return buildResult(n, descriptor) }
				id := n.SubscribeAll(descriptor)
				n.Run(time.Minute)
				fraction := requireNoOutdatedLiveValue(n, id, 10*time.Minute, getPeriodEnd(descriptor))
				live, meanLive = min(live, fraction), meanLive+fraction/float64(seedCount)
			}
			if t.Logf("the mean live fraction is %.3f", meanLive); meanLive < expectedLive {
				t.Errorf("the mean live fraction of %d seeds is %.3f, expected at least %v", seedCount, meanLive, expectedLive)
			}
			if live < expectedWorst {
				t.Errorf("the feed was live for %.0f%% of the time, expected at least %.0f%%", 100*live, 100*expectedWorst)
			}
		})
	}
}

func TestEarlyPublicationShortensLaterLeases(t *testing.T) {
	for hasAsOf, expectedLive := range map[bool]float64{true: 0.75, false: 0.45} {
		t.Run(fmt.Sprint("as_of ", hasAsOf), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, 12)
			const period = 12 * time.Second
			getReplacedAt := func(version uint64) core.Time {
				return core.Time(version)*period - core.Time(version%3/2)*7*time.Second
			}
			n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
				result := n.BuildResponse(descriptor)
				if version := result.Version; descriptor.Name == "early" {
					if n.Now >= getReplacedAt(version) {
						version++
					}
					result = n.SignResponse(descriptor, version, getReplacedAt(version-1))
				}
				if !hasAsOf {
					result.AsOf = 0
				}
				return result
			}
			var id core.FeedID
			for _, name := range []string{"punctual 1", "punctual 2", "punctual 3", "early"} {
				id = n.SubscribeAll(&core.Descriptor{Source: "s", Name: name, Contract: core.Contract{Timing: record.TimingDeclared, Period: period}})
			}
			n.Run(time.Minute)
			if live := requireNoOutdatedLiveValue(n, id, 5*time.Minute, getReplacedAt); !isLiveEnough(t, live, expectedLive) {
				t.Errorf("the feed was live for %.0f%% of the time, expected at least %.0f%%", 100*live, 100*expectedLive)
			}
		})
	}
}

func TestStuckNodeIsNeverLiveAndDoesNotBlockTheTrueVersion(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 0)
	n.Now = 3 * time.Hour
	n.Grow(5)
	descriptor := coretest.NewDescriptor("eth")
	descriptor.PublicKey, descriptor.Contract = nil, core.Contract{Timing: record.TimingDeclared, Period: 12 * time.Second, Jitter: 4 * time.Second, MaxVersionsPerSecond: 1}
	stuck := buildEarlier(n, 2*time.Hour, func() driver.FetchResult { return n.BuildResponse(descriptor) })
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		result := stuck
		if len(n.RequestTimes)%2 == 0 {
			result = n.BuildResponse(descriptor)
		}
		result.AsOf = 0
		return result
	}
	id := n.SubscribeAll(descriptor)
	requireNoOutdatedLiveValue(n, id, driver.FreshnessBound, getPeriodEnd(descriptor))
	if slices.ContainsFunc(n.Tabs, func(tab *coretest.Tab) bool { return tab.Values[id].Record.Version == stuck.Version }) {
		t.Errorf("a tab still shows version %d of the stuck node", stuck.Version)
	}
	requireNoOutdatedLiveValue(n, id, 3*time.Minute, getPeriodEnd(descriptor))
}
