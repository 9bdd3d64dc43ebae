package acceptance

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/check"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/sim"
)

const (
	defaultSeedCount = 12
	// joinTimeout is the age by which a tab of a converged mesh must have joined it.
	joinTimeout       = 30 * time.Second
	minOnTimeFraction = 0.99
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults, TestRandomSplits and TestRandomDays")
	seedCount = flag.Uint64("seed-count", 0, "if set, the number of seeds of those tests")
)

func TestRandomFaults(t *testing.T) { runSeeds(t, drawScenario, defaultSeedCount) }

// These schedules have left a mesh stale, or a Get late, after their faults had ended.
func TestRandomFaultsOfRegressionSeeds(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{61, 105} {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			report := runScenarioText(t, drawScenario(seed), newJoinCheck(t))
			checkPromises(t, report)
			checkConvergence(t, report)
		})
	}
}

func TestRandomSplits(t *testing.T) { runSeeds(t, drawSplitScenario, defaultSeedCount) }

// runSeeds checks that the scenario of each seed holds every promise over the whole run, and converges after its faults.
func runSeeds(t *testing.T, draw func(seed uint64) string, defaultCount uint64) {
	t.Parallel()
	testName := t.Name()
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seedCount, defaultCount); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("or with: go test ./internal/testbed/acceptance -run %s -first-seed %d -seed-count 1", testName, seed)
				}
			})
			report := runScenarioText(t, draw(seed), newJoinCheck(t))
			checkPromises(t, report)
			checkConvergence(t, report)
		})
	}
}

// newJoinCheck returns a callback that reports, once each, the tabs outside the mesh after convergedSeconds.
func newJoinCheck(t *testing.T) func(sim.Snapshot) {
	openTimes, reportedTabs := map[int]time.Duration{}, map[int]bool{}
	return func(snapshot sim.Snapshot) {
		isConverged := snapshot.Now >= (randomWarmupSeconds+convergedSeconds)*time.Second
		for tab := range snapshot.Tabs {
			openTime, isKnown := openTimes[tab.ID]
			if !isKnown {
				openTimes[tab.ID] = snapshot.Now
			} else if isConverged && snapshot.Now-openTime > joinTimeout && !tab.Peer.GetStats().IsJoined && !reportedTabs[tab.ID] {
				reportedTabs[tab.ID] = true
				t.Errorf("tab %d, open since %v, is not joined at %v", tab.ID, openTime, snapshot.Now)
			}
		}
	}
}

// checkConvergence checks the timeline from convergedSeconds on. A mesh that stays split fails the cost limit.
func checkConvergence(t *testing.T, report *check.Report) {
	t.Helper()
	checkAtLeast(t, "on_time_fraction after the faults", checkStaleTimeAndCost(t, report), minOnTimeFraction)
}

// checkStaleTimeAndCost checks the time from convergedSeconds on, and returns its on-time fraction.
func checkStaleTimeAndCost(t *testing.T, report *check.Report) (onTimeFraction float64) {
	t.Helper()
	var intervalCount, staleFractionSum, pairCount, onTimeCount, requestCount, updateCount float64
	for _, interval := range report.Timeline {
		if interval.StartSeconds >= convergedSeconds && interval.StartSeconds < randomSeconds {
			intervalCount++
			staleFractionSum += interval.StaleTimeFraction
			pairCount += float64(interval.Pairs)
			onTimeCount += float64(interval.Pairs) * interval.OnTimeFraction
			requestCount += float64(interval.PaidRequests)
			updateCount += float64(interval.Updates)
		}
	}
	checkAtMost(t, "stale_time_fraction after the faults", staleFractionSum/intervalCount, maxStaleFraction)
	checkAtMost(t, "fetches_per_update after the faults", requestCount/updateCount, check.MaxFetchesPerUpdate)
	return onTimeCount / pairCount
}

func TestDefaultSeedsCoverEveryFault(t *testing.T) {
	var scenarios strings.Builder
	for index := range uint64(defaultSeedCount) {
		scenarios.WriteString(drawScenario(index + 1))
	}
	for _, fault := range drawFaults(rand.New(rand.NewPCG(0, 0))) {
		if eventType, _, _ := strings.Cut(fault, ","); !strings.Contains(scenarios.String(), eventType+",") {
			t.Errorf("none of the seeds 1 to %d has an event with %q", defaultSeedCount, eventType)
		}
	}
}

func TestSplitScenariosCoverNestedFaultsAndEndInTime(t *testing.T) {
	isCovered := map[string]bool{}
	for index := range uint64(500) {
		source, err := scenario.Parse([]byte(drawSplitScenario(index+1)), scenario.Overrides{})
		if err != nil {
			t.Fatalf("seed %d: %v", index+1, err)
		}
		for position, event := range source.Events {
			if end := event.At + event.For + event.Over; end > (lastStartSeconds+maxFaultSeconds)*time.Second {
				t.Errorf("seed %d: %s ends at %v, expected by %d s", index+1, event.Type, end, lastStartSeconds+maxFaultSeconds)
			}
			if index >= defaultSeedCount {
				continue
			}
			isCovered[string(event.Behavior)] = true
			isCovered["many sides"] = isCovered["many sides"] || len(event.Fractions) > maxSideCount*3/4
			for _, other := range source.Events[position+1:] {
				if other.At < event.At+event.For && event.At < other.At+other.For {
					isCovered[fmt.Sprint(event.Type, " with ", other.Type)] = true
				}
			}
		}
	}
	for _, fault := range []string{"delay", "overspend", "many sides", "partition with partition", "partition with signaling_outage", "signaling_outage with signaling_outage"} {
		if !isCovered[fault] {
			t.Errorf("none of the seeds 1 to %d has %s", defaultSeedCount, fault)
		}
	}
}

func TestSplitWhoseWorkingLinksAllBecomeSlowKeepsTheCostLimits(t *testing.T) {
	t.Parallel()
	checkPromises(t, runScenarioText(t, `
name: slow-split
warmup: 30s
duration: 45s
tabs: {count: 150}
feeds:
  groups:
    - {name: prices, count: 40}
events:
  - {at: 5s, type: partition, fractions: [0.6, 0.4], for: 35s}
  - {at: 7s, type: network, latency: 1200ms, loss: 0.02, fraction: 1, for: 18s}
`, nil))
}
