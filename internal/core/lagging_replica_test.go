package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// replicaCase is an unsigned provider whose clock is 3.4 s ahead of the devices', and which sends a Date header.
type replicaCase struct {
	contract       Contract
	hasPublishedAt bool
	// laggingFraction of the answers are 0.5 to 4 s behind.
	laggingFraction float64
}

type replicaResult struct {
	// lateCount versions were live beyond the freshness bound, by at most excess.
	lateCount    int
	excess       time.Duration
	liveFraction float64
	requestCount int
}

func (c replicaCase) run(t *testing.T, seed uint64) (result replicaResult) {
	const clockOffset, step, duration = 3400 * time.Millisecond, 50 * time.Millisecond, 10 * time.Minute
	n, random := newSeededTestNetwork(t, seed, 3), rand.New(rand.NewPCG(seed, 9))
	drawDuration := func(low, high time.Duration) time.Duration {
		return low + time.Duration(random.Int64N(int64(high-low)+1))
	}
	var publishTimes []Time
	for at := n.now - drawDuration(20*time.Second, 30*time.Second); at < n.now+2*duration; at += c.contract.Period + drawDuration(c.contract.MinInterval, c.contract.MaxInterval) {
		publishTimes = append(publishTimes, at+drawDuration(0, c.contract.Jitter))
	}
	n.respond = func(*Descriptor) FetchResult {
		readAt := n.now
		if random.Float64() < c.laggingFraction {
			readAt -= drawDuration(500*time.Millisecond, 4*time.Second)
		}
		count, _ := slices.BinarySearch(publishTimes, readAt)
		response := FetchResult{Version: uint64(count), Content: fmt.Append(nil, count), Date: (testEpoch + (n.now + clockOffset).Milliseconds()) / 1000 * 1000}
		if c.hasPublishedAt {
			response.PublishedAt = testEpoch + (publishTimes[count-1] + clockOffset).Milliseconds()
		}
		return response
	}
	for _, tab := range n.tabs {
		tab.alterResponse = func(response FetchResult) (FetchResult, time.Duration) {
			return response, drawDuration(200*time.Millisecond, 1200*time.Millisecond)
		}
	}
	id, lateVersions := n.subscribeAll(&Descriptor{Source: "replicas", Contract: c.contract}), map[uint64]bool{}
	for range duration / step {
		n.run(step)
		for _, tab := range n.tabs {
			if value := tab.values[id]; value.Record != nil && value.Status == StatusLive {
				if excess := n.now - publishTimes[value.Record.Version] - FreshnessBound; excess > 0 {
					result.excess, lateVersions[value.Record.Version] = max(result.excess, excess), true
				}
				result.liveFraction += float64(step) / float64(duration) / float64(len(n.tabs))
			}
		}
	}
	result.lateCount, result.requestCount = len(lateVersions), len(n.requestTimes)
	return result
}

func TestLeasesBehindSlowLaggingReplicas(t *testing.T) {
	const seedCount = 60
	declared := Contract{Timing: record.TimingDeclared, Period: 5 * time.Second, Jitter: 50 * time.Millisecond}
	irregular := Contract{MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}
	for name, test := range map[string]struct {
		replicaCase
		// maxLateCount is not zero where lagging answers cannot be told from current ones or from an empty slot.
		maxLateCount int
		minMeanLive  float64
	}{
		"declared":                     {replicaCase{declared, true, 0.1}, 0, 0.94},
		"declared without lag":         {replicaCase{declared, true, 0}, 0, 0.92},
		"no publish times":             {replicaCase{declared, false, 0.1}, 11, 0.94},
		"no publish times without lag": {replicaCase{declared, false, 0}, 0, 0.98},
		"timing none":                  {replicaCase{irregular, true, 0.1}, 110, 0.6},
		"timing none without lag":      {replicaCase{irregular, true, 0}, 0, 0.83},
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
			if total.lateCount > test.maxLateCount || total.liveFraction < test.minMeanLive {
				t.Errorf("expected at most %d late versions and a live fraction of at least %v", test.maxLateCount, test.minMeanLive)
			}
		})
	}
}
