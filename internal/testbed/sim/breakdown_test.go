package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/breakdown"
	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

func runBreakdown(t *testing.T, text string, workerCount int) (phases *breakdown.Report, report *check.Report, trace []byte) {
	t.Helper()
	report, trace = runScenario(t, text, Options{WorkerCount: workerCount, OnBreakdown: func(result *breakdown.Report) { phases = result }})
	return phases, report, trace
}

// listPhases returns the duration of each phase of table by "stage.phase".
func listPhases(table *breakdown.Table) map[string]breakdown.Distribution {
	durations := map[string]breakdown.Distribution{}
	for _, stage := range table.Stages {
		for _, phase := range stage.Phases {
			durations[stage.Name+"."+phase.Name] = phase.Duration
		}
	}
	return durations
}

// checkBreakdownWithAllEvents is a part of TestRunWithAllEvents, whose run without a breakdown gave report and trace.
func checkBreakdownWithAllEvents(t *testing.T, report *check.Report, trace []byte) {
	phases, tracedReport, tracedTrace := runBreakdown(t, allEvents, 4)
	t.Run("does not change the run", func(t *testing.T) {
		if !bytes.Equal(tracedTrace, trace) || encodeJSON(t, tracedReport) != encodeJSON(t, report) {
			t.Errorf("the report is\n%s\nexpected the trace and report of a run without a breakdown:\n%s", tracedReport.FormatSummary(), report.FormatSummary())
		}
	})
	t.Run("phases sum to the latencies of the report", func(t *testing.T) {
		if len(phases.Groups) != len(report.Groups) {
			t.Fatalf("the breakdown has %d groups, expected %d", len(phases.Groups), len(report.Groups))
		}
		for _, table := range append(phases.Groups, *phases.FirstLiveValue) {
			expected := report.FirstLiveValueMilliseconds
			if group, isGroup := report.Groups[table.Name]; isGroup {
				if expected = group.LatencyMilliseconds; int64(table.SampleCount) != group.Pairs {
					t.Errorf("%s has %d samples, expected all %d pairs", table.Name, table.SampleCount, group.Pairs)
				}
			}
			sum := table.Stages[len(table.Stages)-1].End
			if sum != table.Latency {
				t.Errorf("%s: the sum of the phases is %+v, expected the latency %+v", table.Name, sum, table.Latency)
			}
			// The report rounds up to milliseconds and to its histogram's buckets.
			if math.Abs(sum.P50-expected.P50) > 1+expected.P50/100 || math.Ceil(sum.Max) != expected.Max {
				t.Errorf("%s: the sum of the phases is %+v, expected the report's %+v", table.Name, sum, expected)
			}
		}
	})
	t.Run("faults show as repairs and skipped versions", func(t *testing.T) {
		for _, name := range []string{"skipped.not_joined", "skipped.not_fetched", "skipped.not_received", "wait.retry", "wait.fallback", "further_hops.repair", "further_hops.pull"} {
			if !slices.ContainsFunc(phases.Groups, func(table breakdown.Table) bool { return listPhases(&table)[name].Max > 0 }) {
				t.Errorf("no sample has time in %s, expected some", name)
			}
		}
	})
	t.Run("paths are traced", func(t *testing.T) {
		for _, table := range phases.Groups {
			if untraced := listPhases(&table)["untraced.untraced"].Mean; untraced > table.Latency.Mean/100 {
				t.Errorf("%s: %.1f ms of a mean of %.1f ms are untraced, expected at most 1%%", table.Name, untraced, table.Latency.Mean)
			}
		}
	})
}

func TestBreakdownIsTheSameAtAnyWorkerCount(t *testing.T) {
	t.Parallel()
	const text = "{warmup: 20s, duration: 15s, tabs: {count: 130, session: {median: 30s, p99: 5m}}, feeds: {groups: [{count: 6}]}}"
	expected, _, _ := runBreakdown(t, text, 1)
	if actual, _, _ := runBreakdown(t, text, 4); encodeJSON(t, actual) != encodeJSON(t, expected) {
		t.Errorf("4 workers give\n%s\nexpected the breakdown of 1 worker:\n%s", actual.FormatMarkdown(), expected.FormatMarkdown())
	}
}

// breakdownConditions are the parameters of a mesh without churn.
type breakdownConditions struct {
	latencyMilliseconds, providerMilliseconds, uploadKbps int
	loss                                                  float64
	timing, events                                        string
}

func (c breakdownConditions) run(t *testing.T) *breakdown.Report {
	t.Helper()
	phases, _, _ := runBreakdown(t, fmt.Sprintf(`
warmup: 60s
duration: 40s
tabs: {count: 100, feeds_per_tab: {median: 4, p99: 4, max: 4}, session: {median: 1000h, p99: 1000h}, resubscribe_interval: 1000h, classes: [{name: all, fraction: 1, upload_kbps: %d}]}
network: {latency: %dms, jitter: 0s, loss: %v}
provider: {response_time: {median: %dms, p99: %[4]dms}}
feeds: {groups: [{name: prices, count: 8, interval: {min: 2s, max: 3s}, timing: %s, payload_bytes: {median: 500, p99: 500, max: 500}}]}
events: [%s]
`, c.uploadKbps, c.latencyMilliseconds, c.loss, c.providerMilliseconds, c.timing, c.events), 1)
	return phases
}

