package store

import "github.com/fetchmesh/fetchmesh/internal/core/record"

// A record's deflated form and delta are not stored, and save only the work of sending it. So they do not count toward
// MaxBytes. They get what the entries leave of it and minPackedBytes more, and the oldest are dropped first.
const minPackedBytes = 8 << 20

func getPackedBytes(held *record.Record) int { return held.GetMemoryBytes() - len(held.Encoded) }

func (s *Store) getPackedLimit() int { return max(MaxBytes-s.size, 0) + minPackedBytes }

// CompressRecord returns the record of the held version with id, with its deflated form. The version keeps that if there is room.
func (h *History) CompressRecord(id ID) *record.Record {
	s, v := h.store, h.Get(id)
	if !v.Record.NeedsCompression() {
		return v.Record
	}
	compressed := v.Record.Compress(nil)
	if packedBytes := s.packedBytes + getPackedBytes(compressed) - getPackedBytes(v.Record); packedBytes <= s.getPackedLimit() {
		// limitPackedForms must look at this version again.
		v.Record, s.packedBytes, s.unpackedSequence = compressed, packedBytes, min(s.unpackedSequence, v.sequence-1)
	}
	return compressed
}

// limitPackedForms drops the forms of the older half of the versions that may have some, until the rest fits.
func (s *Store) limitPackedForms() {
	for s.packedBytes > s.getPackedLimit() && s.unpackedSequence < s.sequence {
		s.unpackedSequence += (s.sequence - s.unpackedSequence + 1) / 2
		for _, h := range s.histories {
			for index := range h.versions {
				if v := &h.versions[index]; v.sequence <= s.unpackedSequence && getPackedBytes(v.Record) > 0 {
					s.packedBytes -= getPackedBytes(v.Record)
					v.Record, _ = record.Decode(v.Record.Encoded) // It was decoded before.
				}
			}
		}
	}
}
