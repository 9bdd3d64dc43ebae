package ledger

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

func TestOptionalRequestThatFindsEachVersionCausesNoExcess(t *testing.T) {
	var l Ledger
	contract, now := &record.Contract{Timing: record.TimingDeclared, Period: 2 * time.Second}, time.Hour
	for version := uint32(1); version <= 100; version++ {
		now += contract.Period
		if version%2 == 0 {
			// Its announcement can precede or follow the other's result.
			l.AddRequest(2*version, now, 1)
		}
		l.AddOptionalRequest(2*version+1, now)
		l.Settle(2*version+1, now+80*time.Millisecond, Answer{Kind: AnswerNew, Version: Key(version), UpdateCount: 1, Spacing: contract.Period, PublishedAfter: now, Transfer: -0.4})
		l.Settle(2*version, now+90*time.Millisecond, Answer{Kind: AnswerKnown, Version: Key(version)})
	}
	if l.window.excess.amount != 0 || l.CountRequests(now) != 2 {
		t.Errorf("the excess is %d and the version has %d requests, expected 0 and 2", l.window.excess.amount, l.CountRequests(now))
	}
}
