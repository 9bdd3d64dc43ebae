package coretest

import (
	"cmp"
	"container/heap"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	// Latency is the one-way delay of a packet.
	Latency = 80 * time.Millisecond
	// Epoch is the Unix millisecond at which the virtual time starts.
	Epoch = int64(1_800_000_000_000)
	// testReferenceWidth is the distance between the bounds of a reference clock.
	testReferenceWidth = 2*Latency + 125*time.Millisecond
)

// ProviderKey signs the provider's statements.
var ProviderKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

type testEvent struct {
	at    core.Time
	order int
	run   func()
}

type testQueue []testEvent

func (q testQueue) Len() int { return len(q) }

func (q testQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].order < q[j].order)
}

func (q testQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }

func (q *testQueue) Push(x any) { *q = append(*q, x.(testEvent)) }

func (q *testQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// Network runs a few peers, a tracker and a provider in virtual time, and
// lets a test reach into any of them. Scenarios at scale belong to the simulator.
type Network struct {
	T          testing.TB
	Now        core.Time
	queue      testQueue
	eventCount int
	Random     *rand.Rand
	Config     driver.Config
	Loss       float64
	ExtraDelay time.Duration // Added to the latency of each packet between tabs.
	Tabs       []*Tab
	// IsCut drops the packets from one tab to another.
	IsCut          func(from, to *Tab) bool
	OnPacket       func(from, to *Tab, packet []byte)
	Respond        func(descriptor *core.Descriptor) driver.FetchResult
	RespondToBatch func(items []driver.FetchItem) driver.FetchResult
	RequestTimes   []core.Time
	ContentBytes   int
	// HasSimilarVersions makes the contents text, of which each version changes a little.
	HasSimilarVersions bool
	// SleptTime is how far UTC has advanced while the clocks of all tabs stood still.
	SleptTime     time.Duration
	IsTrackerDown bool
	// KeepsStoppedTabs makes the tracker count stopped tabs and give them offers, as it does while their sockets stay open.
	KeepsStoppedTabs bool
	// AllowsNewEpochs lets a displayed version go down, together with a rise of its epoch.
	AllowsNewEpochs bool
	// HasVolatileTabs leaves a new tab without Options.Storage volatile. Otherwise its memory stands for a storage without delay.
	HasVolatileTabs bool
	effects         *effectDigest
}

// End is one side of a link.
type End struct {
	Tab  *Tab
	Link driver.LinkID
}

// Tab is a peer and its driver.
type Tab struct {
	Network     *Network
	Index       int
	Peer        *core.Internals
	Origin      core.Time // The network's time when this tab's clock read zero.
	nextTimerAt core.Time
	SendDelay   time.Duration // Added to the latency of this tab's packets.
	PathDelay   time.Duration // Added to the latency of the packets to and from this tab.
	// Machine is zero, or equal for the tabs that have 1 ms of latency between them.
	Machine int
	// ReferenceError is how far the upper bound of the reference clock is ahead of UTC.
	ReferenceError time.Duration
	IsStopped      bool
	IsOnTracker    bool
	// HasDeadTrackerSocket drops the announces until the tab connects again.
	HasDeadTrackerSocket bool
	// IsCutFromTracker makes the tab's connections to the tracker time out.
	IsCutFromTracker bool
	Remotes          map[driver.LinkID]End
	Descriptors      map[core.FeedID]*core.Descriptor
	Values           map[core.FeedID]driver.Value
	// Floors has the restored value of each feed that has not displayed one since.
	Floors      map[core.FeedID]driver.Value
	Gets        map[driver.RequestID]*core.Record
	Unconfirmed map[driver.RequestID][]*core.Record
	Events      []driver.Event
	// AlterResponse replaces and delays the provider's responses to this tab.
	AlterResponse func(driver.FetchResult) (driver.FetchResult, time.Duration)
}

// NewNetwork returns a settled mesh of tabCount tabs, with a fixed seed.
func NewNetwork(t testing.TB, tabCount int) *Network {
	return NewSeededNetwork(t, 1, tabCount)
}

// getSalt returns the value of FETCHMESH_TEST_SALT, which gives every network other draws. A test that fails at some salts passes by chance.
func getSalt(t testing.TB) uint64 {
	salt, err := strconv.ParseUint(cmp.Or(os.Getenv("FETCHMESH_TEST_SALT"), "0"), 10, 64)
	if err != nil {
		t.Fatalf("FETCHMESH_TEST_SALT: %v", err)
	}
	return salt
}

// NewSeededNetwork returns a settled mesh of tabCount tabs. With -short it ends the test at a seed above 1.
func NewSeededNetwork(t testing.TB, seed uint64, tabCount int) *Network {
	if testing.Short() && seed > 1 {
		t.Skipf("seed is %d, and -short runs only seeds 0 and 1", seed)
	}
	n := &Network{T: t, Random: rand.New(rand.NewPCG(seed, 2+getSalt(t))), Config: driver.DefaultConfig(), Loss: 0.02, ContentBytes: 300}
	n.Respond, n.effects = n.BuildResponse, startEffectDigest(t)
	n.Grow(tabCount)
	return n
}

// Grow adds tabCount tabs one after another, and lets the mesh settle.
func (n *Network) Grow(tabCount int) {
	for range tabCount {
		n.AddTab(driver.Options{})
		n.Run(max(3*time.Second/time.Duration(len(n.Tabs)), 50*time.Millisecond))
	}
	n.Run(15 * time.Second)
}

// AddTab starts a tab. The network supplies the configuration, namespace, clock and seed of options.
func (n *Network) AddTab(options driver.Options) *Tab {
	tab := &Tab{
		Network: n, Index: len(n.Tabs), Origin: n.Now - time.Duration(n.Random.Int64N(int64(time.Hour))),
		Remotes: map[driver.LinkID]End{}, Descriptors: map[core.FeedID]*core.Descriptor{}, Values: map[core.FeedID]driver.Value{}, Gets: map[driver.RequestID]*core.Record{},
		Unconfirmed: map[driver.RequestID][]*core.Record{},
	}
	options.Config, options.Namespace, options.WallClock = n.Config, "test", time.UnixMilli(Epoch).Add(n.Now)
	options.SampleReferenceClock = func() { n.After(4*Latency, tab.setReference) }
	binary.BigEndian.PutUint64(options.Seed[:], n.Random.Uint64())
	peer, err := NewPeer(n.Now-tab.Origin, options, tab)
	if err != nil {
		n.T.Fatal(err)
	}
	tab.Peer, peer.Env.IsVolatile = peer, peer.Env.IsVolatile && n.HasVolatileTabs
	n.Tabs = append(n.Tabs, tab)
	tab.ReferenceError = drawReferenceError(options.Seed)
	tab.setReference()
	tab.refreshReference()
	return tab
}

// drawReferenceError returns how far the upper bound of a narrowed reference clock is ahead of UTC.
func drawReferenceError(seed [32]byte) time.Duration {
	return Latency + time.Duration(seed[7]%125)*time.Millisecond
}

// setReference gives the peer a sample of UTC, as a driver does at its start and after a sleep.
func (tab *Tab) setReference() {
	latest := tab.readReference()
	tab.Call(func(now core.Time) { tab.Peer.SetReferenceClock(now, latest.Add(-testReferenceWidth), latest) })
}

// SetReferenceError replaces the peer's reference clock with one whose upper bound is referenceError ahead of UTC.
func (tab *Tab) SetReferenceError(referenceError time.Duration) {
	tab.ReferenceError, tab.Peer.Display.Reference = referenceError, lease.ReferenceClock{}
	tab.setReference()
}

// refreshReference undoes the drift of the reference clock every 10 minutes. It runs none of the peer's timers.
func (tab *Tab) refreshReference() {
	tab.Network.After(10*time.Minute, func() {
		if latest := tab.readReference(); !tab.IsStopped {
			tab.Peer.Display.Reference.AddSample(tab.Network.Now-tab.Origin+driver.ClockBase, latest.Add(-testReferenceWidth), latest)
		}
		tab.refreshReference()
	})
}

func (tab *Tab) readReference() time.Time {
	return time.UnixMilli(Epoch).Add(tab.Network.Now + tab.Network.SleptTime + tab.ReferenceError)
}

// Sleep tells the peer that its wall clock has stepped to wallClockError ahead of the network's time.
func (tab *Tab) Sleep(wallClockError time.Duration) {
	tab.Call(func(now core.Time) {
		tab.Peer.HandleSleep(now, time.UnixMilli(Epoch).Add(tab.Network.Now+wallClockError))
	})
	tab.Network.After(2*Latency, tab.setReference)
}

// Run runs the virtual time forward, with all that is due.
func (n *Network) Run(duration time.Duration) {
	end := n.Now + duration
	for len(n.queue) > 0 && n.queue[0].at <= end {
		event := heap.Pop(&n.queue).(testEvent)
		n.Now = event.at
		event.run()
	}
	n.Now = end
}

// After schedules run in virtual time.
func (n *Network) After(delay time.Duration, run func()) {
	n.eventCount++
	heap.Push(&n.queue, testEvent{n.Now + delay, n.eventCount, run})
}

// Call passes the tab's own time to handle, and then schedules its peer's timer. It does nothing on a stopped tab.
func (tab *Tab) Call(handle func(now core.Time)) {
	n := tab.Network
	if tab.IsStopped {
		return
	}
	handle(n.Now - tab.Origin)
	if nextTimerAt := tab.Peer.NextDeadline() + tab.Origin; !tab.Peer.Env.IsClosed && (tab.nextTimerAt <= n.Now || nextTimerAt < tab.nextTimerAt) {
		tab.nextTimerAt = nextTimerAt
		n.After(nextTimerAt-n.Now, func() {
			if tab.nextTimerAt == nextTimerAt {
				tab.Call(tab.Peer.HandleTimer)
			}
		})
	}
}

// CallAfter is Call after delay.
func (tab *Tab) CallAfter(delay time.Duration, handle func(now core.Time)) {
	tab.Network.After(delay, func() { tab.Call(handle) })
}

// NewDescriptor returns a signed feed with a period of 2 s.
func NewDescriptor(name string) *core.Descriptor {
	return &core.Descriptor{
		Source: "prices", Name: name, PublicKey: ProviderKey.Public().(ed25519.PublicKey),
		Contract: core.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second},
	}
}

