package main

import "slices"

// smallSideDelayMs is the audit's reading of the time in which a side learns its share: failure detection, 1.3 s, and the averaging.
const smallSideDelayMs = 10000

// checkSmallSide requires that, while smallSide is cut off, its clients are not joined, do not pay for public feeds,
// and end with the reason isolated.
func checkSmallSide(h *history, r *result) {
	partitions := h.byEvent["partition"]
	for index, partition := range partitions {
		if !slices.Contains(partition.Sides, smallSide) || index+1 == len(partitions) {
			continue
		}
		from, to := partition.Time+smallSideDelayMs, partitions[index+1].Time
		for _, c := range h.listClients() {
			if c.start.Side != smallSide || !c.isRunning(partition.Time, to) {
				continue
			}
			for _, e := range h.byEvent["stats"] {
				if e.Client == c.start.Client && from <= e.Time && e.Time < to {
					r.checkCondition(!e.IsJoined, "the client is cut off since %.0f and reports %v", partition.Time, e)
				}
			}
			for _, feed := range slices.DeleteFunc(slices.Clone(c.start.Feeds), isPrivate) {
				hasPaid := slices.ContainsFunc(h.byEvent["request"], func(e entry) bool {
					return e.Client == c.start.Client && e.Feed == feed && from <= e.Time && e.Time < to
				})
				last := c.findLastState(feed, to)
				r.checkCondition(!hasPaid && last.Reason == "isolated", "client %d, %s: paid %t, last state %v", c.start.Client, feed, hasPaid, last)
			}
		}
	}
}

// listMinorityCuts returns the partitions into 70% and 30% that last for at least recoveryMs.
// A wide-area scenario has none, because its other faults also make feeds stale, for other reasons.
func listMinorityCuts(h *history) []interval {
	if isWideArea(h.scenario) {
		return nil
	}
	smallCuts := h.listCuts(smallSide)
	return slices.DeleteFunc(h.listCuts(minoritySide), func(cut interval) bool {
		return slices.Contains(smallCuts, cut) || cut.to-cut.from < recoveryMs || cut.to > h.endTime
	})
}

// listSplitFeeds returns the client's public production feeds of the reliable provider, if it ran on side throughout cut.
func listSplitFeeds(c *clientHistory, side int, cut interval) []string {
	if c.start.Side != side || !c.isRunning(cut.from, cut.to) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.start.Feeds), func(feed string) bool {
		return isPrivate(feed) || getNamespace(feed) != productionNamespace || getSource(feed).isUnreliable()
	})
}

// checkMajoritySide requires that no subscription on the side of 70% is without a live state for recoveryMs,
// if a watcher on that side may pay.
func checkMajoritySide(h *history, r *result) {
	var durations []float64
	clients := h.listClients()
	for _, cut := range listMinorityCuts(h) {
		for _, c := range clients {
			for _, feed := range listSplitFeeds(c, 0, cut) {
				if !slices.ContainsFunc(clients, func(fetchingTab *clientHistory) bool {
					return fetchingTab.start.Side == 0 && fetchingTab.isFetcher(feed) && fetchingTab.isRunning(cut.from, cut.to)
				}) {
					continue
				}
				stale := findLongestStaleInterval(c.states[feed], cut)
				r.checkCondition(stale.to-stale.from <= recoveryMs, "client %d, %s: not live from %.0f to %.0f", c.start.Client, feed, stale.from, stale.to)
				durations = append(durations, stale.to-stale.from)
			}
		}
	}
	r.note = "longest time not live " + formatPercentiles(durations)
}

// findLongestStaleInterval returns the longest part of bounds in which the latest of states is not live.
func findLongestStaleInterval(states []entry, bounds interval) (longest interval) {
	staleSince, isLive := bounds.from, false
	for _, e := range append(slices.Clone(states), entry{Time: bounds.to}) {
		time := min(max(e.Time, bounds.from), bounds.to)
		if isLive {
			staleSince = time
		} else if time-staleSince > longest.to-longest.from {
			longest = interval{staleSince, time}
		}
		isLive = e.Status == "live"
	}
	return longest
}

// checkMinoritySide requires that a feed of the side of 30% is live or has the reason isolated when the partition ends.
func checkMinoritySide(h *history, r *result) {
	for _, cut := range listMinorityCuts(h) {
		for _, c := range h.listClients() {
			for _, feed := range listSplitFeeds(c, minoritySide, cut) {
				last := c.findLastState(feed, cut.to)
				r.checkCondition(last.Status == "live" || last.Reason == "isolated", "client %d, %s: last state before %.0f is %v", c.start.Client, feed, cut.to, last)
			}
		}
	}
}