var idealConditions = breakdownConditions{latencyMilliseconds: 40, providerMilliseconds: 10, uploadKbps: 100_000, timing: "declared"}

func TestBreakdownPutsEachDelayInItsPhase(t *testing.T) {
	t.Parallel()
	ideal := listPhases(&idealConditions.run(t).Groups[0])
	for name, test := range map[string]struct {
		// prepare, which may be nil, changes both runs, and change only the second.
		prepare, change func(*breakdownConditions)
		// minIncreases has the least increase of a phase's mean. The other means change by under 5 ms, except those in sideEffects.
		minIncreases map[string]float64
		// maxIncreases bounds some of those.
		maxIncreases map[string]float64
		sideEffects  []string
	}{
		"latency": {
			change:       func(c *breakdownConditions) { c.latencyMilliseconds = 100 },
			minIncreases: map[string]float64{"request.response": 59, "first_hop.propagation": 55, "further_hops.propagation": 40},
			sideEffects:  []string{"wait.due_time"},
		},
		"slow provider": {
			change:       func(c *breakdownConditions) { c.providerMilliseconds = 160 },
			minIncreases: map[string]float64{"request.provider": 149},
			sideEffects:  []string{"wait.due_time", "further_hops.propagation"},
		},
		"slow uplink": {
			change: func(c *breakdownConditions) { c.uploadKbps = 500 },
			minIncreases: map[string]float64{
				"request.uplink": 5, "first_hop.sending": 10, "first_hop.uplink_queue": 5, "first_hop.send_window": 1, "further_hops.sending": 10, "further_hops.uplink_queue": 10,
			},
			// It is 2 to 5 ms, by the seed.
			maxIncreases: map[string]float64{"first_hop.send_window": 7},
			sideEffects:  []string{"wait.due_time", "further_hops.send_window", "further_hops.propagation"},
		},
		"loss": {
			// A blind feed has no standbys, which would hide the retransmissions.
			prepare:      func(c *breakdownConditions) { c.timing = "none, cadence: irregular" },
			change:       func(c *breakdownConditions) { c.loss = 0.1 },
			minIncreases: map[string]float64{"request.request_loss": 10, "request.response_loss": 10, "first_hop.retransmission": 0.1, "further_hops.retransmission": 5},
			sideEffects:  []string{"wait.due_time", "wait.retry", "wait.fallback", "further_hops.propagation"},
		},
		"no due time": {
			change:       func(c *breakdownConditions) { c.timing = "none, cadence: irregular" },
			minIncreases: map[string]float64{"wait.due_time": 200},
			sideEffects:  []string{"skipped.not_fetched", "further_hops.propagation"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conditions, ideal := idealConditions, ideal
			if test.prepare != nil {
				test.prepare(&conditions)
				ideal = listPhases(&conditions.run(t).Groups[0])
			}
			test.change(&conditions)
			for phase, duration := range listPhases(&conditions.run(t).Groups[0]) {
				increase := duration.Mean - ideal[phase].Mean
				if minIncrease, isExpected := test.minIncreases[phase]; isExpected && increase < minIncrease {
					t.Errorf("the mean of %s rose by %.1f ms, expected at least %v", phase, increase, minIncrease)
				} else if maxIncrease, isBounded := test.maxIncreases[phase]; isBounded && increase > maxIncrease {
					t.Errorf("the mean of %s rose by %.1f ms, expected at most %v", phase, increase, maxIncrease)
				} else if !isExpected && math.Abs(increase) >= 5 && !slices.Contains(test.sideEffects, phase) {
					t.Errorf("the mean of %s changed by %.1f ms, expected under 5", phase, increase)
				}
			}
		})
	}
}

func TestBreakdownNamesTheCauseOfTheSlowest(t *testing.T) {
	t.Parallel()
	for event, expected := range map[string]string{
		"{at: 5s, type: crash_winners, phase: before_fetch, probability: 0.2, for: 30s}": "wait.fallback",
		"{at: 5s, type: crash_winners, phase: after_fetch, probability: 0.2, for: 30s}":  "wait.retry",
		"{at: 5s, type: provider_outage, for: 10s}":                                      "skipped.not_fetched",
	} {
		conditions := idealConditions
		conditions.events = event
		if causes := conditions.run(t).Groups[0].Causes; causes[0].Name != expected {
			t.Errorf("%s: the causes are %v, expected %s first", event, causes, expected)
		}
	}
}

func TestBreakdownOfFirstLiveValue(t *testing.T) {
	t.Parallel()
	conditions := idealConditions
	conditions.events = "{at: 5s, type: join, fraction: 0.2, over: 20s}"
	phases := listPhases(conditions.run(t).FirstLiveValue)
	// The counts of one-way trips are those of the link model.
	for name, tripCount := range map[string]float64{"tracker.tracker": 6, "signaling.signaling": 6, "first_link.first_link": 7} {
		if actual, expected := phases[name].P50, tripCount*float64(conditions.latencyMilliseconds); actual < expected || actual > expected+25 {
			t.Errorf("the median of %s is %.1f ms, expected %v and up to 25 more", name, actual, expected)
		}
	}

	conditions.events += ", {at: 4s, type: signaling_outage, for: 25s}"
	if causes := conditions.run(t).FirstLiveValue.Causes; causes[0].Name != "tracker" {
		t.Errorf("in a tracker outage the causes are %v, expected tracker first", causes)
	}
}
