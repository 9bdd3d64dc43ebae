// Package sim runs a scenario in virtual time, with a core.Peer for every tab.
//
// It is a conservative parallel discrete-event simulation. Time advances in
// windows no longer than the lowest latency, so nothing sent during a window is
// due in it and all tabs can run in parallel. A seed gives the same report and
// trace at any number of workers.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"math/bits"
	"runtime"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/breakdown"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/mockprovider"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// epoch is the true wall clock at time zero: 2030-01-01 00:00 UTC.
var epoch = time.Unix(1_893_456_000, 0)

// peerCountInterval is the interval of the report's timeline.
const peerCountInterval = 10 * time.Second

// Options configures a run. Its zero value runs driver.DefaultConfig on all processors.
type Options struct {
	Config driver.Config
	// WorkerCount is the number of goroutines. It does not change the results.
	WorkerCount int
	// Trace receives the trace, unless it is nil.
	Trace io.Writer
	// OnSecond is called after each simulated second, while no tab runs. It may be nil.
	OnSecond func(Snapshot)
	// OnBreakdown is called at the end of the run, with the phases of its latencies. If it is nil, they are not traced.
	OnBreakdown func(*breakdown.Report)
	// IsSeparated is passed to check.Observer.SetSeparation. It may be nil.
	IsSeparated func(a, b int, from, until time.Duration) bool

	// checkPeer is core.Peer.CheckInvariants, except in tests.
	checkPeer func(*core.Peer) error
}

// Snapshot is the state of a run between two windows. It is valid during Options.OnSecond.
type Snapshot struct {
	// Now counts from the start of warmup.
	Now      time.Duration
	Workload *workload.Workload
	// EventCount is the number of events and timers so far.
	EventCount int64
	// Tabs yields the open tabs, in slot order.
	Tabs iter.Seq[Tab]
	// Links yields the local and remote Tab.ID of each link of linkhost.Host.ListLinkedSlots.
	Links iter.Seq2[int, int]
	// PreviousLinks is Links without the effect of the partitions that start or end at Now.
	PreviousLinks iter.Seq2[int, int]
}

// Tab is one open tab. Changing its Peer changes the results.
type Tab struct {
	// ID is the tab's number in the report and the trace.
	ID   int
	Peer *core.Peer
	// PeerTime is Snapshot.Now on the tab's monotonic clock.
	PeerTime core.Time
	Class    *scenario.Class
	IsPaused bool
}

type simulation struct {
	options    Options
	workload   *workload.Workload
	network    *linkmodel.Network
	harness    *harness.Harness
	controller *harness.Controller
	trace      *check.TraceWriter
	// samplers has one element per worker, if Options.OnBreakdown is set.
	samplers []*breakdown.Sampler

	slotCount     int
	partitionBits int
	partitions    []*partition
	workers       []*worker
	provider      provider
	tracker       tracker
	// commands numbers the controller's events.
	commands service

	// The current window runs from now to windowEnd.
	now, windowEnd, window time.Duration
	windowCount            int
	// observations is the scratch space of observeWindow.
	observations []*check.Event
	markers      []check.Event
	// hasEnded is set once the measurement is over, while pending saves complete.
	hasEnded bool
}

// Run simulates source and returns its report. It fails on an invalid
// Options.Config, a cancelled ctx, an error of Options.Trace, a panic in a tab, or a violated invariant.
func Run(ctx context.Context, source *scenario.Scenario, options Options) (*check.Report, error) {
	options.Config = cmp.Or(options.Config, driver.DefaultConfig())
	if err := options.Config.Validate(); err != nil {
		return nil, err
	}
	if options.checkPeer == nil {
		options.checkPeer = (*core.Peer).CheckInvariants
	}
	s := newSimulation(workload.New(source), options)
	for s.now < s.workload.MeasureEnd {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if err := s.runWindow(); err != nil {
			return nil, err
		}
	}
	return s.finishRun()
}

