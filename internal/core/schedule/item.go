package schedule

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/record"
	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A group of batched feeds has one Ledger for the average cost. Each of its feeds has
// another, of which only the entries travel, for the limit of one version.

// SettleBatch records the answer to a group's request that found updateCount versions.
// It credits at most one update per minSpacing, so the group's rate of requests is bounded whatever the count.
func (l *Ledger) SettleBatch(id uint32, at wire.Time, updateCount int, minSpacing time.Duration) {
	affordableCount := 1
	if l.sampleCount > 0 {
		affordableCount = int(min(max(at-l.foundAt, 0)/minSpacing, maxUpdateCount))
	}
	// A request without news has a cost, but a group has no version toward whose limit it could count.
	answer := Answer{Kind: AnswerFailed}
	if updateCount = min(updateCount, affordableCount); updateCount > 0 {
		answer = Answer{Kind: AnswerNew, UpdateCount: updateCount, Spacing: minSpacing, PublishedAfter: at}
	}
	l.Settle(id, at, answer)
}

// CopyBalance gives the ledger of a batched feed the balance of its group. Both must have counted a request.
func (l *Ledger) CopyBalance(group *Ledger) { l.window = group.window }

// GetVersionLimitEnd returns the time from which the limit of one version allows a request, whatever the balance.
func (l *Ledger) GetVersionLimitEnd(contract *record.Contract, share float64) wire.Time {
	if computeVersionLimit(share) < 1 {
		return wire.Never
	}
	return l.getVersionLimitEnd(contract, computeVersionLimit(share))
}

// GetLastRequestTime returns the time of the last request that may have returned a version, or zero.
func (l *Ledger) GetLastRequestTime() (at wire.Time) {
	for _, e := range l.entries[:l.entryCount] {
		if e.kind != AnswerFailed {
			at = max(at, e.at)
		}
	}
	return at
}

// CountRemainingRequests returns how many more requests may return the current version.
func (l *Ledger) CountRemainingRequests(now wire.Time, contract *record.Contract, share float64) int {
	return l.getQuota(now, contract, share).remainingCount
}

// GetFoundTime returns when the current version was found, or the first request was made.
func (l *Ledger) GetFoundTime() wire.Time { return l.foundAt }

// MergeEntries adds the requests that only other lists. Unless both are about the same version, it adds only those without an answer.
func (l *Ledger) MergeEntries(other *Ledger, isSameVersion bool, now wire.Time) {
	for _, e := range other.entries[:other.entryCount] {
		if isSameVersion || e.kind == unsettled {
			l.start(e.at)
			l.mergeEntry(e, now)
		}
	}
}

// EncodeEntries is Encode without the balance.
func (l *Ledger) EncodeEntries(w *wire.Writer, stamp wire.Time) {
	if w.PutFlags(l.window.usedCount > 0); l.window.usedCount > 0 {
		l.encodeEntries(w, stamp)
	}
}

// DecodeEntries reads what EncodeEntries wrote.
func (l *Ledger) DecodeEntries(r *wire.Reader, stamp wire.Time) {
	if *l = (Ledger{}); r.GetByte() != 0 {
		l.window.advance(stamp)
		l.decodeEntries(r, stamp)
	}
}

// GetOverdueTime returns the time by which a newer version should exist, or wire.Never if the contract gives none.
func (p *Plan) GetOverdueTime() wire.Time { return p.overdueAt }
