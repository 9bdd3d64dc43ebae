package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// listInspections also checks that each tab names another as its parent, or none, and that most have one.
func listInspections(t *testing.T, n *coretest.Network, id core.FeedID) (inspections []driver.Inspection) {
	t.Helper()
	childCount := 0
	for _, tab := range n.Tabs {
		inspection := tab.Peer.InspectFeed(id)
		if inspection.Parent != 0 {
			if childCount++; n.FindTab(inspection.Parent) == nil || inspection.Parent == tab.Peer.ID() {
				t.Errorf("tab %d: got the parent %x, expected another tab", tab.Index, inspection.Parent)
			}
		}
		inspection.NextRequestAt += tab.Origin
		inspections = append(inspections, inspection)
	}
	if childCount < len(n.Tabs)/2 {
		t.Fatalf("got %d tabs with a parent, expected at least %d", childCount, len(n.Tabs)/2)
	}
	return inspections
}

func requireImminentRequest(t *testing.T, n *coretest.Network, id core.FeedID, period time.Duration) {
	t.Helper()
	inspections := listInspections(t, n, id)
	if !slices.ContainsFunc(inspections, func(i driver.Inspection) bool { return i.IsFetcher }) {
		t.Errorf("got %+v, expected a fetcher", inspections)
	}
	for _, inspection := range inspections {
		if (inspection.NextRequestAt - n.Now).Abs() > 2*period {
			t.Errorf("got %+v at %v, expected a request within %v", inspection, n.Now, 2*period)
		}
	}
}

func TestInspectionExplainsAStoppedFeed(t *testing.T) {
	t.Parallel()
	const period = 2 * time.Second
	n := coretest.NewNetwork(t, 12)
	source := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingDeclared, Period: period}, period)
	id := n.SubscribeAll(source.Descriptor)
	n.Run(30 * time.Second)
	requireImminentRequest(t, n, id, period)

	source.StoppedAt = n.Now
	n.Run(4 * time.Minute)
	requestCount, inspections := len(source.RequestTimes[source.GetVersion()]), listInspections(t, n, id)
	nextRequestAt := wire.Never
	for index, inspection := range inspections {
		if inspection.VersionRequestCount != requestCount || inspection.NextRequestAt < n.Now+period || !slices.Contains([]string{"reserved", "version_limit"}, inspection.LedgerReason) {
			t.Fatalf("tab %d: got %+v at %v, expected %d requests and a limit that delays the next", index, inspection, n.Now, requestCount)
		}
		nextRequestAt = min(nextRequestAt, inspection.NextRequestAt)
	}
	n.Run(nextRequestAt - n.Now - time.Second)
	if count := len(source.RequestTimes[source.GetVersion()]); count != requestCount {
		t.Errorf("got %d requests before NextRequestAt, expected %d", count, requestCount)
	}
	if inspection := n.Tabs[0].Peer.InspectFeed(id + 1); inspection != (driver.Inspection{}) {
		t.Errorf("got %+v for a feed that is not watched, expected the zero value", inspection)
	}
}

func TestInspectionExplainsAStoppedFeedOfAPublishingBatch(t *testing.T) {
	t.Parallel()
	n := coretest.NewBatchNetwork(t, 12)
	var id core.FeedID
	for _, tab := range n.Tabs {
		tab.SubscribeItem("coin1", false)
		id = tab.SubscribeItem("coin2", false)
	}
	n.Run(30 * time.Second)
	n.StopItem("coin2")
	n.Run(4 * time.Minute)
	inspections := listInspections(t, n.Network, id)
	if !slices.ContainsFunc(inspections, func(i driver.Inspection) bool { return i.IsFetcher }) {
		t.Errorf("got %+v, expected a fetcher", inspections)
	}
	requestCount := n.ParameterCounts["coin2"]
	n.Run(20 * time.Second)
	for index, inspection := range inspections {
		if inspection.NextRequestAt < n.Now || !slices.Contains([]string{"reserved", "version_limit"}, inspection.LedgerReason) || n.ParameterCounts["coin2"] != requestCount {
			t.Errorf("tab %d: got %+v, expected a limit that delays the next request beyond %v", index, inspection, n.Now)
		}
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
	requireImminentRequest(t, n.Network, id, coretest.BatchPeriod)
}
