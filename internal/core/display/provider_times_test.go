package display_test

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const (
	// faultStart is the time from the first subscription to a timesCase's fault.
	faultStart = 30 * time.Second
	// timesRunTime is the time from the start of the fault to the end of the run, and finalWindow the last part of it.
	timesRunTime, finalWindow = 200 * time.Second, 60 * time.Second
)

// timesCase is a provider with a version every interval, whose times or responses can be wrong.
// Its functions take the time since the start of the fault, and may be nil.
type timesCase struct {
	contract core.Contract
	interval time.Duration
	// fields has a letter for each time in a response: p for PublishedAt, a for AsOf, n for NextAt and d for Date.
	fields    string
	blockTime time.Duration
	// getDelay delays the version of one slot.
	getDelay      func(elapsed time.Duration) time.Duration
	getClockError func(elapsed time.Duration) time.Duration
	// getLag is that of the replica. getCacheAge also applies to Date.
	getLag, getCacheAge func(elapsed time.Duration) time.Duration
	editResult          func(elapsed time.Duration, result *driver.FetchResult)
	// deviceError is how far the devices' wall clocks are ahead.
	deviceError time.Duration
	// firstDeviceError is added to it for the first watcher.
	firstDeviceError time.Duration
	// maxExcess is how late a stale mark may be, and minFinalLive the least live fraction in finalWindow.
	maxExcess    time.Duration
	minFinalLive float64
	// maxFinalLive may be nil.
	maxFinalLive *float64
}

func during(duration, value time.Duration) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration {
		if elapsed < 0 || elapsed >= duration {
			return 0
		}
		return value
	}
}

func returnAlways(value time.Duration) func(time.Duration) time.Duration {
	return func(time.Duration) time.Duration { return value }
}

func returnUntilFault(value time.Duration) func(time.Duration) time.Duration {
	return func(elapsed time.Duration) time.Duration { return value - during(time.Hour, value)(elapsed) }
}

func getElapsedTime(elapsed time.Duration) time.Duration { return max(elapsed, 0) }

