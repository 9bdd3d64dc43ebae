package priority

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	testProvider Provider = 2
	modelStep             = 20 * time.Millisecond
	// modelDelay is the time from a count to the Controller, and again from there to the feeds.
	modelDelay = 2
)

type modelFeed struct {
	watcherCount      float64
	period            time.Duration
	answeredAt, dueAt wire.Time
	pacer             Pacer
	requestCount      int
}

// model runs periodic feeds against a provider with a token bucket, and a Controller behind a delay.
type model struct {
	now                          wire.Time
	feeds                        []*modelFeed
	limits                       Limits
	rateLimit, tokenCount        float64
	controller                   *Controller
	usages                       [modelDelay + 1]Usage
	thresholds                   [modelDelay + 1]Thresholds
	requestCount, throttledCount int
	optionalCount, updateCount   int
	random                       *rand.Rand
}

func newModel() *model {
	return &model{now: time.Hour, rateLimit: 1e6, limits: Limits{OptionalBudget: 1}, controller: NewController(&Thresholds{}, 0), random: rand.New(rand.NewPCG(1, 2))}
}

// addFeeds adds count feeds with periods of 2 to 12 s.
func (m *model) addFeeds(count int, countWatchers func(rank int) float64) []*modelFeed {
	for index := range count {
		period := 2*time.Second + time.Duration(m.random.Int64N(int64(10*time.Second)))
		m.feeds = append(m.feeds, &modelFeed{watcherCount: countWatchers(index + 1), period: period, answeredAt: m.now, dueAt: m.now + time.Duration(m.random.Int64N(int64(period)))})
	}
	return m.feeds[len(m.feeds)-count:]
}

func (m *model) run(duration time.Duration) {
	m.requestCount, m.throttledCount, m.optionalCount, m.updateCount = 0, 0, 0, 0
	for _, f := range m.feeds {
		f.requestCount = 0
	}
	for end := m.now + duration; m.now < end; m.now += modelStep {
		m.tokenCount = min(m.tokenCount+m.rateLimit*modelStep.Seconds(), m.rateLimit)
		for index, f := range m.feeds {
			m.runFeed(wire.FeedID(index), f)
		}
		if m.now%time.Second == 0 {
			computed := m.controller.Update(&m.usages[modelDelay], time.Second, m.limits)
			copy(m.usages[1:], m.usages[:])
			copy(m.thresholds[:], m.thresholds[1:])
			m.usages[0], m.thresholds[modelDelay] = Usage{}, computed
		}
	}
}

func (m *model) runFeed(id wire.FeedID, f *modelFeed) {
	usage, applied := &m.usages[0], m.thresholds[0].Get(testProvider)
	threshold := max(applied.Throttle, m.thresholds[0].Cap)
	allowedAt := f.pacer.GetAllowedTime(Input{id, uint64(f.answeredAt), m.now, f.answeredAt, f.dueAt, ComputeGap(threshold, f.watcherCount)})
	if m.now < max(f.dueAt, allowedAt) {
		return
	}
	value := f.watcherCount * (m.now - f.answeredAt).Seconds()
	if allowedAt != 0 {
		value = min(value, threshold)
	}
	usage.AddRequired(testProvider, value, threshold)
	usage.Add(testProvider, Requests, 1)
	usage.Add(testProvider, UnbatchedRequests, 1)
	m.requestCount++
	if f.answeredAt = m.now; m.tokenCount < 1 {
		usage.Add(testProvider, Throttled, 1)
		m.throttledCount, f.dueAt = m.throttledCount+1, m.now+time.Second
		return
	}
	m.tokenCount, m.updateCount, f.requestCount = m.tokenCount-1, m.updateCount+1, f.requestCount+1
	f.dueAt = m.now + f.period
	usage.Add(testProvider, Served, 1)
	usage.Add(testProvider, UnbatchedUpdates, 1)
	usage.Add(testProvider, Offered, 0.43)
	usage.AddCandidate(testProvider, f.watcherCount)
	if ComputeLevel(f.watcherCount, id, int64(m.now/time.Minute)) >= applied.OptionalLevel {
		usage.Add(testProvider, Requests, 1)
		usage.Add(testProvider, Optional, 1)
		m.requestCount, m.optionalCount = m.requestCount+1, m.optionalCount+1
	}
}

