package main

import (
	"fmt"
	"maps"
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
