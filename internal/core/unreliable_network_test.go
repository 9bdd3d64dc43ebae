package core

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// This file has the provider and the faults of the audit's scenario "unreliable", for one source and in virtual time.

const (
	unreliableDuration    = 10 * time.Minute
	unreliableClientCount = 44
	// sequenceLength is the number of publications between two restarts or jumps of a numbering.
	sequenceLength = 25
)

type unreliableSource struct {
	timing record.Timing
	period time.Duration
	// hasRestarts and hasJumps apply to every sequenceLength-th publication, and hasGlitches to one response in 30.
	isBatched, isLagging, hasRestarts, hasJumps, hasGlitches, hasNoTimes bool
	// hasPause stops every second feed for 2 minutes, the first of them from second 280.
	hasPause bool
	// isFast replaces response times of 0.2 to 3 s with one round trip.
	isFast bool
}

type unreliableFeed struct {
	descriptor   *Descriptor
	id           FeedID
	publishTimes []Time
	// requestCounts is indexed like publishTimes.
	requestCounts []int
	// maxDelay is the longest time for which a running watcher on the largest side lacked a publication. It ended at maxDelayAt.
	maxDelay   time.Duration
	maxDelayAt Time
	// maxLeaseExcess is the most by which a lease ended over FreshnessBound after the next publication.
	maxLeaseExcess time.Duration
	// liveAt is when some watcher last showed it as live.
	liveAt Time
}

// unreliableClient is a tab and its successors.
type unreliableClient struct {
	disk     *testDisk
	side     int
	feeds    []*unreliableFeed
	restored map[FeedID]storedValue
	// shownIndexes has the index of the latest publication that any of the tabs has displayed.
	shownIndexes map[FeedID]int
	// connectedAt is when it was last stopped or cut off, or the provider was stalled.
	connectedAt Time
}

type storedValue struct {
	driver.Value
	storedAt Time
}

type unreliableNetwork struct {
	*testNetwork
	source    unreliableSource
	startedAt Time
	feeds     []*unreliableFeed
	clients   []*unreliableClient
	cutSides  []int
	// The provider answers all earlier requests at stalledUntil, with the data of that time.
	stalledUntil Time
	verified     map[string]*Record
	// regressions describes each value that was older than one which its client had displayed.
	regressions []string
}

func newUnreliableNetwork(t testing.TB, seed uint64, source unreliableSource) *unreliableNetwork {
	n := &unreliableNetwork{testNetwork: newSeededTestNetwork(t, seed, 0), source: source, verified: map[string]*Record{}}
	n.startedAt, n.allowsNewEpochs = n.now, true
	if seed%2 == 1 {
		n.loss, n.extraDelay = 0, 10*time.Millisecond-testLatency
	}
	random := rand.New(rand.NewPCG(seed, 3))
	for index := range 2 + 6*driver.CompareBools(source.isBatched, false) {
		n.feeds = append(n.feeds, n.drawFeed(random, index))
	}
	n.respond = func(descriptor *Descriptor) driver.FetchResult { return n.buildItem(descriptor.Name, n.drawDataTime()) }
	n.respondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		dataAt := n.drawDataTime()
		for _, item := range items {
			result.Items = append(result.Items, n.buildItem(item.Parameter, dataAt))
		}
		result.Date = result.Items[0].Date
		return result
	}
	for index := range unreliableClientCount {
		c := &unreliableClient{restored: map[FeedID]storedValue{}, shownIndexes: map[FeedID]int{}}
		c.disk = &testDisk{entries: map[store.Key][]byte{}, writeDelay: 5 * time.Millisecond}
		c.side, _ = slices.BinarySearch([]int{28, 41}, index*7%unreliableClientCount+1)
		for rank, f := range n.feeds {
			if random.Float64() < 0.07+0.25/float64(1+rank*rank) || index == rank {
				c.feeds = append(c.feeds, f)
			}
		}
		n.clients = append(n.clients, c)
		n.startClient(c)
		n.run(max(2*time.Second/time.Duration(1+10*index), 50*time.Millisecond))
	}
	return n
}

