package coretest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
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

// UnreliableSource describes the timing and the faults of a provider.
type UnreliableSource struct {
	Timing record.Timing
	Period time.Duration
	// HasRestarts and HasJumps apply to every sequenceLength-th publication, and HasGlitches to one response in 30.
	IsBatched, IsLagging, HasRestarts, HasJumps, HasGlitches, HasNoTimes bool
	// HasPause stops every second feed for 2 minutes, the first of them from second 280.
	HasPause bool
	// IsFast replaces response times of 0.2 to 3 s with one round trip.
	IsFast bool
}

type unreliableFeed struct {
	descriptor   *core.Descriptor
	id           core.FeedID
	publishTimes []core.Time
	// requestCounts is indexed like PublishTimes.
	requestCounts []int
	// MaxDelay is the longest time for which a running watcher on the largest side lacked a publication. It ended at maxDelayAt.
	MaxDelay   time.Duration
	maxDelayAt core.Time
	// maxLeaseExcess is the most by which a lease ended over FreshnessBound after the next publication.
	maxLeaseExcess time.Duration
	// liveAt is when some watcher last showed it as live.
	liveAt core.Time
}

// unreliableClient is a tab and its successors.
type unreliableClient struct {
	disk     *Disk
	side     int
	feeds    []*unreliableFeed
	restored map[core.FeedID]storedValue
	// shownIndexes has the index of the latest publication that any of the tabs has displayed.
	shownIndexes map[core.FeedID]int
	// connectedAt is when it was last stopped or cut off, or the provider was stalled.
	connectedAt core.Time
}

type storedValue struct {
	driver.Value
	storedAt core.Time
}

// UnreliableNetwork is a mesh whose provider and peers fail on a seeded schedule.
type UnreliableNetwork struct {
	*Network
	source    UnreliableSource
	startedAt core.Time
	Feeds     []*unreliableFeed
	clients   []*unreliableClient
	cutSides  []int
	// The provider answers all earlier requests at StalledUntil, with the data of that time.
	StalledUntil core.Time
	verified     map[string]*core.Record
	// regressions describes each value that was older than one which its client had displayed.
	regressions []string
}

// NewUnreliableNetwork returns a mesh that watches the feeds of source.
func NewUnreliableNetwork(t testing.TB, seed uint64, source UnreliableSource) *UnreliableNetwork {
	n := &UnreliableNetwork{Network: NewSeededNetwork(t, seed, 0), source: source, verified: map[string]*core.Record{}}
	n.startedAt, n.AllowsNewEpochs = n.Now, true
	if seed%2 == 1 {
		n.Loss, n.ExtraDelay = 0, 10*time.Millisecond-Latency
	}
	random := rand.New(rand.NewPCG(seed, 3))
	for index := range 2 + 6*driver.CompareBools(source.IsBatched, false) {
		n.Feeds = append(n.Feeds, n.drawFeed(random, index))
	}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		return n.buildItem(descriptor.Name, n.drawDataTime())
	}
	n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		dataAt := n.drawDataTime()
		for _, item := range items {
			result.Items = append(result.Items, n.buildItem(item.Parameter, dataAt))
		}
		result.Date = result.Items[0].Date
		return result
	}
	for index := range unreliableClientCount {
		c := &unreliableClient{restored: map[core.FeedID]storedValue{}, shownIndexes: map[core.FeedID]int{}}
		c.disk = &Disk{Entries: map[store.Key][]byte{}, WriteDelay: 5 * time.Millisecond}
		c.side, _ = slices.BinarySearch([]int{28, 41}, index*7%unreliableClientCount+1)
		for rank, f := range n.Feeds {
			if random.Float64() < 0.07+0.25/float64(1+rank*rank) || index == rank {
				c.feeds = append(c.feeds, f)
			}
		}
		n.clients = append(n.clients, c)
		n.startClient(c)
		n.Run(max(2*time.Second/time.Duration(1+10*index), 50*time.Millisecond))
	}
	return n
}

