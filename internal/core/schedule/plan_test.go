package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
	minute      = time.Minute
)

var declaredContract = record.Contract{Timing: record.TimingDeclared, Period: 5 * second}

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
		{"blind without a contract", newIrregularWorld(record.TimingNone, 20*second, 100*second).with(func(w *world) { w.contract = record.Contract{} }), 1.5, 40 * second, 5 * minute},
		{"fast blind without a contract", newIrregularWorld(record.TimingNone, 2*second, 12*second).with(func(w *world) { w.contract = record.Contract{} }), 1.45, 3 * second, 15 * second},
		{"2 to 30 s without a contract", newIrregularWorld(record.TimingNone, 2*second, 30*second).with(func(w *world) { w.contract = record.Contract{} }), 1.45, 8 * second, 40 * second},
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

// getRecoveryDelay returns the time from the end of gap to the first request that found a later version.
func getRecoveryDelay(result *trace, gap span) time.Duration {
	index := result.findVersion(testStart+gap.until) + 1
	found := slices.IndexFunc(result.requests, func(r paidRequest) bool { return r.index >= index })
	return result.requests[found].at - result.versions[index].visibleAt
}

func TestWaitIsInProportionToTheGap(t *testing.T) {
	const from = 5 * minute
	for _, base := range []world{newDeclaredWorld(2*second, 0), newDeclaredWorld(5*second, 50*millisecond).withClock(), newMainnetWorld()} {
		for _, test := range []struct{ length, maxDelay time.Duration }{{12 * second, 24 * second}, {35 * second, 65 * second}, {220 * second, 160 * second}, {25 * minute, 180 * second}} {
			gap := span{from, from + test.length}
			for name, w := range map[string]world{"quiet": base.with(func(w *world) { w.quiet = gap }), "lag": base.with(func(w *world) { w.lag = gap })} {
				for seed := range uint64(10) {
					result := w.run(seed)
					if delay, count := getRecoveryDelay(result, gap), result.countMaxPerVersion(); delay > test.maxDelay || count > ledger.MaxRequestsPerVersion {
						t.Errorf("%s for %v, period %v, seed %d: delay %v and %d requests for one version, expected at most %v and 8", name, test.length, w.contract.Period, seed, delay, count, test.maxDelay)
					}
				}
			}
		}
	}
}

func TestVersionAfterMissedSlotsIsOnTime(t *testing.T) {
	for seed := range uint64(200) {
		// One or two slots, from the third on.
		from := 24*second + time.Duration(seed)*second
		w := newMainnetWorld().with(func(w *world) { w.quiet = span{from, from + time.Duration(1+seed%2)*12*second} })
		if delay := getRecoveryDelay(w.run(seed), w.quiet); delay > 5*second {
			t.Errorf("seed %d: the version after %v was found after %v, expected at most 5s", seed, w.quiet, delay)
		}
	}
}

func TestNewFeedIsCheapFromItsFourthVersion(t *testing.T) {
	for _, w := range []world{newMainnetWorld(), newDeclaredWorld(12*second, 2*second), newDeclaredWorld(minute, 0)} {
		w.duration = 12 * w.contract.Period
		var cost float64
		const seedCount = 100
		for seed := range uint64(seedCount) {
			cost += w.run(seed).getCost(span{3 * w.contract.Period, w.duration}) / seedCount
		}
		if t.Logf("contract %+v: %.2f", w.contract, cost); cost > 1.4 {
			t.Errorf("contract %+v: %.2f requests per update, expected at most 1.4", w.contract, cost)
		}
	}
}

// Failed requests count toward the limit of a version, so a feed that no other one resumes can retry only 7 times in 10 minutes.
// No rule has a smaller ratio for all lengths: see journal/what-the-limit-forces.md.
func TestWaitAfterAnOutageIsInProportionToItsLength(t *testing.T) {
	const period = 5 * second
	checkDelay := func(length, maxDelay time.Duration, seedCount uint64) {
		for seed := range seedCount {
			w := newDeclaredWorld(period, 0).withClock().with(func(w *world) { w.outage, w.duration = span{5 * minute, 5*minute + length}, length+15*minute })
			if delay := getRecoveryDelay(w.run(seed), w.outage); delay > maxDelay {
				t.Errorf("outage of %v, seed %d: delay %v, expected at most %v", length, seed, delay, maxDelay)
			}
		}
	}
	for length := 2 * second; length < 30*minute; length += length / 8 {
		maxDelay := min(max(length*7/4, 2*period), ledger.MaxPauseGap)
		if length > 15*minute {
			maxDelay = 3 * minute
		}
		checkDelay(length, maxDelay, 4)
	}
	for length, maxDelay := range map[time.Duration]time.Duration{10 * second: 15 * second, 20 * second: 30 * second, 3 * minute: 125 * second, 25 * minute: 3 * minute} {
		checkDelay(length, maxDelay, 20)
	}
}

