package schedule

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// countRequestsOfCrashingFetchers returns the number of requests in 5 minutes for a version that stops after answerCount early answers.
func countRequestsOfCrashingFetchers(answerCount int) int {
	var l Ledger
	l.Settle(0, testStart, Answer{Kind: AnswerNew, UpdateCount: 1})
	count := 1
	for ; count < answerCount; count++ {
		l.Settle(uint32(count), testStart+time.Duration(count)*100*time.Millisecond, Answer{Kind: AnswerSame})
	}
	for now := testStart + testPeriod; now < testStart+5*time.Minute; now += 5 * time.Second {
		if max(l.GetLostRequestsEnd(now, &declaredContract), l.GetVersionLimitEnd(&declaredContract, 1)) <= now {
			l.AddRequest(uint32(count), now, 1)
			count++
		}
	}
	return count
}

func TestLostRequestsAfterTwoAnswersKeepTheVersionLimit(t *testing.T) {
	if count := countRequestsOfCrashingFetchers(2); count != MaxRequestsPerVersion {
		t.Errorf("the version had %d requests, expected %d", count, MaxRequestsPerVersion)
	}
}

func TestLostRequestsAfterManyAnswersKeepTheVersionLimit(t *testing.T) {
	knownbug.ExpectFailure(t, "K15", "requests, expected at most 8", func(t *testing.T) {
		if count := countRequestsOfCrashingFetchers(5); count > MaxRequestsPerVersion {
			t.Errorf("the version had %d requests, expected at most 8", count)
		}
	})
}

// resume-1. The first version after a hang is returned once more, just after its contract says that it is replaced.
func TestOneLateAnswerAfterAHangDoesNotStopAFeed(t *testing.T) {
	knownbug.ExpectFailure(t, "resume-1 (late answer)", "expected at most 1m", func(t *testing.T) {
		var l Ledger
		l.Settle(100, testStart, Answer{Kind: AnswerNew, UpdateCount: 1})
		for index, seconds := range []time.Duration{4, 7, 10, 18, 35, 68} {
			l.AddRequest(uint32(200+index), testStart+seconds*time.Second, 1)
			l.MarkSlow(uint32(200 + index))
		}
		foundAt := testStart + 100*time.Second
		l.Settle(101, foundAt, Answer{Kind: AnswerNew, UpdateCount: 1, PublishedAfter: foundAt - testPeriod})
		now := foundAt + getLongestInterval(&declaredContract) + 100*time.Millisecond
		l.Settle(102, now, Answer{Kind: AnswerSame})
		if delay := l.GetNextRequestTime(now, &declaredContract, 1) - now; delay > time.Minute {
			t.Errorf("the next request waits for %v, expected at most 1m", delay)
		}
	})
}

// resume-1. The requests of a hang come from a ledger that has the same answer 0.6 s later.
func TestRequestsOfAHangFromAnotherLedgerAreNotLost(t *testing.T) {
	var l Ledger
	l.Settle(100, testStart, Answer{Kind: AnswerNew, UpdateCount: 1})
	for id := range uint32(6) {
		l.AddRequest(200+id, testStart+600*time.Millisecond, 1)
	}
	now := testStart + 2*testPeriod
	l.AddRequest(101, now, 1)
	if end := l.GetLostRequestsEnd(now, &declaredContract); end > now {
		t.Errorf("the next request waits for %v, expected no delay", end-now)
	}
}

// buildLedgerAfterHang returns a ledger whose version, which has no publish time, was found at foundAt after six unanswered requests.
func buildLedgerAfterHang() (l Ledger, foundAt wire.Time) {
	l.Settle(100, testStart, Answer{Kind: AnswerNew, UpdateCount: 1})
	for index, seconds := range []time.Duration{4, 7, 10, 18, 35, 68} {
		l.AddRequest(uint32(200+index), testStart+seconds*time.Second, 1)
		l.MarkSlow(uint32(200 + index))
	}
	foundAt = testStart + 100*time.Second
	l.Settle(101, foundAt, Answer{Kind: AnswerNew, UpdateCount: 1, PublishedAfter: testStart})
	return l, foundAt
}

// resume-1
func TestRequestsOfAHangCountOnlyTowardTheVersionThatEndedIt(t *testing.T) {
	l, foundAt := buildLedgerAfterHang()
	if count := l.CountRequests(foundAt, &declaredContract); count != 7 {
		t.Errorf("the first version counts %d requests, expected 7", count)
	}
	now := foundAt + testPeriod
	l.Settle(102, now, Answer{Kind: AnswerNew, UpdateCount: 1, PublishedAfter: foundAt})
	if count := l.CountRequests(now, &declaredContract); count != 1 {
		t.Errorf("the second version counts %d requests, expected 1", count)
	}
}

// resume-1. A member of a group restores its ledger from the end of a hang, and merges one with a later answer.
func TestLaterAnswerOfAGroupRemovesTheRequestsOfAHang(t *testing.T) {
	l, foundAt := buildLedgerAfterHang()
	later, now := l, foundAt+3*testPeriod
	later.SettleBatch(102, now, 1, time.Second)
	l.Merge(&later, now)
	l.RemoveEarlierHang()
	if delay := l.GetNextRequestTime(now, &declaredContract, 1) - now; delay > testPeriod {
		t.Errorf("the next request waits for %v, expected at most %v", delay, testPeriod)
	}
}
