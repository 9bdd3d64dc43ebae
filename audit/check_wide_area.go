package main

import (
	"fmt"
	"path"
	"slices"
)

const (
	// failoverMs is the audit's reading of a takeover: 5 s to notice a stall or a backlog, and 5 s to connect and deliver over lossy links.
	failoverMs = 10000
	// minBookVersionCount is the number of displayed versions from which their deflated size exceeds the traffic of a join.
	minBookVersionCount = 30
	// minPairShare is the least share of the versions of some feed that two fetchers must have requested together.
	minPairShare = 0.1
)

// checkDeltas requires that a client that watches only books has received fewer bytes from all peers than the deflated
// versions that it displayed. Only deltas allow that, so it shows that checkContent has covered them.
func checkDeltas(h *history, r *result) {
	var receivedTotal, deflatedTotal int64
	for _, traffic := range h.byEvent["traffic"] {
		c := h.clients[traffic.Client]
		if slices.ContainsFunc(c.start.Feeds, func(feed string) bool { return !getSource(feed).isBook }) {
			continue
		}
		var deflatedBytes int64
		displayed := map[versionKey]bool{}
		for feed, states := range c.states {
			for _, e := range states {
				if key := (versionKey{feed, e.Version}); e.Origin == "peer" && !displayed[key] {
					displayed[key], deflatedBytes = true, deflatedBytes+h.publications[key].ByteCount
				}
			}
		}
		if len(displayed) >= minBookVersionCount {
			r.checkCondition(traffic.ByteCount < deflatedBytes, "%v, but its %d versions have only %d bytes when deflated", traffic, len(displayed), deflatedBytes)
			receivedTotal, deflatedTotal = receivedTotal+traffic.ByteCount, deflatedTotal+deflatedBytes
		}
	}
	r.note = fmt.Sprintf("%d KB received for versions of %d KB when deflated", receivedTotal/1000, deflatedTotal/1000)
}

// checkSecondFetcher requires that, outside partitions, two clients have requested minPairShare of some timed feed's versions
// within oneWayDelay of each other, so before either could know of the other's request. It shows that the other checks have covered second fetchers.
func checkSecondFetcher(h *history, r *result) {
	pairCounts, versionCounts, cuts := map[string]int{}, map[string]int{}, h.listPartitions()
	pairTotal := 0
	for key, requests := range h.requests {
		if !slices.Contains(timedSources, getSource(key.feed)) || isAnyOverlap(cuts, requests[0].Time, requests[0].Time) {
			continue
		}
		versionCounts[key.feed]++
		if slices.ContainsFunc(requests, func(e entry) bool {
			return e.Client != requests[0].Client && e.Time-requests[0].Time < float64(oneWayDelay.Milliseconds())
		}) {
			pairCounts[key.feed]++
			pairTotal++
		}
	}
	if h.scenario != crowdScenario || len(versionCounts) == 0 {
		return
	}
	maxShare := 0.0
	for feed, pairCount := range pairCounts {
		maxShare = max(maxShare, float64(pairCount)/float64(versionCounts[feed]))
	}
	r.note = fmt.Sprintf("%d versions had two fetchers, and up to %.0f%% of a feed's", pairTotal, 100*maxShare)
	r.checkCondition(maxShare >= minPairShare, "%s, expected at least %.0f%%", r.note, 100*minPairShare)
}

// checkProxyCap requires that no instance sends more than a source's cap in any minute. Its note says how near they came.
func checkProxyCap(h *history, r *result) {
	type instanceSource struct {
		number int
		key    string
	}
	times, maxShare := map[instanceSource][]float64{}, 0.0
	for _, items := range h.listPaidRequests() {
		e := items[0]
		s := getSource(e.Feed)
		if s.proxyCap == 0 {
			continue
		}
		// The provider sees a request up to eventDelayMs after the proxy has counted it.
		key := instanceSource{e.Client, s.key}
		times[key] = append(slices.DeleteFunc(times[key], func(time float64) bool { return e.Time-time >= 60000-eventDelayMs }), e.Time)
		r.checkCondition(len(times[key]) <= s.proxyCap, "%v is request %d in a minute, expected at most %d", e, len(times[key]), s.proxyCap)
		maxShare = max(maxShare, float64(len(times[key]))/float64(s.proxyCap))
	}
	r.note = fmt.Sprintf("up to %.0f%% of a cap", 100*maxShare)
}

func checkProxyFailover(h *history, r *result) {
	checkFailover(h, r, []string{faultProxyKill, faultProxyPause}, 1000*proxyFaultSeconds-failoverMs, func(s source) bool { return s.proxyCap == highProxyCap })
}

func checkStreamTakeover(h *history, r *result) {
	faultNames := []string{faultStreamClose, faultStreamStall, faultStreamBacklog, faultHolderKill, faultHolderPause}
	checkFailover(h, r, faultNames, freshnessMs, func(s source) bool { return s.stream != "" })
}

// checkFailover requires that each watcher displays within failoverMs what the selected sources publish in lengthMs after
// one of faultNames. A stale mark does not satisfy it. It does not apply within recoveryMs of a partition or a tracker outage.
func checkFailover(h *history, r *result, faultNames []string, lengthMs float64, isSelected func(source) bool) {
	var durations []float64
	clients, exemptions := h.listClients(), slices.Concat(h.listPartitions(), h.listTrackerOutages())
	for _, fault := range h.byEvent["fault"] {
		if !slices.Contains(faultNames, fault.Reason) {
			continue
		}
		for _, published := range h.byEvent["publish"] {
			from, deadline := published.Time-recoveryMs, published.Time+failoverMs
			if published.Time < fault.Time || published.Time > fault.Time+lengthMs || !isSelected(getSource(published.Feed)) || isAnyOverlap(exemptions, from, deadline) {
				continue
			}
			watchers := slices.DeleteFunc(slices.Clone(clients), func(c *clientHistory) bool {
				return !c.isFetcher(published.Feed) || !c.isRunning(published.Time-failoverMs, deadline)
			})
			for _, c := range watchers {
				first, exists := c.findState(published.Feed, published.Version)
				r.checkCondition(exists && first.Time <= deadline, "after %v client %d follows %v with %v; %s",
					fault, c.start.Client, published, first, describeLateness(h, published.Time, deadline))
				if exists {
					durations = append(durations, first.Time-published.Time)
				}
			}
		}
	}
	r.note = formatPercentiles(durations)
}

// isBatchOf reports whether a request for feed may be part of one for watched.
func isBatchOf(feed, watched string) bool {
	s := getSource(watched)
	return (s.batchLayout != "" || s.isBatchedStream()) && path.Dir(feed) == path.Dir(watched)
}
