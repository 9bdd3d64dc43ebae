package main

import (
	"cmp"
	"math"
	"slices"
	"strconv"
)

// history indexes a record for the checks.
type history struct {
	scenario string
	endTime  float64
	// byEvent holds the entries of each event in time order.
	byEvent      map[string][]entry
	publications map[versionKey]entry
	clients      map[int]*clientHistory
	// holders has the first held entry of each client for a version.
	holders map[versionKey][]entry
	// requests has the request entries by the version that they returned, or that was current if they failed.
	// A subscription to a stream is not among them, because the version that follows it has an entry of its own.
	requests map[versionKey][]entry
}

type clientHistory struct {
	start entry
	// loadTime is when a page's script began, and the start for a native client.
	loadTime, stopTime float64
	pauses             [][2]float64
	// states holds the state entries of each feed in time order.
	states map[string][]entry
}

func buildHistory(entries []entry) *history {
	sortEntries(entries)
	h := &history{
		byEvent: map[string][]entry{}, publications: map[versionKey]entry{}, clients: map[int]*clientHistory{},
		holders: map[versionKey][]entry{}, requests: map[versionKey][]entry{},
	}
	// A peer names a feed in an event only if it watches it.
	feedPaths := map[string]string{}
	publicationNumbers := map[[2]string]uint64{}
	oracleNumbers := map[versionKey]uint64{}
	for _, e := range entries {
		if e.FeedID != "" && e.Feed != "" {
			feedPaths[e.FeedID] = e.Feed
		}
		if e.Event == "publish" {
			publicationNumbers[[2]string{e.Feed, e.Hash}] = e.Version
			oracleNumbers[versionKey{e.Feed, e.ProviderVersion}] = e.Version
		}
	}
	for _, e := range entries {
		if e.Feed == "" {
			e.Feed = feedPaths[e.FeedID]
		}
		// The content identifies the publication, so every check of values applies to these feeds too.
		if (e.Event == "state" || e.Event == "get_result") && isOrderingFeed(e.Feed) {
			e.ProviderVersion, e.Version = e.Version, publicationNumbers[[2]string{e.Feed, e.Hash}]
		}
		// An oracle's version is a time. One that was never published stays as it is, and fails checkContent.
		if number, exists := oracleNumbers[versionKey{e.Feed, e.Version}]; exists && getSource(e.Feed).isOracle {
			e.Version = number
		}
		h.byEvent[e.Event] = append(h.byEvent[e.Event], e)
		c, key := h.clients[e.Client], versionKey{e.Feed, e.Version}
		switch e.Event {
		case "scenario":
			h.scenario = e.Reason
		case "end":
			h.endTime = e.Time
		case "publish":
			h.publications[key] = e
		case "request":
			if e.Reason == reasonSubscription {
				continue
			}
			key.version = cmp.Or(e.Version, h.findPublication(e.Feed, e.Time).Version)
			h.requests[key] = append(h.requests[key], e)
		case "start":
			h.clients[e.Client] = &clientHistory{start: e, loadTime: e.Time, stopTime: math.Inf(1), states: map[string][]entry{}}
		case "kill", "exit":
			if c != nil {
				c.stopTime = e.Time
			}
		case "loaded":
			c.loadTime = e.Time
		case "pause":
			c.pauses = append(c.pauses, [2]float64{e.Time, math.Inf(1)})
		case "resume":
			c.pauses[len(c.pauses)-1][1] = e.Time
		case "state":
			c.states[e.Feed] = append(c.states[e.Feed], e)
		case "held":
			if !slices.ContainsFunc(h.holders[key], func(held entry) bool { return held.Client == e.Client && held.Hash == e.Hash }) {
				h.holders[key] = append(h.holders[key], e)
			}
		}
	}
	return h
}

// findPublication returns the last publication of feed until time, or a zero entry.
func (h *history) findPublication(feed string, time float64) entry {
	for _, e := range slices.Backward(h.byEvent["publish"]) {
		if e.Time <= time && e.Feed == feed {
			return e
		}
	}
	return entry{}
}

// interval is a range of record time. Its end is infinite if it lasts until the end of the run.
type interval struct{ from, to float64 }

func (i interval) overlaps(from, to float64) bool { return i.from <= to && from <= i.to }

func isAnyOverlap(intervals []interval, from, to float64) bool {
	return slices.ContainsFunc(intervals, func(i interval) bool { return i.overlaps(from, to) })
}

// listCuts returns the intervals in which side was cut off from all others.
func (h *history) listCuts(side int) []interval {
	return h.selectPartitions(func(sides []int) bool { return slices.Contains(sides, side) })
}

