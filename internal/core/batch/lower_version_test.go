package batch

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// checkDueTimeAfterBurst makes a request that is slightly too early for the next version, on one half of a split.
// requestCount further requests, as from a merge with the other half, have returned version. The feed must be due within a period.
func checkDueTimeAfterBurst(t *testing.T, version uint64, requestCount int) {
	const period = 12 * time.Second
	contract := record.Contract{Timing: record.TimingDeclared, Period: period, HasReorgs: true}
	m := newModel(1, contract, func(_, version int) time.Duration {
		if version == observedVersion-1 {
			return time.Hour
		}
		return period
	})
	item := m.table.ListItems()[0]
	for item.known == nil || item.known.Version < observedVersion {
		m.run(50*time.Millisecond, nil)
	}
	m.share, m.now = 0.5, item.Plan.GetOverdueTime()+10*time.Millisecond
	other := item.Ledger
	m.duplicate(item)
	returned := item.Ledger.GetVersion() + ledger.Key(version-observedVersion)
	for range requestCount {
		m.requestCount, m.now = m.requestCount+1, m.now+300*time.Millisecond
		other.AddRequest(uint32(m.requestCount), m.now, m.share)
		other.Settle(uint32(m.requestCount), m.now, ledger.Answer{Kind: ledger.AnswerKnown, Version: returned})
	}
	item.Ledger.MergeRequests(&other, m.now)
	if delay := item.getDueTime(1) - m.now; delay > period {
		t.Errorf("the next request is due in %v, expected at most %v", delay, period)
	}
}

func TestRequestsForALowerVersionDoNotChargeTheKnownOneForASplit(t *testing.T) {
	for requestCount := 1; requestCount <= 6; requestCount++ {
		checkDueTimeAfterBurst(t, observedVersion-1, requestCount)
	}
}

func TestSevenRequestsForALowerVersionLeaveOneToFindTheNext(t *testing.T) {
	checkDueTimeAfterBurst(t, observedVersion-1, 7)
}

func TestMergedRequestsOfAnotherSideAreNotChargedAgain(t *testing.T) {
	checkDueTimeAfterBurst(t, observedVersion, 4)
}
