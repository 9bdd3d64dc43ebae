package coretest

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/proof"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockoracle"
)

// RecoveryLimit is the time in which a feed must be live again after a fault.
const RecoveryLimit = 30 * time.Second

// Source is a provider of one feed whose versions a test can shift.
type Source struct {
	Network    *Network
	Descriptor *core.Descriptor
	hasTimes   bool
	// Shift is added to every version.
	Shift uint64
}

// NewSource returns a source with the given period. kind is "signed", "no times", or any other text for an unsigned source with times.
func NewSource(n *Network, period time.Duration, kind string) *Source {
	s := &Source{Network: n, Descriptor: NewDescriptor("eth"), hasTimes: kind != "no times", Shift: 1000}
	if s.Descriptor.Contract.Period = period; kind != "signed" {
		s.Descriptor.PublicKey = nil
	}
	n.AllowsNewEpochs, n.Respond = true, func(*core.Descriptor) driver.FetchResult { return s.Build() }
	return s
}

// GetVersion returns the provider's version.
func (s *Source) GetVersion() uint64 { return s.Network.GetVersion(s.Descriptor) + s.Shift }

// Build returns the provider's current response.
func (s *Source) Build() driver.FetchResult {
	n := s.Network
	result := n.SignResponse(s.Descriptor, s.GetVersion(), n.Now.Truncate(s.Descriptor.Contract.Period))
	if !s.hasTimes {
		result.PublishedAt, result.AsOf = 0, 0
	}
	return result
}

func (s *Source) isLiveEverywhere() bool {
	id := s.Descriptor.ComputeID("test")
	return !slices.ContainsFunc(s.Network.ListRunning(), func(tab *Tab) bool {
		value := tab.Values[id]
		return value.Record == nil || value.Status != driver.StatusLive || value.Record.Version != s.GetVersion()
	})
}

// RequireRecovery fails unless all tabs show the provider's version as live within limit, and again in the following periods.
func (s *Source) RequireRecovery(limit time.Duration) {
	n := s.Network
	n.T.Helper()
	for range 3 {
		for deadline := n.Now + limit; !s.isLiveEverywhere(); n.Run(SampleInterval) {
			if n.Now > deadline {
				value := n.ListRunning()[0].Values[s.Descriptor.ComputeID("test")]
				n.T.Fatalf("not all tabs show version %d as live after %v; the first shows %+v as %v", s.GetVersion(), limit, value.Record.GetPosition(), value.Status)
			}
		}
		n.Run(s.Descriptor.Contract.Period)
	}
}

// SampleInterval is the time between two readings of a displayed value.
const SampleInterval = 50 * time.Millisecond

const (
	chainSlot     = 12 * time.Second
	chainDuration = 10 * time.Minute
)

// ChainCase is a chain whose blocks appear 1.5 to 3.5 s into their slots, with one empty slot.
type ChainCase struct {
	// BehindFraction of the answers are one block behind.
	BehindFraction float64
	// ClockError is how far the devices' wall clocks are ahead.
	ClockError time.Duration
	IsPrivate  bool
	// HasStuckNode makes every second answer, and the first, a block of two hours ago.
	HasStuckNode bool
}

// ChainResult is what one run of a chain has measured.
type ChainResult struct {
	// Excess is the longest time beyond the freshness bound for which a replaced block was live.
	Excess                         time.Duration
	RequestsPerBlock, LiveFraction float64
}

