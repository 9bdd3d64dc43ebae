package core_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestEveryPeerEstimatesTheTotalsWithinAFifth(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{1, 12, 400} {
		t.Run(strconv.Itoa(tabCount), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewNetwork(t, tabCount)
			for index, tab := range n.Tabs {
				descriptor := coretest.NewDescriptor(strconv.Itoa(index % 10))
				tab.Subscribe(descriptor, coretest.BuildSubscribeOptions(descriptor))
			}
			requireTotals := func() {
				t.Helper()
				n.Run(time.Minute)
				requestCount, running := float64(n.CountRequests(time.Minute)), n.ListRunning()
				for _, tab := range running {
					stats := tab.Peer.GetStats()
					if math.Abs(stats.TabCountEstimate/float64(len(running))-1) > 0.2 || math.Abs(stats.RequestsPerMinuteEstimate/requestCount-1) > 0.2 {
						t.Fatalf("tab %d: got %.1f tabs and %.1f requests a minute, expected %d and %.0f", tab.Index, stats.TabCountEstimate, stats.RequestsPerMinuteEstimate, len(running), requestCount)
					}
				}
			}
			requireTotals()
			// The first ten tabs keep every feed watched.
			for index := 10; index < tabCount; index += 3 {
				n.Tabs[index].IsStopped = true
			}
			requireTotals()
		})
	}
}
