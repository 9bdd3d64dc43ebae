package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// eventDelayMs bounds the time between an event and its line in a running process, which prints it from another goroutine.
const eventDelayMs = 250

// trackerBackoffMs is the longest wait between attempts to reach the tracker, from docs/deployment.md.
const trackerBackoffMs = 60000

func getEventDelay(c *clientHistory) float64 {
	if c.start.Tab != 0 {
		return eventDelayMs + tabEventDelayMs
	}
	return eventDelayMs
}

func checkSaved(h *history, r *result) {
	var undecidedCount, lostCount int
	repairTimes := map[versionKey]float64{}
	for _, saved := range h.byEvent["saved"] {
		key := versionKey{saved.Feed, saved.Version}
		if _, isMeasured := repairTimes[key]; !isMeasured {
			var isLost bool
			if repairTimes[key], isLost = measureRepair(h, saved); isLost {
				lostCount++
			}
		}
		directories, interruptedCount := map[string]bool{}, 0
		for _, held := range h.holders[key] {
			if held.Time <= saved.Time+getEventDelay(h.clients[held.Client]) && held.Hash == saved.Hash {
				directories[h.clients[held.Client].start.Directory] = true
			}
		}
		holderCount := len(directories)
		// A process that was killed or paused at that moment may have acknowledged without printing.
		for _, e := range slices.Concat(h.byEvent["kill"], h.byEvent["pause"]) {
			if canHideEvent(h, e, saved) || math.Abs(e.Time-saved.Time) <= getEventDelay(h.clients[e.Client]) {
				interruptedCount++
			}
		}
		if holderCount < savedHolderCount && holderCount+interruptedCount >= savedHolderCount {
			undecidedCount++
			continue
		}
		r.checkCondition(holderCount >= savedHolderCount, "%d holders for %v", holderCount, saved)
	}
	r.note = fmt.Sprintf("%d undecided because a process stopped at that moment; %d versions had no running holder at some time; time under 3 holders %s",
		undecidedCount, lostCount, formatPercentiles(slices.Collect(maps.Values(repairTimes))))
}

func checkHolderKind(h *history, r *result) {
	for _, e := range h.byEvent["held"] {
		r.checkCondition(!h.clients[e.Client].start.IsReceiveOnly, "a receive-only client is a holder: %v", e)
	}
	for _, e := range h.byEvent["stats"] {
		if h.clients[e.Client].start.IsReceiveOnly {
			r.checkCondition(!e.IsRouter, "a receive-only client is a router: %v", e)
		}
	}
}

// checkRetrieval requires that a call returns the version in time, or lists its saved content as unconfirmed if the call named no hash,
// if the caller and one holder on its side ran for that long.
// A caller that had not joined is excused only by an outage of the tracker, because IsJoined is the product's own claim.
// So is a tab that loses its peer during the call, because the next one needs the tracker.
func checkRetrieval(h *history, r *result) {
	results := indexGetResults(h)
	var stoppedCount, holderlessCount, unjoinedCount, unconfirmedCount int
	var durations []float64
	for _, get := range h.byEvent["get"] {
		answer, isAnswered := results[get.GetID]
		// A client reads no command until fetchmesh.New has returned.
		get.Time = max(get.Time, answer.CalledAt)
		deadline := get.Time + getRetrievalLimit(h, get.Time)
		if isGetWithNewPeer(h, get, answer) {
			deadline = math.Inf(1) // checkGetWithNewPeer applies the time limit.
		}
		if !get.IsByHash && slices.Contains(answer.Unconfirmed, get.Hash) && answer.Time <= deadline {
			unconfirmedCount++
			continue
		}
		isRequestedVersion := cmp.Or(answer.ProviderVersion, answer.Version) == get.Version && (!get.IsByHash || answer.Hash == get.Hash)
		// If the provider has no versions, the hash alone decides, and both sides of a split can have saved it under their own.
		if get.IsByHash && isVersionless(get.Feed) {
			isRequestedVersion = answer.Hash == get.Hash
		}
		if answer.Status == "ok" && (answer.Time <= deadline || !isRequestedVersion) {
			r.checkCondition(isRequestedVersion, "%v answers %v", answer, get)
			durations = append(durations, answer.Time-get.Time)
			continue
		}
		if isAnswered {
			deadline = min(deadline, answer.Time)
		}
		holders := listRunningHolders(h, get, deadline)
		switch {
		case !h.clients[get.Client].isRunning(get.Time, deadline):
			stoppedCount++
		case len(holders) == 0:
			holderlessCount++
		case isAnswered && !answer.IsJoined && isNearTrackerOutage(h, get.Time) || isTabWithoutTracker(h, get.Client, get.Time, deadline):
			unjoinedCount++
		default:
			r.checkCondition(false, "%v: result %v, running holders %v; %s", get, answer, holders, describeLateness(h, get.Time, deadline))
		}
	}
	r.note = fmt.Sprintf("%s; %d calls by version listed the content as unconfirmed; failures not counted: caller stopped %d, no reachable holder %d, caller not joined after a tracker outage %d",
		formatPercentiles(durations), unconfirmedCount, stoppedCount, holderlessCount, unjoinedCount)
}

