package acceptance

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/sim"
)

const scenarioDirectory = "../../../scenarios"

var tabCountOverride = flag.Int("tabs", 0, "if set, the only size at which TestScenariosHoldThePromises runs each scenario")

// tabCountsByScenario lists the scenarios that do not run at 30 tabs only. Each run of 300 tabs takes up to a core-minute.
var tabCountsByScenario = map[string][]int{
	"cold-start":     {3},  // Its join event multiplies the count by 100.
	"million":        {10}, // A join event multiplies this count and the next by 10.
	"spike":          {15},
	"islands":        {30, 300},
	"mass-departure": {30, 300},
	"outage":         {30, 300},
	"peak":           {30, 300},
}

// swarmOnlyScenario overloads a real processor, which the simulator does not model.
const swarmOnlyScenario = "overload"

// listSimulatedScenarios returns the name of every scenario but swarmOnlyScenario.
func listSimulatedScenarios(t *testing.T) (names []string) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(scenarioDirectory, "*.yaml"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s has no scenario (error: %v)", scenarioDirectory, err)
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".yaml")
		if name != swarmOnlyScenario {
			names = append(names, name)
		}
	}
	return names
}

// checkTargets compares report with the scenario's targets outside "speed".
func checkTargets(t *testing.T, name string, report *check.Report) {
	t.Helper()
	text, readErr := os.ReadFile(filepath.Join(scenarioDirectory, "targets.json"))
	targets, targetsErr := scenario.ParseTargets(text, name+".yaml", false)
	encoded, encodeErr := json.Marshal(report)
	decoded, decodeErr := scenario.ParseReport(encoded)
	if err := errors.Join(readErr, targetsErr, encodeErr, decodeErr); err != nil {
		t.Fatal(err)
	}
	for _, target := range targets {
		if actual := target.FindValue(decoded); !target.IsMet(actual) {
			t.Errorf("%s is %v, expected %s %v", target.Key, actual, target.Comparison, target.Bound)
		}
	}
}

// omitTimeWithoutTracker removes the stale time of tabs that open during a tracker outage, and so cannot
// join. Three of them are a tenth of a mesh of 30, which is the whole allowance of a target made for 3,000.
func omitTimeWithoutTracker(report *check.Report) {
	for index := range report.Timeline {
		if interval := &report.Timeline[index]; float64(interval.StartSeconds) < (islandsOutageEnd - islandsWarmup).Seconds() {
			interval.StaleTimeFraction -= interval.StaleTimeByStatus["tracker_unreachable"]
		}
	}
}

// The times of islands.yaml, from the start of its warmup. Its targets apply from islandsRecovery.
const (
	islandsWarmup      = 60 * time.Second
	islandsOutageStart = 75 * time.Second
	islandsRecovery    = 120 * time.Second
	islandsOutageEnd   = 165 * time.Second
)

// newIslandsJoinCheck requires the tabs that were joined before the tracker outage to be joined during its rest. They must be
// nine tenths of tabCount at its start, and two thirds throughout: departures are not replaced until the tracker is back.
func newIslandsJoinCheck(t *testing.T, tabCount int) func(sim.Snapshot) {
	wasJoined := map[int]bool{}
	return func(snapshot sim.Snapshot) {
		joinedCount := 0
		for tab := range snapshot.Tabs {
			isJoined := tab.Peer.GetStats().IsJoined
			if isJoined {
				joinedCount++
			}
			switch {
			case snapshot.Now <= islandsOutageStart:
				wasJoined[tab.ID] = isJoined
			case snapshot.Now >= islandsRecovery && snapshot.Now <= islandsOutageEnd && wasJoined[tab.ID] && !isJoined:
				wasJoined[tab.ID] = false
				t.Errorf("tab %d was joined before the tracker outage, and is not at %v", tab.ID, snapshot.Now)
			}
		}
		name := fmt.Sprint("the number of joined tabs at ", snapshot.Now)
		if snapshot.Now == islandsOutageStart {
			checkAtLeast(t, name, float64(joinedCount), 0.9*float64(tabCount))
		} else if snapshot.Now >= islandsRecovery && snapshot.Now <= islandsOutageEnd {
			checkAtLeast(t, name, float64(joinedCount), 2*float64(tabCount)/3)
		}
	}
}

func runScenarioFile(t *testing.T, name string, tabCount int, onSecond func(sim.Snapshot)) *check.Report {
	t.Helper()
	source, err := scenario.Load(filepath.Join(scenarioDirectory, name+".yaml"), scenario.Overrides{TabCount: &tabCount})
	if err != nil {
		t.Fatal(err)
	}
	return runScenario(t, source, fmt.Sprintf("go run ./cmd/fetchmesh sim scenarios/%s.yaml --tabs %d", name, tabCount), onSecond)
}

func TestScenariosHoldThePromises(t *testing.T) {
	t.Parallel()
	for _, name := range listSimulatedScenarios(t) {
		tabCounts, isListed := tabCountsByScenario[name]
		if *tabCountOverride > 0 {
			tabCounts = []int{*tabCountOverride}
		} else if !isListed {
			tabCounts = []int{30}
		}
		for _, tabCount := range tabCounts {
			t.Run(fmt.Sprintf("%s/tabs=%d", name, tabCount), func(t *testing.T) {
				t.Parallel()
				var onSecond func(sim.Snapshot)
				if name == "islands" {
					onSecond = newIslandsJoinCheck(t, tabCount)
				}
				report := runScenarioFile(t, name, tabCount, onSecond)
				if name == "islands" {
					// Its 4 s of latency makes probes late, so its targets allow some and replace promises_held.
					if tabCount < 300 {
						omitTimeWithoutTracker(report)
					}
					checkTargets(t, name, report)
				} else {
					checkPromises(t, report)
				}
				checkAtLeast(t, "retrieval_probes", float64(report.RetrievalProbes), 1)
				if name == "peak" {
					checkAtLeast(t, "by_version_probes", float64(report.VersionProbes), float64(report.RetrievalProbes)/3)
					// A call that gets no confirmation takes over 3 s.
					checkAtMost(t, "by_version_retrieval_ms p99", report.VersionRetrievalMilliseconds.P99, 3000)
					checkAtMost(t, "stale_time_fraction", report.StaleTimeFraction, maxStaleFraction)
				}
			})
		}
	}
}

func TestMeshesOfOneToThreeTabsDeliver(t *testing.T) {
	t.Parallel()
	for tabCount := 1; tabCount <= 3; tabCount++ {
		t.Run(fmt.Sprintf("tabs=%d", tabCount), func(t *testing.T) {
			t.Parallel()
			report := runScenarioFile(t, "peak", tabCount, nil)
			checkPromises(t, report)
			checkAtMost(t, "stale_time_fraction", report.StaleTimeFraction, maxStaleFraction)
			// A version is saved once three tabs hold it.
			if tabCount < 3 {
				checkAtMost(t, "saved_fraction", report.SavedFraction, 0)
			} else {
				checkAtLeast(t, "saved_fraction", report.SavedFraction, 0.9)
			}
		})
	}
}
