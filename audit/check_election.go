package main

import (
	"slices"
	"strings"
)

// checkDelivery requires that all watchers except faulty display a publication within freshnessMs, if one of them may pay.
// A stale mark does not satisfy it.
func checkDelivery(h *history, r *result, published entry, faulty int) (durations []float64) {
	deadline := published.Time + freshnessMs
	watchers := slices.DeleteFunc(h.listClients(), func(c *clientHistory) bool {
		return c.start.Client == faulty || !slices.Contains(c.start.Feeds, published.Feed) || !c.isRunning(published.Time-freshnessMs, deadline)
	})
	if !slices.ContainsFunc(watchers, func(c *clientHistory) bool { return c.isFetcher(published.Feed) }) {
		return nil
	}
	for _, c := range watchers {
		first, exists := c.findState(published.Feed, published.Version)
		r.checkCondition(exists && first.Time <= deadline, "client %d is faulty; client %d follows %v with %v; %s",
			faulty, c.start.Client, published, first, describeLateness(h, published.Time, deadline))
		if exists {
			durations = append(durations, first.Time-published.Time)
		}
	}
	return durations
}

// checkNoLeader requires that a feed is delivered while its root, which is the client that reports its versions as saved, is paused.
func checkNoLeader(h *history, r *result) {
	var durations []float64
	for _, fault := range h.byEvent["fault"] {
		for _, published := range h.byEvent["publish"] {
			if fault.Reason == faultRootPause && published.Feed == fault.Feed && fault.Time <= published.Time && published.Time <= fault.Time+1000*rootPauseSeconds {
				durations = append(durations, checkDelivery(h, r, published, fault.Client)...)
			}
		}
	}
	r.note = formatPercentiles(durations)
}

// checkRefusedClient requires that, when the provider refuses only one client, the other watchers get the version that it
// requested, and none reports an error or a provider's failure for that feed. Feeds without timing may be late in any case.
func checkRefusedClient(h *history, r *result) {
	var durations []float64
	for _, refused := range h.byEvent["request"] {
		if refused.Reason != reasonClientRefused || isPrivate(refused.Feed) || isEpochFeed(refused.Feed) {
			continue
		}
		latest := h.findPublication(refused.Feed, refused.Time+eventDelayMs)
		if !strings.Contains(refused.Feed, "-none/") {
			durations = append(durations, checkDelivery(h, r, latest, refused.Client)...)
		}
		for _, c := range h.listClients() {
			if c.start.Client == refused.Client || c.start.IsReceiveOnly || c.start.RequestCap != nil {
				continue
			}
			for _, e := range c.states[refused.Feed] {
				if refused.Time <= e.Time && e.Time <= refused.Time+freshnessMs {
					r.checkCondition(e.Status != "error" && !strings.HasPrefix(e.Reason, "provider_"), "%v follows %v", e, refused)
				}
			}
		}
	}
	r.note = formatPercentiles(durations)
}
