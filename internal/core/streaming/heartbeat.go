package streaming

import (
	"encoding/binary"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/election"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// State is a member's part in its group's stream.
type State uint8

// The states. A term passes through them in this order, and can return to StateStandby from any.
const (
	// StateStandby has no connection. In a heartbeat it means that the sender has closed its own.
	StateStandby State = iota
	// StateOpening has announced a connection that has not delivered yet. A former holder keeps its own meanwhile.
	StateOpening
	// StateHolding publishes what its connection delivers.
	StateHolding
	// StateHandingOver is StateHolding that has asked the other members to open the next connection.
	StateHandingOver
)

// String returns the name of s.
func (s State) String() string {
	return [...]string{"standby", "opening", "holding", "handing_over"}[s]
}

const (
	// maxHeartbeatTimeout bounds how long one heartbeat can keep the other members waiting.
	maxHeartbeatTimeout = 2 * time.Minute
	// maxDelegatedCount exceeds the number of feeds on a connection of the mesh.
	maxDelegatedCount = 1024
)

// Heartbeat is what a member with a connection tells the other members and the group's holders.
type Heartbeat struct {
	State State
	// Number counts the group's connections.
	Number uint32
	// Digest is that of the group's contents when the connection was opened. The tickets for the next one are drawn from it.
	Digest uint64
	// Timeout is how long the first successor waits for a further heartbeat or, in StateStandby, before it opens a connection.
	Timeout time.Duration
	// FailureCount is the number of the group's connections in a row that have failed.
	FailureCount uint8
	// Members are those that the sender expects to answer, without itself. A short heartbeat has none.
	Members []wire.PeerID
	// The first LinkedCount of Members have a working direct link to the sender, and rank ahead of the others.
	LinkedCount int
	// Delegated has the tags of the feeds that the first DelegateCount successors may name at once. A short heartbeat has none.
	Delegated []uint16
	IsShort   bool
}

// Encode appends h to w.
func (h *Heartbeat) Encode(w *wire.Writer) {
	w.PutByte(byte(h.State))
	w.PutUvarint(uint64(h.Number))
	w.PutDuration(h.Timeout)
	if w.PutFlags(h.IsShort); !h.IsShort {
		w.PutUint64(h.Digest)
		w.PutByte(h.FailureCount)
		w.PutPeers(h.Members)
		w.PutByte(byte(h.LinkedCount))
		w.PutUvarint(uint64(len(h.Delegated)))
		for _, tag := range h.Delegated {
			w.Bytes = binary.BigEndian.AppendUint16(w.Bytes, tag)
		}
	}
}

// DecodeHeartbeat reads what Heartbeat.Encode wrote.
func DecodeHeartbeat(r *wire.Reader) Heartbeat {
	h := Heartbeat{State: State(r.GetCount(int(StateHandingOver))), Number: uint32(r.GetUvarint()), Timeout: min(max(r.GetDuration(), 0), maxHeartbeatTimeout)}
	if r.GetFlags(&h.IsShort); !h.IsShort {
		h.Digest, h.FailureCount, h.Members = r.GetUint64(), r.GetByte(), r.GetPeers(election.MaxMemberCount)
		h.LinkedCount = r.GetCount(len(h.Members))
		for tags := r.GetRaw(2 * r.GetCount(maxDelegatedCount)); len(tags) >= 2; tags = tags[2:] {
			h.Delegated = append(h.Delegated, binary.BigEndian.Uint16(tags))
		}
	}
	return h
}
