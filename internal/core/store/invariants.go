//go:build !wasm

package store

import "fmt"

// CheckInvariants returns an error unless the limits hold, and every version is durable or will be written.
func (s *Store) CheckInvariants() error {
	size, packedBytes := 0, 0
	for _, h := range s.histories {
		if len(h.versions) > MaxVersionCount && !s.hasRestoredExcess {
			return fmt.Errorf("feed %x has %d versions, expected at most %d", h.feed, len(h.versions), MaxVersionCount)
		}
		unsupersededCount := 0
		for _, v := range h.versions {
			if packedBytes += getPackedBytes(v.Record); v.SupersededAt == 0 {
				unsupersededCount++
			}
			if (v.state == statePending && !h.isDirty) || (v.state == stateWriting && s.batch == nil) {
				return fmt.Errorf("version %d of feed %x is not durable, and no write will contain it", v.Record.Version, h.feed)
			}
		}
		if unsupersededCount != h.unsupersededCount {
			return fmt.Errorf("feed %x has %d versions that are not superseded and counts %d, expected equal", h.feed, unsupersededCount, h.unsupersededCount)
		}
		size += h.size
	}
	if size != s.size || (size > MaxBytes && !s.hasRestoredExcess) {
		return fmt.Errorf("the histories have %d bytes and the store counts %d, expected equal and at most %d", size, s.size, MaxBytes)
	}
	if packedBytes != s.packedBytes {
		return fmt.Errorf("the compressed forms have %d bytes and the store counts %d, expected equal", packedBytes, s.packedBytes)
	}
	return nil
}
