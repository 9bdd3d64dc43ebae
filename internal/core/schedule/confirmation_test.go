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
