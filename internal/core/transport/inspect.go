//go:build !wasm

package transport

import (
	"encoding/binary"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// PacketInfo is what an observer of the network can read from a packet. No peer uses it.
type PacketInfo struct {
	// Type is that of the packet within a relay's envelope.
	Type wire.MessageType
	// IsRelayed marks a packet on its way from the relay to the receiver.
	IsRelayed        bool
	IsRetransmission bool
	// IsUnacknowledged marks a duplicate, or a packet that is sent only once.
	IsUnacknowledged bool
	// Sequence is the same in all attempts and duplicates of a packet.
	Sequence uint16

	body []byte
}

// InspectPacket returns the header of packet. isValid is false if it has none.
func InspectPacket(packet []byte) (info PacketInfo, isValid bool) {
	if len(packet) > MaxEnvelopeBytes {
		if kind := wire.MessageType(packet[0]); kind == wire.MsgRelay || kind == wire.MsgRelayed {
			info.IsRelayed, packet = kind == wire.MsgRelayed, packet[MaxEnvelopeBytes:]
		}
	}
	if len(packet) >= headerBytes {
		packet, _ = splitAcks(packet)
	}
	if len(packet) < headerBytes {
		return info, false
	}
	attempt := packet[1] & attemptMask
	info.Type, info.IsRetransmission = wire.MessageType(packet[0]), attempt > 0 && attempt <= maxAttempt
	info.IsUnacknowledged = attempt == attemptUnreliable
	info.Sequence, info.body = binary.BigEndian.Uint16(packet[2:]), packet[headerBytes:]
	return info, true
}

// ForEachMessage calls visit for the packet's message, or for each one in a bundle. For a fragment, body is a part of the message.
func (info *PacketInfo) ForEachMessage(visit func(kind wire.MessageType, body []byte)) {
	switch {
	case info.Type == wire.MsgBundle:
		forEachPart(info.body, visit)
	case info.Type != wire.MsgFragment:
		visit(info.Type, info.body)
	case len(info.body) > fragmentHeaderBytes:
		visit(wire.MessageType(info.body[fragmentHeaderBytes-1]), info.body[fragmentHeaderBytes:])
	}
}
