package acceptance

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/sim"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// componentSample has the connected components of the link graph at one time.
type componentSample struct {
	at time.Duration
	// componentByTab maps the ID of each open tab to the ID of one tab of its component.
	componentByTab map[int]int
}

// componentHistory has a sample for each second of a tracker outage. The time limits of Get require a path
// of links from the caller to a holder, and only the tracker can open a link between two components.
type componentHistory struct{ samples []componentSample }

// recordSnapshot adds a sample if a tracker outage is active at snapshot.Now and a partition has
// begun. Without a partition, the mesh has lost its links by its own fault.
func (h *componentHistory) recordSnapshot(snapshot sim.Snapshot) {
	hasPartition := slices.ContainsFunc(snapshot.Workload.Events, func(event workload.Event) bool {
		return event.Type == scenario.EventPartition && event.Start <= snapshot.Now
	})
	if hasPartition && slices.ContainsFunc(snapshot.Workload.Events, func(event workload.Event) bool {
		return event.Type == scenario.EventSignalingOutage && event.IsActive(snapshot.Now)
	}) {
		h.samples = append(h.samples, componentSample{snapshot.Now, computeComponents(snapshot)})
	}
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

// isSeparated reports whether a sample in [from, until] has both tabs open and in different components.
func (h *componentHistory) isSeparated(caller, holder int, from, until time.Duration) bool {
	return slices.ContainsFunc(h.samples, func(sample componentSample) bool {
		callerComponent, isCallerOpen := sample.componentByTab[caller]
		holderComponent, isHolderOpen := sample.componentByTab[holder]
		return from <= sample.at && sample.at <= until && isCallerOpen && isHolderOpen && callerComponent != holderComponent
	})
}

func TestOnlyTabsWithoutAPathDuringATrackerOutageAreSeparated(t *testing.T) {
	const second = time.Second
	source := &workload.Workload{Events: []workload.Event{{Start: 10 * second, End: 20 * second}, {Start: 0, End: 30 * second}}}
	source.Events[0].Type, source.Events[1].Type = scenario.EventSignalingOutage, scenario.EventPartition
	var history componentHistory
	for now := second; now <= 30*second; now += second {
		// Tabs 1, 2 and 3 form a path, except at 15 s. Tab 4 has no link, and tab 5 is not open.
		links := map[int]int{1: 2, 3: 2}
		if now == 15*second {
			delete(links, 3)
		}
		history.recordSnapshot(sim.Snapshot{Now: now, Workload: source, Links: maps.All(links), Tabs: slices.Values([]sim.Tab{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}})})
	}
	for name, test := range map[string]struct {
		caller, holder int
		from, until    time.Duration
		expected       bool
	}{
		"direct link":               {1, 2, 0, 30 * second, false},
		"path before it is cut":     {1, 3, 0, 14 * second, false},
		"path cut within the span":  {1, 3, 12 * second, 18 * second, true},
		"path after it is restored": {1, 3, 16 * second, 30 * second, false},
		"no path before the outage": {1, 4, 0, 9 * second, false},
		"no path during the outage": {1, 4, 19 * second, 30 * second, true},
		"no path after the outage":  {1, 4, 20 * second, 30 * second, false},
		"caller is the holder":      {4, 4, 0, 30 * second, false},
		"holder is not open":        {1, 5, 0, 30 * second, false},
	} {
		if actual := history.isSeparated(test.caller, test.holder, test.from, test.until); actual != test.expected {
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
