package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/share"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// The feed changes between any two polls, so its budget allows the gap that keeps it live.
func TestBlindFeedIsPolledEarlierAmidSteadyChurn(t *testing.T) {
	t.Parallel()
	getMedianGap := func(usualLoss float64) time.Duration {
		n := coretest.NewNetwork(t, 4)
		s := coretest.NewStoppableSource(n, core.Contract{MaxInterval: 4 * time.Second}, 2*time.Second)
		n.SubscribeAll(s.Descriptor)
		for range 90 {
			for _, tab := range n.Tabs {
				account := &tab.Peer.Network.Share.Account
				state := account.GetState()
				state.Churn.Usual = usualLoss
				account.Inherit(tab.Peer.Env.Now, state, share.Limit{})
			}
			n.Run(time.Second)
		}
		var gaps []time.Duration
		for index := 1; index < len(n.RequestTimes); index++ {
			gaps = append(gaps, n.RequestTimes[index]-n.RequestTimes[index-1])
		}
		slices.Sort(gaps)
		return gaps[len(gaps)/2]
	}
	if calm, churning := getMedianGap(0), getMedianGap(0.013); churning > calm-6*coretest.Latency {
		t.Errorf("polls are %v apart amid churn and %v without, expected at least three round trips less", churning, calm)
	}
}
