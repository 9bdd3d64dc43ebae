package main

import "fmt"

// The limits of docs/promises.md, and the time that docs/scenarios.md allows a retrieval.
const (
	freshnessMs           = 5000
	retrievalMs           = 10000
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

var checks = []struct {
	name string
	run  func(*history, *result)
}{
	{"content", checkContent}, {"version_order", checkVersionOrder}, {"version_rule", checkVersionRule}, {"restore", checkRestore},
	{"saved", checkSaved}, {"holder_kind", checkHolderKind}, {"retrieval", checkRetrieval},
	{"stale_mark", checkStaleMark}, {"lease", checkLease}, {"stale_reason", checkStaleReason}, {"recovery", checkRecovery},
	{"cost_per_update", checkCostPerUpdate}, {"cost_per_version", checkCostPerVersion}, {"request_owner", checkRequestOwner},
	{"retry_after", checkRetryAfter}, {"unreachable", checkUnreachable}, {"declaration", checkDeclaration}, {"scope", checkScope}, {"no_exit", checkNoExit},
}

// checkRecord runs every check. A check that finds no case to test fails, so an empty record does not pass.
func checkRecord(entries []entry) []*result {
	h := buildHistory(entries)
	var results []*result
	for _, check := range checks {
		r := &result{name: check.name}
		check.run(h, r)
		if r.checkedCount == 0 {
			r.violations = []string{"the record has no case for this check"}
		}
		results = append(results, r)
	}
	return results
}

func checkNoExit(h *history, r *result) {
	r.checkedCount = len(h.clients) - len(h.byEvent["exit"])
	for _, e := range h.byEvent["exit"] {
		r.checkCondition(false, "the process exited by itself: %v", e)
	}
}
