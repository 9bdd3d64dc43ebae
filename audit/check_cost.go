package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// checkCostPerUpdate applies the limit to the whole run of each namespace, which is shorter than the promised 10 minutes.
func checkCostPerUpdate(h *history, r *result) {
	requestCounts, updateCounts := map[string]int{}, map[string]int{}
	for _, e := range h.byEvent["request"] {
		if !isPrivate(e.Feed) {
			requestCounts[getNamespace(e.Feed)]++
		}
	}
	clients := slices.Collect(maps.Values(h.clients))
	for _, e := range h.byEvent["publish"] {
		if !isPrivate(e.Feed) && slices.ContainsFunc(clients, func(c *clientHistory) bool { return c.isCountedWatcher(e.Feed, e.Time) }) {
			updateCounts[getNamespace(e.Feed)]++
		}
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
	requests := map[versionKey][]entry{}
	for _, e := range h.byEvent["request"] {
		if key := (versionKey{e.Feed, e.Version}); e.Version != 0 && !isPrivate(e.Feed) {
			requests[key] = append(requests[key], e)
		}
	}
	maxCount := 0
	for _, entries := range requests {
		r.checkCondition(len(entries) <= maxRequestsPerVersion, "%d requests: %v", len(entries), entries)
		maxCount = max(maxCount, len(entries))
	}
	r.note = fmt.Sprintf("at most %d", maxCount)
}

// checkRequestOwner requires that a client requests only feeds that it watches, so never for Get, and no public feed if it is receive-only.
func checkRequestOwner(h *history, r *result) {
	for _, e := range h.byEvent["request"] {
		c := h.clients[e.Client]
		r.checkCondition(c != nil && slices.Contains(c.start.Feeds, e.Feed) && (!c.start.IsReceiveOnly || isPrivate(e.Feed)), "the client must not send %v", e)
	}
}

// checkRetryAfter requires that a 429 stops all requests for a public feed, and that client's for a private one, for retryAfterMs.
// A request within eventDelayMs of it may already have been sent.
func checkRetryAfter(h *history, r *result) {
	requests := h.byEvent["request"]
	for index, throttled := range requests {
		if throttled.Status != "429" {
			continue
		}
		early := slices.DeleteFunc(slices.Clone(requests[index+1:]), func(e entry) bool {
			delay := e.Time - throttled.Time
			return e.Feed != throttled.Feed || isPrivate(e.Feed) && e.Client != throttled.Client || delay <= eventDelayMs || delay >= retryAfterMs
		})
		r.checkCondition(len(early) == 0, "%v is followed by %v", throttled, early)
	}
}

// checkUnreachable covers the clients that start while the tracker is down, and run for freshnessMs before it restarts.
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
			if start.Time < stopTime || start.Time+freshnessMs > fault.Time || !c.isRunning(start.Time, start.Time+freshnessMs) {
				continue
			}
			for _, feed := range slices.DeleteFunc(slices.Clone(start.Feeds), isPrivate) {
				hasPaid := slices.ContainsFunc(h.byEvent["request"], func(e entry) bool { return e.Client == start.Client && e.Feed == feed && e.Time < fault.Time })
				var last entry
				for _, e := range c.states[feed] {
					if e.Time < fault.Time {
						last = e
					}
				}
				r.checkCondition(!hasPaid && last.Reason == "tracker_unreachable", "client %d, %s: paid %t, last state %v", start.Client, feed, hasPaid, last)
			}
		}
	}
}
