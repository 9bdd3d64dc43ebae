package replication_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestOnlyASmallContentInALargeMeshIsHedged(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		estimateFactor float64
		contentBytes   int
		isHedged       bool
	}{{1000, 300, true}, {1, 300, false}, {1000, 8000, false}} {
		n := newSavedNetwork(t, 1, 8, true, test.contentBytes)
		version, caller := n.waitUntilSaved(), n.AddTab(driver.Options{IsReceiveOnly: true})
		n.Loss = 0
		n.Run(20 * time.Second)
		// The test network drops only whole packets, so the first attempt is changed to one for another version.
		query := binary.AppendUvarint(replication.GetQuery{Requester: caller.Peer.Env.ID}.Encode()[:8], version)
		n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
			if index := bytes.Index(packet, query); index >= 0 {
				packet[index+8], n.OnPacket = packet[index+8]^0x40, nil
			}
		}
		var request driver.RequestID
		caller.Peer.SetFaults(driver.Faults{EstimateFactor: test.estimateFactor})
		caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, n.descriptor, version) })
		n.Run(replication.GetRetryInterval - time.Millisecond)
		hasContent := len(caller.ListFound(request)) > 0 || len(caller.Peer.Replication.Gets[0].Contents) > 0
		if n.Run(replication.GetTimeLimit); hasContent != test.isHedged || len(caller.ListFound(request)) != 1 {
			t.Errorf("%+v: the content had arrived before the first retry: %t, and Get found %d contents", test, hasContent, len(caller.ListFound(request)))
		}
	}
}

func TestConfirmationVisitsARouterThatTheRootCannotLinkTo(t *testing.T) {
	t.Parallel()
	checkConfirmationOfAHiddenRouter(t, 0)
}

func TestConfirmationVisitsARouterThatOnlyACloserReplicaLinksTo(t *testing.T) {
	t.Parallel()
	checkConfirmationOfAHiddenRouter(t, 0, 3)
}

// checkConfirmationOfAHiddenRouter cuts the third closest router from those with cutRanks by distance to the feed, and gives it a second content.
func checkConfirmationOfAHiddenRouter(t *testing.T, cutRanks ...int) {
	n := newSavedNetwork(t, 1, 8, false, 300)
	version, closest := n.waitUntilSaved(), n.ListClosestTabs(n.id)
	root, hidden, caller := closest[0], closest[2], closest[7]
	n.Loss, n.IsCut = 0, func(from, to *coretest.Tab) bool {
		return slices.ContainsFunc(cutRanks, func(rank int) bool {
			return (from == closest[rank] && to == hidden) || (from == hidden && to == closest[rank])
		})
	}
	n.OnPacket = func(_, _ *coretest.Tab, packet []byte) {
		if wire.MessageType(packet[0]) == wire.MsgRelay {
			clear(packet[1:])
		}
	}
	n.Run(2 * time.Minute)
	if root.Peer.Network.Links.GetUsable(hidden.Peer.Env.ID) != nil {
		t.Fatal("the root has a link to the third closest router")
	}
	getContents := func() []*core.Record {
		var request driver.RequestID
		caller.Call(func(now core.Time) { request, _ = caller.Peer.Get(now, n.descriptor, version) })
		n.Run(replication.GetTimeLimit)
		return caller.Unconfirmed[request]
	}
	contents := getContents()
	if len(contents) != 1 {
		t.Fatalf("Get listed %d contents, expected 1", len(contents))
	}
	// Only that router has this content, and it sends no inventory.
	hidden.RunAction(func(p *core.Internals) {
		f, fork := fetch.FeedOf(p.Feeds.Get(n.id)), core.Record{Version: version, Epoch: contents[0].Epoch, HasContent: true, Content: []byte("fork"), Hash: sha256.Sum256([]byte("fork"))}
		p.Feeds.SignRecord(f.AsFeed(), &fork)
		p.Replication.StoreRecord(f.AsReplication(), p.Feeds.VerifyRecord(f.AsFeed(), fork.Encode(), p.Env.ID), store.Times{StoredAt: p.Env.Now})
		f.Holding.MaintainAt = wire.Never
	})
	if contents = getContents(); len(contents) != 2 || !slices.Contains(coretest.ListContentTexts(contents), "fork") {
		t.Errorf("Get listed %d contents, expected both", len(contents))
	}
}
