package cluster

import (
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
)

// crashPhases maps the core's events to the phases of crash_winners that they mark.
var crashPhases = map[driver.EventKind]scenario.Phase{driver.EventFetched: scenario.PhaseAfterFetch, driver.EventStored: scenario.PhaseAfterStore}

// faultState is what a tab needs to inject faults into its own peer.
type faultState struct {
	// updateMutex orders the calls of updateFaults.
	updateMutex sync.Mutex
	// verdicts receives each commandContinue, and is closed at the end of input.
	verdicts chan struct{}
}

func (t *tab) scheduleFaults() {
	for _, event := range t.workload.Events {
		if event.Type == scenario.EventEstimateError || (event.Type == scenario.EventMisbehave && event.HasSlot(t.Slot)) {
			t.clock.scheduleAt(event.Start, t.updateFaults)
			t.clock.scheduleAt(event.End, t.updateFaults)
		}
	}
}

// updateFaults gives the peer the faults that are active now.
func (t *tab) updateFaults() {
	t.faults.updateMutex.Lock()
	defer t.faults.updateMutex.Unlock()
	t.node.SetFaults(harness.BuildFaults(t.workload, &t.Tab, t.clock.getTime(), nil))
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

// buildFetchHook returns node.Feed.Fetch. It is nil unless an event crashes winners before
// their request or delays this tab, because the node does not preconnect for a feed that has one.
func (t *tab) buildFetchHook() func(*http.Request) (*http.Response, error) {
	for _, event := range t.workload.Events {
		if event.Phase == scenario.PhaseBeforeFetch || (event.Behavior == scenario.BehaviorDelay && event.HasSlot(t.Slot)) {
			return func(request *http.Request) (*http.Response, error) {
				t.offerCrash(scenario.PhaseBeforeFetch)
				time.Sleep(t.conditioner.network.GetSendDelay(t.clock.getTime(), t.Slot))
				return hookedClient.Do(request)
			}
		}
	}
	return nil
}

// hookedClient keeps as many idle connections as the node's own client.
var hookedClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
