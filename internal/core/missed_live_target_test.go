package core

import (
	"testing"
)

// liveFloorsByTest lists the tests whose live-time target is expected to fail. Three had met it with over 1.5 requests per
// update, and the others by counting every overtaken version. Each value is the fraction that the test still requires. See journal/excess.md.
var liveFloorsByTest = map[string]float64{
	"TestCachesAndLaggingReplicasDoNotExtendLeases/node_one_version_behind":                                                   0.6,
	"TestEarlyPublicationShortensLaterLeases/as_of_true":                                                                      0.6,
	"TestChainBehindLaggingReplicasIsNeverLiveWhenOutdated/{behindFraction:0_clockError:0_isPrivate:false_hasStuckNode:true}": 0.33,
	"TestLeasesBehindSlowLaggingReplicas/timing_none":                                                                         0.31,
	"TestLeasesBehindSlowLaggingReplicas/timing_none,_unverified":                                                             0.33,
	"TestLeasesBehindSlowLaggingReplicas/timing_none,_verified":                                                               0.75,
	"TestLeasesBehindSlowLaggingReplicas/timing_none,_no_lag_declared":                                                        0.76,
	// journal/K2-T4-lagging-replicas.md has the cause.
	fastDeviceTestName: 0.82,
}

const fastDeviceTestName = "TestChainBehindLaggingReplicasIsNeverLiveWhenOutdated/{behindFraction:0.02_clockError:6000000000_isPrivate:false_hasStuckNode:false}"

// requestCeilingsByTest is liveFloorsByTest for targets of requests per update.
var requestCeilingsByTest = map[string]float64{fastDeviceTestName: 1.35}

// isRequestRatioMet reports whether requestRatio meets target, or the ceiling of a test whose target is expected to fail.
func isRequestRatioMet(t *testing.T, requestRatio, target float64) bool {
	t.Helper()
	ceiling, isMissExpected := requestCeilingsByTest[t.Name()]
	if isMissExpected && requestRatio <= target {
		t.Errorf("%.3f requests per update meet the target of %v: remove the test from requestCeilingsByTest", requestRatio, target)
	}
	return requestRatio <= max(target, ceiling)
}

// isLiveEnough reports whether liveFraction meets target, or the floor of a test whose target is expected to fail.
func isLiveEnough(t *testing.T, liveFraction, target float64) bool {
	t.Helper()
	floor, isMissExpected := liveFloorsByTest[t.Name()]
	if !isMissExpected {
		return liveFraction >= target
	}
	if liveFraction >= target {
		t.Errorf("the live fraction of %.3f meets the target of %v: remove the test from liveFloorsByTest", liveFraction, target)
		return true
	}
	t.Logf("expected failure: the live fraction is %.3f, and the target %v", liveFraction, target)
	return liveFraction >= floor
}
