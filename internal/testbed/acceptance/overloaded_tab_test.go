package acceptance

import "testing"

// K28. In this schedule one of 30 tabs watches so many feeds that its uplink is full.
func TestMeshWithAnOverloadedTabConvergesAfterItsFaults(t *testing.T) {
	t.Parallel()
	checkConvergence(t, runScenarioText(t, drawSplitScenario(385), nil))
}
