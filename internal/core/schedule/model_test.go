package schedule

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	testStart    = time.Hour
	testFreshGap = 3700 * time.Millisecond
	testBudget   = 1.43
	// providerOffset is the provider's clock minus the model's.
	providerOffset = 1_700_000_000 * time.Second
)

type span struct{ from, until wire.Time }

func (s span) contains(at wire.Time) bool { return at >= s.from && at < s.until }

// draw returns a uniform duration in s, in whole milliseconds.
func (s span) draw(random *rand.Rand) time.Duration {
	return (s.from + time.Duration(random.Int64N(int64(s.until-s.from)+1))).Truncate(time.Millisecond)
}

// world describes a provider and the conditions of a feed's fetchers. Spans of time count from testStart.
type world struct {
	contract record.Contract
	duration time.Duration
	// interval is the time between slots, and delay that from a slot to its version.
	interval, delay span
	// reportsSlot makes PublishedAt the start of the slot.
	reportsTime, reportsSlot, hidesPublishTime bool
	missedFraction, laggingFraction            float64
	crashFraction                              float64
	quiet, outage, lag                         span
	cacheLifetime                              time.Duration
	// clockError is added to every time at each hand-over, and arrivalError to the arrival of each request.
	clockError, arrivalError span
	split                    span
	shares                   []float64
	terms                    Terms
	// isAlwaysResumed makes other feeds seem to recover after every request. failedFraction of the requests fail outside the outage.
	isAlwaysResumed bool
	failedFraction  float64
	// drawInterval replaces interval if it is set. elapsed counts from testStart.
	drawInterval func(random *rand.Rand, elapsed time.Duration) time.Duration
	// getVersionNumber replaces consecutive version numbers if it is set.
	getVersionNumber func(index int, slotAt wire.Time) uint64
	// holdTime is how long the provider holds a long poll without news.
	holdTime time.Duration
}

func (w *world) drawNextInterval(random *rand.Rand, at wire.Time) time.Duration {
	if w.drawInterval != nil {
		return w.drawInterval(random, at-testStart)
	}
	return w.interval.draw(random)
}

type version struct{ slotAt, visibleAt wire.Time }

type paidRequest struct {
	at wire.Time
	// index is the version that was returned, or -1.
	index      int
	isReported bool
}

// trace is the result of a run, in the order of time.
type trace struct {
	versions []version
	requests []paidRequest
}

// component is the state that travels between the fetchers of one side of a split.
type component struct {
	plan    Plan
	ledger  ledger.Ledger
	current *record.Record
	now     wire.Time
}

func (w *world) run(seed uint64) *trace {
	random := rand.New(rand.NewPCG(seed, 1))
	t := &trace{}
	for at := testStart - 3*w.interval.until + (span{0, w.interval.until}).draw(random); at < testStart+w.duration+2*w.interval.until+w.quiet.until; at += w.drawNextInterval(random, at) {
		if visibleAt := at + w.delay.draw(random); at < testStart || (random.Float64() >= w.missedFraction && !w.quiet.contains(at-testStart)) {
			t.versions = append(t.versions, version{at, visibleAt})
		}
	}
	main := component{now: testStart}
	if len(w.shares) > 0 {
		w.runComponent(&main, t, random, w.split.from, 1)
		sides := slices.Repeat([]component{main}, len(w.shares))
		for index, share := range w.shares {
			w.runComponent(&sides[index], t, random, w.split.until, share)
		}
		main = slices.MaxFunc(sides, func(a, b component) int { return a.current.Compare(b.current) })
		for index := range sides {
			main.ledger.Merge(&sides[index].ledger, main.now)
		}
	}
	w.runComponent(&main, t, random, w.duration, 1)
	sort.SliceStable(t.requests, func(a, b int) bool { return t.requests[a].at < t.requests[b].at })
	return t
}

