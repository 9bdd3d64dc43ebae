package ledger

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestOneSlowRequestAmongCrashedOnesDoesNotDelayTheNext(t *testing.T) {
	const startAt, step = time.Hour, 500 * time.Millisecond
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}
	for slowCount := range hedgedCount + 1 {
		var l Ledger
		for index := range hedgedCount {
			id := uint32(index + 1)
			if l.AddRequest(id, startAt+time.Duration(index)*step, 1); index < slowCount {
				l.MarkSlow(id)
			}
		}
		if isDelayed, expected := l.GetRetryTime(contract) > startAt+hedgedCount*step, slowCount > 1; isDelayed != expected {
			t.Errorf("%d of %d unanswered requests are slow: the next is delayed = %t, expected %t", slowCount, hedgedCount, isDelayed, expected)
		}
	}
}
