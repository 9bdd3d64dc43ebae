package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ProtocolVersion is sent in every hello. Peers with different values do not link.
const ProtocolVersion = 6

// message is a type and a body in two immutable parts, so that one record is
// shared by the copies sent to all children.
type message struct {
	kind   wire.MessageType
	head   []byte
	record []byte
}

// size returns the length of the message's body in bytes.
func (m message) size() int { return len(m.head) + len(m.record) }

// newWriter returns a writer with the capacity for a short message.
func newWriter() wire.Writer { return wire.Writer{Bytes: make([]byte, 0, 48)} }

// dispatchMessage handles a complete message from a neighbor. Unknown types are
// ignored, so that a later release can add some.
func (p *Peer) dispatchMessage(from *link, kind wire.MessageType, body []byte) {
	r := &wire.Reader{Bytes: body}
	switch kind {
	case wire.MsgHello:
		p.handleHello(from, r)
	case wire.MsgGossip:
		p.handleGossip(from, r)
	case wire.MsgShare:
		p.handleShare(from, r)
	case wire.MsgSubscribe:
		p.handleSubscribe(from, r)
	case wire.MsgUnsubscribe:
		p.handleUnsubscribe(from, r)
	case wire.MsgReport:
		p.handleReport(from, r)
	case wire.MsgSlotQuery:
		p.handleSlotQuery(from, r)
	case wire.MsgSlotOffer:
		p.handleSlotOffer(from, r)
	case wire.MsgUpdate:
		p.handleUpdate(from, r)
	case wire.MsgPull:
		p.handlePull(from, r)
	case wire.MsgChildUpdate:
		p.handleChildUpdate(from, r)
	case wire.MsgCall:
		p.handleCall(from, r)
	case wire.MsgStore:
		p.handleStore(from, r)
	case wire.MsgStoreAck:
		p.handleStoreAck(from, r)
	case wire.MsgStoreQuery:
		p.handleStoreQuery(from, r)
	default:
		if kind >= wire.MsgFind && kind < wire.MessageTypeCount {
			if m := p.decodeRouted(kind, r, from); m != nil {
				p.receiveRouted(m)
			}
		}
	}
}

// deliverRouted handles a routed message at its destination.
func (p *Peer) deliverRouted(m *routed) {
	r := &wire.Reader{Bytes: m.payload}
	switch m.kind {
	case wire.MsgFind:
		p.answerFind(m, true)
	case wire.MsgFound:
		p.noteFoundRouter(m.origin.Peer, m.stamp)
		p.handleFound(m, r)
	case wire.MsgOffer:
		p.handleOffer(m, r)
	case wire.MsgAnswer:
		p.handleAnswer(m, r)
	case wire.MsgClaim:
		p.handleClaim(m, r)
	case wire.MsgRound:
		p.handleRound(m, r)
	case wire.MsgPublish:
		p.handlePublish(m, r)
	case wire.MsgStored:
		p.handleStored(m, r)
	case wire.MsgUnverified:
		p.handleUnverified(m)
		p.markUnverifiedItems(m)
	case wire.MsgAnnounce:
		p.handleAnnounce(m)
	case wire.MsgResult:
		p.handleResult(m, r)
	case wire.MsgEnroll:
		p.handleEnroll(m, r)
	case wire.MsgTable:
		p.handleTable(m, r)
	case wire.MsgItem:
		p.handleItem(m, r)
	case wire.MsgInventory:
		p.handleInventory(m)
	case wire.MsgWant:
		p.handleWant(m, r)
	case wire.MsgCopy:
		p.handleCopy(m, r)
	case wire.MsgGet:
		p.handleGet(m)
	case wire.MsgGot:
		p.handleGot(m)
	case wire.MsgSlot:
		p.handleSlot(m, r)
	}
}

// dispatchFirstFragment offers a message whose other fragments have not arrived for cut-through forwarding.
func (p *Peer) dispatchFirstFragment(from *link, kind wire.MessageType, a *transport.Assembly) {
	switch kind {
	case wire.MsgUpdate:
		p.streamUpdate(from, a)
	case wire.MsgPublish:
		p.streamPublication(from, a)
	case wire.MsgGot:
		p.streamAnswer(from, a)
	}
}

// interceptRouted reports whether the protocol that owns m has handled it at this hop, in place of plain forwarding.
func (p *Peer) interceptRouted(m *routed) bool {
	switch {
	case m.kind == wire.MsgGet && m.mode == routeToKey:
		return p.interceptGet(m)
	case m.kind == wire.MsgInventory:
		p.forwardInventory(m)
	case m.kind == wire.MsgGot:
		if len(p.transport.AcceptStream(0)) == 0 {
			p.forwardAnswer(m)
		}
	case (m.kind == wire.MsgSearch || m.kind == wire.MsgEntry) && p.isCongested():
		// A search is an optimization, which its origin repeats.
	case m.kind == wire.MsgEntry:
		p.routeEntry(m)
	case m.kind == wire.MsgSearch:
		p.routeSearch(m)
	case m.kind == wire.MsgPublish && p.isDestination(m):
		// Its stream can be accepted only while the transport delivers it.
		p.deliverRouted(m)
	default:
		return false
	}
	return true
}

// markUnverifiedItems records that a holder could not verify a publication of the feed that m names.
func (p *Peer) markUnverifiedItems(m *routed) {
	for index := range p.unstoredItems.items {
		if item := &p.unstoredItems.items[index]; item.feed == m.feed && item.descriptor.Proof != nil {
			item.isUnverified = true
		}
	}
}
