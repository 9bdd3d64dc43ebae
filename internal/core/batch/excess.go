package batch

import "github.com/fetchmesh/fetchmesh/internal/core/record"

// SettleExcess follows RecordOutcome for all the feeds of a response. It spaces out the requests of those that have cost over their credit.
func (t *Table) SettleExcess(a *Answer) {
	var answered []*Item
	updatedCount := 0
	for _, i := range t.items {
		if i.requestID == a.RequestID && i.outcome != nil {
			if answered = append(answered, i); i.outcome.updateCount > 0 {
				updatedCount++
			}
		}
	}
	for _, i := range answered {
		if i.outcome.updateCount > 0 {
			i.excess.AddVersion(&i.Contract, i.outcome.updateCount, updatedCount)
		} else if updatedCount == 0 {
			i.excess.AddMiss(&i.Contract, i.outcome.verdict, len(answered), a.At-i.Ledger.GetFoundTime())
		}
		// The feed may still join the requests that others call for. A version that is held back is confirmed at once.
		if gap := i.excess.GetRequestGap(&i.Contract); gap > 0 && i.outcome.verdict != record.VerdictHeld {
			i.dueAt = max(i.dueAt, a.At+gap)
		}
		i.outcome = nil
	}
	t.updateSiblings()
}

// outcome is what a response had for one feed.
type outcome struct {
	verdict     record.Verdict
	updateCount int
}

// RecordOutcome keeps the feed's part of a response for SettleExcess. updateCount is zero unless it has a new version.
func (i *Item) RecordOutcome(verdict record.Verdict, updateCount int) {
	i.outcome = &outcome{verdict, updateCount}
}
