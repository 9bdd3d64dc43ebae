package core

import (
	"testing"
	"time"
)

func TestLateTimerAdvancesTheStaleMarkForAMinute(t *testing.T) {
	t.Parallel()
	n, descriptor := newTestNetwork(t, 6), newTestDescriptor("eth")
	id := n.subscribeAll(descriptor)
	n.run(20 * time.Second)
	late, other := n.tabs[0], n.tabs[1]
	other.setReferenceError(late.referenceError)
	delayTimer := func(delay time.Duration) {
		late.isStopped = true
		n.run(late.peer.NextDeadline() + late.origin + delay - n.now)
		late.isStopped = false
		late.call(late.peer.HandleTimer)
	}
	requireLead := func(duration, expected time.Duration) {
		t.Helper()
		n.run((n.now + duration).Truncate(2*time.Second) + 1900*time.Millisecond - n.now)
		n.requireLive(n.tabs, descriptor)
		if lead := other.peer.GetStaleTime(id) + other.origin - late.peer.GetStaleTime(id) - late.origin; (lead - expected).Abs() > 60*time.Millisecond {
			t.Fatalf("the stale mark is %v earlier than another tab's, expected %v", lead, expected)
		}
	}
	delayTimer(3 * time.Second)
	requireLead(10*time.Second, 0)
	delayTimer(300 * time.Millisecond)
	requireLead(25*time.Second, 450*time.Millisecond)
	requireLead(40*time.Second, 0)
}
