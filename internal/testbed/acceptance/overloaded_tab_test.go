package acceptance

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// K28. In this schedule one of 30 tabs watches so many feeds that its uplink is full.
func TestMeshWithAnOverloadedTabConvergesAfterItsFaults(t *testing.T) {
	t.Parallel()
	onTimeFraction := checkStaleTimeAndCost(t, runScenarioText(t, drawSplitScenario(385), nil))
	// The next test has minOnTimeFraction. This limit is under the worst 10 s interval, so that only a further regression fails.
	checkAtLeast(t, "on_time_fraction after the faults", onTimeFraction, 0.97)
}

// With the same schedule, about one seed in four misses the limit. The first one ends the loop.
func TestMeshWithAnOverloadedTabIsOnTimeAfterItsFaults(t *testing.T) {
	t.Parallel()
	// The schedule's faults end after 80 s, and convergedSeconds allows 95 s.
	const recoveredSeconds = 180
	knownbug.ExpectFailure(t, "K28", "on_time_fraction .* expected at least", func(t *testing.T) {
		for seed := 385; seed < 415 && !t.Failed(); seed++ {
			report := runScenarioText(t, strings.Replace(drawSplitScenario(385), "seed: 385", fmt.Sprint("seed: ", seed), 1), nil)
			checkConvergence(t, report)
			for _, interval := range report.Timeline {
				if interval.StartSeconds >= recoveredSeconds && interval.StartSeconds < randomSeconds {
					checkAtLeast(t, "on_time_fraction of an interval", interval.OnTimeFraction, minOnTimeFraction)
				}
			}
		}
	})
}
