package core

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
)

// handleWriteResult acknowledges the versions of the write that has ended, if it has succeeded.
func (p *Peer) handleWriteResult(isSuccess bool) {
	for _, written := range p.store.FinishWrite(p.env.Now, isSuccess) {
		p.noteDurable(feedOf(p.feeds.GetPublic(written.History.Feed())), written.Records...)
	}
}

// restoreHeld opens a holding for each feed that has versions among entries.
func (p *Peer) restoreHeld(entries []store.Entry) {
	p.store.Restore(p.env.Now, slices.DeleteFunc(slices.Clone(entries), p.restoreLedger), func(id FeedID, descriptor []byte) *store.History {
		f := feedOf(p.feeds.Open(id, descriptor, true))
		if f == nil {
			return nil
		}
		h := p.openHolding(f)
		h.hasUnreportedRestore, h.confirmedRoot = true, 0
		return h.history
	})
}

// reportRestored reports EventHeld for the restored versions. The caller waits until the peer has joined and can serve them.
func (p *Peer) reportRestored(f *feedState) {
	if h := f.holding; h.hasUnreportedRestore {
		h.hasUnreportedRestore = false
		for _, v := range h.history.Versions() {
			if v.IsRestored {
				p.env.Host.ReportEvent(driver.Event{Kind: driver.EventHeld, Feed: f.ID, Version: v.Record.Version, Hash: v.Record.Hash})
			}
		}
	}
}

// startDueWrite runs after a call's packets have left, so that storage never delays them.
func (p *Peer) startDueWrite() {
	if batch := p.store.StartWrite(p.env.Now); batch != nil {
		p.env.Options.Storage.WriteHeld(batch)
	}
}
