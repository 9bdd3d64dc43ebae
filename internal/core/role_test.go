package core

import (
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
)

// newPhoneNetwork returns a mesh that phones founded and desktops then joined. The phones are the first tabs.
func newPhoneNetwork(t *testing.T, phoneCount, desktopCount int) *testNetwork {
	n := newTestNetwork(t, 0)
	for range phoneCount {
		n.addTab(driver.Options{IsMobile: true})
		n.run(time.Second)
	}
	n.run(30 * time.Second)
	n.grow(desktopCount)
	return n
}

func TestPhonesStepDownWhileTheyOutnumberTheOtherRouters(t *testing.T) {
	n := newPhoneNetwork(t, 20, 12)
	n.run(2 * time.Minute)
	for _, tab := range n.tabs[:20] {
		if stats := tab.peer.GetStats(); stats.IsRouter || !stats.IsJoined {
			t.Errorf("phone %d has IsRouter %t and IsJoined %t, expected a joined leaf", tab.index, stats.IsRouter, stats.IsJoined)
		}
	}
}

func TestPhonesDoNotAlternateBetweenRoles(t *testing.T) {
	for _, phoneCount := range []int{3, 20} {
		for desktopCount := 6; desktopCount <= 9; desktopCount++ {
			n := newPhoneNetwork(t, phoneCount, desktopCount)
			wasLeaf, promotionCount := map[int]bool{}, 0
			for range 300 {
				for _, tab := range n.tabs[:phoneCount] {
					isLeaf := tab.peer.network.Role == network.RoleLeaf
					if wasLeaf[tab.index] && !isLeaf {
						promotionCount++
					}
					wasLeaf[tab.index] = isLeaf
				}
				n.run(time.Second)
			}
			if promotionCount > 1 {
				t.Errorf("%d phones among %d desktops became routers %d times, expected at most once", phoneCount, desktopCount, promotionCount)
			}
		}
	}
}