// run requires the limits of c for a source of the given kind: "unsigned", "signed", "batched" or "private".
func (c timesCase) run(t *testing.T, kind string) {
	n := coretest.NewNetwork(t, 0)
	n.Now, n.AllowsNewEpochs = time.Hour, true
	n.Grow(4)
	faultAt := (n.Now + faultStart).Truncate(c.interval)
	evaluate := func(function func(time.Duration) time.Duration, at core.Time) time.Duration {
		if function == nil {
			return 0
		}
		return function(at - faultAt)
	}
	getPublishTime := func(index int64) core.Time {
		return core.Time(index)*c.interval + evaluate(c.getDelay, core.Time(index)*c.interval)
	}
	readClock := func(field string, at, stampedAt core.Time) int64 {
		if !strings.Contains(c.fields, field) {
			return 0
		}
		return coretest.Epoch + (at + evaluate(c.getClockError, stampedAt)).Milliseconds()
	}
	buildResult := func(name string) driver.FetchResult {
		generatedAt := n.Now - evaluate(c.getCacheAge, n.Now)
		readAt := generatedAt - evaluate(c.getLag, n.Now)
		index := int64(readAt / c.interval)
		if getPublishTime(index) > readAt {
			index--
		}
		publishedAt := getPublishTime(index)
		result := driver.FetchResult{
			Version: uint64(index), Content: fmt.Append(nil, index), PublishedAt: readClock("p", publishedAt, publishedAt), AsOf: readClock("a", readAt, readAt),
			NextAt: readClock("n", getPublishTime(index+1), publishedAt), Date: readClock("d", generatedAt, generatedAt) / 1000 * 1000, BlockTime: c.blockTime,
		}
		if c.blockTime != 0 {
			result.PublishedAt -= result.PublishedAt % 1000
		}
		if c.editResult != nil {
			c.editResult(n.Now-faultAt, &result)
		}
		if kind == "signed" {
			result.Signature = ed25519.Sign(coretest.ProviderKey, record.AppendStatement(nil, "times", name, result.Version, sha256.Sum256(result.Content), result.PublishedAt, result.AsOf, result.NextAt))
		}
		return result
	}
	n.Respond = func(descriptor *core.Descriptor) driver.FetchResult { return buildResult(descriptor.Name) }
	n.RespondToBatch = func(items []driver.FetchItem) (result driver.FetchResult) {
		for _, item := range items {
			result.Items = append(result.Items, buildResult(item.Parameter))
			result.Date = result.Items[0].Date
		}
		return result
	}
	descriptor, options, watchers := &core.Descriptor{Source: "times", Name: "a", Contract: c.contract}, driver.SubscribeOptions{}, n.Tabs
	switch kind {
	case "signed":
		descriptor.PublicKey = coretest.NewDescriptor("").PublicKey
	case "batched":
		descriptor.Batch.Limit, options.ResolveItem = 100, func(string) *core.Descriptor { return descriptor }
	case "private":
		options.IsPrivate, watchers = true, n.Tabs[:1]
	}
	var id core.FeedID
	for _, tab := range watchers {
		tab.Peer.Env.Options.WallClock = tab.Peer.Env.Options.WallClock.Add(c.deviceError + c.firstDeviceError*time.Duration(1-min(tab.Index, 1)))
		id = tab.Subscribe(descriptor, options)
	}
	const step = 100 * time.Millisecond
	var excess time.Duration
	var finalLive float64
	for end := faultAt + timesRunTime; n.Now < end; n.Run(step) {
		for _, tab := range watchers {
			value := tab.Values[id]
			if value.Record == nil || value.Status != driver.StatusLive {
				continue
			}
			var index int64
			if _, err := fmt.Sscan(string(value.Record.Content), &index); err != nil {
				t.Fatal(err)
			}
			if excess = max(excess, n.Now-getPublishTime(index+1)-driver.FreshnessBound); n.Now >= end-finalWindow {
				finalLive += float64(step) / float64(finalWindow) / float64(len(watchers))
			}
		}
	}
	t.Logf("late by %v, live for %.2f at the end, %d requests", excess, finalLive, len(n.RequestTimes))
	if c.maxFinalLive != nil && finalLive > *c.maxFinalLive {
		t.Errorf("the final live fraction is %.2f, expected at most %v", finalLive, *c.maxFinalLive)
	}
	if excess > c.maxExcess || !isLiveEnough(t, finalLive, c.minFinalLive) {
		t.Errorf("a mark was late by %v and the final live fraction is %.2f, expected at most %v and at least %v", excess, finalLive, c.maxExcess, c.minFinalLive)
	}
}

func runTimesCases(t *testing.T, cases map[string]timesCase, kinds ...string) {
	t.Parallel()
	for name, test := range cases {
		for _, kind := range kinds {
			if kind == "signed" && test.contract.IsUnversioned {
				continue
			}
			t.Run(name+", "+kind, func(t *testing.T) {
				t.Parallel()
				test.interval = cmp.Or(test.interval, test.contract.Period)
				test.run(t, kind)
			})
		}
	}
}

var (
	declaredContract    = core.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}
	slowContract        = core.Contract{Timing: record.TimingDeclared, Period: 12 * time.Second}
	hintContract        = core.Contract{Timing: record.TimingHint, MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}
	blindContract       = core.Contract{MinInterval: 2 * time.Second, MaxInterval: 12 * time.Second}
	sampledContract     = core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second}
	unversionedContract = core.Contract{Timing: record.TimingSampled, Period: 2 * time.Second, IsUnversioned: true}
)

func shiftPublishTime(getShift func(time.Duration) time.Duration) func(time.Duration, *driver.FetchResult) {
	return func(elapsed time.Duration, result *driver.FetchResult) {
		result.PublishedAt += getShift(elapsed).Milliseconds()
	}
}

func shiftHint(getShift func(time.Duration) time.Duration) func(time.Duration, *driver.FetchResult) {
	return func(elapsed time.Duration, result *driver.FetchResult) {
		result.NextAt += getShift(elapsed).Milliseconds()
	}
}

