package core

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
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
	id         FeedID
	descriptor *Descriptor
	isPrivate  bool
	version    uint64
	// storedAt is the servedBefore of a restored version, or zero.
	storedAt, expiresAt Time
}

func (u *unsubscribedItem) isSiblingOf(f *feedState) bool {
	return u.isPrivate == f.IsPrivate && batch.IsSameSource(u.descriptor, f.Descriptor)
}

// noteUnsubscribedItem precedes the end of the subscription of f. A public feed stays in its group for a while, but a private one leaves at once.
func (p *Peer) noteUnsubscribedItem(f *feedState) {
	var storedAt Time
	if f.isBehindRestored() {
		storedAt = f.servedBefore
	} else if !f.hasPrivateRegression() {
		return
	}
	p.unsubscribedItems = slices.DeleteFunc(p.unsubscribedItems, func(u unsubscribedItem) bool { return u.id == f.ID && u.isSiblingOf(f) })
	p.unsubscribedItems = append(p.unsubscribedItems, unsubscribedItem{f.ID, f.Descriptor, f.IsPrivate, f.displayed.Version, storedAt, p.env.Now + regressionMemoryTime})
}

// hasPrivateRegression reports whether f is a private item whose last response had an older version, which no sibling has refuted.
func (f *feedState) hasPrivateRegression() bool {
	if !f.IsPrivate || f.displayed == nil || f.localGroup == nil || f.localGroup.getTable() == nil {
		return false
	}
	item := f.localGroup.getTable().Find(f.ID)
	return item != nil && item.Evidence.Regression == lease.RegressionSeen
}

// isBehindRestored reports whether a request since the restore has returned an older version of a batched feed, which no sibling has refuted.
func (f *feedState) isBehindRestored() bool {
	s := f.floor
	return f.IsWatched && s != nil && !s.isLagRefuted && f.Record != nil && f.Descriptor.IsBatched() && !f.Descriptor.Contract.IsUnversioned &&
		f.Notice.CheckedAt > s.restoredAt && f.Record.Version < f.displayed.Version && f.Record.PublishedAt <= f.displayed.PublishedAt
}

func areBatchSiblings(a, b *feedState) bool {
	return a.IsWatched && b.IsWatched && a.IsPrivate == b.IsPrivate && a.Descriptor.IsBatched() && batch.IsSameSource(a.Descriptor, b.Descriptor)
}

// reviewRestoredBatch follows an update of the display of f, and updates its siblings if the set of items that are behind has changed.
// hasAdvanced means that f has replaced a version that the provider returned since the restore, so that the provider is not stuck.
func (p *Peer) reviewRestoredBatch(f *feedState, hasAdvanced bool) {
	// A replica that lags advances too. It is behind no response whose stored version of f it has passed.
	// A version of f that was stored after that response can be from the lagging replica itself.
	lag := f.restoredLag
	hasPassedStored := hasAdvanced && lag != nil && lag.storedAt != 0 && f.displayed.Version > lag.restored.Version
	isRefuted := func(storedAt Time) bool {
		return (hasAdvanced && p.env.Now-storedAt >= maxRestoredLag) || (hasPassedStored && (storedAt-lag.storedAt).Abs() <= sameResponseTolerance)
	}
	previousCount := len(p.itemsBehindRestored) + len(p.unsubscribedItems)
	p.unsubscribedItems = slices.DeleteFunc(p.unsubscribedItems, func(u unsubscribedItem) bool {
		isReplaced := u.id == f.ID && (f.isBehindRestored() || (f.floor == nil && f.displayed != nil && f.displayed.Version >= u.version))
		return p.env.Now >= u.expiresAt || ((isReplaced || isRefuted(u.storedAt)) && u.isSiblingOf(f))
	})
	p.itemsBehindRestored = slices.DeleteFunc(p.itemsBehindRestored, func(item *feedState) bool {
		if isRefuted(item.servedBefore) && item.floor != nil && areBatchSiblings(item, f) {
			item.floor.isLagRefuted = true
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
		if areBatchSiblings(feedOf(entry.Feed), f) {
			p.updateStatus(feedOf(entry.Feed))
			p.feeds.Schedule(entry.Feed)
		}
	}
}

// isRefutedByRestoredItems reports whether several siblings of f, and an eighth of them all, are behind their restored values.
func (p *Peer) isRefutedByRestoredItems(f *feedState) bool {
	if len(p.itemsBehindRestored)+len(p.unsubscribedItems) < 2 || f.Announcement.AsOf != 0 || f.Descriptor.Contract.HasMaxLag {
		return false
	}
	olderCount, itemCount := 0, 0
	for _, u := range p.unsubscribedItems {
		if p.env.Now < u.expiresAt && f.Descriptor.IsBatched() && u.isSiblingOf(f) {
			olderCount, itemCount = olderCount+1, itemCount+1
		}
	}
	for _, entry := range p.feeds.Entries {
		if areBatchSiblings(feedOf(entry.Feed), f) {
			if itemCount++; feedOf(entry.Feed).isBehindRestored() {
				olderCount++
			}
		}
	}
	return olderCount >= max(2, itemCount/8)
}
