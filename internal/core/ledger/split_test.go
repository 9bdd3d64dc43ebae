package ledger

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func addAnswer(l *Ledger, id uint32, at time.Duration, share float64, kind AnswerKind, version Key) {
	l.AddRequest(id, at, share)
	l.Settle(id, at, Answer{Kind: kind, Version: version, UpdateCount: 1, PublishedAfter: at})
}

func TestMergeWithASideAtAnEarlierVersionEndsTheChargeForUnseenRequests(t *testing.T) {
	const start = time.Hour
	contract := &record.Contract{Timing: record.TimingDeclared, Period: 4 * time.Second}
	for name, test := range map[string]struct {
		otherAnswerAt          time.Duration
		expectedRemainingCount int
	}{"lagging side": {start + 6*time.Second, 6}, "ledger from before the version": {start + 2*time.Second, 1}} {
		var small, large Ledger
		addAnswer(&large, 1, start, 1, AnswerNew, 1)
		small = large
		addAnswer(&large, 2, test.otherAnswerAt, 0.7, AnswerKnown, 1)
		addAnswer(&small, 3, start+4*time.Second, 0.3, AnswerNew, 2)
		addAnswer(&small, 4, start+15*time.Second, 0.3, AnswerKnown, 2)
		now := start + time.Minute
		small.Merge(&large, now)
		if count := small.CountRemainingRequests(now, contract, 1); count != test.expectedRemainingCount {
			t.Errorf("%s: %d requests remain, expected %d", name, count, test.expectedRemainingCount)
		}
	}
}
