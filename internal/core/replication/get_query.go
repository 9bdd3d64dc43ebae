package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// GetQuery is the payload of an attempt, and of its answer.
type GetQuery struct {
	Requester    wire.PeerID
	Version      uint64
	AttemptCount int
	// firstCall and lastCall bound the requester's pending calls of version when the attempt left.
	firstCall, lastCall driver.RequestID
	// digest is the store.GetDigest of the requested content, or zero for all contents of version.
	digest uint64
	// knownDigests are those of the contents that the requester has or is being sent. In an answer they are those that the holder has.
	knownDigests []uint64
	// confirmation is set on the way from a root through its replicas to the requester.
	confirmation *confirmation
	// isFinal marks an attempt that is sent to a known holder, which does not pass it on.
	isFinal bool
	// isFlooded marks an attempt that a peer has flooded, and its copies.
	isFlooded bool
	// isHedge marks the copy of a first attempt that takes a retry's route. It gets no large answer.
	isHedge bool
	// skipsSearch marks the retry of a call that has a content. It only asks the root for a confirmation.
	skipsSearch bool
	// needsConfirmation is false if the contents of any one holder end the call.
	needsConfirmation bool
	// isAdvisory means that a confirmation only ends the search. A requester of release 0.4.0 would return the content as the only one, and so gets none.
	isAdvisory bool
	// budget is the number of messages that may follow from a flooded copy, and reached has the low bits of the ids of peers that have one.
	budget  int
	reached []uint16
}

// Encode returns the payload of a MsgGet.
func (q GetQuery) Encode() []byte {
	w := network.NewWriter()
	w.PutUint64(uint64(q.Requester))
	w.PutUvarint(q.Version)
	w.PutByte(byte(q.AttemptCount))
	w.PutFlags(q.isFinal, q.isFlooded, q.confirmation != nil, q.needsConfirmation, q.isHedge, q.skipsSearch, q.isAdvisory)
	w.PutUvarint(uint64(q.firstCall))
	w.PutUvarint(uint64(q.lastCall))
	w.PutUvarint(q.digest)
	putDigests(&w, q.knownDigests)
	w.PutUvarint(uint64(q.budget))
	w.PutUvarint(uint64(len(q.reached)))
	for _, id := range q.reached {
		w.PutUvarint(uint64(id))
	}
	if q.confirmation != nil {
		q.confirmation.encode(&w)
	}
	return w.Bytes
}

func decodeGetQuery(m *network.Routed) (q GetQuery, isValid bool) {
	r := wire.Reader{Bytes: m.Payload}
	q = GetQuery{Requester: wire.PeerID(r.GetUint64()), Version: r.GetUvarint(), AttemptCount: int(r.GetByte())}
	var hasConfirmation bool
	r.GetFlags(&q.isFinal, &q.isFlooded, &hasConfirmation, &q.needsConfirmation, &q.isHedge, &q.skipsSearch, &q.isAdvisory)
	q.firstCall, q.lastCall = driver.RequestID(r.GetUvarint()), driver.RequestID(r.GetUvarint())
	q.digest, q.knownDigests = r.GetUvarint(), readDigests(&r)
	q.budget = int(min(r.GetUvarint(), floodBudget))
	for range r.GetCount(floodBudget + 1) {
		q.reached = append(q.reached, uint16(r.GetUvarint()))
	}
	if hasConfirmation {
		q.confirmation = decodeConfirmation(&r)
	}
	return q, !r.HasFailed && q.Requester != 0
}

func putDigests(w *wire.Writer, digests []uint64) {
	w.PutUvarint(uint64(len(digests)))
	for _, digest := range digests {
		w.PutUint64(digest)
	}
}

func readDigests(r *wire.Reader) (digests []uint64) {
	for range r.GetCount(store.MaxContentCount) {
		digests = append(digests, r.GetUint64())
	}
	return digests
}