func (w *world) runComponent(c *component, t *trace, random *rand.Rand, until time.Duration, share float64) {
	for {
		if w.isAlwaysResumed && c.plan.ResumeAfterFailure(c.now) {
			c.ledger.Resume()
		}
		sentAt := c.ledger.Admit(ledger.Query{Now: max(c.now, c.plan.GetDueTime()), Contract: &w.contract, Share: share}).At
		if sentAt >= testStart+until {
			c.now = max(c.now, testStart+until)
			return
		}
		id, at := random.Uint32(), sentAt+w.arrivalError.draw(random)
		c.ledger.AddRequest(id, sentAt, share)
		c.now = max(sentAt, at) + 200*time.Millisecond
		request := paidRequest{at: at, index: -1}
		if index := t.findVersion(at); w.holdTime > 0 && c.current != nil && c.current.Version == w.numberVersion(t, index) {
			heldTime := w.holdTime
			if index+1 < len(t.versions) {
				heldTime = min(heldTime, t.versions[index+1].visibleAt-at)
			}
			at, sentAt, c.now = at+heldTime, sentAt+heldTime, c.now+heldTime
		}
		readAt := at
		if w.cacheLifetime > 0 {
			readAt = at.Truncate(w.cacheLifetime)
		}
		if !w.outage.contains(at-testStart) && (w.failedFraction == 0 || random.Float64() >= w.failedFraction) {
			request.index = t.findVersion(readAt)
			if w.lag.contains(at - testStart) {
				request.index = t.findVersion(testStart+w.lag.from) - 1
				readAt = t.versions[request.index+1].visibleAt - time.Millisecond
			} else if random.Float64() < w.laggingFraction {
				readAt = t.versions[request.index].visibleAt - time.Millisecond
				request.index--
			}
		}
		switch {
		case random.Float64() < w.crashFraction:
			c.now += time.Second
		case request.index < 0:
			failure := Failure{At: sentAt, Random: random.Float64(), Share: share}
			c.ledger.Settle(id, sentAt, ledger.Answer{Kind: ledger.AnswerFailed})
			if c.plan.ObserveFailure(&c.ledger, failure); c.plan.GetFailureCount() > 1 {
				c.plan.DelayRetryOfOutage(sentAt)
			}
			c.plan.DelayRetry(&w.contract, &c.ledger, failure)
		default:
			request.isReported = true
			o := w.observe(c.current, t, request.index, sentAt, readAt, share)
			applyResponse(&w.contract, &c.plan, &c.ledger, id, &o)
			c.current = o.Current
		}
		t.requests = append(t.requests, request)
		c.handOver(w.clockError.draw(random))
	}
}

// applyResponse enters o in plan and l, as each member does.
func applyResponse(contract *record.Contract, plan *Plan, l *ledger.Ledger, id uint32, o *Observation) Pool {
	observed := *o
	observed.Version = cmp.Or(o.Version, ledger.ComputeKey(contract, o.Current))
	l.AddRequest(id, o.ServedAt, o.Share)
	answer, pooled := plan.Observe(contract, l, &observed)
	l.Settle(id, o.ServedAt, answer)
	plan.Schedule(contract, l, &observed)
	return pooled
}

func (c *component) handOver(clockError time.Duration) {
	var w wire.Writer
	c.plan.Encode(&w, c.now)
	c.ledger.Encode(&w, c.now)
	r := wire.Reader{Bytes: w.Bytes}
	c.plan.Decode(&r, c.now+clockError)
	if c.ledger.Decode(&r, c.now+clockError); r.HasFailed || len(r.Bytes) > 0 {
		panic("an encoded round does not decode")
	}
}

func (w *world) numberVersion(t *trace, index int) uint64 {
	if w.getVersionNumber != nil {
		return w.getVersionNumber(index, t.versions[index].slotAt)
	}
	return uint64(index + 1)
}

func toProviderTime(at wire.Time) int64 { return (at + providerOffset).Milliseconds() }

