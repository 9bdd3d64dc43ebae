package cluster

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// crashState limits crash_winners and crash_holders events together with a token bucket.
type crashState struct {
	tokenCount float64
	updatedAt  time.Duration
	// crashedFeeds has the event index and the feed of each crash_holders that has happened.
	crashedFeeds map[[2]int]bool
}

// scheduleEvent schedules the supervisor's part of an event. The provider, the
// listeners and the tabs read their parts from the workload.
func (s *supervisor) scheduleEvent(index int) {
	event := &s.Workload.Events[index]
	s.recorder.countAffected(event.Type, 0)
	for _, target := range event.Targets {
		if s.isLocalSlot(target.Slot) {
			s.scheduleAt(target.At, func() { s.applyEvent(index, target.Slot) })
		}
	}
	s.scheduleAt(event.Start, func() {
		switch event.Type {
		case scenario.EventPartition:
			s.recordPartition()
			s.scheduleAt(event.End, s.recordPartition)
			fallthrough
		case scenario.EventEstimateError:
			s.recorder.countAffected(event.Type, len(s.listOpenTabs()))
		case scenario.EventFeedQuiet:
			s.recorder.countAffected(event.Type, len(event.Feeds))
		}
	})
}

// applyEvent applies the event at index to the tab that is in slot now.
func (s *supervisor) applyEvent(index, slot int) {
	event, tab := &s.Workload.Events[index], s.tabs[slot]
	s.recorder.countAffected(event.Type, 1)
	if tab == nil || tab.isClosed {
		return
	}
	switch event.Type {
	case scenario.EventLeave:
		s.closeTab(tab, s.Workload.Slots[slot].IsLeaveCrash)
	case scenario.EventReload:
		tab.isReloading = true
		s.closeTab(tab, false)
	case scenario.EventPause:
		s.pauseTab(tab)
		s.scheduleAt(event.End, func() { s.resumeTab(tab) })
	case scenario.EventMisbehave:
		s.recordMisbehavior(tab)
	case scenario.EventFlashSubscribe, scenario.EventClockJump:
		tab.sendCommand(command{Kind: commandApplyEvent, EventIndex: index})
	}
}

// recordMisbehavior exempts tab from the report if a misbehave event affects its slot now.
func (s *supervisor) recordMisbehavior(tab *supervisedTab) {
	if now := s.clock.getTime(); !tab.isMisbehaving && len(s.Workload.ListBehaviors(tab.Slot, now)) > 0 {
		tab.isMisbehaving, tab.interruptedAt = true, now
		s.recordTabEvent(tab, check.Event{Kind: check.KindMisbehave})
	}
}

func (s *supervisor) pauseTab(tab *supervisedTab) {
	tab.pauseCount++
	tab.isPaused, tab.interruptedAt = true, s.clock.getTime()
	s.recordTabEvent(tab, check.Event{Kind: check.KindPause})
	tab.sendSignal(pauseSignal)
}

func (s *supervisor) resumeTab(tab *supervisedTab) {
	if tab.pauseCount--; tab.pauseCount == 0 && !tab.isClosed {
		tab.sendCommand(command{Kind: commandResume})
		tab.sendSignal(resumeSignal)
	}
}

func (s *supervisor) recordPartition() {
	s.recorder.addEvent(check.Event{Time: s.clock.getTime(), Kind: check.KindPartition})
	for _, tab := range s.listOpenTabs() {
		s.recordSide(tab)
	}
}

func (s *supervisor) recordSide(tab *supervisedTab) {
	s.recordTabEvent(tab, check.Event{Kind: check.KindSide, Side: computeSide(s.Workload, tab.Slot, s.clock.getTime())})
}

// computeSide returns the same number for two slots unless a partition separates them at now.
func computeSide(source *workload.Workload, slot int, now time.Duration) (side int) {
	for index := range source.Events {
		if event := &source.Events[index]; event.Type == scenario.EventPartition && event.IsActive(now) {
			side = side*len(event.Fractions) + event.GetSide(slot)
		}
	}
	return side
}

// takeCrashTokens reports whether count tabs may crash now. The bucket may go
// into deficit, because a small population earns less than one token per second.
func (s *supervisor) takeCrashTokens(count int) bool {
	now, rate := s.clock.getTime(), workload.MaxCrashFractionPerSecond*float64(len(s.tabs))
	bucket := &s.crashes
	bucket.tokenCount, bucket.updatedAt = min(bucket.tokenCount+rate*(now-bucket.updatedAt).Seconds(), max(rate, 1)), now
	if bucket.tokenCount < 1 {
		return false
	}
	bucket.tokenCount -= float64(count)
	return true
}

func (s *supervisor) decideWinnerCrash(tab *supervisedTab) {
	if tab.isClosed || !s.takeCrashTokens(1) {
		tab.sendCommand(command{Kind: commandContinue})
		return
	}
	s.recorder.countAffected(scenario.EventCrashWinners, 1)
	s.closeTab(tab, true)
}

// crashHolders applies a crash_holders event to a version that has just become saved.
func (s *supervisor) crashHolders(entry *versionEntry) {
	for _, event := range s.Workload.Events {
		key := [2]int{event.Index, entry.feed}
		if event.Type != scenario.EventCrashHolders || entry.savedAt < event.Start || !event.HasFeed(entry.feed) || s.crashes.crashedFeeds[key] {
			continue
		}
		holders := slices.DeleteFunc(slices.Clone(entry.holders), func(tab *supervisedTab) bool { return tab.isClosed })
		victimCount := len(holders) - event.Survivors
		if victimCount <= 0 || !s.takeCrashTokens(victimCount) {
			continue
		}
		s.crashes.crashedFeeds[key] = true
		s.recorder.countAffected(event.Type, victimCount)
		s.random.Shuffle(len(holders), func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
		for _, victim := range holders[:victimCount] {
			s.closeTab(victim, true)
		}
		s.probeVersion(entry, false)
		s.probeVersion(entry, true)
	}
}
