//go:build !wasm

package transport

import (
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
	"github.com/fetchmesh/fetchmesh/internal/prefetch"
)

// Prefetch loads what an acknowledgement needs into the cache, and what a transmission needs if maySend.
func (t *Transport) Prefetch(maySend bool) {
	prefetch.Appendable(t.unacknowledged, 1)
	if maySend {
		prefetch.Appendable(t.buffer[:0], 512)
		prefetch.Appendable(t.queues[ClassControl], 1)
		prefetch.Slice(t.links)
	}
}

// PeekMessage returns the type of packet, and what follows its header.
func PeekMessage(packet []byte) (kind wire.MessageType, body []byte) {
	if len(packet) == 0 {
		return 0, nil
	}
	return wire.MessageType(packet[0]), packet[min(headerBytes, len(packet)):]
}
