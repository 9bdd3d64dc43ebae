package main

import "fmt"

// The limits of docs/promises.md.
const (
	freshnessMs           = 5000
	retrievalMs           = 10000
	partitionRetrievalMs  = 30000
	savedHolderCount      = 3
	maxRequestsPerUpdate  = 1.5
	maxRequestsPerVersion = 8
)

// result is the outcome of one check.
type result struct {
	name, note   string
	checkedCount int
	violations   []string
}

// checkCondition counts one case, and adds a violation unless isMet.
func (r *result) checkCondition(isMet bool, format string, arguments ...any) {
	r.checkedCount++
	if !isMet {
		r.violations = append(r.violations, fmt.Sprintf(format, arguments...))
	}
}

// checks lists each check with the scenario that has its cases. It runs in every scenario if that name is empty.
var checks = []struct {
	name     string
	run      func(*history, *result)
	scenario string
}{
	{"content", checkContent, ""}, {"version_order", checkVersionOrder, ""}, {"lost_storage", checkLostStorage, restartScenario}, {"version_rule", checkVersionRule, ""},
	{"epoch", checkEpoch, ""}, {"wrong_version", checkWrongVersion, restartScenario}, {"restore", checkRestore, ""},
	{"saved", checkSaved, ""}, {"holder_kind", checkHolderKind, ""}, {"retrieval", checkRetrieval, ""}, {"no_loss", checkNoLoss, restartScenario},
	{"stale_mark", checkStaleMark, ""}, {"lease", checkLease, ""}, {"stale_reason", checkStaleReason, ""}, {"recovery", checkRecovery, ""},
	{"survival", checkSurvival, ""}, {"no_leader", checkNoLeader, restartScenario}, {"refused_client", checkRefusedClient, restartScenario},
	{"cost_per_update", checkCostPerUpdate, ""}, {"cost_per_version", checkCostPerVersion, ""}, {"request_owner", checkRequestOwner, ""},
	{"request_cap", checkRequestCap, restartScenario}, {"small_side", checkSmallSide, splitScenario},
	{"retry_after", checkRetryAfter, churnScenario}, {"unreachable", checkUnreachable, churnScenario},
	{"proof", checkProof, ""}, {"progress", checkProgress, ""}, {"cost_per_source", checkCostPerSource, unreliableScenario},
	{"batch_parameters", checkBatchParameters, unreliableScenario}, {"batch_bill", checkBatchBill, unreliableScenario},
	{"batch_item", checkBatchItem, unreliableScenario},
	{"latest_content", checkLatestContent, restartScenario}, {"cached_only", checkCachedOnly, restartScenario},
	{"majority_side", checkMajoritySide, splitScenario}, {"minority_side", checkMinoritySide, splitScenario},
	{"outage_backoff", checkOutageBackoff, churnScenario}, {"outage_recovery", checkOutageRecovery, churnScenario},
	{"deltas", checkDeltas, wideAreaScenarios}, {"second_fetcher", checkSecondFetcher, crowdScenario},
	{"proxy_cap", checkProxyCap, wideAreaScenarios}, {"proxy_failover", checkProxyFailover, wideAreaScenarios}, {"stream_takeover", checkStreamTakeover, wideAreaScenarios},
	{"profile_floor", checkProfileFloor, tabsScenario}, {"shared_peer", checkSharedPeer, tabsScenario}, {"get_new_peer", checkGetWithNewPeer, tabsScenario},
	{"declaration", checkDeclaration, ""}, {"scope", checkScope, ""}, {"no_exit", checkNoExit, ""},
}

// checkHistory runs every check. One that finds no case to test fails, so an empty record does not pass, unless the record
// names a scenario and the check belongs to another.
func checkHistory(h *history) []*result {
	var results []*result
	for _, check := range checks {
		r := &result{name: check.name}
		check.run(h, r)
		if r.checkedCount == 0 {
			isOwnScenario := check.scenario == h.scenario || check.scenario == wideAreaScenarios && isWideArea(h.scenario)
			if h.scenario != "" && check.scenario != "" && !isOwnScenario {
				continue
			}
			r.violations = []string{"the record has no case for this check"}
		}
		results = append(results, r)
	}
	return append(results, &result{name: "host", note: describeHost(h)})
}

func checkNoExit(h *history, r *result) {
	r.checkedCount = len(h.clients) - len(h.byEvent["exit"])
	for _, e := range h.byEvent["exit"] {
		r.checkCondition(false, "the process exited by itself: %v", e)
	}
}
