package main

import (
	"fmt"
	"slices"
)

// The times of docs/promises.md for a provider that fails: the shortest interval between a feed's retries,
// and the time in which most feeds follow the first ones that succeed again.
const (
	outageRetryMs    = 5000
	outageRecoveryMs = 5000
)

// checkOutageBackoff requires that a public feed is not retried within outageRetryMs while the provider answers 503.
// It applies once the failure is the feed's and not one client's, by isSharedFailure.
func checkOutageBackoff(h *history, r *result) {
	requests := h.byEvent["request"]
	for index, failed := range requests {
		if failed.Status != "503" || isPrivate(failed.Feed) || !isSharedFailure(requests[:index+1]) {
			continue
		}
		early := slices.DeleteFunc(slices.Clone(requests[index+1:]), func(e entry) bool {
			delay := e.Time - failed.Time
			return e.Feed != failed.Feed || e.Status != "503" || delay <= eventDelayMs || delay >= outageRetryMs-eventDelayMs
		})
		r.checkCondition(len(early) == 0, "%v is followed by %v", failed, early)
	}
}

// checkOutageRecovery requires that over half of the production feeds that got a 503 are served again within
// outageRecoveryMs of the second such feed.
func checkOutageRecovery(h *history, r *result) {
	failedFeeds := map[string]bool{}
	var recoveryTimes []float64
	for _, e := range h.byEvent["request"] {
		if e.Status == "503" && getNamespace(e.Feed) == productionNamespace && !isPrivate(e.Feed) {
			failedFeeds[e.Feed] = true
		} else if e.Status == "200" && failedFeeds[e.Feed] {
			delete(failedFeeds, e.Feed)
			recoveryTimes = append(recoveryTimes, e.Time)
		}
	}
	if len(recoveryTimes) < 2 {
		return
	}
	feedCount := len(recoveryTimes) + len(failedFeeds)
	recoveredCount, _ := slices.BinarySearch(recoveryTimes, recoveryTimes[1]+outageRecoveryMs)
	r.note = fmt.Sprintf("%d of %d feeds were served within %d ms of %.0f", recoveredCount, feedCount, outageRecoveryMs, recoveryTimes[1])
	r.checkCondition(2*recoveredCount > feedCount, "%s, expected over half", r.note)
}
