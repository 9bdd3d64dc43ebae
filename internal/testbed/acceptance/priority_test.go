package acceptance

import (
	"fmt"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
)

// mixedFeeds has 40 feeds in the proportions of peak.yaml.
const mixedFeeds = `feeds: {groups: [{name: prices, count: 24, payload_bytes: {median: 350, p99: 900, max: 1000}},
	{name: balances, count: 10, cadence: irregular, timing: hint, payload_bytes: {median: 200, p99: 900, max: 1000}},
	{name: blind, count: 6, cadence: irregular, timing: none, payload_bytes: {median: 350, p99: 900, max: 1000}}]}`

// countRequests returns the paid requests in the intervals of 10 s from first up to end.
func countRequests(report *check.Report, first, end int) (count float64) {
	for _, interval := range report.Timeline[first:end] {
		count += float64(interval.PaidRequests)
	}
	return count
}

func TestSecondFetchersStayWithinTheOptionalBudget(t *testing.T) {
	t.Parallel()
	run := func(budget float64) *check.Report {
		report := runScenarioText(t, fmt.Sprintf("{duration: 5m, tabs: {count: 100}, provider: {optional_request_budget: %v}, %s}", budget, mixedFeeds), nil)
		checkPromises(t, report)
		checkAtMost(t, "blind stale_time_fraction", report.Groups["blind"].StaleTimeFraction, 0.01)
		return report
	}
	none, usual := run(1), run(1.25)
	checkAtMost(t, "prices' fetches_per_update without a budget", none.Groups["prices"].FetchesPerUpdate, 1.05)
	checkAtLeast(t, "prices' fetches_per_update", usual.Groups["prices"].FetchesPerUpdate, 1.1)
	checkAtMost(t, "fetches_per_update", usual.FetchesPerUpdate, 1.25)
}

func TestForgedThresholdsDoNotTakeTheBillPastThePromise(t *testing.T) {
	t.Parallel()
	// Every feed is popular, so all could have a second fetcher.
	report := runScenarioText(t, `{duration: 10m, tabs: {count: 50, feeds_per_tab: {median: 6, p99: 6, max: 6}},
		feeds: {groups: [{name: prices, count: 6, payload_bytes: {median: 350, p99: 900, max: 1000}}]},
		events: [{at: 0s, type: misbehave, fraction: 0.1, behavior: overspend, for: 10m}]}`, nil)
	checkPromises(t, report)
}

func TestPopularFeedsStayLiveAboveTheRateLimit(t *testing.T) {
	t.Parallel()
	report := runScenarioText(t, `{warmup: 60s, duration: 2m, tabs: {count: 200}, provider: {rate_limit: 10}, feeds: {groups: [
		{name: prices, count: 10, payload_bytes: {median: 350, p99: 900, max: 1000}},
		{name: wallets, count: 200, cadence: irregular, timing: hint, watchers: {min: 1, max: 1}, payload_bytes: {median: 200, p99: 900, max: 1000}}]}}`, nil)
	checkPromises(t, report)
	checkAtMost(t, "prices' stale_time_fraction", report.Groups["prices"].StaleTimeFraction, 0.02)
	checkAtMost(t, "wallets' stale_time_fraction", report.Groups["wallets"].StaleTimeFraction, 0.8)
	checkAtMost(t, "paid_requests", float64(report.PaidRequests), 1.25*10*120)
}

func TestTotalCapHoldsThroughASplitAndDepartures(t *testing.T) {
	t.Parallel()
	const perMinute = 200
	report := runScenarioText(t, fmt.Sprintf(`{duration: 6m, tabs: {count: 60}, provider: {max_total_requests_per_minute: %d}, %s,
		events: [{at: 1m, type: partition, fractions: [0.5, 0.5], for: 2m}, {at: 4m, type: leave, fraction: 0.4, over: 30s}]}`, perMinute, mixedFeeds), nil)
	checkPromises(t, report)
	for minute := range 6 {
		checkAtMost(t, fmt.Sprint("the requests of minute ", minute), countRequests(report, 6*minute, 6*minute+6), 1.1*perMinute)
	}
	checkAtLeast(t, "the requests before the split", countRequests(report, 0, 6), 0.9*perMinute)
}

func TestSidesOfALongSplitKeepTheirMostWatchedFeedsLive(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]string{"honest": "", "a tenth overspends": ", {at: 0s, type: misbehave, fraction: 0.1, behavior: overspend, for: 11m}"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runScenarioText(t, `{duration: 11m, tabs: {count: 60, feeds_per_tab: {median: 6, p99: 12, max: 20}}, feeds: {groups: [
				{name: prices, count: 30, payload_bytes: {median: 350, p99: 900, max: 1000}},
				{name: balances, count: 10, cadence: irregular, timing: hint, payload_bytes: {median: 200, p99: 900, max: 1000}}]},
				events: [{at: 30s, type: partition, fractions: [0.5, 0.5], for: 630s}`+event+`]}`, nil)
			if checkPromises(t, report); event != "" {
				return
			}
			var staleFraction float64
			for _, interval := range report.Timeline[36:66] {
				staleFraction += interval.StaleTimeFraction / 30
			}
			checkAtMost(t, "stale_time_fraction of the last 5 minutes", staleFraction, 0.25)
		})
	}
}

func TestSecondFetchersDelayNoVersionOfAMeshOfPrices(t *testing.T) {
	t.Parallel()
	report := runScenarioText(t, `{duration: 4m, tabs: {count: 100}, feeds: {groups: [{name: prices, count: 12, interval: {min: 2s, max: 3s}, payload_bytes: {median: 350, p99: 900, max: 1000}}]}}`, nil)
	checkPromises(t, report)
	checkAtLeast(t, "fetches_per_update", report.FetchesPerUpdate, 1.1)
	checkAtMost(t, "latency_ms.p99", float64(report.LatencyMilliseconds.P99), 1000)
}

func TestFeedsAreLiveSoonAfterAHalt(t *testing.T) {
	t.Parallel()
	for _, seconds := range []int{60, 600} {
		for _, keys := range []string{"", ", batch_limit: 20"} {
			t.Run(fmt.Sprint(seconds, " s", keys), func(t *testing.T) {
				t.Parallel()
				feeds := `feeds: {groups: [{name: prices, count: 120, interval: {min: 2s, max: 8s}, payload_bytes: {median: 350, p99: 900, max: 1000}` + keys + `},
					{name: blind, count: 20, cadence: irregular, timing: none, payload_bytes: {median: 350, p99: 900, max: 1000}` + keys + `}]}`
				report := runScenarioText(t, fmt.Sprintf(`{warmup: 60s, duration: %ds, tabs: {count: 40, feeds_per_tab: {median: 20, p99: 60, max: 100}}, %s, events: [{at: 10s, type: feed_quiet, feed_fraction: 1, for: %ds}]}`,
					seconds+40, feeds, seconds), nil)
				// A window without updates has no mean cost.
				checkAtMost(t, "max_fetches_per_version", float64(report.MaxFetchesPerVersion), 8)
				for _, interval := range report.Timeline[seconds/10+2:] {
					checkAtMost(t, fmt.Sprint("stale_time_fraction from ", interval.StartSeconds, " s"), interval.StaleTimeFraction, 0.05)
				}
			})
		}
	}
}
