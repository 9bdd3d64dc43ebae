package acceptance

import "testing"

// batchedFeeds has one source of each kind of watchlists.yaml, and one whose feeds have periods and phases of their own.
const batchedFeeds = `feeds: {groups: [
	{name: prices, count: 100, interval: {min: 4s, max: 4s}, aligned: true, batch_limit: 100, payload_bytes: {median: 350, p99: 900, max: 1000}},
	{name: unaligned, count: 50, batch_limit: 10, payload_bytes: {median: 350, p99: 900, max: 1000}},
	{name: blind, count: 50, cadence: irregular, timing: none, batch_limit: 100, payload_bytes: {median: 350, p99: 900, max: 1000}}]}`

func TestBatchesCutTheBillAndHoldThePromises(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, keys       string
		maxStaleFraction float64
	}{
		{"no fault", "", maxStaleFraction},
		{"crashing winners", `, events: [{at: 0s, type: crash_winners, phase: after_fetch, probability: 0.2, for: 1m},
			{at: 1m, type: crash_winners, phase: before_fetch, probability: 0.2, for: 1m}]`, 0.05},
		{"overspending peers", ", events: [{at: 0s, type: misbehave, fraction: 0.1, behavior: overspend, for: 2m}]", 0.05},
		{"provider outage", ", events: [{at: 20s, type: provider_outage, for: 20s}]", 0.25},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := runScenarioText(t, "{warmup: 45s, duration: 2m, tabs: {count: 30}, "+batchedFeeds+test.keys+"}", nil)
			checkPromises(t, report)
			checkAtMost(t, "fetches_per_update", report.FetchesPerUpdate, 0.3)
			checkAtMost(t, "stale_time_fraction", report.StaleTimeFraction, test.maxStaleFraction)
		})
	}
}
