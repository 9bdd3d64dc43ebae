package core

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	maxBodyBytes = transport.MaxBodyBytes
	// dialTokenCount pays for the routed offer and answer, the handshake and the hellos.
	dialTokenCount = 12
	// relayHeaderBytes holds a type and the id of a relayed link's other end.
	relayHeaderBytes = transport.MaxEnvelopeBytes
)

// toTransport returns m in the transport's form.
func (m message) toTransport() transport.Message {
	return transport.Message{Type: m.kind, Head: m.head, Body: m.record}
}

// send transmits m reliably, when the window allows.
func (p *Peer) send(l *link, m message) { p.transport.Send(&l.Link, m.toTransport(), getClass(m.kind)) }

// sendNow transmits a one-packet message reliably, whatever the window, and returns its sequence number.
func (p *Peer) sendNow(l *link, m message) uint16 {
	return p.transport.SendNow(&l.Link, m.toTransport())
}

func getClass(kind wire.MessageType) transport.Class {
	switch kind {
	case wire.MsgFind, wire.MsgFound, wire.MsgOffer, wire.MsgAnswer, wire.MsgSubscribe, wire.MsgUnsubscribe:
		return transport.ClassOverlay
	case wire.MsgGet, wire.MsgGot, wire.MsgTable:
		return transport.ClassInteractive
	case wire.MsgCopy:
		return transport.ClassBackground
	}
	return transport.ClassControl
}

// mayDuplicate reports whether m is one packet, and the uplink so idle that a second copy delays nothing.
func (p *Peer) mayDuplicate(m message) bool {
	return m.size() <= maxBodyBytes && p.transport.GetUsage().InFlightBytes < 3*driver.MaxPacketBytes && !p.isCongested()
}

// probeLink sends a packet that the neighbor must acknowledge.
func (p *Peer) probeLink(l *link) { p.transport.Probe(&l.Link) }

// isCongested reports whether messages are waiting for the uplink.
func (p *Peer) isCongested() bool { return p.transport.IsCongested() }

// takeRepairToken reports whether one repair subscription, repeated dial or retry
// may be sent now. A caller that is refused tries again on a later timer.
func (p *Peer) takeRepairToken() bool { return p.transport.TakeRepairTokens(1, transport.UrgencyHigh) }

// takeDialTokens reports whether a search and a dial may start now. They are free while no link
// is failing, because they then build a table and do not repair one.
func (p *Peer) takeDialTokens(urgency transport.Urgency) bool {
	return !slices.ContainsFunc(p.links.all, (*link).IsSilent) || p.transport.TakeRepairTokens(dialTokenCount, urgency)
}

// handlePacket passes a received packet to the transport.
func (p *Peer) handlePacket(id driver.LinkID, packet []byte) {
	if l := p.links.getByID(id); l != nil && len(packet) <= driver.MaxPacketBytes {
		p.env.Stats.ReceivedBytes += uint64(len(packet))
		p.transport.NoteArrival()
		if l.state == linkConnecting {
			p.openLink(l)
			// A relayed link may have taken over the connection.
			l = cmp.Or(p.links.getByID(id), l)
		}
		if l.state >= linkOpen {
			p.transport.Receive(&l.Link, packet)
		}
	}
}

// transportHandler is a Peer as its transport sees it.
type transportHandler Peer

func getOwner(l *transport.Link) *link { return l.Owner.(*link) }

// SendPacket passes a packet to the driver, through the relay if the link has one.
func (h *transportHandler) SendPacket(to *transport.Link, packet []byte) {
	p, l, kind := (*Peer)(h), getOwner(to), packet[0]
	if l.via != nil {
		p.relayBuffer = binary.BigEndian.AppendUint64(append(p.relayBuffer[:0], byte(wire.MsgRelay)), uint64(l.peer))
		p.relayBuffer = append(p.relayBuffer, packet...)
		l, packet = l.via, p.relayBuffer
	}
	if l.state == linkClosed {
		return
	}
	p.env.Stats.SentBytes += uint64(len(packet))
	p.env.Stats.SentBytesByMessage[kind] += uint64(len(packet))
	p.env.Stats.SentPacketsByMessage[kind]++
	p.env.Host.Send(l.id, packet)
}

func (h *transportHandler) HandleMessage(from *transport.Link, kind wire.MessageType, body []byte) {
	(*Peer)(h).dispatchMessage(getOwner(from), kind, body)
}

func (h *transportHandler) HandleRawPacket(from *transport.Link, packet []byte) {
	p, l := (*Peer)(h), getOwner(from)
	if kind := wire.MessageType(packet[0]); kind != wire.MsgBye {
		p.handleRelay(l, kind, packet)
		return
	}
	if l.via == nil {
		p.env.Host.CloseLink(l.id)
	}
	p.removeLink(l)
}

func (h *transportHandler) HandleFirstFragment(from *transport.Link, kind wire.MessageType, a *transport.Assembly) {
	(*Peer)(h).dispatchFirstFragment(getOwner(from), kind, a)
}

func (h *transportHandler) HandleLinkEvent(changed *transport.Link, event transport.Event) {
	switch p, l := (*Peer)(h), getOwner(changed); event {
	case transport.EventAcknowledged:
		p.completeLink(l)
		p.restoreLostLink(l)
	case transport.EventVerified:
		p.rebuildRouters()
	case transport.EventSilent:
		p.noteSilentLink(l)
	case transport.EventDegraded, transport.EventRecovered:
		p.handleHealthChange(l, event == transport.EventDegraded)
		p.reviewChild(l)
	case transport.EventSpeedChanged:
		p.handleSpeedChange(l)
	case transport.EventTimedOut:
		p.closeLink(l)
	}
}

// handleRelay forwards a packet of a relayed link, or receives one.
func (p *Peer) handleRelay(from *link, kind wire.MessageType, packet []byte) {
	if len(packet) <= relayHeaderBytes || from.via != nil || from.state != linkReady {
		return
	}
	peer, inner := PeerID(binary.BigEndian.Uint64(packet[1:])), packet[relayHeaderBytes:]
	l := p.links.getByPeer(peer)
	if kind == wire.MsgRelay {
		// Relayed packets bypass the window, so a full uplink drops them and their sender slows down.
		if l != nil && l.state == linkReady && l.via == nil && !p.transport.IsUplinkFull() {
			p.transport.SendRaw(&l.Link, binary.BigEndian.AppendUint64([]byte{byte(wire.MsgRelayed)}, uint64(from.peer)), inner)
		}
		return
	}
	if wire.MessageType(inner[0]) == wire.MsgHello && (l == nil || l.state < linkOpen) {
		if l != nil {
			p.closeLink(l)
		}
		l = p.openRelayedLink(peer, from)
	}
	if l != nil && l.via != nil {
		l.via = from
		p.transport.Receive(&l.Link, inner)
	}
}
