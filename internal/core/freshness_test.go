package core

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const sampleInterval = 50 * time.Millisecond

// buildEarlier returns what build returned lag ago.
func (n *testNetwork) buildEarlier(lag time.Duration, build func() driver.FetchResult) driver.FetchResult {
	n.now -= lag
	defer func() { n.now += lag }()
	return build()
}

// requireNoOutdatedLiveValue runs for duration. getReplacedAt returns when a version was superseded.
// It returns the fraction of the time for which the tabs were live.
func (n *testNetwork) requireNoOutdatedLiveValue(id FeedID, duration time.Duration, getReplacedAt func(version uint64) Time) float64 {
	n.t.Helper()
	liveCount, sampleCount := 0, 0
	for end := n.now + duration; n.now < end; n.run(sampleInterval) {
		for _, tab := range n.listRunning() {
			value := tab.values[id]
			if sampleCount++; value.Record == nil || value.Status != driver.StatusLive {
				continue
			}
			liveCount++
			if age := n.now - getReplacedAt(value.Record.Version); age > driver.FreshnessBound {
				n.t.Fatalf("tab %d shows version %d as live %v after it was replaced", tab.index, value.Record.Version, age)
			}
		}
	}
	return float64(liveCount) / float64(sampleCount)
}

func getPeriodEnd(descriptor *Descriptor) func(uint64) Time {
	return func(version uint64) Time { return Time(version) * descriptor.Contract.Period }
}

func TestFrozenReplicaNeverBecomesLiveAgain(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 20)
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(30 * time.Second)
	frozen := n.buildResponse(descriptor)
	n.respond = func(*Descriptor) driver.FetchResult { return frozen }
	n.requireNoOutdatedLiveValue(id, 8*time.Minute, getPeriodEnd(descriptor))
	n.addTab(driver.Options{}).subscribe(descriptor, driver.SubscribeOptions{})
	n.requireNoOutdatedLiveValue(id, 4*time.Minute, getPeriodEnd(descriptor))
}

func TestLaggingSiblingsDoNotExtendTheLeaseOfAFailingFeed(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 20)
	var isDown bool
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		switch {
		case descriptor.Name != "eth":
			return n.buildEarlier(30*time.Second, func() driver.FetchResult { return n.buildResponse(descriptor) })
		case isDown:
			return driver.FetchResult{Outcome: driver.OutcomeFailed}
		}
		return n.buildResponse(descriptor)
	}
	n.run(30 * time.Second)
	var sibling FeedID
	for index := range 4 {
		sibling = n.subscribeAll(newTestDescriptor(fmt.Sprint("lagging", index)))
	}
	descriptor := newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(40 * time.Second)
	n.requireLive(n.tabs, descriptor)
	isDown = true
	n.requireNoOutdatedLiveValue(id, time.Minute, getPeriodEnd(descriptor))
	n.requireNoOutdatedLiveValue(sibling, 10*time.Second, getPeriodEnd(descriptor))
}