// Run runs the virtual time forward, with all that is due.
func (c ChainCase) Run(t *testing.T, seed uint64) (result ChainResult) {
	const emptySlot = 16
	n, random := NewSeededNetwork(t, seed, 3), rand.New(rand.NewPCG(seed, 9))
	origin := n.Now.Truncate(time.Second) - time.Duration(24+random.IntN(12))*time.Second
	type block struct{ slotAt, visibleAt core.Time }
	var blocks []block
	for slot := range 70 {
		if at := origin + time.Duration(slot)*chainSlot; slot != emptySlot {
			blocks = append(blocks, block{at, at + 1500*time.Millisecond + time.Duration(random.Int64N(int64(2*time.Second)))})
		}
	}
	findHead := func() int { return slices.IndexFunc(blocks, func(b block) bool { return b.visibleAt > n.Now }) - 1 }
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		index := findHead()
		if c.HasStuckNode && len(n.RequestTimes)%2 == 1 {
			return driver.FetchResult{Version: 400, Content: []byte("old"), PublishedAt: Epoch + (origin - 2*time.Hour).Milliseconds()}
		}
		if random.Float64() < c.BehindFraction {
			index--
		}
		return driver.FetchResult{Version: uint64(1000 + index), Content: fmt.Append(nil, index), PublishedAt: Epoch + blocks[index].slotAt.Milliseconds()}
	}
	contract := core.Contract{Timing: record.TimingDeclared, Period: chainSlot, Jitter: 4 * time.Second, HasSlotTimes: true, HasReorgs: true, MaxVersionsPerSecond: 16}
	descriptor, watchers := &core.Descriptor{Source: "chain", Contract: contract}, n.Tabs
	if c.IsPrivate {
		watchers = n.Tabs[:1]
	}
	for _, tab := range watchers {
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(c.ClockError)
		tab.Subscribe(descriptor, driver.SubscribeOptions{IsPrivate: c.IsPrivate})
	}
	id, liveCount, sampleCount := descriptor.ComputeID("test"), 0, 0
	watchUntil := func(end core.Time) {
		for n.Now < end {
			n.Run(50 * time.Millisecond)
			for _, tab := range watchers {
				if value := tab.Values[id]; value.Record != nil && value.Status == driver.StatusLive {
					result.Excess = max(result.Excess, n.Now-blocks[max(value.Record.Version, 999)-1000+1].visibleAt-driver.FreshnessBound)
					liveCount++
				}
				sampleCount++
			}
		}
	}
	watchUntil(n.Now + driver.FreshnessBound)
	firstHead, firstRequest := findHead(), len(n.RequestTimes)
	watchUntil(n.Now + chainDuration)
	result.RequestsPerBlock = float64(len(n.RequestTimes)-firstRequest) / float64(findHead()-firstHead)
	result.LiveFraction = float64(liveCount) / float64(sampleCount)
	return result
}

// ServeOracle makes the provider answer with the proofs of age ago, and returns the feed's descriptor.
func (n *Network) ServeOracle(age time.Duration) *core.Descriptor {
	return n.serveOracleOfGeneration(0, age)
}

// serveOracleOfGeneration is ServeOracle with the keys of generation. The descriptor keeps the first ones.
func (n *Network) serveOracleOfGeneration(generation mockoracle.Generation, age time.Duration) *core.Descriptor {
	scheme := proof.FindScheme("pyth-pro-ed25519")
	key, _ := hex.DecodeString(mockoracle.Generation(0).ListSigners()[scheme.Name].Keys[0])
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		properties, at := []string{"price", "exponent", "confidence", "feedUpdateTimestamp"}, time.UnixMilli(Epoch).Add(n.Now-age).Truncate(time.Second)
		update, _ := generation.BuildProUpdate("solana", []uint32{1}, properties, at)
		statement, _ := scheme.Parse(update, "1")
		return driver.FetchResult{Version: statement.Version, PublishedAt: statement.SignedAt, AsOf: statement.SignedAt, Content: statement.Content, Signature: update}
	}
	return &core.Descriptor{
		Source: "prices", Name: "1", Contract: core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second},
		Proof: &proof.Policy{Scheme: scheme, Signers: proof.SignerSet{Threshold: 1, Keys: []string{string(key)}}},
	}
}

// MeasureLiveTime returns for how much of duration tab shows a feed as live.
func (n *Network) MeasureLiveTime(tab *Tab, id core.FeedID, duration time.Duration) (liveTime time.Duration) {
	const step = 100 * time.Millisecond
	for range duration / step {
		if n.Run(step); tab.Values[id].Record != nil && tab.Values[id].Status == driver.StatusLive {
			liveTime += step
		}
	}
	return liveTime
}

// OrderedSource is a provider of one trustPeers feed whose every content starts with its rank in the provider's order.
type OrderedSource struct {
	Network    *Network
	Descriptor *core.Descriptor
	ID         core.FeedID
	Version    uint64
	Rank       int
	// PublishedAt is zero if the responses have no publish time.
	PublishedAt int64
}

// NewOrderedSource returns a sampled source with contract, which is batched unless batchLimit is zero.
func NewOrderedSource(n *Network, contract core.Contract, batchLimit int) *OrderedSource {
	contract.Timing, contract.Period = record.TimingSampled, 2*time.Second
	s := &OrderedSource{Network: n, Descriptor: &core.Descriptor{Source: "ordered", Name: "feed", Contract: contract, Batch: record.Batch{Limit: batchLimit}}, Version: 100}
	s.ID, n.AllowsNewEpochs = s.Descriptor.ComputeID("test"), true
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		if contract.IsUnversioned {
			return driver.FetchResult{Content: fmt.Append(nil, n.Now.Milliseconds())}
		}
		return driver.FetchResult{Version: s.Version, Content: s.BuildContent(), PublishedAt: s.PublishedAt}
	}
	n.RespondToBatch = func([]driver.FetchItem) driver.FetchResult {
		return driver.FetchResult{Items: []driver.FetchResult{n.Respond(nil)}}
	}
	return s
}

