package fetch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestResultCrossesOneLinkPerRecipient(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 100), coretest.NewDescriptor("eth")
	n.Loss = 0
	n.StartWatchers(descriptor, 10)
	const roundCount, recipientCount = 20, 7
	packetCount := 0
	n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
		packetCount += driver.CompareBools(wire.MessageType(packet[0]) == wire.MsgResult, false)
	}
	n.Run(roundCount * descriptor.Contract.Period)
	if packetCount < roundCount || packetCount > roundCount*recipientCount {
		t.Errorf("%d results took %d packets, expected 1 to %d each", roundCount, packetCount, recipientCount)
	}
}

func TestRequestCountsIfItsFetcherAndTheRootCrashTogether(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 60), coretest.NewDescriptor("eth")
	n.Loss = 0
	id, holders, _ := n.StartWatchers(descriptor, 10)
	members := n.ListMembers(holders[0], id)
	before := listPaidCounts(members)
	for slices.Equal(listPaidCounts(members), before) {
		n.Run(time.Millisecond)
	}
	members[0].IsStopped, holders[0].IsStopped = true, true
	n.Run(5 * coretest.Latency)
	if !fetch.FeedOf(members[1].Peer.Feeds.Get(id)).Election.Shortlist.HasOpenRequest(0, members[1].Peer.Env.Now-3*coretest.Latency) {
		t.Error("the second member has not heard of the request")
	}
	n.Run(5 * descriptor.Contract.Period)
	n.RequireLive(members[1:], descriptor)
}

// The root's copies are acknowledged by their recipients, so only the members' own messages can show that they are missing.
func TestRootThatCopiesNothingCostsFewRequests(t *testing.T) {
	for _, watcherCount := range []int{10, 45} {
		t.Run(fmt.Sprint(watcherCount, " watchers"), func(t *testing.T) {
			t.Parallel()
			n, descriptor := coretest.NewNetwork(t, 50), coretest.NewDescriptor("eth")
			_, holders, watchers := n.StartWatchers(descriptor, watcherCount)
			n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
				if kind := wire.MessageType(packet[0]); from == holders[0] && (kind == wire.MsgClaim || kind == wire.MsgResult) {
					packet[0] = byte(wire.MessageTypeCount)
				}
			}
			const updateCount = 150
			before := len(n.RequestTimes)
			if delay := measureWorstDelay(n, watchers, descriptor, updateCount*descriptor.Contract.Period); delay >= driver.FreshnessBound {
				t.Errorf("a version took %v, expected under %v", delay, driver.FreshnessBound)
			}
			if count := len(n.RequestTimes) - before; count > updateCount*11/10 {
				t.Errorf("%d updates cost %d requests, expected at most 1.1 each", updateCount, count)
			}
		})
	}
}
