package replication

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/driver"
	"github.com/fetchmesh/fetchmesh/internal/core/store"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// HandleWriteResult acknowledges the versions of the write that has ended, if it has succeeded.
func (p *Protocol) HandleWriteResult(isSuccess bool) {
	for _, written := range p.Store.FinishWrite(p.Now, isSuccess) {
		p.recordDurable(FeedOf(p.feeds.GetPublic(written.History.Feed())), written.Records...)
	}
}

// RestoreHeld opens a holding for each feed that has versions among entries, and returns the number of damaged entries.
func (p *Protocol) RestoreHeld(entries []store.Entry) (damagedCount int) {
	return p.Store.Restore(p.Now, slices.DeleteFunc(slices.Clone(entries), p.handler.RestoreLedger), func(id wire.FeedID, descriptor []byte) *store.History {
		f := FeedOf(p.feeds.Open(id, descriptor, true))
		if f == nil {
			return nil
		}
		h := p.OpenHolding(f)
		h.isRestored, h.hasUnreportedRestore, h.ConfirmedRoot = true, true, 0
		return h.History
	})
}

// reportRestored reports EventHeld for the restored versions. The caller waits until the peer has joined and can serve them.
func (p *Protocol) reportRestored(f *Feed) {
	if h := f.Holding; h.hasUnreportedRestore {
		h.hasUnreportedRestore = false
		for _, v := range h.History.Versions() {
			if v.IsRestored {
				p.Host.ReportEvent(driver.Event{Kind: driver.EventHeld, Feed: f.ID, Version: v.Record.Version, Hash: v.Record.Hash})
			}
		}
	}
}

// StartDueWrite runs after a call's packets have left, so that storage never delays them.
func (p *Protocol) StartDueWrite() {
	if batch := p.Store.StartWrite(p.Now); batch != nil {
		p.Options.Storage.WriteHeld(batch)
	}
}
