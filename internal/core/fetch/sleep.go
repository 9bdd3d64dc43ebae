package fetch

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// keepLedger precedes the end of the election that has l. The next one merges it, as that of an earlier run.
func (p *Protocol) keepLedger(id wire.FeedID, l *ledger.Ledger) {
	if !l.IsEmpty() {
		p.storedLedgers.put(id, &storedLedger{Ledger: *l, expiresAt: p.Now + ElectionLifetime, isRestored: true})
	}
}

// SuspendLedgers precedes ForgetTimes after a sleep of duration by the wall clock. The peer
// then has its ledgers as those of an earlier run, because all that know them may have slept, or shared a step of their clocks.
func (p *Protocol) SuspendLedgers(duration time.Duration) {
	for _, entry := range p.feeds.Entries {
		f := FeedOf(entry.Feed)
		if f.Election == nil || f.IsPrivate || f.IsLocalGroup() || f.Descriptor.IsBatched() {
			continue
		}
		p.mergeRestoredLedger(f)
		p.keepLedger(f.ID, &f.Election.Ledger)
		for item := range f.listItems() {
			if item.entry != nil {
				p.keepLedger(item.entry.Feed, item.ledger)
			}
		}
	}
	duration = min(max(duration, 0), ElectionLifetime)
	for _, stored := range p.storedLedgers.byFeed {
		var w wire.Writer
		stored.Encode(&w, p.Now)
		stored.Decode(&wire.Reader{Bytes: w.Bytes}, p.Now-duration)
		stored.expiresAt, stored.isRestored = stored.expiresAt-duration, true
	}
}

// syncFeedClock is record.History.SyncClock for a notice. A peer that has slept has no checkedAt, which arrives as a time that no stamp can express.
func (p *Protocol) syncFeedClock(history *record.History, contract *record.Contract, adopted *record.Record, checkedAt wire.Time, recordAge time.Duration) {
	if checkedAt > p.LimitStampAge(0)+time.Minute {
		history.SyncClock(contract, adopted, checkedAt, recordAge)
	}
}
