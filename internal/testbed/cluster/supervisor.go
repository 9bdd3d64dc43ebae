package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

const (
	actionQueueLength = 4096
	flushInterval     = 250 * time.Millisecond
	progressInterval  = 30 * time.Second
	// overloadThreshold is the timer delay above which a run warns that its figures depend on the host.
	overloadThreshold = 100 * time.Millisecond
)

// supervisor manages the tabs of one host. All its methods run on the goroutine
// of run; timers and readers reach it through postAction.
type supervisor struct {
	*Options
	clock    clock
	recorder *recorder
	servers  *servers
	random   *rand.Rand
	actions  chan func()
	isDone   chan struct{}

	// tabs has, by slot, every tab whose process has not ended.
	tabs       map[int]*supervisedTab
	isStopping bool
	failure    error
	// restartedAt is when this process took over the run from a killed one, or zero.
	restartedAt time.Duration
	versions    versionLog
	crashes     crashState
	// maxTimerDelay is the largest sample.TimerDelay outside pauses.
	maxTimerDelay time.Duration
	progress      progressTotals
}

// progressTotals sums the samples since the last call of logProgress.
type progressTotals struct {
	tabTime, maxTimerDelay       time.Duration
	uploadedBytes, datagramCount int64
	// protocolBytes and packetCount are what the core passed to the data channels.
	protocolBytes, packetCount uint64
}

func (p *progressTotals) addSample(previous, next *sample) {
	p.tabTime += next.Until - next.From
	p.uploadedBytes += next.Traffic.UploadedBytes
	p.datagramCount += int64(len(next.QueueDelays))
	p.protocolBytes += next.Stats.SentBytes - previous.Stats.SentBytes
	for index, count := range next.Stats.SentPacketsByMessage {
		p.packetCount += uint64(count - previous.Stats.SentPacketsByMessage[index])
	}
}

// supervisedTab is the supervisor's view of one tab.
type supervisedTab struct {
	workload.Tab
	*process
	id    int
	feeds []int
	// pauseCount counts the pause events that hold the tab. isPaused stays set until it reports that it runs.
	pauseCount                        int
	isPaused, isMisbehaving, isClosed bool
	// interruptedAt is the latest pause, misbehavior or close. It voids the probes that started earlier.
	interruptedAt time.Duration
	// isLostWithHost and isReloading make the next tab of the slot a reload.
	isLostWithHost, isReloading bool
	lastSample                  sample
}

// updateFeeds applies event if it is a change of the tab's subscriptions.
func (t *supervisedTab) updateFeeds(event check.Event) {
	if event.Kind == check.KindSubscribe && !slices.Contains(t.feeds, event.Feed) {
		t.feeds = append(t.feeds, event.Feed)
	} else if event.Kind == check.KindUnsubscribe {
		t.feeds = slices.DeleteFunc(t.feeds, func(feed int) bool { return feed == event.Feed })
	}
}

func newSupervisor(options *Options, clock clock, recorder *recorder, servers *servers) *supervisor {
	return &supervisor{
		Options: options, clock: clock, recorder: recorder, servers: servers,
		random:  options.Workload.NewRandom("supervisor", uint64(options.HostIndex), 0),
		actions: make(chan func(), actionQueueLength), isDone: make(chan struct{}),
		tabs: map[int]*supervisedTab{}, versions: versionLog{entries: map[versionKey]*versionEntry{}},
		crashes: crashState{crashedFeeds: map[[2]int]bool{}},
	}
}

// run returns when the run has ended or failed and no tab process is left.
// earlierEvents is what this host recorded before it was killed.
func (s *supervisor) run(ctx context.Context, earlierEvents []check.Event) error {
	defer close(s.isDone)
	defer context.AfterFunc(ctx, func() { s.postAction(func() { s.stop(errors.New("the run was interrupted")) }) })()
	lastTabs := s.recoverTabs(earlierEvents)
	for index, slot := range s.Workload.Slots {
		if s.isLocalSlot(index) {
			s.scheduleAt(max(slot.OpenAt, s.restartedAt), func() { s.openTab(index, lastTabs[index]) })
		}
	}
	for index := range s.Workload.Events {
		s.scheduleEvent(index)
	}
	s.scheduleEvery(0, flushInterval, func() { s.recorder.flushUntil(s.clock.getTime() - reorderWindow) })
	s.scheduleEvery(progressInterval, progressInterval, s.logProgress)
	s.scheduleEvery(s.Workload.MeasureStart, sampleInterval, s.recordGauges)
	s.scheduleEvery(s.Workload.MeasureStart, probeInterval*time.Duration(len(s.Hosts)), s.probeRandomVersion)
	s.clock.scheduleAt(s.Workload.MeasureEnd, func() { s.postAction(func() { s.stop(nil) }) })
	for !s.isStopping || len(s.tabs) > 0 {
		(<-s.actions)()
	}
	if s.maxTimerDelay > overloadThreshold {
		slog.Warn("the host is overloaded, which delays displays and stale marks", "max_timer_delay", s.maxTimerDelay.Round(time.Millisecond))
	}
	return s.failure
}

