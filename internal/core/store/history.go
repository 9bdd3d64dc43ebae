package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// MaxVersionCount bounds the versions of one feed, and MaxBytes the records of all feeds.
const (
	MaxVersionCount = 8192
	MaxBytes        = 96 << 20
)

const maxOutrankedCount = 8

// writeState is the progress of a version toward storage.
type writeState uint8

const (
	statePending writeState = iota
	stateWriting
	stateDurable
)

// Version is one held version.
type Version struct {
	Record *record.Record
	// StoredAt is no earlier than the time at which the first holder received the version.
	StoredAt wire.Time
	// IsRestored means that the version was read from storage, so it may be much older than StoredAt.
	IsRestored bool
	// IsSaved is set by the caller once it has reported the version saved.
	IsSaved bool
	// IsSettled is set by the caller once the provider has kept returning the content. It is not written to storage.
	IsSettled bool
	// Holders is kept by the caller, for the other peers that have acknowledged this record.
	Holders []wire.PeerID
	state   writeState
	// isLastServed and isCandidate mark the records of History.lastServed and History.candidates. supersededAt is when another took its place, or zero.
	isLastServed bool
	isCandidate  bool
	supersededAt wire.Time
	// isOutranked marks a candidate with a successor that may be of another numbering. hasConfirmedTime is the result of matchesWallClock.
	isOutranked, hasConfirmedTime bool
	// sequence is the value of Store.sequence after the record was added.
	sequence uint64
	// outranked has the last ids of other contents that Record was served after. Ids alone do not show that.
	outranked []ID
	// replaced lists the other keys under which storage may still contain this version.
	replaced []Key
}

// IsDurable reports whether the peer may acknowledge the version.
func (v *Version) IsDurable() bool { return v.state == stateDurable }

// History is the held versions of one feed.
type History struct {
	store      *Store
	feed       wire.FeedID
	descriptor *record.Descriptor
	versions   []Version // Ascending, with one record per ID.CompareVersion.
	size       int
	// lastServed has the highest revision so far. That is the last version, unless the disks have the epochs of several meshes.
	lastServed ID
	// candidates has the records that no other is known to have been served after.
	candidates    []*record.Record
	openWallClock uint64
	// storedWallClock is the argument of SetStoredWallClock.
	storedWallClock uint64
	// supersededAt is when the peer learned of a version after the last one, or zero.
	supersededAt wire.Time
	isDirty      bool // The history is in Store.dirty.
	usage
}

// Feed returns the id of the history's feed.
func (h *History) Feed() wire.FeedID { return h.feed }

// Versions returns the versions in ascending order. The slice is valid until the store changes.
func (h *History) Versions() []Version { return h.versions }

// GetLatest returns the last held record, or nil. The feed may have newer ones.
func (h *History) GetLatest() *record.Record {
	if len(h.versions) == 0 {
		return nil
	}
	return h.versions[len(h.versions)-1].Record
}

func (h *History) search(id ID) (int, bool) {
	return slices.BinarySearchFunc(h.versions, id, func(v Version, id ID) int { return GetID(v.Record).CompareVersion(id) })
}

// GetAnyRevision returns the version of id, whatever its revision and content, or nil. The result is valid until the store changes.
func (h *History) GetAnyRevision(id ID) *Version {
	if index, isFound := h.search(id); isFound {
		return &h.versions[index]
	}
	return nil
}

// Get returns the version that covers id or is known to replace it, or nil. The result is valid until the store changes.
func (h *History) Get(id ID) *Version {
	if v := h.GetAnyRevision(id); v != nil && (GetID(v.Record).Covers(id) || slices.Contains(v.outranked, id)) {
		return v
	}
	return nil
}

// HasUnwritten reports whether a version is not durable yet.
func (h *History) HasUnwritten() bool {
	return slices.ContainsFunc(h.versions, func(v Version) bool { return !v.IsDurable() })
}

// GetLastServed returns the version with the highest revision, or nil. The result is valid until the store changes.
func (h *History) GetLastServed() *Version { return h.GetAnyRevision(h.lastServed) }

// Find returns the record with the number version that the provider served last, or nil.
func (h *History) Find(version uint64) (found *record.Record) {
	for index := range h.versions {
		if held := h.versions[index].Record; held.Version == version && held.IsServedAfter(found) {
			found = held
		}
	}
	return found
}

