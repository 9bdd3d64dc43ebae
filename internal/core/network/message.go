package network

import (
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ProtocolVersion is sent in every hello. Peers with different values do not link.
const ProtocolVersion = 7

// Message is a type and a body in two immutable parts, so that one record is
// shared by the copies sent to all children.
type Message struct {
	Kind   wire.MessageType
	Head   []byte
	Record []byte
}

// Size returns the length of the message's body in bytes.
func (m Message) Size() int { return len(m.Head) + len(m.Record) }

// NewWriter returns a writer with the capacity for a short message.
func NewWriter() wire.Writer { return wire.Writer{Bytes: make([]byte, 0, 48)} }
