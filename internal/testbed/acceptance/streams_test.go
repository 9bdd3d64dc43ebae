package acceptance

import "testing"

// streamedFeeds has one source of each kind of streams.yaml.
const streamedFeeds = `feeds: {groups: [
	{name: fast, count: 2, interval: {min: 250ms, max: 250ms}, jitter: 20ms, timing: stream, batch_limit: 20, payload_bytes: {median: 200, p99: 300, max: 300}},
	{name: prices, count: 60, cadence: irregular, timing: stream, batch_limit: 20, payload_bytes: {median: 350, p99: 900, max: 1000}}]}`

func TestStreamsHoldThePromises(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, keys                            string
		maxFetchesPerUpdate, maxStaleFraction float64
	}{
		{"no fault", "", 1.15, maxStaleFraction},
		{"crashing holders", ", events: [{at: 10s, type: crash_winners, phase: after_fetch, probability: 0.005, for: 1m}]", 1.3, 0.02},
		{"provider outage", ", events: [{at: 20s, type: provider_outage, for: 20s}]", 1.3, 0.3},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			report := runScenarioText(t, "{warmup: 45s, duration: 2m, tabs: {count: 50}, "+streamedFeeds+test.keys+"}", nil)
			checkPromises(t, report)
			checkAtMost(t, "fetches_per_update", report.FetchesPerUpdate, test.maxFetchesPerUpdate)
			checkAtMost(t, "stale_time_fraction", report.StaleTimeFraction, test.maxStaleFraction)
		})
	}
}
