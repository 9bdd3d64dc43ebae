package swarm

import (
	"encoding/binary"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/testbed/linkhost"
)

type messageKind uint8

const (
	// Up to messageLinkClose, a kind is a linkhost.Kind. message.target is a tab and message.id is its core.LinkID.
	messageLinkClose = messageKind(linkhost.KindClose) + iota
	// messageCrash selects the target as a victim of the scenario's crash_holders event.
	messageCrash

	// These kinds tell a feed's controller what the target observed. id is the feed and payload the version.
	messageHeld
	messageSaved

	// messageClockRequest has the sender's local time as payload. messageClockReply repeats it, with host 0's time.
	messageClockRequest
	messageClockReply
)

// maxMessageHeaderBytes is the size limit of a message without its payload.
const maxMessageHeaderBytes = 1 + binary.MaxVarintLen64 + 4*binary.MaxVarintLen32

// message is what hosts exchange. A datagram has any number of them.
type message struct {
	// time is the modelled arrival. The receiver holds the message until then.
	time    time.Duration
	target  int
	id      uint32
	kind    messageKind
	payload []byte
}

func (m *message) appendTo(datagram []byte) []byte {
	datagram = append(datagram, byte(m.kind))
	for _, value := range [...]int64{m.time.Microseconds(), int64(m.target), int64(m.id), int64(len(m.payload))} {
		datagram = binary.AppendVarint(datagram, value)
	}
	return append(datagram, m.payload...)
}

// parseMessage decodes the first message of encoded, which is not empty. Its payload points into encoded.
func parseMessage(encoded []byte) (m message, rest []byte, isValid bool) {
	var values [4]int64
	rest = encoded[1:]
	for index := range values {
		value, size := binary.Varint(rest)
		if size <= 0 {
			return m, nil, false
		}
		values[index], rest = value, rest[size:]
	}
	size := values[3]
	if size < 0 || size > int64(len(rest)) || values[1] < 0 || messageKind(encoded[0]) > messageClockReply {
		return m, nil, false
	}
	return message{
		kind: messageKind(encoded[0]), time: time.Duration(values[0]) * time.Microsecond,
		target: int(values[1]), id: uint32(values[2]), payload: rest[:size:size],
	}, rest[size:], true
}

func encodeInteger(value int64) []byte { return binary.AppendVarint(nil, value) }

// getInteger returns a payload made by encodeInteger.
func (m *message) getInteger() int64 {
	value, _ := binary.Varint(m.payload)
	return value
}
