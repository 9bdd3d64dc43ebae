package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// A lagging answer to the request that is made when a version is overdue stops its feed for 50 s, or for minutes with a share under 1.
// About 2 feeds per seed stop without batch.Item.PostponeOverdueRequest, and 1 in 8 seeds with it.
func TestBlindBatchedFeedsSeldomStopBehindKnownLaggingReplicas(t *testing.T) {
	t.Parallel()
	const maxStoppedCount = 4
	stoppedCount := 0
	for seed := range uint64(6) {
		n := newUnreliableNetwork(t, seed, unreliableSource{timing: record.TimingNone, isBatched: true, isLagging: true})
		n.sampleValues(15 * time.Second)
		// The answers can take minutes to reveal the lag. A feed that has stopped before then resumes within 1 minute.
		for _, tab := range n.tabs {
			for index := range tab.peer.display.Clocks {
				tab.peer.display.Clocks[index].Replicas.AddLag(tab.peer.env.Now, tab.peer.env.Now)
			}
		}
		n.sampleValues(75 * time.Second)
		for _, f := range n.feeds {
			f.maxDelay = 0
		}
		n.sampleValues(8 * time.Minute)
		for _, f := range n.feeds {
			stoppedCount += driver.CompareBools(f.maxDelay > deliveryLimit, false)
		}
	}
	if stoppedCount > maxStoppedCount {
		t.Errorf("%d of 48 feeds lacked a version for over %v, expected at most %d", stoppedCount, deliveryLimit, maxStoppedCount)
	}
}
