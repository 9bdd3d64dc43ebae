package store

import "github.com/fetchmesh/fetchmesh/internal/core/record"

// A record's deflated form and delta are not stored, and save only the work of sending it. So they do not count toward
// MaxBytes. They get what the entries leave of it and minPackedBytes more, and the oldest are dropped first.
const minPackedBytes = 8 << 20

func getPackedBytes(held *record.Record) int { return held.GetMemoryBytes() - len(held.Encoded) }

// limitPackedForms drops the forms of the older half of the versions that may have some, until the rest fits.
func (s *Store) limitPackedForms() {
	for s.packedBytes > max(MaxBytes-s.size, 0)+minPackedBytes && s.unpackedSequence < s.sequence {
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
