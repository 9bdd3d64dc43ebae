package fetch

import (
	"github.com/fetchmesh/fetchmesh/internal/core/network"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/replication"
	"github.com/fetchmesh/fetchmesh/internal/core/schedule"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// After a restart of all peers, the first member may have an empty or old disk. So each peer that has restored the ledger of an
// unbatched feed reports it to the root, which passes it to the members and the other holders. stored_item_count.go has the batched feeds.

const (
	// maxReporterBits limits the watchers that report after one update to about 1<<maxReporterBits.
	maxReporterBits = 5
)

// findReportableLedger returns nil unless f has a restored ledger whose version is not known to be replaced.
func (p *Protocol) findReportableLedger(f *Feed) *storedLedger {
	stored := p.findRestoredLedger(f.ID)
	if stored == nil || stored.versionKey == 0 || f.IsGroup() || f.Descriptor.IsBatched() || p.feeds.IsFetchedLocally(f.AsFeed()) || f.hasReplaced(stored.versionKey) {
		return nil
	}
	return stored
}

// hasReplaced reports whether this peer has a record that may be later than the version with versionKey.
func (f *Feed) hasReplaced(versionKey uint64) bool {
	contract := &f.Descriptor.Contract
	var isReplaced bool
	for _, known := range [...]*record.Record{f.Displayed, f.Holding.GetLatest()} {
		key := schedule.ComputeVersionKey(contract, known)
		if key == versionKey {
			return false
		}
		// The keys of contents have no order.
		isReplaced = isReplaced || key > versionKey || (key != 0 && (contract.IsUnversioned || contract.HasReorgs))
	}
	return isReplaced
}

func (p *Protocol) encodeLedgerReport(stored *storedLedger) []byte {
	w := wire.Writer{Bytes: claim{kind: claimRestored}.encode()}
	w.PutDuration(stored.expiresAt - p.Now)
	stored.encode(&w, stored.restored, p.Now)
	return w.Bytes
}

// ReportRestoredLedger sends f's restored ledger to the root if it has at least minRequestCount requests.
func (p *Protocol) ReportRestoredLedger(f *Feed, minRequestCount int) {
	if stored := p.findReportableLedger(f); stored != nil && stored.requestCount >= minRequestCount {
		p.OpenElection(f)
		p.network.SendToRoot(f.AsFeed(), wire.MsgClaim, p.BuildEnvelope(f, Envelope{IsForHolder: true}, p.encodeLedgerReport(stored)), nil)
	}
}

// reportLedgerAfterUpdate follows an update with the version of f's restored ledger, whose count may lack those requests.
func (p *Protocol) reportLedgerAfterUpdate(f *Feed) {
	if f.Popularity <= maxReporterBits || f.Membership != nil || p.Random.Uint64()>>(64+maxReporterBits-f.Popularity) == 0 {
		p.ReportRestoredLedger(f, 1)
	}
}

// sendRestoredLedger precedes a holder's reply to a volunteer or a new root, while no round has a record.
func (p *Protocol) sendRestoredLedger(f *Feed, to wire.Address) {
	if stored := p.findReportableLedger(f); stored != nil && stored.requestCount >= resumedRequestCount && f.Election.Record == nil && to.Peer != p.ID {
		p.network.SendToPeer(to, wire.MsgClaim, f.ID, p.BuildEnvelope(f, Envelope{}, p.encodeLedgerReport(stored)), nil)
	}
}

// handleLedgerReport takes in the rest of a claimRestored, and reports whether it had requests that this peer lacked.
func (p *Protocol) handleLedgerReport(f *Feed, m *network.Routed, r *wire.Reader) bool {
	stamp := m.GetUnbiasedStamp()
	received := &storedLedger{expiresAt: stamp + min(r.GetDuration(), ElectionLifetime), isReported: true}
	received.decode(r, stamp, p.Now)
	switch known := p.findRestoredLedger(f.ID); {
	case r.HasFailed || received.requestCount == 0 || f.IsGroup() || f.Descriptor.IsBatched():
		return false
	case f.Election.Record != nil:
		return p.addRestoredAnswers(f, received)
	case f.hasReplaced(received.versionKey):
		return false
	case known != nil && known.versionKey == received.versionKey:
		if !known.restored.AddRestoredAnswers(received.restored, p.Now) {
			return false
		}
		known.requestCount, known.dueAt, known.expiresAt = known.restored.CountAnswers(p.Now), max(known.dueAt, received.dueAt), max(known.expiresAt, received.expiresAt)
		received = known
	case known != nil && known.restored.GetLastAnswerTime() >= received.restored.GetLastAnswerTime():
		return false
	}
	if p.storedLedgers.put(f.ID, received); p.canStoreLedger(f) {
		// No update may come before the next restart, in which the sender can lose its disk.
		p.writeLedger(f, received.restored, received)
	}
	return true
}

// addRestoredAnswers adds the requests of stored, which may be nil, to the ledger of f's round if that has its version. It reports whether any was new.
func (p *Protocol) addRestoredAnswers(f *Feed, stored *storedLedger) bool {
	e := f.Election
	return stored != nil && stored.versionKey != 0 && !f.IsPrivate && stored.versionKey == schedule.ComputeVersionKey(&f.Descriptor.Contract, e.Record) &&
		e.Ledger.AddRestoredAnswers(stored.restored, p.Now)
}

// storeHeldLedger follows a result on a holder. The ledger of an overdue version then outlasts the disks of its few watchers.
func (p *Protocol) storeHeldLedger(f *Feed) {
	e, contract := f.Election, &f.Descriptor.Contract
	if f.IsWatched || f.IsGroup() || !p.canStoreLedger(f) {
		return
	}
	key, count := schedule.ComputeVersionKey(contract, e.Record), e.Ledger.CountAnswers(p.Now)
	if stored := p.storedLedgers.byFeed[f.ID]; key != 0 && count >= replication.MinHeldRequestCount && e.Ledger.GetLastAnswerTime() > e.Ledger.GetReplacedTime(contract) {
		p.addRestoredAnswers(f, p.findRestoredLedger(f.ID))
		p.writeLedger(f, &e.Ledger, &storedLedger{versionKey: key, dueAt: e.GetDueTime()})
	} else if stored != nil && key != 0 && stored.versionKey != key {
		p.RemoveStoredLedger(f.ID)
	}
}
