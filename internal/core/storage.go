package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// Storage keeps the versions that a peer holds for the mesh, and its counts of requests, across restarts. Keys and values are opaque.
// It is never given anything of a private feed.
type Storage interface {
	// WriteHeld applies batch atomically, without blocking. The driver calls HandleWriteResult once the batch
	// would survive a power loss, or has failed. The Peer starts no other write until then, and does not modify batch.
	WriteHeld(batch *store.Batch)
}

// HandleWriteResult completes Storage.WriteHeld. The Peer acknowledges no version of a failed write, and repeats it later.
func (p *Peer) HandleWriteResult(now Time, isSuccess bool) {
	if !p.beginCall(now) {
		return
	}
	for _, written := range p.store.FinishWrite(p.now, isSuccess) {
		p.noteDurable(p.feeds.getPublic(written.History.Feed()), written.Records...)
	}
	p.finishCall()
}

// RestoreHeld passes in the entries that Storage had at the start, in one call or several.
// The Peer serves them to Get and offers them to the feeds' roots. It never displays or announces them,
// because it cannot know that they are the latest. A receive-only Peer does the same, because it may be their last holder.
func (p *Peer) RestoreHeld(now Time, entries []store.Entry) {
	if !p.beginCall(now) {
		return
	}
	p.store.Restore(p.now, slices.DeleteFunc(slices.Clone(entries), p.restoreLedger), func(id FeedID, descriptor []byte) *store.History {
		f := p.openFeed(id, descriptor, true)
		if f == nil {
			return nil
		}
		h := p.openHolding(f)
		h.hasUnreportedRestore, h.confirmedRoot = true, 0
		return h.history
	})
	p.reviewAllFeeds()
	p.finishCall()
}

// reportRestored reports EventHeld for the restored versions. The caller waits until the peer has joined and can serve them.
func (p *Peer) reportRestored(f *feed) {
	if h := f.holding; h.hasUnreportedRestore {
		h.hasUnreportedRestore = false
		for _, v := range h.history.Versions() {
			if v.IsRestored {
				p.host.ReportEvent(Event{Kind: EventHeld, Feed: f.id, Version: v.Record.Version, Hash: v.Record.Hash})
			}
		}
	}
}

// startDueWrite runs after a call's packets have left, so that storage never delays them.
func (p *Peer) startDueWrite() {
	p.storeLastSplit()
	p.removeExpiredLedgers()
	if batch := p.store.StartWrite(p.now); batch != nil {
		p.options.Storage.WriteHeld(batch)
	}
}
