package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// recoveryMs is how far back from the end a feed must have been live. It exceeds the longest publish interval plus the longest poll gap.
const recoveryMs = 25000

var staleReasons = []string{"unconfirmed", "expired", "tracker_unreachable", "isolated", "provider_throttled", "provider_failed"}

// checkLiveTime requires that getLiveTime of each live state is at most freshnessMs after the next version's publication.
func checkLiveTime(h *history, r *result, getLiveTime func(entry) float64) {
	var excesses []float64
	for _, e := range h.byEvent["state"] {
		next, exists := h.publications[versionKey{e.Feed, getNextUpdate(e)}]
		if e.Status == "live" && exists && getLiveTime(e) != 0 {
			excess := getLiveTime(e) - next.Time - freshnessMs
			r.checkCondition(excess <= 0, "%.0f ms late: %v; the next version was published at %.0f", excess, e, next.Time)
			excesses = append(excesses, excess)
		}
	}
	if len(excesses) > 0 {
		r.note = fmt.Sprintf("smallest margin %.0f ms", -slices.Max(excesses))
	}
}

// getNextUpdate returns the publication from which the freshness limit of a state counts. An oracle publishes every second
// and is sampled at any time within one, so its next sample is due before the publication that is returned.
func getNextUpdate(state entry) uint64 {
	if getSource(state.Feed).isOracle {
		return state.Version + oracleSampleSeconds + 1
	}
	return state.Version + 1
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
			r.checkCondition(slices.Contains(staleReasons, e.Reason), "no documented reason: %v", e)
		}
	}
}

// checkRecovery fails a mesh that keeps the freshness promise by staying stale. Its note has the latency of the whole run.
func checkRecovery(h *history, r *result) {
	for _, start := range h.byEvent["start"] {
		c := h.clients[start.Client]
		if !c.isRunning(h.endTime-recoveryMs, h.endTime) {
			continue
		}
		for _, feed := range start.Feeds {
			// Responses that are cached for over 5 s may never prove freshness. checkProgress covers those feeds.
			if getSource(feed).maxAgeMs > freshnessMs || isQuietFeed(feed) {
				continue
			}
			states := c.states[feed]
			isRecovered := slices.ContainsFunc(states, func(e entry) bool { return e.Status == "live" && e.Time >= h.endTime-recoveryMs })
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
