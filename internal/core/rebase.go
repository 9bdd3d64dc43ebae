package core

// rebaseOnRestored renumbers f.record above the restored value if it was current after the restore, and reports whether it did.
// No holder need have that value. The parent pulls the new record, as any in which a child is ahead.
func (p *Peer) rebaseOnRestored(f *feedState) bool {
	if !p.display.IsRestoredAhead(f.AsDisplay()) || (f.Notice.LeaseAt <= f.Floor.RestoredAt && !f.Record.IsPublishedAfter(f.Displayed)) || p.display.IsPublishedBeforeDisplayed(f.AsDisplay()) {
		return false
	}
	latest := f.Announcement
	renumbered, n := &Record{
		Epoch: latest.Epoch, Version: p.display.GetRestoredVersion(f.AsDisplay()) + 1, Hash: latest.Hash, PublishedAt: latest.PublishedAt, AsOf: latest.AsOf, NextAt: latest.NextAt,
	}, f.Notice
	n.RedateRebased(renumbered, latest, f.Displayed)
	rebased := p.replication.SignRebased(f.AsReplication(), renumbered, f.Record)
	if rebased == nil {
		return false
	}
	if f.Record, f.Announcement, f.Notice = rebased, rebased, n; f.parent != nil {
		p.sendSubscribe(f, f.parent)
	}
	return true
}
