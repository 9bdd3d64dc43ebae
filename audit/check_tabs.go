package main

import (
	"fmt"
	"slices"
)

// tabEventDelayMs is how much later than a native client a page may report an event, from docs/integration.md.
const tabEventDelayMs = 500

// replacedPeerRetrievalMs is the limit in docs/promises.md for a get without a hash during which the tab's peer is replaced.
const replacedPeerRetrievalMs = 16000

// tabStaleReasons are the reasons that only a page has.
var tabStaleReasons = []string{"offline", "suspended", "worker_unresponsive"}

// listSiblings returns the pages that have used the profile of c, with c.
func listSiblings(h *history, c *clientHistory) []*clientHistory {
	return slices.DeleteFunc(h.listClients(), func(other *clientHistory) bool { return other.start.Directory != c.start.Directory })
}

// hasNewPeer reports whether client is a tab whose peer joined in [from, to].
func hasNewPeer(h *history, client int, from, to float64) bool {
	return h.clients[client].start.Tab != 0 &&
		slices.ContainsFunc(h.byEvent["joined"], func(e entry) bool { return e.Client == client && from <= e.Time && e.Time <= to })
}

// isTabWithoutTracker reports whether client is a tab that reported in [from, to], while the tracker was down, that it was not joined.
func isTabWithoutTracker(h *history, client int, from, to float64) bool {
	outages := h.listTrackerOutages()
	return h.clients[client].start.Tab != 0 && slices.ContainsFunc(h.byEvent["stats"], func(e entry) bool {
		return e.Client == client && !e.IsJoined && from <= e.Time && e.Time <= to && isAnyOverlap(outages, e.Time, e.Time)
	})
}

// checkProfileFloor requires that a page's first value is no older than one that any tab of its profile had shown before it opened.
func checkProfileFloor(h *history, r *result) {
	for _, c := range h.listClients() {
		for _, feed := range c.start.Feeds {
			first, exists := c.findState(feed, 1)
			if c.start.Tab == 0 || !exists {
				continue
			}
			for _, other := range listSiblings(h, c) {
				if shown := other.findLastState(feed, c.start.Time); shown.Version != 0 {
					r.checkCondition(first.Version >= shown.Version, "%v follows %v", first, shown)
				}
			}
		}
	}
}

// checkSharedPeer requires that the tabs of a browser report one peer and one leader, once none has started, stopped or been paused for failoverMs.
func checkSharedPeer(h *history, r *result) {
	latest, peerIDs, siblings := map[int]entry{}, map[string]bool{}, map[string][]*clientHistory{}
	for _, e := range h.byEvent["stats"] {
		c := h.clients[e.Client]
		if latest[e.Client] = e; c.start.Tab == 0 {
			continue
		}
		if siblings[c.start.Directory] == nil {
			siblings[c.start.Directory] = listSiblings(h, c)
		}
		var reports []entry
		isSettled, isShared, leaderCount := true, e.PeerID != "", 0
		for _, tab := range siblings[c.start.Directory] {
			if tab.stopTime < e.Time-failoverMs || tab.start.Time > e.Time {
				continue
			}
			report := latest[tab.start.Client]
			isSettled, isShared = isSettled && tab.isRunning(e.Time-failoverMs, e.Time), isShared && report.PeerID == e.PeerID
			if reports = append(reports, report); report.IsLeader {
				leaderCount++
			}
		}
		if peerIDs[e.PeerID] = true; isSettled && len(reports) > 1 {
			r.checkCondition(isShared && leaderCount == 1, "the tabs of %s report %v; %s", c.start.Directory, reports, describeLateness(h, e.Time-failoverMs, e.Time))
		}
	}
	delete(peerIDs, "")
	r.note = fmt.Sprintf("the tabs have had %d peers", len(peerIDs))
}
