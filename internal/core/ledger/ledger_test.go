package ledger

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const testPeriod = 5 * time.Second

var declaredContract = record.Contract{Timing: record.TimingDeclared, Period: testPeriod}

// punctualFeed requests each version of declaredContract as soon as its ledger allows.
type punctualFeed struct {
	ledger  Ledger
	now     wire.Time
	version int
}

// run returns the number of requests in duration, and the time until the first one that was delayed.
func (f *punctualFeed) run(duration time.Duration, share float64) (requestCount int, liveTime time.Duration) {
	start := f.now
	liveTime = duration
	for {
		due := max(wire.Time(f.version+1)*testPeriod, f.now)
		at := admit(&f.ledger, due, &declaredContract, share)
		if at > due {
			liveTime = min(liveTime, due-start)
		}
		if at > start+duration {
			f.now = start + duration
			return requestCount, liveTime
		}
		version := int(at / testPeriod)
		f.ledger.AddRequest(uint32(version), at, share)
		f.ledger.Settle(uint32(version), at, Answer{Kind: AnswerNew, Version: Key(version), UpdateCount: version - f.version, Spacing: testPeriod, PublishedAfter: wire.Time(version) * testPeriod})
		f.now, f.version = at, version
		requestCount++
	}
}

func admit(l *Ledger, now wire.Time, contract *record.Contract, share float64) wire.Time {
	return l.Admit(Query{Now: now, Contract: contract, Share: share}).At
}

func copyThroughWire(t *testing.T, l *Ledger, stamp wire.Time, clockError time.Duration) *Ledger {
	t.Helper()
	var w wire.Writer
	l.Encode(&w, stamp)
	r, decoded := wire.Reader{Bytes: w.Bytes}, &Ledger{}
	if decoded.Decode(&r, stamp+clockError); r.HasFailed || len(r.Bytes) != 0 {
		t.Fatalf("decoding %x failed or left %d bytes", w.Bytes, len(r.Bytes))
	}
	return decoded
}

func TestShareLimitsHowLongAFeedStaysLive(t *testing.T) {
	for _, test := range []struct {
		share            float64
		minLive, maxLive time.Duration
	}{{1, Window, Window}, {0.7, Window, Window}, {0.3, 100 * time.Second, 150 * time.Second}, {0.12, 0, testPeriod}} {
		for _, age := range []time.Duration{160 * time.Second, time.Hour} {
			var f punctualFeed
			f.run(age, 1)
			requestCount, liveTime := f.run(Window, test.share)
			if liveTime < test.minLive || liveTime > test.maxLive {
				t.Errorf("share %v at age %v: live for %v, expected %v to %v", test.share, age, liveTime, test.minLive, test.maxLive)
			}
			if limit := 1.5 * test.share * float64(Window/testPeriod); float64(requestCount) > limit {
				t.Errorf("share %v at age %v: %d requests, expected at most %v", test.share, age, requestCount, limit)
			}
		}
	}
}

func TestFeedIsLiveWhenItsShareReturns(t *testing.T) {
	for split := time.Minute; split < 25*time.Minute; split += 37 * time.Second {
		var f punctualFeed
		f.run(time.Hour, 1)
		f.run(split, 0.3)
		f.run(testPeriod, 1)
		if _, liveTime := f.run(2*Window, 1); liveTime != 2*Window {
			t.Errorf("after a split of %v: a request was delayed after %v", split, liveTime)
		}
	}
}

func TestUnansweredRequestsCountForTheWholeWindow(t *testing.T) {
	for _, contract := range []record.Contract{declaredContract, {}} {
		var f punctualFeed
		f.run(time.Hour, 1)
		times := []wire.Time{f.ledger.foundAt}
		for id := range uint32(MaxRequestsPerVersion) {
			f.now = admit(&f.ledger, f.now+100*time.Millisecond, &contract, 1)
			f.ledger.AddRequest(1e6+id, f.now, 1)
			times = append(times, f.now)
		}
		if span := times[MaxRequestsPerVersion] - times[0]; span < Window || span > Window+time.Minute {
			t.Errorf("contract %+v: 9 requests in %v, expected 10m to 11m", contract, span)
		}
	}
}

