package cluster

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

// crashPhases maps the core's events to the phases of crash_winners that they mark.
var crashPhases = map[core.EventKind]scenario.Phase{core.EventFetched: scenario.PhaseAfterFetch, core.EventStored: scenario.PhaseAfterStore}

// faultState is what a tab needs to inject faults into its own peer.
type faultState struct {
	// updateMutex orders the calls of updateFaults.
	updateMutex sync.Mutex
	// misbehavior is the latest misbehave event that selected the tab.
	misbehavior atomic.Pointer[workload.Event]
	// verdicts receives each commandContinue, and is closed at the end of input.
	verdicts chan struct{}
}

func (t *tab) scheduleFaults() {
	for _, event := range t.workload.Events {
		if event.Type == scenario.EventEstimateError {
			t.clock.scheduleAt(event.Start, t.updateFaults)
			t.clock.scheduleAt(event.End, t.updateFaults)
		}
	}
}

// updateFaults gives the peer the faults that are active now.
func (t *tab) updateFaults() {
	t.faults.updateMutex.Lock()
	defer t.faults.updateMutex.Unlock()
	var faults core.Faults
	now := t.clock.getTime()
	if event := findActiveEvent(t.workload, scenario.EventEstimateError, now); event != nil {
		faults.EstimateFactor = event.Factor
	}
	if event := t.faults.misbehavior.Load(); event != nil && now < event.End {
		faults.RewriteRecord = harness.NewRecordRewriter(t.workload, event.Behavior, t.Seed, nil)
	}
	t.node.SetFaults(faults)
}

// offerCrash draws whether a crash_winners event hits the tab at phase. If so, it
// blocks until the supervisor, which limits the rate of crashes, kills the tab or declines.
func (t *tab) offerCrash(phase scenario.Phase) {
	now := t.clock.getTime()
	for _, event := range t.workload.Events {
		if event.Phase == phase && event.IsActive(now) && rand.Float64() < event.Probability {
			t.sendMessage(message{IsCrashCandidate: true})
			<-t.faults.verdicts
		}
	}
}

// buildFetchHook returns node.Feed.Fetch. It is nil unless an event crashes winners
// before their request, because the node does not preconnect for a feed that has one.
func (t *tab) buildFetchHook() func(*http.Request) (*http.Response, error) {
	for _, event := range t.workload.Events {
		if event.Phase == scenario.PhaseBeforeFetch {
			return func(request *http.Request) (*http.Response, error) {
				t.offerCrash(scenario.PhaseBeforeFetch)
				return hookedClient.Do(request)
			}
		}
	}
	return nil
}

// hookedClient keeps as many idle connections as the node's own client.
var hookedClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
