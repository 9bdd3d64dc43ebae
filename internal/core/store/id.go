package store

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// ID names one content of one version of a feed. Records that differ only in their revision have the same ID.
type ID [4]uint64

// The fields of an ID. A record has at most one of the first two.
const (
	epochIndex = iota
	signedTimeIndex
	versionIndex
	digestIndex
)

// GetID returns the id of held.
func GetID(held *record.Record) ID {
	position := held.GetPosition()
	return ID{position[epochIndex], position[signedTimeIndex], held.Version, GetDigest(held.Hash)}
}

// GetDigest returns the first 8 bytes of hash.
func GetDigest(hash [sha256.Size]byte) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// GetVersion returns the version number of id's record.
func (id ID) GetVersion() uint64 { return id[versionIndex] }

// GetDigest returns the digest of the hash of id's content.
func (id ID) GetDigest() uint64 { return id[digestIndex] }

// Compare orders ids by CompareVersion, and the contents of one version by their digests.
func (id ID) Compare(other ID) int { return slices.Compare(id[:], other[:]) }

// CompareVersion orders ids like their records, and returns zero for two contents of one version.
func (id ID) CompareVersion(other ID) int {
	return slices.Compare(id[:digestIndex], other[:digestIndex])
}

// PutIDs writes the number of ids, and for each its digest and the differences of its other fields from the previous id's.
func PutIDs(w *wire.Writer, ids []ID) {
	w.PutUvarint(uint64(len(ids)))
	var previous ID
	for _, id := range ids {
		putID(w, id, previous)
		previous = id
	}
}

// ReadIDs reads at most limit ids that PutIDs wrote. It fails r unless they are ascending.
func ReadIDs(r *wire.Reader, limit int) []ID {
	var ids []ID
	var id ID
	for count := r.GetCount(limit); len(ids) < count && !r.HasFailed; {
		id = readID(r, id)
		ids = append(ids, id)
	}
	if !slices.IsSortedFunc(ids, ID.Compare) {
		r.Fail()
	}
	return ids
}

func putID(w *wire.Writer, id, previous ID) {
	for index := range digestIndex {
		w.PutVarint(int64(id[index] - previous[index]))
	}
	w.PutUint64(id.GetDigest())
}

func readID(r *wire.Reader, previous ID) (id ID) {
	for index := range digestIndex {
		id[index] = previous[index] + uint64(r.GetVarint())
	}
	id[digestIndex] = r.GetUint64()
	return id
}
