package core

import (
	"container/heap"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	testLatency = 80 * time.Millisecond
	testEpoch   = int64(1_800_000_000_000)
	// testReferenceWidth is the distance between the bounds of a reference clock.
	testReferenceWidth = 2*testLatency + 125*time.Millisecond
)

var testProviderKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

type testEvent struct {
	at    Time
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

// testNetwork runs a few peers, a tracker and a provider in virtual time, and
// lets a test reach into any of them. Scenarios at scale belong to the simulator.
type testNetwork struct {
	t          testing.TB
	now        Time
	queue      testQueue
	eventCount int
	random     *rand.Rand
	config     driver.Config
	loss       float64
	extraDelay time.Duration // Added to the latency of each packet between tabs.
	tabs       []*testTab
	// isCut drops the packets from one tab to another.
	isCut          func(from, to *testTab) bool
	onPacket       func(from, to *testTab, packet []byte)
	respond        func(descriptor *Descriptor) driver.FetchResult
	respondToBatch func(items []driver.FetchItem) driver.FetchResult
	requestTimes   []Time
	contentBytes   int
	// sleptTime is how far UTC has advanced while the clocks of all tabs stood still.
	sleptTime     time.Duration
	isTrackerDown bool
	// keepsStoppedTabs makes the tracker count stopped tabs and give them offers, as it does while their sockets stay open.
	keepsStoppedTabs bool
	// allowsNewEpochs lets a displayed version go down, together with a rise of its epoch.
	allowsNewEpochs bool
	// hasVolatileTabs leaves a new tab without Options.Storage volatile. Otherwise its memory stands for a storage without delay.
	hasVolatileTabs bool
	effects         *effectDigest
}

type testEnd struct {
	tab  *testTab
	link driver.LinkID
}

type testTab struct {
	network   *testNetwork
	index     int
	peer      *Peer
	origin    Time // The network's time when this tab's clock read zero.
	wakeAt    Time
	sendDelay time.Duration // Added to the latency of this tab's packets.
	pathDelay time.Duration // Added to the latency of the packets to and from this tab.
	// referenceError is how far the upper bound of the reference clock is ahead of UTC.
	referenceError time.Duration
	isStopped      bool
	isOnTracker    bool
	// hasDeadTrackerSocket drops the announces until the tab connects again.
	hasDeadTrackerSocket bool
	// isCutFromTracker makes the tab's connections to the tracker time out.
	isCutFromTracker bool
	remotes          map[driver.LinkID]testEnd
	descriptors      map[FeedID]*Descriptor
	values           map[FeedID]driver.Value
	// floors has the restored value of each feed that has not displayed one since.
	floors      map[FeedID]driver.Value
	gets        map[driver.RequestID]*Record
	unconfirmed map[driver.RequestID][]*Record
	events      []driver.Event
	// alterResponse replaces and delays the provider's responses to this tab.
	alterResponse func(driver.FetchResult) (driver.FetchResult, time.Duration)
}

func newTestNetwork(t testing.TB, tabCount int) *testNetwork {
	return newSeededTestNetwork(t, 1, tabCount)
}

func newSeededTestNetwork(t testing.TB, seed uint64, tabCount int) *testNetwork {
	n := &testNetwork{t: t, random: rand.New(rand.NewPCG(seed, 2)), config: driver.DefaultConfig(), loss: 0.02, contentBytes: 300}
	n.respond, n.effects = n.buildResponse, startEffectDigest(t)
	n.grow(tabCount)
	return n
}

func (n *testNetwork) grow(tabCount int) {
	for range tabCount {
		n.addTab(driver.Options{})
		n.run(max(3*time.Second/time.Duration(len(n.tabs)), 50*time.Millisecond))
	}
	n.run(15 * time.Second)
}

func (n *testNetwork) addTab(options driver.Options) *testTab {
	tab := &testTab{
		network: n, index: len(n.tabs), origin: n.now - time.Duration(n.random.Int64N(int64(time.Hour))),
		remotes: map[driver.LinkID]testEnd{}, descriptors: map[FeedID]*Descriptor{}, values: map[FeedID]driver.Value{}, gets: map[driver.RequestID]*Record{},
		unconfirmed: map[driver.RequestID][]*Record{},
	}
	options.Config, options.Namespace, options.WallClock = n.config, "test", time.UnixMilli(testEpoch).Add(n.now)
	binary.BigEndian.PutUint64(options.Seed[:], n.random.Uint64())
	peer, err := NewPeer(n.now-tab.origin, options, tab)
	if err != nil {
		n.t.Fatal(err)
	}
	tab.peer, peer.env.IsVolatile = peer, peer.env.IsVolatile && n.hasVolatileTabs
	n.tabs = append(n.tabs, tab)
	tab.referenceError = drawReferenceError(options.Seed)
	tab.setReference()
	tab.refreshReference()
	return tab
}

// drawReferenceError returns how far the upper bound of a narrowed reference clock is ahead of UTC.
func drawReferenceError(seed [32]byte) time.Duration {
	return testLatency + time.Duration(seed[7]%125)*time.Millisecond
}

// setReference gives the peer a sample of UTC, as a driver does at its start and after a sleep.
func (tab *testTab) setReference() {
	latest := tab.readReference()
	tab.call(func(now Time) { tab.peer.SetReferenceClock(now, latest.Add(-testReferenceWidth), latest) })
}

// setReferenceError replaces the peer's reference clock with one whose upper bound is referenceError ahead of UTC.
func (tab *testTab) setReferenceError(referenceError time.Duration) {
	tab.referenceError, tab.peer.display.Reference = referenceError, lease.ReferenceClock{}
	tab.setReference()
}

// refreshReference undoes the drift of the reference clock every 10 minutes. It runs none of the peer's timers.
func (tab *testTab) refreshReference() {
	tab.network.after(10*time.Minute, func() {
		if latest := tab.readReference(); !tab.isStopped {
			tab.peer.display.Reference.AddSample(tab.network.now-tab.origin+driver.ClockBase, latest.Add(-testReferenceWidth), latest)
		}
		tab.refreshReference()
	})
}

func (tab *testTab) readReference() time.Time {
	return time.UnixMilli(testEpoch).Add(tab.network.now + tab.network.sleptTime + tab.referenceError)
}

// sleep tells the peer that its wall clock has stepped to wallClockError ahead of the network's time.
func (tab *testTab) sleep(wallClockError time.Duration) {
	tab.call(func(now Time) {
		tab.peer.HandleSleep(now, time.UnixMilli(testEpoch).Add(tab.network.now+wallClockError))
	})
	tab.network.after(2*testLatency, tab.setReference)
}

func (n *testNetwork) run(duration time.Duration) {
	end := n.now + duration
	for len(n.queue) > 0 && n.queue[0].at <= end {
		event := heap.Pop(&n.queue).(testEvent)
		n.now = event.at
		event.run()
	}
	n.now = end
}

func (n *testNetwork) after(delay time.Duration, run func()) {
	n.eventCount++
	heap.Push(&n.queue, testEvent{n.now + delay, n.eventCount, run})
}

func (tab *testTab) call(handle func(now Time)) {
	n := tab.network
	if tab.isStopped {
		return
	}
	handle(n.now - tab.origin)
	if wakeAt := tab.peer.NextDeadline() + tab.origin; !tab.peer.env.IsClosed && (tab.wakeAt <= n.now || wakeAt < tab.wakeAt) {
		tab.wakeAt = wakeAt
		n.after(wakeAt-n.now, func() {
			if tab.wakeAt == wakeAt {
				tab.call(tab.peer.HandleTimer)
			}
		})
	}
}

func (tab *testTab) callAfter(delay time.Duration, handle func(now Time)) {
	tab.network.after(delay, func() { tab.call(handle) })
}

func newTestDescriptor(name string) *Descriptor {
	return &Descriptor{
		Source: "prices", Name: name, PublicKey: testProviderKey.Public().(ed25519.PublicKey),
		Contract: Contract{Timing: record.TimingDeclared, Period: 2 * time.Second},
	}
}

func (n *testNetwork) getVersion(descriptor *Descriptor) uint64 {
	return uint64(n.now/descriptor.Contract.Period) + 1
}

func (n *testNetwork) buildResponse(descriptor *Descriptor) driver.FetchResult {
	return n.signResponse(descriptor, n.getVersion(descriptor), n.now.Truncate(descriptor.Contract.Period))
}

func (n *testNetwork) signResponse(descriptor *Descriptor, version uint64, publishedAt Time) driver.FetchResult {
	result := driver.FetchResult{
		Version: version, Content: fmt.Appendf(nil, "%s %0*d", descriptor.Name, n.contentBytes, version),
		PublishedAt: testEpoch + publishedAt.Milliseconds(), AsOf: testEpoch + n.now.Milliseconds(),
	}
	statement := record.AppendStatement(nil, descriptor.Source, descriptor.Name, version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, 0)
	result.Signature = ed25519.Sign(testProviderKey, statement)
	return result
}

func (tab *testTab) subscribe(descriptor *Descriptor, options driver.SubscribeOptions) FeedID {
	id := descriptor.ComputeID("test")
	tab.descriptors[id] = descriptor
	tab.noteFloor(id, &options)
	tab.call(func(now Time) {
		if _, err := tab.peer.Subscribe(now, descriptor, options); err != nil {
			tab.network.t.Fatal(err)
		}
	})
	return id
}

func (n *testNetwork) listRunning() []*testTab {
	return slices.DeleteFunc(slices.Clone(n.tabs), func(tab *testTab) bool { return tab.isStopped })
}

func (n *testNetwork) subscribeAll(descriptor *Descriptor) (id FeedID) {
	for _, tab := range n.listRunning() {
		id = tab.subscribe(descriptor, driver.SubscribeOptions{})
	}
	return id
}

// requireLive fails unless every tab shows, as live, the current version or the one before it.
func (n *testNetwork) requireLive(tabs []*testTab, descriptor *Descriptor) {
	n.t.Helper()
	for _, tab := range tabs {
		value := tab.values[descriptor.ComputeID("test")]
		if value.Record == nil || value.Status != driver.StatusLive || value.Record.Version+1 < n.getVersion(descriptor) {
			n.t.Fatalf("tab %d shows %+v at %v, expected live version %d", tab.index, value, n.now, n.getVersion(descriptor))
		}
	}
}

func (tab *testTab) Send(link driver.LinkID, packet []byte) {
	tab.addEffect('S', packet, uint64(link))
	n, remote := tab.network, tab.remotes[link]
	if len(packet) > driver.MaxPacketBytes {
		n.t.Fatalf("packet has %d bytes, expected at most %d", len(packet), driver.MaxPacketBytes)
	}
	if remote.tab == nil || n.random.Float64() < n.loss || (n.isCut != nil && n.isCut(tab, remote.tab)) {
		return
	}
	packet = slices.Clone(packet)
	if n.onPacket != nil {
		n.onPacket(tab, remote.tab, packet)
	}
	delay := max(0, testLatency+n.extraDelay+tab.sendDelay+tab.pathDelay+remote.tab.pathDelay+time.Duration(n.random.Int64N(20)-10)*time.Millisecond)
	remote.tab.callAfter(delay, func(now Time) { remote.tab.peer.HandlePacket(now, remote.link, packet) })
}

func (tab *testTab) describe(link driver.LinkID) {
	description := binary.BigEndian.AppendUint64(nil, uint64(tab.index)<<32|uint64(link))
	tab.callAfter(time.Millisecond, func(now Time) { tab.peer.HandleDescription(now, link, description) })
}

func (n *testNetwork) parseDescription(description []byte) testEnd {
	if len(description) != 8 || int(binary.BigEndian.Uint32(description)) >= len(n.tabs) {
		return testEnd{}
	}
	return testEnd{n.tabs[binary.BigEndian.Uint32(description)], driver.LinkID(binary.BigEndian.Uint32(description[4:]))}
}

func (tab *testTab) CreateOffer(link driver.LinkID) { tab.describe(link) }

func (tab *testTab) AcceptOffer(link driver.LinkID, _ []byte) { tab.describe(link) }

func (tab *testTab) AcceptAnswer(link driver.LinkID, answer []byte) {
	n := tab.network
	remote := n.parseDescription(answer)
	if remote.tab == nil || remote.tab.isStopped || (n.isCut != nil && n.isCut(tab, remote.tab)) {
		return
	}
	tab.remotes[link], remote.tab.remotes[remote.link] = remote, testEnd{tab, link}
	for _, end := range []testEnd{remote, {tab, link}} {
		end.tab.callAfter(7*(testLatency+n.extraDelay), func(now Time) { end.tab.peer.HandleLinkOpen(now, end.link) })
	}
}

func (tab *testTab) CloseLink(link driver.LinkID) { delete(tab.remotes, link) }

func (tab *testTab) ConnectTracker() {
	if !tab.network.isTrackerDown && !tab.isCutFromTracker {
		tab.callAfter(6*testLatency, tab.peer.HandleTrackerOpen)
	}
}

func (tab *testTab) DisconnectTracker() { tab.isOnTracker, tab.hasDeadTrackerSocket = false, false }

func (tab *testTab) AnnounceToTracker(offers []driver.Signal) {
	n := tab.network
	if n.isTrackerDown || tab.hasDeadTrackerSocket {
		return
	}
	others := slices.DeleteFunc(slices.Clone(n.tabs), func(other *testTab) bool {
		return other == tab || !other.isOnTracker || (other.isStopped && !n.keepsStoppedTabs)
	})
	tab.isOnTracker = true
	tab.callAfter(2*testLatency, func(now Time) { tab.peer.HandleTrackerCount(now, len(others)+1) })
	for index, position := range n.random.Perm(len(others))[:min(len(others), len(offers))] {
		offer, other := driver.Signal{Peer: tab.peer.env.ID, OfferID: offers[index].OfferID, Payload: slices.Clone(offers[index].Payload)}, others[position]
		other.callAfter(2*testLatency, func(now Time) { other.peer.HandleTrackerOffer(now, offer) })
	}
}

func (tab *testTab) AnswerThroughTracker(answer driver.Signal) {
	for _, other := range tab.network.tabs {
		if other.peer.env.ID == answer.Peer {
			signal := driver.Signal{Peer: tab.peer.env.ID, OfferID: answer.OfferID, Payload: slices.Clone(answer.Payload)}
			other.callAfter(2*testLatency, func(now Time) { other.peer.HandleTrackerAnswer(now, signal) })
		}
	}
}

func (tab *testTab) Preconnect(FeedID) {}

func (tab *testTab) CancelFetch(driver.RequestID) {}

func (n *testNetwork) respondTo(tab *testTab, request driver.FetchRequest) driver.FetchResult {
	if request.Items != nil {
		return n.respondToBatch(request.Items)
	}
	return n.respond(tab.descriptors[request.Feed])
}

func (tab *testTab) Fetch(request driver.FetchRequest) {
	tab.addEffect('F', nil, uint64(request.Feed), request.KnownVersion, uint64(len(request.Items)))
	n := tab.network
	n.after(testLatency, func() {
		n.requestTimes = append(n.requestTimes, n.now)
		result, delay := n.respondTo(tab, request), time.Duration(0)
		if tab.alterResponse != nil {
			result, delay = tab.alterResponse(result)
		}
		tab.callAfter(testLatency+delay, func(now Time) { tab.peer.HandleFetchResult(now, request.ID, result) })
	})
}

// Display checks the integrity promise in every test.
func (tab *testTab) Display(value driver.Value) {
	tab.addEffect('D', value.Record.Encoded, uint64(value.Feed), value.Epoch, uint64(value.Status), uint64(value.Origin))
	if floor := tab.floors[value.Feed]; floor.Record != nil {
		delete(tab.floors, value.Feed)
		tab.checkFirstValue(floor, value)
	}
	if previous := tab.values[value.Feed]; previous.Record != nil {
		expectedEpoch := previous.Epoch
		if value.Record.Version < previous.Record.Version && tab.network.allowsNewEpochs {
			expectedEpoch++
		} else if value.Record.Compare(previous.Record) < 0 && !tab.network.allowsNewEpochs {
			tab.network.t.Errorf("tab %d displayed version %d after %d", tab.index, value.Record.Version, previous.Record.Version)
		}
		if value.Epoch != expectedEpoch {
			tab.network.t.Errorf("tab %d displayed version %d in epoch %d, expected epoch %d", tab.index, value.Record.Version, value.Epoch, expectedEpoch)
		}
	}
	if sha256.Sum256(value.Record.Content) != value.Record.Hash {
		tab.network.t.Errorf("tab %d displayed content that does not match its hash", tab.index)
	}
	tab.values[value.Feed] = value
}

func (tab *testTab) SetStatus(feed FeedID, status driver.Status) {
	tab.addEffect('T', nil, uint64(feed), uint64(status))
	value := tab.values[feed]
	value.Status = status
	tab.values[feed] = value
}

func (tab *testTab) CompleteGet(request driver.RequestID, result driver.GetResult) {
	tab.gets[request], tab.unconfirmed[request] = result.Record, result.Unconfirmed
}

func (tab *testTab) ReportEvent(event driver.Event) { tab.events = append(tab.events, event) }

// newTestFeed returns a feed that is in no table.
func newTestFeed(initialize func(f *fetch.Feed)) *fetch.Feed {
	f := &fetch.Feed{}
	f.Owner = f
	initialize(f)
	return f
}
