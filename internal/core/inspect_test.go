package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// listFetcherInspections also checks that each tab names another as its parent, or none, and that most have one.
func listFetcherInspections(t *testing.T, n *coretest.Network, id core.FeedID) (inspections []driver.Inspection) {
	t.Helper()
	childCount := 0
	for _, tab := range n.Tabs {
		inspection := tab.Peer.InspectFeed(id)
		if inspection.Parent != 0 {
			if childCount++; n.FindTab(inspection.Parent) == nil || inspection.Parent == tab.Peer.ID() {
				t.Errorf("tab %d: got the parent %x, expected another tab", tab.Index, inspection.Parent)
			}
		}
		if inspection.IsFetcher {
			inspection.NextRequestAt += tab.Origin
			inspections = append(inspections, inspection)
		}
	}
	if childCount < len(n.Tabs)/2 || len(inspections) == 0 {
		t.Fatalf("got %d tabs with a parent and %d fetchers, expected at least %d and 1", childCount, len(inspections), len(n.Tabs)/2)
	}
	return inspections
}

func TestInspectionExplainsAStoppedFeed(t *testing.T) {
	t.Parallel()
	const period = 2 * time.Second
	n := coretest.NewNetwork(t, 12)
	source := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingDeclared, Period: period}, period)
	id := n.SubscribeAll(source.Descriptor)
	n.Run(30 * time.Second)
	for _, inspection := range listFetcherInspections(t, n, id) {
		if (inspection.NextRequestAt-n.Now).Abs() > 2*period || inspection.LedgerReason == "" {
			t.Errorf("got %+v at %v, expected a reason and a request within %v", inspection, n.Now, 2*period)
		}
	}

	source.StoppedAt = n.Now
	n.Run(4 * time.Minute)
	requestCount, inspections := len(source.RequestTimes[source.GetVersion()]), listFetcherInspections(t, n, id)
	earliest := slices.MinFunc(inspections, func(a, b driver.Inspection) int { return int(a.NextRequestAt - b.NextRequestAt) })
	if earliest.VersionRequestCount != requestCount || earliest.LedgerReason == "allowed" || earliest.NextRequestAt < n.Now+period {
		t.Fatalf("got %+v at %v, expected %d requests and a rule that delays the next", earliest, n.Now, requestCount)
	}
	n.Run(earliest.NextRequestAt - n.Now - time.Second)
	if count := len(source.RequestTimes[source.GetVersion()]); count != requestCount {
		t.Errorf("got %d requests before NextRequestAt, expected %d", count, requestCount)
	}
	if inspection := n.Tabs[0].Peer.InspectFeed(id + 1); inspection != (driver.Inspection{}) {
		t.Errorf("got %+v for a feed that is not watched, expected the zero value", inspection)
	}
}

func TestInspectionOfABatchedFeedIsThatOfItsGroup(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 12)
	var id core.FeedID
	for _, tab := range n.Tabs {
		id = tab.SubscribeItem("coin1", false)
	}
	n.Run(30 * time.Second)
	for _, inspection := range listFetcherInspections(t, n.Network, id) {
		if (inspection.NextRequestAt-n.Now).Abs() > 2*coretest.BatchPeriod || inspection.LedgerReason == "" {
			t.Errorf("got %+v at %v, expected a reason and a request within %v", inspection, n.Now, 2*coretest.BatchPeriod)
		}
	}
}
