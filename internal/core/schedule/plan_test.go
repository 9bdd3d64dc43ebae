package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
	minute      = time.Minute
)

func newDeclaredWorld(period, jitter time.Duration) world {
	return world{
		contract: record.Contract{Timing: record.TimingDeclared, Period: period, Jitter: jitter}, duration: 40 * minute,
		interval: span{period, period}, delay: span{0, jitter},
		clockError: span{-15 * millisecond, 15 * millisecond}, arrivalError: span{-10 * millisecond, 10 * millisecond},
	}
}

func newIrregularWorld(timing record.Timing, shortest, longest time.Duration) world {
	w := newDeclaredWorld(0, 0)
	w.contract, w.interval = record.Contract{Timing: timing, MinInterval: shortest, MaxInterval: longest}, span{shortest, longest}
	return w
}

func newMainnetWorld() world {
	w := newDeclaredWorld(12*second, 4*second)
	w.delay, w.reportsSlot = span{1500 * millisecond, 3500 * millisecond}, true
	return w
}

func (w world) with(change func(*world)) world {
	change(&w)
	return w
}

func (w world) withClock() world { return w.with(func(w *world) { w.reportsTime = true }) }

func (w world) withClockBias(bias time.Duration) world {
	return w.with(func(w *world) { w.clockError = span{w.clockError.from + bias, w.clockError.until + bias} })
}

func TestSteadyCostAndDelay(t *testing.T) {
	undeclared := func(period time.Duration) world {
		return newIrregularWorld(record.TimingNone, 2*second, 12*second).with(func(w *world) { w.interval, w.delay = span{period, period}, span{0, 50 * millisecond} })
	}
	for _, test := range []struct {
		name              string
		world             world
		maxCost           float64
		maxMedian, maxP99 time.Duration
	}{
		{"punctual", newDeclaredWorld(5*second, 50*millisecond).withClock(), 1.02, 70 * millisecond, 300 * millisecond},
		{"punctual without a clock", newDeclaredWorld(5*second, 50*millisecond), 1.2, 200 * millisecond, 500 * millisecond},
		{"conversions err early", newDeclaredWorld(5*second, 50*millisecond).withClockBias(-30 * millisecond), 1.35, 200 * millisecond, 500 * millisecond},
		{"conversions err late", newDeclaredWorld(5*second, 50*millisecond).withClockBias(30 * millisecond), 1.2, 300 * millisecond, 700 * millisecond},
		{"no times at all", newDeclaredWorld(5*second, 50*millisecond).with(func(w *world) { w.hidesPublishTime = true }), 1.2, 200 * millisecond, 500 * millisecond},
		{"no times, conversions err late", newDeclaredWorld(5*second, 50*millisecond).with(func(w *world) { w.hidesPublishTime = true }).withClockBias(30 * millisecond), 1.2, 400 * millisecond, 800 * millisecond},
		{"one minute", newDeclaredWorld(minute, 0), 1.35, 500 * millisecond, 30 * second},
		{"rollup", newDeclaredWorld(2*second, 300*millisecond), 1.2, 300 * millisecond, 600 * millisecond},
		{"wide jitter", newDeclaredWorld(12*second, 2500*millisecond), 1.2, 1500 * millisecond, 3200 * millisecond},
		{"wide jitter with a clock", newDeclaredWorld(12*second, 2*second).withClock(), 1.1, 1100 * millisecond, 2100 * millisecond},
		{"unused jitter", newDeclaredWorld(12*second, 2*second).withClock().with(func(w *world) { w.delay = span{} }), 1.2, 2100 * millisecond, 2100 * millisecond},
		{"mainnet", newMainnetWorld(), 1.2, 1200 * millisecond, 2700 * millisecond},
		{"mainnet with a clock", newMainnetWorld().withClock(), 1.2, 1200 * millisecond, 2700 * millisecond},
		{"mainnet with faults", newMainnetWorld().with(func(w *world) { w.missedFraction, w.laggingFraction = 0.04, 0.02 }), 1.29, 1300 * millisecond, 4500 * millisecond},
		{"slow provider", newDeclaredWorld(7*second, 50*millisecond).withClock().with(func(w *world) { w.arrivalError = span{-400 * millisecond, 800 * millisecond} }), 1.2, 700 * millisecond, 1500 * millisecond},
		{"hint", newIrregularWorld(record.TimingHint, 2*second, 12*second).withClock(), 1.02, 50 * millisecond, 300 * millisecond},
		{"hint without a clock", newIrregularWorld(record.TimingHint, 2*second, 12*second), 1.2, 200 * millisecond, 500 * millisecond},
		{"short undeclared period", undeclared(4 * second).withClock(), 1.05, 120 * millisecond, 400 * millisecond},
		{"long undeclared period", undeclared(11 * second).withClock(), 1.45, 120 * millisecond, 400 * millisecond},
		{"undeclared period without a clock", undeclared(3 * second), 1.3, 300 * millisecond, 3 * second},
		{"blind", newIrregularWorld(record.TimingNone, 2*second, 12*second).withClock(), 1.45, 2400 * millisecond, 6 * second},
		{"blind with a grant", newIrregularWorld(record.TimingNone, 2*second, 12*second).withClock().with(func(w *world) { w.terms = Terms{GrantFactor: 2, MaxTransferRate: 1} }), 1.85, 2 * second, 3900 * millisecond},
		{"slow blind", newIrregularWorld(record.TimingNone, 2*second, 40*second).withClock(), 1.46, 8 * second, 40 * second},
		{"blind without a contract", newIrregularWorld(record.TimingNone, 20*second, 100*second).with(func(w *world) { w.contract = record.Contract{} }), 1.5, 40 * second, 4 * minute},
		{"cached", newIrregularWorld(record.TimingNone, second, 3*second).with(func(w *world) { w.cacheLifetime = 20 * second }), 0.11, 12 * second, 21 * second},
	} {
		measured := span{3 * minute, test.world.duration - 4*minute}
		var cost float64
		var delays []time.Duration
		const seedCount = 20
		for seed := range uint64(seedCount) {
			result := test.world.run(seed)
			cost += result.getCost(measured) / seedCount
			delays = append(delays, result.listDelays(measured)...)
		}
		slices.Sort(delays)
		median, p99 := delays[len(delays)/2], delays[len(delays)*99/100]
		t.Logf("%s: %.3f requests per update, delay %v / %v / %v", test.name, cost, median, p99, delays[len(delays)-1])
		if cost > test.maxCost || median > test.maxMedian || p99 > test.maxP99 {
			t.Errorf("%s: expected at most %v requests per update and a delay of %v / %v", test.name, test.maxCost, test.maxMedian, test.maxP99)
		}
	}
}