// checkLatestContent requires that Get by version does not return a content that a saved one of the same version has replaced, by a reorg
// or in a later epoch.
func checkLatestContent(h *history, r *result) {
	events := slices.Concat(h.byEvent["publish"], h.byEvent["saved"], h.byEvent["get"])
	events = slices.DeleteFunc(events, func(e entry) bool { return !isOrderingFeed(e.Feed) })
	sortEntries(events)
	// The keys of numbers are a feed and a hash, and those of savedNumbers have the provider's version. The values are publication numbers.
	numbers, savedNumbers := map[[2]string]uint64{}, map[versionKey]uint64{}
	results := indexGetResults(h)
	for _, e := range events {
		switch key := (versionKey{e.Feed, cmp.Or(e.ProviderVersion, e.Version)}); e.Event {
		case "publish":
			numbers[[2]string{e.Feed, e.Hash}] = e.Version
		case "saved":
			savedNumbers[key] = max(savedNumbers[key], numbers[[2]string{e.Feed, e.Hash}])
		case "get":
			if answer := results[e.GetID]; answer.Status == "ok" && !e.IsByHash {
				r.checkCondition(answer.Version >= savedNumbers[key], "%v answers %v after publication %d was saved", answer, e, savedNumbers[key])
			}
		}
	}
}

func indexGetResults(h *history) map[int]entry {
	results := map[int]entry{}
	for _, e := range h.byEvent["get_result"] {
		results[e.GetID] = e
	}
	return results
}

// getRetrievalLimit returns the time allowed for a call, which is longer within a minute of a partition's start or end.
func getRetrievalLimit(h *history, time float64) float64 {
	if slices.ContainsFunc(h.byEvent["partition"], func(e entry) bool { return e.Time-retrievalMs <= time && time <= e.Time+60000 }) {
		return partitionRetrievalMs
	}
	return retrievalMs
}

// listRunningHolders returns the clients that ran on the caller's side until deadline, on a state directory that held the
// content. A restarted holder counts whether or not it reports the version again, unless a tracker outage kept it from joining.
func listRunningHolders(h *history, get entry, deadline float64) (holders []int) {
	for _, c := range h.listClients() {
		isHolder := slices.ContainsFunc(h.holders[versionKey{get.Feed, get.Version}], func(held entry) bool {
			return held.Time <= get.Time && held.Hash == get.Hash && h.clients[held.Client].start.Directory == c.start.Directory
		})
		if !isHolder || !c.isRunning(get.Time, deadline) || h.isSeparated(c, h.clients[get.Client], get.Time, deadline) {
			continue
		}
		hasJoined := slices.ContainsFunc(h.byEvent["joined"], func(e entry) bool { return e.Client == c.start.Client && e.Time <= get.Time })
		if hasJoined || !isNearTrackerOutage(h, c.start.Time) {
			holders = append(holders, c.start.Client)
		}
	}
	return holders
}

// checkNoLoss requires that the final sweep retrieves every saved version. Unlike checkRetrieval it accepts no lack of holders.
func checkNoLoss(h *history, r *result) {
	results := indexGetResults(h)
	for _, get := range h.byEvent["get"] {
		if get.Reason == reasonSweep {
			r.checkCondition(results[get.GetID].Status == "ok", "%v: result %v, holders %v", get, results[get.GetID], listRunningHolders(h, get, get.Time))
		}
	}
}

func isNearTrackerOutage(h *history, time float64) bool {
	return isAnyOverlap(h.listTrackerOutages(), time-trackerBackoffMs, time)
}

// measureRepair returns the longest time for which a saved version had one or two live holders, and whether it lost them all.
func measureRepair(h *history, saved entry) (longest float64, isLost bool) {
	var changes []entry
	for _, held := range h.holders[versionKey{saved.Feed, saved.Version}] {
		if held.Hash == saved.Hash {
			changes = append(changes, held, entry{Time: h.clients[held.Client].stopTime})
		}
	}
	sortEntries(changes)
	var liveCount int
	var current float64
	for index, change := range changes {
		if change.Time >= h.endTime {
			break
		}
		if change.Event == "held" {
			liveCount++
		} else if liveCount--; liveCount == 0 {
			return longest, true
		}
		if liveCount >= savedHolderCount {
			current = 0
		} else {
			current += max(0, min(changes[index+1].Time, h.endTime)-max(change.Time, saved.Time))
		}
		longest = max(longest, current)
	}
	return longest, false
}

func formatPercentiles(durations []float64) string {
	if len(durations) == 0 {
		return "no durations"
	}
	slices.Sort(durations)
	count := len(durations)
	return fmt.Sprintf("p50 %.0f, p99 %.0f, max %.0f ms", durations[count/2], durations[count*99/100], durations[count-1])
}
