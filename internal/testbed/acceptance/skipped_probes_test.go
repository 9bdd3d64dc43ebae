package acceptance

import "testing"

// A probe is skipped if its tab calls itself not joined, so a product that always did would fail none.
func TestTabsThatHaveAPathToTheMeshSkipFewProbes(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]string{
		"no fault":       ``,
		"tracker outage": `{at: 5s, for: 50s, type: signaling_outage}`,
		"split":          `{at: 5s, for: 40s, type: partition, fractions: [0.7, 0.3]}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runScenarioText(t, `{name: probes, warmup: 30s, duration: 60s, tabs: {count: 60}, feeds: {groups: [{name: prices, count: 10}]}, events: [`+event+`]}`, nil)
			checkAtLeast(t, "retrieval_probes", float64(report.RetrievalProbes), 20)
			checkAtMost(t, "skipped_probes", float64(report.SkippedProbes), float64(report.RetrievalProbes)/20)
		})
	}
}
