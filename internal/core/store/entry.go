package store

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

const (
	checksumBytes = 8
	// entryHeaderBytes allows for an entry's key, checksum and times, and for its share of a database's other pages.
	// A database whose pages are half empty then stays within twice MaxBytes.
	entryHeaderBytes = 192
)

// Key is the feed id, epoch, version and digest of an entry, as big-endian integers. A signed publish time takes the place
// of the epoch, which is zero in such a record. Up to release 0.3.0 the last field was the revision or that time.
type Key [32]byte

// Entry is one row of storage. Its value is immutable, and has: a checksum; the writer's Options.Run; Times.StoredAt on that
// run's clock; a zero byte; Times.CurrentAt; Times.SupersededAt and, unless that is zero, the run whose clock it is on; the
// descriptor; the record. Up to release 0.3.0 the descriptor, whose length is never zero, followed StoredAt.
type Entry struct {
	Key   Key
	Value []byte
}

// writtenTimes has the Times of an entry on the clock of the run that first wrote it.
type writtenTimes struct {
	run                 uint64
	storedAt, currentAt wire.Time
}

func buildKey(feed wire.FeedID, id ID) (key Key) {
	w := wire.Writer{Bytes: key[:0]}
	for _, field := range [...]uint64{uint64(feed), max(id[epochIndex], id[signedTimeIndex]), id[versionIndex], id[digestIndex]} {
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

func encodeDescriptor(descriptor *record.Descriptor) []byte {
	var w wire.Writer
	descriptor.Encode(&w)
	return w.Bytes
}

func (h *History) encodeEntry(key Key, v *Version) Entry {
	written := v.written
	if !v.IsRestored {
		// The entries from before a sleep still have their CurrentAt.
		written = writtenTimes{h.store.run, max(v.StoredAt, h.store.resumedAt), v.CurrentAt}
	}
	w := wire.Writer{Bytes: make([]byte, checksumBytes, h.entryOverhead+len(v.Record.Encoded))}
	w.PutUint64(written.run)
	w.PutUint64(uint64(written.storedAt))
	w.PutByte(0)
	w.PutUvarint(uint64(written.currentAt))
	if w.PutUvarint(uint64(v.SupersededAt)); v.SupersededAt != 0 {
		w.PutUint64(h.store.run)
	}
	w.PutBytes(encodeDescriptor(h.descriptor))
	w.PutRaw(v.Record.Encoded)
	copy(w.Bytes, computeChecksum(key, w.Bytes, v.Record))
	return Entry{key, w.Bytes}
}

type decodedEntry struct {
	key  Key
	feed wire.FeedID
	writtenTimes
	// supersededAt is on the clock of supersededRun, or zero.
	supersededRun uint64
	supersededAt  wire.Time
	descriptor    []byte
	record        *record.Record
}

// decodeEntry checks no signature: the record was verified before it was written, and the checksum shows that it is unchanged.
// An entry whose checksum fails may be of an unknown format, and has no record.
func decodeEntry(entry Entry) (decoded decodedEntry, isIntact bool) {
	key, r := wire.Reader{Bytes: entry.Key[:]}, wire.Reader{Bytes: entry.Value}
	checksum := r.GetRaw(checksumBytes)
	decoded = decodedEntry{key: entry.Key, feed: wire.FeedID(key.GetUint64()), writtenTimes: writtenTimes{run: r.GetUint64(), storedAt: wire.Time(r.GetUint64())}}
	if decoded.descriptor = r.GetBytes(); len(decoded.descriptor) == 0 {
		decoded.currentAt = wire.Time(r.GetUvarint())
		if decoded.supersededAt = wire.Time(r.GetUvarint()); decoded.supersededAt != 0 {
			decoded.supersededRun = r.GetUint64()
		}
		decoded.descriptor = r.GetBytes()
	}
	held, err := record.Decode(r.Bytes)
	if err != nil || !bytes.Equal(checksum, computeChecksum(entry.Key, entry.Value, held)) {
		return decoded, false
	}
	decoded.record = held
	return decoded, held.HasContent && sha256.Sum256(held.Content) == held.Hash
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

// Restore holds the entries that earlier runs wrote, in any order and in any number of calls, whatever the limits are. It counts those that it cannot
// read, and DeleteDamagedEntries deletes one only if its checksum shows that it is a version in a known format whose content is damaged.
// openHistory returns the history of a feed from its id and encoded descriptor, or nil if the entry is not this peer's, which leaves it in storage.
//
// A version's age is the time from it to the last entry of the same run, plus what later runs have recorded with WriteRunAges.
// That is a lower bound whatever the wall clock has done, so the time that the peer was stopped never counts.
func (s *Store) Restore(now wire.Time, entries []Entry, openHistory func(feed wire.FeedID, descriptor []byte) *History) (damagedCount int) {
	intact := make([]decodedEntry, 0, len(entries))
	var aged []runAge
	for _, entry := range entries {
		if age, isAge := decodeRunAge(entry, now); isAge {
			aged = append(aged, age)
		} else if decoded, isIntact := decodeEntry(entry); isIntact {
			intact = append(intact, decoded)
			s.mergeRunAge(runAge{run: decoded.run, lastTime: decoded.storedAt, reachedAt: now})
			if decoded.supersededAt != 0 {
				s.mergeRunAge(runAge{run: decoded.supersededRun, lastTime: decoded.supersededAt, reachedAt: now})
			}
		} else {
			if damagedCount++; decoded.record != nil {
				s.damaged = append(s.damaged, damagedEntry{entry.Key, decoded.feed, GetID(decoded.record), now + damagedDeleteDelay})
			}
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
		h := openHistory(entry.feed, entry.descriptor)
		if h == nil {
			continue
		}
		v := Version{ID: GetID(entry.record), Record: entry.record, IsRestored: true, state: stateDurable, written: entry.writtenTimes}
		if v.StoredAt = s.convertTime(entry.run, entry.storedAt, now); entry.supersededAt != 0 {
			v.SupersededAt = s.convertTime(entry.supersededRun, entry.supersededAt, now)
		}
		if entry.key != buildKey(entry.feed, v.ID) {
			v.otherKeys = []Key{entry.key}
		}
		h.insert(v)
		s.hasRestoredExcess = s.hasRestoredExcess || s.size > MaxBytes || len(h.versions) > MaxVersionCount
	}
	return damagedCount
}
