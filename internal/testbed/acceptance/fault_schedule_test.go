package acceptance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// The phases of a random scenario, in seconds from the end of warmup.
const (
	randomWarmupSeconds = 60
	// Faults start before lastStartSeconds and last up to maxFaultSeconds.
	lastStartSeconds = 90
	maxFaultSeconds  = 45
	// The mesh must have converged from convergedSeconds on, at least 95 s after the last fault.
	convergedSeconds = 230
	randomSeconds    = 270
)

// The most sides of the first partition of drawSplitScenario, and of each one that divides those further.
const (
	maxSideCount       = 20
	maxNestedSideCount = 4
)

// randomTemplate has a tenth of the feeds of scenarios/peak.yaml.
const randomTemplate = `{name: random, seed: %d, warmup: %v, duration: %v,
 tabs: {count: %d, classes: [%s]},
 provider: {lagging_fraction: %g, error_fraction: %g},
 feeds: {groups: [
  {name: prices, count: 100, payload_bytes: {median: 350, p99: 900, max: 1000}},
  {name: balances, count: 40, cadence: irregular, timing: hint, payload_bytes: {median: 200, p99: 900, max: 1000}},
  {name: chain_state, count: 20, interval: {min: 12s, max: 12s}, aligned: true, payload_bytes: {median: 1750, p99: 4000, max: 8000}},
  {name: long_poll, count: 10, cadence: irregular, timing: long_poll, payload_bytes: {median: 350, p99: 900, max: 1000}},
  {name: blind, count: 30, cadence: irregular, timing: none, payload_bytes: {median: 350, p99: 900, max: 1000}}]},
 events: [
  %s]}`

func drawOneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawFaults returns the keys, except `at`, of one event of each type.
func drawFaults(random *rand.Rand) []string {
	drawFraction := func(low, high float64) float64 { return low + (high-low)*random.Float64() }
	drawDuration := func() string { return fmt.Sprintf("%ds", 5+random.IntN(maxFaultSeconds-4)) }
	minorityPercent := 10 + random.IntN(41)
	return []string{
		fmt.Sprintf("type: leave, fraction: %.2f, over: %s, crash_fraction: %.2f", drawFraction(0.05, 0.3), drawDuration(), drawFraction(0, 1)),
		fmt.Sprintf("type: join, fraction: %.2f, over: %s", drawFraction(0.1, 0.8), drawDuration()),
		fmt.Sprintf("type: flash_subscribe, feed_rank: %d, fraction: %.2f, over: %s", 1+random.IntN(200), drawFraction(0.1, 0.6), drawDuration()),
		fmt.Sprintf("type: crash_winners, phase: %s, probability: %.2f, for: %s",
			drawOneOf(random, "before_fetch", "after_fetch", "after_store"), drawFraction(0.05, 0.3), drawDuration()),
		fmt.Sprintf("type: crash_holders, feed_fraction: %.2f, survivors: 1", drawFraction(0.01, 0.05)),
		fmt.Sprintf("type: pause, fraction: %.2f, for: %s", drawFraction(0.05, 0.2), drawDuration()),
		fmt.Sprintf("type: partition, fractions: [%.2f, %.2f], for: %s", float64(100-minorityPercent)/100, float64(minorityPercent)/100, drawDuration()),
		fmt.Sprintf("type: network, latency: %dms, loss: %.2f, fraction: %.2f, for: %s",
			100+random.IntN(151), drawFraction(0.03, 0.1), drawFraction(0.05, 0.3), drawDuration()),
		"type: provider_outage, for: " + drawDuration(),
		fmt.Sprintf("type: feed_quiet, feed_fraction: %.2f, for: %s", drawFraction(0.01, 0.1), drawDuration()),
		fmt.Sprintf("type: clock_jump, fraction: %.2f, offset: %s", drawFraction(0.05, 0.2), drawOneOf(random, "-1h", "-10s", "10s", "1h")),
		fmt.Sprintf("type: provider_throttle, rate_limit: %d, for: %s", 2+random.IntN(19), drawDuration()),
		"type: signaling_outage, for: " + drawDuration(),
		fmt.Sprintf("type: estimate_error, factor: %g, for: %s", drawOneOf(random, 0.02, 0.2, 5, 50), drawDuration()),
		fmt.Sprintf("type: misbehave, fraction: %.2f, behavior: %s, for: %s",
			drawFraction(0.01, 0.04), drawOneOf(random, "corrupt", "forge", "replay", "withhold"), drawDuration()),
	}
}