func TestHeldVersionIsRequestedAgainAtOnce(t *testing.T) {
	var plan Plan
	var l ledger.Ledger
	current := &record.Record{Version: 1}
	o := Observation{Current: current, ServedAt: testStart, FreshGap: testFreshGap, Budget: testBudget, Share: 1}
	applyResponse(&declaredContract, &plan, &l, 1, &o)
	for index, isPrompt := range []bool{true, true, false} {
		o.Verdict, o.Previous, o.ServedAt = record.VerdictHeld, current, plan.GetDueTime()+100*millisecond
		if applyResponse(&declaredContract, &plan, &l, uint32(2+index), &o); (plan.GetDueTime() == o.ServedAt) != isPrompt {
			t.Errorf("held response %d: the next request is due after %v, expected at once: %v", index, plan.GetDueTime()-o.ServedAt, isPrompt)
		}
	}
}

func TestPoolGrantsWhatItTakes(t *testing.T) {
	for _, pool := range []Pool{{Offered: 10, Demanded: 1}, {Offered: 1, Demanded: 10}, {Offered: -1, Demanded: 10}, {Offered: 3}} {
		terms := pool.GetTerms(1)
		if granted, taken := terms.GrantFactor*pool.Demanded, terms.TakenFraction*pool.Offered; granted != taken || taken > max(pool.Offered, 0) {
			t.Errorf("%+v grants %v and takes %v", pool, granted, taken)
		}
	}
}

// Its savings repay its own excess, so the pool would otherwise pay for those requests too.
func TestFeedWithAnExcessNeitherOffersNorOverdraws(t *testing.T) {
	var plan Plan
	var l ledger.Ledger
	var pooled Pool
	o := Observation{Verdict: record.VerdictNew, ServedAt: testStart, FreshGap: testFreshGap, Budget: testBudget, Share: 1}
	for version := range uint32(16) {
		o.Previous, o.Current, o.Version = o.Current, &record.Record{Version: uint64(version)}, ledger.Key(version+1)
		o.ServedAt += declaredContract.Period
		l.AddRequest(2*version, o.ServedAt, 1)
		l.AddRequest(2*version+1, o.ServedAt, 1)
		if pooled = applyResponse(&declaredContract, &plan, &l, 2*version, &o); version == 2 && pooled.Offered >= 0 {
			t.Errorf("two requests for one version offer %v, expected an overdraft", pooled.Offered)
		}
		l.Settle(2*version+1, o.ServedAt, ledger.Answer{Kind: ledger.AnswerKnown, Version: o.Version})
	}
	if !l.HasExcess() || pooled.Offered != 0 {
		t.Errorf("HasExcess is %v and the feed offers %v, expected true and 0", l.HasExcess(), pooled.Offered)
	}
}

func TestForgedPoolGrantsNothingWithoutOwnSavings(t *testing.T) {
	w := newIrregularWorld(record.TimingNone, 2*second, 12*second).withClock()
	w.terms = Pool{Offered: 1e4, Demanded: 1}.GetTerms(EstimateSavingRate(&w.contract, 7*second, testFreshGap, testBudget))
	if cost := w.run(1).getCost(span{0, w.duration}); cost > 1.46 {
		t.Errorf("%.2f requests per update, expected at most 1.46", cost)
	}
}

func TestFeedThatUsedUpItsSideOfASplitResumesWithItsShare(t *testing.T) {
	w := newDeclaredWorld(5*second, 0).withClock()
	w.split, w.shares, w.quiet = span{5 * minute, 6 * minute}, []float64{0.4, 0.3, 0.3}, span{5*minute + 10*second, 5*minute + 40*second}
	for seed := range uint64(20) {
		if delay := getRecoveryDelay(w.run(seed), w.split); delay > minute {
			t.Errorf("seed %d: the feed resumed %v after the split, expected at most 1m", seed, delay)
		}
	}
}

func TestMovingHintsDoNotUseUpAVersionsRequests(t *testing.T) {
	var plan Plan
	var l ledger.Ledger
	contract := record.Contract{Timing: record.TimingHint, MaxInterval: 12 * second}
	o := Observation{ServedAt: testStart, HasClock: true, ClockOffset: providerOffset, FreshGap: testFreshGap, Budget: testBudget, Share: 1}
	for id := range uint32(ledger.MaxRequestsPerVersion - 1) {
		o.Previous, o.Current = o.Current, &record.Record{Version: 1, AsOf: toProviderTime(o.ServedAt), NextAt: toProviderTime(o.ServedAt + 5*second)}
		applyResponse(&contract, &plan, &l, id, &o)
		o.Verdict, o.ServedAt = record.VerdictSame, plan.GetDueTime()
	}
	if elapsed := o.ServedAt - testStart; elapsed < 4*minute || elapsed > 6*minute {
		t.Errorf("the version's last request is due after %v, expected 4m to 6m", elapsed)
	}
}