// BuildContent returns the provider's current content.
func (s *OrderedSource) BuildContent() []byte {
	return fmt.Append(nil, s.Rank, " of version ", s.Version)
}

// Publish replaces the provider's state, and returns the new content.
func (s *OrderedSource) Publish(version uint64) string {
	if s.Version, s.Rank = version, s.Rank+1; s.PublishedAt != 0 {
		s.PublishedAt = Epoch + s.Network.Now.Milliseconds()
	}
	return string(s.BuildContent())
}

// Subscribe starts to watch the feed, and fails the test on an error.
func (s *OrderedSource) Subscribe(tabs []*Tab) {
	for _, tab := range tabs {
		tab.Subscribe(s.Descriptor, driver.SubscribeOptions{ResolveItem: func(string) *core.Descriptor { return s.Descriptor }})
	}
}

// SkewWallClocks sets the devices' clocks up to 30 s off.
func (n *Network) SkewWallClocks() {
	for _, tab := range n.Tabs {
		options := &tab.Peer.Env.Options
		options.WallClock = options.WallClock.Add(time.Duration(n.Random.Int64N(int64(time.Minute))) - 30*time.Second)
	}
}

// DelayNextResponse delays the next response to any tab, after calling onRequest with that tab.
func (n *Network) DelayNextResponse(delay time.Duration, onRequest func(tab *Tab)) {
	for _, tab := range n.Tabs {
		tab.AlterResponse = func(result driver.FetchResult) (driver.FetchResult, time.Duration) {
			for _, other := range n.Tabs {
				other.AlterResponse = nil
			}
			onRequest(tab)
			return result, delay
		}
	}
}

// RequireStoredContent fails unless the root and both replicas hold the expected content of version.
func (s *OrderedSource) RequireStoredContent(version uint64, expected string) {
	n := s.Network
	n.T.Helper()
	for _, tab := range s.ListHolders() {
		if held, _ := fetch.FeedOf(tab.Peer.Feeds.Get(s.ID)).Holding.History.ListRecords(version); !slices.Contains(ListContentTexts(held), expected) {
			n.T.Errorf("tab %d holds %q, expected %q among them", tab.Index, ListContentTexts(held), expected)
		}
	}
}

// ListHolders returns the driver.HolderCount routers that are closest to the feed.
func (s *OrderedSource) ListHolders() []*Tab {
	routers := slices.DeleteFunc(s.Network.ListClosestTabs(s.ID), func(tab *Tab) bool { return !tab.Peer.GetStats().IsRouter })
	return routers[:driver.HolderCount]
}

// RunWithAndWithoutBatches runs test in two parallel subtests, of which one has a batch limit.
func RunWithAndWithoutBatches(t *testing.T, name string, test func(t *testing.T, batchLimit int)) {
	for _, batchLimit := range []int{0, 6} {
		t.Run(fmt.Sprint(name, "/batch limit ", batchLimit), func(t *testing.T) {
			t.Parallel()
			test(t, batchLimit)
		})
	}
}

// StoreOnAllTabs gives each tab a record as if it had restored it, from a run that no round remembers.
func (s *OrderedSource) StoreOnAllTabs(stored core.Record) *core.Record {
	stored.HasContent, stored.Content, stored.Hash = true, []byte("0 stored"), sha256.Sum256([]byte("0 stored"))
	for _, tab := range s.Network.Tabs {
		tab.Call(func(now core.Time) {
			p := tab.Peer
			p.HandleTimer(now)
			f := fetch.FeedOf(p.Feeds.Get(s.ID))
			if f == nil {
				f = fetch.FeedOf(p.Feeds.Add(s.ID, s.Descriptor, false))
			}
			p.Feeds.SignRecord(f.AsFeed(), &stored)
			p.Replication.OpenHolding(f.AsReplication())
			p.Replication.StoreRecord(f.AsReplication(), p.Feeds.VerifyRecord(f.AsFeed(), stored.Encode(), p.Env.ID), store.Times{StoredAt: p.Env.Now})
			p.Delivery.ReconcileFeed(f.AsDelivery())
		})
	}
	return &stored
}

// StoppableSource publishes a version every period until StoppedAt, and logs the requests for each.
type StoppableSource struct {
	Network      *Network
	Descriptor   *core.Descriptor
	Period       time.Duration
	StoppedAt    core.Time
	RequestTimes map[uint64][]core.Time
	// FirstVersion was published at startedAt.
	FirstVersion uint64
	StartedAt    core.Time
}

