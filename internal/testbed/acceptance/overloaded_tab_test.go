package acceptance

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// K28. In this schedule one of 30 tabs watches so many feeds that its uplink is full.
func TestMeshWithAnOverloadedTabConvergesAfterItsFaults(t *testing.T) {
	t.Parallel()
	checkStaleTimeAndCost(t, runScenarioText(t, drawSplitScenario(385), nil))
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