func newSimulation(source *workload.Workload, options Options) *simulation {
	s := &simulation{options: options, workload: source, network: linkmodel.NewNetwork(source), slotCount: len(source.Slots)}
	s.harness = harness.New(source, harness.Options{
		Config: options.Config, Epoch: epoch, IsTracing: options.Trace != nil, IsObservingRecords: options.OnBreakdown != nil,
	})
	s.harness.Observer.SetSeparation(options.IsSeparated)
	s.controller = s.harness.NewController(s)
	s.window = computeWindow(s.network.GetMinLatency())
	if options.Trace != nil {
		s.trace = check.NewTraceWriter(options.Trace)
	}
	s.createPartitions()
	s.createServices()
	s.createMarkers()
	for range min(cmp.Or(max(options.WorkerCount, 0), runtime.GOMAXPROCS(0)), len(s.partitions)) {
		w := &worker{simulation: s, recorder: s.harness.NewRecorder()}
		for index := range w.outboxes {
			w.outboxes[index].events = make([]chunkList[event], len(s.partitions)+serviceCount)
		}
		s.workers = append(s.workers, w)
	}
	if options.OnBreakdown != nil {
		s.startBreakdown()
	}
	return s
}

func (s *simulation) createPartitions() {
	count := countPartitions(s.slotCount)
	s.partitionBits = bits.TrailingZeros(uint(count))
	for index := range count {
		p := &partition{queue: queue{index: index, buckets: map[int64]*bucket{}}, tabs: make([]tab, (s.slotCount-index+count-1)/count)}
		for offset := range p.tabs {
			t := &p.tabs[offset]
			t.flushAt = workload.Never
			s.harness.InitSlot(&t.Slot, offset*count+index, t)
			p.resumeTimes = append(p.resumeTimes, t.GetResumeTime())
		}
		s.partitions = append(s.partitions, p)
	}
}

func (s *simulation) createServices() {
	newService := func(index int) service {
		return service{queue: queue{index: len(s.partitions) + index, buckets: map[int64]*bucket{}}, slot: uint32(s.slotCount + index)}
	}
	s.provider = provider{
		service: newService(providerIndex), simulation: s, model: mockprovider.NewModel(s.workload, mockprovider.Options{Epoch: epoch}),
		requests: map[connectionKey]*openRequest{}, streams: map[connectionKey]*openStream{}, publishes: make([]nextPublish, len(s.workload.Feeds)),
		lastRequestTimes: make([]time.Duration, len(s.workload.Feeds)),
	}
	s.provider.random.Seed(s.workload.ComputeHash("provider links", 0, 0), 0)
	s.tracker = tracker{
		service: newService(trackerIndex), simulation: s,
		connections: map[connectionKey]*trackerConnection{}, byPeer: map[core.PeerID]*trackerConnection{},
	}
	s.tracker.random.Seed(s.workload.ComputeHash("tracker links", 0, 0), 0)
	s.tracker.scheduleOutages()
	s.commands = newService(controllerIndex)
}

// createMarkers lists the observer's events whose times are known in advance.
func (s *simulation) createMarkers() {
	s.markers = []check.Event{{Time: s.workload.MeasureStart, Kind: check.KindMeasureStart}}
	for _, partition := range s.network.ListPartitions() {
		s.markers = append(s.markers, check.Event{Time: partition.Start, Kind: check.KindPartition}, check.Event{Time: partition.End, Kind: check.KindPartition})
	}
	slices.SortStableFunc(s.markers, func(a, b check.Event) int { return cmp.Compare(a.Time, b.Time) })
}

