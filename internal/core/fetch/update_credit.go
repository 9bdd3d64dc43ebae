package fetch

import (
	"cmp"
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/ledger"
	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A later record from another peer ends a round, earns credit and starts the next version's limit. Without a provider's signature
// any peer can invent one, and no signature covers a ledger. So reports count as updates only at the rate that the contract allows.
const (
	// maxUpdateCredit is the number of updates that reports can be ahead of that rate, as when a late one precedes a punctual one.
	maxUpdateCredit = 3
	// These apply to a contract without a shortest interval, whose requests are polls or are timed by the provider.
	defaultPolledSpacing, defaultTimedSpacing = time.Second, 250 * time.Millisecond
)

// updateCredit is a token bucket that no message fills. Its tokens are updates.
type updateCredit struct {
	// usedCount tokens were missing at the time of the last report that took one, or zero.
	usedCount float64
	at        wire.Time
}

// roundSnapshot is what a peer had before it took in a report.
type roundSnapshot struct {
	record *record.Record
	dueAt  wire.Time
	ledger ledger.Ledger
}

func (e *ElectionState) takeSnapshot() *roundSnapshot {
	return &roundSnapshot{e.Record, e.GetDueTime(), e.Ledger}
}

// getUpdateSpacing returns the least time in which honest reports earn the credit of one update.
func getUpdateSpacing(contract *record.Contract) time.Duration {
	if contract.Timing == record.TimingNone || contract.Jitter > minFreshGap {
		// The provider's other feeds may pay for polls between its versions.
		return min(cmp.Or(contract.Period, contract.MinInterval, defaultPolledSpacing), minFreshGap)
	}
	return cmp.Or(contract.Period, contract.MinInterval, defaultTimedSpacing)
}

// limitReportedUpdate follows a reply, a result or an update from another peer. If that has changed the ledger's version without a token,
// the peer keeps its ledger, and its next request is not due earlier than before.
func (p *Protocol) limitReportedUpdate(f *Feed, before *roundSnapshot) {
	e, credit := f.Election, &f.updateCredit
	// A group's ledger has its own bound, and each of its members a second ledger.
	if f.IsGroup() || before.record == nil || (e.Record.Compare(before.record) <= 0 && e.Ledger.GetFoundTime() == before.ledger.GetFoundTime()) {
		return
	}
	spacing := getUpdateSpacing(&f.Descriptor.Contract)
	// The updates that this peer has found itself have had their credit.
	count := maxUpdateCredit - credit.usedCount + float64(max(p.Now-max(credit.at, before.ledger.GetFoundTime()-spacing), 0))/float64(spacing)
	if count >= 1 || (f.Descriptor.IsSigned() && e.Record.Version != before.record.Version) {
		count -= max(e.Ledger.LimitGain(&before.ledger, p.Now, max(count, 1), spacing), 1)
		*credit = updateCredit{maxUpdateCredit - min(max(count, 0), maxUpdateCredit), p.Now}
		return
	}
	if e.Ledger = before.ledger; e.GetDueTime() < before.dueAt {
		e.Plan.SetDueTime(before.dueAt)
		p.StartRound(f, e.Round)
	}
}

// isUpdate reports whether later, which follows previous, has a ledger of its own. previous may be nil.
func isUpdate(contract *record.Contract, previous, later *record.Record) bool {
	return previous == nil || later.Version != previous.Version || later.Epoch != previous.Epoch || contract.HasReorgs || contract.Timing == record.TimingSampled
}
