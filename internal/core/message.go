package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/transport"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// dispatchMessage handles a complete message from a neighbor. Unknown types are
// ignored, so that a later release can add some.
func (p *Peer) dispatchMessage(from *network.Link, kind wire.MessageType, body []byte) {
	r := &wire.Reader{Bytes: body}
	switch kind {
	case wire.MsgHello:
		p.network.HandleHello(from, r)
	case wire.MsgGossip:
		p.network.HandleGossip(from, r)
	case wire.MsgShare:
		p.network.HandleShare(from, r)
	case wire.MsgRoster:
		p.network.HandleRoster(from, r)
	case wire.MsgSubscribe:
		p.delivery.HandleSubscribe(from, r)
	case wire.MsgUnsubscribe:
		p.delivery.HandleUnsubscribe(from, r)
	case wire.MsgReport:
		p.delivery.HandleReport(from, r)
	case wire.MsgSlotQuery:
		p.delivery.HandleSlotQuery(from, r)
	case wire.MsgSlotOffer:
		p.delivery.HandleSlotOffer(from, r)
	case wire.MsgFeedList:
		p.delivery.HandleFeedList(from, r)
	case wire.MsgStandby:
		p.delivery.HandleStandby(from, r)
	case wire.MsgUpdate:
		p.delivery.HandleUpdate(from, r)
	case wire.MsgPull:
		p.delivery.HandlePull(from, r)
	case wire.MsgChildUpdate:
		p.delivery.HandleChildUpdate(from, r)
	case wire.MsgCall:
		p.fetch.HandleCall(from, r)
	case wire.MsgUsage:
		p.fetch.HandleUsage(from, r)
	case wire.MsgThreshold:
		p.fetch.HandleThreshold(from, r)
	case wire.MsgStore:
		p.replication.HandleStore(from, r)
	case wire.MsgStoreAck:
		p.replication.HandleStoreAck(from, r)
	case wire.MsgStoreQuery:
		p.replication.HandleStoreQuery(from, r)
	case wire.MsgClockStop:
		p.network.Transport.HandleClockStop(&from.Link, r)
	case wire.MsgRootCheck:
		p.replication.HandleRootCheck(from, r)
	default:
		if kind >= wire.MsgFind && kind < wire.MessageTypeCount {
			if m := p.network.DecodeRouted(kind, r, from); m != nil {
				p.network.ReceiveRouted(m)
			}
		}
	}
}

// deliverRouted handles a routed message at its destination.
func (p *Peer) deliverRouted(m *network.Routed) {
	r := &wire.Reader{Bytes: m.Payload}
	switch m.Kind {
	case wire.MsgFind:
		p.network.AnswerFind(m, true)
	case wire.MsgFound:
		p.network.RecordFoundRouter(m.Origin.Peer, m.Stamp)
		p.network.HandleFound(m, r)
	case wire.MsgOffer:
		p.network.HandleOffer(m, r)
	case wire.MsgAnswer:
		p.network.HandleAnswer(m, r)
	case wire.MsgClaim:
		p.fetch.HandleClaim(m, r)
	case wire.MsgRound:
		p.fetch.HandleRound(m, r)
	case wire.MsgPublish:
		p.fetch.HandlePublish(m, r)
	case wire.MsgStored:
		p.fetch.HandleStored(m, r)
	case wire.MsgUnverified:
		p.replication.HandleUnverified(m)
		p.fetch.MarkUnverifiedItems(m)
	case wire.MsgMissingBase:
		p.delivery.HandleMissingBase(m, r)
	case wire.MsgAnnounce:
		p.fetch.HandleAnnounce(m)
	case wire.MsgResult:
		p.fetch.HandleResult(m, r)
	case wire.MsgEnroll:
		p.fetch.HandleEnroll(m, r)
	case wire.MsgTable:
		p.fetch.HandleTable(m, r)
	case wire.MsgHeartbeat:
		p.fetch.HandleHeartbeat(m, r)
	case wire.MsgPermit:
		p.fetch.HandlePermit(m, r)
	case wire.MsgItem:
		p.fetch.HandleItem(m, r)
	case wire.MsgInventory:
		p.replication.HandleInventory(m)
	case wire.MsgWant:
		p.replication.HandleWant(m, r)
	case wire.MsgCopy:
		p.replication.HandleCopy(m, r)
	case wire.MsgGet:
		p.replication.HandleGet(m)
	case wire.MsgGot:
		p.replication.HandleGot(m)
	case wire.MsgSlot:
		p.delivery.HandleSlot(m, r)
	}
}

// dispatchFirstFragment offers a message whose other fragments have not arrived for cut-through forwarding.
func (p *Peer) dispatchFirstFragment(from *network.Link, kind wire.MessageType, a *transport.Assembly) {
	switch kind {
	case wire.MsgUpdate:
		p.delivery.StreamUpdate(from, a)
	case wire.MsgPublish:
		p.delivery.StreamPublication(from, a)
	case wire.MsgGot:
		p.delivery.StreamAnswer(from, a)
	}
}

// interceptRouted reports whether the protocol that owns m has handled it at this hop, in place of plain forwarding.
func (p *Peer) interceptRouted(m *network.Routed) bool {
	switch {
	case m.Kind == wire.MsgGet && m.Mode == network.RouteToKey:
		return p.replication.InterceptGet(m)
	case m.Kind == wire.MsgInventory:
		p.replication.ForwardInventory(m)
	case m.Kind == wire.MsgGot:
		if len(p.network.Transport.AcceptStream(0)) == 0 {
			p.replication.ForwardAnswer(m)
		}
	case (m.Kind == wire.MsgSearch || m.Kind == wire.MsgEntry) && p.network.IsCongested():
		// A search is an optimization, which its origin repeats.
	case m.Kind == wire.MsgEntry:
		p.delivery.RouteEntry(m)
	case m.Kind == wire.MsgSearch:
		p.delivery.RouteSearch(m)
	case m.Kind == wire.MsgPublish && p.network.IsDestination(m):
		// Its stream can be accepted only while the transport delivers it.
		p.deliverRouted(m)
	default:
		return false
	}
	return true
}
