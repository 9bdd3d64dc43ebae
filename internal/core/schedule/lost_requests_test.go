package schedule

import (
	"testing"
	"time"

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