// GetVersion returns the provider's version.
func (n *Network) GetVersion(descriptor *core.Descriptor) uint64 {
	return uint64(n.Now/descriptor.Contract.Period) + 1
}

// BuildResponse returns the signed current version of a feed.
func (n *Network) BuildResponse(descriptor *core.Descriptor) driver.FetchResult {
	return n.SignResponse(descriptor, n.GetVersion(descriptor), n.Now.Truncate(descriptor.Contract.Period))
}

// SignResponse returns a signed response with version.
func (n *Network) SignResponse(descriptor *core.Descriptor, version uint64, publishedAt core.Time) driver.FetchResult {
	result := driver.FetchResult{
		Version: version, Content: n.BuildContent(descriptor.Name, version),
		PublishedAt: Epoch + publishedAt.Milliseconds(), AsOf: Epoch + n.Now.Milliseconds(),
	}
	statement := record.AppendStatement(nil, descriptor.Source, descriptor.Name, version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
	result.Signature = ed25519.Sign(ProviderKey, statement)
	return result
}

// Subscribe starts to watch the feed, and fails the test on an error.
func (tab *Tab) Subscribe(descriptor *core.Descriptor, options driver.SubscribeOptions) core.FeedID {
	id := descriptor.ComputeID("test")
	tab.Descriptors[id] = descriptor
	tab.recordFloor(id, &options)
	tab.Call(func(now core.Time) {
		if _, err := tab.Peer.Subscribe(now, descriptor, options); err != nil {
			tab.Network.T.Fatal(err)
		}
	})
	return id
}

// ListRunning returns the tabs that are not stopped.
func (n *Network) ListRunning() []*Tab {
	return slices.DeleteFunc(slices.Clone(n.Tabs), func(tab *Tab) bool { return tab.IsStopped })
}

// SubscribeAll makes every running tab watch a feed.
func (n *Network) SubscribeAll(descriptor *core.Descriptor) (id core.FeedID) {
	for _, tab := range n.ListRunning() {
		id = tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	return id
}

// RequireLive fails unless every tab shows, as live, the current version or the one before it.
func (n *Network) RequireLive(tabs []*Tab, descriptor *core.Descriptor) {
	n.T.Helper()
	for _, tab := range tabs {
		value := tab.Values[descriptor.ComputeID("test")]
		if value.Record == nil || value.Status != driver.StatusLive || value.Record.Version+1 < n.GetVersion(descriptor) {
			n.T.Fatalf("tab %d shows %+v at %v, expected live version %d", tab.Index, value, n.Now, n.GetVersion(descriptor))
		}
	}
}

// Send implements driver.Host.
func (tab *Tab) Send(link driver.LinkID, packet []byte) {
	tab.addEffect('S', packet, uint64(link))
	n, remote := tab.Network, tab.Remotes[link]
	if len(packet) > driver.MaxPacketBytes {
		n.T.Fatalf("packet has %d bytes, expected at most %d", len(packet), driver.MaxPacketBytes)
	}
	if remote.Tab == nil || n.Random.Float64() < n.Loss || (n.IsCut != nil && n.IsCut(tab, remote.Tab)) {
		return
	}
	packet = slices.Clone(packet)
	if n.OnPacket != nil {
		n.OnPacket(tab, remote.Tab, packet)
	}
	delay := max(0, Latency+n.ExtraDelay+tab.SendDelay+tab.PathDelay+remote.Tab.PathDelay+time.Duration(n.Random.Int64N(20)-10)*time.Millisecond)
	if tab.Machine != 0 && tab.Machine == remote.Tab.Machine {
		delay = time.Millisecond
	}
	remote.Tab.CallAfter(delay, func(now core.Time) { remote.Tab.Peer.HandlePacket(now, remote.Link, packet) })
}

func (tab *Tab) describe(link driver.LinkID) {
	description := binary.BigEndian.AppendUint64(nil, uint64(tab.Index)<<32|uint64(link))
	tab.CallAfter(time.Millisecond, func(now core.Time) { tab.Peer.HandleDescription(now, link, description) })
}

func (n *Network) parseDescription(description []byte) End {
	if len(description) != 8 || int(binary.BigEndian.Uint32(description)) >= len(n.Tabs) {
		return End{}
	}
	return End{n.Tabs[binary.BigEndian.Uint32(description)], driver.LinkID(binary.BigEndian.Uint32(description[4:]))}
}

// CreateOffer implements driver.Host.
func (tab *Tab) CreateOffer(link driver.LinkID) { tab.describe(link) }

// AcceptOffer implements driver.Host.
func (tab *Tab) AcceptOffer(link driver.LinkID, _ []byte) { tab.describe(link) }

// AcceptAnswer implements driver.Host.
func (tab *Tab) AcceptAnswer(link driver.LinkID, answer []byte) {
	n := tab.Network
	remote := n.parseDescription(answer)
	// The handshake needs both directions.
	if remote.Tab == nil || remote.Tab.IsStopped || (n.IsCut != nil && (n.IsCut(tab, remote.Tab) || n.IsCut(remote.Tab, tab))) {
		return
	}
	tab.Remotes[link], remote.Tab.Remotes[remote.Link] = remote, End{tab, link}
	for _, end := range []End{remote, {tab, link}} {
		end.Tab.CallAfter(7*(Latency+n.ExtraDelay), func(now core.Time) { end.Tab.Peer.HandleLinkOpen(now, end.Link) })
	}
}

// CloseLink implements driver.Host.
func (tab *Tab) CloseLink(link driver.LinkID) { delete(tab.Remotes, link) }

// ConnectTracker implements driver.Host.
func (tab *Tab) ConnectTracker() {
	if !tab.Network.IsTrackerDown && !tab.IsCutFromTracker {
		tab.CallAfter(6*Latency, tab.Peer.HandleTrackerOpen)
	}
}

// DisconnectTracker implements driver.Host.
func (tab *Tab) DisconnectTracker() { tab.IsOnTracker, tab.HasDeadTrackerSocket = false, false }

// AnnounceToTracker implements driver.Host.
func (tab *Tab) AnnounceToTracker(offers []driver.Signal) {
	n := tab.Network
	if n.IsTrackerDown || tab.HasDeadTrackerSocket {
		return
	}
	others := slices.DeleteFunc(slices.Clone(n.Tabs), func(other *Tab) bool {
		return other == tab || !other.IsOnTracker || (other.IsStopped && !n.KeepsStoppedTabs)
	})
	tab.IsOnTracker = true
	tab.CallAfter(2*Latency, func(now core.Time) { tab.Peer.HandleTrackerCount(now, len(others)+1) })
	for index, position := range n.Random.Perm(len(others))[:min(len(others), len(offers))] {
		offer, other := driver.Signal{Peer: tab.Peer.Env.ID, OfferID: offers[index].OfferID, Payload: slices.Clone(offers[index].Payload)}, others[position]
		other.CallAfter(2*Latency, func(now core.Time) { other.Peer.HandleTrackerOffer(now, offer) })
	}
}

// AnswerThroughTracker implements driver.Host.
func (tab *Tab) AnswerThroughTracker(answer driver.Signal) {
	for _, other := range tab.Network.Tabs {
		if other.Peer.Env.ID == answer.Peer {
			signal := driver.Signal{Peer: tab.Peer.Env.ID, OfferID: answer.OfferID, Payload: slices.Clone(answer.Payload)}
			other.CallAfter(2*Latency, func(now core.Time) { other.Peer.HandleTrackerAnswer(now, signal) })
		}
	}
}

// Preconnect implements driver.Host.
func (tab *Tab) Preconnect(core.FeedID) {}

// CancelFetch implements driver.Host.
func (tab *Tab) CancelFetch(driver.RequestID) {}

func (n *Network) respondTo(tab *Tab, request driver.FetchRequest) driver.FetchResult {
	if request.Items != nil {
		return n.RespondToBatch(request.Items)
	}
	return n.Respond(tab.Descriptors[request.Feed])
}

// Fetch implements driver.Host.
func (tab *Tab) Fetch(request driver.FetchRequest) {
	tab.addEffect('F', nil, uint64(request.Feed), request.KnownVersion, uint64(len(request.Items)))
	n := tab.Network
	n.After(Latency, func() {
		n.RequestTimes = append(n.RequestTimes, n.Now)
		result, delay := n.respondTo(tab, request), time.Duration(0)
		if tab.AlterResponse != nil {
			result, delay = tab.AlterResponse(result)
		}
		tab.CallAfter(Latency+delay, func(now core.Time) { tab.Peer.HandleFetchResult(now, request.ID, result) })
	})
}

// Display checks the integrity promise in every test.
func (tab *Tab) Display(value driver.Value) {
	tab.addEffect('D', value.Record.Encoded, uint64(value.Feed), value.Epoch, uint64(value.Status), uint64(value.Origin))
	if floor := tab.Floors[value.Feed]; floor.Record != nil {
		delete(tab.Floors, value.Feed)
		tab.checkFirstValue(floor, value)
	}
	if previous := tab.Values[value.Feed]; previous.Record != nil {
		expectedEpoch := previous.Epoch
		if value.Record.Version < previous.Record.Version && tab.Network.AllowsNewEpochs {
			expectedEpoch++
		} else if value.Record.Compare(previous.Record) < 0 && !tab.Network.AllowsNewEpochs {
			tab.Network.T.Errorf("tab %d displayed version %d after %d", tab.Index, value.Record.Version, previous.Record.Version)
		}
		if value.Epoch != expectedEpoch {
			tab.Network.T.Errorf("tab %d displayed version %d in epoch %d, expected epoch %d", tab.Index, value.Record.Version, value.Epoch, expectedEpoch)
		}
	}
	if sha256.Sum256(value.Record.Content) != value.Record.Hash {
		tab.Network.T.Errorf("tab %d displayed content that does not match its hash", tab.Index)
	}
	tab.Values[value.Feed] = value
}

// SetStatus implements driver.Host.
func (tab *Tab) SetStatus(feed core.FeedID, status driver.Status) {
	tab.addEffect('T', nil, uint64(feed), uint64(status))
	value := tab.Values[feed]
	value.Status = status
	tab.Values[feed] = value
}

// CompleteGet implements driver.Host.
func (tab *Tab) CompleteGet(request driver.RequestID, result driver.GetResult) {
	tab.Gets[request], tab.Unconfirmed[request] = result.Record, result.Unconfirmed
}

// ReportEvent implements driver.Host.
func (tab *Tab) ReportEvent(event driver.Event) { tab.Events = append(tab.Events, event) }

// NewFeed returns a feed that is in no table.
func NewFeed(initialize func(f *fetch.Feed)) *fetch.Feed {
	f := &fetch.Feed{}
	f.Owner = f
	initialize(f)
	return f
}
