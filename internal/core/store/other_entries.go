package store

import "slices"

// PutEntry adds an entry that is no version to the next write, in place of a queued one with its key. A failed write of it is not repeated.
func (s *Store) PutEntry(entry Entry) {
	if s.hasStorage {
		s.cancelPut(entry.Key)
		s.otherPuts = append(s.otherPuts, entry)
	}
}

// DeleteEntry removes an entry of PutEntry from storage.
func (s *Store) DeleteEntry(key Key) {
	s.cancelPut(key)
	s.queueDeletes(key)
}

func (s *Store) cancelPut(key Key) {
	s.otherPuts = slices.DeleteFunc(s.otherPuts, func(other Entry) bool { return other.Key == key })
}