func (n *unreliableNetwork) drawFeed(random *rand.Rand, index int) *unreliableFeed {
	s := n.source
	f := &unreliableFeed{descriptor: &Descriptor{Source: "unreliable", Name: strconv.Itoa(index), Contract: Contract{Timing: s.timing, Period: s.period}}}
	contract := &f.descriptor.Contract
	if s.period == 0 {
		contract.MinInterval, contract.MaxInterval = 2*time.Second, 12*time.Second
	} else {
		contract.Jitter = 50 * time.Millisecond
	}
	contract.MaxVersionsPerSecond, f.descriptor.Batch.Limit = uint64(driver.CompareBools(s.hasGlitches, false)), 6*driver.CompareBools(s.isBatched, false)
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit) + 1)).Truncate(time.Millisecond)
	}
	pauseAt := 280 * time.Second
	if index > 1 {
		pauseAt += drawDuration(3*time.Minute) - time.Minute
	}
	for at := -time.Second - drawDuration(12*time.Second); at < unreliableDuration+time.Minute; {
		if !s.hasPause || index%2 == 0 || at < pauseAt || at >= pauseAt+2*time.Minute {
			f.publishTimes = append(f.publishTimes, n.startedAt+at+drawDuration(contract.Jitter))
		}
		at += s.period + contract.MinInterval + drawDuration(contract.MaxInterval-contract.MinInterval)
	}
	f.id, f.requestCounts = f.descriptor.ComputeID("test"), make([]int, len(f.publishTimes))
	return f
}

func (n *unreliableNetwork) getFeed(name string) *unreliableFeed {
	index, _ := strconv.Atoi(name)
	return n.feeds[index]
}

func (n *unreliableNetwork) drawDataTime() Time {
	if n.source.isLagging && n.random.IntN(10) == 0 {
		return n.now - time.Duration(500+n.random.IntN(3500))*time.Millisecond
	}
	return max(n.now, n.stalledUntil)
}

// buildItem returns a feed as of dataAt. Its content is the index of the publication.
func (n *unreliableNetwork) buildItem(name string, dataAt Time) driver.FetchResult {
	f := n.getFeed(name)
	count, _ := slices.BinarySearch(f.publishTimes, max(dataAt, f.publishTimes[0])+1)
	f.requestCounts[count-1]++
	result := driver.FetchResult{
		Version: uint64(count), Content: fmt.Append(nil, count-1), PublishedAt: testEpoch + f.publishTimes[count-1].Milliseconds(),
		Date: testEpoch + max(n.now, n.stalledUntil).Truncate(time.Second).Milliseconds(),
	}
	switch s := n.source; {
	case s.hasGlitches && n.now > n.startedAt+20*time.Second && n.random.IntN(30) == 0:
		result.Version = uint64(len(n.requestTimes)) * 1e9
	case s.hasJumps && count%sequenceLength == 0:
		result.Version += 1e9
	case s.hasRestarts && count < sequenceLength:
		result.Version += 5000
	case s.hasRestarts:
		result.Version = result.Version%sequenceLength + 1
	}
	if n.source.hasNoTimes {
		result.PublishedAt = 0
	}
	if n.source.timing == record.TimingHint {
		result.NextAt = testEpoch + f.publishTimes[count].Milliseconds()
	}
	return result
}

// verifyRecord checks each signature once for all tabs.
func (n *unreliableNetwork) verifyRecord(id FeedID, descriptor *Descriptor, encoded []byte) (verified *Record, err error) {
	if verified = n.verified[string(encoded)]; verified == nil {
		verified, err = record.Verify(id, descriptor, encoded)
		n.verified[string(encoded)] = verified
	}
	return verified, err
}

func (n *unreliableNetwork) startClient(c *unreliableClient) {
	c.disk.start(n.testNetwork, driver.Options{VerifyRecord: n.verifyRecord})
	tab := c.disk.tab
	tab.alterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
		delay := time.Duration(40+n.random.IntN(1000)) * time.Millisecond
		if n.random.IntN(30) == 0 {
			delay = 3 * time.Second
		}
		if n.source.isFast {
			delay = max(n.stalledUntil-n.now, 0)
		}
		return result, delay
	}
	for _, f := range c.feeds {
		options := driver.SubscribeOptions{ResolveItem: func(name string) *Descriptor { return n.getFeed(name).descriptor }}
		if stored := c.restored[f.id]; stored.Record != nil {
			options.Restored, options.RestoredEpoch, options.RestoredAge = stored.Record.Encoded, stored.Epoch, n.now-stored.storedAt
		}
		tab.subscribe(f.descriptor, options)
	}
}

func (n *unreliableNetwork) scheduleAt(second float64, run func()) {
	n.after(n.startedAt+time.Duration(second*float64(time.Second))-n.now, run)
}

