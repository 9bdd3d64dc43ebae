package fetch_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// chargeGroupLedgers adds requestCount requests without an update to tab's copy of each group's ledger.
func chargeGroupLedgers(tab *coretest.Tab, requestCount uint32) {
	for _, entry := range tab.Peer.Feeds.Entries {
		if f := fetch.FeedOf(entry.Feed); f.GetTable() != nil {
			for id := range requestCount {
				f.Election.Ledger.AddRequest(id+1, tab.Peer.Env.Now, 1)
				f.Election.Ledger.Settle(id+1, tab.Peer.Env.Now, ledger.Answer{Kind: ledger.AnswerExempt})
			}
		}
	}
}

func TestHaltedGroupInDeficitKeepsProbing(t *testing.T) {
	t.Parallel()
	const feedCount, minProbeCount = 48, 3
	n := coretest.NewBatchNetwork(t, 4)
	for index := range feedCount {
		for _, tab := range n.Tabs {
			tab.SubscribeItem("coin"+strconv.Itoa(index), false)
		}
	}
	n.Run(30 * time.Second)
	haltedAt := n.Now.Truncate(coretest.BatchPeriod)
	version := n.GetVersion(coretest.NewBatchedDescriptor("coin0"))
	n.RespondToItem = func(parameter string) driver.FetchResult {
		return n.SignResponse(coretest.NewBatchedDescriptor(parameter), version, haltedAt)
	}
	n.Run(40 * time.Second)
	for _, tab := range n.Tabs {
		chargeGroupLedgers(tab, 1000)
	}
	clear(n.ParameterCounts)
	if n.Run(30 * time.Second); len(n.ParameterCounts) < minProbeCount {
		t.Errorf("%d of %d halted feeds were requested in 30 s, expected at least %d", len(n.ParameterCounts), feedCount, minProbeCount)
	}
}