func TestMergeCountsEachRequestOnce(t *testing.T) {
	var f punctualFeed
	f.run(time.Hour+59*time.Second, 1)
	first, second := f.ledger, f.ledger
	first.AddRequest(1, f.now, 1)
	second.AddRequest(2, f.now, 0.5)
	expected := f.ledger.getBalance(f.now) - 3*requestCost
	for index := range 200 {
		clockError := time.Duration(index%7-3) * 30 * time.Millisecond
		first.Merge(copyThroughWire(t, &second, f.now, clockError), f.now)
		second.Merge(copyThroughWire(t, &first, f.now, clockError), f.now)
	}
	if first.getBalance(f.now) != expected || second.getBalance(f.now) != expected {
		t.Errorf("balances are %d and %d, expected %d", first.getBalance(f.now), second.getBalance(f.now), expected)
	}
}

func TestMergeOfTwoSidesChargesTheEstimateForAllSidesOnce(t *testing.T) {
	var f punctualFeed
	f.run(time.Hour, 1)
	first, second := f.ledger, f.ledger
	first.AddRequest(1, f.now, 0.25)
	second.AddRequest(2, f.now, 0.25)
	expected := f.ledger.getBalance(f.now) - 5*requestCost
	if first.Merge(&second, f.now); first.getBalance(f.now) != expected {
		t.Errorf("the balance is %d, expected %d", first.getBalance(f.now), expected)
	}
}

// The second member's request has no result yet when the first finds the version.
func TestLateResultAddsItsRequestToTheExcessOnce(t *testing.T) {
	var f punctualFeed
	f.run(time.Hour, 1)
	l, at, version := &f.ledger, f.now, f.ledger.version
	for id := uint32(1e6); id < 1e6+6; id += 2 {
		at, version = at+testPeriod, version+1
		l.AddRequest(id, at, 1)
		l.AddRequest(id+1, at, 1)
		l.Settle(id, at, Answer{Kind: AnswerNew, Version: version, UpdateCount: 1, Spacing: testPeriod, PublishedAfter: at})
		l.Settle(id+1, at, Answer{Kind: AnswerKnown, Version: version})
	}
	// The last duplicate counts when its version is replaced.
	if expected := 2 * (2*requestCost - creditPerUpdate); l.window.excess.amount != expected {
		t.Errorf("the excess is %d, expected %d", l.window.excess.amount, expected)
	}
}

func TestQuietFeedsRequestsLeaveTheBalanceAtTheirOwnTimes(t *testing.T) {
	var f punctualFeed
	f.run(time.Hour, 1)
	for id := range uint32(4) {
		f.ledger.AddRequest(1e6+id, f.now+time.Second, 1)
	}
	// A merge with a ledger that started later has this effect.
	f.ledger.window.add(f.now+2*bucketLength, bucket{spending: 4 * requestCost})
	if balance := f.ledger.getBalance(f.now + time.Second + requestLifetime); balance != 0 {
		t.Errorf("the balance is %d after all requests have expired, expected 0", balance)
	}
}

func TestObserverWithoutAShareDoesNotInflateAnotherPeersRequests(t *testing.T) {
	var observer, fetchingTab Ledger
	for id := range uint32(4) {
		at := time.Hour + wire.Time(id)*testPeriod
		observer.AddRequest(id, at, 0)
		fetchingTab.AddRequest(id, at, 1)
	}
	now := time.Hour + 4*testPeriod
	expected := fetchingTab.getBalance(now)
	if fetchingTab.Merge(&observer, now); fetchingTab.getBalance(now) != expected {
		t.Errorf("the balance is %d after the merge, expected %d", fetchingTab.getBalance(now), expected)
	}
}

func TestUnansweredRequestDoesNotShortenTheBackoff(t *testing.T) {
	var f punctualFeed
	f.run(time.Hour, 1)
	f.ledger.AddRequest(1e6, f.ledger.foundAt+500*time.Millisecond, 1)
	now := f.ledger.foundAt + time.Second
	if remaining := f.ledger.GetQuota(now, &declaredContract, 1).RenewedAt - now; remaining < Window {
		t.Errorf("the version's requests must last for %v, expected at least %v", remaining, Window)
	}
}

func TestEarlyRequestsLeaveOneForTheNextVersion(t *testing.T) {
	for _, share := range []float64{1, 0.9, 0.6, 0.4} {
		f := punctualFeed{}
		f.run(time.Minute, 1)
		foundAt, at := f.ledger.foundAt, f.ledger.foundAt
		for id := uint32(1000); at < foundAt+testPeriod; id++ {
			if at = admit(&f.ledger, at+100*time.Millisecond, &declaredContract, share); at < foundAt+testPeriod {
				f.ledger.AddRequest(id, at, share)
				f.ledger.Settle(id, at, Answer{Kind: AnswerKnown, Version: f.ledger.version})
			}
		}
		if at != foundAt+testPeriod {
			t.Errorf("share %v: the next request is allowed %v after the version was found, expected %v", share, at-foundAt, testPeriod)
		}
	}
}

