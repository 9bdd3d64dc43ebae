package store

import (
	"cmp"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ID names one held record of a feed.
type ID struct{ Epoch, Version, Revision uint64 }

// GetID returns the id of held.
func GetID(held *record.Record) ID { return ID{held.Epoch, held.Version, held.Revision} }

// Compare orders ids like their records.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Version, other.Version), cmp.Compare(id.Revision, other.Revision))
}

// PutID writes id in 3 to 30 bytes.
func PutID(w *wire.Writer, id ID) {
	w.PutUvarint(id.Epoch)
	w.PutUvarint(id.Version)
	w.PutUvarint(id.Revision)
}

// ReadID reads what PutID wrote.
func ReadID(r *wire.Reader) ID { return ID{r.GetUvarint(), r.GetUvarint(), r.GetUvarint()} }

// PutIDs writes ascending ids as runs of consecutive versions. A run starts with twice its length, plus
// one if an epoch and a revision follow because they differ from the previous run's, and ends with a version difference.
func PutIDs(w *wire.Writer, ids []ID) {
	var previous ID
	for len(ids) > 0 {
		first, length := ids[0], 1
		for length < len(ids) && ids[length] == (ID{first.Epoch, first.Version + uint64(length), first.Revision}) {
			length++
		}
		if first.Epoch == previous.Epoch && first.Revision == previous.Revision {
			w.PutUvarint(uint64(2 * length))
		} else {
			w.PutUvarint(uint64(2*length + 1))
			w.PutUvarint(first.Epoch)
			w.PutUvarint(first.Revision)
		}
		w.PutUvarint(first.Version - previous.Version)
		previous, ids = ids[length-1], ids[length:]
	}
	w.PutUvarint(0)
}

// ReadIDs reads at most limit ids that PutIDs wrote. It fails r unless they are ascending.
func ReadIDs(r *wire.Reader, limit int) []ID {
	var ids []ID
	var id ID
	for header := r.GetCount(2*limit + 1); header > 1; header = r.GetCount(2*(limit-len(ids)) + 1) {
		if header%2 == 1 {
			id.Epoch, id.Revision = r.GetUvarint(), r.GetUvarint()
		}
		first := id.Version + r.GetUvarint()
		for offset := range uint64(header / 2) {
			id.Version = first + offset
			ids = append(ids, id)
		}
	}
	if !slices.IsSortedFunc(ids, ID.Compare) {
		r.Fail()
	}
	return ids
}

// Contains reports whether the ascending ids have id or a later revision of it.
func Contains(ids []ID, id ID) bool {
	index, _ := slices.BinarySearchFunc(ids, id, ID.Compare)
	return index < len(ids) && ids[index].Epoch == id.Epoch && ids[index].Version == id.Version
}
