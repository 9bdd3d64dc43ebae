package core_test

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/testbed/coretest"
)

const (
	laterType    = wire.MessageType(math.MaxUint8)
	laterField   = "a later field"
	laterPayload = "a later routed message"
	// packetHeaderBytes precede a message's body. A hello's features follow the version and the id.
	packetHeaderBytes, featuresOffset = 4, packetHeaderBytes + 9
)

// laterHost makes a peer's packets those of a later release: its hellos have all feature bits and a further field,
// and a message whose body is laterField has the type laterType.
type laterHost struct{ driver.Host }

func (h laterHost) Send(link driver.LinkID, packet []byte) {
	switch {
	case wire.MessageType(packet[0]) == wire.MsgHello && len(packet)+binary.MaxVarintLen64+len(laterField) <= wire.MaxPacketBytes:
		_, size := binary.Uvarint(packet[featuresOffset:])
		packet = slices.Concat(packet[:featuresOffset], binary.AppendUvarint(nil, math.MaxUint64), packet[featuresOffset+size:], []byte(laterField))
	case len(packet) == packetHeaderBytes+len(laterField) && bytes.HasSuffix(packet, []byte(laterField)):
		packet = slices.Concat([]byte{byte(laterType)}, packet[1:])
	}
	h.Host.Send(link, packet)
}

// sendLaterMessages sends an unknown type over l in each form: as a packet, as the part of a bundle, and in fragments.
func sendLaterMessages(p *core.Internals, l *network.Link) {
	var bundle wire.Writer
	bundle.PutByte(byte(laterType))
	bundle.PutBytes([]byte(laterField))
	p.Network.SendNow(l, network.Message{Kind: wire.MsgExtension, Head: []byte(laterField)})
	p.Network.SendNow(l, network.Message{Kind: wire.MsgBundle, Head: bundle.Bytes})
	p.Network.Send(l, network.Message{Kind: laterType, Head: make([]byte, 2*network.MaxBodyBytes)})
}

// startMixedMesh returns a mesh in which every second tab, the founder included, is of a later release.
func startMixedMesh(t *testing.T, tabCount int) (n *coretest.Network, laterTabs []*coretest.Tab) {
	n = coretest.NewNetwork(t, 0)
	for index := range tabCount {
		if tab := n.AddTab(driver.Options{}); index%2 == 0 {
			tab.Peer.Env.Host, laterTabs = laterHost{tab.Peer.Env.Host}, append(laterTabs, tab)
		}
		n.Run(max(3*time.Second/time.Duration(index+1), 100*time.Millisecond))
	}
	n.Run(15 * time.Second)
	return n, laterTabs
}

func TestPeersOfALaterReleaseShareTheMeshAndTheBill(t *testing.T) {
	t.Parallel()
	const updateCount = 20
	n, laterTabs := startMixedMesh(t, 20)
	descriptor := coretest.NewDescriptor("eth")
	n.SubscribeAll(descriptor)
	n.Run(20 * time.Second)
	requestCount, lostLinkCount := 0, 0
	for range updateCount {
		var usedLinks []*network.Link
		for _, tab := range laterTabs {
			tab.RunAction(func(p *core.Internals) {
				for _, l := range p.Network.Links.All {
					if l.IsUsable() && !l.IsSpare && n.FindTab(l.Peer).Index%2 == 1 {
						sendLaterMessages(p, l)
						usedLinks = append(usedLinks, l)
						return
					}
				}
				t.Fatalf("tab %d has no link to a tab of this release", tab.Index)
			})
		}
		requestCount += n.CountRequests(descriptor.Contract.Period)
		n.RequireLive(n.Tabs, descriptor)
		lostLinkCount += len(slices.DeleteFunc(usedLinks, (*network.Link).IsUsable))
	}
	if limit := updateCount * 3 / 2; requestCount > limit {
		t.Errorf("got %d requests for %d updates, expected at most %d", requestCount, updateCount, limit)
	}
	// The overlay closes a few surplus links by itself.
	if sendCount := updateCount * len(laterTabs); lostLinkCount > sendCount/20 {
		t.Errorf("the link was lost after %d of %d sends of type %d, expected at most 5%%", lostLinkCount, sendCount, laterType)
	}
}

func TestExtensionIsRoutedBetweenPeersOfALaterRelease(t *testing.T) {
	t.Parallel()
	n, laterTabs := startMixedMesh(t, 80)
	origin := laterTabs[0]
	reachedTabs, forwardCount := map[*coretest.Tab]bool{}, 0
	n.OnPacket = func(from, to *coretest.Tab, packet []byte) {
		// The payload's last byte is the index of its target.
		if _, suffix, isFound := bytes.Cut(packet, []byte(laterPayload)); isFound && int(suffix[0]) == to.Index {
			reachedTabs[to] = true
			forwardCount += from.Index % 2
		}
	}
	for _, target := range laterTabs[1:] {
		origin.RunAction(func(p *core.Internals) {
			p.Network.SendToPeer(target.GetAddress(), wire.MsgExtension, 0, append([]byte(laterPayload), byte(target.Index)), nil)
		})
	}
	if n.Run(5 * time.Second); len(reachedTabs) != len(laterTabs)-1 || forwardCount == 0 {
		t.Errorf("the message reached %d tabs, %d times through a tab of this release; expected %d tabs, and at least once", len(reachedTabs), forwardCount, len(laterTabs)-1)
	}
}