// getFetchedFraction returns the part of their versions that feeds were served in the last run, which took duration.
func getFetchedFraction(feeds []*modelFeed, duration time.Duration) float64 {
	var fetched, published float64
	for _, f := range feeds {
		fetched, published = fetched+float64(f.requestCount), published+duration.Seconds()/f.period.Seconds()
	}
	return fetched / published
}

func countZipfWatchers(rank int) float64 { return math.Ceil(4000 / float64(rank)) }

func countOneWatcher(int) float64 { return 1 }

func TestLeastWatchedFeedsSlowDownUntilTheProviderStopsRefusing(t *testing.T) {
	m := newModel()
	m.rateLimit = 40
	prices, wallets := m.addFeeds(40, countZipfWatchers), m.addFeeds(1000, countOneWatcher)
	m.run(30 * time.Second)
	m.run(2 * time.Minute)
	if rate, refused := float64(m.requestCount)/120, float64(m.throttledCount)/float64(m.requestCount); rate < 36 || rate > 46 || refused > 0.1 {
		t.Errorf("%.1f requests per second, of which %.3f were refused; expected 36 to 46, and at most 0.1", rate, refused)
	}
	if fraction := getFetchedFraction(prices, 2*time.Minute); fraction < 0.97 {
		t.Errorf("the popular feeds fetched %.3f of their versions, expected at least 0.97", fraction)
	}
	m.rateLimit = 1e6
	m.run(time.Minute)
	if m.run(time.Minute); getFetchedFraction(wallets, time.Minute) < 0.97 || m.thresholds[0].IsPacing() {
		t.Errorf("a minute after the limit ended, the other feeds fetched %.3f of their versions", getFetchedFraction(wallets, time.Minute))
	}
}

func TestCapHoldsInEveryMinute(t *testing.T) {
	for _, test := range []struct{ feedCount, perMinute int }{{5, 30}, {20, 60}, {200, 100}, {200, 1500}, {1000, 3000}} {
		m := newModel()
		m.limits = Limits{RequestRate: float64(test.perMinute) / 60, OptionalBudget: 1.25}
		feeds := m.addFeeds(test.feedCount, countZipfWatchers)
		m.run(90 * time.Second)
		for range 4 {
			if m.run(time.Minute); math.Abs(float64(m.requestCount-test.perMinute)) > max(0.1*float64(test.perMinute), 4) {
				t.Errorf("%+v: %d requests in a minute", test, m.requestCount)
			}
		}
		if first, last := getFetchedFraction(feeds[:2], time.Minute), getFetchedFraction(feeds[len(feeds)/2:], time.Minute); first <= last {
			t.Errorf("%+v: the most watched feeds fetched %.2f of their versions, and the others %.2f", test, first, last)
		}
	}
}

func TestCapAboveTheDemandSlowsNothing(t *testing.T) {
	m := newModel()
	m.limits = Limits{RequestRate: 45, OptionalBudget: 1.25}
	feeds := m.addFeeds(200, countZipfWatchers)
	m.run(time.Minute)
	if m.run(3 * time.Minute); getFetchedFraction(feeds, 3*time.Minute) < 0.99 || m.requestCount > 45*180 {
		t.Errorf("%d requests fetched %.3f of the versions", m.requestCount, getFetchedFraction(feeds, 3*time.Minute))
	}
}

func TestOptionalRequestsUseTheBudget(t *testing.T) {
	for name, countWatchers := range map[string]func(int) float64{"zipf": countZipfWatchers, "equal": func(int) float64 { return 100 }} {
		for _, budget := range []float64{1, 1.1, 1.25} {
			m := newModel()
			m.limits.OptionalBudget = budget
			m.addFeeds(100, countWatchers)
			m.run(10 * time.Minute)
			if cost := float64(m.requestCount) / float64(m.updateCount); cost > budget || cost < budget-0.04 {
				t.Errorf("%s: %.3f requests per update with a budget of %v", name, cost, budget)
			}
		}
	}
}

