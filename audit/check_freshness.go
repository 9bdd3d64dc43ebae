package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
)

// recoveryMs is how far back from the end a feed must have been live. It exceeds the longest publish interval plus the longest poll gap.
const recoveryMs = 25000

var staleReasons = []string{"unconfirmed", "expired", "tracker_unreachable", "isolated", "provider_throttled", "provider_failed", "request_capped"}

// checkLiveTime requires that getLiveTime of each live state is at most freshnessMs after the next version's publication.
// Its note counts the violations by source, so that a known failure of one does not hide another.
func checkLiveTime(h *history, r *result, getLiveTime func(entry) float64) {
	excesses := map[string][]float64{}
	maxExcess := math.Inf(-1)
	for _, e := range h.byEvent["state"] {
		next, exists := h.publications[versionKey{e.Feed, e.Version + 1}]
		if e.Status == "live" && exists && getLiveTime(e) != 0 {
			excess := getLiveTime(e) - next.Time - freshnessMs
			r.checkCondition(excess <= 0, "%.0f ms late: %v; the next version was published at %.0f", excess, e, next.Time)
			maxExcess = max(maxExcess, excess)
			if key := getSource(e.Feed).key; excess > 0 {
				excesses[key] = append(excesses[key], excess)
			}
		}
	}
	r.note = fmt.Sprintf("smallest margin %.0f ms", -maxExcess)
	for _, key := range slices.Sorted(maps.Keys(excesses)) {
		r.note += fmt.Sprintf("; %s: %d by up to %.0f ms", key, len(excesses[key]), slices.Max(excesses[key]))
	}
}

func checkStaleMark(h *history, r *result) {
	checkLiveTime(h, r, func(e entry) float64 { return e.CalledAt })
}

// checkLease covers every moment at which an application may trust LiveUntil, whether or not an update was late in this run.
func checkLease(h *history, r *result) {
	checkLiveTime(h, r, func(e entry) float64 { return e.LiveUntil })
}

func checkStaleReason(h *history, r *result) {
	for _, e := range h.byEvent["state"] {
		if e.Status == "stale" {
			isTabReason := h.clients[e.Client].start.Tab != 0 && slices.Contains(tabStaleReasons, e.Reason)
			r.checkCondition(isTabReason || slices.Contains(staleReasons, e.Reason), "no documented reason: %v", e)
		}
	}
}

// hasSpentRequests reports whether the last version before a quiet feed's pause had all of its maxRequestsPerVersion.
// A further request could return that version again, so the cost promise forbids it for the rest of the run.
func hasSpentRequests(h *history, feed string) bool {
	return isQuietFeed(feed) && len(h.requests[versionKey{feed, h.findPublication(feed, quietStartMs).Version}]) >= maxRequestsPerVersion
}

// checkRecovery fails a mesh that keeps the freshness promise by staying stale. Its note has the latency of the whole run.
func checkRecovery(h *history, r *result) {
	for _, start := range h.byEvent["start"] {
		c := h.clients[start.Client]
		if !c.isRunning(h.endTime-recoveryMs, h.endTime) {
			continue
		}
		for _, feed := range start.Feeds {
			if hasSpentRequests(h, feed) || isCappedByProxy(feed) {
				continue
			}
			states := c.states[feed]
			isRecovered := slices.ContainsFunc(states, func(e entry) bool { return e.Status == "live" && e.Time >= h.endTime-recoveryMs })
			// `fetchmesh peer` prints only changes, so an earlier line can be its state at the start of that time.
			initial := c.findLastState(feed, h.endTime-recoveryMs)
			isRecovered = isRecovered || initial.Status == "live" && initial.LiveUntil >= h.endTime-recoveryMs
			r.checkCondition(isRecovered, "client %d, %s: not live in the last %d ms; last state %v", start.Client, feed, recoveryMs, states[max(0, len(states)-1):])
		}
	}
	latencies := map[string][]float64{}
	for _, published := range h.byEvent["publish"] {
		for _, c := range h.clients {
			if isPrivate(published.Feed) || !c.isCountedWatcher(published.Feed, published.Time) {
				continue
			}
			displayTime := c.stopTime
			if e, exists := c.findState(published.Feed, published.Version); exists {
				displayTime = e.Time
			} else if displayTime <= published.Time+freshnessMs {
				continue
			}
			group := "known timing"
			if strings.Contains(published.Feed, "-none/") {
				group = "unknown timing"
			}
			if c.isRunning(published.Time, displayTime) {
				latencies[group] = append(latencies[group], displayTime-published.Time)
			}
		}
	}
	for _, group := range slices.Sorted(maps.Keys(latencies)) {
		r.note += fmt.Sprintf("latency with %s: %s; ", group, formatPercentiles(latencies[group]))
	}
	r.note = strings.TrimSuffix(r.note, "; ")
}