// drawScenario returns a scenario in which each event type occurs with probability 1/2.
func drawScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	return buildScenario(seed, random, drawEvents(random, 2))
}

// drawEvents returns an event of each type with a probability of 1 in oddsCount.
func drawEvents(random *rand.Rand, oddsCount int) (events []string) {
	for _, fault := range drawFaults(random) {
		if random.IntN(oddsCount) == 0 {
			events = append(events, fmt.Sprintf("{at: %ds, %s}", random.IntN(lastStartSeconds), fault))
		}
	}
	return events
}

// drawSplitScenario returns a scenario with up to three partitions of up to maxSideCount sides, up to three tracker
// outages, tabs that delay or overspend, and a few other faults. Partitions and outages nest in or overlap the first partition.
func drawSplitScenario(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 1))
	events := drawEvents(random, 6)
	firstStart, firstSeconds := 10+random.IntN(lastStartSeconds-maxFaultSeconds-10), 15+random.IntN(maxFaultSeconds-14)
	addEvent := func(start, seconds int, keys string) {
		events = append(events, fmt.Sprintf("{at: %ds, for: %ds, %s}", start, seconds, keys))
	}
	// A span starts up to leadSeconds before the first partition, or during it.
	addOverlappingEvent := func(leadSeconds int, keys string) {
		start := firstStart - leadSeconds + random.IntN(leadSeconds+firstSeconds)
		addEvent(start, leadSeconds+5+random.IntN(maxFaultSeconds-leadSeconds-4), keys)
	}
	addEvent(firstStart, firstSeconds, drawPartition(random, maxSideCount))
	for range random.IntN(3) {
		addOverlappingEvent(0, drawPartition(random, maxNestedSideCount))
	}
	for range random.IntN(4) {
		addOverlappingEvent(10, "type: signaling_outage")
	}
	for _, behavior := range []string{"delay", "overspend"} {
		if random.IntN(3) > 0 {
			addOverlappingEvent(10, fmt.Sprintf("type: misbehave, fraction: %.2f, behavior: %s", 0.01+0.05*random.Float64(), behavior))
		}
	}
	return buildScenario(seed, random, events)
}

// drawPartition returns the keys of a partition into 2 to sideLimit sides of random sizes.
func drawPartition(random *rand.Rand, sideLimit int) string {
	const percentTotal = 100
	bounds := append(random.Perm(percentTotal - 1)[:1+random.IntN(sideLimit-1)], -1, percentTotal-1)
	slices.Sort(bounds)
	var fractions []string
	for index, bound := range bounds[1:] {
		fractions = append(fractions, fmt.Sprintf("%.2f", float64(bound-bounds[index])/percentTotal))
	}
	return "type: partition, fractions: [" + strings.Join(fractions, ", ") + "]"
}

func buildScenario(seed uint64, random *rand.Rand, events []string) string {
	classes := drawOneOf(random, "{name: default}", "{name: desktop, fraction: 0.4}, {name: hidden, fraction: 0.3, hidden: true}, "+
		"{name: office, fraction: 0.1, nat: symmetric}, {name: phone, fraction: 0.2, mobile: true}")
	return fmt.Sprintf(randomTemplate, seed, randomWarmupSeconds*time.Second, randomSeconds*time.Second, drawOneOf(random, 30, 100, 200), classes,
		drawOneOf(random, 0, 0.02), drawOneOf(random, 0, 0.005), strings.Join(events, ",\n  "))
}