func TestFeedInDeficitFromASplitSurvivesAnOutage(t *testing.T) {
	w := newDeclaredWorld(5*second, 0).withClock()
	w.split, w.shares, w.outage = span{minute, 4 * minute}, []float64{0.4, 0.3, 0.3}, span{6 * minute, 6*minute + 20*second}
	for seed := range uint64(20) {
		if delay := getRecoveryDelay(w.run(seed), w.outage); delay > 30*second {
			t.Errorf("seed %d: the feed resumed %v after the outage, expected at most 30s", seed, delay)
		}
	}
}

func TestFeedInDeficitFromASplitResumesAfterAPause(t *testing.T) {
	w := newDeclaredWorld(2*second, 0).withClock()
	w.split, w.shares, w.quiet = span{minute, 4 * minute}, []float64{0.4, 0.3, 0.3}, span{5 * minute, 8 * minute}
	for seed := range uint64(20) {
		if delay := getRecoveryDelay(w.run(seed), w.quiet); delay > 150*second {
			t.Errorf("seed %d: the feed resumed %v after its pause, expected at most 150s", seed, delay)
		}
	}
}

func TestOneLateMissMovesAPunctualPhaseByAboutASecond(t *testing.T) {
	p := phase{isKnown: true}
	if correction := p.correctPunctual(minute, minute+10*second, minute+11*second, prediction{}); correction > 5*second/4 {
		t.Errorf("the correction is %v, expected at most 1.25s", correction)
	}
}

func TestResumeAfterFailureObeysTheProviderAndAppliesOnce(t *testing.T) {
	for name, test := range map[string]struct {
		failure  Failure
		expected time.Duration
	}{
		"an error":      {Failure{IsProviderWide: true}, second},
		"a Retry-After": {Failure{RetryAfter: 30 * second}, 30*second + clockMargin},
		"a rejection":   {Failure{IsRejected: true}, 7560 * millisecond},
	} {
		var plan Plan
		var l ledger.Ledger
		test.failure.At, test.failure.Share = testStart, 1
		for range 4 {
			plan.ObserveFailure(&l, test.failure)
		}
		if plan.ResumeAfterFailure(testStart + second); (plan.GetDueTime() - testStart - test.expected).Abs() > millisecond {
			t.Errorf("after %s the request is due after %v, expected %v", name, plan.GetDueTime()-testStart, test.expected)
		}
		if plan.ObserveFailure(&l, test.failure); plan.ResumeAfterFailure(testStart + second) {
			t.Errorf("after %s the feed was resumed twice for one version", name)
		}
	}
}

func TestBlindFeedSpendsItsSurplusBeforeASmallLossOfShareSlowsIt(t *testing.T) {
	contract, p := record.Contract{MinInterval: 2 * second, MaxInterval: 12 * second}, pace{gap: 4 * second}
	for _, test := range []struct {
		share, surplus float64
		expected       time.Duration
	}{{0.8, 20, 4 * second}, {0.8, 4, 5 * second}, {0.5, 20, 14 * second}} {
		if gap := p.getGap(&contract, &Observation{FreshGap: testFreshGap, Budget: 0.9, Share: test.share}, test.surplus); gap != test.expected {
			t.Errorf("share %v, surplus %v: the gap is %v, expected %v", test.share, test.surplus, gap, test.expected)
		}
	}
}

func TestOverlappingFailuresObeyTheLongestRetryAfter(t *testing.T) {
	for retryAfter, expected := range map[time.Duration]time.Duration{0: 30 * second, 10 * second: 30 * second, minute: minute, time.Hour: MaxRetryAfter} {
		var plan Plan
		plan.ObserveFailure(&ledger.Ledger{}, Failure{At: testStart, RetryAfter: 30 * second, Share: 1})
		plan.ObserveRetryAfter(testStart, retryAfter)
		delay := plan.GetDueTime() - testStart
		plan.ResumeAfterFailure(testStart)
		if resumedDelay := plan.GetDueTime() - testStart; delay != expected+clockMargin || resumedDelay != delay {
			t.Errorf("retryAfter %v: the delay is %v, and %v after a resume, expected %v", retryAfter, delay, resumedDelay, expected+clockMargin)
		}
	}
}
