package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/feed"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

// These are the first bytes of a claim.
const registerKind, reserveKind = 0, 2

// encodeHolderClaim returns a claim for a holder. It is the copy that root has relayed, unless root is nil.
func encodeHolderClaim(descriptor *core.Descriptor, kind byte, root *coretest.Tab) []byte {
	var w wire.Writer
	w.PutFlags(true, root != nil)
	if feed.PutDescriptor(&w, descriptor); root != nil {
		w.PutPeers([]core.PeerID{root.Peer.Env.ID})
	} else {
		w.PutPeers(nil)
	}
	// The watcher count, the first-hop relays and the unanswered calls precede the claim, whose other fields are zero too.
	return append(w.Bytes, 0, 0, 0, kind, 0, 0, 0, 0, 0, 0)
}

func TestHolderListsNoVolunteerOfARootThatIsNotTheClosest(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 10), coretest.NewDescriptor("eth")
	n.Loss = 0
	id := descriptor.ComputeID("test")
	closest := n.ListClosestTabs(id)
	holder := closest[2]
	for index, root := range []*coretest.Tab{closest[1], closest[0]} {
		volunteer := closest[5+index]
		volunteer.RunAction(func(p *core.Internals) {
			p.Network.SendToPeer(holder.GetAddress(), wire.MsgClaim, id, encodeHolderClaim(descriptor, registerKind, root), nil)
		})
		n.Run(time.Second)
		if isListed, expected := fetch.FeedOf(holder.Peer.Feeds.Get(id)).Election.Shortlist.Contains(volunteer.Peer.Env.ID), root == closest[0]; isListed != expected {
			t.Errorf("the holder lists the volunteer of router %d by distance: %t, expected %t", slices.Index(closest, root), isListed, expected)
		}
	}
}

func TestUnconfirmedRootLeavesAReservationToTheCloserOne(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 10), coretest.NewDescriptor("eth")
	n.Loss = 0
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	closest := n.ListClosestTabs(id)
	root, second := closest[0], closest[1]
	// The second router has no usable link to the root, also through a relay.
	for end := n.Now + 4*time.Second; n.Now < end; n.Run(10 * time.Millisecond) {
		second.RunAction(func(p *core.Internals) {
			if l := p.Network.Links.GetByPeer(root.Peer.Env.ID); l != nil {
				p.Network.CloseLink(l)
			}
		})
	}
	n.RunUntil("no request is open", func() bool {
		return n.Now%descriptor.Contract.Period >= time.Second/2 && n.Now%descriptor.Contract.Period < time.Second
	})
	if len(n.ListRoots(id)) != 2 {
		t.Fatalf("the feed has %d roots, expected 2", len(n.ListRoots(id)))
	}
	second.RunAction(func(p *core.Internals) {
		p.Network.SendToRoot(p.Feeds.Get(id), wire.MsgClaim, encodeHolderClaim(descriptor, reserveKind, nil), nil)
	})
	n.Run(4 * coretest.Latency)
	for _, tab := range []*coretest.Tab{root, second} {
		hasReserved := fetch.FeedOf(tab.Peer.Feeds.Get(id)).Election.Shortlist.CountUnusedReservations(tab.Peer.Env.Now) > 0
		if expected := tab == root; hasReserved != expected {
			t.Errorf("router %d by distance has reserved the request: %t, expected %t", slices.Index(closest, tab), hasReserved, expected)
		}
	}
}

// A reader that learns from the reply that it need not pay must not hold up the next for long, and late replies must not add up.
func TestOnlyTwoUnusedReservationsInARowAreShort(t *testing.T) {
	t.Parallel()
	n, descriptor := coretest.NewNetwork(t, 10), coretest.NewDescriptor("eth")
	n.Loss, descriptor.Contract.Period = 0, time.Minute
	id := n.SubscribeAll(descriptor)
	n.Run(10 * time.Second)
	n.RunUntil("a round has just started", func() bool { return n.Now%time.Minute > 10*time.Second && n.Now%time.Minute < 30*time.Second })
	closest := n.ListClosestTabs(id)
	for index, expected := range []int{1, 2, 3, 3} {
		closest[4+index].RunAction(func(p *core.Internals) {
			p.Network.SendToRoot(p.Feeds.Get(id), wire.MsgClaim, encodeHolderClaim(descriptor, reserveKind, nil), nil)
		})
		n.Run(800 * time.Millisecond)
		if count := fetch.FeedOf(closest[0].Peer.Feeds.Get(id)).Election.Shortlist.CountUnusedReservations(closest[0].Peer.Env.Now); count != expected {
			t.Fatalf("the root has reserved %d requests for %d readers, expected %d", count, index+1, expected)
		}
	}
}
