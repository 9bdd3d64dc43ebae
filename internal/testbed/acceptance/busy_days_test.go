package acceptance

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// defaultDayCount is low because one day takes about a core-minute.
const defaultDayCount = 3

const dayTemplate = `{name: day, seed: %d, warmup: %v, duration: %v,
 tabs: {count: %d, crash_fraction: 0.5, feeds_per_tab: {median: 4, p99: 12, max: 20}, classes: [%s]},
 network: {jitter: 20ms, unlinkable_pair_fraction: %g},
 feeds: {groups: [%s]},
 events: [
  %s]}`

// drawDay returns a scenario with a surge. Each other event has a probability of 1/2, and starts during the surge or soon after it.
func drawDay(seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 2))
	surgeSeconds := 3 + random.IntN(28)
	events := []string{fmt.Sprintf("{at: 5s, type: join, fraction: %d, over: %ds}", 3+random.IntN(7), surgeSeconds)}
	addEvents := func(count int, keys string) {
		if start := 5 + random.IntN(surgeSeconds+10); random.IntN(2) == 0 {
			for index := range count {
				events = append(events, fmt.Sprintf("{at: %ds, %s}", start+20*index, keys))
			}
		}
	}
	addEvents(1, fmt.Sprintf("type: leave, fraction: %.2f, over: %ds, crash_fraction: 0.6", 0.2+0.3*random.Float64(), 5+random.IntN(26)))
	addEvents(1, fmt.Sprintf("type: reload, fraction: %g, over: %ds", drawOneOf(random, 0.5, 1, 1), drawOneOf(random, 2, 5, 15, 30)))
	// A carrier drops its customers three times: all of the same side, or a new sample of tabs that freeze.
	addEvents(3, drawOneOf(random, "type: partition, fractions: [0.85, 0.15], for: 6s", "type: pause, fraction: 0.15, for: 8s"))
	addEvents(1, fmt.Sprintf("type: flash_subscribe, feed_rank: %d, fraction: 0.5, over: 5s", 20+random.IntN(20)))
	classes := drawOneOf(random, "{name: default}", "{name: desktop, fraction: 0.4}, {name: office, fraction: 0.1, nat: symmetric}, "+
		"{name: phone_wifi, fraction: 0.2, mobile: true}, {name: phone_cell, fraction: 0.3, upload_kbps: 500, nat: symmetric, mobile: true}")
	groups := drawOneOf(random, "{name: prices, count: 40}", "{name: prices, count: 30}, {name: balances, count: 20, cadence: irregular, timing: hint}",
		"{name: prices, count: 20}, {name: batched, count: 2000, batch_limit: 100}")
	return fmt.Sprintf(dayTemplate, seed, randomWarmupSeconds*time.Second, randomSeconds*time.Second, drawOneOf(random, 20, 40), classes,
		drawOneOf(random, 0, 0.05, 0.15), groups, strings.Join(events, ",\n  "))
}

func TestRandomDays(t *testing.T) { runSeeds(t, drawDay, defaultDayCount) }
