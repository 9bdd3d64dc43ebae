package acceptance

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/sim"
)

// maxStaleFraction limits stale_time_fraction while no fault is active.
const maxStaleFraction = 0.02

// runScenario simulates source on one worker. If t fails, it logs the summary and command.
func runScenario(t *testing.T, source *scenario.Scenario, command string, onSecond func(sim.Snapshot)) *check.Report {
	t.Helper()
	var report *check.Report
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		if report != nil {
			t.Logf("summary:\n%s", report.FormatSummary())
		}
		t.Logf("reproduce in the repository root with:\n%s", command)
	})
	var history componentHistory
	observeSecond := func(snapshot sim.Snapshot) {
		history.recordSnapshot(snapshot)
		if onSecond != nil {
			onSecond(snapshot)
		}
	}
	report, err := sim.Run(t.Context(), source, sim.Options{WorkerCount: 1, OnSecond: observeSecond, IsSeparated: history.isSeparated})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// runScenarioText is runScenario for a scenario in YAML flow style. That style
// ignores the indentation that package testing adds to the logged command.
func runScenarioText(t *testing.T, text string, onSecond func(sim.Snapshot)) *check.Report {
	t.Helper()
	source, err := scenario.Parse([]byte(text), scenario.Overrides{})
	if err != nil {
		t.Fatalf("%v in:\n%s", err, text)
	}
	return runScenario(t, source, "echo '"+text+"' | go run ./cmd/fetchmesh sim /dev/stdin", onSecond)
}

// checkPromises also rejects a run that displayed or fetched nothing, which would violate no promise.
func checkPromises(t *testing.T, report *check.Report) {
	t.Helper()
	if !report.PromisesHeld {
		t.Errorf("promises_held is false: violations %+v, fetches_per_update %.3f, max_fetches_per_version %d",
			report.Violations, report.FetchesPerUpdate, report.MaxFetchesPerVersion)
	}
	// The mock provider never withdraws a version, and a new epoch would hide a regression.
	checkAtMost(t, "epoch_changes", float64(report.EpochChanges), 0)
	checkAtLeast(t, "pairs", float64(report.Pairs), 1)
	checkAtLeast(t, "paid_requests", float64(report.PaidRequests), 1)
}

func checkAtMost(t *testing.T, name string, value, limit float64) {
	t.Helper()
	if !(value <= limit) {
		t.Errorf("%s is %.4g, expected at most %.4g", name, value, limit)
	}
}

func checkAtLeast(t *testing.T, name string, value, limit float64) {
	t.Helper()
	if !(value >= limit) {
		t.Errorf("%s is %.4g, expected at least %.4g", name, value, limit)
	}
}