func TestCachesAndLaggingReplicasDoNotExtendLeases(t *testing.T) {
	for name, buildResult := range map[string]func(n *testNetwork, descriptor *Descriptor) driver.FetchResult{
		"cache with Age": func(n *testNetwork, descriptor *Descriptor) driver.FetchResult {
			age := time.Duration(n.random.Int64N(int64(3 * time.Second)))
			result := n.buildEarlier(age, func() driver.FetchResult { return n.buildResponse(descriptor) })
			result.AsOf, result.Age, result.HasAge = 0, age.Truncate(time.Second), true
			return result
		},
		"as_of with varying lag": func(n *testNetwork, descriptor *Descriptor) driver.FetchResult {
			lag := time.Duration(n.random.Int64N(int64(3*time.Second))) * time.Duration(n.random.IntN(2))
			return n.buildEarlier(lag, func() driver.FetchResult { return n.buildResponse(descriptor) })
		},
		"node one version behind": func(n *testNetwork, descriptor *Descriptor) driver.FetchResult {
			var lag time.Duration
			if n.now > 2*time.Minute && n.random.IntN(3) == 0 {
				lag = descriptor.Contract.Period
			}
			result := n.buildEarlier(lag, func() driver.FetchResult { return n.buildResponse(descriptor) })
			result.AsOf = 0
			return result
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 12)
			descriptor := newTestDescriptor("eth")
			descriptor.PublicKey, descriptor.Contract.Period = nil, 12*time.Second
			n.respond = func(descriptor *Descriptor) driver.FetchResult { return buildResult(n, descriptor) }
			id := n.subscribeAll(descriptor)
			n.run(time.Minute)
			expectedLive := 0.75
			if name == "cache with Age" {
				// A miss is dated back by its Age and 1 s, so a lease ends before the next version has left the cache.
				expectedLive = 0.6
			}
			if live := n.requireNoOutdatedLiveValue(id, 10*time.Minute, getPeriodEnd(descriptor)); !isLiveEnough(t, live, expectedLive) {
				t.Errorf("the feed was live for %.0f%% of the time, expected at least %.0f%%", 100*live, 100*expectedLive)
			}
		})
	}
}

func TestEarlyPublicationShortensLaterLeases(t *testing.T) {
	for hasAsOf, expectedLive := range map[bool]float64{true: 0.75, false: 0.45} {
		t.Run(fmt.Sprint("as_of ", hasAsOf), func(t *testing.T) {
			t.Parallel()
			n := newTestNetwork(t, 12)
			const period = 12 * time.Second
			getReplacedAt := func(version uint64) Time { return Time(version)*period - Time(version%3/2)*7*time.Second }
			n.respond = func(descriptor *Descriptor) driver.FetchResult {
				result := n.buildResponse(descriptor)
				if version := result.Version; descriptor.Name == "early" {
					if n.now >= getReplacedAt(version) {
						version++
					}
					result = n.signResponse(descriptor, version, getReplacedAt(version-1))
				}
				if !hasAsOf {
					result.AsOf = 0
				}
				return result
			}
			var id FeedID
			for _, name := range []string{"punctual 1", "punctual 2", "punctual 3", "early"} {
				id = n.subscribeAll(&Descriptor{Source: "s", Name: name, Contract: Contract{Timing: record.TimingDeclared, Period: period}})
			}
			n.run(time.Minute)
			if live := n.requireNoOutdatedLiveValue(id, 5*time.Minute, getReplacedAt); !isLiveEnough(t, live, expectedLive) {
				t.Errorf("the feed was live for %.0f%% of the time, expected at least %.0f%%", 100*live, 100*expectedLive)
			}
		})
	}
}

func TestStuckNodeIsNeverLiveAndDoesNotBlockTheTrueVersion(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, 0)
	n.now = 3 * time.Hour
	n.grow(5)
	descriptor := newTestDescriptor("eth")
	descriptor.PublicKey, descriptor.Contract = nil, Contract{Timing: record.TimingDeclared, Period: 12 * time.Second, Jitter: 4 * time.Second, MaxVersionsPerSecond: 1}
	stuck := n.buildEarlier(2*time.Hour, func() driver.FetchResult { return n.buildResponse(descriptor) })
	n.respond = func(descriptor *Descriptor) driver.FetchResult {
		result := stuck
		if len(n.requestTimes)%2 == 0 {
			result = n.buildResponse(descriptor)
		}
		result.AsOf = 0
		return result
	}
	id := n.subscribeAll(descriptor)
	n.requireNoOutdatedLiveValue(id, driver.FreshnessBound, getPeriodEnd(descriptor))
	if slices.ContainsFunc(n.tabs, func(tab *testTab) bool { return tab.values[id].Record.Version == stuck.Version }) {
		t.Errorf("a tab still shows version %d of the stuck node", stuck.Version)
	}
	n.requireNoOutdatedLiveValue(id, 3*time.Minute, getPeriodEnd(descriptor))
}
