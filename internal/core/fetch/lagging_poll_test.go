package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// A lagging answer to the request that is made when a version is overdue stops its feed for 50 s, or for minutes with a share under 1.
// About 2 feeds per seed stop without batch.Item.PostponeOverdueRequest, and 1 in 8 seeds with it.
func TestBlindBatchedFeedsSeldomStopBehindKnownLaggingReplicas(t *testing.T) {
	t.Parallel()
	const maxStoppedCount = 4
	stoppedCount := 0
	for seed := range uint64(6) {
		n := coretest.NewUnreliableNetwork(t, seed, coretest.UnreliableSource{Timing: record.TimingNone, IsBatched: true, IsLagging: true})
		n.SampleValues(15 * time.Second)
		// The answers can take minutes to reveal the lag. A feed that has stopped before then resumes within 1 minute.
		for _, tab := range n.Tabs {
			for index := range tab.Peer.Display.Clocks {
				tab.Peer.Display.Clocks[index].Replicas.AddLag(tab.Peer.Env.Now, tab.Peer.Env.Now)
			}
		}
		n.SampleValues(75 * time.Second)
		for _, f := range n.Feeds {
			f.MaxDelay = 0
		}
		n.SampleValues(8 * time.Minute)
		for _, f := range n.Feeds {
			stoppedCount += driver.CompareBools(f.MaxDelay > coretest.DeliveryLimit, false)
		}
	}
	if stoppedCount > maxStoppedCount {
		t.Errorf("%d of 48 feeds lacked a version for over %v, expected at most %d", stoppedCount, coretest.DeliveryLimit, maxStoppedCount)
	}
}
