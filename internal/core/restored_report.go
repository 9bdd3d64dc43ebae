package core

import (
	"github.com/fetchmesh/fetchmesh/internal/core/network"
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
func (p *Peer) findReportableLedger(f *feedState) *storedLedger {
	stored := p.findRestoredLedger(f.ID)
	if stored == nil || stored.versionKey == 0 || f.IsGroup() || f.Descriptor.IsBatched() || p.feeds.IsFetchedLocally(f.AsFeed()) || f.hasReplaced(stored.versionKey) {
		return nil
	}
	return stored
}

// hasReplaced reports whether this peer has a record that may be later than the version with versionKey.
func (f *feedState) hasReplaced(versionKey uint64) bool {
	contract := &f.Descriptor.Contract
	var isReplaced bool
	for _, known := range [...]*Record{f.Displayed, f.Holding.GetLatest()} {
		key := schedule.ComputeVersionKey(contract, known)
		if key == versionKey {
			return false
		}
		// The keys of contents have no order.
		isReplaced = isReplaced || key > versionKey || (key != 0 && (contract.IsUnversioned || contract.HasReorgs))
	}
	return isReplaced
}

func (p *Peer) encodeLedgerReport(stored *storedLedger) []byte {
	w := wire.Writer{Bytes: claim{kind: claimRestored}.encode()}
	w.PutDuration(stored.expiresAt - p.env.Now)
	stored.encode(&w, stored.restored, p.env.Now)
	return w.Bytes
}

// reportRestoredLedger sends f's restored ledger to the root if it has at least minRequestCount requests.
func (p *Peer) reportRestoredLedger(f *feedState, minRequestCount int) {
	if stored := p.findReportableLedger(f); stored != nil && stored.requestCount >= minRequestCount {
		p.openElection(f)
		p.network.SendToRoot(f.AsFeed(), wire.MsgClaim, p.buildEnvelope(f, envelope{isForHolder: true}, p.encodeLedgerReport(stored)), nil)
	}
}

// reportLedgerAfterUpdate follows an update with the version of f's restored ledger, whose count may lack those requests.
func (p *Peer) reportLedgerAfterUpdate(f *feedState) {
	if f.Popularity <= maxReporterBits || f.membership != nil || p.env.Random.Uint64()>>(64+maxReporterBits-f.Popularity) == 0 {
		p.reportRestoredLedger(f, 1)
	}
}

// sendRestoredLedger precedes a holder's reply to a volunteer or a new root, while no round has a record.
func (p *Peer) sendRestoredLedger(f *feedState, to address) {
	if stored := p.findReportableLedger(f); stored != nil && stored.requestCount >= resumedRequestCount && f.election.record == nil && to.Peer != p.env.ID {
		p.network.SendToPeer(to, wire.MsgClaim, f.ID, p.buildEnvelope(f, envelope{}, p.encodeLedgerReport(stored)), nil)
	}
}

// handleLedgerReport takes in the rest of a claimRestored, and reports whether it had requests that this peer lacked.
func (p *Peer) handleLedgerReport(f *feedState, m *network.Routed, r *wire.Reader) bool {
	stamp := m.GetUnbiasedStamp()
	received := &storedLedger{expiresAt: stamp + min(r.GetDuration(), electionLifetime), isReported: true}
	received.decode(r, stamp, p.env.Now)
	switch known := p.findRestoredLedger(f.ID); {
	case r.HasFailed || received.requestCount == 0 || f.IsGroup() || f.Descriptor.IsBatched():
		return false
	case f.election.record != nil:
		return p.addRestoredAnswers(f, received)
	case f.hasReplaced(received.versionKey):
		return false
	case known != nil && known.versionKey == received.versionKey:
		if !known.restored.AddRestoredAnswers(received.restored, p.env.Now) {
			return false
		}
		known.requestCount, known.dueAt, known.expiresAt = known.restored.CountAnswers(p.env.Now), max(known.dueAt, received.dueAt), max(known.expiresAt, received.expiresAt)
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
func (p *Peer) addRestoredAnswers(f *feedState, stored *storedLedger) bool {
	e := f.election
	return stored != nil && stored.versionKey != 0 && !f.IsPrivate && stored.versionKey == schedule.ComputeVersionKey(&f.Descriptor.Contract, e.record) &&
		e.ledger.AddRestoredAnswers(stored.restored, p.env.Now)
}

// storeHeldLedger follows a result on a holder. The ledger of an overdue version then outlasts the disks of its few watchers.
func (p *Peer) storeHeldLedger(f *feedState) {
	e, contract := f.election, &f.Descriptor.Contract
	if f.IsWatched || f.IsGroup() || !p.canStoreLedger(f) {
		return
	}
	key, count := schedule.ComputeVersionKey(contract, e.record), e.ledger.CountAnswers(p.env.Now)
	if stored := p.storedLedgers.byFeed[f.ID]; key != 0 && count >= replication.MinHeldRequestCount && e.ledger.GetLastAnswerTime() > e.ledger.GetReplacedTime(contract) {
		p.addRestoredAnswers(f, p.findRestoredLedger(f.ID))
		p.writeLedger(f, &e.ledger, &storedLedger{versionKey: key, dueAt: e.getDueTime()})
	} else if stored != nil && key != 0 && stored.versionKey != key {
		p.removeStoredLedger(f.ID)
	}
}