func TestHintThatIsAheadFreezesNoFeed(t *testing.T) {
	const interval = 4 * time.Second
	wrongHint, unbounded := shiftHint(during(6*time.Second, time.Hour)), core.Contract{Timing: record.TimingHint}
	runTimesCases(t, map[string]timesCase{
		"with as_of":                {contract: hintContract, interval: interval, fields: "pan", editResult: wrongHint, minFinalLive: 0.95},
		"without as_of":             {contract: hintContract, interval: interval, fields: "pn", editResult: wrongHint, minFinalLive: 0.8},
		"without a publish time":    {contract: hintContract, interval: interval, fields: "an", editResult: wrongHint, minFinalLive: 0.95},
		"without any other time":    {contract: hintContract, interval: interval, fields: "n", editResult: wrongHint, minFinalLive: 0.5},
		"always":                    {contract: hintContract, interval: interval, fields: "pan", editResult: shiftHint(returnAlways(time.Hour)), minFinalLive: 0.7},
		"no longest interval":       {contract: unbounded, interval: interval, fields: "pan", editResult: wrongHint, minFinalLive: 0.95},
		"as_of 300 ms behind":       {contract: hintContract, interval: 9 * time.Second, fields: "pan", editResult: func(_ time.Duration, result *driver.FetchResult) { result.AsOf -= 300 }, minFinalLive: 0.99},
		"publish times 1.5 s ahead": {contract: hintContract, interval: 12 * time.Second, fields: "pan", editResult: shiftPublishTime(returnAlways(1500 * time.Millisecond)), minFinalLive: 0.99},
		"a lead in the first response": {
			contract: hintContract, interval: 12 * time.Second, fields: "pan", getDelay: returnAlways(9 * time.Second), editResult: shiftPublishTime(returnAlways(2 * time.Second)), minFinalLive: 0.99,
		},
		"true hints of 5 minutes": {contract: unbounded, interval: 5 * time.Minute, fields: "pan", minFinalLive: 0.95},
	}, "unsigned", "signed", "batched", "private")
}

func TestPublishTimeThatIsAheadFreezesNoFeed(t *testing.T) {
	runTimesCases(t, map[string]timesCase{
		"always":              {contract: declaredContract, fields: "pa", editResult: shiftPublishTime(returnAlways(time.Hour)), minFinalLive: 0.4},
		"for 6 s":             {contract: declaredContract, fields: "pa", editResult: shiftPublishTime(during(6*time.Second, 40*time.Second)), minFinalLive: 0.95},
		"an hour for 6 s":     {contract: declaredContract, fields: "pa", editResult: shiftPublishTime(during(6*time.Second, time.Hour)), minFinalLive: 0.95},
		"timing none":         {contract: blindContract, interval: 4 * time.Second, fields: "pa", editResult: shiftPublishTime(during(6*time.Second, 40*time.Second)), minFinalLive: 0.7},
		"end of the interval": {contract: slowContract, fields: "pa", editResult: shiftPublishTime(returnAlways(12 * time.Second)), minFinalLive: 0.1},
	}, "unsigned", "signed", "batched", "private")
}

func TestStalledOrLaggingNodeOfAFastChainIsNotLive(t *testing.T) {
	const blockTime = 250 * time.Millisecond
	cases := map[string]timesCase{}
	for _, fields := range []string{"p", "pd"} {
		for name, test := range map[string]timesCase{
			"stalled":              {getLag: getElapsedTime, maxExcess: time.Second},
			"half speed":           {getLag: func(elapsed time.Duration) time.Duration { return getElapsedTime(elapsed) / 2 }, maxExcess: time.Second},
			"stalled from before":  {getLag: func(elapsed time.Duration) time.Duration { return elapsed + time.Minute }},
			"behind for a minute":  {getLag: during(time.Minute, 20*time.Second), minFinalLive: 0.99},
			"healthy":              {minFinalLive: 0.99},
			"healthy, fast device": {deviceError: 55 * time.Second, minFinalLive: 0.99},
			"healthy, slow device": {deviceError: -10 * time.Minute, minFinalLive: 0.99},
			"clock corrected":      {getClockError: returnUntilFault(10 * time.Second), minFinalLive: 0.99},
		} {
			test.contract, test.interval, test.fields, test.blockTime = sampledContract, blockTime, fields, blockTime
			cases[name+", "+fields] = test
		}
	}
	cases["10 minutes behind"] = timesCase{contract: sampledContract, interval: blockTime, fields: "pd", blockTime: blockTime, getLag: returnAlways(10 * time.Minute)}
	cases["Date, a device 10 minutes fast"] = timesCase{contract: sampledContract, interval: blockTime, fields: "pd", blockTime: blockTime, deviceError: 10 * time.Minute, minFinalLive: 0.99}
	idling, delayed := sampledContract, sampledContract
	idling.HasMaxLag, delayed.PublishDelay = true, 3*time.Second
	cases["blocks on demand, undeclared"] = timesCase{contract: sampledContract, interval: 20 * time.Second, fields: "pd", blockTime: blockTime, maxFinalLive: new(0.3)}
	cases["blocks on demand"] = timesCase{contract: idling, interval: 20 * time.Second, fields: "pd", blockTime: blockTime, minFinalLive: 0.99}
	cases["timestamps 3 s early"] = timesCase{contract: delayed, interval: time.Second, fields: "pd", blockTime: time.Second, editResult: shiftPublishTime(returnAlways(-3 * time.Second)), minFinalLive: 0.99}
	cases["blocks of 1.9 s"] = timesCase{contract: sampledContract, interval: 1900 * time.Millisecond, fields: "pd", blockTime: 1900 * time.Millisecond, minFinalLive: 0.99}
	runTimesCases(t, cases, "unsigned", "batched", "private")
}

