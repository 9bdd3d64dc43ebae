package delivery_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestNewSubscriptionOfASettledTabTakesTwoRoutes(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 12), coretest.NewDescriptor("eth")
	n.Loss = 0
	id, _, _ := n.StartWatchers(descriptor, 1)
	leaf := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run(20 * time.Second)
	// The leaf takes the mesh for a large one.
	leaf.Peer.SetFaults(driver.Faults{EstimateFactor: 1000})
	leaf.Subscribe(descriptor, driver.SubscribeOptions{})
	f := getFeed(leaf, id)
	if f.Standby != nil {
		t.Fatal("a neighbor has the feed, expected none")
	}
	// The first route is congested.
	n.FindTab(f.Parent.Peer).SendDelay = time.Second
	if n.Run(9 * coretest.Latency); leaf.Values[id].Record == nil {
		t.Errorf("the leaf has no value after %v", 9*coretest.Latency)
	}
	n.FindTab(f.Parent.Peer).SendDelay = 0
	if n.Run(10 * time.Second); f.Backup != nil {
		t.Error("the second route is still subscribed after 10s")
	}
}
