package store

import (
	"iter"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// writeState is the progress of a version toward storage.
type writeState uint8

const (
	statePending writeState = iota
	stateWriting
	stateDurable
)

// Version is one content of a held version.
type Version struct {
	ID     ID
	Record *record.Record
	Times
	// Holders is kept by the caller, for the other peers that have acknowledged this record.
	Holders []wire.PeerID
	// IsRestored means that the version was read from storage, so it may be much older than StoredAt.
	IsRestored bool
	// IsSaved is set by the caller once it has reported the version saved.
	IsSaved bool
	state   writeState
	// isFork means that another content of its number may be the later one. forkExpiry is when the last of those expires.
	isFork bool
	// mayBeLatest means that the versions which supersede it may all be from a replica with an earlier state.
	mayBeLatest bool
	surplus     surplusKind
	// hasRefusedFork means that the history had no room for another content of its number.
	hasRefusedFork bool
	// hasUnwrittenSupersession means that a later run could not derive SupersededAt from storage.
	hasUnwrittenSupersession bool
	forkExpiry               wire.Time
	// addedAt is the time of History.Add, or zero if IsRestored.
	addedAt wire.Time
	// sequence is the value of Store.sequence after the record was added.
	sequence uint64
	// written is zero unless IsRestored.
	written writtenTimes
	// otherKeys lists the keys that earlier releases gave the version in storage.
	otherKeys []Key
}

// IsDurable reports whether the peer may acknowledge the version.
func (v *Version) IsDurable() bool { return v.state == stateDurable }

// History is the held versions of one feed.
type History struct {
	store      *Store
	feed       wire.FeedID
	descriptor *record.Descriptor
	versions   []Version // Ascending by ID.
	// size is that of the entries, each of which has entryOverhead bytes beside its record.
	size, entryOverhead int
	// maxNumber is the highest version number so far.
	maxNumber uint64
	// unsupersededCount is the number of versions without Times.SupersededAt.
	unsupersededCount int
	// lastValid is the argument of SetLastValid, and lastExpired the highest id that has expired. Each may be zero.
	lastValid, lastExpired ID
	// supersededAt is the argument of MarkSuperseded, or zero.
	supersededAt wire.Time
	isDirty      bool // The history is in Store.dirty.
	usage
}

// Feed returns the id of the history's feed.
func (h *History) Feed() wire.FeedID { return h.feed }

// Versions returns the versions in ascending order. The slice is valid until the store changes.
func (h *History) Versions() []Version { return h.versions }

// GetLatest returns the highest held record, or nil. The feed may have newer ones.
func (h *History) GetLatest() (latest *record.Record) {
	last := len(h.versions) - 1
	for index := last; index >= 0 && h.versions[index].ID.CompareVersion(h.versions[last].ID) == 0; index-- {
		if held := h.versions[index].Record; held.Compare(latest) > 0 {
			latest = held
		}
	}
	return latest
}

func (h *History) search(id ID) (int, bool) {
	return slices.BinarySearchFunc(h.versions, id, func(v Version, id ID) int { return v.ID.Compare(id) })
}

// Get returns the version of id, or nil. The result is valid until the store changes.
func (h *History) Get(id ID) *Version {
	if index, isFound := h.search(id); isFound {
		return &h.versions[index]
	}
	return nil
}

// HasUnwritten reports whether a version is not durable yet.
func (h *History) HasUnwritten() bool {
	return slices.ContainsFunc(h.versions, func(v Version) bool { return !v.IsDurable() })
}

// listNumber yields the versions with number in any epoch, the highest id first.
func (h *History) listNumber(number uint64) iter.Seq[*Version] {
	return func(yield func(*Version) bool) {
		for index := len(h.versions) - 1; index >= 0 && number <= h.maxNumber; index-- {
			if v := &h.versions[index]; v.ID.GetVersion() == number && !yield(v) {
				return
			}
		}
	}
}

// ListRecords returns the records with the number version, the highest id first. A content can be in several epochs.
// isComplete is false if h has refused another content of that number.
func (h *History) ListRecords(version uint64) (records []*record.Record, isComplete bool) {
	isComplete = true
	for v := range h.listNumber(version) {
		records, isComplete = append(records, v.Record), isComplete && !v.hasRefusedFork
	}
	return records, isComplete
}

// FindContent returns the last record whose hash has digest, or nil.
func (h *History) FindContent(digest uint64) *record.Record {
	for index := range slices.Backward(h.versions) {
		if v := &h.versions[index]; v.ID.GetDigest() == digest {
			return v.Record
		}
	}
	return nil
}

// ListForks returns the ascending ids of the forks that have the number of one of the ascending ids, and are not among them.
func (h *History) ListForks(ids []ID) (forks []ID) {
	var numbers []uint64
	for _, id := range ids {
		numbers = append(numbers, id.GetVersion())
	}
	slices.Sort(numbers)
	for index := range h.versions {
		if v := &h.versions[index]; v.isFork {
			_, hasNumber := slices.BinarySearch(numbers, v.ID.GetVersion())
			if _, isListed := slices.BinarySearchFunc(ids, v.ID, ID.Compare); hasNumber && !isListed {
				forks = append(forks, v.ID)
			}
		}
	}
	return forks
}

// Add holds a verified record with content. It reports false if the history already has that content, or no room for it.
// In either case the record starts the retention of the versions that it is known to follow, so a full history gets room again.
func (h *History) Add(added *record.Record, times Times, now wire.Time) bool {
	v := Version{ID: GetID(added), Record: added, Times: times, addedAt: now}
	if !h.store.hasStorage {
		v.state = stateDurable
	}
	if index, isFound := h.search(v.ID); !isFound && !h.admit(&v, now) {
		h.supersedeEarlier(&v, index, now)
		for fork := range h.listNumber(added.Version) {
			fork.hasRefusedFork = fork.hasRefusedFork || fork.Record.Hash != added.Hash
		}
		return false
	}
	return h.insert(v)
}

// merge adds what other says to the version at index, which has its id. Storage keeps the record that it has, unless a later one has another key.
func (h *History) merge(index int, other *Version) {
	v := &h.versions[index]
	if v.otherKeys = append(v.otherKeys, other.otherKeys...); v.Record.Hash != other.Record.Hash {
		return
	}
	if growth := len(other.Record.Encoded) - len(v.Record.Encoded); other.Record.Revision > v.Record.Revision && h.store.size+growth <= MaxBytes {
		h.store.packedBytes += getPackedBytes(other.Record) - getPackedBytes(v.Record)
		if h.store.hasStorage && other.Record.HasOtherProxyKey(h.descriptor, v.Record) {
			v.state = statePending
			h.markDirty()
		}
		v.Record = other.Record
		h.addSize(growth)
	}
	if v.SupersededAt == 0 && other.SupersededAt != 0 && other.IsRestored {
		h.setSuperseded(v, other.SupersededAt)
	}
	if other.CurrentAt > v.CurrentAt {
		v.CurrentAt = other.CurrentAt
		h.supersedeEarlier(v, index, max(other.StoredAt, other.CurrentAt))
	}
}

func (h *History) insert(v Version) bool {
	s := h.store
	index, isFound := h.search(v.ID)
	if isFound {
		h.merge(index, &v)
		return false
	}
	h.supersedeEarlier(&v, index, max(v.StoredAt, v.CurrentAt))
	h.markForks(&v)
	s.sequence++
	v.sequence, h.maxNumber = s.sequence, max(h.maxNumber, v.ID.GetVersion())
	h.versions = slices.Insert(h.versions, index, v)
	h.addSize(len(v.Record.Encoded) + h.entryOverhead)
	s.packedBytes += getPackedBytes(v.Record)
	if h.recordVersion(&v); v.state == statePending {
		h.markDirty()
	}
	s.firstIdleAt = min(s.firstIdleAt, h.newestAt+s.retention)
	if v.SupersededAt == 0 {
		h.unsupersededCount++
		h.findSuccessor(index)
	}
	if h.versions[index].SupersededAt == 0 {
		h.ClearSuperseded()
	}
	s.limitPackedForms()
	return true
}

func (h *History) addSize(size int) {
	h.store.feedCount += min(h.size+size, 1) - min(h.size, 1)
	h.size += size
	h.store.size += size
}

// releaseVersion precedes the removal of v from h.versions.
func (h *History) releaseVersion(v *Version) {
	if v.SupersededAt == 0 {
		h.unsupersededCount--
	}
	h.addSize(-len(v.Record.Encoded) - h.entryOverhead)
	h.store.packedBytes -= getPackedBytes(v.Record)
	h.store.queueDeletes(v.otherKeys...)
	h.store.queueDeletes(buildKey(h.feed, v.ID))
}

func (h *History) dropOldest(count int) {
	for index := range count {
		h.releaseVersion(&h.versions[index])
	}
	clear(h.versions[:count])
	h.versions = h.versions[count:]
}

// ListDurable returns the ascending ids of the durable versions among the last count.
func (h *History) ListDurable(count int) (ids []ID) {
	for _, v := range h.versions[max(len(h.versions)-count, 0):] {
		if v.IsDurable() {
			ids = append(ids, v.ID)
		}
	}
	return ids
}

// Store is the histories of one peer.
type Store struct {
	retention time.Duration
	// maxSurplusBytes is that constant, except in tests.
	maxSurplusBytes int
	histories       []*History
	size            int
	// packedBytes is the size of the compressed forms, which the versions up to unpackedSequence have lost.
	packedBytes      int
	unpackedSequence uint64
	// feedCount is the number of histories that are not empty.
	feedCount int
	// firstIdleAt is a time before which none of those is idle, so that a full store does not search them for each version.
	firstIdleAt wire.Time
	// resumedAt is the time of the last RecordSleep, or zero.
	resumedAt wire.Time
	// hasRestoredExcess means that Restore has exceeded a limit.
	hasRestoredExcess bool
	// damaged is ascending by deleteAt.
	damaged []damagedEntry
	runAges
	// sequence counts the records that have been added.
	sequence uint64
	writer
}

// Options configures a Store.
type Options struct {
	// Retention is how long a superseded version is kept.
	Retention time.Duration
	// HasStorage is false for a peer that keeps nothing across a restart. Its versions are durable at once.
	HasStorage bool
	// Run differs for every Store that writes to the same storage. It identifies the clock of the written times.
	Run uint64
}

// New returns an empty store.
func New(options Options) *Store {
	return &Store{retention: options.Retention, maxSurplusBytes: maxSurplusBytes, writer: writer{hasStorage: options.HasStorage, run: options.Run}}
}

// IsEmpty reports whether the store has no version.
func (s *Store) IsEmpty() bool { return s.size == 0 }

// GetSequence returns the Sequence of an inventory that is built now.
func (s *Store) GetSequence() uint64 { return s.sequence }

// Open returns a new, empty history. The caller keeps one per feed.
func (s *Store) Open(feed wire.FeedID, descriptor *record.Descriptor) *History {
	h := &History{store: s, feed: feed, descriptor: descriptor, entryOverhead: entryHeaderBytes + len(encodeDescriptor(descriptor))}
	s.histories = append(s.histories, h)
	return h
}

// Close drops all versions of h, which must not be used afterwards.
func (h *History) Close() {
	h.dropOldest(len(h.versions))
	h.store.histories = slices.DeleteFunc(h.store.histories, func(other *History) bool { return other == h })
}