func TestPublishTimesShowTheLagOfASampledSource(t *testing.T) {
	const interval = 300 * time.Millisecond
	runTimesCases(t, map[string]timesCase{
		"half speed":          {contract: sampledContract, interval: interval, fields: "p", getLag: func(elapsed time.Duration) time.Duration { return getElapsedTime(elapsed) / 2 }, maxExcess: 3 * time.Second},
		"behind for a minute": {contract: sampledContract, interval: interval, fields: "pd", getLag: during(time.Minute, 20*time.Second), minFinalLive: 0.99},
	}, "unsigned", "signed", "batched", "private")
}

// A relay could delay a signed feed without a longest interval for any time, so such a feed is not live while it rests.
func TestSampledSourceIsLiveWhileItRests(t *testing.T) {
	bounded := sampledContract
	bounded.MaxInterval = 130 * time.Second
	for name, contract := range map[string]core.Contract{"no longest interval": sampledContract, "a longest interval": bounded} {
		kinds := []string{"unsigned", "batched", "private"}
		if contract.MaxInterval != 0 {
			kinds = append(kinds, "signed")
		}
		t.Run(name, func(t *testing.T) {
			runTimesCases(t, map[string]timesCase{
				"times in whole minutes": {contract: contract, interval: 70 * time.Second, fields: "pd", minFinalLive: 0.99, editResult: func(_ time.Duration, result *driver.FetchResult) {
					result.PublishedAt -= result.PublishedAt % 60_000
				}},
				"rare changes": {contract: contract, interval: 70 * time.Second, fields: "pd", minFinalLive: 0.99},
			}, kinds...)
		})
	}
}

func TestOldDateIsAge(t *testing.T) {
	const interval = 400 * time.Millisecond
	getCycleAge := func(elapsed time.Duration) time.Duration { return (elapsed + time.Hour) % (20 * time.Second) }
	runTimesCases(t, map[string]timesCase{
		"frozen":              {contract: unversionedContract, interval: interval, fields: "d", getCacheAge: getElapsedTime, maxExcess: time.Second},
		"frozen, fast device": {contract: sampledContract, interval: interval, fields: "pd", getCacheAge: getElapsedTime, deviceError: time.Hour, maxExcess: time.Second},
		"frozen, slow device": {contract: sampledContract, interval: interval, fields: "pd", getCacheAge: getElapsedTime, deviceError: -time.Hour, maxExcess: time.Second},
		"frozen, timing none": {interval: 3 * time.Second, fields: "d", getCacheAge: getElapsedTime, maxExcess: time.Second},
		"kept for 20 s":       {contract: sampledContract, interval: interval, fields: "d", getCacheAge: getCycleAge, maxExcess: time.Second, minFinalLive: 0.05},
		"with as_of":          {contract: sampledContract, interval: interval, fields: "ad", getCacheAge: getCycleAge, maxExcess: time.Second, minFinalLive: 0.05},
		"an older copy": {contract: unversionedContract, interval: interval, fields: "d", getCacheAge: func(elapsed time.Duration) time.Duration {
			return getElapsedTime(elapsed) + during(time.Hour, 10*time.Second)(elapsed)
		}},
		"one fast gateway": {contract: unversionedContract, interval: interval, fields: "d", minFinalLive: 0.99, editResult: func(elapsed time.Duration, result *driver.FetchResult) {
			result.Date += during(2*time.Second, 5*time.Second)((elapsed + time.Hour) % (6 * time.Second)).Milliseconds()
		}},
		"no cache, fast device": {contract: unversionedContract, interval: interval, fields: "d", deviceError: 20 * time.Second, minFinalLive: 0.99},
		"one Date an hour ahead": {contract: sampledContract, interval: interval, fields: "d", minFinalLive: 0.99, deviceError: 20 * time.Second, editResult: func(elapsed time.Duration, result *driver.FetchResult) {
			result.Date += during(3*time.Second, time.Hour)(elapsed).Milliseconds()
		}},
	}, "unsigned", "signed", "batched", "private")
}

