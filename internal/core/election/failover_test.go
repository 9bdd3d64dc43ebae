package election

import (
	"testing"
	"time"
)

func TestResultAfterAShortStepRemovesTheMemberThatItReplaced(t *testing.T) {
	const deadline = dueAt + 230*time.Millisecond
	for resultAt, isKept := range map[time.Duration]bool{deadline + step/4: true, deadline + step*3/4: false} {
		list, peers := newRankedList()
		list.Announce(peers[0], 0, deadline, dueAt, testTiming)
		if list.Complete(peers[1], 0, resultAt, testTiming); list.Contains(peers[0]) != isKept {
			t.Errorf("another result %v after its deadline: the member is kept = %t, expected %t", resultAt-deadline, !isKept, isKept)
		}
	}
}

func TestDirectStepFollowsOnlyTheMessagesOfLinkedMembers(t *testing.T) {
	const roundTrip, transit = 160 * time.Millisecond, 350 * time.Millisecond
	var routed, queued StepEstimator
	for range 20 {
		routed.AddSample(transit, roundTrip, false)
		routed.AddSample(roundTrip/2, roundTrip, true)
		queued.AddSample(transit, roundTrip, true)
	}
	if actual, expected := routed.GetDirectStep(roundTrip), ComputeDirectStep(roundTrip); actual != expected {
		t.Errorf("with slow routes the direct step is %v, expected %v", actual, expected)
	}
	if actual := queued.GetDirectStep(roundTrip); actual <= transit || actual > queued.GetStep(roundTrip) {
		t.Errorf("with slow links the direct step is %v, expected between %v and %v", actual, transit, queued.GetStep(roundTrip))
	}
}
