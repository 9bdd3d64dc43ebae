package fetch

import (
	"slices"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A batched version is sent to its root once, and any other only until the next round. That root may have crashed. The fetcher keeps it until the holders
// have it, and otherwise becomes a holder itself: inventories then bring it to whichever router is the root.
// That costs no second copy if only the confirmation was lost.
const (
	unstoredTimeout = 4 * time.Second
	// maxUnstoredDelay bounds the wait of a congested peer, whose first copy may still be queued.
	maxUnstoredDelay = 20 * time.Second
	maxUnstoredCount = 4096
	maxUnstoredBytes = 16 << 20
)

type unstoredItem struct {
	feed       wire.FeedID
	descriptor *record.Descriptor
	record     *record.Record
	// checkedAt is that of the record's notice.
	checkedAt, sentAt wire.Time
	// isUnverified means that the root cannot verify the feed's records.
	isUnverified bool
	isStored     bool
}

// unstoredItems has the versions that this peer has fetched, and of which no root has confirmed the storage.
type unstoredItems struct {
	items []unstoredItem
	size  int
}

func (p *Protocol) awaitStoredItem(f *Feed, fetched *record.Record, checkedAt wire.Time) {
	if u := &p.unstoredItems; len(u.items) < maxUnstoredCount && u.size < maxUnstoredBytes {
		u.items, u.size = append(u.items, unstoredItem{feed: f.ID, descriptor: f.Descriptor, record: fetched, checkedAt: checkedAt, sentAt: p.Now}), u.size+len(fetched.Encoded)
	}
}

func (u *unstoredItems) removeItems(isRemoved func(item *unstoredItem) bool) {
	u.items = slices.DeleteFunc(u.items, func(item unstoredItem) bool {
		if !isRemoved(&item) {
			return false
		}
		u.size -= len(item.record.Encoded)
		return true
	})
}

// confirmStoredContent keeps the other contents of version.
func (p *Protocol) confirmStoredContent(id wire.FeedID, version, digest uint64) {
	// The next tick removes them, because moving thousands of items for each confirmation would take quadratic time.
	for index := range p.unstoredItems.items {
		if item := &p.unstoredItems.items[index]; item.feed == id && item.record.Version == version && store.GetDigest(item.record.Hash) == digest {
			item.isStored = true
		}
	}
}

// HoldUnstoredItems makes this peer a holder of the versions whose confirmation is overdue.
func (p *Protocol) HoldUnstoredItems() {
	p.unstoredItems.removeItems(func(item *unstoredItem) bool {
		if item.isStored {
			return true
		}
		age := p.Now - item.sentAt
		if !item.isUnverified && (age < unstoredTimeout+replication.EstimateTransferTime(item.record) || (age < maxUnstoredDelay && p.network.IsCongested())) {
			return false
		}
		var descriptor wire.Writer
		item.descriptor.Encode(&descriptor)
		if f := FeedOf(p.feeds.Open(item.feed, descriptor.Bytes, false)); f != nil {
			p.replication.OpenHolding(f.AsReplication())
			if p.replication.StoreRecord(f.AsReplication(), item.record, store.Times{StoredAt: item.sentAt, CurrentAt: item.checkedAt}) {
				f.Holding.RequestInventory(p.Now)
			}
			if item.isUnverified {
				p.replication.StartOwnSave(f.AsReplication(), item.record)
			}
			p.feeds.Schedule(f.AsFeed())
		}
		return true
	})
}

// MarkUnverifiedItems records that a holder could not verify a publication of the feed that m names.
func (p *Protocol) MarkUnverifiedItems(m *network.Routed) {
	for index := range p.unstoredItems.items {
		if item := &p.unstoredItems.items[index]; item.feed == m.Feed && item.descriptor.Proof != nil {
			item.isUnverified = true
		}
	}
}
