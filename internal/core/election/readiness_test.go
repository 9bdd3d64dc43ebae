package election

import (
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

func TestSilentMembersAreSkippedOneStepApart(t *testing.T) {
	list, peers := newRankedList()
	self, at := peers[3], dueAt-2*ReadinessLead
	for skippedCount := range 3 {
		expectedAt := dueAt - ReadinessLead + wire.Time(skippedCount)*step
		if at = list.SkipUnready(self, 1, step, at); at != expectedAt || !list.IsFirst(peers[skippedCount]) {
			t.Fatalf("with %d members skipped, the next check is %v before the due time, expected %v", skippedCount, dueAt-at, dueAt-expectedAt)
		}
		list.SkipUnready(self, 1, step, at)
	}
	if attemptAt := list.GetAttemptTime(self, testTiming); attemptAt != dueAt || list.CountSilentAhead(self) != 3 || list.CountAvailable(at) != 2 {
		t.Errorf("the attempt is %v late, with %d silent and %d available members, expected 0s, 3 and 2", attemptAt-dueAt, list.CountSilentAhead(self), list.CountAvailable(at))
	}
	if list.Complete(self, self, dueAt+step, testTiming); len(list.ListMembers()) != 2 {
		t.Errorf("%d members remain after the result, expected 2", len(list.ListMembers()))
	}
}

func TestLateReadinessRestoresTheRank(t *testing.T) {
	list, peers := newRankedList()
	list.SkipUnready(peers[1], 1, step, dueAt-ReadinessLead)
	list.Hear(toAddress(peers[0]), dueAt-step, dueAt-step)
	list.RecordReadiness(peers[0], dueAt)
	if list.SkipUnready(peers[1], 1, step, dueAt-step); !list.IsFirst(peers[0]) || list.GetAttemptTime(peers[1], testTiming) < dueAt+step {
		t.Errorf("the second member's attempt is %v after the due time, expected at least %v", list.GetAttemptTime(peers[1], testTiming)-dueAt, step)
	}
}

func TestReadinessOfAStrangerMovesNoMemberIntoAnothersStep(t *testing.T) {
	unshifted, peers := newRankedList()
	list, _ := newRankedList()
	stranger := wire.PeerID(100)
	for testSeed.DrawTicket(stranger) > testSeed.DrawTicket(peers[0]) {
		stranger++
	}
	list.Hear(toAddress(stranger), dueAt-2*step, dueAt-2*step)
	list.RecordReadiness(stranger, dueAt)
	if shiftedAt, lastAt := list.GetAttemptTime(peers[0], testTiming), unshifted.GetAttemptTime(peers[ShortlistSize-1], testTiming); shiftedAt < lastAt+step {
		t.Errorf("the first member's attempt is %v after the due time, expected a step after the last member's at %v", shiftedAt-dueAt, lastAt-dueAt)
	}
}

func TestReadinessDoesNotRankAMemberThatHasWithheldItsResult(t *testing.T) {
	list, peers := newRankedList()
	withholder, self := peers[0], peers[1]
	list.Announce(withholder, self, dueAt+step, dueAt, testTiming)
	list.Complete(self, self, dueAt+3*step, testTiming)
	list.Hear(toAddress(withholder), dueAt+4*step, dueAt+4*step)
	if list.RecordReadiness(withholder, dueAt+10*step); !list.Contains(withholder) || list.IsRanked(withholder) {
		t.Errorf("Contains is %t and IsRanked %t for the withholder, expected true and false", list.Contains(withholder), list.IsRanked(withholder))
	}
}
