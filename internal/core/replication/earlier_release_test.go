package replication_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestRootCheckOfAnEarlierReleaseIsAnsweredAsIncomplete(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 2)
	// The check starts with its root and its id. The answer then has two empty sets, hasUnlistedHolders and no holder.
	check := []byte{1, 2, 3, 4, 5, 6, 7, 8, 9}
	isAnswered := false
	n.Loss, n.OnPacket = 0, func(from, _ *coretest.Tab, packet []byte) {
		isAnswered = isAnswered || (from == n.Tabs[1] && wire.MessageType(packet[0]) == wire.MsgRootCheckAck && bytes.HasSuffix(packet, append(check, 0, 0, 1, 0)))
	}
	n.Tabs[0].RunAction(func(p *core.Internals) {
		p.Network.SendNow(p.Network.Links.GetUsable(n.Tabs[1].Peer.Env.ID), network.Message{Kind: wire.MsgRootCheck, Head: check})
	})
	if n.Run(time.Second); !isAnswered {
		t.Error("the check has no answer with unlisted holders")
	}
}

func TestNewRootSendsACheckOnlyToRoutersOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 300)
	closest := n.ListClosestTabs(n.id)
	if count := countSentPackets(n.Tabs, wire.MsgRootCheck); count > 0 {
		t.Fatalf("a mesh of one release sent %d checks, expected none", count)
	}
	isChecked := false
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		if l := closest[1].Peer.Network.Links.GetByPeer(closest[4].Peer.Env.ID); l != nil {
			l.Features = 0
		}
		isChecked = isChecked || (from == closest[1] && to == closest[4] && bytes.HasSuffix(packet, append(binary.BigEndian.AppendUint64([]byte{1}, uint64(n.id)), 0)))
	}
	closest[0].IsStopped = true
	if n.Run(10 * time.Second); !isChecked {
		t.Error("the new root has sent no check of the feed")
	}
}

func TestCallerOfAnEarlierReleaseGetsTheContentButNoConfirmation(t *testing.T) {
	t.Parallel()
	n := newSavedNetwork(t, 1, 6, false, 300)
	version, caller := n.waitUntilSaved(), n.AddTab(driver.Options{IsReceiveOnly: true})
	n.Run(20 * time.Second)
	// The flags follow the requester, the version and the attempt count.
	const advisoryFlag = 1 << 6
	query := binary.AppendUvarint(replication.GetQuery{Requester: caller.Peer.Env.ID}.Encode()[:8], version)
	n.Loss, n.OnPacket = 0, func(from, _ *coretest.Tab, packet []byte) {
		if index := bytes.Index(packet, query); from == caller && index >= 0 {
			packet[index+len(query)+1] &^= advisoryFlag
		}
	}
	var request driver.RequestID
	caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, n.descriptor, version) })
	if n.Run(2 * replication.GetRetryInterval); len(caller.ListFound(request)) > 0 {
		t.Error("the call has been confirmed")
	}
	if n.Run(replication.GetTimeLimit); len(caller.ListFound(request)) != 1 {
		t.Errorf("the call found %d contents, expected 1", len(caller.ListFound(request)))
	}
}
