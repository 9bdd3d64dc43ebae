package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestHeldResponseIsRequestedAgainOnceItCanStartAnEpoch(t *testing.T) {
	contract := &record.Contract{Timing: record.TimingSampled, Period: time.Second}
	var plan Plan
	var l ledger.Ledger
	o := Observation{Verdict: record.VerdictNew, Current: &record.Record{Version: 1000}, ServedAt: time.Hour, Budget: 1.4, Share: 1}
	var gaps []time.Duration
	for id := range uint32(4) {
		applyResponse(contract, &plan, &l, id+1, &o)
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
	var l ledger.Ledger
	o := Observation{Verdict: record.VerdictNew, Current: &record.Record{Version: 1}, ServedAt: time.Hour, MaxAge: time.Minute, Budget: 1.4, Share: 1}
	for id := range uint32(2) {
		applyResponse(contract, &plan, &l, id+1, &o)
		o.Verdict, o.Previous, o.ServedAt = record.VerdictSame, o.Current, o.ServedAt+minRetryDelay
	}
	if gap := plan.GetDueTime() - o.ServedAt; gap > contract.Period {
		t.Errorf("the next request is due in %v, expected at most %v", gap, contract.Period)
	}
}
