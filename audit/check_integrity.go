package main

import (
	"slices"
	"strings"
)

// restoreMs is the audit's reading of "shows at once" after a restart, and includes the start of the process.
const restoreMs = 2000

func checkContent(h *history, r *result) {
	for _, e := range slices.Concat(h.byEvent["state"], h.byEvent["get_result"]) {
		if e.Hash != "" {
			published, exists := h.publications[versionKey{e.Feed, e.Version}]
			r.checkCondition(exists && published.Hash == e.Hash && published.Time <= e.Time, "%v differs from %v", e, published)
		}
	}
}

func checkVersionOrder(h *history, r *result) {
	highest := map[[2]string]entry{}
	for _, e := range h.byEvent["state"] {
		key := [2]string{h.clients[e.Client].start.Directory, e.Feed}
		// A state without a value is a regression only within one process; checkRestore covers a restart.
		if e.Version != 0 || highest[key].Client == e.Client {
			r.checkCondition(e.Version >= highest[key].Version, "%v follows %v", e, highest[key])
		}
		if e.Version >= max(1, highest[key].Version) {
			highest[key] = e
		}
	}
}

// checkVersionRule requires that a reorg feed shows the provider's version, that a versionless feed shows a time between
// publication and display, and that neither number decreases. checkVersionOrder covers the order of their contents.
func checkVersionRule(h *history, r *result) {
	highest := map[[2]string]uint64{}
	for _, e := range h.byEvent["state"] {
		published, exists := h.publications[versionKey{e.Feed, e.Version}]
		if !exists || !isOrderingFeed(e.Feed) {
			continue
		}
		difference := float64(e.ProviderVersion) - float64(published.ProviderVersion)
		isValid := difference == 0
		if isVersionless(e.Feed) {
			// A request that was sent just before the publication may return it.
			isValid = -eventDelayMs <= difference && difference <= e.Time-published.Time+eventDelayMs
		}
		key := [2]string{h.clients[e.Client].start.Directory, e.Feed}
		r.checkCondition(isValid && e.ProviderVersion >= highest[key], "%v shows %v after version %d", e, published, highest[key])
		highest[key] = max(highest[key], e.ProviderVersion)
	}
}

// checkDeclaration requires that a source without scope or trust is refused as bad input, with a message that names the key.
func checkDeclaration(h *history, r *result) {
	for _, e := range h.byEvent["incomplete_start"] {
		r.checkCondition(e.Status == "2" && strings.Contains(e.Reason, e.MissingKey), "expected exit code 2 and the key's name: %v", e)
	}
}

// checkRestore requires that a restarted client shows a value for each feed that its state directory's previous process displayed.
func checkRestore(h *history, r *result) {
	previous := map[string]*clientHistory{}
	for _, start := range h.byEvent["start"] {
		c, old := h.clients[start.Client], previous[start.Directory]
		previous[start.Directory] = c
		if old == nil || !c.isRunning(start.Time, start.Time+restoreMs) {
			continue
		}
		for _, feed := range start.Feeds {
			if _, wasDisplayed := old.findState(feed, 1); wasDisplayed {
				first, hasValue := c.findState(feed, 1)
				r.checkCondition(hasValue && first.Time <= start.Time+restoreMs, "client %d started at %.0f; first value of %s: %v", start.Client, start.Time, feed, first)
			}
		}
	}
}

// checkScope requires that no peer supplies or holds a private feed, and that no peer holds a feed of another namespace.
func checkScope(h *history, r *result) {
	for _, e := range h.byEvent["state"] {
		if isPrivate(e.Feed) {
			r.checkCondition(e.Origin != "peer", "a peer supplied a private feed: %v", e)
		}
	}
	for _, e := range h.byEvent["held"] {
		namespace := getNamespace(h.clients[e.Client].start.Feeds[0])
		r.checkCondition(!isPrivate(e.Feed) && getNamespace(e.Feed) == namespace, "a client of %s holds a private, foreign or unknown feed: %v", namespace, e)
	}
}
