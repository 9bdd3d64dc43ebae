package main

import (
	"fmt"
	"maps"
	"path"
	"slices"
)

// progressMs exceeds the longest publish interval, cache lifetime and poll gap together.
const progressMs = 45000

// checkProof requires that each displayed, retrieved or held version of a signed feed had been served with a valid proof.
// Unlike checkContent it detects true content that was accepted with a bad proof.
func checkProof(h *history, r *result) {
	validSince, badVersions := map[versionKey]float64{}, map[versionKey]bool{}
	for _, e := range slices.Backward(h.byEvent["request"]) {
		if key := (versionKey{e.Feed, e.Version}); slices.Contains(proofFaultNames, e.Reason) {
			badVersions[key] = true
		} else {
			validSince[key] = e.Time
		}
	}
	for _, e := range slices.Concat(h.byEvent["state"], h.byEvent["get_result"], h.byEvent["held"]) {
		if e.Version != 0 && getSource(e.Feed).isSigned && (e.Event != "held" || !isOrderingFeed(e.Feed)) {
			since, exists := validSince[versionKey{e.Feed, e.Version}]
			r.checkCondition(exists && since <= e.Time, "no response had a valid proof for %v", e)
		}
	}
	badCount := len(badVersions)
	for key := range validSince {
		delete(badVersions, key)
	}
	r.note = fmt.Sprintf("%d versions were served with a bad proof, %d of them never with a valid one", badCount, len(badVersions))
}

// checkProgress requires that every subscription ends with a recent version, live or not.
func checkProgress(h *history, r *result) {
	for _, c := range h.listClients() {
		for _, feed := range c.start.Feeds {
			if c.isRunning(h.endTime-progressMs, h.endTime) && !hasSpentRequests(h, feed) && !isCappedByProxy(feed) {
				last := c.findLastState(feed, h.endTime)
				published := h.publications[versionKey{feed, last.Version}]
				r.checkCondition(published.Time >= h.endTime-progressMs, "client %d, %s: ends with a version from %.0f: %v", c.start.Client, feed, published.Time, last)
			}
		}
	}
}

// bill has the totals of one source in one namespace.
type bill struct {
	requestCount, itemCount, updateCount int
	feeds                                map[string]bool
}

// computeBills returns the bills by namespace and source key, joined by a slash.
func computeBills(h *history) map[string]*bill {
	bills := map[string]*bill{}
	getBill := func(feed string) *bill {
		name := path.Dir(feed)
		if bills[name] == nil {
			bills[name] = &bill{feeds: map[string]bool{}}
		}
		bills[name].feeds[feed] = true
		return bills[name]
	}
	for _, items := range h.listPaidRequests() {
		b := getBill(items[0].Feed)
		b.requestCount++
		b.itemCount += len(items)
	}
	for _, e := range h.listUpdates() {
		getBill(e.Feed).updateCount++
	}
	return bills
}

// checkCostPerSource applies the average to each source that has its own account, with the allowance for newly watched feeds.
// In checkCostPerUpdate the savings of batched sources would hide an excess.
func checkCostPerSource(h *history, r *result) {
	bills := computeBills(h)
	for _, name := range slices.Sorted(maps.Keys(bills)) {
		if b := bills[name]; sourcesByKey[path.Base(name)].hasOwnAccount() {
			limit := maxRequestsPerUpdate*float64(b.updateCount) + float64(maxRequestsPerVersion*len(b.feeds))
			r.checkCondition(float64(b.requestCount) <= limit, "%s: %d requests for %d updates, expected at most %.1f", name, b.requestCount, b.updateCount, limit)
		}
	}
}

// checkBatchBill requires that the feeds of a batched source share requests, and keep to the average with no allowance.
func checkBatchBill(h *history, r *result) {
	bills := computeBills(h)
	for _, name := range slices.Sorted(maps.Keys(bills)) {
		if b := bills[name]; sourcesByKey[path.Base(name)].batchLayout != "" && len(b.feeds) > 1 {
			r.checkCondition(b.itemCount > b.requestCount && float64(b.requestCount) <= maxRequestsPerUpdate*float64(b.updateCount),
				"%s: %d requests with %d items for %d updates", name, b.requestCount, b.itemCount, b.updateCount)
		}
	}
}

