package feed

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// The feeds that the application watches, the held versions and the state that other peers have asked for each have their own limit,
// so none of them can keep out another. The last is soft state: a child subscribes again, and a member repeats its round.
const (
	// MaxFeedCount bounds the feeds that the application watches.
	MaxFeedCount = 8192
	// maxOpenedPerTick bounds the feeds that messages add between two checks of maxRelayBytes.
	maxOpenedPerTick = 4096
)

// Entry is one feed with the earliest of its timers.
type Entry struct {
	id       wire.FeedID
	Deadline wire.Time
	Feed     *Feed
}

// Table holds the feeds sorted by id, each with the earliest of its timers. One id can have a public and a private entry.
type Table struct {
	*driver.Env
	handler    Handler
	signingKey ed25519.PrivateKey // Derived on first use.

	Entries  []Entry
	Deadline wire.Time // Zero when it must be recomputed.
	// blockDeadlines has the same for each full block of entries.
	blockDeadlines []wire.Time
	// hasIdle means that some feed may have lost its last reason to exist.
	hasIdle bool
	// openedCount is the number of feeds that were added since the last tick.
	openedCount int
	// isFallback means that the peer cannot reach the mesh, and fetches the feeds that have a cap for itself.
	isFallback bool
}

// Init connects t to the other parts of its peer. It calls none of them.
func (t *Table) Init(env *driver.Env, handler Handler) {
	t.Env, t.handler, t.Deadline = env, handler, wire.Never
}

// IsAtFeedLimit reports whether the application watches MaxFeedCount feeds.
func (t *Table) IsAtFeedLimit() bool {
	return len(t.Entries) >= MaxFeedCount && t.CountWatched() >= MaxFeedCount
}

// CountWatched returns the number of feeds that the application watches.
func (t *Table) CountWatched() (count int) {
	for _, entry := range t.Entries {
		count += driver.CompareBools(entry.Feed.IsWatched, false)
	}
	return count
}

// MayOpenFeed reports whether a message may add a feed.
func (t *Table) MayOpenFeed() bool { return t.openedCount < maxOpenedPerTick }

func (t *Table) search(id wire.FeedID, isPrivate bool) (int, bool) {
	low, high := 0, len(t.Entries)
	for low < high {
		if middle := (low + high) / 2; t.Entries[middle].id < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for ; low < len(t.Entries) && t.Entries[low].id == id; low++ {
		if t.Entries[low].Feed.IsPrivate == isPrivate {
			return low, true
		}
	}
	return low, false
}

// Find returns the private or the public feed with id, or nil.
func (t *Table) Find(id wire.FeedID, isPrivate bool) *Feed {
	if index, isFound := t.search(id, isPrivate); isFound {
		return t.Entries[index].Feed
	}
	return nil
}

// Get returns the feed that the driver means by id, which is the private one if there are two. No message handler may call it.
func (t *Table) Get(id wire.FeedID) *Feed { return cmp.Or(t.Find(id, true), t.Find(id, false)) }

// GetPublic returns a feed that other peers may know about.
func (t *Table) GetPublic(id wire.FeedID) *Feed { return t.Find(id, false) }

// Add creates a feed that is not in the table yet.
func (t *Table) Add(id wire.FeedID, descriptor *record.Descriptor, isPrivate bool) *Feed {
	index, _ := t.search(id, isPrivate)
	f := t.handler.AllocateFeed()
	f.ID, f.Descriptor, f.IsPrivate, f.OpenedAt = id, descriptor, isPrivate, t.Now
	f.Provider, f.Clock = computeProviderKey(descriptor, isPrivate), ComputeClockKey(descriptor, isPrivate)
	t.Entries = slices.Insert(t.Entries, index, Entry{id, wire.Never, f})
	t.resetBlocks()
	t.hasIdle, t.openedCount = true, t.openedCount+1
	t.PrepareVerifier(f)
	return f
}

// Open returns the public feed that another peer named, creating it if the descriptor hashes to id.
// isLocal means that this peer's own storage named it.
func (t *Table) Open(id wire.FeedID, encodedDescriptor []byte, isLocal bool) *Feed {
	if f := t.GetPublic(id); f != nil {
		if f.IsLocalGroup() {
			return nil
		}
		return f
	}
	descriptor := record.DecodeDescriptor(encodedDescriptor)
	if descriptor == nil || (descriptor.Batch.GroupLevel != 0 && !batch.IsMeshGroup(descriptor)) || (!isLocal && !t.MayOpenFeed()) || descriptor.ComputeID(t.Options.Namespace) != id {
		return nil
	}
	return t.Add(id, descriptor, false)
}

// IsFetchedLocally reports whether the peer fetches f for itself, outside the election.
func (t *Table) IsFetchedLocally(f *Feed) bool {
	if f.IsGroup() {
		return f.IsLocalGroup()
	}
	return f.IsPrivate || (t.isFallback && f.MaxRequestsPerMinute > 0)
}

// SetFallback starts or ends the direct fallback.
func (t *Table) SetFallback(isFallback bool) { t.isFallback = isFallback }

// RecordIdle records that some feed may have lost its last reason to exist.
func (t *Table) RecordIdle() { t.hasIdle = true }

// RemoveIdle deletes the feeds that satisfy isIdle, if RecordIdle or Add was called since its last call.
func (t *Table) RemoveIdle(isIdle func(f *Feed) bool) {
	if t.hasIdle {
		t.hasIdle = false
		t.Remove(isIdle)
	}
}

// Remove deletes the feeds that satisfy isMatch.
func (t *Table) Remove(isMatch func(f *Feed) bool) {
	t.Entries = slices.DeleteFunc(t.Entries, func(entry Entry) bool { return isMatch(entry.Feed) })
	t.Deadline = 0
	t.resetBlocks()
}

// Tick lets messages add another maxOpenedPerTick feeds.
func (t *Table) Tick() { t.openedCount = 0 }
