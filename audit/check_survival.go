package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// overlappingRecoveryMs replaces recoveryMs in the wide-area scenarios, where a fault starts every few seconds.
// docs/known-issues.md has stops of 35 to 60 s for such churn.
const overlappingRecoveryMs = 60000

// checkWrongVersion requires that each watcher follows a lowered numbering.
func checkWrongVersion(h *history, r *result) {
	checkPublications(h, r, func(published entry) bool {
		return isEpochFeed(published.Feed) && isRenumbered(h, published.Feed, published.Version)
	})
}

// checkSurvival fails a mesh that stops delivering at any time of the run, which a stale mark hides from the freshness checks.
// It covers the public feeds of the reliable provider that checkWrongVersion does not.
func checkSurvival(h *history, r *result) {
	checkPublications(h, r, func(published entry) bool {
		return published.Time > 0 && !isPrivate(published.Feed) && !isEpochFeed(published.Feed) && !getSource(published.Feed).isUnreliable() && !isCappedByProxy(published.Feed)
	})
}

// checkPublications requires that each watcher displays each selected publication, or a later one, by getDeliveryDeadline.
// A watcher that may not pay has the deadline of the first one that may, if that is later.
func checkPublications(h *history, r *result, isSelected func(entry) bool) {
	var durations []float64
	failures := map[string][]interval{}
	for _, e := range h.byEvent["request"] {
		if (e.Status == "429" || e.Status == "503") && e.Reason != reasonClientRefused {
			failures[e.Feed] = append(failures[e.Feed], interval{e.Time, e.Time})
		}
	}
	var proxyLosses []interval
	for _, fault := range h.byEvent["fault"] {
		if fault.Reason == faultProxyLoss {
			proxyLosses = append(proxyLosses, interval{fault.Time, fault.Time + 1000*proxyLossSeconds})
		}
	}
	for _, published := range h.byEvent["publish"] {
		if !isSelected(published) {
			continue
		}
		if getSource(published.Feed).proxyCap != 0 {
			failures[published.Feed] = proxyLosses
		}
		watchers := slices.DeleteFunc(h.listClients(), func(c *clientHistory) bool { return !slices.Contains(c.start.Feeds, published.Feed) })
		deadlines, fetcherDeadline := map[*clientHistory]float64{}, math.Inf(1)
		for _, c := range watchers {
			deadlines[c] = getDeliveryDeadline(h, c, published.Time, failures[published.Feed])
			if c.isFetcher(published.Feed) && c.isRunning(published.Time, deadlines[c]) {
				fetcherDeadline = min(fetcherDeadline, deadlines[c])
			}
		}
		for _, c := range watchers {
			if deadline := max(deadlines[c], fetcherDeadline); deadline <= h.endTime && c.isRunning(published.Time, deadline) {
				first, exists := c.findState(published.Feed, published.Version)
				r.checkCondition(exists && first.Time <= deadline, "client %d has until %.0f, and follows %v with %v", c.start.Client, deadline, published, first)
				if exists {
					durations = append(durations, first.Time-published.Time)
				}
			}
		}
	}
	r.note = formatPercentiles(durations)
	if isWideArea(h.scenario) {
		timelyCount, _ := slices.BinarySearch(durations, recoveryMs)
		r.note += fmt.Sprintf("; %d over %d ms", len(durations)-timelyCount, recoveryMs)
	}
}

// getDeliveryDeadline returns the end of the first recoveryMs after time in which the client is on the largest side, the provider
// has neither a stall nor one of failures, and no tracker outage can keep the client from joining. No time is promised for a delivery.
func getDeliveryDeadline(h *history, c *clientHistory, time float64, failures []interval) float64 {
	exemptions := slices.Concat(h.listCuts(c.start.Side), failures)
	for _, fault := range h.byEvent["fault"] {
		if fault.Reason == faultProviderStall {
			exemptions = append(exemptions, interval{fault.Time, fault.Time + providerStallMs})
		}
	}
	for _, outage := range h.listTrackerOutages() {
		if !c.isRunning(outage.from-freshnessMs, outage.to) {
			exemptions = append(exemptions, interval{outage.from, outage.to + trackerBackoffMs})
		}
	}
	limitMs := float64(recoveryMs)
	if isWideArea(h.scenario) {
		limitMs = overlappingRecoveryMs
	}
	slices.SortFunc(exemptions, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	for _, exemption := range exemptions {
		if exemption.overlaps(time, time+limitMs) {
			time = exemption.to
		}
	}
	return time + limitMs
}
