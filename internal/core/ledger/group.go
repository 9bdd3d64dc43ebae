package ledger

import (
	"time"

	"github.com/fetchmesh/fetchmesh/internal/core/wire"
)

// A group of batched feeds has one Ledger for the average cost. Each of its feeds has another for the limit of one version.

// SettleBatch records the answer to a group's request that found updateCount versions.
// It credits at most one update per minSpacing, so the group's rate of requests is bounded whatever the count.
func (l *Ledger) SettleBatch(id uint32, at wire.Time, updateCount int, minSpacing time.Duration) {
	affordableCount := 1
	if l.sampleCount > 0 {
		affordableCount = l.countAffordableUpdates(at, minSpacing)
	}
	// A request without news has a cost, but a group has no version toward whose limit it could count.
	answer := Answer{Kind: AnswerExempt}
	if updateCount = min(updateCount, affordableCount); updateCount > 0 {
		answer = Answer{Kind: AnswerNew, UpdateCount: updateCount, Spacing: minSpacing, PublishedAfter: at}
	}
	l.Settle(id, at, answer)
}

// countAffordableUpdates returns the updates that fit between the last credit and at. Punctual requests are often a little under
// minSpacing apart, so it rounds up if the newest bucket then has no more credit than that rate gives, with one update to start from.
func (l *Ledger) countAffordableUpdates(at wire.Time, minSpacing time.Duration) int {
	elapsed, w := max(at-l.foundAt, 0), l.window
	w.advance(at)
	unusedCount := int(max(at-w.newestAt, 0)/minSpacing) + 1 - int(w.buckets[0].earnedCredit/creditPerUpdate)
	return min(max(int(elapsed/minSpacing), min(int(elapsed.Round(minSpacing)/minSpacing), unusedCount)), maxUpdateCount)
}

// ExpectConfirmation follows SettleBatch if the answer had a version that is held back. A group lists no versions, so it is resumed instead.
func (l *Ledger) ExpectConfirmation() { l.isResumed = l.recentCount <= MaxConfirmationCount }

// CopyBalance gives the ledger of a batched feed the balance of its group. Both must have counted a request.
func (l *Ledger) CopyBalance(group *Ledger) { l.window = group.window }
