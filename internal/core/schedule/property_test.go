package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// drawWorld returns a provider that keeps its contract, and fetchers with random clock errors.
func drawWorld(random *rand.Rand) world {
	period := span{second, []time.Duration{3 * second, 15 * second, 90 * second}[random.IntN(3)]}.draw(random)
	var w world
	switch random.IntN(5) {
	case 0, 1:
		w = newDeclaredWorld(period, span{0, period / 3}.draw(random))
		w.delay.until = w.delay.draw(random)
		w.delay.from = w.delay.draw(random)
		w.reportsSlot = random.IntN(2) == 0
	case 2:
		w = newIrregularWorld(record.TimingHint, period/2, period*2)
	case 3:
		w = newIrregularWorld(record.TimingNone, period/4, period*2)
	default:
		w = newIrregularWorld(record.TimingNone, period/4, period*2)
		w.interval = span{period, period}
	}
	if w.contract.Timing == record.TimingNone && random.IntN(3) == 0 {
		w.contract = record.Contract{}
	}
	w.reportsTime = random.IntN(2) == 0
	w.hidesPublishTime = !w.reportsTime && random.IntN(3) == 0
	noise := span{0, 60 * millisecond}.draw(random)
	w.clockError, w.arrivalError = span{-noise, noise}, span{-noise, span{noise, 4 * noise}.draw(random)}
	return w.withClockBias(span{-noise / 4, noise / 4}.draw(random))
}

func addFaults(w *world, random *rand.Rand) {
	drawSpan := func(longest time.Duration) span {
		from := span{minute, 20 * minute}.draw(random)
		return span{from, from + span{0, longest}.draw(random)}
	}
	for _, addFault := range []func(){
		func() { w.crashFraction = 0.6 * random.Float64() },
		func() { w.missedFraction = 0.2 * random.Float64() },
		func() { w.quiet = drawSpan(15 * minute) },
		func() { w.outage = drawSpan(15 * minute) },
		func() {
			w.split, w.shares = drawSpan(15*minute), make([]float64, 2+random.IntN(6))
			remainder := 1.0
			for index := range w.shares {
				w.shares[index] = remainder * (0.3 + 0.7*random.Float64())
				remainder -= w.shares[index]
			}
		},
	} {
		if random.IntN(3) == 0 {
			addFault()
		}
	}
}

// runFaultyWorlds calls check for each of the random worlds with faults for which isSelected is true.
func runFaultyWorlds(isSelected func(w *world) bool, check func(seed uint64, w *world, result *trace)) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 2))
		w := drawWorld(random)
		addFaults(&w, random)
		if seed >= 1500 {
			w.isAlwaysResumed, w.failedFraction = true, 0.6*random.Float64()
		}
		if isSelected(&w) {
			check(seed, &w, w.run(seed))
		}
		// Several checks leave out failures during a pause, so these worlds also run without it.
		if unpaused := w.with(func(w *world) { w.quiet = span{} }); w.isAlwaysResumed && w.hasPause() && isSelected(&unpaused) {
			check(seed, &unpaused, unpaused.run(seed))
		}
	}
}

func (w *world) hasPause() bool { return w.quiet != span{} }

// hasUnpaidRequests reports whether versions fail to appear, or requests fail or are lost at random.
func (w *world) hasUnpaidRequests() bool {
	return w.hasPause() || w.missedFraction > 0 || w.crashFraction > 0 || w.failedFraction > 0
}

// checkEveryWindow requires at most 1.5 requests per update in any 10 minutes, besides the allowance of a new or quiet feed.
func checkEveryWindow(t *testing.T, isSelected func(w *world) bool) {
	runFaultyWorlds(isSelected, func(seed uint64, w *world, result *trace) {
		if from, excess := findWorstWindow(span{0, w.duration}, result); excess > ledger.MaxRequestsPerVersion {
			t.Errorf("seed %d: %v requests beyond 1.5 per update from %v in %+v", seed, excess, from, w)
		}
	})
}

func TestNoVersionIsFetchedOverEightTimes(t *testing.T) {
	t.Parallel()
	runFaultyWorlds(func(*world) bool { return true }, func(seed uint64, w *world, result *trace) {
		if count := result.countMaxPerVersion(); count > ledger.MaxRequestsPerVersion {
			t.Errorf("seed %d: %d requests for one version in %+v", seed, count, w)
		}
	})
}