func TestBlindFeedsComeBeforeAllButTheTopOptionalRequests(t *testing.T) {
	for requestCount, expected := range map[float64]float64{100: 100 * TopFraction, 150: 0} {
		c := NewController(&Thresholds{}, 0)
		var usage Usage
		for counter, amount := range map[Counter]float64{Requests: requestCount, UnbatchedRequests: requestCount, UnbatchedUpdates: 100, Offered: 40, Demanded: 30} {
			usage.Add(testProvider, counter, amount)
		}
		const candidateCount = 10
		for range candidateCount {
			usage.AddCandidate(testProvider, 1000)
		}
		var computed Thresholds
		for range 60 {
			computed = c.Update(&usage, time.Second, Limits{OptionalBudget: 1.5})
		}
		if rate := candidateCount * max(float64(getLevelBin(1000)+1)-float64(computed.Get(testProvider).OptionalLevel), 0); math.Abs(rate-expected) > 0.01 {
			t.Errorf("100 updates with %v required requests get %v optional ones, expected %v", requestCount, rate, expected)
		}
	}
}

func TestNewControllerContinuesFromItsPredecessor(t *testing.T) {
	m := newModel()
	m.limits.RequestRate = 20
	m.addFeeds(500, countZipfWatchers)
	m.run(2 * time.Minute)
	for range 6 {
		m.controller = NewController(&m.thresholds[0], 0)
		if m.run(20 * time.Second); m.requestCount < 340 || m.requestCount > 460 {
			t.Errorf("%d requests in the 20 s after a change, expected about 400", m.requestCount)
		}
	}
}

func TestPacerReleasesNoBurstWhenTheGapShrinks(t *testing.T) {
	var pacer Pacer
	start := pacer.GetAllowedTime(Input{1, 0, time.Hour, time.Hour, time.Hour, 40 * time.Second})
	getWait := func(elapsed, gap time.Duration) time.Duration {
		return pacer.GetAllowedTime(Input{1, 0, start + elapsed, start, start, gap}) - start
	}
	whole := getWait(0, 40*time.Second)
	if wait := getWait(whole/2, 20*time.Second); (wait - whole*3/4).Abs() > time.Millisecond {
		t.Errorf("a wait of %v whose second half goes twice as fast takes %v", whole, wait)
	}
	if wait := getWait(whole*5/8, 0); wait != whole*5/8 {
		t.Errorf("the wait takes %v, expected it to end with the threshold after %v", wait, whole*5/8)
	}
}

func TestOneLiarDoesNotChangeTheAuditsVerdict(t *testing.T) {
	for _, test := range []struct {
		honest, forged Report
		isAllowed      bool
	}{
		{Report{200, 100, 2, 0, 0, 4}, Report{1e5, 1e5, 1, 1, 1, 1e4}, false},
		{Report{200, 100, 2, 3, 6.7, 4}, Report{1e5, 1e5, 1, 1, 1, 1e4}, false},
		{Report{200, 100, 2, 3, 6.3, 4}, Report{1e9, 1e5, 8, 40, 40, 1e4}, true},
		{Report{120, 100, 1.2, 6.7, 9, 4}, Report{1e5, 1e5, 1, 1, 1, 1e4}, false},
		{Report{120, 100, 1.2, 6.3, 9, 4}, Report{1e9, 1e5, 8, 40, 40, 1e4}, true},
	} {
		var audit Audit
		for sender := range wire.PeerID(8) {
			audit.AddReport(sender, test.honest, time.Hour)
		}
		for range 100 {
			audit.AddReport(9, test.forged, time.Hour)
		}
		if cost := audit.BuildReport(false, time.Hour).Cost; audit.AllowsOptional(6.5, true, time.Hour) != test.isAllowed || math.Abs(cost-test.honest.Cost) > 0.15 {
			t.Errorf("%+v: the estimate is %v, and the verdict %v", test, cost, !test.isAllowed)
		}
	}
}

