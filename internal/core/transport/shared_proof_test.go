package transport

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const testSharedBytes = 600

// sendResponse sends count records whose proofs have the same start and ownBytes more, and returns the messages.
func (end *testEnd) sendResponse(count, ownBytes int) (sent [][]byte) {
	n := end.node.network
	shared := n.drawBytes(testSharedBytes)
	for index := range count {
		signed := record.Record{Version: n.random.Uint64(), Signature: slices.Concat(shared, n.drawBytes(ownBytes)), HasContent: true, Content: n.drawBytes(90)}
		m := Message{Type: testType, Head: n.drawBytes(index), Body: signed.Encode()}
		end.node.Send(&end.Link, m, ClassControl)
		sent = append(sent, slices.Concat(m.Head, m.Body))
	}
	return sent
}

func (end *testEnd) requireReceived(t *testing.T, expected [][]byte) {
	t.Helper()
	slices.SortFunc(expected, bytes.Compare)
	// A sequence number that is older than the window counts as new.
	received := slices.CompactFunc(slices.SortedFunc(slices.Values(end.received), bytes.Compare), bytes.Equal)
	if !slices.EqualFunc(received, expected, bytes.Equal) {
		t.Errorf("received %d messages, expected the %d that were sent", len(received), len(expected))
	}
}

func TestSharedPartOfProofsCrossesALinkOnce(t *testing.T) {
	const count = 16
	for _, ownBytes := range []int{0, 300} {
		n, hub := newStar(1, 40*time.Millisecond)
		end := hub.ends[0]
		// The packets overtake each other.
		end.jitter, end.sentBytes = 10*time.Millisecond, 0
		sent := end.sendResponse(count, ownBytes)
		n.run(60 * time.Millisecond)
		end.remote.requireReceived(t, sent)
		n.run(time.Second)
		if expected := len(slices.Concat(sent...)) - (count-1)*testSharedBytes + count*(headerBytes+proofHeaderBytes); end.sentBytes > expected {
			t.Errorf("proofs with %d own bytes: sent %d bytes, expected at most %d", ownBytes, end.sentBytes, expected)
		}
		if n.run(receivedProofLifetime + time.Second); end.proofs != nil || end.remote.proofs != nil {
			t.Error("the link still remembers proofs")
		}
	}
}

func TestRecordsWithSharedProofsArriveIntactDespiteLossAndReordering(t *testing.T) {
	n, hub := newStar(1, 40*time.Millisecond)
	end := hub.ends[0]
	n.loss, end.jitter = 0.1, 30*time.Millisecond
	var sent [][]byte
	for index := range 2 * maxReceivedProofCount {
		sent = append(sent, end.sendResponse(8, index%2*100)...)
		n.run(50 * time.Millisecond)
	}
	n.run(10 * time.Second)
	end.remote.requireReceived(t, sent)
	if usage := hub.GetUsage(); usage != (Usage{}) {
		t.Errorf("usage is %+v at the end, expected none", usage)
	}
}

func TestRecordArrivesAlthoughTheReceiverHasForgottenItsProof(t *testing.T) {
	n, hub := newStar(1, 40*time.Millisecond)
	end := hub.ends[0]
	first := end.sendResponse(1, 0)[0]
	n.run(200 * time.Millisecond)
	end.remote.node.DiscardQueued()
	second := slices.Concat([]byte("head"), first)
	hub.Send(&end.Link, Message{Type: testType, Head: []byte("head"), Body: first}, ClassControl)
	n.run(time.Second)
	end.remote.requireReceived(t, [][]byte{first, second})
}

func TestMalformedProofHeadersDeliverNothingAndUseBoundedMemory(t *testing.T) {
	_, hub := newStar(1, 40*time.Millisecond)
	end := hub.ends[0]
	var sequence uint16
	receive := func(flags byte, header proofHeader, bodyBytes int) {
		sequence++
		encoded := header.encode()
		hub.Receive(&end.Link, slices.Concat([]byte{byte(testType), proofFlag | flags, byte(sequence >> 8), byte(sequence)}, encoded[:], make([]byte, bodyBytes)))
	}
	for id := range uint16(1000) {
		receive(0, proofHeader{id: id, size: 1000}, 1000)
	}
	end.received = nil
	hub.Receive(&end.Link, []byte{byte(testType), proofFlag, 0, 0, 0})
	receive(0, proofHeader{id: 2000, offset: 10, size: 200}, 209)
	receive(omittedFlag, proofHeader{id: 999, offset: 11, size: 200}, 10)
	receive(omittedFlag, proofHeader{id: 999, size: 1001}, 10)
	receive(omittedFlag, proofHeader{id: 999, size: 1000}, wire.MaxPacketBytes-1000)
	for id := range uint16(1000) {
		receive(omittedFlag, proofHeader{id: 3000 + id, size: 200}, 10)
	}
	if len(end.received) > 0 || len(end.proofs.received) > maxReceivedProofCount || len(end.proofs.earlyPackets) > maxEarlyPacketCount {
		t.Errorf("got %d messages, %d proofs and %d early packets", len(end.received), len(end.proofs.received), len(end.proofs.earlyPackets))
	}
}
