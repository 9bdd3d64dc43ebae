package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// checkLongPollAfterHang requires a new version within maxDelay after the provider of a long poll without intervals has answered nothing for hangDuration.
func checkLongPollAfterHang(t *testing.T, hangDuration, maxDelay time.Duration) {
	n := coretest.NewNetwork(t, 3)
	s := coretest.NewStoppableSource(n, core.Contract{Timing: record.TimingLongPoll}, 4*time.Second)
	for _, tab := range n.Tabs {
		tab.Peer.Env.Host = hangingHost{tab, s, 0}
	}
	n.SubscribeAll(s.Descriptor)
	n.Run(30 * time.Second)
	for _, tab := range n.Tabs {
		tab.Peer.Env.Host = hangingHost{tab, s, n.Now + hangDuration}
	}
	n.Run(hangDuration)
	version, recoveredAt := s.GetVersion(), n.Now
	for n.Tabs[0].Values[s.Descriptor.ComputeID("test")].Record.Version < version && n.Now < recoveredAt+15*time.Minute {
		n.Run(time.Second)
	}
	if delay := n.Now - recoveredAt; delay > maxDelay {
		t.Errorf("the long poll resumed %v after the recovery, expected at most %v", delay, maxDelay)
	}
}

// bill-5.
func TestLongPollWithoutIntervalsResumesAfterItsProviderHangs(t *testing.T) {
	t.Parallel()
	checkLongPollAfterHang(t, 140*time.Second, 140*time.Second)
}

// Each silent poll may be one of a stopped feed, which has 8 requests in 10 minutes.
func TestLongPollWithoutIntervalsResumesPromptlyAfterALongHang(t *testing.T) {
	t.Parallel()
	checkLongPollAfterHang(t, 5*time.Minute, 32*time.Second)
}

// unresponsiveHost answers no request that starts before recoveredAt.
type unresponsiveHost struct {
	*coretest.Tab
	recoveredAt core.Time
}

func (h unresponsiveHost) Fetch(request driver.FetchRequest) {
	if h.Network.Now >= h.recoveredAt {
		h.Tab.Fetch(request)
	}
}

// bill-5.
func TestFeedWithoutIntervalsResumesAfterItsProviderHangs(t *testing.T) {
	t.Parallel()
	for _, isBatched := range []bool{false, true} {
		for _, hangDuration := range []time.Duration{20 * time.Second, 50 * time.Second, 100 * time.Second, 200 * time.Second} {
			n := coretest.NewNetwork(t, 3)
			s := coretest.NewStoppableSource(n, core.Contract{}, 4*time.Second)
			if isBatched {
				makeBatched(s)
			}
			for _, tab := range n.Tabs {
				tab.Subscribe(s.Descriptor, coretest.BuildSubscribeOptions(s.Descriptor))
			}
			n.Run(time.Minute)
			for _, tab := range n.Tabs {
				tab.Peer.Env.Host = unresponsiveHost{tab, n.Now + hangDuration}
			}
			n.Run(hangDuration)
			version, recoveredAt := s.GetVersion(), n.Now
			for n.Tabs[0].Values[s.Descriptor.ComputeID("test")].Record.Version < version && n.Now < recoveredAt+15*time.Minute {
				n.Run(time.Second)
			}
			if delay, maxDelay := n.Now-recoveredAt, 2*hangDuration; delay > maxDelay {
				t.Errorf("isBatched %v: the feed resumed %v after a hang of %v, expected at most %v", isBatched, delay, hangDuration, maxDelay)
			}
		}
	}
}
