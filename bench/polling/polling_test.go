package polling

import (
	"math"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

func TestThousandWatchersExceedTheRateLimit(t *testing.T) {
	source, err := scenario.Parse([]byte(`
tabs: {count: 1000}
provider: {rate_limit: 100}
feeds:
  groups: [{name: prices, count: 1, interval: {min: 4s, max: 4s}}]`), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	for _, policy := range []Policy{PolicyOncePerUpdate, PolicyMinInterval} {
		result := Run(workload.New(source), policy)
		if math.Abs(result.RequestsPerSecond-250) > 3 || math.Abs(result.RequestsPerUpdate-1000) > 10 || math.Abs(result.ThrottledFraction-0.6) > 0.01 {
			t.Errorf("got %+v, expected 250 requests per second, 1000 per update and 0.6 throttled", result)
		}
	}
}
