package network_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestStoredRoleIsValidOnlyForAReload(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 0)
	disk := coretest.NewDisks(1)[0]
	disk.Start(n, driver.Options{})
	n.Run(10 * time.Minute)
	if len(disk.Entries) != 1 {
		t.Fatalf("a router's storage has %d entries, expected its role", len(disk.Entries))
	}
	disk.Tab.IsStopped = true
	for _, value := range disk.Entries {
		isValid := func(value []byte) bool {
			return n.AddTab(driver.Options{IsReceiveOnly: true}).Peer.Network.RestoreRole(value)
		}
		if !isValid(value) || isValid(value[:len(value)-1]) || isValid(nil) {
			t.Error("expected the stored role to be valid, and no prefix of it")
		}
	}
	n.Run(10 * time.Minute)
	disk.Start(n, driver.Options{IsReceiveOnly: true})
	if n.Run(5 * time.Second); len(disk.Entries) != 0 {
		t.Errorf("storage has %d entries after the role has expired, expected 0", len(disk.Entries))
	}
}

func TestMeshIsLiveSoonAfterAllPeersReload(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{5, 30, 150} {
		for _, spread := range []time.Duration{0, 5 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprintf("tabs=%d/over=%v", tabCount, spread), func(t *testing.T) {
				t.Parallel()
				n, descriptor, disks := coretest.NewNetwork(t, 0), coretest.NewDescriptor("eth"), coretest.NewDisks(tabCount)
				start := func(disk *coretest.Disk) {
					disk.Start(n, driver.Options{})
					disk.Tab.Subscribe(descriptor, driver.SubscribeOptions{})
				}
				for _, disk := range disks {
					start(disk)
					n.Run(300 * time.Millisecond)
				}
				n.Run(40 * time.Second)
				savedVersion := n.GetVersion(descriptor) - 2
				for _, disk := range disks {
					disk.Tab.Call(func(now core.Time) { disk.Tab.Peer.Close(now) })
					disk.Tab.IsStopped = true
					start(disk)
					n.Run(spread / time.Duration(tabCount))
				}
				n.Run(12 * time.Second)
				n.RequireLive(n.ListRunning(), descriptor)
				n.RequireGet(disks[0].Tab, descriptor, savedVersion, 10*time.Second)
				routerCount := 0
				for _, tab := range n.ListRunning() {
					routerCount += driver.CompareBools(tab.Peer.Network.Role == network.RoleRouter, false)
				}
				if routerCount < tabCount*3/4 {
					t.Errorf("%d of %d tabs are routers, expected at least three quarters", routerCount, tabCount)
				}
			})
		}
	}
}
