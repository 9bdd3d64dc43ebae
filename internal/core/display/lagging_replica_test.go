package display_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// replicaCase is an unsigned provider that sends a Date header. The devices' wall clocks are 3.4 s slow.
type replicaCase struct {
	contract       core.Contract
	hasPublishedAt bool
	// laggingFraction of the answers are 0.5 to 4 s behind.
	laggingFraction float64
	// warmup precedes the 10 minutes in which the live fraction is measured.
	warmup time.Duration
	// clockOffset is how far the provider's clock is ahead of UTC.
	clockOffset time.Duration
}

type replicaResult struct {
	// lateCount versions had a lease that ended beyond the freshness bound, by at most excess.
	lateCount    int
	excess       time.Duration
	liveFraction float64
	requestCount int
}

func (c replicaCase) run(t *testing.T, seed uint64) (result replicaResult) {
	const deviceError, step, duration = -3400 * time.Millisecond, 50 * time.Millisecond, 10 * time.Minute
	n, random := coretest.NewSeededNetwork(t, seed, 3), rand.New(rand.NewPCG(seed, 9))
	drawDuration := func(low, high time.Duration) time.Duration {
		return low + time.Duration(random.Int64N(int64(high-low)+1))
	}
	var publishTimes []core.Time
	for at := n.Now - drawDuration(20*time.Second, 30*time.Second); at < n.Now+c.warmup+2*duration; at += c.contract.Period + drawDuration(c.contract.MinInterval, c.contract.MaxInterval) {
		publishTimes = append(publishTimes, at+drawDuration(0, c.contract.Jitter))
	}
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		readAt := n.Now
		if random.Float64() < c.laggingFraction {
			readAt -= drawDuration(500*time.Millisecond, 4*time.Second)
		}
		count, _ := slices.BinarySearch(publishTimes, readAt)
		response := driver.FetchResult{Version: uint64(count), Content: fmt.Append(nil, count), Date: (coretest.Epoch + (n.Now + c.clockOffset).Milliseconds()) / 1000 * 1000}
		if c.hasPublishedAt {
			response.PublishedAt = coretest.Epoch + (publishTimes[count-1] + c.clockOffset).Milliseconds()
		}
		return response
	}
	for _, tab := range n.Tabs {
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(deviceError)
		tab.AlterResponse = func(response driver.FetchResult) (driver.FetchResult, time.Duration) {
			return response, drawDuration(200*time.Millisecond, 1200*time.Millisecond)
		}
	}
	id, lateVersions := n.SubscribeAll(&core.Descriptor{Source: "replicas", Contract: c.contract}), map[uint64]bool{}
	for elapsed := -c.warmup; elapsed < duration; elapsed += step {
		n.Run(step)
		for _, tab := range n.Tabs {
			if value := tab.Values[id]; value.Record != nil && value.Status == driver.StatusLive {
				if excess := max(n.Now, tab.Origin+tab.Peer.GetStaleTime(id)) - publishTimes[value.Record.Version] - driver.FreshnessBound; excess > 0 {
					result.excess, lateVersions[value.Record.Version] = max(result.excess, excess), true
				}
				if elapsed >= 0 {
					result.liveFraction += float64(step) / float64(duration) / float64(len(n.Tabs))
				}
			}
		}
	}
	result.lateCount, result.requestCount = len(lateVersions), len(n.RequestTimes)
	return result
}

func TestLeasesBehindSlowLaggingReplicas(t *testing.T) {
	const seedCount = 60
	declared := core.Contract{Timing: record.TimingDeclared, Period: 5 * time.Second, Jitter: 50 * time.Millisecond}
	irregular := core.Contract{MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}
	slow, withoutReplicas := declared, irregular
	slow.Period, withoutReplicas.HasMaxLag = 12*time.Second, true
	for name, test := range map[string]struct {
		replicaCase
		minMeanLive float64
	}{
		"declared":                      {replicaCase{declared, true, 0.1, 0, 0}, 0.94},
		"declared without lag":          {replicaCase{declared, true, 0, 0, 0}, 0.92},
		"12 s without lag":              {replicaCase{slow, true, 0, 0, 0}, 0.92},
		"a provider that is 3.4 s fast": {replicaCase{declared, true, 0.1, 0, 3400 * time.Millisecond}, 0},
		"no publish times":              {replicaCase{declared, false, 0.1, 0, 0}, 0.94},
		"no publish times without lag":  {replicaCase{declared, false, 0, 0, 0}, 0.98},
		"timing none":                   {replicaCase{irregular, true, 0.1, 0, 0}, 0.34},
		"timing none, unverified":       {replicaCase{irregular, true, 0, 0, 0}, 0.35},
		"timing none, verified":         {replicaCase{irregular, true, 0, 22 * time.Minute, 0}, 0.83},
		"timing none, no lag declared":  {replicaCase{withoutReplicas, true, 0, 0, 0}, 0.83},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var total replicaResult
			unsafeCount := 0
			for seed := range uint64(seedCount) {
				result := test.run(t, seed)
				total.lateCount, total.excess = total.lateCount+result.lateCount, max(total.excess, result.excess)
				total.liveFraction, total.requestCount = total.liveFraction+result.liveFraction/seedCount, total.requestCount+result.requestCount
				unsafeCount += min(result.lateCount, 1)
			}
			t.Logf("%d late versions in %d of %d runs, by up to %v; live fraction %.3f; %d requests", total.lateCount, unsafeCount, seedCount, total.excess, total.liveFraction, total.requestCount)
			if total.lateCount > 0 || !isLiveEnough(t, total.liveFraction, test.minMeanLive) {
				t.Errorf("expected no late version and a live fraction of at least %v", test.minMeanLive)
			}
		})
	}
}

func TestEvidenceOnReplicasReachesOtherFeedsAndNewTabs(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 6)
	s := coretest.NewScriptedProvider(n)
	s.EditResult = func(result *driver.FetchResult) { result.AsOf, result.Signature = 0, nil }
	var id core.FeedID
	for index := range 12 {
		descriptor := coretest.NewBlindDescriptor(fmt.Sprint(index), 2*time.Second, 12*time.Second)
		descriptor.PublicKey = nil
		id = s.AddFeed(descriptor, coretest.DrawGaps(uint64(index), 2*time.Second, 12*time.Second))
	}
	clock := n.Tabs[0].Peer.Feeds.Get(id).Clock
	requireVerified := func(expected bool) {
		t.Helper()
		for _, tab := range n.Tabs {
			if c := tab.Peer.Display.FindClock(clock); (c != nil && c.Replicas.IsVerified()) != expected {
				t.Fatalf("tab %d has the clock %+v at %v, expected IsVerified %v", tab.Index, c, n.Now, expected)
			}
		}
	}
	// 12 feeds have about 150 answers a minute.
	n.Run(90 * time.Second)
	requireVerified(false)
	n.Run(90 * time.Second)
	n.Grow(1)
	requireVerified(true)
	respond := n.Respond
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		n.Respond = respond
		return buildEarlier(n, 30*time.Second, func() driver.FetchResult { return respond(descriptor) })
	}
	n.Run(30 * time.Second)
	requireVerified(false)
	n.Run(10 * time.Minute)
	requireVerified(false)
	n.Run(3 * time.Minute)
	requireVerified(true)
}
