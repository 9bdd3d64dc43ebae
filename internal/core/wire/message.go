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

// ToStamp returns t as it is sent: in wrapping milliseconds.
func ToStamp(t Time) uint32 { return uint32(t / time.Millisecond) }
