package network

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	// MaxBodyBytes is the size of the largest message that fits in one packet.
	MaxBodyBytes = transport.MaxBodyBytes
	// dialTokenCount pays for the routed offer and answer, the handshake and the hellos.
	dialTokenCount = 12
	// relayHeaderBytes holds a type and the id of a relayed link's other end.
	relayHeaderBytes = transport.MaxEnvelopeBytes
)

// ToTransport returns m in the transport's form.
func (m Message) ToTransport() transport.Message {
	return transport.Message{Type: m.Kind, Head: m.Head, Body: m.Record}
}

// Send transmits m reliably, when the window allows.
func (p *Protocol) Send(l *Link, m Message) {
	p.Transport.Send(&l.Link, m.ToTransport(), getClass(m.Kind))
}

// SendNow transmits a one-packet message reliably, whatever the window, and returns its sequence number.
func (p *Protocol) SendNow(l *Link, m Message) uint16 {
	return p.Transport.SendNow(&l.Link, m.ToTransport())
}

func getClass(kind wire.MessageType) transport.Class {
	switch kind {
	case wire.MsgFind, wire.MsgFound, wire.MsgOffer, wire.MsgAnswer:
		return transport.ClassOverlay
	case wire.MsgSubscribe, wire.MsgUnsubscribe:
		return transport.ClassSubscription
	case wire.MsgClaim, wire.MsgRound, wire.MsgPublish, wire.MsgAnnounce, wire.MsgResult, wire.MsgCall, wire.MsgItem, wire.MsgHeartbeat, wire.MsgPermit,
		wire.MsgPull, wire.MsgChildUpdate, wire.MsgMissingBase:
		return transport.ClassUrgent
	case wire.MsgSearch, wire.MsgEntry, wire.MsgInventory, wire.MsgWant, wire.MsgStoreQuery:
		return transport.ClassDeferrable
	case wire.MsgGet, wire.MsgGot, wire.MsgTable:
		return transport.ClassInteractive
	case wire.MsgCopy:
		return transport.ClassBackground
	}
	return transport.ClassControl
}

// MayDuplicate reports whether m is one packet, and the uplink so idle that a second copy delays nothing.
func (p *Protocol) MayDuplicate(m Message) bool {
	return m.Size() <= MaxBodyBytes && p.Transport.GetUsage().InFlightBytes < 3*driver.MaxPacketBytes && !p.IsBusy()
}

// ProbeLink sends a packet that the neighbor must acknowledge.
func (p *Protocol) ProbeLink(l *Link) { p.Transport.Probe(&l.Link) }

// IsCongested reports whether messages are waiting for the uplink.
func (p *Protocol) IsCongested() bool { return p.Transport.IsCongested() }

// TakeRepairToken reports whether one repair subscription, repeated dial or retry
// may be sent now. A caller that is refused tries again on a later timer.
func (p *Protocol) TakeRepairToken() bool {
	return p.Transport.TakeRepairTokens(1, transport.UrgencyHigh)
}

// TakeDialTokens reports whether a search and a dial may start now. They are free while no link
// is failing, because they then build a table and do not repair one.
func (p *Protocol) TakeDialTokens(urgency transport.Urgency) bool {
	return !slices.ContainsFunc(p.Links.All, (*Link).IsSilent) || p.Transport.TakeRepairTokens(dialTokenCount, urgency)
}

// HandlePacket passes a received packet to the transport.
func (p *Protocol) HandlePacket(id driver.LinkID, packet []byte) {
	if l := p.Links.GetByID(id); l != nil && len(packet) <= driver.MaxPacketBytes {
		p.Stats.ReceivedBytes += uint64(len(packet))
		p.Transport.RecordArrival()
		if l.State == LinkConnecting {
			p.openLink(l)
			// A relayed link may have taken over the connection.
			l = cmp.Or(p.Links.GetByID(id), l)
		}
		if l.State >= LinkOpen {
			p.Transport.Receive(&l.Link, packet)
		}
	}
}

// transportHandler is a Peer as its transport sees it.
type transportHandler Protocol

