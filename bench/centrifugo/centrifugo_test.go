package centrifugo

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

func TestEveryWatcherDisplaysEveryVersionAfterTheModelledDelay(t *testing.T) {
	source, err := scenario.Parse([]byte(`
duration: 12s
tabs: {count: 20}
network: {latency: 300ms, jitter: 0ms, loss: 0}
feeds:
  groups: [{name: prices, count: 2, interval: {min: 2s, max: 2s}}]`), scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	report, err := Run(source)
	if err != nil {
		t.Fatal(err)
	}
	if report.Pairs < 3*20 || report.OnTimeFraction != 1 || report.Violations != (check.Violations{}) {
		t.Errorf("got %d pairs, %v on time and %+v, expected at least 60, 1 and none", report.Pairs, report.OnTimeFraction, report.Violations)
	}
	if median := report.LatencyMilliseconds.P50; median < 299 || report.Links.Max != 1 {
		t.Errorf("median latency is %v ms on at most %d links, expected at least the 300 ms of the path, and 1", median, report.Links.Max)
	}
}
