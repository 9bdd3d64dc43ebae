package replication

import (
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A new holder copies minutes of versions, most of which are far smaller than a packet. So a message
// between holders has one version as its record, and up to maxAddedCopyCount older ones in its head.
const (
	maxAddedCopyCount = 31
	// maxBatchBytes bounds the records of a message with several versions. It is SCTP's initial window.
	maxBatchBytes = 4 * (network.MaxBodyBytes - 100)
)

// heldCopy is one version in a message between holders.
type heldCopy struct {
	store.Times
	encoded []byte
}

// takeBatch returns the last held versions of ids that fit in one message, the newest first, and the ids before them.
func takeBatch(h *Holding, ids []store.ID) (batch []*store.Version, rest []store.ID) {
	for size := 0; len(ids) > 0 && len(batch) <= maxAddedCopyCount; ids = ids[:len(ids)-1] {
		v := h.History.Get(ids[len(ids)-1])
		if v == nil {
			continue
		}
		if size += v.Record.GetWholeBytes(); size > maxBatchBytes && len(batch) > 0 {
			break
		}
		batch = append(batch, v)
	}
	return batch, ids
}

// packHeld is PackWhole for a record that may be held, which then keeps its compressed form. The newest keeps its delta for the replicas instead.
func (f *Feed) packHeld(held *record.Record) []byte {
	if id := store.GetID(held); held.NeedsCompression() && f.Holding != nil && id != f.Holding.newest && f.Holding.History.Get(id) != nil {
		held = f.Holding.History.CompressRecord(id)
	}
	return f.PackWhole(held, held)
}

// putCopies writes batch, except for the record of its first version.
func (p *Protocol) putCopies(w *wire.Writer, f *Feed, batch []*store.Version) {
	store.EncodeTimes(w, batch[0].Times, p.Now)
	w.PutUvarint(uint64(len(batch) - 1))
	for _, v := range batch[1:] {
		store.EncodeTimes(w, v.Times, p.Now)
		w.PutBytes(p.network.RewriteRecord(f.ID, f.packHeld(v.Record)))
	}
}

// readCopies reads what putCopies wrote between earliest and latest. The caller sets the record of the first copy.
func readCopies(r *wire.Reader, earliest, latest wire.Time) []heldCopy {
	copies := []heldCopy{{Times: store.DecodeTimes(r, earliest, latest)}}
	for range r.GetCount(maxAddedCopyCount) {
		copies = append(copies, heldCopy{store.DecodeTimes(r, earliest, latest), r.GetBytes()})
	}
	return copies
}
