package workload

import (
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// arrivalWarmupFraction is the share of warmup in which the initial tabs open.
const arrivalWarmupFraction = 0.6

// Slot says when a slot has a tab.
type Slot struct {
	// OpenAt is when generation 0 opens.
	OpenAt time.Duration
	// LeaveAt is when a leave event ends the slot's tab with no replacement, or Never.
	LeaveAt time.Duration
	// IsLeaveCrash means that the tab sends nothing at LeaveAt.
	IsLeaveCrash bool
}

// IsOpen reports whether the slot has a tab at now.
func (s Slot) IsOpen(now time.Duration) bool { return now >= s.OpenAt && now < s.LeaveAt }

// Tab is what is drawn for one generation of one slot.
type Tab struct {
	Slot, Generation int
	// IsReload means that the tab keeps the storage and the feeds of the previous
	// generation. It then has the same Class and ClockSkew.
	IsReload bool
	// ClassIndex is the index of Class in the scenario's Tabs.Classes.
	ClassIndex int
	Class      *scenario.Class
	// ClockSkew is the offset of the tab's wall clock.
	ClockSkew time.Duration
	// Seed is the tab's core.Options.Seed.
	Seed [32]byte
	// Session is the time from opening until the next generation replaces the tab.
	Session time.Duration
	// IsCrash means that the tab sends nothing at the end of Session.
	IsCrash bool
}

// scheduleArrivals opens one first tab at time zero, and then lets the number
// of tabs grow exponentially.
func (w *Workload) scheduleArrivals() {
	count := w.Scenario.Tabs.Count
	w.Slots = slices.Repeat([]Slot{{LeaveAt: Never}}, count)
	for slot := 1; slot < count; slot++ {
		progress := math.Log(float64(slot+1)) / math.Log(float64(count))
		w.Slots[slot].OpenAt = time.Duration(progress * arrivalWarmupFraction * float64(w.Scenario.Warmup))
	}
}

// findFirstGeneration returns the generation of which generation is a reload, directly or not.
func (w *Workload) findFirstGeneration(slot, generation int) int {
	for generation > 0 && w.DrawUniform("reload", uint64(slot), uint64(generation)) < w.Scenario.Tabs.ReloadFraction {
		generation--
	}
	return generation
}

// DrawTab returns the tab of one generation, counted from 0, of one slot.
func (w *Workload) DrawTab(slot, generation int) Tab {
	tabs := &w.Scenario.Tabs
	firstGeneration := w.findFirstGeneration(slot, generation)
	random := w.NewRandom("tab", uint64(slot), uint64(generation))
	tab := Tab{
		Slot:       slot,
		Generation: generation,
		IsReload:   firstGeneration != generation,
		ClassIndex: findFraction(w.classFractions, w.DrawUniform("class", uint64(slot), uint64(firstGeneration))),
		ClockSkew:  time.Duration((2*w.DrawUniform("skew", uint64(slot), uint64(firstGeneration)) - 1) * float64(tabs.ClockSkew)),
		Seed:       drawSeed(random),
		IsCrash:    random.Float64() < tabs.CrashFraction,
	}
	tab.Class = &tabs.Classes[tab.ClassIndex]
	if generation == 0 && slot < tabs.Count {
		tab.Session = drawRemainingSession(random, tabs.Session)
	} else {
		tab.Session = DrawLogNormal(random, tabs.Session)
	}
	return tab
}

// DrawNextTab returns the tab that replaces previous. isForcedReload makes it a reload whatever DrawTab has drawn.
func (w *Workload) DrawNextTab(previous *Tab, isForcedReload bool) Tab {
	tab := w.DrawTab(previous.Slot, previous.Generation+1)
	if tab.IsReload = tab.IsReload || isForcedReload; tab.IsReload {
		tab.ClassIndex, tab.Class, tab.ClockSkew = previous.ClassIndex, previous.Class, previous.ClockSkew
	}
	return tab
}

// DrawTabFeeds returns the sorted indexes of the feeds that a tab watches when it
// opens. A tab with IsReload instead watches what its predecessor watched last.
func (w *Workload) DrawTabFeeds(slot, generation int) []int {
	random := w.NewRandom("tab feeds", uint64(slot), uint64(w.findFirstGeneration(slot, generation)))
	drawn := DrawLogNormal(random, w.Scenario.Tabs.FeedsPerTab)
	if drawn > 0 {
		drawn = max(math.Round(drawn), 1)
	}
	count, pinned := int(min(drawn, float64(len(w.zipfWeights)))), w.pinnedFeeds[slot]
	feeds := append(make([]int, 0, count+len(pinned)), pinned...)
	for range count {
		feed := w.drawZipfFeed(random, feeds)
		position, _ := slices.BinarySearch(feeds, feed)
		feeds = slices.Insert(feeds, position, feed)
	}
	return feeds
}

// DrawSwapDelay returns the time from a tab's previous swap, or from its opening
// for swapIndex 0, until it swaps one feed for another. It may be Never.
func (w *Workload) DrawSwapDelay(slot, generation, swapIndex int) time.Duration {
	mean := w.Scenario.Tabs.ResubscribeInterval
	if mean == 0 {
		return Never
	}
	uniform := w.DrawUniform("swap delay", uint64(slot), uint64(generation)<<32|uint64(swapIndex))
	return time.Duration(min(-math.Log1p(-uniform)*float64(mean), float64(Never)))
}

// DrawSwap returns the feed that a tab drops from feeds, which may be in any
// order, and the feed that it adds. Feeds of groups with Watchers are never
// swapped. isPossible is false if there is no feed to drop or none to add.
func (w *Workload) DrawSwap(slot, generation, swapIndex int, feeds []int) (dropped, added int, isPossible bool) {
	candidates := slices.DeleteFunc(slices.Clone(feeds), func(feed int) bool { return w.Feeds[feed].Group.Watchers != nil })
	if len(candidates) == 0 || len(candidates) >= len(w.zipfWeights) {
		return 0, 0, false
	}
	slices.Sort(candidates)
	random := w.NewRandom("swap", uint64(slot), uint64(generation)<<32|uint64(swapIndex))
	return candidates[random.IntN(len(candidates))], w.drawZipfFeed(random, candidates), true
}
