package acceptance

import (
	"iter"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/sim"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// minClosingPartitionTime is the duration from which a partition, alone or with those that overlap it, may outlast the links that it cuts.
const minClosingPartitionTime = 25 * time.Second

// componentSample has the connected components of the link graph at one time.
type componentSample struct {
	at time.Duration
	// componentByTab maps the ID of each open tab to the ID of one tab of its component.
	componentByTab map[int]int
}

// isApart reports whether both tabs are open and have no path.
func (s componentSample) isApart(first, second int) bool {
	firstComponent, isFirstOpen := s.componentByTab[first]
	secondComponent, isSecondOpen := s.componentByTab[second]
	return isFirstOpen && isSecondOpen && firstComponent != secondComponent
}

func (s componentSample) isConnected(first, second int) bool {
	_, isFirstOpen := s.componentByTab[first]
	_, isSecondOpen := s.componentByTab[second]
	return isFirstOpen && isSecondOpen && !s.isApart(first, second)
}

// componentHistory has a sample for each second, and one just before each partition, of a run with a partition and a tracker outage. The time limits of Get
// require a path of links from the caller to a holder, and only the tracker can open a link between two components.
type componentHistory struct {
	partitions, outages []workload.Event
	slotCount           int
	samples             []componentSample
}

func (h *componentHistory) recordSnapshot(snapshot sim.Snapshot) {
	listEvents := func(eventType scenario.EventType) []workload.Event {
		return slices.DeleteFunc(slices.Clone(snapshot.Workload.Events), func(event workload.Event) bool { return event.Type != eventType })
	}
	h.partitions, h.outages, h.slotCount = listEvents(scenario.EventPartition), listEvents(scenario.EventSignalingOutage), len(snapshot.Workload.Slots)
	if len(h.partitions) == 0 || len(h.outages) == 0 {
		return
	}
	if slices.ContainsFunc(h.partitions, func(partition workload.Event) bool { return partition.Start == snapshot.Now }) {
		// Links can open and close in the second before a partition.
		previous := snapshot
		previous.Links = snapshot.PreviousLinks
		h.samples = append(h.samples, componentSample{snapshot.Now - time.Nanosecond, computeComponents(previous)})
	}
	h.samples = append(h.samples, componentSample{snapshot.Now, computeComponents(snapshot)})
}

func (h *componentHistory) isTrackerDown(at time.Duration) bool {
	return slices.ContainsFunc(h.outages, func(outage workload.Event) bool { return outage.IsActive(at) })
}

// computeComponents returns componentSample.componentByTab, by union-find.
func computeComponents(snapshot sim.Snapshot) map[int]int {
	parents := map[int]int{}
	findRoot := func(tab int) int {
		for ; parents[tab] != tab; tab = parents[tab] {
			parents[tab] = parents[parents[tab]]
		}
		return tab
	}
	for tab := range snapshot.Tabs {
		parents[tab.ID] = tab.ID
	}
	for localID, remoteID := range snapshot.Links {
		parents[findRoot(localID)] = findRoot(remoteID)
	}
	for tab := range snapshot.Tabs {
		parents[tab.ID] = findRoot(tab.ID)
	}
	return parents
}

// isSeparated reports whether, at a sample in [from, until], the tracker is down and a partition has left the tabs without a path.
// It is false for tabs whose links the mesh itself has closed or lost.
func (h *componentHistory) isSeparated(caller, holder int, from, until time.Duration) bool {
	for index, sample := range h.samples {
		if from <= sample.at && sample.at <= until && h.isTrackerDown(sample.at) && sample.isApart(caller, holder) &&
			slices.ContainsFunc(h.partitions, func(partition workload.Event) bool { return h.isCutBy(&partition, caller, holder, h.samples[:index+1]) }) {
			return true
		}
	}
	return false
}

// isCutBy reports whether partition explains that the tabs have no path in the last of samples. They must have had none since its
// start, because they are on different sides or every path between them crossed sides. After it and those that overlap it, that is an explanation only
// if it lasted long enough to close links, and the tracker was down when it ended.
func (h *componentHistory) isCutBy(partition *workload.Event, caller, holder int, samples []componentSample) bool {
	start := slices.IndexFunc(samples, func(sample componentSample) bool { return sample.at >= partition.Start })
	if start < 1 || slices.ContainsFunc(samples[start:], func(sample componentSample) bool { return sample.isConnected(caller, holder) }) {
		return false
	}
	hasDifferentSides := partition.GetSide(caller%h.slotCount) != partition.GetSide(holder%h.slotCount)
	hadOnlyCrossingPaths := samples[start-1].isConnected(caller, holder) && samples[start].isApart(caller, holder)
	hasClosedLinks := partition.End-partition.Start >= minClosingPartitionTime && h.isTrackerDown(partition.End)
	return (hasDifferentSides || hadOnlyCrossingPaths) && (samples[len(samples)-1].at < h.getOverlapEnd(partition) || hasClosedLinks)
}

// getOverlapEnd returns the first time from the end of partition at which none is active.
func (h *componentHistory) getOverlapEnd(partition *workload.Event) time.Duration {
	if index := slices.IndexFunc(h.partitions, func(other workload.Event) bool { return other.IsActive(partition.End) }); index >= 0 {
		return h.getOverlapEnd(&h.partitions[index])
	}
	return partition.End
}

func TestOnlyTabsThatAPartitionCutOffDuringATrackerOutageAreSeparated(t *testing.T) {
	// The partition starts at 10 s. The caller is tab 0. Tab 2 is on its side, and tab 1 on the other.
	const otherSide, sameSide, notOpen = 1, 2, 3
	type span struct{ from, until int }
	for name, test := range map[string]struct {
		holder, partitionEnd int
		// The tabs have no path during cut.
		outage, cut, probe span
		expected           bool
	}{
		"long partition ends in the outage":      {otherSide, 35, span{30, 60}, span{10, 60}, span{40, 50}, true},
		"short partition ends in the outage":     {otherSide, 34, span{30, 60}, span{10, 60}, span{40, 50}, false},
		"long partition ends before the outage":  {otherSide, 35, span{36, 60}, span{10, 60}, span{40, 50}, false},
		"probe starts after the outage":          {otherSide, 35, span{30, 40}, span{10, 60}, span{40, 50}, false},
		"links outlast the long partition":       {otherSide, 35, span{30, 60}, span{10, 35}, span{40, 50}, false},
		"path is lost after the long partition":  {otherSide, 35, span{30, 60}, span{38, 60}, span{40, 50}, false},
		"path is lost before the partition":      {otherSide, 35, span{0, 60}, span{2, 60}, span{3, 9}, false},
		"only path crossed sides":                {sameSide, 30, span{5, 60}, span{10, 60}, span{15, 25}, true},
		"the same, with a tracker":               {sameSide, 30, span{26, 60}, span{10, 60}, span{15, 25}, false},
		"the same, after a short partition":      {sameSide, 30, span{5, 60}, span{10, 60}, span{40, 50}, false},
		"the same, after a long partition":       {sameSide, 35, span{5, 60}, span{10, 60}, span{40, 50}, true},
		"same side loses its path later":         {sameSide, 35, span{5, 60}, span{11, 60}, span{15, 25}, false},
		"same side has lost its path after it":   {sameSide, 35, span{5, 60}, span{11, 60}, span{40, 50}, false},
		"same side had no path before the start": {sameSide, 35, span{5, 60}, span{8, 60}, span{15, 25}, false},
		"same side keeps its path":               {sameSide, 35, span{5, 60}, span{}, span{15, 50}, false},
		"caller is the holder":                   {0, 35, span{5, 60}, span{10, 60}, span{15, 50}, false},
		"holder on the other side is not open":   {notOpen, 35, span{5, 60}, span{10, 60}, span{40, 50}, false},
	} {
		toTime := func(seconds int) time.Duration { return time.Duration(seconds) * time.Second }
		source := &workload.Workload{Slots: make([]workload.Slot, 4), Events: []workload.Event{
			{Event: scenario.Event{Type: scenario.EventSignalingOutage}, Start: toTime(test.outage.from), End: toTime(test.outage.until)},
			{Event: scenario.Event{Type: scenario.EventPartition, Fractions: []float64{0.5, 0.5}}, Start: toTime(10), End: toTime(test.partitionEnd)},
		}}
		var history componentHistory
		iterateLinks := func(now int) iter.Seq2[int, int] {
			links := map[int]int{otherSide: 0, sameSide: 0}
			if test.cut.from <= now && now < test.cut.until {
				clear(links)
			}
			return maps.All(links)
		}
		tabs := slices.Values([]sim.Tab{{ID: 0}, {ID: otherSide}, {ID: sameSide}})
		for now := range 60 {
			history.recordSnapshot(sim.Snapshot{Now: toTime(now), Workload: source, Links: iterateLinks(now), PreviousLinks: iterateLinks(now - 1), Tabs: tabs})
		}
		if actual := history.isSeparated(0, test.holder, toTime(test.probe.from), toTime(test.probe.until)); actual != test.expected {
			t.Errorf("%s: isSeparated is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestComponentsFollowTheSimulatedLinks(t *testing.T) {
	// The short partition leaves the links open. The long one closes them, and the outage prevents new ones.
	const text = `{name: components, warmup: 30s, duration: 70s, tabs: {count: 12}, feeds: {groups: [{name: prices, count: 2}]}, events: [
		{at: 0s, for: 70s, type: signaling_outage},
		{at: 5s, for: 2s, type: partition, fractions: [0.5, 0.5]},
		{at: 20s, for: 40s, type: partition, fractions: [0.5, 0.5]}]}`
	expectedCounts := map[time.Duration]int{32 * time.Second: 1, 36 * time.Second: 2, 40 * time.Second: 1, 95 * time.Second: 2}
	actualCounts := map[time.Duration]int{}
	runScenarioText(t, text, func(snapshot sim.Snapshot) {
		if _, isChecked := expectedCounts[snapshot.Now]; isChecked {
			actualCounts[snapshot.Now] = len(slices.Compact(slices.Sorted(maps.Values(computeComponents(snapshot)))))
		}
	})
	if !maps.Equal(actualCounts, expectedCounts) {
		t.Errorf("the component counts by time are %v, expected %v", actualCounts, expectedCounts)
	}
}
