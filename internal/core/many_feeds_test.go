package core_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// The first subscriptions alone exceed the queues and the repair budget of a tab with a few dozen feeds.
func TestThousandsOfFeedsBecomeLiveAndShareTheirPackets(t *testing.T) {
	t.Parallel()
	const feedCount, period = 2500, 10 * time.Second
	n := coretest.NewNetwork(t, 3)
	n.ExtraDelay, n.Loss = 12*time.Millisecond-coretest.Latency, 0
	leaf := n.AddTab(driver.Options{IsReceiveOnly: true})
	var descriptors []*core.Descriptor
	for index := range feedCount {
		descriptor := coretest.NewDescriptor(strconv.Itoa(index))
		descriptor.Contract.Period, descriptors = period, append(descriptors, descriptor)
		n.SubscribeAll(descriptor)
	}
	n.Run(2*period + period/2 - n.Now%period)
	stats := &leaf.Peer.Env.Stats
	displayCount, ackCount := stats.DisplayCount, stats.SentPacketsByMessage[wire.MsgAck]
	n.Run(period)
	for _, descriptor := range descriptors {
		n.RequireLive(n.Tabs, descriptor)
	}
	if displayCount, ackCount = stats.DisplayCount-displayCount, stats.SentPacketsByMessage[wire.MsgAck]-ackCount; uint64(ackCount) > displayCount*3/4 {
		t.Errorf("%d updates took %d packets, expected at most three quarters as many", displayCount, ackCount)
	}
}
