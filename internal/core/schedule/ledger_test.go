package schedule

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
		at := f.ledger.GetNextRequestTime(due, &declaredContract, share)
		if at > due {
			liveTime = min(liveTime, due-start)
		}
		if at > start+duration {
			f.now = start + duration
			return requestCount, liveTime
		}
		version := int(at / testPeriod)
		f.ledger.AddRequest(uint32(version), at, share)
		f.ledger.Settle(uint32(version), at, Answer{Kind: AnswerNew, UpdateCount: version - f.version, Spacing: testPeriod, PublishedAfter: wire.Time(version) * testPeriod})
		f.now, f.version = at, version
		requestCount++
	}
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
	}{{1, costWindow, costWindow}, {0.7, costWindow, costWindow}, {0.3, 100 * time.Second, 150 * time.Second}, {0.12, 0, testPeriod}} {
		for _, age := range []time.Duration{160 * time.Second, time.Hour} {
			var f punctualFeed
			f.run(age, 1)
			requestCount, liveTime := f.run(costWindow, test.share)
			if liveTime < test.minLive || liveTime > test.maxLive {
				t.Errorf("share %v at age %v: live for %v, expected %v to %v", test.share, age, liveTime, test.minLive, test.maxLive)
			}
			if limit := 1.5 * test.share * float64(costWindow/testPeriod); float64(requestCount) > limit {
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
		if _, liveTime := f.run(2*costWindow, 1); liveTime != 2*costWindow {
			t.Errorf("after a split of %v: a request was delayed after %v", split, liveTime)
		}
	}
}

func TestUnansweredRequestsCountUntilTheVersionIsReplaced(t *testing.T) {
	for _, test := range []struct {
		contract record.Contract
		minSpan  time.Duration
		maxSpan  time.Duration
	}{{declaredContract, testPeriod, 2 * testPeriod}, {record.Contract{}, costWindow, costWindow + 3*time.Minute}} {
		var f punctualFeed
		f.run(time.Hour, 1)
		var times []wire.Time
		for id := range uint32(12) {
			f.now = f.ledger.GetNextRequestTime(f.now+100*time.Millisecond, &test.contract, 1)
			f.ledger.AddRequest(1e6+id, f.now, 1)
			times = append(times, f.now)
		}
		if span := times[MaxRequestsPerVersion] - times[0]; span < test.minSpan || span > test.maxSpan {
			t.Errorf("contract %+v: 9 requests in %v, expected %v to %v", test.contract, span, test.minSpan, test.maxSpan)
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

func TestDuplicateRequestDoesNotStopAFeedOnASmallSide(t *testing.T) {
	const share, foundAt = 0.3, time.Hour
	var l Ledger
	request := func(id uint32, at wire.Time, kind AnswerKind) {
		l.AddRequest(id, at, share)
		l.Settle(id, at, Answer{Kind: kind, UpdateCount: 1, PublishedAfter: foundAt})
	}
	request(1, foundAt, AnswerNew)
	request(2, foundAt+300*time.Millisecond, AnswerSame)
	if at := l.GetNextRequestTime(foundAt+testPeriod, &declaredContract, share); at != foundAt+testPeriod {
		t.Errorf("the next version may be requested %v late, expected on time", at-foundAt-testPeriod)
	}
	request(3, foundAt+testPeriod, AnswerSame)
	if at := l.GetNextRequestTime(foundAt+testPeriod, &declaredContract, share); at < foundAt+costWindow {
		t.Errorf("a stalled feed may be requested again after %v, expected %v", at-foundAt, costWindow)
	}
}

func TestUnansweredRequestDoesNotShortenTheBackoff(t *testing.T) {
	var f punctualFeed
	f.run(time.Hour, 1)
	f.ledger.AddRequest(1e6, f.ledger.foundAt+500*time.Millisecond, 1)
	now := f.ledger.foundAt + time.Second
	if remaining := f.ledger.getQuota(now, &declaredContract, 1).renewedAt - now; remaining < costWindow {
		t.Errorf("the version's requests must last for %v, expected at least %v", remaining, costWindow)
	}
}

func TestEarlyRequestsLeaveOneForTheNextVersion(t *testing.T) {
	for _, share := range []float64{1, 0.9, 0.6, 0.4} {
		f := punctualFeed{}
		f.run(time.Minute, 1)
		foundAt, at := f.ledger.foundAt, f.ledger.foundAt
		for id := uint32(1000); at < foundAt+testPeriod; id++ {
			if at = f.ledger.GetNextRequestTime(at+100*time.Millisecond, &declaredContract, share); at < foundAt+testPeriod {
				f.ledger.AddRequest(id, at, share)
				f.ledger.Settle(id, at, Answer{Kind: AnswerSame})
			}
		}
		if at != foundAt+testPeriod {
			t.Errorf("share %v: the next request is allowed %v after the version was found, expected %v", share, at-foundAt, testPeriod)
		}
	}
}

func TestAddAnswersCountsTheRequestWithWhichAnotherSideFoundTheVersion(t *testing.T) {
	contract, start := &record.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}, wire.Time(time.Hour)
	var early, late Ledger
	early.Settle(1, start, Answer{Kind: AnswerNew, UpdateCount: 1})
	// The other side finds the previous version at the same time, and this one later.
	late.Settle(2, start, Answer{Kind: AnswerNew, UpdateCount: 1})
	late.Settle(3, start+2*time.Second, Answer{Kind: AnswerNew, UpdateCount: 1})
	now := start + 3*time.Second
	late.Merge(&early, now)
	for range 2 {
		if late.AddAnswers(&early, now); late.CountRemainingRequests(now, contract, 1) != MaxRequestsPerVersion-2 {
			t.Errorf("%d requests remain, expected 6", late.CountRemainingRequests(now, contract, 1))
		}
	}
}

func TestMergedDuplicateIsForgivenOnlyAtALimitOfTwo(t *testing.T) {
	const foundAt = time.Hour
	var first, second Ledger
	first.Settle(1, foundAt, Answer{Kind: AnswerNew, UpdateCount: 1})
	second.Settle(2, foundAt+300*time.Millisecond, Answer{Kind: AnswerNew, UpdateCount: 1})
	first.Merge(&second, foundAt+time.Second)
	first.AddAnswers(&second, foundAt+time.Second)
	for share, expected := range map[float64]int{0.3: 1, 0.4: 1, 1: 6} {
		if count := first.getQuota(foundAt+2*testPeriod, &declaredContract, share).remainingCount; count != expected {
			t.Errorf("%d requests remain at a share of %v, expected %d", count, share, expected)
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
