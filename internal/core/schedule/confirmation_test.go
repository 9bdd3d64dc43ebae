package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestHeldResponseIsRequestedAgainOnceItCanStartAnEpoch(t *testing.T) {
	contract := &record.Contract{Timing: record.TimingSampled, Period: time.Second}
	var plan Plan
	var ledger Ledger
	o := Observation{Verdict: record.VerdictNew, Current: &record.Record{Version: 1000}, ServedAt: time.Hour, Budget: 1.4, Share: 1}
	var gaps []time.Duration
	for id := range uint32(4) {
		ledger.AddRequest(id+1, o.ServedAt, 1)
		plan.Observe(contract, &ledger, id+1, &o)
		gaps = append(gaps, plan.GetDueTime()-o.ServedAt)
		o.Verdict, o.Previous, o.ServedAt = record.VerdictHeld, o.Current, plan.GetDueTime()
	}
	if expected := []time.Duration{time.Second, 0, 0, record.ContradictionTime + minRetryDelay}; !slices.Equal(gaps, expected) {
		t.Errorf("the gaps between requests are %v, expected %v", gaps, expected)
	}
}

func TestUnchangedConfirmationDoesNotWaitForMaxAge(t *testing.T) {
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}
	var plan Plan
	var ledger Ledger
	o := Observation{Verdict: record.VerdictNew, Current: &record.Record{Version: 1}, ServedAt: time.Hour, MaxAge: time.Minute, Budget: 1.4, Share: 1}
	for id := range uint32(2) {
		ledger.AddRequest(id+1, o.ServedAt, 1)
		plan.Observe(contract, &ledger, id+1, &o)
		o.Verdict, o.Previous, o.ServedAt = record.VerdictSame, o.Current, o.ServedAt+minRetryDelay
	}
	if gap := plan.GetDueTime() - o.ServedAt; gap > contract.Period {
		t.Errorf("the next request is due in %v, expected at most %v", gap, contract.Period)
	}
}

func TestRequestCountsTowardTheVersionThatItReturned(t *testing.T) {
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 3 * time.Second}
	var ledger Ledger
	first, second := ComputeVersionTag(1), ComputeVersionTag(2)
	for index, step := range []struct {
		kind          AnswerKind
		tag           VersionTag
		expectedCount int
	}{
		{AnswerNew, ComputeVersionTag(25), 7}, {AnswerSame, first, 7}, {AnswerSame, first, 6}, {AnswerSame, 0, 6},
		{AnswerSame, first, 5}, {AnswerSame, second, 5}, {AnswerNew, second, 6},
	} {
		now := time.Hour + time.Duration(index)*time.Second
		ledger.Settle(uint32(index+1), now, Answer{Kind: step.kind, Tag: step.tag})
		var w wire.Writer
		ledger.Encode(&w, now)
		ledger.Decode(&wire.Reader{Bytes: w.Bytes}, now)
		if count := ledger.CountRemainingRequests(now, contract, 1); count != step.expectedCount {
			t.Errorf("%d requests remain after answer %d, expected %d", count, index, step.expectedCount)
		}
	}
}

// newLedgerWithDeficit returns a ledger that has just found a version at foundAt, and has spent its surplus in a split.
func newLedgerWithDeficit(foundAt wire.Time) *Ledger {
	var ledger Ledger
	for index := range 40 {
		id, at := uint32(100+index), foundAt-time.Duration(39-index)*3*time.Second
		ledger.AddRequest(id, at, 0.25)
		ledger.Settle(id, at, Answer{Kind: AnswerNew, UpdateCount: 1, PublishedAfter: at})
	}
	return &ledger
}

func TestFeedInDeficitRepeatsARequestAfterASplitPromptly(t *testing.T) {
	const foundAt = time.Hour
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 3 * time.Second}
	for name, test := range map[string]struct {
		answers  []Answer
		expected time.Duration
	}{
		"a held version":         {[]Answer{{Kind: AnswerSame, Tag: 1}}, 0},
		"two held versions":      {[]Answer{{Kind: AnswerSame, Tag: 1}, {Kind: AnswerSame, Tag: 2}}, 0},
		"three held versions":    {[]Answer{{Kind: AnswerSame, Tag: 1}, {Kind: AnswerSame, Tag: 2}, {Kind: AnswerSame, Tag: 3}}, 18 * time.Second},
		"a request without news": {[]Answer{{Kind: AnswerFailed}}, 4500 * time.Millisecond},
		"the known version":      {[]Answer{{Kind: AnswerSame}}, 32 * time.Second},
	} {
		// The split allows no request for 70 s.
		ledger, now := newLedgerWithDeficit(foundAt), foundAt+70*time.Second
		for index, answer := range test.answers {
			ledger.Settle(uint32(index+1), now, answer)
		}
		if delay := ledger.GetNextRequestTime(now, contract, 1) - now; (delay - test.expected).Abs() > searchStep {
			t.Errorf("after %s the next request waits %v, expected %v", name, delay, test.expected)
		}
	}
}