// Add holds a verified record with content. It reports false if the history already has it, or a record that replaces it.
func (h *History) Add(added *record.Record, storedAt wire.Time) bool {
	v := Version{Record: added, StoredAt: storedAt}
	if !h.store.hasStorage {
		v.state = stateDurable
	}
	return h.insert(v)
}

// isReplacedBy reports whether added, which has the version of v, takes its place.
func (v *Version) isReplacedBy(added *record.Record) bool {
	if added.Hash == v.Record.Hash {
		return added.Revision > v.Record.Revision
	}
	return added.IsServedAfter(v.Record) && !slices.Contains(v.outranked, GetID(added))
}

func (v *Version) addOutranked(id ID) {
	if !GetID(v.Record).Covers(id) && !slices.Contains(v.outranked, id) {
		v.outranked = append(v.outranked[max(len(v.outranked)-maxOutrankedCount+1, 0):], id)
	}
}

func (h *History) insert(v Version) bool {
	s := h.store
	id := GetID(v.Record)
	index, isFound := h.search(id)
	if isFound && !h.versions[index].isReplacedBy(v.Record) {
		h.versions[index].addOutranked(id)
		return false
	}
	s.sequence++
	if v.sequence = s.sequence; !isFound {
		h.versions = slices.Insert(h.versions, index, v)
	} else {
		old := h.versions[index]
		if s.hasStorage {
			v.replaced = append(append(v.replaced, old.replaced...), buildKey(h.feed, GetID(old.Record)))
		}
		if v.IsRestored && !old.IsRestored {
			// This run's write of old may have replaced the entry that v was read from.
			v.state = statePending
		}
		v.IsSaved = old.IsSaved && old.Record.Hash == v.Record.Hash
		v.IsSettled = old.IsSettled && old.Record.Hash == v.Record.Hash
		v.outranked, v.isLastServed = old.outranked, old.isLastServed
		v.addOutranked(GetID(old.Record))
		h.removeCandidate(&old)
		h.versions[index] = v
		h.addSize(-len(old.Record.Encoded))
	}
	h.addSize(len(v.Record.Encoded))
	if h.noteVersion(&v); v.state == statePending {
		h.markDirty()
	}
	if cmp.Or(cmp.Compare(id[revisionIndex], h.lastServed[revisionIndex]), id.Compare(h.lastServed)) >= 0 {
		if previous := h.GetAnyRevision(h.lastServed); previous != nil {
			previous.isLastServed, previous.supersededAt = false, v.StoredAt
		}
		h.lastServed, h.versions[index].isLastServed = id, true
	}
	h.updateCandidates(index)
	if !isFound && (h.versions[index].isCandidate || h.versions[index].isLastServed) {
		h.supersededAt = 0
	}
	h.dropOldest(max(len(h.versions)-MaxVersionCount, 0))
	s.evictExcess()
	return true
}

func (h *History) addSize(size int) {
	h.store.feedCount += min(h.size+size, 1) - min(h.size, 1)
	h.size += size
	h.store.size += size
}

// releaseVersion precedes the removal of v from h.versions.
func (h *History) releaseVersion(v *Version) {
	h.removeCandidate(v)
	h.addSize(-len(v.Record.Encoded))
	h.store.queueDeletes(v.replaced...)
	h.store.queueDeletes(buildKey(h.feed, GetID(v.Record)))
}

func (h *History) dropOldest(count int) {
	for index := range count {
		h.releaseVersion(&h.versions[index])
	}
	clear(h.versions[:count])
	h.versions = h.versions[count:]
}

// MarkSuperseded starts the retention of the last version, because the feed has a newer one.
func (h *History) MarkSuperseded(now wire.Time) { h.supersededAt = cmp.Or(h.supersededAt, now) }

// IsSuperseded reports whether the feed is known to have a version after the last one.
func (h *History) IsSuperseded() bool { return h.supersededAt != 0 }

// GetExpiry returns when the version at index may be dropped.
func (h *History) GetExpiry(index int) wire.Time {
	v, supersededAt := &h.versions[index], h.supersededAt
	if index+1 < len(h.versions) && !v.isLastServed && !v.isCandidate {
		supersededAt = max(h.versions[index+1].StoredAt, v.supersededAt)
	} else if supersededAt == 0 {
		return wire.Never
	}
	return max(supersededAt, v.StoredAt) + h.store.retention
}

