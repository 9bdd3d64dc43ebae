package network_test

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// newPhoneNetwork returns a mesh that phones founded and desktops then joined. The phones are the first tabs.
func newPhoneNetwork(t *testing.T, phoneCount, desktopCount int) *coretest.Network {
	n := coretest.NewNetwork(t, 0)
	for range phoneCount {
		n.AddTab(driver.Options{IsMobile: true})
		n.Run(time.Second)
	}
	n.Run(30 * time.Second)
	n.Grow(desktopCount)
	return n
}

func TestPhonesStepDownWhileTheyOutnumberTheOtherRouters(t *testing.T) {
	n := newPhoneNetwork(t, 20, 12)
	n.Run(2 * time.Minute)
	for _, tab := range n.Tabs[:20] {
		if stats := tab.Peer.GetStats(); stats.IsRouter || !stats.IsJoined {
			t.Errorf("phone %d has IsRouter %t and IsJoined %t, expected a joined leaf", tab.Index, stats.IsRouter, stats.IsJoined)
		}
	}
}

func TestPhonesDoNotAlternateBetweenRoles(t *testing.T) {
	for _, phoneCount := range []int{3, 20} {
		for desktopCount := 6; desktopCount <= 9; desktopCount++ {
			n := newPhoneNetwork(t, phoneCount, desktopCount)
			wasLeaf, promotionCount := map[int]bool{}, 0
			for range 300 {
				for _, tab := range n.Tabs[:phoneCount] {
					isLeaf := tab.Peer.Network.Role == network.RoleLeaf
					if wasLeaf[tab.Index] && !isLeaf {
						promotionCount++
					}
					wasLeaf[tab.Index] = isLeaf
				}
				n.Run(time.Second)
			}
			if promotionCount > 1 {
				t.Errorf("%d phones among %d desktops became routers %d times, expected at most once", phoneCount, desktopCount, promotionCount)
			}
		}
	}
}
