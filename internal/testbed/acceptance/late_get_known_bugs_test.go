package acceptance

import (
	"fmt"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// A fifth of the tabs have the slow path of short-visits.yaml, and the crash takes all routers of some tabs. About 1 seed in 16 fails, which ends the loop.
func TestLeafOnASlowPathGetsAVersionOnTimeAfterItsRoutersCrash(t *testing.T) {
	t.Parallel()
	const template = `{seed: %d, warmup: 30s, duration: 40s, tabs: {count: 30, feeds_per_tab: {median: 3, p99: 6, max: 10},
  classes: [{name: desktop, fraction: 0.5}, {name: phone, fraction: 0.5, upload_kbps: 500, nat: symmetric, mobile: true}]},
  network: {jitter: 30ms, loss_burst: 2, unlinkable_pair_fraction: 0.15}, feeds: {groups: [{name: prices, count: 20}]},
  events: [{at: 0s, type: network, latency: 250ms, loss: 0.04, fraction: 0.2, for: 40s}, {at: 10s, type: leave, fraction: 0.5, over: 1s, crash_fraction: 1}]}`
	knownbug.ExpectFailure(t, "slow-leaf", "saved_unretrievable is", func(t *testing.T) {
		for seed := 1; seed <= 200 && !t.Failed(); seed++ {
			checkAtMost(t, "saved_unretrievable", float64(runScenarioText(t, fmt.Sprintf(template, seed), nil).Violations.SavedUnretrievable), 0)
		}
	})
}

// About every second seed fails, which ends the loop.
func TestThreeTabsWithShortVisitsSaveEveryVersion(t *testing.T) {
	t.Parallel()
	const template = `{seed: %d, warmup: 30s, duration: 8m, tabs: {count: 3, session: {median: 30s, p99: 10m}, resubscribe_interval: 20s}, feeds: {groups: [{name: prices, count: 100}]}}`
	knownbug.ExpectFailure(t, "unsaved-short-visits", "saved_fraction is", func(t *testing.T) {
		for seed := 1; seed <= 20 && !t.Failed(); seed++ {
			checkAtLeast(t, "saved_fraction", runScenarioText(t, fmt.Sprintf(template, seed), nil).SavedFraction, 0.99)
		}
	})
}
