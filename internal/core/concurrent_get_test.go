package core

import (
	"fmt"
	"testing"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
)

func TestConcurrentGetsAreNotAnsweredAgainWhileTheirAnswersAreQueued(t *testing.T) {
	const feedCount, versionCount = 5, 40
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			n := newSeededTestNetwork(t, seed, 6)
			n.contentBytes = 2500
			var descriptors []*Descriptor
			for index := range feedCount {
				descriptors = append(descriptors, newTestDescriptor(fmt.Sprint("coin", index)))
				n.subscribeAll(descriptors[index])
			}
			requester := n.addTab(driver.Options{IsReceiveOnly: true})
			n.run((versionCount + 5) * descriptors[0].Contract.Period)
			receivedBytes := 0
			n.onPacket = func(_, to *testTab, packet []byte) {
				receivedBytes += len(packet) * driver.CompareBools(to == requester, false)
			}
			for _, descriptor := range descriptors {
				for index := range uint64(versionCount) {
					requester.call(func(now Time) { _, _ = requester.peer.Get(now, descriptor, n.getVersion(descriptor)-2-index) })
				}
			}
			n.run(replication.GetTimeLimit)
			if limit := feedCount * versionCount * n.contentBytes * 3 / 2; len(requester.gets) != feedCount*versionCount || receivedBytes > limit {
				t.Errorf("%d calls completed with %d bytes received, expected %d with at most %d", len(requester.gets), receivedBytes, feedCount*versionCount, limit)
			}
		})
	}
}
