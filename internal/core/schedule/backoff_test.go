package schedule

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// K21. Duplicates and a probe have used five requests of a new feed's version, and a lagging replica has answered the last.
func TestBackoffStartsWhenTheVersionIsExpectedAndNotAtItsProbe(t *testing.T) {
	const probe = 5 * second
	contract := record.Contract{Timing: record.TimingHint, MaxInterval: 12 * second}
	plan := Plan{overdueAt: testStart - probe, lateCount: 1, phase: phase{isKnown: true, expectedAt: testStart, probe: probe}}
	o := Observation{Verdict: record.VerdictSame, ServedAt: testStart, Share: 1}
	q := ledger.Quota{Limit: ledger.MaxRequestsPerVersion, RemainingCount: 3, RenewedAt: testStart - probe + ledger.Window, IsNewFeed: true}
	if delay := plan.backOff(&contract, &o, q) - o.ServedAt; delay > 10*time.Second {
		t.Errorf("the next request is due after %v, expected at most 10s", delay)
	}
}