func (s *simulation) runWindow() error {
	if s.windowEnd = s.now + s.window; !s.hasEnded {
		s.windowEnd = min(s.windowEnd, s.workload.MeasureEnd)
	}
	s.provider.publishVersions()
	crashTokenCount := 0
	if !s.hasEnded {
		crashTokenCount = s.controller.Advance(s.now, s.windowEnd)
	}
	unusedTokenCount := -s.divideCrashTokens(crashTokenCount)
	for _, w := range s.workers {
		// The worker releases these payloads when it starts.
		w.expired.takeChunks(&w.getOutbox(0).payloads)
	}
	s.windowCount++
	err := s.runParallel(serviceCount+len(s.partitions), func(w *worker, task int) {
		switch task {
		case providerIndex:
			s.provider.runWindow(w, s.provider.handleEvent)
		case trackerIndex:
			s.tracker.maxConnectionCount = len(s.tracker.connections)
			s.tracker.runWindow(w, s.tracker.handleEvent)
		default:
			w.runPartition(s.partitions[task-serviceCount])
		}
	})
	if err != nil {
		return err
	}
	for _, p := range s.partitions {
		unusedTokenCount += p.crashTokenCount
	}
	s.controller.ReturnCrashTokens(unusedTokenCount)
	s.observeWindow()
	start := s.now
	if s.now = s.windowEnd; s.hasEnded {
		return nil
	}
	s.harness.Observer.SetSignalingConnections(start, s.tracker.maxConnectionCount)
	if s.now%time.Second == 0 {
		if err := s.checkInvariants(); err != nil {
			return err
		}
		if s.options.OnSecond != nil {
			s.options.OnSecond(s.takeSnapshot())
		}
	}
	if measured := s.now - s.workload.MeasureStart; measured > 0 && measured%peerCountInterval < s.now-start {
		return s.measurePeerCounts(start)
	}
	return nil
}

// divideCrashTokens rounds each partition's part up, so that a winner in any partition can crash while the limit allows it.
// What a window spends beyond tokenCount is taken from the next ones. It returns the tokens added by rounding.
func (s *simulation) divideCrashTokens(tokenCount int) (addedCount int) {
	count := len(s.partitions)
	part := (tokenCount + count - 1) / count
	for _, p := range s.partitions {
		p.crashTokenCount = part
	}
	return part*count - tokenCount
}

// observeWindow passes the window's events to the observer and the trace. Events
// of one source are in one list, so a stable sort by time and source is deterministic.
func (s *simulation) observeWindow() {
	events := s.observations[:0]
	addEvents := func(list *[]check.Event) {
		for index := range *list {
			events = append(events, &(*list)[index])
		}
		*list = (*list)[:0]
	}
	for ; len(s.markers) > 0 && s.markers[0].Time < s.windowEnd; s.markers = s.markers[1:] {
		events = append(events, &s.markers[0])
	}
	addEvents(&s.provider.events)
	for _, w := range s.workers {
		addEvents(&w.recorder.Events)
	}
	getSource := func(e *check.Event) int {
		if e.Kind == check.KindPublish || e.Kind == check.KindRequest || e.Kind == check.KindMeasureStart || e.Kind == check.KindPartition {
			return -1
		}
		return e.Tab % s.slotCount
	}
	slices.SortStableFunc(events, func(a, b *check.Event) int {
		if a.Time != b.Time {
			return cmp.Compare(a.Time, b.Time)
		}
		return getSource(a) - getSource(b)
	})
	for _, e := range events {
		if s.observeEvent(e) && s.trace != nil {
			s.trace.Write(e)
		}
	}
	s.observations = events
}

// observeEvent reports whether e belongs in the trace.
func (s *simulation) observeEvent(e *check.Event) bool {
	if s.hasEnded {
		return s.harness.Observer.ObserveAfterEnd(e)
	}
	isKnownAhead := e.Kind == check.KindPublish || e.Kind == check.KindMeasureStart
	return isKnownAhead || !e.Kind.IsGlobal() || s.controller.Observe(e)
}

// visitTabs calls visit in parallel for every open tab, with the index of its worker.
func (s *simulation) visitTabs(visit func(t *tab, workerIndex int)) error {
	return s.runParallel(len(s.partitions), func(w *worker, task int) {
		tabs, workerIndex := s.partitions[task].tabs, slices.Index(s.workers, w)
		for index := range tabs {
			if t := &tabs[index]; t.Peer != nil {
				t.worker, t.Recorder = w, w.recorder
				visit(t, workerIndex)
			}
		}
	})
}

