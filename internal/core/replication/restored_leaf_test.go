package replication_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRestoredLeafReachesTheRootAlthoughItsGatewayDropsInventories(t *testing.T) {
	t.Parallel()
	n, _, id := coretest.NewDiskNetwork(t, 1, 12)
	closest := n.ListClosestTabs(id)
	root, disk := closest[0], coretest.GetDisk(closest[1])
	disk.Tab.Call(disk.Tab.Peer.Close)
	disk.Tab.IsStopped = true
	// A phone is not promoted in this mesh.
	disk.Start(n, driver.Options{IsMobile: true})
	leaf, droppedCount := disk.Tab, 0
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		if gateway := leaf.Peer.Network.SelectNextHop(uint64(id), 0); from != leaf || gateway == nil || gateway.Peer != to.Peer.Env.ID {
			return
		}
		// The gateway acknowledges the packet, and discards a message whose origin is zero.
		origin := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(leaf.Peer.Env.ID)), uint64(to.Peer.Env.ID))
		if index := bytes.Index(packet, binary.BigEndian.AppendUint64(origin, uint64(id))); index >= 0 {
			clear(packet[index : index+8])
			droppedCount++
		}
	}
	n.RunUntil("the leaf has two routers", func() bool { return len(leaf.Peer.Network.Table.ListRouters()) >= 2 })
	n.Run(10 * time.Second)
	if leaf.Peer.Network.Role != network.RoleLeaf || droppedCount == 0 {
		t.Fatalf("the role is %v and droppedCount is %d, expected a leaf and at least 1", leaf.Peer.Network.Role, droppedCount)
	}
	if !slices.ContainsFunc(root.Peer.Replication.KnownHolders, func(known replication.KnownHolder) bool { return known.Peer == leaf.Peer.Env.ID }) {
		t.Errorf("the root's KnownHolders lack the leaf after %d dropped inventories", droppedCount)
	}
}
