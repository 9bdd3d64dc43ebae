package display

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A new group has not seen the restored values of its items, so the display applies the rule of batch.Table.ObserveVersions to them.

const (
	// maxRestoredLag is the most by which a replica whose versions advance is taken to lag behind a stored version.
	maxRestoredLag = 2 * time.Minute
	// sameResponseTolerance is the time within which the items of one response are stored.
	sameResponseTolerance = time.Second
	// regressionMemoryTime is how long an item that was behind still refutes its batch after its subscription has ended.
	regressionMemoryTime = 2 * time.Minute
)

// unsubscribedItem is a feed that was behind its displayed version when it was unsubscribed.
type unsubscribedItem struct {
	id         wire.FeedID
	descriptor *record.Descriptor
	isPrivate  bool
	version    uint64
	// storedAt is the servedBefore of a restored version, or zero.
	storedAt, expiresAt wire.Time
}

func (u *unsubscribedItem) isSiblingOf(f *Feed) bool {
	return u.isPrivate == f.IsPrivate && batch.IsSameSource(u.descriptor, f.Descriptor)
}

// NoteUnsubscribedItem precedes the end of the subscription of f. A public feed stays in its group for a while, but a private one leaves at once.
func (p *Protocol) NoteUnsubscribedItem(f *Feed) {
	var storedAt wire.Time
	if f.isBehindRestored() {
		storedAt = f.servedBefore
	} else if !p.handler.HasPrivateRegression(f) {
		return
	}
	p.unsubscribedItems = slices.DeleteFunc(p.unsubscribedItems, func(u unsubscribedItem) bool { return u.id == f.ID && u.isSiblingOf(f) })
	p.unsubscribedItems = append(p.unsubscribedItems, unsubscribedItem{f.ID, f.Descriptor, f.IsPrivate, f.Displayed.Version, storedAt, p.Now + regressionMemoryTime})
}

// isBehindRestored reports whether a request since the restore has returned an older version of a batched feed, which no sibling has refuted.
func (f *Feed) isBehindRestored() bool {
	s := f.Floor
	return f.IsWatched && s != nil && !s.isLagRefuted && f.Record != nil && f.Descriptor.IsBatched() && !f.Descriptor.Contract.IsUnversioned &&
		f.Notice.CheckedAt > s.RestoredAt && f.Record.Version < f.Displayed.Version && f.Record.PublishedAt <= f.Displayed.PublishedAt
}

func areBatchSiblings(a, b *Feed) bool {
	return a.IsWatched && b.IsWatched && a.IsPrivate == b.IsPrivate && a.Descriptor.IsBatched() && batch.IsSameSource(a.Descriptor, b.Descriptor)
}

// reviewRestoredBatch follows an update of the display of f, and updates its siblings if the set of items that are behind has changed.
// hasAdvanced means that f has replaced a version that the provider returned since the restore, so that the provider is not stuck.
func (p *Protocol) reviewRestoredBatch(f *Feed, hasAdvanced bool) {
	// A replica that lags advances too. It is behind no response whose stored version of f it has passed.
	// A version of f that was stored after that response can be from the lagging replica itself.
	lag := f.restoredLag
	hasPassedStored := hasAdvanced && lag != nil && lag.storedAt != 0 && f.Displayed.Version > lag.restored.Version
	isRefuted := func(storedAt wire.Time) bool {
		return (hasAdvanced && p.Now-storedAt >= maxRestoredLag) || (hasPassedStored && (storedAt-lag.storedAt).Abs() <= sameResponseTolerance)
	}
	previousCount := len(p.itemsBehindRestored) + len(p.unsubscribedItems)
	p.unsubscribedItems = slices.DeleteFunc(p.unsubscribedItems, func(u unsubscribedItem) bool {
		isReplaced := u.id == f.ID && (f.isBehindRestored() || (f.Floor == nil && f.Displayed != nil && f.Displayed.Version >= u.version))
		return p.Now >= u.expiresAt || ((isReplaced || isRefuted(u.storedAt)) && u.isSiblingOf(f))
	})
	p.itemsBehindRestored = slices.DeleteFunc(p.itemsBehindRestored, func(item *Feed) bool {
		if isRefuted(item.servedBefore) && item.Floor != nil && areBatchSiblings(item, f) {
			item.Floor.isLagRefuted = true
		}
		return !item.isBehindRestored()
	})
	hasChanged := len(p.itemsBehindRestored)+len(p.unsubscribedItems) != previousCount
	if f.isBehindRestored() && !slices.Contains(p.itemsBehindRestored, f) {
		p.itemsBehindRestored, hasChanged = append(p.itemsBehindRestored, f), true
	}
	if !hasChanged {
		return
	}
	for _, entry := range p.feeds.Entries {
		if areBatchSiblings(FeedOf(entry.Feed), f) {
			p.UpdateStatus(FeedOf(entry.Feed))
			p.feeds.Schedule(entry.Feed)
		}
	}
}

// isRefutedByRestoredItems reports whether several siblings of f, and an eighth of them all, are behind their restored values.
func (p *Protocol) isRefutedByRestoredItems(f *Feed) bool {
	if len(p.itemsBehindRestored)+len(p.unsubscribedItems) < 2 || f.Announcement.AsOf != 0 || f.Descriptor.Contract.HasMaxLag {
		return false
	}
	olderCount, itemCount := 0, 0
	for _, u := range p.unsubscribedItems {
		if p.Now < u.expiresAt && f.Descriptor.IsBatched() && u.isSiblingOf(f) {
			olderCount, itemCount = olderCount+1, itemCount+1
		}
	}
	for _, entry := range p.feeds.Entries {
		if areBatchSiblings(FeedOf(entry.Feed), f) {
			if itemCount++; FeedOf(entry.Feed).isBehindRestored() {
				olderCount++
			}
		}
	}
	return olderCount >= max(2, itemCount/8)
}
