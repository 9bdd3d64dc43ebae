package store

import (
	"cmp"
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
	state   writeState
	// replaced lists the earlier revisions that storage may still contain.
	replaced []ID
}

// IsDurable reports whether the peer may acknowledge the version.
func (v *Version) IsDurable() bool { return v.state == stateDurable }

// History is the held versions of one feed.
type History struct {
	store      *Store
	feed       wire.FeedID
	descriptor *record.Descriptor
	versions   []Version // Ascending, with one revision per epoch and version.
	size       int
	// supersededAt is when the peer learned of a version after the last one, or zero.
	supersededAt wire.Time
	isDirty      bool // The history is in Store.dirty.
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
	return slices.BinarySearchFunc(h.versions, id, func(v Version, id ID) int {
		return cmp.Or(cmp.Compare(v.Record.Epoch, id.Epoch), cmp.Compare(v.Record.Version, id.Version))
	})
}

// Get returns the version with id or a later revision of it, or nil. The result is valid until the store changes.
func (h *History) Get(id ID) *Version {
	if index, isFound := h.search(id); isFound && h.versions[index].Record.Revision >= id.Revision {
		return &h.versions[index]
	}
	return nil
}

// Find returns the record of version in the latest epoch that has one, or nil.
func (h *History) Find(version uint64) *record.Record {
	for end := len(h.versions); end > 0; {
		epoch := h.versions[end-1].Record.Epoch
		if v := h.Get(ID{Epoch: epoch, Version: version}); v != nil {
			return v.Record
		}
		end, _ = h.search(ID{Epoch: epoch})
	}
	return nil
}

// Add holds a verified record with content. It reports false if the history already has it, or a later revision.
func (h *History) Add(added *record.Record, storedAt wire.Time) bool {
	v := Version{Record: added, StoredAt: storedAt}
	if !h.store.hasStorage {
		v.state = stateDurable
	}
	return h.insert(v)
}

func (h *History) insert(v Version) bool {
	s := h.store
	index, isFound := h.search(GetID(v.Record))
	if !isFound {
		h.versions = slices.Insert(h.versions, index, v)
	} else if old := h.versions[index]; v.Record.Compare(old.Record) <= 0 {
		return false
	} else {
		if v.replaced = old.replaced; s.hasStorage && old.Record.Revision != v.Record.Revision {
			v.replaced = append(v.replaced, GetID(old.Record))
		}
		h.versions[index] = v
		h.addSize(-len(old.Record.Encoded))
	}
	h.addSize(len(v.Record.Encoded))
	if v.state == statePending {
		h.markDirty()
	}
	if !isFound && index == len(h.versions)-1 {
		h.supersededAt = 0
	}
	h.dropOldest(max(len(h.versions)-MaxVersionCount, 0))
	s.evictExcess()
	return true
}

func (h *History) addSize(size int) {
	h.size += size
	h.store.size += size
}

func (h *History) dropOldest(count int) {
	for _, v := range h.versions[:count] {
		h.addSize(-len(v.Record.Encoded))
		h.store.queueDeletes(h.feed, v.replaced...)
		h.store.queueDeletes(h.feed, GetID(v.Record))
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
	supersededAt := h.supersededAt
	if index+1 < len(h.versions) {
		supersededAt = h.versions[index+1].StoredAt
	} else if supersededAt == 0 {
		return wire.Never
	}
	return max(supersededAt, h.versions[index].StoredAt) + h.store.retention
}

// DropExpired drops the versions whose retention has ended.
func (h *History) DropExpired(now wire.Time) {
	count := 0
	for count < len(h.versions) && now >= h.GetExpiry(count) {
		count++
	}
	h.dropOldest(count)
}

// GetFloor returns an ID below which the retention of every version has ended, held here or not.
func (h *History) GetFloor(now wire.Time) ID {
	if len(h.versions) == 0 || now < h.versions[0].StoredAt+h.store.retention {
		return ID{}
	}
	return ID{Epoch: h.versions[0].Record.Epoch, Version: h.versions[0].Record.Version}
}

// DropRestored drops the restored versions below floor, which is another holder's GetFloor.
func (h *History) DropRestored(floor ID) {
	count, _ := h.search(floor)
	if index := slices.IndexFunc(h.versions[:count], func(v Version) bool { return !v.IsRestored }); index >= 0 {
		count = index
	}
	h.dropOldest(count)
}

// ListIDs returns the ascending ids of the versions that expire after until.
func (h *History) ListIDs(until wire.Time) []ID {
	ids := make([]ID, 0, len(h.versions))
	for index := range h.versions {
		if h.GetExpiry(index) > until {
			ids = append(ids, GetID(h.versions[index].Record))
		}
	}
	return ids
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

// evictExcess takes from the largest history, so that a feed with large content cannot shorten the retention of smaller ones.
func (s *Store) evictExcess() {
	for s.size > MaxBytes {
		slices.MaxFunc(s.histories, func(a, b *History) int { return cmp.Compare(a.size, b.size) }).dropOldest(1)
	}
}
