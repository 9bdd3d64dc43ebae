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
