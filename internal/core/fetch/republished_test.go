package fetch_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// pull-2.
func TestHeartbeatWithALaterPublishTimeConfirmsNoContent(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 1)
	n.Respond = func(*core.Descriptor) driver.FetchResult {
		return driver.FetchResult{Version: 7, Content: []byte("first"), PublishedAt: coretest.Epoch}
	}
	tab := n.Tabs[0]
	id := tab.Subscribe(&core.Descriptor{Source: "prices", Contract: core.Contract{Timing: record.TimingLongPoll}}, driver.SubscribeOptions{})
	n.Run(10 * time.Second)
	for publishedAt, isConfirmation := range map[int64]bool{0: true, coretest.Epoch: true, coretest.Epoch + 1: false} {
		heartbeat := driver.FetchResult{Outcome: driver.OutcomeUnchanged, IsHeartbeat: true, Version: 7, PublishedAt: publishedAt}
		if parsed := tab.Peer.Fetch.ParseResult(fetch.FeedOf(tab.Peer.Feeds.Get(id)), &heartbeat); (parsed != nil) != isConfirmation {
			t.Errorf("a heartbeat with PublishedAt %d confirms the content: %t, expected %t", publishedAt, parsed != nil, isConfirmation)
		}
	}
}
