package acceptance

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// In this schedule one of 30 tabs watches so many feeds that its uplink is full.
func TestMeshWithAnOverloadedTabConvergesAfterItsFaults(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K28", "fraction after the faults is", func(t *testing.T) {
		checkConvergence(t, runScenarioText(t, drawSplitScenario(385), nil))
	})
}