func (n *UnreliableNetwork) drawFeed(random *rand.Rand, index int) *unreliableFeed {
	s := n.source
	f := &unreliableFeed{descriptor: &core.Descriptor{Source: "unreliable", Name: strconv.Itoa(index), Contract: core.Contract{Timing: s.Timing, Period: s.Period}}}
	contract := &f.descriptor.Contract
	if s.Period == 0 {
		contract.MinInterval, contract.MaxInterval = 2*time.Second, 12*time.Second
	} else {
		contract.Jitter = 50 * time.Millisecond
	}
	contract.MaxVersionsPerSecond, f.descriptor.Batch.Limit = uint64(driver.CompareBools(s.HasGlitches, false)), 6*driver.CompareBools(s.IsBatched, false)
	drawDuration := func(limit time.Duration) time.Duration {
		return time.Duration(random.Int64N(int64(limit) + 1)).Truncate(time.Millisecond)
	}
	pauseAt := 280 * time.Second
	if index > 1 {
		pauseAt += drawDuration(3*time.Minute) - time.Minute
	}
	for at := -time.Second - drawDuration(12*time.Second); at < unreliableDuration+time.Minute; {
		if !s.HasPause || index%2 == 0 || at < pauseAt || at >= pauseAt+2*time.Minute {
			f.publishTimes = append(f.publishTimes, n.startedAt+at+drawDuration(contract.Jitter))
		}
		at += s.Period + contract.MinInterval + drawDuration(contract.MaxInterval-contract.MinInterval)
	}
	f.id, f.requestCounts = f.descriptor.ComputeID("test"), make([]int, len(f.publishTimes))
	return f
}

func (n *UnreliableNetwork) getFeed(name string) *unreliableFeed {
	index, _ := strconv.Atoi(name)
	return n.Feeds[index]
}

func (n *UnreliableNetwork) drawDataTime() core.Time {
	if n.source.IsLagging && n.Random.IntN(10) == 0 {
		return n.Now - time.Duration(500+n.Random.IntN(3500))*time.Millisecond
	}
	return max(n.Now, n.StalledUntil)
}

// buildItem returns a feed as of dataAt. Its content is the index of the publication.
func (n *UnreliableNetwork) buildItem(name string, dataAt core.Time) driver.FetchResult {
	f := n.getFeed(name)
	count, _ := slices.BinarySearch(f.publishTimes, max(dataAt, f.publishTimes[0])+1)
	f.requestCounts[count-1]++
	result := driver.FetchResult{
		Version: uint64(count), Content: fmt.Append(nil, count-1), PublishedAt: Epoch + f.publishTimes[count-1].Milliseconds(),
		Date: Epoch + max(n.Now, n.StalledUntil).Truncate(time.Second).Milliseconds(),
	}
	switch s := n.source; {
	case s.HasGlitches && n.Now > n.startedAt+20*time.Second && n.Random.IntN(30) == 0:
		result.Version = uint64(len(n.RequestTimes)) * 1e9
	case s.HasJumps && count%sequenceLength == 0:
		result.Version += 1e9
	case s.HasRestarts && count < sequenceLength:
		result.Version += 5000
	case s.HasRestarts:
		result.Version = result.Version%sequenceLength + 1
	}
	if n.source.HasNoTimes {
		result.PublishedAt = 0
	}
	if n.source.Timing == record.TimingHint {
		result.NextAt = Epoch + f.publishTimes[count].Milliseconds()
	}
	return result
}

// verifyRecord checks each signature once for all tabs.
func (n *UnreliableNetwork) verifyRecord(id core.FeedID, descriptor *core.Descriptor, encoded []byte) (verified *core.Record, err error) {
	if verified = n.verified[string(encoded)]; verified == nil {
		verified, err = record.Verify(id, descriptor, encoded)
		n.verified[string(encoded)] = verified
	}
	return verified, err
}

func (n *UnreliableNetwork) startClient(c *unreliableClient) {
	c.disk.Start(n.Network, driver.Options{VerifyRecord: n.verifyRecord})
	tab := c.disk.Tab
	tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
		delay := time.Duration(40+n.Random.IntN(1000)) * time.Millisecond
		if n.Random.IntN(30) == 0 {
			delay = 3 * time.Second
		}
		if n.source.IsFast {
			delay = max(n.StalledUntil-n.Now, 0)
		}
		return result, delay
	}
	for _, f := range c.feeds {
		options := driver.SubscribeOptions{ResolveItem: func(name string) *core.Descriptor { return n.getFeed(name).descriptor }}
		if stored := c.restored[f.id]; stored.Record != nil {
			options.Restored, options.RestoredEpoch, options.RestoredAge = stored.Record.Encoded, stored.Epoch, n.Now-stored.storedAt
		}
		tab.Subscribe(f.descriptor, options)
	}
}

func (n *UnreliableNetwork) scheduleAt(second float64, run func()) {
	n.After(n.startedAt+time.Duration(second*float64(time.Second))-n.Now, run)
}

