package fetch

import (
	"slices"

	"github.com/fetchmesh/fetchmesh/internal/core/batch"
	"github.com/fetchmesh/fetchmesh/internal/core/lease"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
)

// After a change of its signer sets a peer drops a current record that no longer verifies, unless the next response will soon replace it. No newcomer
// accepts such a record, and a leaked key can sign any time: one in the future outranks every valid record until it has passed.

func (p *Protocol) isInFuture(r *record.Record) bool {
	return r != nil && p.IsInFuture(r.PublishedAt, record.WallClockTolerance)
}

// isRevoked reports whether r, which may be nil, has no accepted signers.
func (p *Protocol) isRevoked(f *Feed, r *record.Record) bool {
	if r == nil {
		return false
	}
	_, err := p.Options.VerifyRecord(f.ID, f.Descriptor, r.Encoded)
	return err != nil
}

// dropUnprovenItem makes item forget the known record of a batched oracle feed if its time is in the future, and far after the response's
// publishedAt. A table has no proofs, so any member that still accepts a removed set brings that record back. Trees keep it while it verifies.
func (p *Protocol) dropUnprovenItem(item electionItem, publishedAt int64) {
	f, r := item.feed, item.round
	if f.Descriptor.Proof != nil && p.isInFuture(r.Record) && r.Record.PublishedAt > publishedAt+record.WallClockTolerance.Milliseconds() && !p.isInFuture(f.Record) {
		r.Record, r.evidence = nil, lease.Evidence{}
	}
}

// DropRevokedRecords drops the revoked records once after each change of the signer sets.
func (p *Protocol) DropRevokedRecords() {
	if !p.replication.AdoptSigners() {
		return
	}
	hasFutureTime := false
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.Descriptor.Proof == nil {
			continue
		}
		if table := f.GetTable(); table != nil {
			// A table has no proofs.
			hasFutureTime = hasFutureTime || slices.ContainsFunc(table.ListItems(), func(item *batch.Item) bool { return p.isInFuture(item.GetKnown(nil, true)) })
		}
		if p.isInFuture(f.Displayed) && p.isRevoked(f, f.Displayed) {
			p.display.DemoteDisplayed(f.AsDisplay())
		}
		isRoundRevoked, isRecordRevoked := f.Election != nil && p.isRevoked(f, f.Election.Record), p.isRevoked(f, f.Record)
		hasFutureTime = hasFutureTime || (isRoundRevoked && p.isInFuture(f.Election.Record))
		switch {
		case isRecordRevoked && p.isInFuture(f.Record):
			f.DropRecord()
			hasFutureTime = true
		case isRecordRevoked && f.Notice.DueAt > p.Now+batch.MaxMissingTime, isRoundRevoked && f.Record == nil && f.Election.GetDueTime() > p.Now+batch.MaxMissingTime:
			p.restartFeed(f)
		}
	}
	if !hasFutureTime {
		return
	}
	// The rounds and the provider's clock rest on the revoked times.
	p.display.ForgetProviders()
	p.CancelFetches()
	for _, entry := range p.feeds.Entries {
		if entry.Feed.Descriptor.Proof != nil {
			p.ForgetTimes(FeedOf(entry.Feed))
		}
	}
	p.handler.RecoverFromPause(0)
}

// restartFeed makes f start again without its record, as after a restart of the peer.
func (p *Protocol) restartFeed(f *Feed) {
	f.DropRecord()
	if f.Election != nil && !f.IsPrivate && !f.Descriptor.IsBatched() {
		p.keepLedger(f.ID, &f.Election.Ledger)
	}
	p.Resign(f)
	p.ForgetTimes(f)
	p.delivery.ReconcileFeed(f.AsDelivery())
}
