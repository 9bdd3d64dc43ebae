package main

import (
	"fmt"
	"slices"
)

// tabEventDelayMs is how much later than a native client a page may report an event, from docs/integration.md.
const tabEventDelayMs = 500

// tabStaleReasons are the reasons that only a page has.
var tabStaleReasons = []string{"offline", "suspended", "worker_unresponsive"}

// listSiblings returns the pages that have used the profile of c, with c.
func listSiblings(h *history, c *clientHistory) []*clientHistory {
	return slices.DeleteFunc(h.listClients(), func(other *clientHistory) bool { return other.start.Directory != c.start.Directory })
}

// canHideEvent reports whether the shared peer can have sent its held event for saved to the tab of fault, a kill or a pause,
// which then could not report it: the tab was hanging, or watched the feed and had crashed so recently that the leader did not know.
func canHideEvent(h *history, fault, saved entry) bool {
	const crashDetectionMs = 3000
	start, elapsedMs := h.clients[fault.Client].start, saved.Time-fault.Time
	isCrash := fault.Event == "kill" && !slices.Contains([]string{reasonReload, reasonClose, reasonBrowser}, fault.Reason)
	return start.Tab != 0 && elapsedMs >= 0 &&
		(fault.Reason == reasonHang && elapsedMs <= 1000*hangSeconds || isCrash && elapsedMs <= crashDetectionMs && slices.Contains(start.Feeds, saved.Feed))
}

// isGetWithNewPeer reports whether a tab's call without a hash has found its content, and its peer was replaced meanwhile.
func isGetWithNewPeer(h *history, get, answer entry) bool {
	c := h.clients[get.Client]
	return c.start.Tab != 0 && !get.IsByHash && (answer.Status == "ok" || slices.Contains(answer.Unconfirmed, get.Hash)) && answer.IsJoined &&
		slices.ContainsFunc(h.byEvent["joined"], func(e entry) bool {
			return e.Client == get.Client && answer.CalledAt <= e.Time && e.Time <= answer.Time
		})
}

// checkGetWithNewPeer applies the time limit of checkRetrieval to the calls of isGetWithNewPeer. They are reported apart,
// so that their known delay does not hide another failure.
func checkGetWithNewPeer(h *history, r *result) {
	var durations []float64
	results := indexGetResults(h)
	for _, get := range h.byEvent["get"] {
		answer := results[get.GetID]
		deadline := answer.CalledAt + getRetrievalLimit(h, answer.CalledAt)
		if isGetWithNewPeer(h, get, answer) && h.clients[get.Client].isRunning(get.Time, min(deadline, answer.Time)) &&
			len(listRunningHolders(h, get, deadline)) > 0 && !isTabWithoutTracker(h, get.Client, get.Time, deadline) {
			r.checkCondition(answer.Time <= deadline, "%v answers %v; %s", answer, get, describeLateness(h, get.Time, deadline))
			durations = append(durations, answer.Time-answer.CalledAt)
		}
	}
	r.note = formatPercentiles(durations)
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