func (w *world) observe(previous *record.Record, t *trace, index int, sentAt, readAt wire.Time, share float64) Observation {
	v, contract := t.versions[index], &w.contract
	fetched := &record.Record{Version: w.numberVersion(t, index), PublishedAt: toProviderTime(v.visibleAt)}
	binary.BigEndian.PutUint32(fetched.Hash[:], uint32(index))
	o := Observation{
		Previous: previous, Current: fetched, Version: ledger.ComputeKey(contract, fetched), ServedAt: sentAt, LeaseAt: sentAt,
		FreshGap: testFreshGap, Budget: testBudget, Share: share, Terms: w.terms,
	}
	if w.reportsSlot {
		fetched.PublishedAt = toProviderTime(v.slotAt)
	}
	if w.hidesPublishTime {
		fetched.PublishedAt = 0
	}
	if contract.Timing == record.TimingHint {
		fetched.NextAt = toProviderTime(v.slotAt + w.interval.until)
		if next := t.versions[index+1].slotAt; next-v.slotAt <= w.interval.until {
			fetched.NextAt = toProviderTime(next)
		}
	}
	if w.cacheLifetime > 0 {
		o.HasAge, o.Age, o.MaxAge = true, (sentAt - readAt).Truncate(time.Second), w.cacheLifetime
	}
	if w.reportsTime {
		fetched.AsOf, o.HasClock, o.ClockOffset = toProviderTime(readAt), true, providerOffset
		o.LeaseAt = max(readAt, v.visibleAt+max(contract.MinInterval, contract.Period-contract.Jitter))
	}
	switch order := fetched.Compare(previous); {
	case order == 0:
		o.Verdict = record.VerdictSame
	case order < 0:
		o.Verdict, o.Current = record.VerdictLagging, previous
	}
	return o
}

// findVersion returns the index of the version that is current at at.
func (t *trace) findVersion(at wire.Time) int {
	return sort.Search(len(t.versions), func(index int) bool { return t.versions[index].visibleAt > at }) - 1
}

func (t *trace) countIn(s span) (requestCount, updateCount int) {
	findRequest := func(at wire.Time) int {
		return sort.Search(len(t.requests), func(index int) bool { return t.requests[index].at >= testStart+at })
	}
	return findRequest(s.until) - findRequest(s.from), t.findVersion(testStart+s.until) - t.findVersion(testStart+s.from)
}

func (t *trace) getCost(s span) float64 {
	requestCount, updateCount := t.countIn(s)
	return float64(requestCount) / float64(max(updateCount, 1))
}

// countMaxPerVersion returns the most requests for one version in 10 minutes, whether or not their fetchers survived.
// One that has failed counts toward the version that was current.
func (t *trace) countMaxPerVersion() (maxCount int) {
	times := map[int][]wire.Time{}
	for _, r := range t.requests {
		if r.index < 0 {
			r.index = t.findVersion(r.at)
		}
		times[r.index] = append(slices.DeleteFunc(times[r.index], func(at wire.Time) bool { return r.at-at >= ledger.Window }), r.at)
		maxCount = max(maxCount, len(times[r.index]))
	}
	return maxCount
}

// listDelays returns, in ascending order, the time from each version in s to the request that found it or a later one.
func (t *trace) listDelays(s span) (delays []time.Duration) {
	next := 0
	for index, v := range t.versions {
		for next < len(t.requests) && (t.requests[next].index < index || !t.requests[next].isReported) {
			next++
		}
		if !s.contains(v.visibleAt - testStart) {
			continue
		}
		if next == len(t.requests) {
			delays = append(delays, wire.Never)
		} else {
			delays = append(delays, t.requests[next].at-v.visibleAt)
		}
	}
	slices.Sort(delays)
	return delays
}

// findWorstWindow returns the start of the 10 minutes within s in which the requests of all traces exceed 1.5 per update most, and that excess.
func findWorstWindow(s span, traces ...*trace) (worstFrom time.Duration, maxExcess float64) {
	type step struct {
		from   time.Duration
		change float64
	}
	var steps []step
	addEvent := func(at wire.Time, weight float64) {
		steps = append(steps, step{max(at-testStart-ledger.Window+1, s.from), weight}, step{max(at-testStart+1, s.from), -weight})
	}
	for _, t := range traces {
		for _, r := range t.requests {
			addEvent(r.at, 1)
		}
		for _, v := range t.versions {
			addEvent(v.visibleAt, -1.5)
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.from, b.from) })
	excess, maxExcess := 0.0, math.Inf(-1)
	for index, current := range steps[:len(steps)-1] {
		if excess += current.change; excess > maxExcess && steps[index+1].from > current.from && current.from+ledger.Window <= s.until {
			worstFrom, maxExcess = current.from, excess
		}
	}
	return worstFrom, maxExcess
}
