package schedule

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// The credit of versions that nobody has watched is dated back, and would leave the window before a debit for all of them.
func TestResultAfterAGapOffersOneVersionsSaving(t *testing.T) {
	contract, l := &record.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}, &ledger.Ledger{}
	o := &Observation{ServedAt: time.Hour, Share: 1, Budget: testBudget, FreshGap: testFreshGap, Terms: Terms{TakenFraction: 1}}
	l.AddRequest(1, o.ServedAt, 1)
	transfer, pooled := new(pace).addUpdates(contract, &cadence{}, l, o, 60, 0)
	if saving := o.Budget - 1; pooled.Offered != saving || transfer != -saving {
		t.Errorf("a result with 60 updates offers %.2f and is debited %.2f, expected %.2f each", pooled.Offered, -transfer, saving)
	}
}

func TestBlindFeedUsesAGrantFromItsSecondVersion(t *testing.T) {
	w := newIrregularWorld(record.TimingNone, 2*second, 12*second).withClock()
	w.terms = Terms{GrantFactor: 2, MaxTransferRate: 1}
	for seed := range uint64(8) {
		run := w.run(seed)
		for index := 1; run.requests[index].at < testStart+2*minute; index++ {
			earlier, gap := run.requests[index-1], run.requests[index].at-run.requests[index-1].at
			// The lease of a version that the earlier request has found can start up to MinInterval later.
			limit := testFreshGap + 100*millisecond
			if index == 1 || run.requests[index-2].index != earlier.index {
				limit += w.contract.MinInterval
			}
			if earlier.index > run.requests[0].index+1 && gap > limit {
				t.Fatalf("seed %d: request %d follows the last after %v, expected at most %v", seed, index, gap, limit)
			}
		}
	}
}
