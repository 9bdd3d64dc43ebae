package main

import (
	"math"
	"slices"
	"strings"
)

// restoreMs is the audit's reading of "shows at once" after a restart, and includes the start of the process.
const restoreMs = 2000

// outdatedRestoreMs applies to a stored value that is over 5 s old, which may wait 5 s for the mesh.
const outdatedRestoreMs = restoreMs + 5000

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

// checkLostStorage is checkVersionOrder for a peer that restarts with an empty or old state directory. Its first value must not be
// older than one that it had shown before, unless no other running client had that version, so that nobody could know of it.
func checkLostStorage(h *history, r *result) {
	directories, clients := map[int]string{}, h.listClients()
	for _, c := range clients {
		previousDirectory, isRestart := directories[c.start.Peer]
		directories[c.start.Peer] = c.start.Directory
		if c.start.Peer == 0 || !isRestart || previousDirectory == c.start.Directory {
			continue
		}
		for _, feed := range c.start.Feeds {
			var ownVersion, meshVersion uint64
			for _, other := range clients {
				if version := other.findLastState(feed, c.start.Time).Version; other.start.Peer == c.start.Peer {
					ownVersion = max(ownVersion, version)
				} else if other.isRunning(c.start.Time, c.start.Time) && !isPrivate(feed) {
					meshVersion = max(meshVersion, version)
				}
			}
			if first, exists := c.findState(feed, 1); exists {
				r.checkCondition(first.Version >= min(ownVersion, meshVersion), "%v follows version %d; the client started at %.0f", first, ownVersion, c.start.Time)
			}
		}
	}
}

// checkVersionRule requires that a reorg or epoch feed shows the provider's version, that a versionless feed shows a time between
// publication and display or that of a stalled request for it, and that only an epoch feed's number decreases. checkVersionOrder covers the order of their contents.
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
			// An old Date counts as age, so the response of a provider whose clock is slow can be dated by it.
			isValid = isValid || difference < 0 && slices.ContainsFunc(h.requests[versionKey{e.Feed, e.Version}], func(request entry) bool { return request.Date == e.ProviderVersion })
			// A stalled request returns a later publication, and the version is still the time of that request.
			isValid = isValid || slices.ContainsFunc(h.requests[versionKey{e.Feed, e.Version}], func(request entry) bool {
				return request.CalledAt != 0 && math.Abs(published.Time+difference-request.CalledAt) <= eventDelayMs
			})
		}
		key := [2]string{h.clients[e.Client].start.Directory, e.Feed}
		isOrdered := isEpochFeed(e.Feed) || e.ProviderVersion >= highest[key]
		r.checkCondition(isValid && isOrdered, "%v shows %v after version %d", e, published, highest[key])
		highest[key] = max(highest[key], e.ProviderVersion)
	}
}

// checkEpoch requires that (epoch, version) never decreases per state directory, and that the epoch rises only if the
// provider's numbering went down between the two publications. A value can be stored and not printed, so that may be unseen.
func checkEpoch(h *history, r *result) {
	latest := map[[2]string]entry{}
	for _, e := range h.byEvent["state"] {
		if e.Version == 0 {
			continue
		}
		key := [2]string{h.clients[e.Client].start.Directory, e.Feed}
		previous, exists := latest[key]
		latest[key] = e
		if !isEpochFeed(e.Feed) {
			r.checkCondition(e.Epoch == 0, "the provider never lowered this feed's version: %v", e)
		} else if exists {
			isValid := e.Epoch == previous.Epoch && e.ProviderVersion >= previous.ProviderVersion
			for number := previous.Version + 1; number <= e.Version && e.Epoch > previous.Epoch; number++ {
				isValid = isValid || isRenumbered(h, e.Feed, number)
			}
			r.checkCondition(isValid, "%v follows %v", e, previous)
		}
	}
}

// isRenumbered reports whether the publication with the given number has a lower version than the one before it.
func isRenumbered(h *history, feed string, number uint64) bool {
	return h.publications[versionKey{feed, number}].ProviderVersion < h.publications[versionKey{feed, number - 1}].ProviderVersion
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
		if old == nil {
			continue
		}
		for _, feed := range start.Feeds {
			if _, wasDisplayed := old.findState(feed, 1); !wasDisplayed {
				continue
			}
			stored, deadline := old.states[feed][len(old.states[feed])-1], start.Time+restoreMs
			if h.publications[versionKey{feed, stored.Version}].Time+freshnessMs < deadline {
				deadline = start.Time + outdatedRestoreMs
			}
			if c.isRunning(start.Time, deadline) {
				first, hasValue := c.findState(feed, 1)
				r.checkCondition(hasValue && first.Time <= deadline, "client %d started at %.0f; first value of %s: %v; %s",
					start.Client, start.Time, feed, first, describeLateness(h, start.Time, deadline))
			}
		}
	}
}

// checkRestoredStale requires that a restarted client shows its stored value as not live first, and as live only once it has
// joined or the provider has answered its request for the feed, because nothing else can confirm that value.
func checkRestoredStale(h *history, r *result) {
	confirmations := slices.Concat(h.byEvent["joined"], h.byEvent["request"])
	type subscriptionKey struct {
		client int
		feed   string
	}
	wasMarked := map[subscriptionKey]bool{}
	for _, restored := range h.byEvent["state"] {
		if restored.Origin == "storage" {
			key := subscriptionKey{restored.Client, restored.Feed}
			wasMarked[key] = wasMarked[key] || restored.Status != "live"
			r.checkCondition(restored.Status != "live" || wasMarked[key] && slices.ContainsFunc(confirmations, func(e entry) bool {
				isForFeed := e.Feed == restored.Feed && e.Status == "200" || e.Event == "joined" && !isPrivate(restored.Feed)
				return isForFeed && e.Client == restored.Client && e.Time <= restored.Time+eventDelayMs
			}), "%v is the first stored state, or nothing has confirmed it", restored)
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
		namespace := getMeshNamespace(getNamespace(h.clients[e.Client].start.Feeds[0]))
		r.checkCondition(!isPrivate(e.Feed) && getMeshNamespace(getNamespace(e.Feed)) == namespace, "a client of %s holds a private, foreign or unknown feed: %v", namespace, e)
	}
}
