package tree

import (
	"slices"
	"testing"
	"time"
)

func TestLimiterPassesABurstAndThenOnePerInterval(t *testing.T) {
	var limiter Limiter
	passedCount := 0
	for now := time.Minute; now < time.Minute+10*time.Second; now += time.Millisecond {
		if limiter.Take(200*time.Millisecond, now) {
			passedCount++
		}
	}
	if expected := 50 + limiterBurst - 1; passedCount != expected {
		t.Errorf("passedCount is %d, expected %d", passedCount, expected)
	}
}

func TestEntriesAreTakenEarliestFirstAndABoundedNumberOfTimes(t *testing.T) {
	var entries Entries[int]
	for _, address := range []int{5, 2, 6, 1, 4, 3, 2} {
		entries.Add(address, time.Duration(address)*time.Millisecond, 0)
	}
	var taken, expected []int
	for address, isFound := entries.Take(0); isFound; address, isFound = entries.Take(0) {
		taken = append(taken, address)
	}
	for address := 1; address <= maxEntryCount; address++ {
		expected = append(expected, slices.Repeat([]int{address}, maxEntryUseCount)...)
	}
	if !slices.Equal(taken, expected) {
		t.Errorf("the searches went to %v, expected %v", taken, expected)
	}
	entries.Add(7, 0, 0)
	if address, isFound := entries.Take(entryLifetime); isFound {
		t.Errorf("entry %d was taken after its lifetime", address)
	}
}

func TestBurstOfSearchesIsServedBelowTheParent(t *testing.T) {
	var node Node[int]
	counts := map[Action]int{}
	for range 20 {
		action, _ := node.Route(&Search{Weight: 1, Limit: NoSlot}, Situation{Self: 1, Origin: 2, HasParent: true, OwnSlot: time.Second, Costs: testCosts, Now: time.Minute})
		counts[action]++
	}
	if counts[ActionClimb] != limiterBurst || counts[ActionGrant] != 20-limiterBurst {
		t.Errorf("the actions were %v, expected %d climbs and grants for the others", counts, limiterBurst)
	}
}
