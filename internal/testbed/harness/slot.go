package harness

import (
	"fmt"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// minTimerInterval is the least time between two calls of Peer.HandleTimer.
const minTimerInterval = time.Millisecond

// Driver is the network of one Slot. It embeds the Slot, which implements the
// application's part of driver.Host, and drops every effect unless Slot.IsAlive.
type Driver interface {
	driver.Host
	driver.StreamHost
	// StartTab is called before a tab's Peer is created.
	StartTab()
	// EndTab is called after the last call into a tab's Peer.
	EndTab(isCrash bool)
	// ResumeTab is called after a pause, following Peer.HandleTimer.
	ResumeTab()
}

// Slot runs the successive tabs of one workload.Slot. It is not safe for concurrent use.
//
// The driver sets Recorder and Now before it uses the Slot. It calls Run at
// GetResumeTime, and FinishCall after each of its own calls into Peer.
type Slot struct {
	Now      time.Duration
	Recorder *Recorder
	// Peer is nil while the slot has no tab.
	Peer *core.Peer

	// clockOffset is the tab's monotonic clock minus Now.
	clockOffset time.Duration
	// timerAt is when Peer.HandleTimer is due, and actionAt when the next change of the tab is.
	timerAt, actionAt, lastTimerAt time.Duration
	pauseCount                     int32

	isCrashing, isMisbehaving bool
	// isReloading makes the next tab a reload.
	isReloading bool

	Index, Generation int
	// DisplayedBytes sums the contents handed to the application. The driver resets it.
	DisplayedBytes int64
	subscriptions  []subscription
	// Observed is the tab's state for Recorder.Shard.
	Observed check.Tab

	harness   *Harness
	driver    Driver
	tab       workload.Tab
	actions   []action
	probes    []pendingProbe
	storage   heldStorage
	reference referenceSampler
	// clockJump is the sum of the clock_jump offsets of the tab's device.
	clockJump                 time.Duration
	endAt, swapAt             time.Duration
	swapCount, crashDrawCount int
}

// InitSlot makes s the slot with index, before its first tab.
func (h *Harness) InitSlot(s *Slot, index int, driver Driver) {
	*s = Slot{Index: index, Generation: -1, harness: h, driver: driver, actions: h.actions[index], timerAt: workload.Never}
	s.scheduleAction()
}

// GetTabID returns the number of the current tab.
func (s *Slot) GetTabID() int { return s.harness.GetTabID(s.Index, s.Generation) }

// GetClass returns the class of the current tab.
func (s *Slot) GetClass() *scenario.Class { return s.tab.Class }

// IsReload reports whether the current tab has the storage of its predecessor.
func (s *Slot) IsReload() bool { return s.tab.IsReload }

// GetPeerTime returns Now on the tab's monotonic clock.
func (s *Slot) GetPeerTime() core.Time { return s.Now + s.clockOffset }

func (s *Slot) readWallClock() time.Time {
	return s.harness.options.Epoch.Add(s.Now + s.tab.ClockSkew + s.clockJump)
}

// IsAlive reports whether the slot has a tab that has not crashed.
func (s *Slot) IsAlive() bool { return s.Peer != nil && !s.isCrashing }

// IsPaused reports whether the tab must get no timers and no messages.
func (s *Slot) IsPaused() bool { return s.pauseCount > 0 }

// IsMisbehaving reports whether a misbehave event has affected the current tab.
func (s *Slot) IsMisbehaving() bool { return s.isMisbehaving }

// IsCounted reports whether the slot has a tab that counts in pairs and may be probed.
func (s *Slot) IsCounted() bool {
	return s.IsAlive() && !s.IsPaused() && !s.isMisbehaving && s.tab.Class.NAT != scenario.NATBlocked
}

// GetResumeTime returns when the driver must call Run.
func (s *Slot) GetResumeTime() time.Duration { return min(s.timerAt, s.actionAt) }

// Run performs one timer or change of the tab that is due at Now.
func (s *Slot) Run() {
	if s.timerAt <= s.actionAt {
		s.handleTimer()
		return
	}
	plan := &s.harness.Workload.Slots[s.Index]
	switch {
	case s.Generation < 0 && plan.IsOpen(s.Now):
		s.openTab()
	case s.Peer != nil && s.Now >= plan.LeaveAt:
		s.closeTab(plan.IsLeaveCrash || s.IsPaused())
	case len(s.actions) > 0 && s.Now >= s.actions[0].at:
		if s.Peer != nil {
			s.applyAction(s.actions[0])
		}
		s.actions = s.actions[1:]
	case s.Peer != nil && s.Now >= s.endAt:
		s.closeTab(s.tab.IsCrash)
	case s.Peer != nil:
		s.swapFeed()
	}
	s.FinishCall()
	s.scheduleAction()
}

// scheduleAction sets actionAt. The session's end and swaps wait until a paused tab resumes.
func (s *Slot) scheduleAction() {
	plan := &s.harness.Workload.Slots[s.Index]
	s.actionAt = workload.Never
	switch {
	case s.Generation < 0 && plan.OpenAt < plan.LeaveAt && s.Now < plan.LeaveAt:
		s.actionAt = plan.OpenAt
	case s.Peer == nil:
		return
	case s.IsPaused():
		s.actionAt = plan.LeaveAt
	default:
		s.actionAt = min(plan.LeaveAt, s.endAt, s.swapAt)
	}
	if len(s.actions) > 0 {
		s.actionAt = min(s.actionAt, s.actions[0].at)
	}
	s.actionAt = max(s.actionAt, s.Now)
}

func (s *Slot) handleTimer() {
	s.lastTimerAt = s.Now
	s.Peer.HandleTimer(s.GetPeerTime())
	s.deliverReferenceSample()
	s.completeDueWrite()
	s.FinishCall()
}

// FinishCall completes a crash that the last call into Peer caused, and schedules the timer.
func (s *Slot) FinishCall() {
	if s.isCrashing {
		s.closeTab(true)
		s.scheduleAction()
	}
	if s.Peer == nil || s.IsPaused() {
		s.timerAt = workload.Never
		return
	}
	s.timerAt = max(min(s.Peer.NextDeadline(), workload.Never)-s.clockOffset, s.Now, s.lastTimerAt+minTimerInterval)
	s.timerAt = min(s.timerAt, max(s.reference.sampleAt, s.Now))
	if s.storage.batch != nil {
		s.timerAt = min(s.timerAt, max(s.storage.completeAt, s.Now))
	}
}

// Crash ends the tab without a message, and replaces it.
func (s *Slot) Crash() {
	s.isCrashing = true
	s.FinishCall()
}

func (s *Slot) openTab() {
	w := s.harness.Workload
	if s.Generation++; s.Generation == 0 {
		s.tab = w.DrawTab(s.Index, 0)
	} else {
		s.tab, s.isReloading = w.DrawNextTab(&s.tab, s.isReloading), false
	}
	s.clockOffset = time.Duration(w.DrawUniform("monotonic clock", uint64(s.Index), uint64(s.Generation))*float64(time.Hour)) - s.Now
	s.endAt, s.swapAt = s.Now+max(s.tab.Session, time.Millisecond), s.Now+w.DrawSwapDelay(s.Index, s.Generation, 0)
	s.lastTimerAt = s.Now - minTimerInterval
	s.pauseCount, s.swapCount, s.crashDrawCount, s.isMisbehaving, s.probes = 0, 0, 0, false, nil
	feeds := s.listWatchedFeeds()
	if !s.tab.IsReload {
		feeds, s.clockJump = w.DrawTabFeeds(s.Index, s.Generation), 0
		s.subscriptions = make([]subscription, 0, len(feeds)+1)
	}
	s.observe(check.Event{
		Kind: check.KindOpen, Class: s.tab.Class.Name, NAT: string(s.tab.Class.NAT),
		IsReload: s.tab.IsReload, PreviousTab: s.harness.GetTabID(s.Index, s.Generation-1),
	})
	if side := s.findSide(); side != 0 {
		s.observe(check.Event{Kind: check.KindSide, Side: side})
	}

	s.driver.StartTab()
	peer, err := core.NewPeer(s.GetPeerTime(), driver.Options{
		Config: s.harness.Workload.Configure(s.harness.options.Config), Namespace: workload.Namespace, Seed: s.tab.Seed,
		WallClock: s.readWallClock(),
		IsMobile:  s.tab.Class.IsMobile, VerifyRecord: s.harness.getVerifier(s.driver), Storage: s, Streams: s.driver,
	}, s.driver)
	if err != nil {
		panic(fmt.Errorf("core.NewPeer rejected validated options: %w", err))
	}
	s.Peer = peer
	s.startReferenceSeries()
	s.restoreStorage()
	s.updateFaults()
	for _, feed := range feeds {
		s.subscribe(feed)
	}
}

// closeTab ends the tab and opens the next one, unless the slot has left.
func (s *Slot) closeTab(isCrash bool) {
	if !isCrash {
		// A probe that its own tab abandons has no result, as after a crash.
		s.probes = nil
		s.Peer.Close(s.GetPeerTime())
	}
	s.driver.EndTab(isCrash)
	s.observe(check.Event{Kind: check.KindClose})
	s.Peer, s.isCrashing = nil, false
	if s.harness.Workload.Slots[s.Index].IsOpen(s.Now) {
		s.openTab()
	}
}

func (s *Slot) observe(event check.Event) {
	event.Time, event.Tab = s.Now, s.GetTabID()
	if event.Kind.IsLocal() {
		s.Recorder.Shard.Observe(&s.Observed, &event)
	}
	if s.Recorder.isTracing || event.Kind.IsGlobal() {
		s.Recorder.Events = append(s.Recorder.Events, event)
	}
}
