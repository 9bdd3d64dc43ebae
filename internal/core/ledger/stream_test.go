package ledger

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestStreamInDeficitWaitsForVersionsThatPayForIt(t *testing.T) {
	var l Ledger
	query, openedCount := StreamQuery{Now: time.Hour, Share: 1, FeedCount: 3, RequestCount: 4}, 0
	for ; l.AdmitStream(query).At == query.Now; openedCount++ {
		l.ChargeStream(query.Now, 1, query.RequestCount, 0)
	}
	if openedCount*query.RequestCount != query.FeedCount*MaxRequestsPerVersion {
		t.Errorf("%d connections were allowed without an update", openedCount)
	}
	for overdueCount, isExpected := range []bool{false, false, false, true} {
		if query.OverdueCount = overdueCount; (l.AdmitStream(query).At == query.Now) != isExpected {
			t.Errorf("%d overdue versions: admission is not %t", overdueCount, isExpected)
		}
	}
	if query.Share = 0.1; l.AdmitStream(query).Reason != ReasonNoShare {
		t.Error("a side with a tenth of the share may open a connection")
	}
}

func TestMergedBalanceCountsEachRequestOnce(t *testing.T) {
	var holder, member Ledger
	now := time.Hour
	for ; now < time.Hour+15*time.Minute; now += time.Second {
		holder.ChargeStream(now, 1, 1, 1)
		var w wire.Writer
		holder.EncodeBalance(&w, now)
		// The member's conversion of the holder's times varies with the delay of each heartbeat.
		var received Ledger
		received.DecodeBalance(&wire.Reader{Bytes: w.Bytes}, now+now%(7*time.Second)/20)
		member.MergeBalance(&received, now+300*time.Millisecond)
	}
	if own, expected := member.window.getBalance(now, 0), holder.window.getBalance(now, 0); own > expected+requestCost || own < expected-requestCost {
		t.Errorf("the member's balance is %d, expected %d", own, expected)
	}
}
