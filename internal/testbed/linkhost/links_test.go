package linkhost

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/harness"
	"github.com/fetchmesh/fetchmesh/internal/testbed/linkmodel"
	"github.com/fetchmesh/fetchmesh/internal/testbed/scenario"
	"github.com/fetchmesh/fetchmesh/internal/testbed/workload"
)

type closeRecorder struct {
	Scheduler
	linkIDs []uint32
}

func (r *closeRecorder) ScheduleLinkEvent(e Event) {
	if e.Kind == KindClose {
		r.linkIDs = append(r.linkIDs, e.LinkID)
	}
}

func TestPartitionTimeoutFailsOnlyTheLinksCutForItsWholeLength(t *testing.T) {
	const firstStart, secondStart = 10 * time.Second, 35 * time.Second
	newPartition := func(fraction float64, start time.Duration) workload.Event {
		event := scenario.Event{Type: scenario.EventPartition, Fractions: []float64{fraction, 1 - fraction}}
		return workload.Event{Event: event, Start: start, End: time.Hour}
	}
	// The first partition separates slot 0 from slot 1, the second from slots 1 and 2, and neither from slot 5.
	network := linkmodel.NewNetwork(&workload.Workload{
		Scenario: &scenario.Scenario{}, Events: []workload.Event{newPartition(0.5, firstStart), newPartition(0.2, secondStart)},
	})
	for start, expected := range map[time.Duration][]uint32{firstStart: {1}, secondStart: {1, 2}} {
		recorder := &closeRecorder{}
		host := Host{slot: &harness.Slot{Now: start + linkmodel.FailureTimeout}, network: network, scheduler: recorder}
		for _, slot := range []uint32{1, 2, 5} {
			host.links.add(link{id: slot, remote: Address{Slot: slot}, isOpen: true})
		}
		host.HandleLinkEvent(&Event{Kind: KindPartitionTimeout})
		if slices.Sort(recorder.linkIDs); !slices.Equal(recorder.linkIDs, expected) {
			t.Errorf("the timeout of the partition at %v closed links %v, expected %v", start, recorder.linkIDs, expected)
		}
	}
}
