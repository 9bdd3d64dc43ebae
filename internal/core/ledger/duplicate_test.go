package ledger

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestDuplicateRequestDoesNotStopAFeedOnASmallSide(t *testing.T) {
	const share, foundAt = 0.3, time.Hour
	var l Ledger
	request := func(id uint32, at wire.Time, kind AnswerKind) {
		l.AddRequest(id, at, share)
		l.Settle(id, at, Answer{Kind: kind, Version: 5, UpdateCount: 1, PublishedAfter: foundAt})
	}
	request(1, foundAt, AnswerNew)
	request(2, foundAt+300*time.Millisecond, AnswerKnown)
	if at := admit(&l, foundAt+testPeriod, &declaredContract, share); at != foundAt+testPeriod {
		t.Errorf("the next version may be requested %v late, expected on time", at-foundAt-testPeriod)
	}
	request(3, foundAt+testPeriod, AnswerKnown)
	if at := admit(&l, foundAt+testPeriod, &declaredContract, share); at < foundAt+Window {
		t.Errorf("a stalled feed may be requested again after %v, expected %v", at-foundAt, Window)
	}
}