// NewStoppableSource returns a source that publishes once per period until it is stopped.
func NewStoppableSource(n *Network, contract core.Contract, period time.Duration) *StoppableSource {
	s := &StoppableSource{n, &core.Descriptor{Source: "stoppable", Name: "a", Contract: contract}, period, wire.Never, map[uint64][]core.Time{}, 1, 0}
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		version := s.GetVersion()
		s.RequestTimes[version] = append(s.RequestTimes[version], n.Now)
		return driver.FetchResult{Version: version, Content: fmt.Append(nil, version), AsOf: Epoch + n.Now.Milliseconds()}
	}
	return s
}

// GetVersion returns the provider's version.
func (s *StoppableSource) GetVersion() uint64 {
	return s.FirstVersion + uint64((min(s.Network.Now, s.StoppedAt)-s.StartedAt)/s.Period)
}

// RestartAll closes the tabs of disks, and starts one that watches descriptor on each.
func (n *Network) RestartAll(disks []*Disk, descriptor *core.Descriptor) {
	for _, disk := range disks {
		if disk.Tab != nil {
			disk.closeTab()
		}
	}
	for _, disk := range disks {
		disk.Start(n, driver.Options{})
		disk.Tab.Subscribe(descriptor, BuildSubscribeOptions(descriptor))
		n.Run(200 * time.Millisecond)
	}
}

// NewDisks returns count empty disks.
func NewDisks(count int) (disks []*Disk) {
	for range count {
		disks = append(disks, &Disk{Entries: map[store.Key][]byte{}, WriteDelay: 20 * time.Millisecond})
	}
	return disks
}

// ScriptedProvider publishes each feed at given times, and counts the requests.
type ScriptedProvider struct {
	Network      *Network
	PublishTimes map[string][]core.Time
	// RequestCounts is by feed and version.
	RequestCounts map[string]map[uint64]int
	// EditResult changes a response before it is returned.
	EditResult func(*driver.FetchResult)
}

// NewScriptedProvider makes the provider of n publish at the times that a test lists.
func NewScriptedProvider(n *Network) *ScriptedProvider {
	s := &ScriptedProvider{Network: n, PublishTimes: map[string][]core.Time{}, RequestCounts: map[string]map[uint64]int{}}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult {
		version := s.GetVersion(descriptor.Name, n.Now)
		s.RequestCounts[descriptor.Name][version]++
		result := n.SignResponse(descriptor, version, s.PublishTimes[descriptor.Name][version-1])
		if s.EditResult != nil {
			s.EditResult(&result)
		}
		return result
	}
	return s
}

// AddFeed publishes at getPublishTime(1), (2) and so on, and makes every tab watch the feed. A zero time is skipped.
func (s *ScriptedProvider) AddFeed(descriptor *core.Descriptor, getPublishTime func(index int) core.Time) core.FeedID {
	times := []core.Time{0}
	for index := 1; times[len(times)-1] < time.Hour; index++ {
		if at := getPublishTime(index); at != 0 {
			times = append(times, at.Truncate(time.Millisecond))
		}
	}
	s.PublishTimes[descriptor.Name], s.RequestCounts[descriptor.Name] = times, map[uint64]int{}
	return s.Network.SubscribeAll(descriptor)
}

// GetVersion returns the provider's version.
func (s *ScriptedProvider) GetVersion(name string, at core.Time) uint64 {
	times := s.PublishTimes[name]
	return uint64(sort.Search(len(times), func(index int) bool { return times[index] > at }))
}

// MeasureDelay returns the time from the first publication after from until every tab shows it.
func (s *ScriptedProvider) MeasureDelay(name string, id core.FeedID, from core.Time) time.Duration {
	n, version := s.Network, s.GetVersion(name, from)+1
	for _, tab := range n.Tabs {
		for tab.Values[id].Record.Version < version && n.Now < time.Hour {
			n.Run(50 * time.Millisecond)
		}
	}
	return n.Now - s.PublishTimes[name][version-1]
}

// DrawGaps returns a generator of publish times whose intervals are uniform from shortest to longest.
func DrawGaps(seed uint64, shortest, longest time.Duration) func(int) core.Time {
	random, at := rand.New(rand.NewPCG(seed, 3)), core.Time(0)
	return func(int) core.Time {
		at += shortest + time.Duration(random.Int64N(int64(longest-shortest)))
		return at
	}
}

// NewBlindDescriptor returns a signed feed that declares only the bounds of its intervals.
func NewBlindDescriptor(name string, shortest, longest time.Duration) *core.Descriptor {
	descriptor := NewDescriptor(name)
	descriptor.Contract = core.Contract{MinInterval: shortest, MaxInterval: longest}
	return descriptor
}
