package election

import (
	"testing"
	"time"
)

func TestReservationIsExclusiveUntilItsRequestOrItsEnd(t *testing.T) {
	var list Shortlist
	requireReserve := func(name string, isReserved, expected bool) {
		t.Helper()
		if isReserved != expected {
			t.Errorf("Reserve %s returned %t, expected %t", name, isReserved, expected)
		}
	}
	requireReserve("by the first peer", list.Reserve(1, time.Second, 3*time.Second), true)
	requireReserve("by another", list.Reserve(2, 2*time.Second, 4*time.Second), false)
	list.EndReservation(2, 2*time.Second)
	list.EndReservation(1, time.Second/2)
	requireReserve("after other requests", list.Reserve(2, 2*time.Second, 4*time.Second), false)
	list.EndReservation(1, 2*time.Second)
	requireReserve("after the reserved request", list.Reserve(2, 2*time.Second, 4*time.Second), true)
	requireReserve("at the end", list.Reserve(3, 4*time.Second, 6*time.Second), true)
	requireReserve("again without a contender", list.Reserve(3, 5*time.Second, 7*time.Second), true)
	requireReserve("by a contender", list.Reserve(1, 6*time.Second, 8*time.Second), false)
	requireReserve("again with a contender", list.Reserve(3, 7*time.Second, 9*time.Second), false)
	requireReserve("by the contender at the end", list.Reserve(1, 8*time.Second, 10*time.Second), true)
}
