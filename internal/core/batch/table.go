package batch

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// MaxItemCount bounds a table of the mesh. It leaves room for withdrawn feeds, and for two tables that merge.
const MaxItemCount = 160

// Table is one peer's view of a group's feeds, sorted by id. It is the union of all that the peer has heard. The zero value is empty.
type Table struct{ items []*Item }

// ListItems returns the items in the order of their ids. The caller must not change the slice.
func (t *Table) ListItems() []*Item { return t.items }

func (t *Table) search(feed wire.FeedID) (int, bool) {
	return slices.BinarySearchFunc(t.items, feed, func(i *Item, feed wire.FeedID) int { return cmp.Compare(i.Feed, feed) })
}

// Find returns the item of feed, or nil.
func (t *Table) Find(feed wire.FeedID) *Item {
	if index, isFound := t.search(feed); isFound {
		return t.items[index]
	}
	return nil
}

// CountWatched returns the number of watched feeds.
func (t *Table) CountWatched() int { return t.getUsage().FeedCount }

func (t *Table) removeExpired(now wire.Time) {
	t.items = slices.DeleteFunc(t.items, func(i *Item) bool { return i.isExpired(now) })
}

// Enroll marks a feed as watched, and as lacking its content. A feed that is not listed is added only
// if it fits capacity. It returns the item or nil, and reports whether it has changed.
func (t *Table) Enroll(feed wire.FeedID, descriptor *record.Descriptor, tree Tree, capacity Capacity, now wire.Time) (item *Item, hasChanged bool) {
	t.removeExpired(now)
	index, isFound := t.search(feed)
	if !isFound {
		usage := t.getUsage()
		if usage.FeedCount >= capacity.FeedCount || usage.Load+ComputeLoad(&descriptor.Contract, tree.Popularity) > capacity.Load || len(t.items) >= max(MaxItemCount, 2*capacity.FeedCount) {
			return nil, false
		}
		t.items = slices.Insert(t.items, index, &Item{Feed: feed})
	}
	item = t.items[index]
	item.Parameter, item.Contract = descriptor.GetParameter(), descriptor.Contract
	// The contract in a received table is not checked against the feed's id, so its times are bounded only here. The root repeats an overdue feed's enrollment.
	limit := item.Plan.LimitDueTime(&item.Contract, item.known.GetHintDelay(0), now)
	item.readyAt, item.dueAt = min(item.readyAt, limit), min(item.dueAt, limit)
	hasChanged, item.NeedsContent = item.SetTree(tree) || !item.NeedsContent || !item.IsWatched(), true
	if !item.IsWatched() {
		item.generation, item.changedAt = item.generation+1, now
		if !item.hasFailed {
			item.readyAt, item.dueAt, item.answerCount, item.hasHistory = now, now, 0, false
		}
	}
	return item, hasChanged
}

// Withdraw marks a feed as not watched, and reports whether it was. Its requests count until they expire.
func (t *Table) Withdraw(feed wire.FeedID, now wire.Time) bool {
	item := t.Find(feed)
	if item == nil || !item.IsWatched() {
		return false
	}
	item.generation, item.changedAt = item.generation+1, now
	return true
}

// Remove forgets a feed, with its last version and its requests.
func (t *Table) Remove(feed wire.FeedID) {
	t.items = slices.DeleteFunc(t.items, func(i *Item) bool { return i.Feed == feed })
}

// Tag stands for a feed in the announcement of a request. A collision only counts the request for one feed too many.
type Tag = uint16

// GetTag returns the tag of feed. The low bits of an id select its group, so the tag has the high ones.
func GetTag(feed wire.FeedID) Tag { return Tag(feed >> 48) }

// AddRequest counts an announced request for each feed that it names.
func (t *Table) AddRequest(id uint32, tags []Tag, at wire.Time, share float64) {
	for _, i := range t.items {
		if slices.Contains(tags, GetTag(i.Feed)) {
			i.Ledger.AddRequest(id, at, share)
		}
	}
}

// FailRequest takes in that the request for items failed as a whole. One that has timed out may still have returned versions.
func FailRequest(items []*Item, a *Answer, hasTimedOut, isUnauthorized bool) {
	for _, i := range items {
		switch {
		case hasTimedOut && !a.IsExempt && i.Contract.Timing != record.TimingSampled:
			i.Ledger.MarkTimedOut(a.RequestID)
		case isUnauthorized:
			i.settleFailure(a, ledger.AnswerDeviceFailed)
		default:
			i.settleFailure(a, ledger.AnswerFailed)
		}
		i.requestID, i.answeredAt = a.RequestID, a.ServedAt
	}
}

// Merge takes in another peer's table, which it consumes. Each feed gets the state of its later answer, and the requests of both.
// An old table does not bring back the feeds that have left the group since.
func (t *Table) Merge(other *Table, now wire.Time) {
	ownAt, otherAt := t.GetLastAnswerTime(), other.GetLastAnswerTime()
	t.items = slices.DeleteFunc(t.items, func(i *Item) bool { return i.isExpired(now) || (i.isAbandoned(otherAt) && other.Find(i.Feed) == nil) })
	for _, received := range other.items {
		index, isFound := t.search(received.Feed)
		if isFound {
			t.items[index].merge(received, now)
		} else if !received.isExpired(now) && !received.isAbandoned(ownAt) && len(t.items) < MaxItemCount {
			t.items = slices.Insert(t.items, index, received)
		}
	}
	t.updateSiblings()
}

func (i *Item) merge(other *Item, now wire.Time) {
	// A later answer that was not accepted, as on a side that has missed versions, must not bring back the version before them.
	isOutdated := func(a, b *Item) bool {
		return a.known.Compare(b.known) < 0 && a.Evidence.CheckedAt < b.Evidence.CheckedAt
	}
	// A state is not replaced by its own copy, whose times have been through more conversions.
	if other.requestID != i.requestID && (isOutdated(i, other) || (other.answeredAt > i.answeredAt && !isOutdated(other, i))) {
		i.State, other.State = other.State, i.State
		if i.generation > other.generation && i.IsWatched() {
			// The fetcher had not heard of the enrollment.
			i.NeedsContent = true
		}
	} else if other.generation > i.generation && other.IsWatched() {
		i.readyAt, i.dueAt, i.answerCount, i.NeedsContent = other.readyAt, other.dueAt, other.answerCount, other.NeedsContent
	}
	i.SetTree(other.Tree)
	if i.known == nil {
		i.Ledger.MergeLatest(&other.Ledger, now)
	} else {
		i.Ledger.MergeRequests(&other.Ledger, now)
	}
	if other.generation > i.generation {
		i.generation, i.changedAt = other.generation, now
	}
}

// ComputeDigest returns a hash of the last versions, contents and failed requests, from which the members' tickets are drawn.
func (t *Table) ComputeDigest() uint64 {
	var w wire.Writer
	for _, i := range t.items {
		if i.known != nil {
			w.PutUint64(i.known.Version)
			w.PutRaw(i.known.Hash[:hashPrefixBytes])
		}
		if i.hasFailed {
			// The failure may be one member's, which must not win every retry.
			w.PutUint32(i.requestID)
		}
	}
	sum := sha256.Sum256(w.Bytes)
	return binary.BigEndian.Uint64(sum[:])
}

// GetLastAnswerTime returns the Answer.ServedAt of the last request whose outcome the table has, or zero.
func (t *Table) GetLastAnswerTime() (at wire.Time) {
	for _, i := range t.items {
		at = max(at, i.answeredAt)
	}
	return at
}
