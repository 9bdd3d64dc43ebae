package schedule

import (
	"testing"
	"time"
)

// K23. A holder has had the announcements of 10 requests, and none of their contents.
func TestRequestsOfAFetcherWhoseContentDoesNotArriveAreNotLost(t *testing.T) {
	for _, isOwn := range []bool{true, false} {
		var holder, fetcher Ledger
		now := testStart
		for id := range uint32(10) {
			now += testPeriod
			holder.AddRequest(id, now, 1)
			fetcher.Settle(id, now, Answer{Kind: AnswerNew, UpdateCount: 1, PublishedAfter: now - time.Second})
			holder.RemoveReplacedRequests(&fetcher, func(uint32) bool { return isOwn })
		}
		if isAllowed := holder.GetLostRequestsEnd(now, &declaredContract) <= now; isAllowed != isOwn {
			t.Errorf("isOwn %v: a request is allowed: %v, expected %v", isOwn, isAllowed, isOwn)
		}
	}
}
