package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/knownbug"
)

// checkLongPollAfterHang requires a new version within maxDelay after the provider of a long poll without intervals has answered nothing for hangDuration.
func checkLongPollAfterHang(t *testing.T, hangDuration, maxDelay time.Duration) {
	n := newTestNetwork(t, 3)
	s := newStoppableSource(n, Contract{Timing: record.TimingLongPoll}, 4*time.Second)
	for _, tab := range n.tabs {
		tab.peer.env.Host = hangingHost{tab, s, 0}
	}
	n.subscribeAll(s.descriptor)
	n.run(30 * time.Second)
	for _, tab := range n.tabs {
		tab.peer.env.Host = hangingHost{tab, s, n.now + hangDuration}
	}
	n.run(hangDuration)
	version, recoveredAt := s.getVersion(), n.now
	for n.tabs[0].values[s.descriptor.ComputeID("test")].Record.Version < version && n.now < recoveredAt+15*time.Minute {
		n.run(time.Second)
	}
	if delay := n.now - recoveredAt; delay > maxDelay {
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
	knownbug.ExpectFailure(t, "bill-5", "the long poll resumed", func(t *testing.T) { checkLongPollAfterHang(t, 5*time.Minute, 32*time.Second) })
}

// unresponsiveHost answers no request that starts before recoveredAt.
type unresponsiveHost struct {
	*testTab
	recoveredAt Time
}

func (h unresponsiveHost) Fetch(request driver.FetchRequest) {
	if h.network.now >= h.recoveredAt {
		h.testTab.Fetch(request)
	}
}

// bill-5.
func TestFeedWithoutIntervalsResumesAfterItsProviderHangs(t *testing.T) {
	t.Parallel()
	for _, isBatched := range []bool{false, true} {
		for _, hangDuration := range []time.Duration{20 * time.Second, 50 * time.Second, 100 * time.Second, 200 * time.Second} {
			n := newTestNetwork(t, 3)
			s := newStoppableSource(n, Contract{}, 4*time.Second)
			if isBatched {
				s.makeBatched()
			}
			for _, tab := range n.tabs {
				tab.subscribe(s.descriptor, buildSubscribeOptions(s.descriptor))
			}
			n.run(time.Minute)
			for _, tab := range n.tabs {
				tab.peer.env.Host = unresponsiveHost{tab, n.now + hangDuration}
			}
			n.run(hangDuration)
			version, recoveredAt := s.getVersion(), n.now
			for n.tabs[0].values[s.descriptor.ComputeID("test")].Record.Version < version && n.now < recoveredAt+15*time.Minute {
				n.run(time.Second)
			}
			if delay, maxDelay := n.now-recoveredAt, 2*hangDuration; delay > maxDelay {
				t.Errorf("isBatched %v: the feed resumed %v after a hang of %v, expected at most %v", isBatched, delay, hangDuration, maxDelay)
			}
		}
	}
}
