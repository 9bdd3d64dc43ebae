package ledger

import (
	"testing"
	"time"
)

// countCreditedUpdates settles a request with updateCount versions after each of getGap's results, for 9 minutes.
func countCreditedUpdates(updateCount int, getGap func(index int) time.Duration) (creditedCount, requestCount int) {
	var l Ledger
	for at := time.Hour; at < time.Hour+9*time.Minute; at += getGap(requestCount) {
		requestCount++
		l.AddRequest(uint32(requestCount), at, 1)
		l.SettleBatch(uint32(requestCount), at, updateCount, time.Second)
	}
	for _, b := range l.window.buckets {
		creditedCount += int(b.earnedCredit / creditPerUpdate)
	}
	return creditedCount, requestCount
}

func TestGroupEarnsAnUpdateForEachPunctualRequest(t *testing.T) {
	creditedCount, requestCount := countCreditedUpdates(1, func(index int) time.Duration { return time.Second + time.Duration(index%2*10-5)*time.Millisecond })
	if creditedCount < requestCount-9 {
		t.Errorf("%d requests have earned %d updates, expected at most one less per minute", requestCount, creditedCount)
	}
}

func TestGroupEarnsOneUpdatePerSpacingWhateverItsRequestsClaim(t *testing.T) {
	for _, gap := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond, 30500 * time.Millisecond} {
		if creditedCount, _ := countCreditedUpdates(1000, func(int) time.Duration { return gap }); creditedCount > 9*61 {
			t.Errorf("requests that are %v apart have earned %d updates in 9 minutes, expected at most 61 per minute", gap, creditedCount)
		}
	}
}
