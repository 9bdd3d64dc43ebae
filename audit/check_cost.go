package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// checkCostPerUpdate applies the limit to the whole run of each namespace, with all sides of a partition together.
func checkCostPerUpdate(h *history, r *result) {
	requestCounts, updateCounts := map[string]int{}, map[string]int{}
	for _, items := range h.listPaidRequests() {
		if !isPrivate(items[0].Feed) {
			requestCounts[getNamespace(items[0].Feed)]++
		}
	}
	for _, e := range h.listUpdates() {
		updateCounts[getNamespace(e.Feed)]++
	}
	var notes []string
	for _, namespace := range slices.Sorted(maps.Keys(requestCounts)) {
		ratio := float64(requestCounts[namespace]) / float64(max(1, updateCounts[namespace]))
		note := fmt.Sprintf("%s %d/%d = %.2f", namespace, requestCounts[namespace], updateCounts[namespace], ratio)
		r.checkCondition(ratio <= maxRequestsPerUpdate, "%s", note)
		notes = append(notes, note)
	}
	r.note = strings.Join(notes, ", ")
}

func checkCostPerVersion(h *history, r *result) {
	maxCount := 0
	for key, entries := range h.requests {
		if !isPrivate(key.feed) {
			r.checkCondition(len(entries) <= maxRequestsPerVersion, "%d requests for %v: %v", len(entries), key, entries)
			maxCount = max(maxCount, len(entries))
		}
	}
	r.note = fmt.Sprintf("at most %d", maxCount)
}

// checkRequestOwner requires that a client requests only feeds that it watches, so never for Get, and no public feed if it is
// receive-only. A batch may also name other feeds of a source that the client watches. Only the proxy requests a proxied feed.
func checkRequestOwner(h *history, r *result) {
	for _, e := range h.byEvent["request"] {
		if getSource(e.Feed).proxyCap != 0 {
			r.checkCondition(e.Client < 0, "only the proxy may send %v", e)
			continue
		}
		c := h.clients[e.Client]
		isWatched := c != nil && slices.ContainsFunc(c.start.Feeds, func(feed string) bool { return feed == e.Feed || isBatchOf(e.Feed, feed) })
		r.checkCondition(isWatched && (!c.start.IsReceiveOnly || isPrivate(e.Feed)), "the client must not send %v", e)
	}
}

// checkRetryAfter requires that a 429 stops that client's requests for the feed for retryAfterMs, and all requests for a
// public feed if isSharedFailure. A request within eventDelayMs of it may already have been sent.
func checkRetryAfter(h *history, r *result) {
	requests := h.byEvent["request"]
	for index, throttled := range requests {
		if throttled.Status != "429" {
			continue
		}
		isShared := !isPrivate(throttled.Feed) && isSharedFailure(requests[:index+1])
		early := slices.DeleteFunc(slices.Clone(requests[index+1:]), func(e entry) bool {
			delay := e.Time - throttled.Time
			return e.Feed != throttled.Feed || !isShared && e.Client != throttled.Client || delay <= eventDelayMs || delay >= retryAfterMs
		})
		r.checkCondition(len(early) == 0, "%v is followed by %v; %s", throttled, early, describeLateness(h, throttled.Time, throttled.Time+retryAfterMs))
	}
}

// isSharedFailure reports whether the feed of the last request has failed alike for two clients in a row, or for three
// if the provider has served none of them.
func isSharedFailure(requests []entry) bool {
	last, failedClients := requests[len(requests)-1], map[int]bool{}
	for _, e := range slices.Backward(requests) {
		if e.Feed != last.Feed {
			continue
		}
		if e.Status != last.Status {
			break
		}
		failedClients[e.Client] = true
	}
	wasServed := slices.ContainsFunc(requests, func(e entry) bool { return !isPrivate(e.Feed) && e.Status == "200" && failedClients[e.Client] })
	return len(failedClients) > 2 || len(failedClients) == 2 && wasServed
}

// checkRequestCap requires that a process with a whole MaxRequestsPerMinute sends at most that many public requests in any minute.
// The provider sees a request up to eventDelayMs after the client has counted it.
func checkRequestCap(h *history, r *result) {
	for _, start := range h.byEvent["start"] {
		if start.RequestCap == nil {
			continue
		}
		requests := slices.DeleteFunc(slices.Clone(h.byEvent["request"]), func(e entry) bool { return e.Client != start.Client || isPrivate(e.Feed) })
		limit, isMet := int(*start.RequestCap), true
		for index := limit; index < len(requests); index++ {
			isMet = isMet && requests[index].Time-requests[index-limit].Time >= 60000-eventDelayMs
		}
		// A process that exits at once is no evidence for its cap.
		if !isMet || h.clients[start.Client].isRunning(start.Time, start.Time+freshnessMs) {
			r.checkCondition(isMet, "client %d has a cap of %d and sent %v", start.Client, limit, requests)
		}
	}
}

// checkUnreachable covers the native clients that start while the tracker is down, and run for freshnessMs before it restarts.
// Until then they must not pay for a public feed, and must end with the reason tracker_unreachable for each.
func checkUnreachable(h *history, r *result) {
	stopTime := math.Inf(1)
	for _, fault := range h.byEvent["fault"] {
		if fault.Reason == faultTrackerStop {
			stopTime = fault.Time
		}
		if fault.Reason != faultTrackerRestart {
			continue
		}
		for _, start := range h.byEvent["start"] {
			c := h.clients[start.Client]
			if start.Tab != 0 || start.Time < stopTime || start.Time+freshnessMs > fault.Time || !c.isRunning(start.Time, start.Time+freshnessMs) {
				continue
			}
			for _, feed := range slices.DeleteFunc(slices.Clone(start.Feeds), isPrivate) {
				hasPaid := slices.ContainsFunc(h.byEvent["request"], func(e entry) bool { return e.Client == start.Client && e.Feed == feed && e.Time < fault.Time })
				last := c.findLastState(feed, fault.Time)
				r.checkCondition(!hasPaid && last.Reason == "tracker_unreachable", "client %d, %s: paid %t, last state %v", start.Client, feed, hasPaid, last)
			}
		}
	}
}
