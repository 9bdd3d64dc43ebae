package network_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/delivery"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

func TestHelloOfALaterReleaseKeepsTheLink(t *testing.T) {
	t.Parallel()
	// The packet's header precedes the version, the id, the features, the role, the device and the count.
	const headerBytes, featuresIndex, roleIndex, countIndex = 4, 9, 10, 15
	n := coretest.NewNetwork(t, 2)
	n.Run(10 * time.Second)
	sender, receiver := n.Tabs[0], n.Tabs[1]
	var hello []byte
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		if from == sender && wire.MessageType(packet[0]) == wire.MsgHello {
			hello = slices.Clone(packet[headerBytes:])
		}
	}
	sender.RunAction(func(p *core.Internals) { p.Network.SendHello(p.Network.Links.GetUsable(receiver.Peer.ID())) })
	n.Run(time.Second)
	hello[featuresIndex], hello[roleIndex], hello[countIndex] = 0x7f, byte(network.RoleJoining), 0x7f
	l := receiver.Peer.Network.Links.GetUsable(sender.Peer.ID())
	receiver.RunAction(func(p *core.Internals) { p.DispatchMessage(l, wire.MsgHello, append(hello, "a later field"...)) })
	if !l.IsUsable() || l.DeclaredRole != network.RoleJoining || l.Features != network.FeatureNoRootChecks {
		t.Errorf("the link is usable: %t, with role %d and features %b, expected true, %d and %b",
			l.IsUsable(), l.DeclaredRole, l.Features, network.RoleJoining, network.FeatureNoRootChecks)
	}
}

func TestRouterObtainsTheFeedsOfAHelloAndReleasesThemWithoutASubscription(t *testing.T) {
	t.Parallel()
	n := coretest.NewNetwork(t, 80)
	n.Run(40 * time.Second)
	newcomer := n.AddTab(driver.Options{})
	for index := range 5 {
		newcomer.Subscribe(coretest.NewDescriptor(fmt.Sprint("feed", index)), driver.SubscribeOptions{})
	}
	// The newcomer crashes after its first hello.
	var router *coretest.Tab
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		if from == newcomer && router == nil && wire.MessageType(packet[0]) == wire.MsgHello {
			router, newcomer.IsStopped = to, true
		}
	}
	countSubscriptions := func() (count int) {
		for _, entry := range router.Peer.Feeds.Entries {
			count += driver.CompareBools(delivery.FeedOf(entry.Feed).Parent != nil, false)
		}
		return count
	}
	n.RunUntil("a router has subscribed for the newcomer", func() bool { return router != nil && countSubscriptions() > 0 })
	if n.Run(3 * time.Second); countSubscriptions() > 0 {
		t.Errorf("the router has %d subscriptions without a subscriber, expected 0", countSubscriptions())
	}
}

func TestOnlyARepeatedFirstHelloRestartsARelayedLink(t *testing.T) {
	t.Parallel()
	// The relay's header and the packet's precede the hello.
	const typeIndex, helloIndex, roleIndex = 9, 13, 10
	n := coretest.NewNetwork(t, 6)
	receiver, sender := n.Tabs[0], n.Tabs[1]
	n.Loss = 0
	var firstHello []byte
	n.OnPacket = func(from, _ *coretest.Tab, packet []byte) {
		if from == sender && firstHello == nil && wire.MessageType(packet[0]) == wire.MsgRelay && wire.MessageType(packet[typeIndex]) == wire.MsgHello {
			firstHello = slices.Clone(packet[helloIndex:])
		}
	}
	n.ForbidLinks(receiver, sender)
	n.RunUntil("the tabs have a relayed link", func() bool { return receiver.Peer.Network.Links.GetUsable(sender.Peer.ID()) != nil })
	l := receiver.Peer.Network.Links.GetUsable(sender.Peer.ID())
	l.ForgetFirstHello()
	firstHello[roleIndex] = byte(network.RoleJoining)
	for _, isRestart := range []bool{false, true} {
		receiver.RunAction(func(p *core.Internals) { p.DispatchMessage(l, wire.MsgHello, firstHello) })
		if isApplied := l.DeclaredRole == network.RoleJoining; isApplied != isRestart {
			t.Errorf("the role of the first hello is applied: %t, expected %t", isApplied, isRestart)
		}
	}
}
