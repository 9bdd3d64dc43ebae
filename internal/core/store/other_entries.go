package store

import "slices"

// PutEntry adds an entry that is no version to the next write, in place of a queued one with its key. A failed write of it is not repeated.
func (s *Store) PutEntry(entry Entry) {
	if s.hasStorage {
		s.otherPuts = append(slices.DeleteFunc(s.otherPuts, func(other Entry) bool { return other.Key == entry.Key }), entry)
	}
}

// DeleteEntry removes an entry of PutEntry from storage.
func (s *Store) DeleteEntry(key Key) { s.queueDeletes(key) }
