package network_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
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

// reloadAll lets tabCount tabs settle, and reloads them one after another within spread. It calls afterReload after each.
func reloadAll(t *testing.T, tabCount int, spread time.Duration, afterReload func(*coretest.Network)) (n *coretest.Network, descriptor *core.Descriptor, savedVersion uint64) {
	n, descriptor = coretest.NewNetwork(t, 0), coretest.NewDescriptor("eth")
	disks := coretest.NewDisks(tabCount)
	start := func(disk *coretest.Disk) {
		disk.Start(n, driver.Options{})
		disk.Tab.Subscribe(descriptor, driver.SubscribeOptions{})
	}
	for _, disk := range disks {
		start(disk)
		n.Run(300 * time.Millisecond)
	}
	n.Run(40 * time.Second)
	savedVersion = n.GetVersion(descriptor) - 2
	for _, disk := range disks {
		disk.Tab.Call(func(now core.Time) { disk.Tab.Peer.Close(now) })
		disk.Tab.IsStopped = true
		start(disk)
		n.Run(spread / time.Duration(tabCount))
		afterReload(n)
	}
	return n, descriptor, savedVersion
}

func TestMeshIsLiveSoonAfterAllPeersReload(t *testing.T) {
	t.Parallel()
	for _, tabCount := range []int{5, 30, 150} {
		for _, spread := range []time.Duration{0, 5 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprintf("tabs=%d/over=%v", tabCount, spread), func(t *testing.T) {
				t.Parallel()
				n, descriptor, savedVersion := reloadAll(t, tabCount, spread, func(*coretest.Network) {})
				n.Run(12 * time.Second)
				n.RequireLive(n.ListRunning(), descriptor)
				n.RequireGet(n.Tabs[tabCount], descriptor, savedVersion, 10*time.Second)
				if routerCount := countRouters(n.Tabs); routerCount < tabCount*3/4 {
					t.Errorf("%d of %d tabs are routers, expected at least three quarters", routerCount, tabCount)
				}
			})
		}
	}
}

func TestFoundersDialWhileTheFormerRoutersClose(t *testing.T) {
	t.Parallel()
	const tabCount = 150
	n, _, _ := reloadAll(t, tabCount, 5*time.Second, func(*coretest.Network) {})
	count := 0
	for _, tab := range n.ListRunning() {
		count += driver.CompareBools(tab.Peer.Network.IsFounder(), false)
	}
	if count < tabCount/5 {
		t.Errorf("%d of %d tabs are founders when the last router closes, expected at least a fifth", count, tabCount)
	}
}

func TestSlowReloadFoundsNoSecondMesh(t *testing.T) {
	t.Parallel()
	reloadAll(t, 200, 25*time.Second, func(n *coretest.Network) {
		for _, tab := range n.ListRunning() {
			if tab.Peer.Network.HasJustFounded() {
				t.Fatalf("tab %d has founded a mesh at %v, expected none to", tab.Index, n.Now)
			}
		}
	})
}