// scheduleRollingRestart gives one client in 6 an empty disk, and one a copy from second 125.
func (n *UnreliableNetwork) scheduleRollingRestart() {
	n.scheduleAt(125, func() {
		for index, c := range n.clients {
			entries, restored := c.disk.Entries, c.restored
			switch index % 6 {
			case 2:
				entries, restored = map[store.Key][]byte{}, map[core.FeedID]storedValue{}
			case 5:
				entries, restored = maps.Clone(entries), maps.Clone(restored)
			}
			n.scheduleAt(126+1.5*float64(index), func() { c.disk.Tab.IsStopped = true })
			n.scheduleAt(127+1.5*float64(index), func() {
				c.disk.Entries, c.restored = entries, restored
				n.startClient(c)
			})
		}
	})
}

// scheduleSplits cuts off 13 clients from 300 to 345 s, and those and another 3 from 420 to 480 s.
func (n *UnreliableNetwork) scheduleSplits() {
	sides := map[*Disk]int{}
	for _, c := range n.clients {
		sides[c.disk] = c.side
	}
	n.Partition(func(tab *Tab) int { return slices.Index(n.cutSides, sides[GetDisk(tab)]) })
	n.scheduleAt(300, func() { n.cutSides = []int{1} })
	n.scheduleAt(345, func() { n.cutSides = nil })
	n.scheduleAt(420, func() { n.cutSides = []int{1, 2} })
	n.scheduleAt(480, func() { n.cutSides = nil })
}

// RunFaults runs a rolling restart and splits, and checks the displayed values meanwhile.
func (n *UnreliableNetwork) RunFaults() {
	n.scheduleRollingRestart()
	n.scheduleSplits()
	n.SampleValues(n.startedAt + unreliableDuration - n.Now)
}

// SampleValues runs for duration, and checks the value of every connected client.
func (n *UnreliableNetwork) SampleValues(duration time.Duration) {
	for end := n.Now + duration; n.Now < end; n.Run(20 * time.Millisecond) {
		for _, c := range n.clients {
			if c.disk.Tab.IsStopped || slices.Contains(n.cutSides, c.side) || n.Now < n.StalledUntil {
				c.connectedAt = n.Now
			}
			for _, f := range c.feeds {
				n.sampleValue(c, f)
			}
		}
	}
}

func (n *UnreliableNetwork) sampleValue(c *unreliableClient, f *unreliableFeed) {
	if value := c.disk.Tab.Values[f.id]; value.Record != nil && value.Record != c.restored[f.id].Record {
		index, _ := strconv.Atoi(string(value.Record.Content))
		if index < c.shownIndexes[f.id] {
			n.regressions = append(n.regressions, fmt.Sprintf("tab %d displayed publication %d of feed %s after %d, as %v at %v",
				c.disk.Tab.Index, index, f.descriptor.Name, c.shownIndexes[f.id], value.Status, n.Now-n.startedAt))
		}
		c.restored[f.id], c.shownIndexes[f.id] = storedValue{value, n.Now}, index
	}
	if staleAt := c.disk.Tab.Peer.GetStaleTime(f.id); staleAt != 0 {
		f.liveAt = n.Now
		f.maxLeaseExcess = max(f.maxLeaseExcess, staleAt+c.disk.Tab.Origin-f.publishTimes[c.shownIndexes[f.id]+1]-driver.FreshnessBound)
	}
	if delay := n.Now - max(f.publishTimes[c.shownIndexes[f.id]+1], c.connectedAt, n.startedAt); delay > f.MaxDelay {
		f.MaxDelay, f.maxDelayAt = delay, n.Now
	}
}

// RequireLimits checks the order of values, the leases, the limit of 8 and, unless maxDelay is zero, unreliableFeed.maxDelay.
func (n *UnreliableNetwork) RequireLimits(maxDelay time.Duration) {
	n.T.Helper()
	for _, regression := range n.regressions {
		n.T.Error(regression)
	}
	for index, f := range n.Feeds {
		if count := slices.Max(f.requestCounts); count > 8 {
			n.T.Errorf("a version of feed %d was requested %d times, expected at most 8", index, count)
		}
		if f.maxLeaseExcess > 0 {
			n.T.Errorf("a lease of feed %d was %v too long", index, f.maxLeaseExcess)
		}
		if maxDelay != 0 && n.Now-f.liveAt > maxDelay {
			n.T.Errorf("feed %d has not been live for %v, expected at most %v", index, n.Now-f.liveAt, maxDelay)
		}
		if maxDelay != 0 && f.MaxDelay > maxDelay {
			n.T.Errorf("a watcher of feed %d lacked a version for %v until %v, expected at most %v", index, f.MaxDelay, f.maxDelayAt-n.startedAt, maxDelay)
		}
	}
}
