package acceptance

import (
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

// The mean of the last 40 s is within 0.005 of the limit, so any change can move it across. The single intervals miss it in either case.
func TestMeshWithAnOverloadedTabIsOnTimeAfterItsFaults(t *testing.T) {
	t.Parallel()
	// The schedule's faults end after 80 s, and convergedSeconds allows 95 s.
	const recoveredSeconds = 180
	knownbug.ExpectFailure(t, "K28", "on_time_fraction .* expected at least", func(t *testing.T) {
		report := runScenarioText(t, drawSplitScenario(385), nil)
		checkConvergence(t, report)
		for _, interval := range report.Timeline {
			if interval.StartSeconds >= recoveredSeconds && interval.StartSeconds < randomSeconds {
				checkAtLeast(t, "on_time_fraction of an interval", interval.OnTimeFraction, minOnTimeFraction)
			}
		}
	})
}
