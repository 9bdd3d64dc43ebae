package store

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ID names one held record of a feed, including its content.
type ID record.Position

// The fields of an ID. Those before revisionIndex name a version, of which a history keeps one record.
const (
	epochIndex = iota
	signedTimeIndex
	versionIndex
	revisionIndex
	digestIndex
)

// GetID returns the id of held.
func GetID(held *record.Record) ID { return ID(held.GetPosition()) }

// GetVersion returns the version number of id's record.
func (id ID) GetVersion() uint64 { return id[versionIndex] }

// GetDigest returns the first 8 bytes of the hash of id's content.
func (id ID) GetDigest() uint64 { return id[digestIndex] }

// getTime returns the signed publish time or the revision, of which a record has at most one.
func (id ID) getTime() uint64 { return max(id[signedTimeIndex], id[revisionIndex]) }

// Compare orders ids like their records. It also orders the revisions of one content, so that the order is total.
func (id ID) Compare(other ID) int { return slices.Compare(id[:], other[:]) }

// CompareVersion is Compare without the revision and the content.
func (id ID) CompareVersion(other ID) int {
	return slices.Compare(id[:revisionIndex], other[:revisionIndex])
}

// Covers reports whether a holder of id has the content of other, and accepts no content that other replaces.
func (id ID) Covers(other ID) bool {
	return id.GetDigest() == other.GetDigest() && id.CompareVersion(other) == 0 && id[revisionIndex] >= other[revisionIndex]
}

// PutID writes id in 12 to 48 bytes.
func PutID(w *wire.Writer, id ID) { record.Position(id).Encode(w) }

// ReadID reads what PutID wrote.
func ReadID(r *wire.Reader) ID { return ID(record.DecodePosition(r)) }

// PutIDs writes the number of ids, and for each its digest and the differences of its other fields from the previous id's.
func PutIDs(w *wire.Writer, ids []ID) {
	w.PutUvarint(uint64(len(ids)))
	var previous ID
	for _, id := range ids {
		for index := range digestIndex {
			w.PutVarint(int64(id[index] - previous[index]))
		}
		w.PutUint64(id.GetDigest())
		previous = id
	}
}

// ReadIDs reads at most limit ids that PutIDs wrote. It fails r unless they are ascending.
func ReadIDs(r *wire.Reader, limit int) []ID {
	var ids []ID
	var id ID
	for count := r.GetCount(limit); len(ids) < count && !r.HasFailed; {
		for index := range digestIndex {
			id[index] += uint64(r.GetVarint())
		}
		id[digestIndex] = r.GetUint64()
		ids = append(ids, id)
	}
	if !slices.IsSortedFunc(ids, ID.Compare) {
		r.Fail()
	}
	return ids
}