// DropExpired drops the versions whose retention has ended.
func (h *History) DropExpired(now wire.Time) {
	h.limitCandidates(now)
	keptCount := 0
	for index := range h.versions {
		if now >= h.GetExpiry(index) {
			h.releaseVersion(&h.versions[index])
			continue
		}
		if keptCount != index {
			h.versions[keptCount] = h.versions[index]
		}
		keptCount++
	}
	clear(h.versions[keptCount:])
	h.versions = h.versions[:keptCount]
}

// HasExpired reports whether the retention of id has ended, held here or not. Epochs and version
// numbers of different meshes have no order in time, so only a signed time or a timed revision shows that.
func (h *History) HasExpired(id ID, now wire.Time) bool {
	if len(h.versions) == 0 || now < h.versions[0].StoredAt+h.store.retention {
		return false
	}
	first := GetID(h.versions[0].Record)
	return id.CompareVersion(first) < 0 && id.getTime() >= record.MinTimedRevision && id.getTime() < first.getTime()
}

// Supersedes reports whether h has a version after all those of other, by their ids, their revisions and its own record of other.Last.
func (h *History) Supersedes(other *Inventory) bool {
	if v := h.GetAnyRevision(other.Last); v != nil && v.isCandidate {
		return false
	}
	return len(h.versions) > 0 && other.Last.CompareVersion(GetID(h.GetLatest())) < 0 && other.MaxRevision <= h.lastServed[revisionIndex]
}

// Inventory describes the versions of a history that are not about to expire.
type Inventory struct {
	// MinVersion and MaxVersion bound their version numbers, over all epochs.
	MinVersion, MaxVersion uint64
	// Last is the highest of their ids, and MaxRevision of their revisions.
	Last        ID
	MaxRevision uint64
	// Added has the ascending ids of those that were added since an earlier inventory.
	Added []ID
	// Sequence identifies this state of the history for a later BuildInventory.
	Sequence uint64
}

// BuildInventory describes the versions that expire after until, and reports whether there is one.
// sinceSequence is the Sequence of an earlier inventory, or zero to list all of them.
func (h *History) BuildInventory(until wire.Time, sinceSequence uint64) (Inventory, bool) {
	inventory := Inventory{MinVersion: math.MaxUint64, Sequence: h.store.sequence}
	var last *record.Record
	for index := range h.versions {
		if v := &h.versions[index]; h.GetExpiry(index) > until {
			last, inventory.MaxRevision = v.Record, max(inventory.MaxRevision, v.Record.Revision)
			inventory.MinVersion, inventory.MaxVersion = min(inventory.MinVersion, last.Version), max(inventory.MaxVersion, last.Version)
			if v.sequence > sinceSequence {
				inventory.Added = append(inventory.Added, GetID(last))
			}
		}
	}
	if last != nil {
		inventory.Last = GetID(last)
	}
	return inventory, last != nil
}

// ListDurable returns the ascending ids of the durable versions among the last count.
func (h *History) ListDurable(count int) (ids []ID) {
	for _, v := range h.versions[max(len(h.versions)-count, 0):] {
		if v.IsDurable() {
			ids = append(ids, GetID(v.Record))
		}
	}
	return ids
}

// Store is the histories of one peer.
type Store struct {
	retention time.Duration
	histories []*History
	size      int
	// feedCount is the number of histories that are not empty.
	feedCount int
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
	return &Store{retention: options.Retention, writer: writer{hasStorage: options.HasStorage, run: options.Run}}
}

// IsEmpty reports whether the store has no version.
func (s *Store) IsEmpty() bool { return s.size == 0 }

// GetSequence returns the Sequence of an inventory that is built now.
func (s *Store) GetSequence() uint64 { return s.sequence }

// Open returns a new, empty history. The caller keeps one per feed.
func (s *Store) Open(feed wire.FeedID, descriptor *record.Descriptor) *History {
	h := &History{store: s, feed: feed, descriptor: descriptor}
	s.histories = append(s.histories, h)
	return h
}

// Close drops all versions of h, which must not be used afterwards.
func (h *History) Close() {
	h.dropOldest(len(h.versions))
	h.store.histories = slices.DeleteFunc(h.store.histories, func(other *History) bool { return other == h })
}

// evictExcess takes from the largest history. After Admit there is no excess, but storage whose deletes have failed can have one.
func (s *Store) evictExcess() {
	for s.size > MaxBytes {
		slices.MaxFunc(s.histories, func(a, b *History) int { return cmp.Compare(a.size, b.size) }).dropOldest(1)
	}
}
