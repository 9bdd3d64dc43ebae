package acceptance

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// With 4% of the slots empty, over 99.8% are on time. See journal/fixes/limit-2-empty-slots.md.
func TestBlocksAfterEmptySlotsAreOnTime(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "limit-2", "on_time_fraction is", func(t *testing.T) {
		report := runScenarioText(t, `{seed: 1, warmup: 30s, duration: 30m, tabs: {count: 4, feeds_per_tab: {median: 8, p99: 8, max: 8}, resubscribe_interval: 0s, session: {median: 100h, p99: 200h}},
  feeds: {groups: [{name: chain, count: 8, interval: {min: 12s, max: 12s}, jitter: 4s, publish_delay: {min: 1500ms, max: 3500ms}, missed_fraction: 0.1}]},
  provider: {signed: false, reports_time: false, lagging_fraction: 0.02}}`, nil)
		checkAtLeast(t, "on_time_fraction", report.OnTimeFraction, 0.99)
	})
}

// See journal/fixes/limit-6-short-subscriptions.md.
func TestShortSubscriptionsKeepTheAverage(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "limit-6", "fetches_per_update is", func(t *testing.T) {
		report := runScenarioText(t, `{seed: 1, warmup: 30s, duration: 11m, tabs: {count: 10, feeds_per_tab: {median: 3, p99: 5, max: 5}, resubscribe_interval: 2s},
  feeds: {zipf_exponent: 0.3, groups: [{name: blind, count: 60, cadence: irregular, timing: none}]}}`, nil)
		checkAtMost(t, "fetches_per_update", report.FetchesPerUpdate, 1.5)
	})
}
