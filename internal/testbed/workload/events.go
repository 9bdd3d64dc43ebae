package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// MaxCrashFractionPerSecond is the share of tabs that crash_winners and crash_holders events together crash per second at most.
const MaxCrashFractionPerSecond = 0.005

// Event is an event of the scenario with the tabs and feeds that it affects.
type Event struct {
	scenario.Event
	// Index is the event's index in the scenario's Events.
	Index int
	// End is Start plus For or Over.
	Start, End time.Duration
	// Targets is ordered by Slot. It is set for the types that have a Fraction,
	// from the slots that are open at Start. For join and leave events,
	// Workload.Slots has the same times.
	Targets []Target
	// Feeds has sorted feed indexes: the feed of FeedRank, or FeedFraction of all feeds.
	Feeds []int

	sideOffset float64
}

// Target is a slot that an event affects, from time At.
type Target struct {
	Slot int
	At   time.Duration
}

// IsActive reports whether now is in [Start, End).
func (e *Event) IsActive(now time.Duration) bool { return now >= e.Start && now < e.End }

// HasSlot reports whether slot is in Targets.
func (e *Event) HasSlot(slot int) bool {
	_, isFound := slices.BinarySearchFunc(e.Targets, slot, func(target Target, slot int) int { return target.Slot - slot })
	return isFound
}

// HasFeed reports whether feed is in Feeds.
func (e *Event) HasFeed(feed int) bool {
	_, isFound := slices.BinarySearch(e.Feeds, feed)
	return isFound
}

// GetSide returns the index in Fractions of the side of a partition that slot is on.
func (e *Event) GetSide(slot int) int {
	// Multiples of the golden ratio are spread evenly, so small populations also split as Fractions says.
	_, position := math.Modf(e.sideOffset + float64(slot)*math.Phi)
	return findFraction(e.Fractions, position)
}

func (w *Workload) drawEvents() {
	for index, event := range w.Scenario.Events {
		if event.At <= w.Scenario.Duration {
			start := w.MeasureStart + event.At
			w.Events = append(w.Events, Event{Event: event, Index: index, Start: start, End: start + event.For + event.Over})
		}
	}
	slices.SortStableFunc(w.Events, func(a, b Event) int { return cmp.Compare(a.Start, b.Start) })
	for index := range w.Events {
		event := &w.Events[index]
		random := w.NewRandom("event", uint64(event.Index), 0)
		event.sideOffset = random.Float64()
		if event.FeedRank != 0 {
			event.Feeds = []int{w.GetFeedByRank(event.FeedRank).Index}
		} else if event.FeedFraction != 0 {
			event.Feeds = selectFraction(random, random.Perm(len(w.Feeds)), event.FeedFraction)
		}
		if event.Fraction != 0 {
			w.drawTargets(random, event)
		}
	}
}

func (w *Workload) drawTargets(random *rand.Rand, event *Event) {
	var slots []int
	if event.Type == scenario.EventJoin {
		for range w.Scenario.CountJoiningTabs(event.Event) {
			slots, w.Slots = append(slots, len(w.Slots)), append(w.Slots, Slot{LeaveAt: Never})
		}
	} else {
		for index, slot := range w.Slots {
			if slot.IsOpen(event.Start) && (event.Type != scenario.EventLeave || slot.LeaveAt == Never) {
				slots = append(slots, index)
			}
		}
		slots = selectFraction(random, slots, event.Fraction)
	}
	for _, index := range slots {
		at := event.Start + time.Duration(random.Float64()*float64(event.Over))
		event.Targets = append(event.Targets, Target{Slot: index, At: at})
		switch slot := &w.Slots[index]; event.Type {
		case scenario.EventJoin:
			slot.OpenAt = at
		case scenario.EventLeave:
			slot.LeaveAt, slot.IsLeaveCrash = at, random.Float64() < event.CrashFraction
		}
	}
}

// selectFraction shuffles candidates and returns that share of them, at least one, sorted.
func selectFraction(random *rand.Rand, candidates []int, fraction float64) []int {
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	count := min(max(int(math.Round(fraction*float64(len(candidates)))), 1), len(candidates))
	selected := slices.Clone(candidates[:count])
	slices.Sort(selected)
	return selected
}

// ListBehaviors returns the behaviors of the misbehave events that affect slot at now, in the order of their starts.
func (w *Workload) ListBehaviors(slot int, now time.Duration) (behaviors []scenario.Behavior) {
	for index := range w.Events {
		if event := &w.Events[index]; event.Type == scenario.EventMisbehave && event.IsActive(now) && event.HasSlot(slot) {
			behaviors = append(behaviors, event.Behavior)
		}
	}
	return behaviors
}
