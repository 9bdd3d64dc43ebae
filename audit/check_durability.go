package main

import (
	"fmt"
	"maps"
	"slices"
)

// eventDelayMs bounds the time between an event and its line in a running process, which prints it from another goroutine.
const eventDelayMs = 250

// trackerBackoffMs is the longest wait between attempts to reach the tracker, from docs/deployment.md.
const trackerBackoffMs = 60000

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
		holderCount, interruptedCount := 0, 0
		for _, held := range h.holders[key] {
			if held.Time <= saved.Time+eventDelayMs {
				holderCount++
			}
		}
		// A process that was killed or paused at that moment may have acknowledged without printing.
		for _, e := range slices.Concat(h.byEvent["kill"], h.byEvent["pause"]) {
			if saved.Time-eventDelayMs <= e.Time && e.Time <= saved.Time+eventDelayMs {
				interruptedCount++
			}
		}
		if holderCount < savedHolderCount && holderCount+interruptedCount >= savedHolderCount {
			undecidedCount++
			continue
		}
		r.checkCondition(holderCount >= savedHolderCount, "%d holders for %v", holderCount, saved)
	}
	r.note = fmt.Sprintf("%d undecided because a process stopped at that moment; %d versions lost all holders; time under 3 holders %s",
		undecidedCount, lostCount, formatPercentiles(slices.Collect(maps.Values(repairTimes))))
}

func checkHolderKind(h *history, r *result) {
	for _, e := range h.byEvent["held"] {
		r.checkCondition(!h.clients[e.Client].start.IsReceiveOnly, "a receive-only client is a holder: %v", e)
	}
}

// checkRetrieval requires that Get returns the version within retrievalMs if the caller and one holder ran for that long.
// A caller that had not joined is excused only by an outage of the tracker, because IsJoined is the product's own claim.
func checkRetrieval(h *history, r *result) {
	results := map[int]entry{}
	for _, e := range h.byEvent["get_result"] {
		results[e.GetID] = e
	}
	var stoppedCount, holderlessCount, unjoinedCount int
	var durations []float64
	for _, get := range h.byEvent["get"] {
		answer, isAnswered := results[get.GetID]
		deadline := get.Time + retrievalMs
		if answer.Status == "ok" && (answer.Time <= deadline || answer.Version != get.Version) {
			r.checkCondition(answer.Version == get.Version, "%v answers %v", answer, get)
			durations = append(durations, answer.Time-get.Time)
			continue
		}
		if isAnswered {
			deadline = min(deadline, answer.Time)
		}
		holders := slices.DeleteFunc(slices.Clone(h.holders[versionKey{get.Feed, get.Version}]), func(held entry) bool {
			return held.Time > get.Time || !h.clients[held.Client].isRunning(get.Time, deadline)
		})
		switch {
		case !h.clients[get.Client].isRunning(get.Time, deadline):
			stoppedCount++
		case len(holders) == 0:
			holderlessCount++
		case isAnswered && !answer.IsJoined && isNearTrackerOutage(h, get.Time):
			unjoinedCount++
		default:
			r.checkCondition(false, "%v: result %v, running holders %v", get, answer, holders)
		}
	}
	r.note = fmt.Sprintf("%s; failures not counted: caller stopped %d, no running holder %d, caller not joined after a tracker outage %d",
		formatPercentiles(durations), stoppedCount, holderlessCount, unjoinedCount)
}

func isNearTrackerOutage(h *history, time float64) (isNear bool) {
	for _, e := range h.byEvent["fault"] {
		if e.Reason == faultTrackerStop && e.Time <= time {
			isNear = true
		} else if e.Reason == faultTrackerRestart && e.Time+trackerBackoffMs < time {
			isNear = false
		}
	}
	return isNear
}

// measureRepair returns the longest time for which a saved version had one or two live holders, and whether it lost them all.
func measureRepair(h *history, saved entry) (longest float64, isLost bool) {
	var changes []entry
	for _, held := range h.holders[versionKey{saved.Feed, saved.Version}] {
		changes = append(changes, held, entry{Time: h.clients[held.Client].stopTime})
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
