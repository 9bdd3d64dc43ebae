package transport

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The records of one response from an oracle have the same proof, or proofs that start alike, and they travel at the same
// time. So a packet omits the start of its proof that an earlier packet on its link has carried. The receiver acknowledges only a
// packet that it could restore, and a retransmission omits nothing, so no message depends on what the other end remembers.
const (
	// minProofBytes is the least that is worth remembering. No single signature reaches it.
	minProofBytes    = 192
	proofHeaderBytes = 6

	// sentProofLifetime covers the way of a response's records from their fetcher to their last watcher.
	sentProofLifetime = 2 * time.Second
	maxSentProofCount = 32
	// The receiver's limits are higher, because packets are delayed and reordered.
	receivedProofLifetime = 2 * sentProofLifetime
	maxReceivedProofCount = maxSentProofCount * 3 / 2

	// maxEarlyPacketDelay is how long a packet waits for a proof that it has overtaken. A later acknowledgement would distort the round trip.
	maxEarlyPacketDelay = minRetryTimeout
	maxEarlyPacketCount = 16
)

// proofHeader says that the size bytes of a message from offset on are the start of the proof with id.
type proofHeader struct {
	// id is the sequence number of the packet that first carried the proof.
	id           uint16
	offset, size int
}

func (h proofHeader) encode() [proofHeaderBytes]byte {
	return [...]byte{byte(h.id >> 8), byte(h.id), byte(h.offset >> 8), byte(h.offset), byte(h.size >> 8), byte(h.size)}
}

func decodeProofHeader(encoded []byte) proofHeader {
	return proofHeader{id: binary.BigEndian.Uint16(encoded), offset: int(binary.BigEndian.Uint16(encoded[2:])), size: int(binary.BigEndian.Uint16(encoded[4:]))}
}

// proofEntry is a proof, or a packet that lacks one.
type proofEntry struct {
	id      uint16
	addedAt wire.Time
	bytes   []byte
}

// proofList is in the order of addedAt.
type proofList []proofEntry

// add drops the oldest entry of a list that has maxCount.
func (list *proofList) add(entry proofEntry, maxCount int) {
	*list = append(slices.Delete(*list, 0, max(len(*list)+1-maxCount, 0)), entry)
}

func (list *proofList) dropBefore(at wire.Time) {
	*list = slices.DeleteFunc(*list, func(entry proofEntry) bool { return entry.addedAt < at })
}

// take removes and returns the entries with id.
func (list *proofList) take(id uint16) (taken proofList) {
	*list = slices.DeleteFunc(*list, func(entry proofEntry) bool {
		if entry.id == id {
			taken = append(taken, entry)
		}
		return entry.id == id
	})
	return taken
}

// linkProofs is what one end of a link remembers. Its entries expire long before their ids are used again.
type linkProofs struct{ sent, received, earlyPackets proofList }

func (l *Link) openProofs() *linkProofs {
	if l.proofs == nil {
		l.proofs = &linkProofs{}
	}
	return l.proofs
}

// expire reports whether any entry is left.
func (p *linkProofs) expire(now wire.Time) bool {
	p.sent.dropBefore(now - sentProofLifetime)
	p.received.dropBefore(now - receivedProofLifetime)
	p.earlyPackets.dropBefore(now - maxEarlyPacketDelay)
	return len(p.sent)+len(p.received)+len(p.earlyPackets) > 0
}

// findProof returns the range of m.Body that is a record's proof. It is empty unless the proof is large, and m fits in a packet with a proofHeader.
func (m Message) findProof() (start, end int) {
	if len(m.Body) >= minProofBytes && m.Size()+proofHeaderBytes <= MaxBodyBytes {
		if start, end = record.FindSignature(m.Body); end-start >= minProofBytes {
			return start, end
		}
	}
	return 0, 0
}

func (m Message) hasProof() bool {
	start, end := m.findProof()
	return start < end
}

// findOrAddSent returns the sent proof that has the same first size bytes as proof, and reports whether a packet other than sequence has carried it.
func (p *linkProofs) findOrAddSent(proof []byte, sequence uint16, now wire.Time) (id uint16, size int, isSent bool) {
	for _, entry := range slices.Backward(p.sent) {
		size = 0
		for limit := min(len(proof), len(entry.bytes)); size < limit && proof[size] == entry.bytes[size]; {
			size++
		}
		if size >= minProofBytes {
			return entry.id, size, entry.id != sequence
		}
	}
	p.sent.add(proofEntry{sequence, now, proof}, maxSentProofCount)
	return sequence, len(proof), false
}

// findReceived returns the known start of the proof with id, or nil.
func (p *linkProofs) findReceived(id uint16) []byte {
	for _, entry := range slices.Backward(p.received) {
		if entry.id == id {
			return entry.bytes
		}
	}
	return nil
}

// receiveWithProof handles a packet that has proofFlag.
func (t *Transport) receiveWithProof(l *Link, packet []byte) {
	if len(packet) < headerBytes+proofHeaderBytes {
		return
	}
	header, body, proofs := decodeProofHeader(packet[headerBytes:]), packet[headerBytes+proofHeaderBytes:], l.openProofs()
	known, isOmitted := proofs.findReceived(header.id), packet[1]&omittedFlag != 0
	switch {
	case header.offset > len(body) || (!isOmitted && header.offset+header.size > len(body)) || (isOmitted && len(body)+header.size > MaxBodyBytes):
		// The packet is malformed.
	case isOmitted && header.size > len(known):
		proofs.earlyPackets.add(proofEntry{header.id, t.now, slices.Clone(packet)}, maxEarlyPacketCount)
	case isOmitted:
		t.acceptPacket(l, packet, slices.Concat(body[:header.offset], known[:header.size], body[header.offset:]))
	case header.size <= len(known):
		t.acceptPacket(l, packet, body)
	default:
		proofs.received.add(proofEntry{header.id, t.now, slices.Clone(body[header.offset:][:header.size])}, maxReceivedProofCount)
		proofs.earlyPackets.dropBefore(t.now - maxEarlyPacketDelay)
		early := proofs.earlyPackets.take(header.id)
		t.acceptPacket(l, packet, body)
		for _, entry := range early {
			if l.state == stateReady {
				t.receiveWithProof(l, entry.bytes)
			}
		}
	}
}
