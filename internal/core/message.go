package core

import "github.com/fetchmesh/fetchmesh/internal/core/wire"

// ProtocolVersion is sent in every hello. Peers with different values do not link.
const ProtocolVersion = 4

type messageType = wire.MessageType

// Messages before msgFind travel over one link; the others are routed.
const (
	msgGossip = wire.MsgBundle + 1 + iota
	msgShare
	msgSubscribe
	msgUnsubscribe
	msgReport
	msgSlotQuery
	msgSlotOffer
	msgUpdate
	msgPull
	msgCall
	msgStore
	msgStoreAck
	msgFind
	msgFound
	msgOffer
	msgAnswer
	msgClaim
	msgRound
	msgPublish
	msgStored
	msgAnnounce
	msgResult
	msgEnroll
	msgItem
	msgTable
	msgInventory
	msgWant
	msgCopy
	msgGet
	msgGot
	msgSearch
	msgSlot
	msgEntry
	messageTypeCount
)

// MessageNames returns the name of each message type, for Stats.
func MessageNames() []string {
	return []string{
		"ack", "ping", "bye", "relay", "relayed", "fragment", "hello", "bundle", "gossip", "share", "subscribe", "unsubscribe",
		"report", "slot_query", "slot_offer",
		"update", "pull", "call", "store", "store_ack", "find", "found", "offer", "answer", "claim",
		"round", "publish", "stored", "announce", "result", "enroll", "item", "table", "inventory", "want", "copy", "get", "got", "search", "slot", "entry",
	}
}

// message is a type and a body in two immutable parts, so that one record is
// shared by the copies sent to all children.
type message struct {
	kind   messageType
	head   []byte
	record []byte
}

func (m message) size() int { return len(m.head) + len(m.record) }

func newWriter() wire.Writer { return wire.Writer{Bytes: make([]byte, 0, 48)} }

// dispatchMessage handles a complete message from a neighbor. Unknown types are
// ignored, so that a later release can add some.
func (p *Peer) dispatchMessage(from *link, kind messageType, body []byte) {
	r := &wire.Reader{Bytes: body}
	switch kind {
	case wire.MsgHello:
		p.handleHello(from, r)
	case msgGossip:
		p.handleGossip(from, r)
	case msgShare:
		p.handleShare(from, r)
	case msgSubscribe:
		p.handleSubscribe(from, r)
	case msgUnsubscribe:
		p.handleUnsubscribe(from, r)
	case msgReport:
		p.handleReport(from, r)
	case msgSlotQuery:
		p.handleSlotQuery(from, r)
	case msgSlotOffer:
		p.handleSlotOffer(from, r)
	case msgUpdate:
		p.handleUpdate(from, r)
	case msgPull:
		p.handlePull(from, r)
	case msgCall:
		p.handleCall(from, r)
	case msgStore:
		p.handleStore(from, r)
	case msgStoreAck:
		p.handleStoreAck(from, r)
	default:
		if kind >= msgFind && kind < messageTypeCount {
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
	case msgFind:
		p.answerFind(m, true)
	case msgFound:
		p.handleFound(m, r)
	case msgOffer:
		p.handleOffer(m, r)
	case msgAnswer:
		p.handleAnswer(m, r)
	case msgClaim:
		p.handleClaim(m, r)
	case msgRound:
		p.handleRound(m, r)
	case msgPublish:
		p.handlePublish(m, r)
	case msgStored:
		p.handleStored(m, r)
	case msgAnnounce:
		p.handleAnnounce(m)
	case msgResult:
		p.handleResult(m, r)
	case msgEnroll:
		p.handleEnroll(m, r)
	case msgTable:
		p.handleTable(m, r)
	case msgItem:
		p.handleItem(m, r)
	case msgInventory:
		p.handleInventory(m)
	case msgWant:
		p.handleWant(m, r)
	case msgCopy:
		p.handleCopy(m, r)
	case msgGet:
		p.handleGet(m)
	case msgGot:
		p.handleGot(m)
	case msgSlot:
		p.handleSlot(m, r)
	}
}
