package replication_test

import (
	"fmt"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestConcurrentGetsAreNotAnsweredAgainWhileTheirAnswersAreQueued(t *testing.T) {
	const feedCount, versionCount = 5, 40
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := coretest.NewSeededNetwork(t, seed, 6)
			n.ContentBytes = 2500
			var descriptors []*core.Descriptor
			for index := range feedCount {
				descriptors = append(descriptors, coretest.NewDescriptor(fmt.Sprint("coin", index)))
				n.SubscribeAll(descriptors[index])
			}
			requester := n.AddTab(driver.Options{IsReceiveOnly: true})
			n.Run((versionCount + 5) * descriptors[0].Contract.Period)
			receivedBytes := 0
			n.OnPacket = func(_, to *coretest.Tab, packet []byte) {
				receivedBytes += len(packet) * driver.CompareBools(to == requester, false)
			}
			for _, descriptor := range descriptors {
				for index := range uint64(versionCount) {
					requester.Call(func(now core.Time) { _, _ = requester.Peer.Get(now, descriptor, n.GetVersion(descriptor)-2-index) })
				}
			}
			n.Run(replication.GetTimeLimit)
			if limit := feedCount * versionCount * n.ContentBytes * 3 / 2; len(requester.Gets) != feedCount*versionCount || receivedBytes > limit {
				t.Errorf("%d calls completed with %d bytes received, expected %d with at most %d", len(requester.Gets), receivedBytes, feedCount*versionCount, limit)
			}
		})
	}
}
