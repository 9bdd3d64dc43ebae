package harness

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// sleepThreshold is the forward jump of the wall clock from which drivers call Peer.HandleSleep.
const sleepThreshold = time.Second

func (s *Slot) applyAction(a action) {
	switch a.event.Type {
	case scenario.EventPartition:
		s.observe(check.Event{Kind: check.KindSide, Side: s.findSide()})
	case scenario.EventEstimateError, scenario.EventMisbehave:
		s.updateFaults()
	case scenario.EventPause:
		s.applyPause(a.isEnd)
	case scenario.EventReload:
		s.isReloading = true
		s.closeTab(s.IsPaused())
	case scenario.EventFlashSubscribe:
		feed := a.event.Feeds[0]
		if s.IsPaused() || s.getSubscription(s.harness.Workload.Feeds[feed].ID).isWatched {
			return
		}
		s.subscribe(feed)
	case scenario.EventClockJump:
		s.clockJump += a.event.Offset
		if a.event.Offset > sleepThreshold && !s.IsPaused() {
			s.Peer.HandleSleep(s.GetPeerTime(), s.readWallClock())
			s.startReferenceSeries()
		}
	}
	if !a.isEnd {
		s.Recorder.EventCounts[a.event.Type]++
	}
}

// SetPaused starts or ends a pause that the driver observed, such as a stop of its process.
func (s *Slot) SetPaused(isPaused bool) {
	if s.Peer != nil {
		s.applyPause(!isPaused)
	}
}

func (s *Slot) applyPause(isEnd bool) {
	switch {
	case !isEnd:
		if s.pauseCount++; s.pauseCount == 1 {
			// The observer ends the tab's probes at a pause.
			s.probes = nil
			s.observe(check.Event{Kind: check.KindPause})
		}
	case s.pauseCount > 1:
		s.pauseCount--
	case s.pauseCount == 1:
		s.pauseCount = 0
		s.observe(check.Event{Kind: check.KindResume})
		s.handleTimer()
		s.driver.ResumeTab()
	}
}

// findSide returns a number that two slots share if no partition separates them.
func (s *Slot) findSide() (side int) {
	events := s.harness.Workload.Events
	for index := range events {
		if event := &events[index]; event.Type == scenario.EventPartition && event.IsActive(s.Now) {
			side = side*len(event.Fractions) + event.GetSide(s.Index)
		}
	}
	return side
}

// BuildFaults returns the faults of tab from the estimate_error and misbehave events that are active
// at now. stored is as for NewRecordRewriter. The delay behavior belongs to package linkmodel.
func BuildFaults(source *workload.Workload, tab *workload.Tab, now time.Duration, stored map[core.FeedID]*core.Record) (faults driver.Faults) {
	for index := range source.Events {
		if event := &source.Events[index]; event.Type == scenario.EventEstimateError && event.IsActive(now) {
			faults.EstimateFactor = event.Factor
		}
	}
	for _, behavior := range source.ListBehaviors(tab.Slot, now) {
		switch behavior {
		case scenario.BehaviorDelay:
		case scenario.BehaviorOverspend:
			faults.IsOverspending = true
		default:
			faults.RewriteRecord = NewRecordRewriter(source, behavior, tab.Seed, stored)
		}
	}
	return faults
}

// updateFaults applies the estimate_error and misbehave events that are active.
func (s *Slot) updateFaults() {
	var stored map[core.FeedID]*core.Record
	if len(s.harness.Workload.ListBehaviors(s.Index, s.Now)) > 0 {
		stored = map[core.FeedID]*core.Record{}
		for _, entry := range s.subscriptions {
			stored[entry.id] = entry.stored
		}
	}
	if stored != nil && !s.isMisbehaving {
		// The observer ends the tab's probes when it starts to misbehave.
		s.isMisbehaving, s.probes = true, nil
		s.observe(check.Event{Kind: check.KindMisbehave})
	}
	s.Peer.SetFaults(BuildFaults(s.harness.Workload, &s.tab, s.Now, stored))
}

// CrashWinner crashes the tab if a crash_winners event selects it at phase, and
// reports whether it did. The driver calls it in Host.Fetch and before it passes
// in a response with content. The rest of the current call has no effect.
func (s *Slot) CrashWinner(phase scenario.Phase) bool {
	w := s.harness.Workload
	for index := range w.Events {
		event := &w.Events[index]
		if event.Type != scenario.EventCrashWinners || event.Phase != phase || !event.IsActive(s.Now) {
			continue
		}
		s.crashDrawCount++
		if s.Recorder.CrashTokenCount > 0 && w.DrawUniform("crash winner", uint64(s.GetTabID()), uint64(s.crashDrawCount)) < event.Probability {
			s.Recorder.CrashTokenCount--
			s.Recorder.EventCounts[scenario.EventCrashWinners]++
			s.isCrashing = true
			return true
		}
	}
	return false
}
