package delivery_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// The feeds exceed the assumed uplink, by which the routers would defer the subscriptions until the leaf repeats them.
func TestLeafLoadsMoreFeedsThanTheAssumedUplinkCarries(t *testing.T) {
	t.Parallel()
	const feedCount, timeout = 600, 1500 * time.Millisecond
	n := coretest.NewNetwork(t, 4)
	n.ExtraDelay, n.Loss = 2*time.Millisecond-coretest.Latency, 0
	leaf := n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run(time.Second)
	for _, tab := range n.Tabs {
		for index := range feedCount {
			tab.Subscribe(coretest.NewDescriptor(strconv.Itoa(index)), driver.SubscribeOptions{})
		}
		n.Run(20 * time.Millisecond)
	}
	if n.Run(timeout); len(leaf.Values) != feedCount {
		t.Errorf("the leaf has a value of %d feeds after %v, expected %d", len(leaf.Values), timeout, feedCount)
	}
}