// checkBatchParameters requires that a batch has at most batchLimit distinct, allowed values.
// A value that is not allowed may be requested only alone, by its watcher.
func checkBatchParameters(h *history, r *result) {
	disallowedCount := 0
	for _, items := range h.listPaidRequests() {
		if getSource(items[0].Feed).batchLayout == "" {
			continue
		}
		c, feeds := h.clients[items[0].Client], map[string]bool{}
		isValid := len(items) <= batchLimit
		for _, e := range items {
			feeds[e.Feed] = true
			if !slices.Contains(allowedNames, path.Base(e.Feed)) {
				disallowedCount++
				isValid = isValid && len(items) == 1 && c != nil && slices.Contains(c.start.Feeds, e.Feed)
			}
		}
		r.checkCondition(isValid && len(feeds) == len(items), "the client must not send %v", items)
	}
	r.note = fmt.Sprintf("%d named a value that is not allowed", disallowedCount)
}

// checkBatchItem requires that, while an item is bad, its watchers show an error, and the source's feeds that have had no
// bad item are delivered within freshnessMs and show neither an error nor a provider's failure.
func checkBatchItem(h *history, r *result) {
	var durations []float64
	badFeeds := map[string]bool{}
	for _, fault := range h.byEvent["fault"] {
		if fault.Reason != faultBadItem {
			continue
		}
		badFeeds[fault.Feed] = true
		end := fault.Time + 1000*itemFaultSeconds
		for _, e := range slices.Concat(h.byEvent["publish"], h.byEvent["state"]) {
			if e.Time < fault.Time || e.Time > end || path.Dir(e.Feed) != path.Dir(fault.Feed) || badFeeds[e.Feed] {
				continue
			}
			// The next item becomes bad at end, so it may fail from then on.
			if e.Event == "publish" && e.Time <= end-freshnessMs {
				durations = append(durations, checkDelivery(h, r, e, 0)...)
			} else if e.Event == "state" && e.Time <= end-eventDelayMs {
				r.checkCondition(e.Status != "error" && e.Reason != "provider_failed", "%v follows %v", e, fault)
			}
		}
		for _, c := range h.listClients() {
			if slices.Contains(c.start.Feeds, fault.Feed) && c.isRunning(fault.Time, end) {
				hasError := slices.ContainsFunc(c.states[fault.Feed], func(e entry) bool { return fault.Time <= e.Time && e.Time <= end && e.Status == "error" })
				r.checkCondition(hasError, "no error follows %v; last state %v", fault, c.findLastState(fault.Feed, end))
			}
		}
	}
	r.note = formatPercentiles(durations)
}

// printSourceTable prints figures that have no promised limit: a feed that is always stale keeps the freshness promise.
func printSourceTable(h *history) {
	liveCounts, sampleCounts, latencies := map[string]int{}, map[string]int{}, map[string][]float64{}
	updates := h.listUpdates()
	for _, c := range h.listClients() {
		for _, feed := range c.start.Feeds {
			for time := c.start.Time + freshnessMs; time < min(c.stopTime, h.endTime); time += 997 {
				if c.isRunning(time, time) {
					sampleCounts[path.Dir(feed)]++
					if c.findLastState(feed, time).Status == "live" {
						liveCounts[path.Dir(feed)]++
					}
				}
			}
		}
		for _, published := range updates {
			if first, exists := c.findState(published.Feed, published.Version); exists && c.isRunning(published.Time, first.Time) {
				latencies[path.Dir(published.Feed)] = append(latencies[path.Dir(published.Feed)], first.Time-published.Time)
			}
		}
	}
	bills := computeBills(h)
	for _, name := range slices.Sorted(maps.Keys(latencies)) {
		b := bills[name]
		fmt.Printf("%-27s %4d requests / %4d updates = %.2f, live %3d%%, latency %s\n", name, b.requestCount, b.updateCount,
			float64(b.requestCount)/float64(b.updateCount), 100*liveCounts[name]/max(1, sampleCounts[name]), formatPercentiles(latencies[name]))
	}
}