func (s *supervisor) postAction(action func()) {
	select {
	case s.actions <- action:
	case <-s.isDone:
	}
}

// scheduleAt runs action at time at, unless the run ends first or the host was down then.
func (s *supervisor) scheduleAt(at time.Duration, action func()) {
	if at > s.Workload.MeasureEnd || at < s.restartedAt {
		return
	}
	s.clock.scheduleAt(at, func() {
		s.postAction(func() {
			if !s.isStopping {
				action()
			}
		})
	})
}

func (s *supervisor) scheduleEvery(first, interval time.Duration, action func()) {
	first = max(first, s.restartedAt)
	s.scheduleAt(first, func() {
		action()
		s.scheduleEvery(first+interval, interval, action)
	})
}

// stop kills every tab. failure is nil at the end of the scenario.
func (s *supervisor) stop(failure error) {
	if !s.isStopping {
		s.isStopping, s.failure = true, failure
	}
	for _, tab := range s.tabs {
		tab.sendSignal(os.Kill)
	}
}

// listOpenTabs returns the tabs that have not been closed, ordered by slot.
func (s *supervisor) listOpenTabs() []*supervisedTab {
	tabs := slices.DeleteFunc(slices.Collect(maps.Values(s.tabs)), func(tab *supervisedTab) bool { return tab.isClosed })
	slices.SortFunc(tabs, func(a, b *supervisedTab) int { return a.Slot - b.Slot })
	return tabs
}

func (s *supervisor) recordTabEvent(tab *supervisedTab, event check.Event) {
	event.Time, event.Tab = s.clock.getTime(), tab.id
	s.recorder.addEvent(event)
}

// openTab starts the tab that follows previous, whose process has ended, or generation 0 if that is nil.
func (s *supervisor) openTab(slot int, previous *supervisedTab) {
	now := s.clock.getTime()
	if now >= s.Workload.Slots[slot].LeaveAt {
		return
	}
	tab := &supervisedTab{Tab: s.Workload.DrawTab(slot, 0)}
	if previous != nil {
		tab.Tab = s.Workload.DrawNextTab(&previous.Tab, previous.isLostWithHost || previous.isReloading)
	}
	tab.id = computeTabID(s.Workload, slot, tab.Generation)
	opening := check.Event{Kind: check.KindOpen, Class: tab.Class.Name, NAT: string(tab.Class.NAT), IsReload: tab.IsReload}
	directory := filepath.Join(s.StateDirectory, strconv.Itoa(slot))
	var err error
	if tab.IsReload {
		tab.feeds, opening.PreviousTab = previous.feeds, previous.id
	} else {
		tab.feeds, err = s.Workload.DrawTabFeeds(slot, tab.Generation), os.RemoveAll(directory)
	}
	if err == nil {
		s.recordTabEvent(tab, opening)
		s.recordMisbehavior(tab)
		tab.process, err = startProcess(s.TabCommand, &tabConfig{
			Scenario: s.Workload.Scenario, Config: s.Config, EpochMilliseconds: s.Start.UnixMilli(),
			Tab: tab.Tab, Feeds: tab.feeds,
			ProviderURL: s.servers.providerURL, TrackerURL: s.servers.trackerURL, BindAddress: s.Hosts[s.HostIndex],
			StateDirectory: directory, IsLogging: slog.Default().Enabled(context.Background(), slog.LevelDebug),
		})
	}
	if err != nil {
		s.stop(fmt.Errorf("start tab %d: %w", tab.id, err))
		return
	}
	s.tabs[slot] = tab
	s.recordSide(tab)
	s.scheduleAt(now+tab.Session, func() { s.closeTab(tab, tab.IsCrash) })
	go func() {
		err := tab.readMessages(func(next *message) { s.postAction(func() { s.handleMessage(tab, next) }) })
		s.postAction(func() { s.handleExit(tab, err) })
	}()
}

