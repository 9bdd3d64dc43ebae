package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	chainSlot     = 12 * time.Second
	chainDuration = 10 * time.Minute
)

// chainCase is a chain whose blocks appear 1.5 to 3.5 s into their slots, with one empty slot.
type chainCase struct {
	// behindFraction of the answers are one block behind.
	behindFraction float64
	// clockError is how far the devices' wall clocks are ahead.
	clockError time.Duration
	isPrivate  bool
	// hasStuckNode makes every second answer, and the first, a block of two hours ago.
	hasStuckNode bool
}

type chainResult struct {
	// excess is the longest time beyond the freshness bound for which a replaced block was live.
	excess                         time.Duration
	requestsPerBlock, liveFraction float64
}

func (c chainCase) run(t *testing.T, seed uint64) (result chainResult) {
	const emptySlot = 16
	n, random := newSeededTestNetwork(t, seed, 3), rand.New(rand.NewPCG(seed, 9))
	origin := n.now.Truncate(time.Second) - time.Duration(24+random.IntN(12))*time.Second
	type block struct{ slotAt, visibleAt Time }
	var blocks []block
	for slot := range 70 {
		if at := origin + time.Duration(slot)*chainSlot; slot != emptySlot {
			blocks = append(blocks, block{at, at + 1500*time.Millisecond + time.Duration(random.Int64N(int64(2*time.Second)))})
		}
	}
	findHead := func() int { return slices.IndexFunc(blocks, func(b block) bool { return b.visibleAt > n.now }) - 1 }
	n.respond = func(*Descriptor) driver.FetchResult {
		index := findHead()
		if c.hasStuckNode && len(n.requestTimes)%2 == 1 {
			return driver.FetchResult{Version: 400, Content: []byte("old"), PublishedAt: testEpoch + (origin - 2*time.Hour).Milliseconds()}
		}
		if random.Float64() < c.behindFraction {
			index--
		}
		return driver.FetchResult{Version: uint64(1000 + index), Content: fmt.Append(nil, index), PublishedAt: testEpoch + blocks[index].slotAt.Milliseconds()}
	}
	contract := Contract{Timing: record.TimingDeclared, Period: chainSlot, Jitter: 4 * time.Second, HasSlotTimes: true, HasReorgs: true, MaxVersionsPerSecond: 16}
	descriptor, watchers := &Descriptor{Source: "chain", Contract: contract}, n.tabs
	if c.isPrivate {
		watchers = n.tabs[:1]
	}
	for _, tab := range watchers {
		tab.peer.env.Options.WallClock = tab.peer.env.Options.WallClock.Add(c.clockError)
		tab.subscribe(descriptor, driver.SubscribeOptions{IsPrivate: c.isPrivate})
	}
	id, liveCount, sampleCount := descriptor.ComputeID("test"), 0, 0
	watchUntil := func(end Time) {
		for n.now < end {
			n.run(50 * time.Millisecond)
			for _, tab := range watchers {
				if value := tab.values[id]; value.Record != nil && value.Status == driver.StatusLive {
					result.excess = max(result.excess, n.now-blocks[max(value.Record.Version, 999)-1000+1].visibleAt-driver.FreshnessBound)
					liveCount++
				}
				sampleCount++
			}
		}
	}
	watchUntil(n.now + driver.FreshnessBound)
	firstHead, firstRequest := findHead(), len(n.requestTimes)
	watchUntil(n.now + chainDuration)
	result.requestsPerBlock = float64(len(n.requestTimes)-firstRequest) / float64(findHead()-firstHead)
	result.liveFraction = float64(liveCount) / float64(sampleCount)
	return result
}

func TestChainBehindLaggingReplicasIsNeverLiveWhenOutdated(t *testing.T) {
	const seedCount = 100
	for _, test := range []struct {
		chainCase
		maxMeanRequests, minMeanLive float64
	}{
		{chainCase{}, 1.25, 0.93},
		{chainCase{hasStuckNode: true}, 1.55, 0.4},
		{chainCase{behindFraction: 0.02}, 1.25, 0.93},
		{chainCase{behindFraction: 0.1}, 1.3, 0.9},
		{chainCase{behindFraction: 0.5}, 1.3, 0.3},
		{chainCase{behindFraction: 0.1, isPrivate: true}, 1.3, 0.9},
		{chainCase{behindFraction: 0.02, clockError: 40 * time.Second}, 1.3, 0.85},
		{chainCase{behindFraction: 0.02, clockError: 6 * time.Second}, 1.3, 0.85},
		{chainCase{behindFraction: 0.02, clockError: -20 * time.Second}, 1.3, 0.85},
	} {
		t.Run(fmt.Sprintf("%+v", test.chainCase), func(t *testing.T) {
			t.Parallel()
			var meanRequests, meanLive float64
			costlyCount := 0
			for seed := range uint64(seedCount) {
				result := test.run(t, seed)
				if result.excess > 0 {
					t.Errorf("seed %d: a replaced block was live for %v beyond the freshness bound", seed, result.excess)
				}
				if result.requestsPerBlock > 1.3 {
					costlyCount++
				}
				meanRequests, meanLive = meanRequests+result.requestsPerBlock/seedCount, meanLive+result.liveFraction/seedCount
			}
			t.Logf("%.3f requests per block, over 1.3 in %d of %d runs; live fraction %.3f", meanRequests, costlyCount, seedCount, meanLive)
			if meanRequests > test.maxMeanRequests || !isLiveEnough(t, meanLive, test.minMeanLive) {
				t.Errorf("expected at most %v requests per block and a live fraction of at least %v", test.maxMeanRequests, test.minMeanLive)
			}
		})
	}
}
