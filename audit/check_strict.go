package main

import (
	"cmp"
	"fmt"
	"slices"
)

// strictChecks repeat the checks that a limit in docs/promises.md weakens, without that limit.
var strictChecks = []struct {
	name string
	run  func(*history, *result)
}{
	{"strict_order", checkPeerOrder},
	{"strict_retrieval", func(h *history, r *result) {
		checkRetrievalWithin(h, r, func(*history, float64) float64 { return retrievalMs })
	}},
	{"strict_sampled", checkSampledLease},
	{"strict_per_version", checkAllRequestsPerVersion},
	{"strict_progress", func(h *history, r *result) { checkLastVersions(h, r, true) }},
}

func checkStrictReadings(h *history) (results []*result) {
	for _, check := range strictChecks {
		r := &result{name: check.name}
		check.run(h, r)
		results = append(results, r)
	}
	return results
}

// checkPeerOrder is checkVersionOrder for a peer that restarts with an empty or old state directory too.
func checkPeerOrder(h *history, r *result) {
	type subscription struct {
		peer int
		feed string
	}
	highest := map[subscription]entry{}
	for _, e := range h.byEvent["state"] {
		if key := (subscription{h.clients[e.Client].start.Peer, e.Feed}); key.peer != 0 && e.Version != 0 {
			r.checkCondition(e.Version >= highest[key].Version, "%v follows %v", e, highest[key])
			if e.Version >= highest[key].Version {
				highest[key] = e
			}
		}
	}
}

// checkSampledLease counts an oracle's lease from its next publication instead of its next sample.
func checkSampledLease(h *history, r *result) {
	var excesses []float64
	for _, e := range h.byEvent["state"] {
		if next, exists := h.publications[versionKey{e.Feed, e.Version + 1}]; exists && e.Status == "live" && getSource(e.Feed).isOracle {
			r.checkCondition(e.LiveUntil <= next.Time+freshnessMs, "%.0f ms late: %v", e.LiveUntil-next.Time-freshnessMs, e)
			if excess := e.CalledAt - next.Time - freshnessMs; excess > 0 {
				excesses = append(excesses, excess)
			}
		}
	}
	r.note = fmt.Sprintf("%d readings were late (%s)", len(excesses), formatPercentiles(excesses))
}

// checkAllRequestsPerVersion is checkCostPerVersion with each failed request counted for the version that was current.
func checkAllRequestsPerVersion(h *history, r *result) {
	entries := slices.Concat(h.byEvent["publish"], h.byEvent["request"])
	sortEntries(entries)
	current, times := map[string]uint64{}, map[versionKey][]float64{}
	for _, e := range entries {
		if e.Event == "publish" {
			current[e.Feed] = e.Version
		} else if key := (versionKey{e.Feed, cmp.Or(e.Version, current[e.Feed])}); !isPrivate(e.Feed) {
			times[key] = append(times[key], e.Time)
		}
	}
	for key, requestTimes := range times {
		r.checkCondition(len(requestTimes) <= maxRequestsPerVersion, "%d requests for %v at %.0f", len(requestTimes), key, requestTimes)
	}
}