func getOwner(l *transport.Link) *Link { return l.Owner.(*Link) }

// SendPacket passes a packet to the driver, through the relay if the link has one.
func (h *transportHandler) SendPacket(to *transport.Link, packet []byte) {
	p, l, kind := (*Protocol)(h), getOwner(to), packet[0]
	if l.Via != nil {
		p.relayBuffer = binary.BigEndian.AppendUint64(append(p.relayBuffer[:0], byte(wire.MsgRelay)), uint64(l.Peer))
		p.relayBuffer = append(p.relayBuffer, packet...)
		l, packet = l.Via, p.relayBuffer
	}
	if l.State == LinkClosed {
		return
	}
	if !p.Transport.IsSendingBackground() {
		p.uplinkMeter.sentBytes += len(packet) + driverPacketBytes
	}
	p.Stats.SentBytes += uint64(len(packet))
	p.Stats.SentBytesByMessage[kind] += uint64(len(packet))
	p.Stats.SentPacketsByMessage[kind]++
	p.Host.Send(l.ID, packet)
}

func (h *transportHandler) HasThrottledTimers() bool { return h.AreTimersThrottled }

func (h *transportHandler) HandleMessage(from *transport.Link, kind wire.MessageType, body []byte) {
	(*Protocol)(h).handler.DispatchMessage(getOwner(from), kind, body)
}

func (h *transportHandler) HandleRawPacket(from *transport.Link, packet []byte) {
	p, l := (*Protocol)(h), getOwner(from)
	if kind := wire.MessageType(packet[0]); kind != wire.MsgBye {
		p.handleRelay(l, kind, packet)
		return
	}
	p.dispatchLastClaims(l, packet[1:])
	if l.Via == nil {
		p.Host.CloseLink(l.ID)
	}
	p.recordRouterClose(l)
	p.RemoveLink(l)
}

func (h *transportHandler) HandleFirstFragment(from *transport.Link, kind wire.MessageType, a *transport.Assembly) {
	(*Protocol)(h).handler.DispatchFirstFragment(getOwner(from), kind, a)
}

func (h *transportHandler) HandleLinkEvent(changed *transport.Link, event transport.Event) {
	switch p, l := (*Protocol)(h), getOwner(changed); event {
	case transport.EventAcknowledged:
		p.completeLink(l)
		p.restoreLostLink(l)
	case transport.EventVerified:
		p.RebuildRouters()
	case transport.EventSilent:
		p.recordSilentLink(l)
	case transport.EventDegraded, transport.EventRecovered:
		p.handleHealthChange(l, event == transport.EventDegraded)
		p.handler.UpdateChild(l)
	case transport.EventSpeedChanged:
		p.handleSpeedChange(l)
	case transport.EventTimedOut:
		p.CloseLink(l)
	}
}

// handleRelay forwards a packet of a relayed link, or receives one.
func (p *Protocol) handleRelay(from *Link, kind wire.MessageType, packet []byte) {
	if len(packet) <= relayHeaderBytes || from.Via != nil || from.State != LinkReady {
		return
	}
	peer, inner := wire.PeerID(binary.BigEndian.Uint64(packet[1:])), packet[relayHeaderBytes:]
	l := p.Links.GetByPeer(peer)
	if kind == wire.MsgRelay {
		// Relayed packets bypass the window, so a full uplink drops them and their sender slows down.
		if l != nil && l.State == LinkReady && l.Via == nil && !p.Transport.IsUplinkFull() {
			p.Transport.SendRaw(&l.Link, binary.BigEndian.AppendUint64([]byte{byte(wire.MsgRelayed)}, uint64(from.Peer)), inner)
		}
		return
	}
	if wire.MessageType(inner[0]) == wire.MsgHello && (l == nil || l.State < LinkOpen) {
		if l != nil {
			p.CloseLink(l)
		}
		l = p.openRelayedLink(peer, from)
	}
	if l != nil && l.Via != nil {
		l.Via = from
		p.Transport.Receive(&l.Link, inner)
	}
}
