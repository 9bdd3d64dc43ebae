package acceptance

import "testing"

// A new ledger's surplus hides a wrong account for about 8 minutes.
func TestNoFeedIsLateInAnHourWithoutFaults(t *testing.T) {
	t.Parallel()
	report := runScenarioText(t, `{seed: 1, warmup: 20s, duration: 60m, tabs: {count: 3, feeds_per_tab: {median: 12, p99: 12, max: 12}, resubscribe_interval: 0s, session: {median: 100h, p99: 200h}},
  feeds: {groups: [
    {name: declared, count: 1, interval: {min: 7s, max: 7s}, jitter: 600ms},
    {name: declared_batch, count: 1, interval: {min: 1s, max: 1s}, batch_limit: 10},
    {name: declared_pair, count: 2, batch_limit: 10},
    {name: hint, count: 1, cadence: irregular, timing: hint},
    {name: hint_batch, count: 1, cadence: irregular, timing: hint, batch_limit: 10},
    {name: long_poll, count: 1, cadence: irregular, timing: long_poll},
    {name: stream, count: 1, cadence: irregular, timing: stream},
    {name: stream_batch, count: 2, timing: stream, batch_limit: 10},
    {name: none, count: 1, interval: {min: 3s, max: 3s}, timing: none},
    {name: none_batch, count: 1, interval: {min: 3s, max: 3s}, timing: none, batch_limit: 10}]}}`, nil)
	checkPromises(t, report)
	checkAtLeast(t, "groups", float64(len(report.Groups)), 10)
	for name, group := range report.Groups {
		checkAtLeast(t, "on_time_fraction of "+name, group.OnTimeFraction, 0.999)
	}
}