func TestEveryWindowKeepsTheAverageInSplitsAndOutages(t *testing.T) {
	t.Parallel()
	checkEveryWindow(t, func(w *world) bool { return !w.hasUnpaidRequests() })
}

func TestEveryWindowKeepsTheAverageWithPausesAndLostRequests(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K17", "requests beyond 1.5 per update", func(t *testing.T) {
		checkEveryWindow(t, (*world).hasUnpaidRequests)
	})
}

// This bound is weaker than the promise. It keeps the worlds that break the promise from getting worse.
func TestWindowThatEndsAtARequestIsBoundedUnderFaults(t *testing.T) {
	t.Parallel()
	// No answer can show that a feed has stopped during an outage or while requests fail.
	isStopVisible := func(w *world) bool {
		return (w.quiet.from >= w.outage.until || w.outage.from >= w.quiet.until) && (w.failedFraction == 0 || !w.hasPause())
	}
	runFaultyWorlds(isStopVisible, func(seed uint64, w *world, result *trace) {
		for _, r := range result.requests {
			until := r.at - testStart + 1
			// Lost answers also hide that a feed has stopped.
			if until < ledger.Window || (w.crashFraction > 0 && w.quiet.contains(until)) {
				continue
			}
			// The ledger knows the time of an update to one bucket, and counts the one that is overdue.
			requestCount, _ := result.countIn(span{until - ledger.Window, until})
			if _, updateCount := result.countIn(span{until - ledger.Window - minute, until}); float64(requestCount) > 1.5*float64(updateCount+1)+ledger.MaxRequestsPerVersion {
				t.Errorf("seed %d: %d requests for %d updates from %v in %+v", seed, requestCount, updateCount, until-ledger.Window, w)
				break
			}
		}
	})
}

func TestSteadyFeedsAreCheapAndPrompt(t *testing.T) {
	for seed := range uint64(1000) {
		w := drawWorld(rand.New(rand.NewPCG(seed, 3)))
		result := w.run(seed)
		measured := span{max(12*minute, 8*w.interval.until), w.duration - 5*minute}
		delays := result.listDelays(measured)
		// A timed feed is found within its jitter. A blind one is polled at least once per interval.
		maxDelay := w.contract.Jitter*5/4 + second
		if !w.reportsTime && w.interval.until > minute {
			// So few updates pay for few probes.
			maxDelay += w.interval.until / 4
		}
		if w.contract.Timing == record.TimingNone {
			maxDelay = max(2*w.interval.until, 2*testFreshGap)
		}
		requestCount, updateCount := result.countIn(measured)
		if delay := delays[len(delays)*2/3]; delay > maxDelay || float64(requestCount) > 1.5*float64(updateCount)+1 {
			t.Errorf("seed %d: %d requests for %d updates, p67 delay %v, expected at most 1.5 each and %v in %+v", seed, requestCount, updateCount, delay, maxDelay, w)
		}
	}
}

func FuzzDecodedState(f *testing.F) {
	w := newMainnetWorld()
	c, encoded := component{now: testStart}, wire.Writer{}
	w.runComponent(&c, w.run(1), rand.New(rand.NewPCG(1, 1)), 3*minute, 1)
	c.plan.Encode(&encoded, c.now)
	c.ledger.Encode(&encoded, c.now)
	for timing := range uint8(record.TimingSampled + 1) {
		f.Add(encoded.Bytes, timing, timing)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, timing, verdict uint8) {
		r, contract, decoded := wire.Reader{Bytes: encoded}, w.contract, c
		contract.Timing = record.Timing(timing) % (record.TimingSampled + 1)
		decoded.plan.Decode(&r, c.now)
		decoded.ledger.Decode(&r, c.now)
		decoded.ledger.Merge(&c.ledger, c.now)
		o := Observation{
			Verdict: record.Verdict(verdict) % (record.VerdictHeld + 1), Previous: c.current, Current: c.current,
			ServedAt: c.now, FreshGap: testFreshGap, Budget: testBudget, Share: 1,
		}
		applyResponse(&contract, &decoded.plan, &decoded.ledger, 1, &o)
		decoded.plan.ObserveFailure(&decoded.ledger, Failure{At: c.now, Share: 1})
		if at := decoded.ledger.Admit(ledger.Query{Now: c.now, Contract: &contract, Share: 1}).At; at > c.now+3*ledger.Window {
			t.Errorf("the next request is allowed after %v, expected at most %v", at-c.now, 3*ledger.Window)
		}
	})
}