func TestSteadyLagBehindDateMakesNoMarkLate(t *testing.T) {
	cases := map[string]timesCase{}
	for _, lag := range []time.Duration{2 * time.Second, 3 * time.Second, 6 * time.Second} {
		cases[fmt.Sprint("sampled ", lag)] = timesCase{contract: core.Contract{Timing: record.TimingSampled, Period: 4 * time.Second}, interval: 400 * time.Millisecond, fields: "pad", getLag: returnAlways(lag)}
		cases[fmt.Sprint("none ", lag)] = timesCase{contract: blindContract, interval: 3700 * time.Millisecond, fields: "pad", getLag: returnAlways(lag)}
	}
	runTimesCases(t, cases, "unsigned", "signed", "batched", "private")
}

func TestLatePublicationDoesNotMoveTheSlots(t *testing.T) {
	contract, cases := core.Contract{Timing: record.TimingDeclared, Period: 40 * time.Second, Jitter: 200 * time.Millisecond}, map[string]timesCase{}
	for _, delay := range []time.Duration{3 * time.Second, 12 * time.Second, 25 * time.Second} {
		cases[fmt.Sprint("once by ", delay)] = timesCase{contract: contract, fields: "pa", getDelay: during(time.Second, delay), minFinalLive: 0.99}
		cases[fmt.Sprint("for good by ", delay)] = timesCase{contract: contract, fields: "pa", getDelay: during(time.Hour, delay), minFinalLive: 0.95}
		cases[fmt.Sprint("without as_of by ", delay)] = timesCase{contract: contract, fields: "p", getDelay: during(time.Second, delay)}
	}
	runTimesCases(t, cases, "unsigned", "signed", "batched", "private")
}

func TestFeedsAreLiveAfterTheProvidersClockIsCorrected(t *testing.T) {
	cases := map[string]timesCase{}
	for name, test := range map[string]timesCase{
		"declared":              {contract: declaredContract, fields: "pa"},
		"declared with Date":    {contract: declaredContract, fields: "pad"},
		"12 s":                  {contract: slowContract, fields: "pa"},
		"12 s with Date":        {contract: slowContract, fields: "pad"},
		"without as_of":         {contract: declaredContract, fields: "pd"},
		"sampled":               {contract: sampledContract, fields: "a"},
		"unversioned with Date": {contract: unversionedContract, fields: "ad"},
		"only Date":             {contract: unversionedContract, fields: "d"},
		"Date, a fast device":   {contract: sampledContract, fields: "ad", deviceError: 5 * time.Minute},
	} {
		for _, step := range []time.Duration{5 * time.Second, 10 * time.Second, 45 * time.Second} {
			test.minFinalLive, test.getClockError = 0.9, returnUntilFault(step)
			cases[fmt.Sprint(name, ", from the start by ", step)] = test
			test.getClockError = during(10*time.Second, step)
			cases[fmt.Sprint(name, ", for 10 s by ", step)] = test
		}
	}
	cases["a slow device, for 10 s"] = timesCase{contract: sampledContract, fields: "a", deviceError: -20 * time.Second, getClockError: during(10*time.Second, 10*time.Second), minFinalLive: 0.9}
	runTimesCases(t, cases, "unsigned", "signed", "batched", "private")
}

