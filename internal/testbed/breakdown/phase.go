// Package breakdown divides the latency of simulated deliveries, and a new tab's time to its first
// live value, into phases. It observes only packets, verified records and the calls of driver.Host.
//
// Invariant: the phases of a sample are consecutive intervals, so they sum to the latency that package check counts.
package breakdown

import (
	"math"
	"time"
)

// activity is what a delivery does during a phase.
type activity string

const (
	activitySending     activity = "sending"
	activityQueueing    activity = "queueing"
	activityPropagating activity = "propagating"
	activityProvider    activity = "waiting for the provider"
	activitySchedule    activity = "waiting for the due time"
	activityFetcher     activity = "waiting for another fetcher"
	activityLoss        activity = "waiting for a retransmission"
	activityRepair      activity = "waiting for a pull or a repair"
	activityVersion     activity = "waiting for a later version"
	activityJoin        activity = "waiting for a connection"
	activityUpdate      activity = "waiting for an update"
	activityLease       activity = "waiting for a lease"
	activityOther       activity = "other"
)

// phaseInfo describes a phase. A stage is a run of consecutive phases.
type phaseInfo struct {
	stage, name string
	activity    activity
}

// The phases of one hop, as offsets from phaseFirstHop or phaseFurtherHops.
const (
	hopRepair = iota
	hopPull
	hopTimer
	hopSendWindow
	hopRetransmission
	hopUplinkQueue
	hopSending
	hopPropagation
	hopPhaseCount
)

// The phases of a delivery. docs/simulator.md defines them.
const (
	phaseNotJoined = iota
	phaseNotFetched
	phaseNotReceived
	phaseDueTime
	phaseRetry
	phaseFallback
	phaseRequestUplink
	phaseConnection
	phaseRequestLoss
	phaseProvider
	phaseResponse
	phaseResponseLoss
	phaseUntraced
	phaseFirstHop
	phaseFurtherHops   = phaseFirstHop + hopPhaseCount
	phaseDisplay       = phaseFurtherHops + hopPhaseCount
	deliveryPhaseCount = phaseDisplay + 1
)

func listDeliveryPhases() []phaseInfo {
	phases := []phaseInfo{
		phaseNotJoined:     {"skipped", "not_joined", activityJoin},
		phaseNotFetched:    {"skipped", "not_fetched", activityVersion},
		phaseNotReceived:   {"skipped", "not_received", activityVersion},
		phaseDueTime:       {"wait", "due_time", activitySchedule},
		phaseRetry:         {"wait", "retry", activityFetcher},
		phaseFallback:      {"wait", "fallback", activityFetcher},
		phaseRequestUplink: {"request", "uplink", activityQueueing},
		phaseConnection:    {"request", "connection", activityJoin},
		phaseRequestLoss:   {"request", "request_loss", activityLoss},
		phaseProvider:      {"request", "provider", activityProvider},
		phaseResponse:      {"request", "response", activityPropagating},
		phaseResponseLoss:  {"request", "response_loss", activityLoss},
		phaseUntraced:      {"untraced", "untraced", activityOther},
	}
	for _, stage := range []string{"first_hop", "further_hops"} {
		phases = append(phases, []phaseInfo{
			hopRepair:         {stage, "repair", activityRepair},
			hopPull:           {stage, "pull", activityRepair},
			hopTimer:          {stage, "timer", activityRepair},
			hopSendWindow:     {stage, "send_window", activityQueueing},
			hopRetransmission: {stage, "retransmission", activityLoss},
			hopUplinkQueue:    {stage, "uplink_queue", activityQueueing},
			hopSending:        {stage, "sending", activitySending},
			hopPropagation:    {stage, "propagation", activityPropagating},
		}...)
	}
	return append(phases, phaseInfo{"display", "display", activityOther})
}

// The phases of a first live value. Each ends with the event of its name.
const (
	joinTracker = iota
	joinSignaling
	joinFirstLink
	joinSubscription
	joinFirstUpdate
	joinLease
	joinPhaseCount
)

func listJoinPhases() []phaseInfo {
	return []phaseInfo{
		joinTracker:      {"tracker", "tracker", activityJoin},
		joinSignaling:    {"signaling", "signaling", activityJoin},
		joinFirstLink:    {"first_link", "first_link", activityJoin},
		joinSubscription: {"subscription", "subscription", activityJoin},
		joinFirstUpdate:  {"first_update", "first_update", activityUpdate},
		joinLease:        {"lease", "lease", activityLease},
	}
}

// timeline divides the time up to end into phases.
type timeline struct {
	end time.Duration
	// microseconds is indexed by phase. An element saturates at 35 minutes.
	microseconds [deliveryPhaseCount]int32
	hopCount     int32
}

// extend adds the time from t.end to until, if that is later, to phase.
func (t *timeline) extend(phase int, until time.Duration) {
	if until > t.end {
		t.microseconds[phase] = int32(min(int64(t.microseconds[phase])+until.Microseconds()-t.end.Microseconds(), math.MaxInt32))
		t.end = until
	}
}

// getHopPhase returns the first phase of the stage of t's last hop.
func (t *timeline) getHopPhase() int {
	if t.hopCount == 1 {
		return phaseFirstHop
	}
	return phaseFurtherHops
}
