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

// handleWriteResult acknowledges the versions of the write that has ended, if it has succeeded.
func (p *Peer) handleWriteResult(isSuccess bool) {
	for _, written := range p.store.FinishWrite(p.now, isSuccess) {
		p.noteDurable(p.feeds.getPublic(written.History.Feed()), written.Records...)
	}
}

// restoreHeld opens a holding for each feed that has versions among entries.
func (p *Peer) restoreHeld(entries []store.Entry) {
	p.store.Restore(p.now, slices.DeleteFunc(slices.Clone(entries), p.restoreLedger), func(id FeedID, descriptor []byte) *store.History {
		f := p.openFeed(id, descriptor, true)
		if f == nil {
			return nil
		}
		h := p.openHolding(f)
		h.hasUnreportedRestore, h.confirmedRoot = true, 0
		return h.history
	})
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
	if batch := p.store.StartWrite(p.now); batch != nil {
		p.options.Storage.WriteHeld(batch)
	}
}
