package main

import (
	"math"
	"slices"
	"strings"
)

// restoreMs is the audit's reading of "shows at once" after a restart, and includes the start of a process, but not the loading of a page.
const restoreMs = 2000

func checkContent(h *history, r *result) {
	isPublished := map[[2]string]bool{}
	for _, e := range h.byEvent["publish"] {
		isPublished[[2]string{e.Feed, e.Hash}] = true
	}
	for _, e := range h.byEvent["get_result"] {
		for _, hash := range e.Unconfirmed {
			r.checkCondition(isPublished[[2]string{e.Feed, hash}], "%v lists a content that was never published", e)
		}
	}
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
		c := h.clients[e.Client]
		key := [2]string{c.getSequenceKey(), e.Feed}
		// A state without a value is a regression only within one process; checkRestore covers a restart.
		// A page that has been frozen is loading again if another tab has stored a later version.
		isResumedPage := c.start.Tab != 0 && !c.isRunning(c.start.Time, e.Time) && isPublishedFrom(h, e.Feed, highest[key].Version+1, e.CachedHash)
		if e.Version != 0 || highest[key].Client == e.Client && !isResumedPage {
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
		key := [2]string{h.clients[e.Client].getSequenceKey(), e.Feed}
		isOrdered := isEpochFeed(e.Feed) || e.ProviderVersion >= highest[key]
		r.checkCondition(isValid && isOrdered, "%v shows %v after version %d", e, published, highest[key])
		highest[key] = max(highest[key], e.ProviderVersion)
	}
}

// checkEpoch requires that a peer's epoch never decreases, whatever its state directory. Within a process it may rise, and within a state directory
// the version may fall, only if the provider's numbering went down between the two publications. A value can be stored and not printed, so that may be unseen.
func checkEpoch(h *history, r *result) {
	type peerFeed struct {
		peer int
		feed string
	}
	latest, latestOfPeer := map[[2]string]entry{}, map[peerFeed]entry{}
	for _, e := range h.byEvent["state"] {
		if e.Version == 0 {
			continue
		}
		start := h.clients[e.Client].start
		if key := (peerFeed{start.Peer, e.Feed}); start.Peer != 0 {
			r.checkCondition(e.Epoch >= latestOfPeer[key].Epoch, "%v follows %v", e, latestOfPeer[key])
			latestOfPeer[key] = e
		}
		key := [2]string{h.clients[e.Client].getSequenceKey(), e.Feed}
		previous, exists := latest[key]
		if latest[key] = e; !exists {
			continue
		}
		isValid := (e.Epoch == previous.Epoch || e.Epoch > previous.Epoch && e.Client != previous.Client) && (!isEpochFeed(e.Feed) || e.ProviderVersion >= previous.ProviderVersion)
		for number := previous.Version + 1; number <= e.Version && e.Epoch > previous.Epoch && isEpochFeed(e.Feed); number++ {
			isValid = isValid || isRenumbered(h, e.Feed, number)
		}
		r.checkCondition(isValid, "%v follows %v", e, previous)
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

// checkRestore requires that a restarted client has a value or a cached one for each feed that its state directory's previous process displayed.
// A cached value must be the last displayed publication or a later one.
func checkRestore(h *history, r *result) {
	previous := map[string]*clientHistory{}
	for _, start := range h.byEvent["start"] {
		c := h.clients[start.Client]
		old := previous[c.getSequenceKey()]
		previous[c.getSequenceKey()] = c
		if old == nil {
			continue
		}
		for _, feed := range start.Feeds {
			if _, wasDisplayed := old.findState(feed, 1); !wasDisplayed {
				continue
			}
			stored, deadline := old.states[feed][len(old.states[feed])-1], c.loadTime+restoreMs
			if !c.isRunning(start.Time, deadline) {
				continue
			}
			hasValue := slices.ContainsFunc(c.states[feed], func(e entry) bool {
				return e.Time <= deadline && (e.Version != 0 || isPublishedFrom(h, feed, stored.Version, e.CachedHash))
			})
			r.checkCondition(hasValue, "client %d started at %.0f, and has no value of %s from version %d on; %s",
				start.Client, start.Time, feed, stored.Version, describeLateness(h, start.Time, deadline))
		}
	}
}

// isPublishedFrom reports whether the publication of feed with the given number, or a later one, has hash.
func isPublishedFrom(h *history, feed string, number uint64, hash string) bool {
	for ; hash != ""; number++ {
		if published, exists := h.publications[versionKey{feed, number}]; !exists || published.Hash == hash {
			return exists
		}
	}
	return false
}

// checkCachedOnly requires that a stored value is never a state's value, and is the cached one only of a state that has no value and is not live.
func checkCachedOnly(h *history, r *result) {
	for _, e := range h.byEvent["state"] {
		if e.Origin == "storage" || e.CachedHash != "" {
			r.checkCondition(e.Version == 0 && e.Status != "live" && e.Status != "stale", "%v has a stored value, and is not loading", e)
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