// closeTab ends the process of tab. handleExit replaces it unless its slot has left.
func (s *supervisor) closeTab(tab *supervisedTab, isCrash bool) {
	if tab.isClosed {
		return
	}
	tab.isClosed, tab.interruptedAt = true, s.clock.getTime()
	s.recordTabEvent(tab, check.Event{Kind: check.KindClose})
	if isCrash || tab.isPaused {
		tab.sendSignal(os.Kill)
	} else {
		tab.stopGracefully()
	}
}

func (s *supervisor) handleExit(tab *supervisedTab, err error) {
	delete(s.tabs, tab.Slot)
	exit, isExitError := errors.AsType[*exec.ExitError](err)
	isKilled := isExitError && !exit.Exited()
	switch {
	case s.isStopping:
	case tab.isClosed && (err == nil || isKilled):
		s.openTab(tab.Slot, tab)
	default:
		s.stop(fmt.Errorf("the process of tab %d ended unexpectedly at %v: %v", tab.id, s.clock.getTime().Round(time.Millisecond), err))
	}
}

func (s *supervisor) handleMessage(tab *supervisedTab, next *message) {
	switch {
	case next.IsCrashCandidate:
		s.decideWinnerCrash(tab)
	case next.Sample != nil:
		s.recorder.addSample(tab.id, tab.ClassIndex, tab.lastSample.Stats, next.Sample)
		s.progress.addSample(&tab.lastSample, next.Sample)
		tab.lastSample = *next.Sample
		if sample := next.Sample; sample.From > tab.interruptedAt && !tab.isPaused {
			s.maxTimerDelay = max(s.maxTimerDelay, sample.TimerDelay)
			s.progress.maxTimerDelay = max(s.progress.maxTimerDelay, sample.TimerDelay)
		}
	case next.Event != nil:
		s.handleEvent(tab, *next.Event, next)
	}
}

func (s *supervisor) handleEvent(tab *supervisedTab, event check.Event, source *message) {
	tab.updateFeeds(event)
	switch event.Kind {
	case check.KindResume:
		if tab.pauseCount > 0 {
			return
		}
		tab.isPaused = false
	case check.KindRetrieve:
		if event.Time-event.Elapsed <= tab.interruptedAt {
			return
		}
	case check.KindHeld:
		s.versions.addHolder(event, tab)
	case check.KindSaved:
		if !s.isSingleHost() {
			event.Holders = s.findTabIDs(source.Holders)
		}
		if entry := s.versions.markSaved(event); entry != nil {
			s.crashHolders(entry)
		}
	}
	s.recorder.addEvent(event)
}

func (s *supervisor) recordGauges() {
	tabs := s.listOpenTabs()
	var routerCount int
	var estimates []float64
	for _, tab := range tabs {
		if stats := &tab.lastSample.Stats; stats.IsRouter {
			routerCount++
			estimates = append(estimates, stats.PeerCountEstimate)
		}
	}
	if s.servers.tracker != nil {
		s.recorder.addGauges(s.clock.getTime(), s.servers.tracker.GetStats(), len(tabs), routerCount, estimates)
	}
}

func (s *supervisor) logProgress() {
	tabs, joinedCount := s.listOpenTabs(), 0
	for _, tab := range tabs {
		if tab.lastSample.Stats.IsJoined {
			joinedCount++
		}
	}
	totals := s.progress
	s.progress = progressTotals{}
	computeRate := func(total float64) float64 { return math.Round(10*total/max(totals.tabTime.Seconds(), 1)) / 10 }
	slog.Info("cluster running", "elapsed", s.clock.getTime().Round(time.Second), "warmup", s.Workload.MeasureStart,
		"end", s.Workload.MeasureEnd, "open_tabs", len(tabs), "joined_tabs", joinedCount,
		"upload_kbps", computeRate(float64(totals.uploadedBytes)*8/1000), "datagrams_per_second", computeRate(float64(totals.datagramCount)),
		"protocol_kbps", computeRate(float64(totals.protocolBytes)*8/1000), "packets_per_second", computeRate(float64(totals.packetCount)),
		"max_timer_delay", totals.maxTimerDelay.Round(time.Millisecond))
}
