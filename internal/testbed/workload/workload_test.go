package workload

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

func buildWorkload(t testing.TB, text string) *Workload {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return New(parsed)
}

func assertNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > relativeTolerance*expected {
		t.Errorf("%s is %g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func TestSeedDeterminesEverything(t *testing.T) {
	const text = "tabs: {count: 100}\nevents: [{type: leave}, {type: feed_quiet}]\n"
	first, second, other := buildWorkload(t, text), buildWorkload(t, text), buildWorkload(t, text+"seed: 2")
	draw := func(w *Workload) []any {
		return []any{w.Feeds, w.Slots, w.Events, w.DrawTab(3, 2), w.DrawTabFeeds(3, 2)}
	}
	for index, drawn := range draw(first) {
		if !reflect.DeepEqual(drawn, draw(second)[index]) {
			t.Errorf("draw %d differs for the same seed", index)
		}
		if reflect.DeepEqual(drawn, draw(other)[index]) {
			t.Errorf("draw %d is the same for another seed", index)
		}
	}
}

func TestDescriptorsRevealOnlyTheDeclaredTiming(t *testing.T) {
	w := buildWorkload(t, `
feeds:
  groups:
    - {name: declared, count: 20, interval: {min: 4s, max: 4s}, aligned: true}
    - {name: undeclared, count: 20, timing: none}
    - {name: hint, count: 20, cadence: irregular, timing: hint, interval: {min: 300ms}}
`)
	expected := []core.Contract{
		{Timing: record.TimingDeclared, Period: 4 * time.Second, Jitter: 50 * time.Millisecond, MinInterval: 3950 * time.Millisecond, MaxInterval: 4050 * time.Millisecond, MaxVersionsPerSecond: 1},
		{Timing: record.TimingNone, MinInterval: 1950 * time.Millisecond, MaxInterval: 12050 * time.Millisecond, MaxVersionsPerSecond: 1},
		{Timing: record.TimingHint, MinInterval: 300 * time.Millisecond, MaxInterval: 12 * time.Second, MaxVersionsPerSecond: 4},
	}
	for _, feed := range w.Feeds {
		if err := feed.Descriptor.Validate(); err != nil || feed.Descriptor.Contract != expected[feed.GroupIndex] {
			t.Fatalf("feed %d has contract %+v and error %v", feed.Index, feed.Descriptor.Contract, err)
		}
		if feed.Group.IsAligned && feed.Phase != w.Feeds[0].Phase {
			t.Errorf("aligned feed %d has phase %v, expected %v", feed.Index, feed.Phase, w.Feeds[0].Phase)
		}
	}
}

func TestRanksArePermutedWithinTheirRanges(t *testing.T) {
	w := buildWorkload(t, `
feeds:
  groups:
    - {name: free, count: 500}
    - {name: low, count: 5, ranks: {min: 1, max: 10}}
    - {name: full, count: 6, ranks: {min: 6, max: 11}}
    - {name: sparse, count: 40, ranks: {min: 30, max: 600}}
    - {name: wallets, count: 50, watchers: {}}
`)
	sparseRankSum := 0
	for _, feed := range w.Feeds {
		ranks := feed.Group.Ranks
		if w.GetFeedByRank(feed.Rank).Index != feed.Index || (ranks != nil && (feed.Rank < ranks.Min || feed.Rank > ranks.Max)) || (feed.Rank > 551) != (feed.Group.Watchers != nil) {
			t.Errorf("feed %d of group %s has rank %d", feed.Index, feed.Group.Name, feed.Rank)
		}
		if feed.Group.Name == "sparse" {
			sparseRankSum += feed.Rank
		}
	}
	assertNear(t, "mean rank of the sparse group", float64(sparseRankSum)/40, (30+551)/2.0, 0.25)
}

func TestFeedsPerTabFollowTheScenario(t *testing.T) {
	const tabCount = 20000
	w := buildWorkload(t, "")
	watcherCounts, total := make([]float64, len(w.Feeds)), 0
	for slot := range tabCount {
		feeds := w.DrawTabFeeds(slot, 0)
		if len(feeds) < 1 || len(feeds) > 200 || !slices.IsSorted(feeds) || len(slices.Compact(slices.Clone(feeds))) != len(feeds) {
			t.Fatalf("slot %d watches %v", slot, feeds)
		}
		total += len(feeds)
		for _, feed := range feeds {
			watcherCounts[w.Feeds[feed].Rank-1]++
		}
	}
	assertNear(t, "feeds per tab", float64(total)/tabCount, 11.6, 0.03)
	assertNear(t, "share of tabs on rank 1", watcherCounts[0]/tabCount, 0.65, 0.05)
	assertNear(t, "watchers of rank 40 over rank 80", watcherCounts[39]/watcherCounts[79], 2, 0.15)
}

func TestTabCanWatchEveryFeedOfASteepDistribution(t *testing.T) {
	w := buildWorkload(t, "tabs: {feeds_per_tab: {median: 60}}\nfeeds: {zipf_exponent: 10, groups: [{count: 50}]}")
	feeds := w.DrawTabFeeds(0, 0)
	if _, _, isPossible := w.DrawSwap(0, 0, 0, feeds); len(feeds) != 50 || isPossible {
		t.Errorf("got %d feeds and isPossible %t, expected 50 and no swap", len(feeds), isPossible)
	}
}

func TestWatcherCountsSurviveChurnAndSwaps(t *testing.T) {
	w := buildWorkload(t, "tabs: {count: 40}\nfeeds: {groups: [{name: wallets, count: 30, watchers: {min: 2, max: 2}}, {count: 300}]}")
	for generation := range 4 {
		watcherCounts := make([]int, len(w.Feeds))
		for slot := range w.Slots {
			feeds := w.DrawTabFeeds(slot, generation)
			for swapIndex := range 20 {
				dropped, added, isPossible := w.DrawSwap(slot, generation, swapIndex, feeds)
				if !isPossible || slices.Contains(feeds, added) {
					t.Fatalf("swap adds %d to %v, isPossible %t", added, feeds, isPossible)
				}
				feeds[slices.Index(feeds, dropped)] = added
			}
			for _, feed := range feeds {
				watcherCounts[feed]++
			}
		}
		if !slices.Equal(watcherCounts[:30], slices.Repeat([]int{2}, 30)) {
			t.Errorf("generation %d has watcher counts %v", generation, watcherCounts[:30])
		}
	}
}

func TestReloadKeepsTheDeviceButNotTheSeed(t *testing.T) {
	const tabCount = 10000
	w := buildWorkload(t, "tabs: {classes: [{name: a, fraction: 0.25}, {name: b, fraction: 0.75}]}")
	var reloadCount, crashCount, firstClassCount float64
	for slot := range tabCount {
		previous, tab := w.DrawTab(slot, 1), w.DrawTab(slot, 2)
		if tab.Seed == previous.Seed || tab.IsReload != (tab.ClockSkew == previous.ClockSkew) || tab.IsReload && tab.Class != previous.Class {
			t.Fatalf("%+v follows %+v", tab, previous)
		}
		if tab.IsReload {
			reloadCount++
		}
		if tab.IsCrash {
			crashCount++
		}
		firstClassCount += float64(1 - tab.ClassIndex)
	}
	assertNear(t, "reload fraction", reloadCount/tabCount, 0.2, 0.07)
	assertNear(t, "crash fraction", crashCount/tabCount, 0.3, 0.07)
	assertNear(t, "fraction of class a", firstClassCount/tabCount, 0.25, 0.07)
}

func TestForcedReloadKeepsTheDeviceInLaterReloads(t *testing.T) {
	w := buildWorkload(t, "tabs: {reload_fraction: 0.5, classes: [{name: a, fraction: 0.5}, {name: b, fraction: 0.5}]}")
	for slot := range 100 {
		first := w.DrawTab(slot, 0)
		second := w.DrawNextTab(&first, true)
		if !second.IsReload || second.Generation != 1 || second.Seed == first.Seed || second.Class != first.Class || second.ClockSkew != first.ClockSkew {
			t.Fatalf("%+v follows %+v, expected a reload", second, first)
		}
		if third := w.DrawNextTab(&second, false); third.IsReload != (third.ClockSkew == first.ClockSkew) || (third.IsReload && third.Class != first.Class) {
			t.Fatalf("%+v follows %+v, expected the same device exactly if IsReload", third, second)
		}
	}
}

// In steady state the departure rate is constant: the tab count over the mean session.
func TestDepartureRateIsSteadyFromTheStart(t *testing.T) {
	const tabCount, window = 100000, 2 * time.Minute
	for _, session := range []string{"{}", "{max: 15m}", "{max: 3m}"} {
		w := buildWorkload(t, "tabs: {session: "+session+"}")
		var departureCounts [5]float64
		sessionSum := 0.0
		for slot := range tabCount {
			sessionSum += w.DrawTab(slot, 1).Session.Seconds()
			for generation, at := 1, w.DrawTab(slot, 0).Session; at < window*time.Duration(len(departureCounts)); generation++ {
				departureCounts[at/window]++
				at += w.DrawTab(slot, generation).Session
			}
		}
		for _, count := range departureCounts {
			assertNear(t, "departures with session "+session, count, tabCount*window.Seconds()/(sessionSum/tabCount), 0.05)
		}
	}
}

func TestArrivalsGrowExponentiallyDuringWarmup(t *testing.T) {
	w := buildWorkload(t, "warmup: 100s\ntabs: {count: 1000}")
	if w.Slots[0].OpenAt != 0 || w.Slots[999].OpenAt != time.Minute {
		t.Errorf("tabs open from %v to %v, expected 0s to 1m", w.Slots[0].OpenAt, w.Slots[999].OpenAt)
	}
	assertNear(t, "arrival of the tenth tab", w.Slots[9].OpenAt.Seconds(), 20, 0.001)
	if last := buildWorkload(t, "warmup: 0s\ntabs: {count: 10}").Slots[9]; last.OpenAt != 0 {
		t.Errorf("the last tab of a cold start opens at %v", last.OpenAt)
	}
}

func TestEventsSelectAmongOpenSlots(t *testing.T) {
	w := buildWorkload(t, `
duration: 5m
tabs: {count: 100}
events:
  - {at: 4m, type: pause, fraction: 0.5}
  - {at: 0s, type: join, fraction: 1}
  - {at: 1m, type: leave, fraction: 0.3}
  - {at: 4m, type: partition}
  - {at: 4m, type: feed_quiet}
  - {at: 4m, type: flash_subscribe, feed_rank: 7}
  - {at: 6m, type: join}
`)
	var counts [][2]int
	for _, event := range w.Events {
		counts = append(counts, [2]int{len(event.Targets), len(event.Feeds)})
	}
	if expected := [][2]int{{100, 0}, {60, 0}, {70, 0}, {0, 0}, {0, 40}, {56, 1}}; !slices.Equal(counts, expected) {
		t.Fatalf("events have %v targets and feeds, expected %v", counts, expected)
	}
	leave, pause, partition := w.Events[1], w.Events[2], w.Events[3]
	for _, target := range leave.Targets {
		if pause.HasSlot(target.Slot) || !leave.IsActive(target.At) || w.Slots[target.Slot].LeaveAt != target.At {
			t.Errorf("leaving target %+v has slot %+v", target, w.Slots[target.Slot])
		}
	}
	secondSideCount := 0
	for slot := range 100 {
		secondSideCount += partition.GetSide(slot)
	}
	assertNear(t, "tabs on the second side", float64(secondSideCount), 30, 0.1)
	if rank := w.Feeds[w.Events[5].Feeds[0]].Rank; rank != 7 {
		t.Errorf("flash_subscribe has the feed of rank %d", rank)
	}
}

func BenchmarkDrawTab(b *testing.B) {
	w := buildWorkload(b, "")
	for slot := 0; b.Loop(); slot++ {
		w.DrawTab(slot%len(w.Slots), 0)
		w.DrawTabFeeds(slot%len(w.Slots), 0)
	}
}