// listPartitions returns the intervals in which any side was cut off.
func (h *history) listPartitions() []interval {
	return h.selectPartitions(func(sides []int) bool { return len(sides) > 0 })
}

func (h *history) selectPartitions(isSelected func(sides []int) bool) (cuts []interval) {
	partitions := h.byEvent["partition"]
	for index, e := range partitions {
		if isSelected(e.Sides) {
			cut := interval{e.Time, math.Inf(1)}
			if index+1 < len(partitions) {
				cut.to = partitions[index+1].Time
			}
			cuts = append(cuts, cut)
		}
	}
	return cuts
}

// listTrackerOutages returns the intervals from each stop of the tracker until its restart.
func (h *history) listTrackerOutages() (outages []interval) {
	for _, e := range h.byEvent["fault"] {
		switch e.Reason {
		case faultTrackerStop:
			outages = append(outages, interval{e.Time, math.Inf(1)})
		case faultTrackerRestart:
			outages[len(outages)-1].to = e.Time
		}
	}
	return outages
}

// isSeparated reports whether a partition was between the two clients at some time in [from, to].
func (h *history) isSeparated(a, b *clientHistory, from, to float64) bool {
	return a.start.Side != b.start.Side && isAnyOverlap(slices.Concat(h.listCuts(a.start.Side), h.listCuts(b.start.Side)), from, to)
}

// listPaidRequests returns the entries of each HTTP request, in time order.
func (h *history) listPaidRequests() (requests [][]entry) {
	indexes := map[int64]int{}
	for _, e := range h.byEvent["request"] {
		if index, exists := indexes[e.RequestID]; exists && e.RequestID != 0 {
			requests[index] = append(requests[index], e)
		} else {
			indexes[e.RequestID], requests = len(requests), append(requests, []entry{e})
		}
	}
	return requests
}

// listUpdates returns the publications of public feeds that had a counted watcher. An oracle has one update per sample.
func (h *history) listUpdates() []entry {
	clients := h.listClients()
	return slices.DeleteFunc(slices.Clone(h.byEvent["publish"]), func(e entry) bool {
		return isPrivate(e.Feed) || getSource(e.Feed).isOracle && e.Version%oracleSampleSeconds != 0 ||
			!slices.ContainsFunc(clients, func(c *clientHistory) bool { return c.isCountedWatcher(e.Feed, e.Time) })
	})
}

// listClients returns the clients in the order of their starts.
func (h *history) listClients() []*clientHistory {
	var clients []*clientHistory
	for _, start := range h.byEvent["start"] {
		clients = append(clients, h.clients[start.Client])
	}
	return clients
}

// getSequenceKey is equal for the clients that show their values one after another: those of a state directory, or of one tab of a profile.
func (c *clientHistory) getSequenceKey() string {
	return c.start.Directory + "/" + strconv.Itoa(c.start.Tab)
}

// isRunning reports whether the client ran without a pause throughout [from, to].
func (c *clientHistory) isRunning(from, to float64) bool {
	return c.start.Time <= from && to <= c.stopTime &&
		!slices.ContainsFunc(c.pauses, func(pause [2]float64) bool { return pause[0] < to && from < pause[1] })
}

// isFetcher reports whether the client watches feed, and may pay for it without a cap.
func (c *clientHistory) isFetcher(feed string) bool {
	return slices.Contains(c.start.Feeds, feed) && !c.start.IsReceiveOnly && c.start.RequestCap == nil
}

// findState returns the client's first state of feed that has at least minVersion.
func (c *clientHistory) findState(feed string, minVersion uint64) (entry, bool) {
	index := slices.IndexFunc(c.states[feed], func(e entry) bool { return e.Version >= minVersion })
	if index < 0 {
		return entry{}, false
	}
	return c.states[feed][index], true
}

// findLastState returns the client's last state of feed before time, or a zero entry.
func (c *clientHistory) findLastState(feed string, time float64) (last entry) {
	for _, e := range c.states[feed] {
		if e.Time < time {
			last = e
		}
	}
	return last
}

// isCountedWatcher reports whether the client was running at time, and had displayed feed or subscribed to it 5 s before.
func (c *clientHistory) isCountedWatcher(feed string, time float64) bool {
	if !slices.Contains(c.start.Feeds, feed) || !c.isRunning(time, time) {
		return false
	}
	first, hasValue := c.findState(feed, 1)
	return c.start.Time+freshnessMs <= time || hasValue && first.Time <= time
}