func TestRoutersBelowARelayThatHidesWatchersDoNotLowerTheLevel(t *testing.T) {
	var audit Audit
	for sender := range wire.PeerID(voterCount) {
		report := Report{Cost: 1, MinLevel: 6.7, FeedCount: 6}
		if sender < 9 {
			report.MinLevel = 1.7
		}
		audit.AddReport(sender, report, time.Hour)
	}
	if level := audit.GetMinLevel(false, time.Hour); level != 6.7 {
		t.Errorf("the level is %v with 9 of %d routers misled, expected 6.7", level, voterCount)
	}
}

func TestNewControllerNoticesAHaltAtOnce(t *testing.T) {
	var thresholds Thresholds
	run := func(seconds int, stoppedCount float64) {
		c := NewController(&thresholds, 0)
		for range seconds {
			var usage Usage
			usage.Add(testProvider, Requests, 40)
			usage.Add(testProvider, Stopped, stoppedCount)
			computed, w := c.Update(&usage, time.Second, Limits{OptionalBudget: 1}), wire.Writer{}
			computed.Encode(&w)
			thresholds = DecodeThresholds(&wire.Reader{Bytes: w.Bytes})
		}
	}
	run(120, 0.5)
	if run(30, 0.5); thresholds.HasHalt() {
		t.Fatal("a new controller takes the usual rate for a halt")
	}
	if run(4, 10); thresholds.Get(testProvider).Halt.Stage != HaltOngoing {
		t.Errorf("the halt is %+v, expected it to be ongoing", thresholds.Get(testProvider).Halt)
	}
	next := NewController(&thresholds, time.Minute).Update(&Usage{}, time.Second, Limits{OptionalBudget: 1})
	if age := next.Get(testProvider).Halt.Age; age <= time.Minute {
		t.Errorf("the halt has lasted %v, expected it to include the minute without a controller", age)
	}
}

func TestMinLevelLeavesOptionalRequestsToThreeTenthsOfTheUpdates(t *testing.T) {
	for name, test := range map[string]struct {
		feeds    []WatchedFeed
		expected Level
	}{
		"one feed is no sample":             {[]WatchedFeed{{6, 1, 1}}, 0},
		"equal feeds take turns":            {[]WatchedFeed{{6, 1, 1}, {6, 0.5, 0.5}, {6, 2, 2}}, 6.7},
		"a rare feed stands for many":       {[]WatchedFeed{{16, 1, 1}, {15, 1, 1}, {14, 1, 1}, {6, 1, 1}}, 6.705},
		"a slow feed pays for few requests": {[]WatchedFeed{{7, 1, 1}, {6, 0.125, 0.125}}, 7.625},
		"all fit":                           {[]WatchedFeed{{7, 1, 0.25}, {6, 1, 0.25}}, 1},
	} {
		if level := FindMinLevel(test.feeds, MaxOptionalFraction); math.Abs(float64(level-test.expected)) > 0.001 {
			t.Errorf("%s: the level is %v, expected %v", name, level, test.expected)
		}
	}
}

func FuzzDecodedMessagesKeepTheControllerFinite(f *testing.F) {
	var usage Usage
	usage.Add(testProvider, Throttled, 1e30)
	usage.AddRequired(testProvider, 1, 1e30)
	var w wire.Writer
	usage.Encode(&w)
	f.Add(w.Bytes, []byte{0xff, 0x7f, 0xff, 0x7f, 1, 0, 0, 0, 2, 0, 1, 1, 1, 1, 1})
	f.Fuzz(func(t *testing.T, encodedUsage, encodedThresholds []byte) {
		decoded, previous := DecodeUsage(&wire.Reader{Bytes: encodedUsage}), DecodeThresholds(&wire.Reader{Bytes: encodedThresholds})
		c := NewController(&previous, 0)
		for range 20 {
			computed := c.Update(&decoded, time.Second, Limits{RequestRate: 1, OptionalBudget: 1.25})
			var w wire.Writer
			computed.Encode(&w)
			r := wire.Reader{Bytes: w.Bytes}
			if DecodeThresholds(&r); r.HasFailed || !(computed.Cap <= maxThreshold) || math.IsNaN(computed.RequestRate) {
				t.Fatalf("got %+v", computed)
			}
		}
	})
}
