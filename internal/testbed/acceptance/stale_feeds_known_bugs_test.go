package acceptance

import (
	"fmt"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// Without the split, under 0.5% of that time is stale. It stops at the first seed that fails. See journal/priority-on-a-side.md.
func TestBlindFeedsAreLiveNineMinutesAfterASplitIntoSixSides(t *testing.T) {
	t.Parallel()
	const template = `{seed: %d, warmup: 40s, duration: 10m, tabs: {count: 36, feeds_per_tab: {median: 6, p99: 12, max: 20}},
  feeds: {groups: [{name: prices, count: 20}, {name: blind, count: 5, cadence: irregular, timing: none}]},
  events: [{at: 10s, type: partition, fractions: [0.17, 0.17, 0.17, 0.17, 0.16, 0.16], for: 60s}]}`
	knownbug.ExpectFailure(t, "small-sides-savings", "stale_time_fraction of the last minute is", func(t *testing.T) {
		for seed := 3; seed < 13 && !t.Failed(); seed++ {
			staleFractionSum := 0.0
			for _, interval := range runScenarioText(t, fmt.Sprintf(template, seed), nil).Timeline[54:60] {
				staleFractionSum += interval.StaleTimeFraction
			}
			checkAtMost(t, "stale_time_fraction of the last minute", staleFractionSum/6, 0.005)
		}
	})
}