func TestMergeCountsTheRequestWithWhichAnotherSideFoundTheVersion(t *testing.T) {
	const start = time.Hour
	var early, late Ledger
	early.Settle(1, start, Answer{Kind: AnswerNew, Version: 2, UpdateCount: 1})
	// The other side finds the previous version at the same time, and this one later.
	late.Settle(2, start, Answer{Kind: AnswerNew, Version: 1, UpdateCount: 1})
	late.Settle(3, start+2*time.Second, Answer{Kind: AnswerNew, Version: 2, UpdateCount: 1})
	now := start + 3*time.Second
	for range 2 {
		if late.Merge(&early, now); late.CountRequests(now) != 2 {
			t.Errorf("the version has %d requests, expected 2", late.CountRequests(now))
		}
	}
}

// A member of a group returns after 8 minutes, in which it has heard of no request or update.
func TestMergeTakesTheCreditThatPaidForMissedRequests(t *testing.T) {
	var f punctualFeed
	f.run(time.Hour, 1)
	returning := f.ledger
	f.run(8*time.Minute, 1)
	ownBalance := returning.getBalance(f.now)
	returning.Merge(copyThroughWire(t, &f.ledger, f.now, 0), f.now)
	// The bucket in which it left has only part of the credit.
	minBalance := ownBalance - cost(bucketLength/testPeriod)*requestCost
	if balance := returning.getBalance(f.now); balance > ownBalance || balance < minBalance {
		t.Errorf("the balance is %d, expected %d to %d", balance, minBalance, ownBalance)
	}
}

func TestRequestCountsTowardTheVersionThatItReturned(t *testing.T) {
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 3 * time.Second}
	var l Ledger
	const known, first, second = 25, 1, 2
	for index, step := range []struct {
		kind          AnswerKind
		version       Key
		expectedCount int
	}{
		{AnswerNew, known, 7}, {AnswerHeld, first, 7}, {AnswerHeld, first, 6}, {AnswerKnown, known, 6},
		{AnswerHeld, first, 5}, {AnswerHeld, second, 5}, {AnswerNew, second, 6},
	} {
		now := time.Hour + time.Duration(index)*time.Second
		l.Settle(uint32(index+1), now, Answer{Kind: step.kind, Version: step.version})
		var w wire.Writer
		l.Encode(&w, now)
		l.Decode(&wire.Reader{Bytes: w.Bytes}, now)
		if count := l.CountRemainingRequests(now, contract, 1); count != step.expectedCount {
			t.Errorf("%d requests remain after answer %d, expected %d", count, index, step.expectedCount)
		}
	}
}

// newLedgerWithDeficit returns a ledger that has just found a version at foundAt, and has spent its surplus in a split.
func newLedgerWithDeficit(foundAt wire.Time) *Ledger {
	var l Ledger
	for index := range 40 {
		id, at := uint32(100+index), foundAt-time.Duration(39-index)*3*time.Second
		l.AddRequest(id, at, 0.25)
		l.Settle(id, at, Answer{Kind: AnswerNew, Version: Key(id), UpdateCount: 1, PublishedAfter: at})
	}
	l.hasMergedSides = true
	return &l
}

func TestFeedInDeficitRepeatsARequestAfterASplitPromptly(t *testing.T) {
	const foundAt = time.Hour
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 3 * time.Second}
	for name, test := range map[string]struct {
		answers  []Answer
		expected time.Duration
	}{
		"a held version":         {[]Answer{{Kind: AnswerHeld, Version: 1}}, 0},
		"two held versions":      {[]Answer{{Kind: AnswerHeld, Version: 1}, {Kind: AnswerHeld, Version: 2}}, 0},
		"three held versions":    {[]Answer{{Kind: AnswerHeld, Version: 1}, {Kind: AnswerHeld, Version: 2}, {Kind: AnswerHeld, Version: 3}}, 18 * time.Second},
		"a request without news": {[]Answer{{Kind: AnswerFailed}}, 4500 * time.Millisecond},
		"the known version":      {[]Answer{{Kind: AnswerKnown, Version: 139}}, 32 * time.Second},
	} {
		// The split allows no request for 70 s.
		l, now := newLedgerWithDeficit(foundAt), foundAt+70*time.Second
		for index, answer := range test.answers {
			l.Settle(uint32(index+1), now, answer)
		}
		if delay := admit(l, now, contract, 1) - now; (delay - test.expected).Abs() > searchStep {
			t.Errorf("after %s the next request waits %v, expected %v", name, delay, test.expected)
		}
	}
}
