package election

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestNewMemberWaitsOnlyBesideARankedOne(t *testing.T) {
	const startedAt = dueAt - 10*step
	var list Shortlist
	list.Hear(wire.Address{Peer: 1, Gateway: 1}, startedAt, startedAt)
	list.RankAll()
	list.StartRound(Seed{Version: 1}, dueAt, startedAt)
	list.Hear(wire.Address{Peer: 2, Gateway: 2}, startedAt, startedAt)
	requireDelay := func(expected time.Duration) {
		t.Helper()
		if delay := list.GetAttemptTime(2, testTiming) - dueAt; delay != expected {
			t.Errorf("the new member's attempt is %v after the due time, expected %v", delay, expected)
		}
	}
	requireDelay(UnrankedStepCount * step)
	list.Remove(1, startedAt, startedAt)
	requireDelay(0)
}