func TestLagThatBeginsIsNoCorrectionOfTheClock(t *testing.T) {
	lag := during(time.Hour, 10*time.Second)
	stall := func(elapsed time.Duration) time.Duration { return min(getElapsedTime(elapsed), 8*time.Second) }
	creep := func(elapsed time.Duration) time.Duration { return getElapsedTime(elapsed) / 10 }
	runTimesCases(t, map[string]timesCase{
		"sampled":                         {contract: sampledContract, interval: time.Second, fields: "a", getLag: lag},
		"unversioned with Date":           {contract: unversionedContract, interval: time.Second, fields: "ad", getLag: lag},
		"declared, as slow device":        {contract: declaredContract, fields: "pa", getLag: lag, deviceError: -10 * time.Second},
		"Date lags too":                   {contract: sampledContract, interval: time.Second, fields: "ad", getCacheAge: lag},
		"a delaying proxy":                {contract: sampledContract, interval: time.Second, fields: "ad", getCacheAge: stall},
		"a delaying proxy, a fast device": {contract: sampledContract, interval: time.Second, fields: "ad", getCacheAge: stall, deviceError: time.Minute},
		"a delaying proxy without as_of":  {contract: unversionedContract, interval: time.Second, fields: "d", getCacheAge: stall, maxExcess: time.Second},
		"a stall, one slow device":        {contract: unversionedContract, interval: time.Second, fields: "a", getLag: stall, firstDeviceError: -8 * time.Second},
		"a stall, slow devices":           {contract: sampledContract, interval: time.Second, fields: "a", getLag: stall, deviceError: -8 * time.Second},
		"a short recovery": {contract: unversionedContract, interval: time.Second, fields: "a", deviceError: -time.Second, getLag: func(elapsed time.Duration) time.Duration {
			return 70*time.Second - during(5*time.Second, 70*time.Second)(elapsed)
		}, maxExcess: 70 * time.Second, maxFinalLive: new(0.0)},
		"a growing lag, slow devices": {contract: sampledContract, interval: time.Second, fields: "a", getLag: creep, deviceError: -8 * time.Second},
	}, "unsigned", "signed", "batched", "private")
}

func TestAsOfInWholeSecondsMakesNoMarkLate(t *testing.T) {
	truncateAsOf := func(_ time.Duration, result *driver.FetchResult) { result.AsOf -= result.AsOf % 1000 }
	cases := map[string]timesCase{}
	for _, delay := range []time.Duration{300 * time.Millisecond, 800 * time.Millisecond} {
		cases[fmt.Sprint("stalled at phase ", delay)] = timesCase{contract: declaredContract, fields: "pa", getDelay: returnAlways(delay), editResult: truncateAsOf, getLag: getElapsedTime}
		cases[fmt.Sprint("healthy at phase ", delay)] = timesCase{contract: slowContract, fields: "pad", getDelay: returnAlways(delay), editResult: truncateAsOf, minFinalLive: 0.99}
	}
	runTimesCases(t, cases, "unsigned", "signed", "batched", "private")
}

func TestAsOfThatIsAheadCostsOnlyItsOwnVersion(t *testing.T) {
	// The fault is in the final window.
	shiftAsOf := func(elapsed time.Duration, result *driver.FetchResult) {
		result.AsOf += during(2*time.Second, 30*time.Second)(elapsed - timesRunTime + finalWindow).Milliseconds()
	}
	contract := core.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}
	runTimesCases(t, map[string]timesCase{
		"with Date":    {contract: contract, fields: "pad", editResult: shiftAsOf, minFinalLive: 0.9},
		"without Date": {contract: contract, fields: "pa", editResult: shiftAsOf, minFinalLive: 0.9},
	}, "unsigned", "signed", "batched", "private")
}

func TestSmallStepOfTheClockDoesNotExplainALagThatFollows(t *testing.T) {
	runTimesCases(t, map[string]timesCase{
		"4 s": {contract: sampledContract, interval: time.Second, fields: "pa", getClockError: returnUntilFault(4 * time.Second), getLag: func(elapsed time.Duration) time.Duration {
			return min(getElapsedTime(elapsed)/2, 15*time.Second)
		}},
	}, "unsigned", "signed", "batched", "private")
}
