package wire

import "time"

// MaxPacketBytes is the size limit of a packet: the largest data channel
// message that fits in one UDP datagram.
const MaxPacketBytes = 1160

// MessageType is a packet's first byte.
type MessageType uint8

// The types that package transport interprets. All later ones are opaque to it.
const (
	MsgAck MessageType = iota
	MsgPing
	MsgBye
	MsgRelay
	MsgRelayed
	MsgFragment
	MsgHello
	MsgBundle
)

// The other types. Those before MsgFind travel over one link; the others are routed.
const (
	MsgGossip = MsgBundle + 1 + iota
	MsgShare
	MsgRoster
	MsgSubscribe
	MsgUnsubscribe
	MsgReport
	MsgSlotQuery
	MsgSlotOffer
	MsgFeedList
	MsgStandby
	MsgUpdate
	MsgPull
	MsgChildUpdate
	MsgCall
	MsgStore
	MsgStoreAck
	MsgStoreQuery
	MsgRootCheck
	MsgRootCheckAck
	MsgUsage
	MsgThreshold
	MsgFind
	MsgFound
	MsgOffer
	MsgAnswer
	MsgClaim
	MsgRound
	MsgPublish
	MsgStored
	MsgAnnounce
	MsgResult
	MsgEnroll
	MsgItem
	MsgTable
	MsgInventory
	MsgWant
	MsgCopy
	MsgGet
	MsgGot
	MsgSearch
	MsgSlot
	MsgEntry
	MsgUnverified
	MsgMissingBase
	MsgHeartbeat
	MsgPermit
	// MsgExtension carries the routed messages of later releases, whose routes cross peers of this one. Those forward it, and
	// ignore it at its destination. They drop every type from MessageTypeCount on, which therefore suits only a single link.
	MsgExtension
	// MsgClockStop travels over one link, and is not acknowledged.
	MsgClockStop
	MessageTypeCount
)

// ListMessageNames returns the name of each MessageType.
func ListMessageNames() []string {
	return []string{
		"ack", "ping", "bye", "relay", "relayed", "fragment", "hello", "bundle", "gossip", "share", "roster", "subscribe", "unsubscribe",
		"report", "slot_query", "slot_offer", "feed_list", "standby",
		"update", "pull", "child_update", "call", "store", "store_ack", "store_query", "root_check", "root_check_ack",
		"usage", "threshold", "find", "found", "offer", "answer", "claim",
		"round", "publish", "stored", "announce", "result", "enroll", "item", "table", "inventory", "want", "copy", "get", "got", "search", "slot", "entry", "unverified", "missing_base", "heartbeat", "permit", "extension", "clock_stop",
	}
}

// ToStamp returns t as it is sent: in wrapping milliseconds.
func ToStamp(t Time) uint32 { return uint32(t / time.Millisecond) }