// scheduleRollingRestart gives one client in 6 an empty disk, and one a copy from second 125.
func (n *unreliableNetwork) scheduleRollingRestart() {
	n.scheduleAt(125, func() {
		for index, c := range n.clients {
			entries, restored := c.disk.entries, c.restored
			switch index % 6 {
			case 2:
				entries, restored = map[store.Key][]byte{}, map[FeedID]storedValue{}
			case 5:
				entries, restored = maps.Clone(entries), maps.Clone(restored)
			}
			n.scheduleAt(126+1.5*float64(index), func() { c.disk.tab.isStopped = true })
			n.scheduleAt(127+1.5*float64(index), func() {
				c.disk.entries, c.restored = entries, restored
				n.startClient(c)
			})
		}
	})
}

// scheduleSplits cuts off 13 clients from 300 to 345 s, and those and another 3 from 420 to 480 s.
func (n *unreliableNetwork) scheduleSplits() {
	sides := map[*testDisk]int{}
	for _, c := range n.clients {
		sides[c.disk] = c.side
	}
	n.partition(func(tab *testTab) int { return slices.Index(n.cutSides, sides[getDisk(tab)]) })
	n.scheduleAt(300, func() { n.cutSides = []int{1} })
	n.scheduleAt(345, func() { n.cutSides = nil })
	n.scheduleAt(420, func() { n.cutSides = []int{1, 2} })
	n.scheduleAt(480, func() { n.cutSides = nil })
}

func (n *unreliableNetwork) runFaults() {
	n.scheduleRollingRestart()
	n.scheduleSplits()
	n.sampleValues(n.startedAt + unreliableDuration - n.now)
}

func (n *unreliableNetwork) sampleValues(duration time.Duration) {
	for end := n.now + duration; n.now < end; n.run(20 * time.Millisecond) {
		for _, c := range n.clients {
			if c.disk.tab.isStopped || slices.Contains(n.cutSides, c.side) || n.now < n.stalledUntil {
				c.connectedAt = n.now
			}
			for _, f := range c.feeds {
				n.sampleValue(c, f)
			}
		}
	}
}

func (n *unreliableNetwork) sampleValue(c *unreliableClient, f *unreliableFeed) {
	if value := c.disk.tab.values[f.id]; value.Record != nil && value.Record != c.restored[f.id].Record {
		index, _ := strconv.Atoi(string(value.Record.Content))
		if index < c.shownIndexes[f.id] {
			n.regressions = append(n.regressions, fmt.Sprintf("tab %d displayed publication %d of feed %s after %d, as %v at %v",
				c.disk.tab.index, index, f.descriptor.Name, c.shownIndexes[f.id], value.Status, n.now-n.startedAt))
		}
		c.restored[f.id], c.shownIndexes[f.id] = storedValue{value, n.now}, index
	}
	if staleAt := c.disk.tab.peer.GetStaleTime(f.id); staleAt != 0 {
		f.liveAt = n.now
		f.maxLeaseExcess = max(f.maxLeaseExcess, staleAt+c.disk.tab.origin-f.publishTimes[c.shownIndexes[f.id]+1]-driver.FreshnessBound)
	}
	if delay := n.now - max(f.publishTimes[c.shownIndexes[f.id]+1], c.connectedAt, n.startedAt); delay > f.maxDelay {
		f.maxDelay, f.maxDelayAt = delay, n.now
	}
}

// requireLimits checks the order of values, the leases, the limit of 8 and, unless maxDelay is zero, unreliableFeed.maxDelay.
func (n *unreliableNetwork) requireLimits(maxDelay time.Duration) {
	n.t.Helper()
	for _, regression := range n.regressions {
		n.t.Error(regression)
	}
	for index, f := range n.feeds {
		if count := slices.Max(f.requestCounts); count > 8 {
			n.t.Errorf("a version of feed %d was requested %d times, expected at most 8", index, count)
		}
		if f.maxLeaseExcess > 0 {
			n.t.Errorf("a lease of feed %d was %v too long", index, f.maxLeaseExcess)
		}
		if maxDelay != 0 && n.now-f.liveAt > maxDelay {
			n.t.Errorf("feed %d has not been live for %v, expected at most %v", index, n.now-f.liveAt, maxDelay)
		}
		if maxDelay != 0 && f.maxDelay > maxDelay {
			n.t.Errorf("a watcher of feed %d lacked a version for %v until %v, expected at most %v", index, f.maxDelay, f.maxDelayAt-n.startedAt, maxDelay)
		}
	}
}
