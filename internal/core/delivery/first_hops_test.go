package delivery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/fetch"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestMemberRestoresItsFirstHopLinksBeforeItsNextRequest(t *testing.T) {
	t.Parallel()
	n, _, watchers := newLeafNetwork(t, 100, 300)
	descriptor := coretest.NewDescriptor("blocks")
	descriptor.Contract.Period = 20 * time.Second
	id, period := descriptor.ComputeID("test"), descriptor.Contract.Period
	for _, tab := range watchers {
		tab.Subscribe(descriptor, driver.SubscribeOptions{})
		n.Run(20 * time.Millisecond)
	}
	n.Loss = 0
	n.Run(5*period - n.Now%period + 2*time.Second)
	root, members := n.ListRoots(id)[0], n.ListTabsWithFeed(id, (*fetch.Feed).IsConfirmedMember)
	relays := n.ListTabsWithFeed(id, func(f *fetch.Feed) bool { return f.IsFirstHopRelay && f.Membership == nil })
	for _, member := range members {
		for _, relay := range relays {
			member.RunAction(func(p *core.Internals) {
				if l := p.Network.Links.GetByPeer(relay.Peer.ID()); l != nil {
					p.Network.CloseLink(l)
				}
			})
		}
	}
	n.Run(period - 3*time.Second)
	var reached []*coretest.Tab
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		if wire.MessageType(packet[0]) == wire.MsgPublish && slices.Contains(members, from) {
			reached = append(reached, to)
		}
	}
	n.Run(2 * time.Second)
	if len(relays) == 0 || !slices.Contains(reached, root) {
		t.Fatalf("the tree has %d relays that are no members, and the fetcher has sent to %d tabs; expected a relay, and the root among those", len(relays), len(reached))
	}
	for _, relay := range relays {
		if !slices.Contains(reached, relay) {
			t.Errorf("the fetcher has not sent to first-hop relay %d, expected a new link to it", relay.Index)
		}
	}
}