// measurePeerCounts compares the estimates of the joined tabs with the number of routers.
func (s *simulation) measurePeerCounts(at time.Duration) error {
	type counts struct {
		tabCount, routerCount int
		estimates             []float64
		_                     [64]byte
	}
	byWorker := make([]counts, len(s.workers))
	err := s.visitTabs(func(t *tab, workerIndex int) {
		c, stats := &byWorker[workerIndex], t.Peer.GetStats()
		c.tabCount++
		if stats.IsJoined && stats.IsRouter {
			c.routerCount++
		}
		if stats.IsJoined && t.IsCounted() {
			c.estimates = append(c.estimates, stats.PeerCountEstimate)
		}
	})
	var total counts
	for _, c := range byWorker {
		total.tabCount, total.routerCount = total.tabCount+c.tabCount, total.routerCount+c.routerCount
		total.estimates = append(total.estimates, c.estimates...)
	}
	s.harness.Observer.SetPeerCounts(at, total.tabCount, total.routerCount, total.estimates)
	return err
}

func (s *simulation) finishRun() (*check.Report, error) {
	err := s.visitTabs(func(t *tab, _ int) {
		t.advanceClock(s.now)
		t.finishMeasurement()
		t.Recorder.Shard.CloseTab(&t.Observed, s.now)
	})
	if err != nil {
		return nil, err
	}
	s.provider.abandonRequests()
	s.observeWindow()
	for _, w := range s.workers {
		for eventType, count := range w.recorder.EventCounts {
			s.harness.Observer.AddEventCount(string(eventType), count)
		}
	}
	end := &check.Event{Time: s.now, Kind: check.KindMeasureEnd}
	s.harness.Observer.ObserveGlobal(end)
	if s.trace != nil {
		s.trace.Write(end)
	}
	if err := s.awaitPendingSaves(); err != nil {
		return nil, err
	}
	if s.trace != nil {
		if err := s.trace.Flush(); err != nil {
			return nil, fmt.Errorf("write the trace: %w", err)
		}
	}
	if s.options.OnBreakdown != nil {
		s.options.OnBreakdown(breakdown.BuildReport(s.samplers))
	}
	return s.harness.Observer.Finish(), nil
}

// awaitPendingSaves runs on unmeasured, so that a version fetched just before the end has time to be saved.
// It does not if an event was active in that time, because the saves would gain from its ending.
func (s *simulation) awaitPendingSaves() error {
	if slices.ContainsFunc(s.workload.Events, func(event workload.Event) bool {
		return event.End > s.workload.MeasureEnd-check.SaveTimeout || event.Type == scenario.EventCrashHolders
	}) {
		return nil
	}
	s.hasEnded = true
	for _, w := range s.workers {
		w.recorder.Shard = s.harness.Observer.NewUnreportedShard()
	}
	for s.now < s.workload.MeasureEnd+check.SaveTimeout {
		if err := s.runWindow(); err != nil {
			return err
		}
	}
	return nil
}

func (s *simulation) takeSnapshot() Snapshot {
	snapshot := Snapshot{Now: s.now, Workload: s.workload, Links: s.iterateLinks(s.now), PreviousLinks: s.iterateLinks(s.now - time.Nanosecond)}
	for _, w := range s.workers {
		snapshot.EventCount += w.eventCount
	}
	snapshot.Tabs = func(yield func(Tab) bool) {
		for slot := range s.slotCount {
			t := s.getTab(slot)
			if t.Peer != nil && !yield(Tab{t.GetTabID(), t.Peer, t.GetPeerTime() + s.now - t.Now, t.GetClass(), t.IsPaused()}) {
				return
			}
		}
	}
	return snapshot
}
