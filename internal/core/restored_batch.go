package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
)

// A new group has not seen the restored values of its items, so the display applies the rule of batch.Table.ObserveVersions to them.

// isBehindRestored reports whether a request since the restore has returned an older version of a batched feed, which no sibling has refuted.
func (f *feed) isBehindRestored() bool {
	s := f.floor
	return f.isWatched && s != nil && !s.isLagRefuted && f.record != nil && f.descriptor.IsBatched() && !f.descriptor.Contract.IsUnversioned &&
		f.notice.checkedAt > s.restoredAt && f.record.Version < f.displayed.Version && f.record.PublishedAt <= f.displayed.PublishedAt
}

func areBatchSiblings(a, b *feed) bool {
	return a.isWatched && b.isWatched && a.isPrivate == b.isPrivate && a.descriptor.IsBatched() && batch.IsSameSource(a.descriptor, b.descriptor)
}

// reviewRestoredBatch follows an update of the display of f, and updates its siblings if the set of items that are behind has changed.
// hasAdvanced means that f has replaced a version that the provider returned since the restore, so that the provider is not stuck.
func (p *Peer) reviewRestoredBatch(f *feed, hasAdvanced bool) {
	previousCount := len(p.itemsBehindRestored)
	p.itemsBehindRestored = slices.DeleteFunc(p.itemsBehindRestored, func(item *feed) bool {
		if hasAdvanced && item.floor != nil && areBatchSiblings(item, f) {
			item.floor.isLagRefuted = true
		}
		return !item.isBehindRestored()
	})
	hasChanged := len(p.itemsBehindRestored) != previousCount
	if f.isBehindRestored() && !slices.Contains(p.itemsBehindRestored, f) {
		p.itemsBehindRestored, hasChanged = append(p.itemsBehindRestored, f), true
	}
	if !hasChanged {
		return
	}
	for _, entry := range p.feeds.entries {
		if areBatchSiblings(entry.feed, f) {
			p.updateStatus(entry.feed)
			p.scheduleFeed(entry.feed)
		}
	}
}

// isRefutedByRestoredItems reports whether several siblings of f, and an eighth of them all, are behind their restored values.
func (p *Peer) isRefutedByRestoredItems(f *feed) bool {
	if len(p.itemsBehindRestored) < 2 || f.proof.AsOf != 0 || f.descriptor.Contract.HasMaxLag {
		return false
	}
	olderCount, itemCount := 0, 0
	for _, entry := range p.feeds.entries {
		if areBatchSiblings(entry.feed, f) {
			if itemCount++; entry.feed.isBehindRestored() {
				olderCount++
			}
		}
	}
	return olderCount >= max(2, itemCount/8)
}
