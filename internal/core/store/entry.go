package store

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const checksumBytes = 8

// Key is the feed id, epoch, version and revision of an entry, as big-endian integers. A signed publish time takes the
// place of the revision, which is zero in such a record. Earlier releases wrote that zero.
type Key [32]byte

// Entry is one row of storage. Its value is immutable, and has: a checksum, the
// writer's Options.Run, Version.StoredAt on that run's clock, the descriptor and the record.
type Entry struct {
	Key   Key
	Value []byte
}

func buildKey(feed wire.FeedID, id ID) (key Key) {
	w := wire.Writer{Bytes: key[:0]}
	for _, field := range [...]uint64{uint64(feed), id[epochIndex], id[versionIndex], id.getTime()} {
		w.PutUint64(field)
	}
	return key
}

// computeChecksum leaves out the content, which the record's hash covers.
func computeChecksum(key Key, value []byte, held *record.Record) []byte {
	contentBytes := len(held.Encoded) - len(held.Announcement)
	sum := sha256.Sum256(slices.Concat(key[:], value[checksumBytes:len(value)-contentBytes]))
	return sum[:checksumBytes]
}

func (h *History) encodeEntry(v *Version) Entry {
	var descriptor wire.Writer
	h.descriptor.Encode(&descriptor)
	w := wire.Writer{Bytes: make([]byte, checksumBytes, 32+len(descriptor.Bytes)+len(v.Record.Encoded))}
	w.PutUint64(h.store.run)
	w.PutUint64(uint64(v.StoredAt))
	w.PutBytes(descriptor.Bytes)
	w.PutRaw(v.Record.Encoded)
	key := buildKey(h.feed, GetID(v.Record))
	copy(w.Bytes, computeChecksum(key, w.Bytes, v.Record))
	return Entry{key, w.Bytes}
}

type decodedEntry struct {
	key        Key
	feed       wire.FeedID
	run        uint64
	storedAt   wire.Time
	descriptor []byte
	record     *record.Record
}

// decodeEntry checks no signature: the record was verified before it was written, and the checksum shows that it is unchanged.
func decodeEntry(entry Entry) (decoded decodedEntry, isIntact bool) {
	key, r := wire.Reader{Bytes: entry.Key[:]}, wire.Reader{Bytes: entry.Value}
	checksum := r.GetRaw(checksumBytes)
	decoded = decodedEntry{key: entry.Key, feed: wire.FeedID(key.GetUint64()), run: r.GetUint64(), storedAt: wire.Time(r.GetUint64()), descriptor: r.GetBytes()}
	held, err := record.Decode(r.Bytes)
	decoded.record = held
	return decoded, err == nil && held.HasContent && sha256.Sum256(held.Content) == held.Hash &&
		bytes.Equal(checksum, computeChecksum(entry.Key, entry.Value, held))
}

// IsOfNamespace reports whether e is an intact version of a feed of namespace.
func (e Entry) IsOfNamespace(namespace string) bool {
	decoded, isIntact := decodeEntry(e)
	if !isIntact {
		return false
	}
	descriptor := record.DecodeDescriptor(decoded.descriptor)
	return descriptor != nil && descriptor.ComputeID(namespace) == decoded.feed
}

// Restore holds the entries that earlier runs wrote, in any order and in any number of calls, and deletes the damaged ones.
// openHistory returns the history of a feed from its id and encoded descriptor, or nil to delete the entry.
//
// A version's age is the time from it to the last entry of the same run, plus what later runs have recorded with WriteRunAges.
// That is a lower bound whatever the wall clock has done, so the time that the peer was stopped never counts.
func (s *Store) Restore(now wire.Time, entries []Entry, openHistory func(feed wire.FeedID, descriptor []byte) *History) {
	intact := make([]decodedEntry, 0, len(entries))
	var aged []runAge
	for _, entry := range entries {
		if age, isAge := decodeRunAge(entry, now); isAge {
			aged = append(aged, age)
		} else if decoded, isIntact := decodeEntry(entry); isIntact {
			intact = append(intact, decoded)
			s.mergeRunAge(runAge{run: decoded.run, lastTime: decoded.storedAt, reachedAt: now})
		} else {
			s.deletes = append(s.deletes, entry.Key)
		}
	}
	for _, age := range aged {
		if s.findRunAge(age.run) == nil {
			s.queueDeletes(buildRunAgeKey(age.run))
		} else {
			s.mergeRunAge(age)
		}
	}
	for _, entry := range intact {
		id := GetID(entry.record)
		h := openHistory(entry.feed, entry.descriptor)
		if h == nil {
			s.queueDeletes(entry.key)
			continue
		}
		age := s.findRunAge(entry.run)
		storedAt := max(age.reachedAt-min(age.lastTime-entry.storedAt, s.retention), now-s.retention)
		v := Version{Record: entry.record, StoredAt: storedAt, IsRestored: true, state: stateDurable}
		if entry.key != buildKey(entry.feed, id) {
			v.replaced = []Key{entry.key}
		}
		if !h.insert(v) {
			later := h.GetAnyRevision(id)
			later.replaced = append(later.replaced, entry.key)
		}
	}
}
