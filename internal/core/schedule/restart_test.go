package schedule

import (
	"testing"
	"time"
)

func TestRestoredRequestsAreCountedOnce(t *testing.T) {
	const foundAt = time.Hour
	buildLedger := func(firstID uint32, times ...time.Duration) (l Ledger) {
		answer := Answer{Kind: AnswerNew, UpdateCount: 1}
		for index, at := range times {
			l.Settle(firstID+uint32(index), foundAt+at, answer)
			answer = Answer{Kind: AnswerSame}
		}
		return l
	}
	firstRun, secondRun := buildLedger(100, 0, 4*second, 8*second, 22*second), buildLedger(200, minute, minute+4*second)
	estimate := EstimateLedger(4, foundAt, foundAt+22*second, nil)
	for name, test := range map[string]struct {
		own      Ledger
		restored []Ledger
		expected int
	}{
		"an earlier run":                 {secondRun, []Ledger{firstRun, firstRun}, 6},
		"an estimate of an earlier run":  {secondRun, []Ledger{estimate, estimate}, 6},
		"an estimate and then its run":   {secondRun, []Ledger{estimate, firstRun}, 6},
		"a run and then its estimate":    {secondRun, []Ledger{firstRun, estimate}, 6},
		"an estimate of the current run": {firstRun, []Ledger{estimate}, 4},
	} {
		for index := range test.restored {
			test.own.AddRestoredAnswers(&test.restored[index], foundAt+2*minute)
		}
		if count := test.own.CountAnswers(foundAt + 2*minute); count != test.expected {
			t.Errorf("%s: the ledger has %d answers, expected %d", name, count, test.expected)
		}
	}
}

func TestRestoredRequestsOfCrashedFetchersReachTheLimit(t *testing.T) {
	const foundAt = time.Hour
	var own Ledger
	own.Settle(100, foundAt, Answer{Kind: AnswerNew, UpdateCount: 1})
	common, now := own, foundAt+minute
	for index := range MaxRequestsPerVersion - 1 {
		restored := common
		restored.AddRequest(uint32(200+index), foundAt+testPeriod+time.Duration(index)*second, 1)
		if !own.AddRestoredAnswers(&restored, now) || own.AddRestoredAnswers(&restored, now) {
			t.Fatalf("request %d was not added exactly once", index)
		}
	}
	if end := own.GetLostRequestsEnd(now, &declaredContract); end != foundAt+entryLifetime {
		t.Errorf("a request is allowed %v after the version was found, expected %v", end-foundAt, entryLifetime)
	}
}
