package display_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestLateTimerAdvancesTheStaleMarkForAMinute(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 6), coretest.NewDescriptor("eth")
	id := n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	late, other := n.Tabs[0], n.Tabs[1]
	other.SetReferenceError(late.ReferenceError)
	delayTimer := func(delay time.Duration) {
		late.IsStopped = true
		n.Run(late.Peer.NextDeadline() + late.Origin + delay - n.Now)
		late.IsStopped = false
		late.Call(late.Peer.HandleTimer)
	}
	requireLead := func(duration, expected time.Duration) {
		t.Helper()
		n.Run((n.Now + duration).Truncate(2*time.Second) + 1900*time.Millisecond - n.Now)
		n.RequireLive(n.Tabs, descriptor)
		if lead := other.Peer.GetStaleTime(id) + other.Origin - late.Peer.GetStaleTime(id) - late.Origin; (lead - expected).Abs() > 60*time.Millisecond {
			t.Fatalf("the stale mark is %v earlier than another tab's, expected %v", lead, expected)
		}
	}
	delayTimer(3 * time.Second)
	requireLead(10*time.Second, 0)
	delayTimer(300 * time.Millisecond)
	requireLead(25*time.Second, 450*time.Millisecond)
	requireLead(40*time.Second, 0)
}
